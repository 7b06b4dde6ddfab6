"""A replica that keeps earlier graphs in a real S3 server."""

from functools import partial

import pytest

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication import object_store, replica
from fedcausal.replication.maintenance import MaintenanceSchedule
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.object_server import age_segment_files
from testbed.scripted_site import DICTIONARY, ScriptedSite, compute_reference, create_table


def test_outage_leaves_the_newest_graph_and_the_next_search(tmp_path, object_server, monkeypatch):
    schedule = partial(MaintenanceSchedule, check_seconds=0.1, collection_seconds=0.5)
    monkeypatch.setattr(replica, "MaintenanceSchedule", schedule)
    cluster = Cluster(tmp_path, DICTIONARY)
    directory = cluster.layout.replica_directories["replica-1"]
    object_server.write_settings(directory / "object-store.json")
    with cluster, Client(cluster.analyst.credential, 0) as client:
        site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
        old_id = cluster.submit_search()
        old_graph = cluster.wait_for_graph(old_id)
        old_bundle = api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=old_id)
        site.set_tables(create_table(1))
        site.send_offer()
        newest_graph = cluster.wait_for_graph(cluster.submit_search())
        state = cluster.nodes["replica-1"].store.state
        old_tests = state.rosters[old_graph.roster_version].test_segments
        old_digests = {state.searches[old_id].publication.graph_digest, *old_tests}

        def have_left_disk():
            age_segment_files(directory / "data")
            return not any((directory / "data" / "segments" / digest).exists() for digest in old_digests)

        wait_until(have_left_disk, 60)
        with object_server.pause(), monkeypatch.context() as patch:
            patch.setattr(object_store, "REQUEST_TIMEOUT", 0.3)
            cluster.stop_replica("replica-1")
            cluster.start_replica("replica-1")
            wait_until(cluster.find_leader_id)
            assert client.get_graph().document == newest_graph
            assert client.explain_pair(*DICTIONARY.names[:2])
            with pytest.raises(UnavailableError, match="object store"):
                client.get_graph(old_id)
            site.set_tables(create_table(2))
            site.send_offer()
            next_graph = cluster.wait_for_graph(cluster.submit_search())
            assert next_graph == compute_reference([site], next_graph)
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        assert client.get_graph(old_id).document == old_graph
        assert api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=old_id) == old_bundle
        site.stop()
        site.connection.close()
