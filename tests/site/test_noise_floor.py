"""All answers that a dishonest coordinator can get of an epoch give no count a deviation below the floor."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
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

ROW_COUNT = 100_000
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


def generate_neighbours(kinds, copy_count=0, seed=0):
    """Return a dictionary and two tables that have equal marginals, and differ in the cell of x and y."""
    generator, variables, first, second = np.random.default_rng(seed), [], {}, {}
    # The changed records have (0, 1) and (1, 0) in the first table, and (0, 0) and (1, 1) in the second.
    for name, kind, first_codes, second_codes in zip(
        "xy", kinds, ((0, 1), (1, 0)), ((0, 1), (0, 1)), strict=True
    ):
        values, shares = COLUMNS[kind]
        column = generator.choice(values, ROW_COUNT, p=shares).astype(
            np.uint8 if kind == "binary" else np.float32
        )
        for columns, codes in ((first, first_codes), (second, second_codes)):
            columns[name] = column.copy()
            columns[name][: 2 * CHANGE_COUNT] = np.tile(np.take(values, codes), CHANGE_COUNT)
        variables.append(
            Variable(name, "binary", ("0", "1")) if kind == "binary" else Variable(name, "continuous")
        )
    for index in range(8):
        first[f"z{index}"] = second[f"z{index}"] = generator.standard_normal(ROW_COUNT, np.float32)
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
    """Return the Fisher information of the released answers about the cell.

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
    return sum(informations) / CHANGE_COUNT**2


def measure_epoch_deviation(site, coordinator, kinds, copy_count=0, **options):
    """Return the least deviation of the cell from an export and its correction, which keeps the cell."""
    enrol_site(site.path, coordinator.invitation, SECRET)
    information, cohorts = 0.0, ()
    for seed in range(2):
        dictionary, table, changed_table = generate_neighbours(kinds, copy_count, seed)
        take_snapshot(site.path, table, dictionary)
        if seed:
            replace_export(site.path)
        else:
            site.approve(variable_names=dictionary.names, **options)
            site.start()
        cohorts = coordinator.wait_for_offer(
            lambda offer, earlier=cohorts: offer.cohorts not in ((), earlier)
        ).cohorts
        queries = request_aimed_answers(coordinator, dictionary, cohorts[0])
        information += measure_information(coordinator, dictionary, cohorts[0], queries, table, changed_table)
    assert sum(charge.floor_share for charge in coordinator.all_charges) == pytest.approx(1, abs=0.01)
    return information**-0.5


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
    ],
    ids=str,
)
def test_rounds_fits_and_a_correction_together_keep_the_floor(site, coordinator, kinds, options):
    min_record_count = options.get("min_record_count", 10)
    deviation = measure_epoch_deviation(site, coordinator, kinds, **options)
    assert min_record_count <= deviation < 10 * min_record_count


def test_copies_of_a_variable_do_not_evade_the_floor(site, coordinator):
    assert measure_epoch_deviation(site, coordinator, ("binary", "binary"), copy_count=8) >= 10
