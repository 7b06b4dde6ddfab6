"""Outcomes whose follow-up depends on other variables, and a count as a cause."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.skeleton import round_plan
from fedcausal.protocol.dictionary import FollowUp, Tier
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors

HORIZON = 1825.0
DEATH, STROKE, VISITS = (FollowUp(name, f"{name}_days", HORIZON) for name in ("death", "stroke", "visits"))
TIERS = {"stroke": 1, "visits": 1, "death": 2}


def list_errors(case, has_tiers=True):
    """Return the wrong claims, and the true edges that are unresolved."""
    dictionary, tables = build_study(case, (200_000,) * 4, 1)
    tiers = tuple(Tier(name, TIERS.get(name, 0)) for name in dictionary.names if has_tiers)
    graph = run_reference(PooledSites(replace(dictionary, tiers=tiers), tables, 1, thread_count=1)).graph
    return [item for items in find_errors(case, graph).values() for item in items if "no edge" not in item]


def draw_end(rng, row_count):
    return np.minimum(rng.uniform(30, 3000, row_count), HORIZON)


def draw_event_days(rng, rates):
    return rng.exponential(HORIZON / rates)


def record_event(name, days, end):
    return {name: days <= end, f"{name}_days": np.minimum(days, end)}


def test_outcomes_that_death_censors_and_their_causes_get_no_edge_to_it():
    def generate_columns(rng, row_count, site_index):
        age, bmi = rng.normal(size=(2, row_count))
        death_days, study_end = draw_event_days(rng, 0.3 * np.exp(0.8 * age)), draw_end(rng, row_count)
        end = np.minimum(death_days, study_end)
        visits = rng.poisson(5 * np.exp(0.4 * age + 0.3 * bmi) * end / HORIZON)
        return (
            {"age": age, "bmi": bmi, "visits": visits.astype(float), "visits_days": end}
            | record_event("death", death_days, study_end)
            | record_event("stroke", draw_event_days(rng, 0.15 * np.exp(0.5 * age + 0.6 * bmi)), end)
        )

    edges = "age>death age>stroke age>visits bmi>stroke bmi>visits"
    assert list_errors(Case(generate_columns, edges, follow_ups=(DEATH, STROKE, VISITS))) == []


def test_plan_without_the_reversed_family_does_not_confirm_a_censored_count(monkeypatch):
    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        death_days, study_end = draw_event_days(rng, 0.3 * np.exp(0.8 * age)), draw_end(rng, row_count)
        end = np.minimum(death_days, study_end)
        visits = rng.poisson(5 * np.exp(0.4 * age) * end / HORIZON).astype(float)
        return {"age": age, "visits": visits, "visits_days": end} | record_event(
            "death", death_days, study_end
        )

    monkeypatch.setattr(round_plan, "needs_reversal", lambda summary, test: False)

    assert list_errors(Case(generate_columns, "age>death age>visits", follow_ups=(DEATH, VISITS))) == []


@pytest.mark.parametrize("has_tiers", [True, False])
def test_competing_events_get_no_edge(has_tiers):
    def generate_columns(rng, row_count, site_index):
        age, bmi, frailty = rng.normal(size=(3, row_count))
        death_days = draw_event_days(rng, 0.3 * np.exp(0.8 * age + 0.5 * frailty))
        stroke_days = draw_event_days(rng, 0.4 * np.exp(0.5 * age + 0.6 * bmi))
        end = np.minimum(np.minimum(death_days, stroke_days), draw_end(rng, row_count))
        events = record_event("death", death_days, end) | record_event("stroke", stroke_days, end)
        return {"age": age, "bmi": bmi, "frailty": frailty} | events

    case = Case(generate_columns, "age>death frailty>death age>stroke bmi>stroke", follow_ups=(DEATH, STROKE))
    assert list_errors(case, has_tiers) == []


def test_event_that_raises_the_hazard_of_death_keeps_its_edge():
    def generate_columns(rng, row_count, site_index):
        age, bmi = rng.normal(size=(2, row_count))
        stroke_days, rates = (
            draw_event_days(rng, 0.3 * np.exp(0.5 * age + 0.6 * bmi)),
            0.3 * np.exp(0.8 * age),
        )
        death_days, end = draw_event_days(rng, rates), draw_end(rng, row_count)
        death_days = np.where(
            death_days > stroke_days, stroke_days + draw_event_days(rng, 4 * rates), death_days
        )
        stroke = record_event("stroke", stroke_days, np.minimum(death_days, end))
        return {"age": age, "bmi": bmi} | record_event("death", death_days, end) | stroke

    case = Case(generate_columns, "age>death age>stroke bmi>stroke stroke>death", follow_ups=(DEATH, STROKE))
    assert list_errors(case) == []


@pytest.mark.parametrize(("frailty_slope", "holder_count"), [(1.0, 1), (1.0, 0)])
def test_date_that_only_ends_the_follow_up_gets_no_edge_if_sites_lack_a_risk_factor(
    frailty_slope, holder_count
):
    def generate_columns(rng, row_count, site_index):
        age, frailty = rng.normal(size=(2, row_count))
        admitted = np.floor(rng.uniform(17_000, 19_400, row_count))
        death_days = draw_event_days(rng, 0.3 * np.exp(0.8 * age + frailty_slope * frailty))
        columns = record_event("death", death_days, np.minimum(19_460 - admitted, HORIZON))
        return (
            columns
            | {"age": age, "admitted": admitted}
            | ({"frailty": frailty} if site_index < holder_count else {})
        )

    case = Case(generate_columns, "age>death frailty>death", follow_ups=(DEATH,), dates=("admitted",))
    assert list_errors(case) == []


def test_effects_of_a_count_with_unequal_follow_up_get_no_edge():
    def generate_columns(rng, row_count, site_index):
        age, days = rng.normal(size=row_count), draw_end(rng, row_count)
        visits = rng.poisson(4 * np.exp(0.5 * age) * days / HORIZON).astype(float)
        effects = {name: add_noise(rng, 0.3 * visits) for name in ("cost", "dose")}
        return {"age": age, "visits": visits, "visits_days": days} | effects

    case = Case(generate_columns, "age>visits visits>cost visits>dose", follow_ups=(VISITS,))
    assert list_errors(case, has_tiers=False) == []
