"""A cluster alters a fit and signs the bundle. Only the fields in CLUSTER_STATEMENTS may still verify."""

import json

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FIT_CODE_VERSION, FitBudget, decode_fit, encode_fit
from fedcausal.effects.planning import plan_fits
from fedcausal.effects.results import AbsentSite, EffectQuestion
from fedcausal.evidence.bundle import archive
from fedcausal.evidence.verification import fit_checks
from fedcausal.evidence.verification import verifier as verification
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from tests.evidence.test_forgeries import alter_fields
from tests.support.effect_studies import create_study
from tests.support.signed_search import SignedSearch

ALLOWANCE = Price(0.02, 0.1)
# They depend on the sites' allowances, which are not in the bundle. No effect depends on them.
CLUSTER_STATEMENTS = {".plan.share", ".plan.predicted_margin", ".plan.predicted_width_ratio"}


@pytest.fixture(scope="module")
def search():
    scenario = get_scenario("demo", site_count=3, variable_count=6, total_row_count=120_000)
    return SignedSearch(generate_model(scenario, 3))


def plan_fit(search):
    budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in search.roster.sites}
    [plan] = plan_fits(Consortium(search.roster, search), [EffectQuestion("age", "lab_1")], budgets, 0.5)
    return plan


def run_stored_fit(plan, search):
    """Return the bundle's member. The cluster decodes a stored fit, which converts integers to floats."""
    return encode_fit(decode_fit(encode_fit(run_fit(plan, search))))


@pytest.fixture(scope="module")
def fit(search):
    return decode_fit(run_stored_fit(plan_fit(search), search))


@pytest.fixture
def verify_fit(search, tmp_path, monkeypatch):
    """Return a function from the bytes of a fit's member to the outcome of `verify_bundle`."""
    for step in ("_check_plan", "_check_tests", "_check_replay"):
        monkeypatch.setattr(verification._Verifier, step, lambda _: verification.Check("", "passed", ""))
    monkeypatch.setattr(archive, "encode_fit", bytes)

    def get_outcome(content):
        changes = {"fits": [content], "answers": list(search.answers.values()), "test_segments": []}
        path = search.write_bundle(tmp_path / "evidence.zip", **changes)
        return verification.verify_bundle(path, search.trusted_keys).outcome

    return get_outcome


def test_every_altered_field_of_a_fit_is_found(fit, verify_fit):
    assert fit.result.effects and verify_fit(encode_fit(fit)) == "verified"
    outcomes = {
        field: verify_fit(encode_canonical(altered))
        for field, altered in alter_fields(json.loads(encode_fit(fit)))
    }
    assert len(outcomes) > 150
    assert outcomes.pop(".plan.code_version") == "incomplete"
    assert {field for field, outcome in outcomes.items() if outcome != "failed"} <= CLUSTER_STATEMENTS


@pytest.mark.parametrize("code_version", [FIT_CODE_VERSION - 1, FIT_CODE_VERSION - 2])
def test_fit_of_an_earlier_release_is_verified_only_if_this_release_repeats_it(fit, verify_fit, code_version):
    earlier = replace(fit, plan=replace(fit.plan, code_version=code_version))
    assert verify_fit(encode_fit(earlier)) == "verified"
    last_round = replace(fit.rounds[-1], answered_indices=fit.rounds[-1].answered_indices[1:])
    assert verify_fit(encode_fit(replace(earlier, rounds=(*fit.rounds[:-1], last_round)))) == "incomplete"
    assert verify_fit(encode_canonical(json.loads(encode_fit(earlier)) | {"added": 1})) == "incomplete"


def test_only_an_earlier_release_may_lack_a_field_and_only_an_empty_one(fit, verify_fit):
    def remove_filters(code_version):
        cohorts = tuple(replace(item, filters=UNSET) for item in fit.plan.cohorts)
        return replace(fit, plan=replace(fit.plan, code_version=code_version, cohorts=cohorts))

    assert all(item.filters == () for item in fit.plan.cohorts)
    assert verify_fit(encode_fit(remove_filters(3))) == "verified"
    assert verify_fit(encode_fit(remove_filters(FIT_CODE_VERSION))) == "failed"
    cohort, plan = fit.plan.cohorts[0], remove_filters(3).plan
    assert not fit_checks._is_close(cohort, replace(cohort, merged_biases=(0.1,)), plan)


@pytest.mark.parametrize(("code_version", "expected_outcome"), [(4, "passed"), (FIT_CODE_VERSION, "failed")])
def test_only_an_earlier_hazard_model_may_lack_tied_times(code_version, expected_outcome):
    def draw_columns(rng):
        drug, times = rng.random(60_000) < 0.4, rng.exponential(500, 60_000)
        return {"drug": drug, "death": times <= 365, "days": np.minimum(times, 365.0)}

    study = create_study(draw_columns, site_count=2, follow_ups=[FollowUp("death", "days", 365.0)])
    [plan] = study.plan_fits("drug", "death")
    cohorts = tuple(replace(item, first_time=UNSET) for item in plan.cohorts)
    member = run_stored_fit(replace(plan, code_version=code_version, cohorts=cohorts), study.sites)
    assert decode_fit(member).result.effects
    assert fit_checks.check_fits([member], study.roster, study.sites, ()).outcome == expected_outcome


def test_site_that_is_left_out_of_a_fit_must_be_named(search, verify_fit):
    plan = plan_fit(search)
    plan = replace(plan, cohorts=plan.cohorts[:-1], prices=plan.prices[:-1])
    assert verify_fit(run_stored_fit(plan, search)) == "failed"
    absent_site = AbsentSite(search.roster.sites[-1].name, "over_budget", "has no allowance left")
    assert verify_fit(run_stored_fit(replace(plan, absent_sites=(absent_site,)), search)) == "verified"


def test_site_that_took_part_cannot_be_named_as_absent(search, verify_fit):
    plan = plan_fit(search)
    absent_site = AbsentSite(plan.site_names[0], "no_answer", "did not answer the fit")
    assert verify_fit(run_stored_fit(replace(plan, absent_sites=(absent_site,)), search)) == "failed"


def test_repeated_cohort_fails(search, verify_fit):
    plan = plan_fit(search)
    plan = replace(plan, cohorts=(*plan.cohorts, plan.cohorts[0]), prices=(*plan.prices, plan.prices[0]))
    assert verify_fit(run_stored_fit(plan, search)) == "failed"


def test_site_cannot_be_dropped_from_the_last_round_without_a_new_result(fit, verify_fit):
    last_round = replace(fit.rounds[-1], answered_indices=fit.rounds[-1].answered_indices[1:])
    assert verify_fit(encode_fit(replace(fit, rounds=(*fit.rounds[:-1], last_round)))) == "failed"
