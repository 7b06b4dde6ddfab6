"""The steward's recovery procedures, against real coordinator processes."""

import shutil
import time
from contextlib import ExitStack, closing

from fedcausal.client import Client
from fedcausal.coordinator.operations import rotate_token
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.transport.connection import Connection, read_credential
from tests.support.fake_coordinator import WAIT_TIMEOUT
from tests.support.site_harness import DICTIONARY, SECRET, Site, generate_table


def start_cluster(stack, directory):
    address = ReplicaAddress("127.0.0.1", reserve_port(stack), reserve_port(stack))
    init_cluster(directory, DICTIONARY, [address], ["north"])
    return stack.enter_context(LocalCluster(directory, thread_count=1))


def create_site(stack, path, invitation, secret):
    site = Site(path)
    enrol_site(path, invitation, secret)
    take_snapshot(path, generate_table(), DICTIONARY)
    site.approve()
    stack.callback(site.stop)
    return site


def run_search(cluster):
    """Return what the coordinator lists as spent once the site has served a search."""
    with Client(cluster.get_credential_path()) as client:
        client.run_search()
        return client.list_sites()[0].spent_rho


def test_spending_survives_a_new_cluster_a_lost_disk_and_a_new_secret(tmp_path):
    with ExitStack() as stack:
        first_cluster, cluster = (
            start_cluster(stack, tmp_path / "first"),
            start_cluster(stack, tmp_path / "second"),
        )
        site = create_site(stack, tmp_path / "site", first_cluster.read_credential("north"), SECRET).start()
        first_rho = run_search(first_cluster)
        assert first_rho == site.get_spending().rho > 0.07
        site.stop()

        enrol_site(site.path, cluster.read_credential("north"), may_move_cluster=True)
        site.approve()
        site.start()
        wait_until(lambda: get_cohort_ids(cluster))
        assert run_search(cluster) == first_rho
        site.stop()

        shutil.rmtree(site.path)
        site = create_site(stack, site.path, cluster.read_credential("north"), SECRET).start()
        wait_until(lambda: site.get_spending().rho == first_rho)
        site.stop()

        with closing(Connection(cluster.read_credential("admin"))) as connection:
            rotate_token(connection, "north", tmp_path / "invitation.json")
        previous_cohorts = get_cohort_ids(cluster)
        site = create_site(
            stack, tmp_path / "new", read_credential(tmp_path / "invitation.json"), b"n" * 32
        ).start()
        # The earlier secret's export has used this year's price, and most of this epoch's floor.
        wait_until(lambda: not get_cohort_ids(cluster) and site.directory.read_config().table)
        replace_export(site.path)
        wait_until(lambda: get_cohort_ids(cluster) not in ([], previous_cohorts))
        assert first_rho + 0.07 < run_search(cluster) == site.get_spending().rho


def get_cohort_ids(cluster):
    with Client(cluster.get_credential_path()) as client:
        return [budget.cohort_id for budget in client.list_sites()[0].budgets]


def wait_until(predicate):
    deadline = time.monotonic() + WAIT_TIMEOUT
    while not predicate():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.05)
