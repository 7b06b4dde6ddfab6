"""Replicas and sites of two releases."""

import contextlib

import msgspec
import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup, upgrade
from fedcausal.coordinator.state import machine
from fedcausal.coordinator.state.commands.searches import (
    CancelSearch,
    CommitRoster,
    SetSchedule,
    SubmitSearch,
)
from fedcausal.coordinator.state.records import (
    READABLE_FORMAT_VERSIONS,
    STATE_FORMAT_VERSION,
    PreviousGraph,
    State,
)
from fedcausal.protocol.dictionary import Tier
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.protocol.settings import Quorum, SearchSettings
from fedcausal.replication.peers import PeerMonitor
from fedcausal.simulation.local_cluster import reserve_port
from testbed.coordinator_cluster import HOST, Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_roster_life_cycle import SITE_TIMEOUT, check_graph, start_sites


def test_site_of_another_release_is_named_and_never_charged(cluster, sites):
    sites[0].answer_code_version = sites[1].answer_code_version = ANSWER_CODE_VERSION - 1
    start_sites(sites)
    search_id = cluster.submit_search(site_timeout=SITE_TIMEOUT)
    assert f"{sites[0].name} (other_release)" in cluster.wait_for_state(search_id, "paused").pause_reason
    states = {site.name: site.state for site in api.LIST_SITES.call(cluster.analyst)}
    assert states[sites[0].name] == "other_release"
    sites[1].answer_code_version = ANSWER_CODE_VERSION
    sites[1].send_offer()
    check_graph(cluster, search_id, sites, {sites[0].name: "other_release"})
    assert "upgrade the site" in cluster.get_status(search_id).excluded_sites[0].detail
    assert not sites[0].charge_counts


@pytest.mark.parametrize("earlier_version", READABLE_FORMAT_VERSIONS[:-1])
def test_leader_writes_the_earlier_format_until_no_replica_needs_it(tmp_path, monkeypatch, earlier_version):
    outdated_ids, entry_versions = set(), []
    receive_presence, apply_entry = PeerMonitor.receive_presence, machine.CoordinatorStateMachine.apply

    def encode_earlier_state(state):
        SubmitSearch("unfinished", SearchSettings(), "analyst").apply(state)
        return machine.encode_state(msgspec.structs.replace(state, format_version=earlier_version))

    def receive_earlier_presence(self, peer_id, presence):
        """An earlier release sends no version."""
        is_outdated = peer_id in outdated_ids
        receive_presence(
            self,
            peer_id,
            msgspec.structs.replace(presence, state_format_version=0) if is_outdated else presence,
        )

    def record_entry(self, slot, payload):
        # The module's shared cluster applies entries too.
        if "unfinished" in self.state.searches:
            entry_versions.append(msgspec.msgpack.decode(payload)[0])
        return apply_entry(self, slot, payload)

    monkeypatch.setattr(setup, "encode_state", encode_earlier_state)
    monkeypatch.setattr(PeerMonitor, "receive_presence", receive_earlier_presence)
    monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", 0)
    monkeypatch.setattr(machine.CoordinatorStateMachine, "apply", record_entry)
    cluster = Cluster(tmp_path, DICTIONARY, replica_count=3)
    outdated_ids.update(cluster.layout.replica_urls)
    with cluster:
        site = ScriptedSite(cluster.invite("site"), create_table(0)).start()
        wait_until(lambda: "on an earlier release: replica-" in cluster.get_status("unfinished").pause_reason)
        assert api.GET_CLUSTER.call(cluster.analyst).is_degraded
        connection = cluster.connect_to(cluster.find_leader_id())
        with pytest.raises(UnavailableError, match="being upgraded"):
            api.SUBMIT_SEARCH.call(connection, SearchSettings(), search_id="new")
        admin = cluster.connect(msgspec.structs.replace(cluster.admin.credential, urls=(connection.url,)), 0)
        with pytest.raises(UnavailableError, match="being upgraded"):
            api.SET_DICTIONARY.call(
                admin, msgspec.structs.replace(DICTIONARY, tiers=(Tier(DICTIONARY.names[0], 0),))
            )
        if earlier_version < 4:
            with pytest.raises(UnavailableError, match="being upgraded"):
                api.ROTATE_TOKEN.call(admin, api.TokenRequest("0" * 64), name="analyst")
        assert set(entry_versions) == {earlier_version}
        assert not site.charge_counts
        site.choose_action = lambda batch: "compute"
        outdated_ids.clear()
        wait_until(lambda: "waiting for the sites" in cluster.get_status("unfinished").pause_reason)
        assert entry_versions[-1] == STATE_FORMAT_VERSION
        site.choose_action = lambda batch: "answer"
        api.CANCEL_SEARCH.call(cluster.analyst, search_id="unfinished")
        assert cluster.wait_for_graph(cluster.submit_search()).sites == ("site",)
        site.stop()


def test_search_from_format_4_ends_although_a_site_of_its_previous_graph_left(cluster, sites, monkeypatch):
    apply_command = CommitRoster.apply

    def apply_with_previous_graph(command, state):
        apply_command(command, state)
        previous = PreviousGraph(command.digest, command.digest, tuple(site.name for site in sites))
        state.searches[command.search_id].previous = previous

    start_sites(sites)
    sites[0].send_offer("withdrawn")
    monkeypatch.setattr(CommitRoster, "apply", apply_with_previous_graph)
    search_id = cluster.submit_search(quorum=Quorum(0.8, 0.7))
    check_graph(cluster, search_id, sites, {sites[0].name: "withdrawn"})


def test_command_has_the_same_effect_before_and_after_the_upgrade_from_format_2():
    """Otherwise an upgraded replica would diverge from one that still runs the earlier release."""
    states = [State("dictionary", {}, {}, {}, format_version=version) for version in (2, 3)]
    other_settings = SearchSettings(max_depth=1)
    for state in states:
        SubmitSearch("first", SearchSettings(), "analyst", changes_official=True).apply(state)
        SubmitSearch("demoted", other_settings, "analyst").apply(state)
        CancelSearch("first", "admin").apply(state)
        SetSchedule("nightly", api.Schedule("02:00", other_settings), "analyst", True).apply(state)
    assert msgspec.structs.replace(states[0], format_version=3) == states[1]
    assert [item.settings for item in states[1].official_settings] == [SearchSettings(), other_settings]


def test_upgrade_completes_when_the_replicas_reach_only_each_others_peer_port(tmp_path, monkeypatch):
    def encode_earlier_state(state):
        closed_urls = dict.fromkeys(state.replica_urls, f"https://{HOST}:{closed_port}")
        earlier = msgspec.structs.replace(
            state, format_version=STATE_FORMAT_VERSION - 1, replica_urls=closed_urls
        )
        return machine.encode_state(earlier)

    monkeypatch.setattr(setup, "encode_state", encode_earlier_state)
    monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", 0)
    with contextlib.ExitStack() as stack:
        closed_port = reserve_port(stack)
        with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
            wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded, timeout=60)
            wait_until(lambda: all(node.store.state.is_upgraded for node in cluster.nodes.values()))
