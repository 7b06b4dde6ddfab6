"""Replicas and sites of two releases."""

import msgspec
import pytest

from fedcausal.coordinator import setup, upgrade
from fedcausal.coordinator.state import machine
from fedcausal.coordinator.state.commands.searches import CancelSearch, SetSchedule, SubmitSearch
from fedcausal.coordinator.state.records import READABLE_FORMAT_VERSIONS, STATE_FORMAT_VERSION, State
from fedcausal.protocol import api
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.protocol.settings import SearchSettings
from tests.coordinator.harness import Cluster, wait_until
from tests.coordinator.scripted_site import DICTIONARY, ScriptedSite, create_table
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
    outdated_urls, entry_versions = set(), []
    fetch_version, apply_entry = upgrade.ClusterUpgrade._fetch_version, machine.CoordinatorStateMachine.apply

    def encode_earlier_state(state):
        SubmitSearch("unfinished", SearchSettings(), "analyst").apply(state)
        return machine.encode_state(msgspec.structs.replace(state, format_version=earlier_version))

    async def report_version(self, url):
        return earlier_version if url in outdated_urls else await fetch_version(self, url)

    def record_entry(self, slot, payload):
        entry_versions.append(msgspec.msgpack.decode(payload)[0])
        return apply_entry(self, slot, payload)

    monkeypatch.setattr(setup, "encode_state", encode_earlier_state)
    monkeypatch.setattr(upgrade.ClusterUpgrade, "_fetch_version", report_version)
    monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", 0)
    monkeypatch.setattr(machine.CoordinatorStateMachine, "apply", record_entry)
    cluster = Cluster(tmp_path, DICTIONARY, replica_count=3)
    outdated_urls.update(cluster.layout.replica_urls.values())
    with cluster:
        site = ScriptedSite(cluster.invite("site"), create_table(0)).start()
        wait_until(lambda: "on an earlier release: replica-" in cluster.get_status("unfinished").pause_reason)
        assert api.GET_CLUSTER.call(cluster.analyst).is_degraded
        connection = cluster.connect_to(cluster.find_leader_id())
        with pytest.raises(UnavailableError, match="being upgraded"):
            api.SUBMIT_SEARCH.call(connection, SearchSettings(), search_id="new")
        assert set(entry_versions) == {earlier_version}
        assert not site.charge_counts
        site.choose_action = lambda batch: "compute"
        outdated_urls.clear()
        wait_until(lambda: "waiting for the sites" in cluster.get_status("unfinished").pause_reason)
        assert entry_versions[-1] == STATE_FORMAT_VERSION
        site.choose_action = lambda batch: "answer"
        api.CANCEL_SEARCH.call(cluster.analyst, search_id="unfinished")
        assert cluster.wait_for_graph(cluster.submit_search()).sites == ("site",)
        site.stop()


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
