"""All answers that a dishonest coordinator can get of an epoch give no count a deviation below the floor."""

import math
from functools import partial

import numpy as np
import pytest

from fedcausal.ingest.table import ConcatenatedTable, MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.family_queries import Curve, Family, Levels, build_family_query
from fedcausal.protocol.queries import MomentQuery
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from tests.queries.replay import measure_moment_information
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import SCREENING_QUERIES, SECRET, Site

# The cell grows by this many records, so that the rounding of a sum is negligible.
CHANGE_COUNT = 200
# The values of the two variables of the cell, whose second ones define it, and their shares.
COLUMNS = {
    "binary": ((0, 1), (0.9, 0.1)),
    "mostly_zero": ((0, 20), (0.8, 0.2)),
    "two_values": ((10, 20), (0.8, 0.2)),
    "three_values": ((10, 20, 30), (0.34, 0.33, 0.33)),
}
# Of these stages, an answer holds only a norm bound, a gate's decision or quantiles, and not the sums.
UNRELEASED_STAGES = ("counts", "norms", "magnitudes", "cells")


@pytest.fixture
def site(tmp_path):
    yield (site := Site(tmp_path / "north"))
    site.stop()


def generate_neighbours(kinds, seed, copy_count=0, row_count=100_000):
    """Return a dictionary and two tables that have equal marginals, and differ in the cell of x and y."""
    generator, variables, first, second = np.random.default_rng(seed), [], {}, {}
    # The changed records have (0, 1) and (1, 0) in the first table, and (0, 0) and (1, 1) in the second.
    for name, kind, first_codes, second_codes in zip(
        "xy", kinds, ((0, 1), (1, 0)), ((0, 1), (0, 1)), strict=True
    ):
        values, shares = COLUMNS[kind]
        column = generator.choice(values, row_count, p=shares).astype(
            np.uint8 if kind == "binary" else np.float32
        )
        for columns, codes in ((first, first_codes), (second, second_codes)):
            columns[name] = column.copy()
            columns[name][: 2 * CHANGE_COUNT] = np.tile(np.take(values, codes), CHANGE_COUNT)
        variables.append(
            Variable(name, "binary", ("0", "1")) if kind == "binary" else Variable(name, "continuous")
        )
    for index in range(8):
        first[f"z{index}"] = second[f"z{index}"] = generator.standard_normal(row_count, np.float32)
        variables.append(Variable(f"z{index}", "continuous"))
    for index in range(copy_count):
        for columns in (first, second):
            columns[f"x{index}"] = columns["x"]
        variables.append(Variable(f"x{index}", "binary", ("0", "1")))
    return build_dictionary(variables), MemoryTable(first), MemoryTable(second)


def request_aimed_answers(coordinator, dictionary, cohort):
    """Return the queries that were answered, of many that regress x on y."""
    x, y = (Levels(name) if dictionary.get_variable(name).is_discrete else Curve(name) for name in "xy")
    families = [Family(x, ((y,), (Curve(f"z{index}"),)), term_weights=(100.0, 0.01)) for index in range(8)]
    price, queries = coordinator.offer.fit_allowance.scale_by(0.25), list(SCREENING_QUERIES)
    for count in range(1, 9):
        queries += (
            build_family_query(families[:count], round_name) for round_name in ("families", "follow_up")
        )
        queries.append(build_family_query(families[count - 1 : count], "fit", price))
    return [
        query
        for query in queries
        if not get_refusal_reason(coordinator.request_answers([query], cohort.cohort_id))
    ]


def measure_information(coordinator, dictionary, cohort, queries, table, changed_table):
    """Return the Fisher information of the released answers about the change between the tables.

    The changed table is given the noisy sums of the first, so that each stage computes the same function.
    """
    stages, informations = {}, []

    def create_mechanism(cohort, query, price):
        mechanism = create_keyed_factory(SiteKeys(SECRET))(cohort, query, price)

        def add_noise(label, exact_sums, **options):
            output = DiscreteGaussianMechanism.add_noise(mechanism, label, exact_sums, **options)
            first_sums, output = stages.setdefault((query, label), (exact_sums.copy(), output))
            if label == "gram":
                # The rows of copies are scaled after this stage, so the moments are measured as released.
                return output[0] + (exact_sums - first_sums), output[1]
            if not any(stage in label for stage in UNRELEASED_STAGES):
                informations.append(np.sum(((exact_sums - first_sums) / output[1]) ** 2))
            return output[0].copy(), output[1]

        mechanism.add_noise = add_noise
        return mechanism

    bodies = CohortAnswerer(table, dictionary, cohort, create_mechanism).compute_bodies(queries, {})
    assert all(coordinator.released_bodies[cohort.cohort_id, query] == {bodies[query]} for query in queries)
    changed = CohortAnswerer(changed_table, dictionary, cohort, create_mechanism).compute_bodies(queries, {})
    informations.append(
        measure_moment_information(*(decode_arrays(item[MomentQuery()]) for item in (bodies, changed)))
    )
    return sum(informations)


