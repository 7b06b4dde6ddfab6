import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from fedcausal.client import Client
from fedcausal.coordinator.setup import read_replica_settings
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from testbed.coordinator_cluster import wait_until
from tests.support.system_studies import create_study, list_charges

OUTAGE_TIMEOUT = 300


def list_site_charges(cluster):
    return {name: list_charges(node.directory) for name, node in cluster.sites.items()}


def list_descendant_ids(process_id):
    child_ids = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with suppress(OSError):
            child_ids += map(int, path.read_text().split())
    return child_ids + [item for child_id in child_ids for item in list_descendant_ids(child_id)]


def signal_workers(replica, signal_number):
    for process_id in list_descendant_ids(replica.get_pid()):
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def wait_for_decided_tests(client, search_id, leader):
    """Return the roster version, once the running search has decided some thousand tests.

    The leader's workers run only between the polls, so the search cannot finish before the caller's fault.
    """
    while True:
        signal_workers(leader, signal.SIGSTOP)
        status = client.get_search(search_id)
        assert status.state in ("queued", "running")
        if status.roster_version and status.progress.test_count > 2000:
            return status.roster_version
        signal_workers(leader, signal.SIGCONT)
        time.sleep(0.02)


def read_tests_from_follower(cluster, leader, roster_version):
    """The leader replaces a stalled worker, so its workers are stopped repeatedly until the read ends."""
    follower = next(node for node in cluster.replicas.values() if node is not leader)
    credential = replace(
        cluster.read_credential(), urls=(read_replica_settings(follower.directory).address.url,)
    )
    with Client(credential, OUTAGE_TIMEOUT) as client, ThreadPoolExecutor(1) as executor:
        page = executor.submit(client.list_tests, roster_version, limit=10_000)
        while not page.done():
            signal_workers(leader, signal.SIGSTOP)
            time.sleep(0.02)
    return page.result().tests


def test_search_survives_the_loss_of_its_leader(tmp_path):
    study = open_study(create_study(tmp_path / "study", "combined", 0, 4, 60, 1_000_000))
    with (
        create_local_cluster(study, seed=3, thread_count=2) as cluster,
        cluster,
        Client(cluster.read_credential(), OUTAGE_TIMEOUT) as client,
    ):
        search_id = client.submit_search().search_id
        wait_until(lambda: client.get_search(search_id).state == "running", OUTAGE_TIMEOUT)
        leader = wait_until(cluster.find_leader)
        roster_version = wait_for_decided_tests(client, search_id, leader)
        tests_before = read_tests_from_follower(cluster, leader, roster_version)
        assert len(tests_before) > 2000
        leader.kill()
        killed_at = time.time()
        status = client.wait_for_search(search_id)
        graph = client.get_graph(search_id).document
        assert status.finished_at > killed_at
        assert client.find_tests(roster_version, [test.summary.key for test in tests_before]) == list(
            tests_before
        )

        charges = list_site_charges(cluster)
        for site_charges in charges.values():
            assert len(site_charges) == len(set(site_charges)) >= 3
        leader.start()
        assert client.run_search().document == graph
        assert list_site_charges(cluster) == charges
    assert graph == run_reference(PooledSites(study.dictionary, open_tables(study), seed=3)).graph
