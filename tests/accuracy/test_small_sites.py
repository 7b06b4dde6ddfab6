"""At sites of about a thousand records, the noise can collapse a variable's quantiles to one value."""

import numpy as np
import pytest

from fedcausal.effects.cohorts import Consortium
from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.evidence.description.summaries import describe_variables
from fedcausal.queries.marginal.answer import has_tied_median
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_harness import Case, build_study

ROW_COUNTS, PAIR_COUNT = (10_000, 10_000, *range(1000, 1400, 50)), 20
MEAN, DEVIATION = 60, 12


def generate_columns(rng, row_count, site_index):
    columns = {"female": rng.random(row_count) < 0.5}
    for index in range(PAIR_COUNT):
        cause, error = rng.normal(size=(2, row_count))
        values = {"cause": cause, "effect": (cause + error) / np.sqrt(2)}
        columns |= {f"{name}{index:02}": MEAN + DEVIATION * item for name, item in values.items()}
    return columns


@pytest.fixture(scope="module")
def sites():
    return PooledSites(*build_study(Case(generate_columns, ""), ROW_COUNTS, 1), 1, thread_count=1)


def test_small_sites_do_not_shrink_the_strength_of_an_edge(sites):
    edges = [edge for edge in run_reference(sites).graph.edges if edge.source[-2:] == edge.target[-2:]]

    assert len(edges) == PAIR_COUNT
    tests = [edge.weakest_test for edge in edges]
    assert [test for test in tests if not test.effect_lower < np.sqrt(0.5) < test.effect_upper] == []


def test_site_releases_no_collapsed_quantiles(sites):
    cohorts = Consortium(sites.build_summary_roster(), sites, ()).cohorts
    marginals = [item for cohort in cohorts for item in cohort.all_marginals if item.quantiles.any()]

    assert [item.variable.name for item in marginals if has_tied_median(item.quantiles)] == []


def describe_sites(sites, **request):
    description = describe_variables(sites.build_summary_roster(), sites, (), DescriptionRequest(**request))
    return [item for item in description.summaries if item.variable != "female"]


def test_quartiles_of_a_small_site_are_omitted_or_within_their_noise(sites):
    summaries = [item for item in describe_sites(sites, by_site=True) if item.quartiles]

    assert len(summaries) > 0.7 * len(ROW_COUNTS) * 2 * PAIR_COUNT
    errors = [
        (item.group, item.variable, estimate)
        for item in summaries
        for estimate, score in zip(item.quartiles, (-0.674, 0, 0.674), strict=True)
        if abs(estimate.value - MEAN - DEVIATION * score) > max(10 * estimate.noise, DEVIATION / 2)
    ]
    assert errors == []


def test_collapsed_quantiles_do_not_move_the_mean_of_a_group(sites):
    means = [item.mean for item in describe_sites(sites, by="female")]

    assert len(means) == 4 * PAIR_COUNT
    assert [item for item in means if abs(item.value - MEAN) > min(3.5 * item.noise, 3 * DEVIATION)] == []
