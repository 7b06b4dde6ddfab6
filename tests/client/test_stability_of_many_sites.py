"""A cluster repeats the search without every site, however many there are."""

from contextlib import ExitStack, closing

import msgspec

from fedcausal.client import Client
from fedcausal.web.endpoints import GET_STABILITY
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.support.commands import run_command


def test_stability_on_a_cluster_equals_that_of_the_downloaded_graph(tmp_path, monkeypatch):
    site_count = 9
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster, ExitStack() as stack:
        for index in range(site_count):
            site = ScriptedSite(cluster.invite(f"site-{index}"), create_table(index % 6))
            stack.enter_context(closing(site.connection))
            stack.callback(site.start().stop)
        cluster.wait_for_graph(cluster.submit_search(max_depth=1))
        monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.layout.get_credential_path("analyst")))
        stack.enter_context(Client()).download_evidence(path := tmp_path / "evidence.zip")
        entries = run_command("graph", "stability", "--json").decode_json()
        assert {entry["repeat_count"] for entry in entries} == {site_count}
        assert entries == run_command("graph", "stability", path, "--json").decode_json()
        served = GET_STABILITY.call(cluster.analyst, search_id="latest")
        assert entries == msgspec.json.decode(msgspec.json.encode(served))
