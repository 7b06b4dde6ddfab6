"""The operator's steps in a rollback of replicas, on this machine or on separate ones."""

import shlex
import shutil
import time
from collections.abc import Iterable
from contextlib import closing

from checker import operations
from checker.analyst import Analyst
from checker.history import Condition, Fault, Recorder, Report
from checker.plan import RunDirectory
from checker.probes import create_probe_write

# In every response and status of a cluster that has detected a rollback.
ALARM_TEXT = "lost confirmed writes"
# From the start of the replicas' processes until a running site has stopped the cluster.
DETECTION_TIMEOUT = 45.0
_REQUEST_TIMEOUT = 5.0
_REINSTATE_PREFIX = "fedcausal cluster reinstate "


def back_up_disk(directory: RunDirectory, replica_id: str) -> None:
    """The replica must be stopped or paused."""
    disk = directory.get_replica_directory(replica_id) / "data"
    shutil.copytree(disk, directory.get_backup_directory(replica_id))


def restore_disk(directory: RunDirectory, recorder: Recorder, replica_id: str) -> None:
    """The replica must be stopped."""
    recorder.record_event(Fault(time.time(), "old_disk", replica_id, detail="rollback"))
    shutil.rmtree(disk := directory.get_replica_directory(replica_id) / "data")
    shutil.copytree(directory.get_backup_directory(replica_id), disk)


def observe_stopped_cluster(directory: RunDirectory, recorder: Recorder) -> None:
    """Wait for the alarm without being a witness. Then read from and write to every replica."""
    deadline, admin = time.time() + DETECTION_TIMEOUT, directory.read_credential("admin")
    with closing(Analyst(operations.OPERATOR_NAME, admin, recorder, 0)) as operator:
        while time.time() < deadline and not any(
            (operator.send_request(url, "GET", "/health", timeout=1.0) or {}).get("rollback_id")
            for url in operator.urls
        ):
            time.sleep(0.1)
        for url in operator.urls:
            operator.send_request(url, "PUT", *create_probe_write(), _REQUEST_TIMEOUT)
            for path in ("/v1/searches?limit=1000", "/v1/graphs/latest"):
                operator.send_request(url, "GET", path)
    start, output = time.time(), operations.run_command(directory, "cluster", "status", should_check=False)
    recorder.record_event(Report("rollback_status", "", start, time.time(), output))


def accept_rollback(directory: RunDirectory, recorder: Recorder, restart_time: float) -> None:
    """Run `cluster accept-rollback`, and the `cluster reinstate` line that it prints."""
    recorder.record_event(Condition("lost_writes", "", restart_time, start := time.time()))
    arguments = "cluster", "accept-rollback", "--cluster-directory", directory.path
    output = operations.run_command(directory, *arguments, should_check=False)
    recorder.record_event(Report("rollback_acceptance", "", start, time.time(), output))
    for line in output.splitlines():
        if line.startswith(_REINSTATE_PREFIX):
            operations.run_command(directory, *shlex.split(line)[1:])


def reuse_search_ids(directory: RunDirectory, recorder: Recorder, search_ids: Iterable[str]) -> None:
    """Submit each id once, with settings that no earlier search has. The cluster must refuse them all."""
    settings = {"kind": "exploratory", "thresholds": {"alpha": 0.2}}
    with closing(Analyst("observer", directory.read_credential("analyst"), recorder, 0)) as analyst:
        for search_id in search_ids:
            analyst.send_request(analyst.urls[0], "PUT", f"/v1/searches/{search_id}", settings)
