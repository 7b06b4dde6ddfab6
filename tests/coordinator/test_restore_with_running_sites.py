"""Real site processes keep running while the replicas are restored from a backup that predates their work."""

import shutil
from contextlib import closing

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.coordinator.storage.backup import restore_backup, write_backup
from fedcausal.evidence.verification.trusted_keys import TrustedKey
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.site.reports import get_cluster_fingerprint, get_key_fingerprint
from fedcausal.transport.connection import Connection, read_credential
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.support.system_studies import create_study


def run_search(connection, search_id):
    """Return the graph, and the ledger of each of its sites."""
    api.SUBMIT_SEARCH.call(connection, SearchSettings(), search_id=search_id)
    wait_until(
        lambda: api.GET_SEARCH.call(connection, search_id=search_id).state not in ("queued", "running")
    )
    status = api.GET_SEARCH.call(connection, search_id=search_id)
    assert status.state == "published", status
    graph = api.GET_GRAPH.call(connection, search_id=search_id).graph
    return graph, [api.GET_SITE_LEDGER.call(connection, name=name) for name in graph.sites]


def test_search_after_a_restore_gives_the_same_graph_without_a_new_charge(tmp_path):
    study = open_study(create_study(tmp_path / "study", site_count=1, row_count=50_000))
    with (
        create_local_cluster(study, 1, tmp_path / "cluster", replica_count=1, thread_count=1) as cluster,
        closing(Connection(cluster.read_credential("admin"), TIMEOUT)) as connection,
    ):
        [replica] = cluster.replicas.values()
        try:
            replica.start()
            write_backup(connection, tmp_path / "backup")
            for site in cluster.sites.values():
                site.start()
            expected = run_search(connection, "lost")
            replica.kill()
            address = setup.read_replica_settings(replica.directory).address
            authority = setup.read_authority(cluster.directory)
            layout = restore_backup(tmp_path / "backup", authority, [address], tmp_path / "restored")
            shutil.rmtree(replica.directory)
            shutil.move(layout.replica_directories[replica.name], replica.directory)
            replica.start()
            with closing(
                Connection(read_credential(layout.get_credential_path("restore-admin")), TIMEOUT)
            ) as admin:
                for name in ("admin", *cluster.sites):
                    api.REINSTATE_IDENTITY.call(admin, name=name)
            assert run_search(connection, "search") == expected
            # The restored cluster has a new bundle key, under the authority that the stewards' lines name.
            bundle_path = tmp_path / "evidence.zip"
            bundle_path.write_bytes(api.GET_EVIDENCE_BUNDLE.call(connection, search_id="search"))
            trusted_keys = frozenset(
                TrustedKey(name, get_key_fingerprint(site.directory), get_cluster_fingerprint(site.directory))
                for name, site in cluster.sites.items()
            )
            assert verify_bundle(bundle_path, trusted_keys).outcome == "verified"
        finally:
            for node in cluster.nodes:
                node.kill()
