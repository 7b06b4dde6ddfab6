"""A site that is upgraded while the cluster still has replicas without epochs."""

import msgspec

from fedcausal.api import site_messages as messages
from fedcausal.coordinator import setup
from fedcausal.coordinator.state import machine
from fedcausal.replication.peers import PeerMonitor
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table

# That of release 0.6.0.
EARLIER_STATE_FORMAT_VERSION = 6


def test_upgraded_replica_invites_no_offer_that_an_earlier_leader_would_truncate(tmp_path, monkeypatch):
    """Such a leader stores an offer without the fields of epochs, and its successor finds no approval."""
    receive_presence = PeerMonitor.receive_presence

    def encode_earlier_state(state):
        return machine.encode_state(
            msgspec.structs.replace(state, format_version=EARLIER_STATE_FORMAT_VERSION)
        )

    def receive_earlier_presence(self, peer_id, presence):
        earlier = msgspec.structs.replace(presence, state_format_version=EARLIER_STATE_FORMAT_VERSION)
        receive_presence(self, peer_id, earlier)

    monkeypatch.setattr(setup, "encode_state", encode_earlier_state)
    monkeypatch.setattr(PeerMonitor, "receive_presence", receive_earlier_presence)
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        site = ScriptedSite(cluster.invite("site"), create_table(0))
        content = site.connection.send_request("GET", messages.LEDGER_PATH).content
        page = msgspec.msgpack.decode(content, type=messages.LedgerPage)
        assert page.entry_format_version < messages.ENTRY_FORMAT_VERSION


def test_leader_asks_for_a_new_offer_in_place_of_the_one_for_earlier_replicas(cluster):
    """An upgraded site offers no cohort to replicas without epochs, although its steward has approved."""
    site = ScriptedSite(cluster.invite("early"), create_table(0))
    offer = msgspec.structs.replace(site.build_offer("not_approved"), status="approved")
    site.send_message("PUT", messages.OFFER_PATH, offer)
    content = site.send_message("POST", messages.WORK_PATH, messages.WorkPoll((), 0)).content
    assert messages.decode_message(content, messages.WorkUpdate).needs_offer
