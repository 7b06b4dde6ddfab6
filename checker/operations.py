"""What stewards and the operator do during a run, on this machine or on separate ones."""

import os
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from checker.analyst import Analyst
from checker.history import Fault, Recorder, Report
from checker.plan import RunDirectory
from fedcausal.api import endpoints as api
from fedcausal.coordinator.cluster_report import connect_to_replica
from fedcausal.coordinator.operations import create_joining_replica
from fedcausal.coordinator.setup import read_authority
from fedcausal.coordinator.state.machine import decode_state
from fedcausal.coordinator.state.records import State
from fedcausal.ingest.sources.source import open_source
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.transport.connection import Connection, read_credential
from fedcausal.transport.credentials import sign_as_authority

OPERATOR_NAME = "operator"
_REPLACEMENT_TIMEOUT = 120.0


def run_command(
    directory: RunDirectory,
    *arguments: object,
    python: str | None = None,
    should_check: bool = True,
    is_relayed: bool = False,
    timeout: float | None = None,
) -> str:
    """Run `fedcausal` as the admin, with the release that `python` has, and return its output."""
    module = ["checker.command_main", str(directory.path)] if is_relayed else ["fedcausal.cli.main"]
    command = [python or sys.executable, "-P", "-m", *module, *map(str, arguments)]
    credential_path = directory.path / "credentials" / "admin.json"
    environment = os.environ | {"FEDCAUSAL_CREDENTIAL": str(credential_path), "COLUMNS": "2000"}
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, check=False, timeout=timeout
    )
    if should_check and result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout + result.stderr


def init_cluster(directory: RunDirectory) -> None:
    plan = directory.read_plan()
    options = ["--dictionary", directory.dictionary_path, *(f"--site={site}" for site in plan.lifetime_rhos)]
    options += _list_replica_options(directory)
    run_command(directory, "cluster", "init", directory.path, *options, python=plan.earlier_python)


def write_backup(directory: RunDirectory) -> None:
    run_command(directory, "cluster", "backup", directory.path / "backup")


def restore_backup(directory: RunDirectory) -> None:
    """Write the founding replicas' directories again, from the backup."""
    restored_directory = directory.path / "restored"
    options = ["--output", restored_directory, *_list_replica_options(directory)]
    run_command(directory, "cluster", "restore", directory.path / "backup", directory.path, *options)
    (restored_directory / "replicas").rename(directory.path / "replicas")


def reinstate_identities(directory: RunDirectory) -> None:
    """After a restore. The profile changes no token after its backup."""
    credential = read_credential(directory.path / "restored" / "credentials" / "restore-admin.json")
    with closing(Connection(credential, _REPLACEMENT_TIMEOUT)) as connection:
        for identity in api.LIST_IDENTITIES.call(connection):
            if identity.is_suspended:
                api.REINSTATE_IDENTITY.call(connection, name=identity.name)


def send_override(directory: RunDirectory, replica_id: str, removed_ids: Sequence[str]) -> None:
    """What `remove-replica --force` sends from a machine that reaches only `replica_id`."""
    url = directory.read_plan().replica_urls[replica_id]
    with closing(connect_to_replica(directory.read_credential("admin"), url)) as connection:
        request = api.ForcedRemovalRequest(tuple(removed_ids), api.GET_CLUSTER.call(connection).applied_slot)
        key_pair = read_authority(directory.path).key_pair
        signature = sign_as_authority(key_pair, request.encode_statement(replica_id))
        api.FORCE_REMOVAL.call(connection, replace(request, signature=signature.hex()), _REPLACEMENT_TIMEOUT)


def _list_replica_options(directory: RunDirectory) -> list[str]:
    addresses = directory.read_plan().replica_addresses.values()
    return [f"--replica={item.host}:{item.api_port}:{item.peer_port}" for item in addresses]


def fetch_state(directory: RunDirectory) -> State:
    with closing(Connection(directory.read_credential("admin"))) as connection:
        return decode_state(api.GET_STATE.call(connection))


def list_live_segments(directory: RunDirectory) -> set[str]:
    return set(fetch_state(directory).collect_live_segments())


def add_cohorts(directory: RunDirectory, recorder: Recorder, site: str, paths: Sequence[Path] = ()) -> None:
    """By default, add one cohort of ordinary size, and one that is too small to release."""
    recorder.record_event(Fault(time.time(), "added_cohort", site))
    dictionary = read_dictionary(directory.dictionary_path)
    for path in paths or directory.get_addition_paths(site):
        start = time.time()
        add_cohort(directory.get_site_directory(site), open_source(path, dictionary), is_known_disjoint=True)
        recorder.record_event(Report("addition", site, start, time.time(), path.name))


def refresh_export(directory: RunDirectory, recorder: Recorder, site: str, path: Path) -> None:
    """Freeze a correction, and pay for it. It waits for the next period if the budget has no room."""
    recorder.record_event(Fault(time.time(), "new_snapshot", site, detail=path.name))
    dictionary = read_dictionary(directory.dictionary_path)
    take_snapshot(directory.get_site_directory(site), open_source(path, dictionary), dictionary)
    with suppress(InputError):
        replace_export(directory.get_site_directory(site))


def freeze_next_export(directory: RunDirectory, recorder: Recorder, site: str) -> None:
    """Freeze the export that the next year's period includes. It needs no `site replace`."""
    path, dictionary = directory.get_next_export_path(site), read_dictionary(directory.dictionary_path)
    recorder.record_event(Fault(start := time.time(), "new_snapshot", site, detail="next_year"))
    take_snapshot(directory.get_site_directory(site), open_source(path, dictionary), dictionary)
    recorder.record_event(Report("next_export", site, start, time.time(), ""))


def create_spare_replica(directory: RunDirectory) -> None:
    """The same as `fedcausal cluster create-replica`."""
    plan = directory.read_plan()
    with closing(Connection(directory.read_credential("admin"))) as connection:
        create_joining_replica(connection, directory.path, plan.spare_replica, plan.spare_address)


def replace_replica(directory: RunDirectory, recorder: Recorder, replica_id: str) -> bool:
    """Put the running spare in the place of `replica_id`. Return whether a replica confirmed it."""
    plan = directory.read_plan()
    address = plan.spare_address
    body = {"url": address.url, "peer_address": address.peer_address, "replaces": replica_id}
    path, deadline = f"/v1/cluster/members/{plan.spare_replica}", time.time() + _REPLACEMENT_TIMEOUT
    with closing(Analyst(OPERATOR_NAME, directory.read_credential("admin"), recorder, plan.seed)) as operator:
        return operator.retry_request("PUT", path, body, deadline=deadline) is not None
