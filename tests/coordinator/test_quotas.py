"""Quotas, estimates, stored-only searches and waiting records, with real sites."""

import random

import pytest

from fedcausal.client import Client, SearchFailedError
from fedcausal.discovery.availability import Availability
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.privacy.accounting import Budget
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.lifecycle.state import Approval
from testbed.coordinator_cluster import Cluster, wait_until
from tests.accuracy.test_known_errors import mark_open
from tests.support.site_harness import Site

SEED = 1


@pytest.fixture(scope="module")
def model():
    return generate_model(get_scenario("demo", site_count=2, variable_count=14, total_row_count=120_000), 3)


class Consortium:
    def __init__(self, cluster, client, model, directory):
        self.client, self.model, self.sites = client, model, {}
        for name in model.site_names:
            site = self.sites[name] = Site(directory / name)
            enrol_site(site.path, cluster.invite(name), derive_site_secret(SEED, name))
            take_snapshot(site.path, model.get_table(name), model.dictionary)

    def approve_budget(self, lifetime_rho):
        approval = Approval(self.model.dictionary.names, Budget(lifetime_rho), NoisePlan())
        for site in self.sites.values():
            approve_study(site.path, approval)

    def wait_for_sites(self, condition):
        wait_until(lambda: all(map(condition, self.client.list_sites())))

    def start_sites(self, lifetime_rho=1.0):
        self.approve_budget(lifetime_rho)
        for site in self.sites.values():
            site.start()
        self.wait_for_sites(lambda site: site.cohorts)

    def get_spent_rhos(self):
        return [site.spent_rho for site in self.client.list_sites()]

    def check_evidence(self, graph, path):
        self.client.download_evidence(path, graph.search_id)
        assert verify_bundle(path).outcome == "consistent"


@pytest.fixture
def consortium(model, tmp_path):
    with (
        Cluster(tmp_path / "cluster", model.dictionary) as cluster,
        Client(cluster.analyst.credential) as client,
    ):
        created = Consortium(cluster, client, model, tmp_path)
        yield created
        for site in created.sites.values():
            site.stop()


def test_subset_searches_leave_the_official_search_and_its_budget_alone(consortium, model, tmp_path):
    client, generator = consortium.client, random.Random(0)
    consortium.start_sites(lifetime_rho=0.68)
    with pytest.raises(SearchFailedError, match="run an official search first"):
        client.run_search(kind="stored_only")
    official = client.run_search().document
    assert official.skipped_tests == ()

    def draw_settings():
        return {"variables": generator.sample(model.dictionary.names, 9)}

    # Concurrent searches race for the last of the quota.
    for status in [client.submit_search(**draw_settings()) for _ in range(4)]:
        client.wait_for_search(status.search_id)
    for _ in range(30):
        settings, before = draw_settings(), consortium.get_spent_rhos()
        estimate, graph = client.estimate_search(**settings), client.run_search(**settings)
        assert estimate.kind == graph.document.settings.kind == "exploratory"
        for cost, old, new in zip(estimate.sites, before, consortium.get_spent_rhos(), strict=True):
            assert new - old <= cost.planned_rho <= cost.exploratory.remaining_rho
        if graph.document.skipped_tests:
            break
    document = graph.document
    assert document.sites == official.sites and "quota does not cover" in document.notes[0]
    consortium.check_evidence(graph, tmp_path / "evidence.zip")
    sites = PooledSites(model.dictionary, {name: model.get_table(name) for name in document.sites}, SEED)
    assert (
        run_reference(sites, document.settings, (), None, Availability.from_graph(document)).graph == document
    )
    assert max(consortium.get_spent_rhos()) <= 0.68 / 5
    assert client.get_graph().document == client.run_search().document == official


def test_refusal_for_lack_of_quota_skips_tests_and_excludes_no_site(consortium, monkeypatch):
    async def overstate_quota(*arguments):
        return float("inf")

    monkeypatch.setattr("fedcausal.coordinator.searches.costs._find_remaining_rho", overstate_quota)
    consortium.start_sites(lifetime_rho=0.075)
    document = consortium.client.run_search().document
    assert len(document.sites) == 2 and document.skipped_tests
    pairs = {(key.x, key.y) for key in document.skipped_tests}
    assert {edge.status for edge in document.edges if (edge.source, edge.target) in pairs} == {"unresolved"}