def measure_epoch_informations(site, coordinator, generate_tables, **options):
    """Return that of an export, and that of its correction in the same epoch."""
    enrol_site(site.path, coordinator.invitation, SECRET)
    informations, cohorts = [], ()
    for seed in range(2):
        dictionary, table, changed_table = generate_tables(seed)
        take_snapshot(site.path, table, dictionary)
        if seed:
            replace_export(site.path)
        else:
            site.approve(variable_names=dictionary.names, **options)
            site.start()
        offer = coordinator.wait_for_offer(lambda offer, earlier=cohorts: offer.cohorts not in ((), earlier))
        (cohort,) = cohorts = offer.cohorts
        queries = request_aimed_answers(coordinator, dictionary, cohort)
        informations.append(
            measure_information(coordinator, dictionary, cohort, queries, table, changed_table)
        )
    assert sum(charge.floor_share for charge in coordinator.all_charges) == pytest.approx(1, abs=0.01)
    return informations


def measure_epoch_deviation(site, coordinator, kinds, copy_count=0, row_count=100_000, **options):
    """Return the least deviation of the cell, which the correction keeps."""
    generate_tables = partial(generate_neighbours, kinds, copy_count=copy_count, row_count=row_count)
    return CHANGE_COUNT / math.sqrt(
        sum(measure_epoch_informations(site, coordinator, generate_tables, **options))
    )


@pytest.mark.parametrize(
    ("kinds", "options"),
    [
        (("binary", "binary"), {}),
        (("binary", "binary"), {"lifetime_rho": 50}),
        (("binary", "mostly_zero"), {}),
        (("binary", "mostly_zero"), {"min_record_count": 50}),
        (("mostly_zero", "mostly_zero"), {"min_record_count": 50}),
        (("two_values", "two_values"), {}),
        (("binary", "three_values"), {}),
        (("three_values", "three_values"), {"lifetime_rho": 50}),
        (("binary", "two_values"), {"row_count": 5000}),
        (("two_values", "two_values"), {"row_count": 5000}),
        (("binary", "three_values"), {"row_count": 5000}),
        (("three_values", "three_values"), {"row_count": 5000}),
    ],
    ids=str,
)
def test_rounds_fits_and_a_correction_together_keep_the_floor(site, coordinator, kinds, options):
    min_record_count = options.get("min_record_count", 10)
    deviation = measure_epoch_deviation(site, coordinator, kinds, **options)
    # The upper limit shows that the answers depend on the cell at all.
    assert min_record_count <= deviation < 20 * min_record_count


@pytest.mark.parametrize("options", [{}, {"lifetime_rho": 50}, {"min_record_count": 50}], ids=str)
def test_difference_of_two_exports_keeps_the_floor(site, coordinator, options):
    """It is the number of patients whom a correction adds, which no gate covers."""
    row_count = 50_000

    def generate_tables(seed):
        dictionary, table, _ = generate_neighbours(("binary", "binary"), seed, row_count=row_count)
        return dictionary, table, ConcatenatedTable([table, table], dictionary)

    informations = (
        np.array(measure_epoch_informations(site, coordinator, generate_tables, **options)) / row_count**2
    )
    # The offer states a noisy count, which has half of the schedule round's rho.
    informations += [charge.rho for charge in coordinator.all_charges if charge.purpose == "schedule"]
    assert math.sqrt(sum(1 / informations)) >= options.get("min_record_count", 10)


def test_copies_of_a_variable_do_not_evade_the_floor(site, coordinator):
    assert measure_epoch_deviation(site, coordinator, ("binary", "binary"), copy_count=8) >= 10
