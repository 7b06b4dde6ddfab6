"""What a dishonest coordinator learns from the populations of a running site."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.study_charges import quote_study_price
from fedcausal.protocol.population import Condition, Population
from fedcausal.protocol.population_definition import apply_population
from fedcausal.protocol.queries import CountQuery
from fedcausal.site.lifecycle.calendar_updates import build_forecast
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site
from fedcausal.site.lifecycle.snapshots import fetch_dictionary, take_snapshot
from fedcausal.site.lifecycle.state import Approval, PopulationApproval
from fedcausal.site.publication import computation
from tests.site.test_noise_floor import (
    CHANGE_COUNT,
    generate_neighbours,
    measure_information,
    request_aimed_answers,
)
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import SCREENING_QUERIES, SECRET, Site


@pytest.fixture
def site(tmp_path):
    yield (site := Site(tmp_path / "north"))
    site.stop()


def start_site(site, coordinator, dictionary, table, conditions, **options):
    """Return the first offer of a site that has approved one population for each condition or tuple."""
    enrol_site(site.path, coordinator.invitation, SECRET)
    take_snapshot(site.path, table, dictionary)
    approve_study(site.path, approval := Approval(dictionary.names, BudgetOptions(**options)))
    price = quote_study_price(build_forecast(site.directory).config.table)
    populations = (
        Population(f"p{index}", item if isinstance(item, tuple) else (item,))
        for index, item in enumerate(conditions)
    )
    approve_study(
        site.path,
        replace(approval, populations=tuple(PopulationApproval(item, price) for item in populations)),
    )
    site.start()
    return coordinator.wait_for_offer()


def measure_deviation(coordinator, offer, dictionary, table, changed_table):
    """Return the least deviation of the change, and the number of populations that the site answered."""
    views = [
        (apply_population(dictionary, item.export.definitions.population), item.export)
        for item in offer.populations
    ]
    informations = []
    for view_dictionary, export in [*views, (dictionary, offer)]:
        (cohort,) = export.cohorts
        if queries := request_aimed_answers(coordinator, dictionary, cohort):
            informations.append(
                measure_information(coordinator, view_dictionary, cohort, queries, table, changed_table)
            )
    return CHANGE_COUNT / math.sqrt(sum(informations)), len(informations) - 1


@pytest.mark.parametrize(("options", "expected_count"), [({}, 3), ({"lifetime_rho": 50}, 2)], ids=str)
@pytest.mark.parametrize("order", [(0, 1, 2, 3), (0, 2, 1, 3)], ids=str)
def test_nearly_equal_populations_do_not_show_the_records_between_them(
    site, coordinator, options, expected_count, order
):
    dictionary, table, _ = generate_neighbours(("binary", "binary"), 0)
    values, cut_point = table.columns["z0"].copy(), 1e-4
    # Half of the records come from each side, which keeps the total.
    for is_side in (values < 0, values >= cut_point):
        rows = np.flatnonzero(is_side)
        values[rows[np.argsort(np.abs(values[rows]))[: CHANGE_COUNT // 2]]] = cut_point / 2
    conditions = [
        Condition("z0", **{bound: value}) for bound in ("lower", "upper") for value in (0.0, cut_point)
    ]
    offer = start_site(
        site, coordinator, dictionary, table, [conditions[index] for index in order], **options
    )
    deviation, count = measure_deviation(
        coordinator, offer, dictionary, table, MemoryTable(table.columns | {"z0": values})
    )
    assert count == expected_count
    assert 10 <= deviation < 200


@pytest.mark.parametrize("options", [{}, {"lifetime_rho": 50}], ids=str)
def test_strata_and_their_export_together_keep_the_floor_of_a_cell(site, coordinator, options):
    dictionary, table, changed_table = generate_neighbours(("binary", "binary"), 0)
    conditions = [
        Condition("x", ("0",)),
        Condition("x", ("1",)),
        Condition("y", ("0",)),
        Condition("y", ("1",)),
    ]
    offer = start_site(site, coordinator, dictionary, table, conditions, **options)
    deviation, count = measure_deviation(coordinator, offer, dictionary, table, changed_table)
    assert count >= 2
    assert 10 <= deviation < 200


def test_population_and_its_complement_pass_the_same_gate(site, coordinator):
    dictionary, table, _ = generate_neighbours(("binary", "binary"), 0, row_count=20_000)
    cut_point = float(np.sort(table.columns["z0"])[5])
    bounds = [
        {"upper": cut_point},
        {"lower": cut_point},
        {"upper": -100.0},
        {"lower": -100.0},
        {"lower": 0.0},
    ]
    offer = start_site(
        site, coordinator, dictionary, table, [Condition("z0", **item) for item in bounds], refresh_interval=1
    )
    cohort_ids = [item.export.first_cohort_id for item in offer.populations]
    # An id does not show that a population is empty, or has all records.
    assert len({offer.cohorts[0].cohort_id, *cohort_ids}) == 6
    outcomes = [coordinator.request_answers(SCREENING_QUERIES, cohort_id) for cohort_id in cohort_ids]
    assert list(map(get_refusal_reason, outcomes)) == [*["too_few_records"] * 4, None]
    assert {(item.reason, item.detail) for item in outcomes[:4]} == {("too_few_records", "")}
    assert {cohort_id for cohort_id, _ in coordinator.released_bodies} == {cohort_ids[4]}
    assert (cohort_ids[4], CountQuery()) in coordinator.released_bodies


def test_coordinator_cannot_select_a_population_through_the_dictionary(site, coordinator):
    expected = coordinator.dictionary
    coordinator.dictionary = apply_population(expected, Population("women", (Condition("female", ("1",)),)))
    enrol_site(site.path, coordinator.invitation, SECRET)
    assert fetch_dictionary(site.path) == expected


@pytest.mark.parametrize("row_count", [5, 6, 20_000])
def test_delay_of_a_population_count_reads_no_exact_row_count(site, coordinator, monkeypatch, row_count):
    """A cohort that fails its count gate must not show its size through the scale of the delay."""
    dictionary, table, _ = generate_neighbours(("binary", "binary"), 0, row_count=20_000)
    table = MemoryTable({name: column[:row_count] for name, column in table.columns.items()})
    offer = start_site(site, coordinator, dictionary, table, [Condition("z0", lower=0.0)])
    coordinator.request_answers(SCREENING_QUERIES)
    delays = []
    monkeypatch.setattr(computation, "draw_delay", lambda *arguments: delays.append(arguments) or 0.0)
    coordinator.request_answers([CountQuery()], offer.populations[0].export.first_cohort_id)
    [(_, record_count, deviation, _)] = delays
    assert record_count == 4 * deviation


@pytest.mark.parametrize("options", [{}, {"lifetime_rho": 50}], ids=str)
def test_crossed_strata_keep_the_floor_of_the_cell_that_fails_its_gate(site, coordinator, options):
    """The totals of three strata show the fourth. Its records come from two of them, in equal parts."""
    dictionary, table, _ = generate_neighbours(("binary", "binary"), 0)
    x, y = (table.columns[name].copy() for name in "xy")
    x[np.flatnonzero(x & y)[5:]] = 0
    table, changed = MemoryTable(table.columns | {"x": x, "y": y}), {"x": x.copy(), "y": y.copy()}
    for name, is_source in (("x", x < y), ("y", y < x)):
        changed[name][np.flatnonzero(is_source)[: CHANGE_COUNT // 2]] = 1
    strata = [(Condition("x", (first,)), Condition("y", (second,))) for first in "01" for second in "01"]
    offer = start_site(site, coordinator, dictionary, table, strata, **options)
    deviation, count = measure_deviation(
        coordinator, offer, dictionary, table, MemoryTable(table.columns | changed)
    )
    assert count == 3
    assert 10 <= deviation < 200
