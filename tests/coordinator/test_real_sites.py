"""Estimates, stored-only searches, additions and refreshes under the pinned plan, with real sites."""

import random
from contextlib import contextmanager
from datetime import date

import pytest

from fedcausal.client import Client, SearchFailedError
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.errors import InputError
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.roster_reference import run_roster_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.lifecycle.state import Approval
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import Cluster, wait_until
from tests.support.site_harness import Site

START_DATE = date(2027, 1, 22)
SEED = 1


@pytest.fixture(scope="module")
def model():
    return generate_model(get_scenario("demo", site_count=2, variable_count=14, total_row_count=120_000), 3)


@pytest.fixture(autouse=True)
def calendar(tmp_path):
    with simulate_calendar(tmp_path / "date", START_DATE):
        yield


class Consortium:
    def __init__(self, cluster, client, model, directory):
        self.client, self.model, self.directory, self.sites = client, model, directory, {}
        self.exports = {name: [model.get_table(name)] for name in model.site_names}
        for name, [table] in self.exports.items():
            site = self.sites[name] = Site(directory / name)
            enrol_site(site.path, cluster.invite(name), derive_site_secret(SEED, name))
            take_snapshot(site.path, table, model.dictionary)

    def wait_for_sites(self, condition):
        wait_until(lambda: all(map(condition, self.client.list_sites())))

    def start_sites(self, **options):
        for site in self.sites.values():
            approve_study(site.path, Approval(self.model.dictionary.names, BudgetOptions(**options)))
            site.start()
        self.wait_for_sites(lambda site: site.cohorts)

    def add_records(self, name, row_count):
        self.exports[name].append(self.model.get_table(name, len(self.exports[name]), row_count))
        add_cohort(self.sites[name].path, self.exports[name][-1], is_known_disjoint=True)

    def refresh_site(self, name):
        self.exports[name].append(self.model.get_table(name, len(self.exports[name])))
        take_snapshot(self.sites[name].path, self.exports[name][-1], self.model.dictionary)

    def get_spent_rhos(self):
        return [site.spent_rho for site in self.client.list_sites()]

    def check_graph(self, graph):
        """Return the roster, after comparing the graph with its bundle and with the reference."""
        path = self.directory / f"{graph.search_id}.zip"
        self.client.download_evidence(path, graph.search_id)
        report = verify_bundle(path)
        assert report.outcome == "consistent", report.checks
        roster = LocalGraph(path).roster
        assert run_roster_reference(roster, graph.document, self.exports, SEED).graph == graph.document
        return roster


@contextmanager
def create_consortium(model, directory):
    with (
        Cluster(directory / "cluster", model.dictionary) as cluster,
        Client(cluster.analyst.credential) as client,
    ):
        consortium = Consortium(cluster, client, model, directory)
        try:
            yield consortium
        finally:
            for site in consortium.sites.values():
                site.stop()


@pytest.fixture
def consortium(model, tmp_path):
    with create_consortium(model, tmp_path) as created:
        yield created


def test_first_search_costs_its_estimate_and_later_ones_nothing(consortium, model):
    client, generator = consortium.client, random.Random(0)
    consortium.start_sites()
    with pytest.raises(SearchFailedError, match="run an official search first"):
        client.run_search(kind="stored_only")
    before, estimate = consortium.get_spent_rhos(), client.estimate_search()
    official, spent_rhos = client.run_search().document, consortium.get_spent_rhos()
    costs = [new - old for old, new in zip(before, spent_rhos, strict=True)]
    assert costs == pytest.approx([site.planned_rho for site in estimate.sites]) and min(costs) > 0.1
    for site in consortium.sites.values():
        site.stop()
    for _ in range(8):
        settings = {"variables": generator.sample(model.dictionary.names, 9)}
        estimate, graph = client.estimate_search(**settings), client.run_search(**settings)
        assert estimate.kind == graph.document.settings.kind == "exploratory"
        assert not any(site.planned_rho for site in estimate.sites)
        assert graph.document.roster_version == official.roster_version and not graph.document.skipped_tests
    consortium.check_graph(graph)
    assert client.get_graph().document == client.run_search().document == official
    assert consortium.get_spent_rhos() == spent_rhos


def test_stored_only_search_needs_no_site_and_no_budget(consortium, model):
    client, (first, second) = consortium.client, consortium.sites.values()
    consortium.start_sites()
    official = client.run_search().document
    consortium.add_records(first.path.name, 60_000)
    consortium.wait_for_sites(lambda site: site.name != first.path.name or len(site.cohorts) == 2)
    first.stop()
    second.stop()
    spent_rhos = consortium.get_spent_rhos()

    assert all(site.planned_rho == 0 for site in client.estimate_search(kind="stored_only").sites)
    document = client.run_search(kind="stored_only").document
    assert (document.roster_version, document.edges) == (official.roster_version, official.edges)
    assert [site.waiting.reason for site in document.site_records] == ["next_search", ""]
    graph = client.run_search(kind="stored_only", min_effect=0.05, variables=model.dictionary.names[2:])
    consortium.check_graph(graph)
    withdraw_site(second.path)
    graph = client.run_search(kind="stored_only")
    assert [site.reason for site in graph.document.excluded_sites] == ["withdrawn"]
    assert graph.document.outside_contributors == (second.path.name,)
    consortium.check_graph(graph)
    assert consortium.get_spent_rhos() == spent_rhos and client.get_graph().document == official


