"""An upgraded leader replaces the bundle key after a removal, although a member runs the earlier release."""

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup, upgrade
from fedcausal.coordinator.state import machine
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY


def test_bundle_key_is_replaced_in_the_earlier_format(tmp_path, monkeypatch):
    def encode_earlier_state(state):
        return machine.encode_state(replace(state, format_version=STATE_FORMAT_VERSION - 1))

    monkeypatch.setattr(setup, "encode_state", encode_earlier_state)
    monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", float("inf"))
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        wait_until(lambda: all(node.store.log.get_status().is_voter for node in cluster.nodes.values()))
        cluster.stop_replica("replica-3")
        api.REMOVE_MEMBER.call(cluster.admin, replica_id="replica-3")
        store = cluster.nodes["replica-1"].store
        wait_until(lambda: store.state.get_revocations().replica_ids == ("replica-3",))
        cluster.run_coroutine(cluster.nodes["replica-1"].require_current_bundle_key())
        # An earlier release would drop that field, and so have another state.
        assert not store.state.is_upgraded and store.state.bundle_key.plain_endorsement is None

        monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", 0)
        wait_until(lambda: store.state.is_upgraded and store.state.bundle_key.plain_endorsement)