def test_stored_only_search_needs_no_site_and_no_budget(consortium, model, tmp_path):
    client, (first, second) = consortium.client, consortium.sites.values()
    consortium.start_sites()
    official = client.run_search().document
    take_snapshot(first.path, model.get_table(first.path.name, 1), model.dictionary)
    consortium.approve_budget(0.01)
    consortium.wait_for_sites(lambda site: site.lifetime_rho == 0.01)
    spent_rhos, paused_id = consortium.get_spent_rhos(), client.submit_search().search_id
    reason = wait_until(lambda: client.get_search(paused_id).pause_reason)
    assert "(over_budget), until the steward raises --lifetime-rho" in reason and "budget is 0.01" in reason
    first.stop()
    second.stop()

    assert all(site.max_rho == 0 for site in client.estimate_search(kind="stored_only").sites)
    document = client.run_search(kind="stored_only").document
    assert (document.roster_version, document.edges) == (official.roster_version, official.edges)
    assert "stored answers only" in document.notes[0]
    assert [site.waiting.reason for site in document.site_records] == ["next_search", ""]
    graph = client.run_search(kind="stored_only", min_effect=0.05, variables=model.dictionary.names[2:])
    consortium.check_evidence(graph, tmp_path / "evidence.zip")
    withdraw_site(second.path)
    assert [site.reason for site in client.run_search(kind="stored_only").document.excluded_sites] == [
        "withdrawn"
    ]
    assert consortium.get_spent_rhos() == spent_rhos and client.get_graph().document == official


def test_addition_counts_in_the_quorum_before_its_site_has_answered(consortium, model):
    client, (name, site) = consortium.client, list(consortium.sites.items())[-1]
    settings = {"max_depth": 0, "site_timeout": 3, "quorum": {"site_fraction": 0.5, "record_fraction": 0.6}}
    consortium.start_sites()
    client.run_search(**settings | {"site_timeout": 300})
    # The other site's share of the records falls from 91% to 45%.
    add_cohort(site.path, model.get_table(name, 1, 120_000), is_known_disjoint=True)
    consortium.wait_for_sites(lambda status: status.name != name or len(status.cohorts) == 2)
    site.stop()
    search_id = client.submit_search(**settings).search_id
    wait_until(lambda: client.get_search(search_id).state in ("paused", "published"))
    assert "of the records; the quorum is 60.0%" in client.get_search(search_id).pause_reason


def test_graph_states_the_records_that_count_and_those_that_wait(consortium, model, tmp_path):
    def add_cohorts(nights):
        for night in nights:
            for name, site in consortium.sites.items():
                add_cohort(site.path, model.get_table(name, night, 500), is_known_disjoint=True)
        consortium.wait_for_sites(lambda site: len(site.cohorts) == nights[-1] + 1)
        return consortium.client.run_search()

    consortium.start_sites()
    base = consortium.client.run_search().document
    waiting = add_cohorts(range(1, 4)).document
    assert (waiting.roster_version, waiting.edges) == (base.roster_version, base.edges)
    graph = add_cohorts(range(4, 18))
    for old, middle, new in zip(
        base.site_records, waiting.site_records, graph.document.site_records, strict=True
    ):
        assert middle.noisy_record_count == old.noisy_record_count
        assert middle.waiting.noisy_record_count == pytest.approx(1500, abs=150)
        assert new.noisy_record_count - old.noisy_record_count == pytest.approx(7500, abs=250)
        assert (new.waiting.reason, new.waiting.addition_count) == ("next_release", 2)
    old_count, new_count = (
        max(edge.weakest_test.record_count for edge in item.edges) for item in (base, graph.document)
    )
    assert new_count - old_count == pytest.approx(15_000, rel=0.2)
    consortium.check_evidence(graph, tmp_path / "evidence.zip")
    assert not waiting.baseline and not graph.document.baseline
    assert not consortium.client.run_search(alpha=0.05).document.baseline
    assert consortium.client.run_search().document == graph.document
    assert consortium.client.run_search(kind="stored_only").document.edges == graph.document.edges
    withdraw_site(consortium.sites[model.site_names[1]].path)
    remaining = consortium.client.run_search(kind="stored_only").document
    assert remaining.sites == (model.site_names[0],) and not remaining.baseline
    assert remaining.site_records == graph.document.site_records[:1]


@pytest.mark.parametrize(
    "lifetime_rho",
    [1.0, pytest.param(0.625, marks=mark_open("the earlier search has used the first cohort's quota"))],
)
def test_graph_after_an_addition_does_not_depend_on_earlier_searches(tmp_path, lifetime_rho):
    scenario = get_scenario("registry", site_count=1, variable_count=20, total_row_count=150_000)
    model, graphs = generate_model(scenario, 1), []
    for has_earlier_search in (False, True):
        directory = tmp_path / str(has_earlier_search)
        with (
            Cluster(directory / "cluster", model.dictionary) as cluster,
            Client(cluster.analyst.credential) as client,
        ):
            consortium = Consortium(cluster, client, model, directory)
            ((name, site),) = consortium.sites.items()
            try:
                consortium.start_sites(lifetime_rho)
                if has_earlier_search:
                    client.run_search()
                add_cohort(site.path, model.get_table(name, 1, 50_000), is_known_disjoint=True)
                consortium.wait_for_sites(lambda status: len(status.cohorts) == 2)
                graphs.append(client.run_search().document)
            finally:
                site.stop()
    assert graphs[0].site_records[0].noisy_record_count > 190_000
    assert graphs[0].edges == graphs[1].edges and graphs[0] == graphs[1]