def test_addition_counts_in_the_quorum_before_its_site_has_answered(consortium):
    client, (name, site) = consortium.client, list(consortium.sites.items())[-1]
    settings = {"max_depth": 0, "site_timeout": 3, "quorum": {"site_fraction": 0.5, "record_fraction": 0.6}}
    consortium.start_sites()
    client.run_search(**settings | {"site_timeout": 300})
    # The other site's share of the records falls from 91% to 45%.
    consortium.add_records(name, 120_000)
    consortium.wait_for_sites(lambda status: status.name != name or len(status.cohorts) == 2)
    site.stop()
    search_id = client.submit_search(**settings).search_id
    wait_until(lambda: client.get_search(search_id).state in ("paused", "published"))
    assert "of the records; the quorum is 60.0%" in client.get_search(search_id).pause_reason


def test_graph_states_the_records_that_it_rests_on(consortium):
    client, count_date = consortium.client, date(2027, 2, 1)
    consortium.start_sites()
    base = client.run_search()
    assert {site.waiting.sealed_on for site in base.document.site_records} == {START_DATE}
    for site in base.document.site_records:
        for _ in range(3):
            consortium.add_records(site.name, site.noisy_record_count // 25)
    assert client.run_search().document == base.document
    set_date(count_date)
    consortium.wait_for_sites(lambda site: len(site.cohorts) == 2)
    graph = client.run_search()
    for old, new in zip(base.document.site_records, graph.document.site_records, strict=True):
        assert new.noisy_record_count == pytest.approx(1.12 * old.noisy_record_count, abs=250)
        assert new.waiting.sealed_on == count_date
    assert consortium.check_graph(graph).plan == consortium.check_graph(base).plan
    assert client.run_search(kind="stored_only").document.edges == graph.document.edges


def test_previous_exports_serve_until_every_site_has_refreshed(consortium):
    client, (first, second) = consortium.client, consortium.sites
    consortium.start_sites(refresh_interval=1)
    base, refresh_date = client.run_search(), date(2027, 4, 2)
    set_date(refresh_date)

    def refresh_site(name):
        consortium.refresh_site(name)
        consortium.wait_for_sites(lambda site: site.name != name or site.waiting.sealed_on == refresh_date)
        return client.run_search()

    waiting = refresh_site(first).document
    assert (waiting.roster_version, waiting.edges) == (base.document.roster_version, base.document.edges)
    assert [site.waiting.has_waiting_refresh for site in waiting.site_records] == [True, False]
    roster = consortium.check_graph(refresh_site(second))
    assert roster.plan != consortium.check_graph(base).plan and not roster.earlier_plans


def test_fit_uses_the_sites_that_have_not_refreshed_yet(consortium):
    client, (large_site, small_site) = consortium.client, consortium.sites
    consortium.start_sites(refresh_interval=1)
    client.run_search()
    names, refresh_date = consortium.model.dictionary.names[:2], date(2027, 4, 2)
    request = FitRequest((EffectRequest(*names),))
    set_date(refresh_date)
    consortium.refresh_site(small_site)
    consortium.wait_for_sites(lambda site: site.name != small_site or site.waiting.sealed_on == refresh_date)
    assert f"The fit leaves out {small_site}," in client.estimate_fit(request).sentences[-1]
    effect = client.estimate_effects(*names, fit=True)[0]
    assert effect.source == "fit" and [row.site for row in effect.sites] == [large_site]
    assert [(item.site, item.reason) for item in effect.absent_sites] == [(small_site, "no_answer")]
    client.download_evidence(consortium.directory / "evidence.zip")
    assert verify_bundle(consortium.directory / "evidence.zip").outcome == "consistent"

    # A new search would now have both new exports.
    consortium.refresh_site(large_site)
    consortium.wait_for_sites(lambda site: site.waiting.sealed_on == refresh_date)
    with pytest.raises(InputError, match="no longer offered for fits; run a new search"):
        client.estimate_fit(FitRequest((EffectRequest(*names[::-1]),)))


@pytest.mark.xfail(
    strict=True,
    raises=InputError,
    reason="the large site's previous records are deleted, and the small site alone fails the count gate",
)
def test_fit_can_start_while_the_graph_uses_a_previous_export(consortium):
    client, (first, _) = consortium.client, consortium.sites
    consortium.start_sites(refresh_interval=1)
    client.run_search()
    request = FitRequest((EffectRequest(*consortium.model.dictionary.names[:2]),))
    client.estimate_fit(request)
    set_date(refresh_date := date(2027, 4, 2))
    consortium.refresh_site(first)
    consortium.wait_for_sites(lambda site: site.name != first or site.waiting.sealed_on == refresh_date)
    client.run_search()
    client.estimate_fit(request)


@pytest.mark.parametrize("lifetime_rho", [1.0, 0.625])
def test_graph_does_not_depend_on_earlier_searches(tmp_path, lifetime_rho):
    scenario = get_scenario("registry", site_count=1, variable_count=20, total_row_count=150_000)
    model, graphs = generate_model(scenario, 1), []
    names = model.dictionary.names
    subset = {"kind": "exploratory", "variables": names[:9], "knowledge": {"tiers": [names[4:9], names[:4]]}}
    for earlier_searches in ([{}], [subset, {"kind": "exploratory", "alpha": 0.05}, {}, subset]):
        with create_consortium(model, tmp_path / str(len(graphs))) as consortium:
            consortium.start_sites(lifetime_rho=lifetime_rho)
            for settings in earlier_searches:
                consortium.client.run_search(**settings)
            consortium.add_records(model.site_names[0], 50_000)
            consortium.wait_for_sites(lambda status: len(status.cohorts) == 2)
            graphs.append(consortium.client.run_search().document)
    assert graphs[0].site_records[0].noisy_record_count > 190_000
    assert graphs[0] == graphs[1]
