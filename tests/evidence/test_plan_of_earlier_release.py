"""A plan outlasts an upgrade. `verify` derives it again, and cannot judge one that comes out differently."""

import pytest
from msgspec.structs import replace

from fedcausal.evidence.verification import plan_checks
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.plans import RoundContent
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.simulation.reference import PooledSites
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from tests.support.open_bugs import check_promise, mark_open_bug
from tests.support.signed_search import SignedSearch


@pytest.fixture
def verify_upgraded_search(tmp_path, monkeypatch):
    build_roster = PooledSites.build_roster

    def build_upgraded_roster(sites):
        roster, excluded_sites = build_roster(sites)
        rounds = tuple(replace(item, test_code_version=TEST_CODE_VERSION - 1) for item in roster.plan.rounds)
        return replace(roster, plan=replace(roster.plan, rounds=rounds)), excluded_sites

    monkeypatch.setattr(PooledSites, "build_roster", build_upgraded_roster)
    scenario = get_scenario("demo", site_count=2, variable_count=6, total_row_count=60_000)
    search = SignedSearch(generate_model(scenario, 3))
    return lambda: verify_bundle(search.write_bundle(tmp_path / "evidence.zip"), search.trusted_keys)


def test_new_graph_with_the_plan_of_the_previous_release_is_verified(verify_upgraded_search):
    assert verify_upgraded_search().outcome == "verified"


@mark_open_bug("`verify` has only the planner of its own release")
def test_plan_that_only_the_previous_release_derives_is_verified(verify_upgraded_search, monkeypatch):
    monkeypatch.setattr(plan_checks, "derive_plan_round", lambda *arguments, cache: RoundContent(None))
    report = verify_upgraded_search()
    assert {check.name for check in report.checks if check.outcome != "passed"} <= {"plan"}
    assert report.outcome != "failed"
    check_promise(report.outcome == "verified", report.conclusion)
