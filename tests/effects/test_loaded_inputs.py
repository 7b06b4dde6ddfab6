"""What an explainer loads ahead of its estimates changes only their time and memory."""

import numpy as np
import pytest

from fedcausal.effects.meta_analysis import estimate_between_variance
from fedcausal.evidence.explanation.explainer import PairExplainer
from tests.support.signed_search import run_small_search


def explain_edges(search, process_count):
    explainer = PairExplainer(search.graph, search.inspector)
    with explainer.load_inputs(process_count):
        pass
    estimator = explainer.get_estimator([])
    scale_count = len(estimator.moments.scales)
    explanations = [explainer.explain_pair(edge.target, edge.source) for edge in search.graph.edges]
    return explanations, scale_count, estimator.consortium.cohorts


def test_variables_on_demand_give_the_same_explanations_and_keep_no_basis():
    search = run_small_search()
    expected, scale_count, _ = explain_edges(search, 2)
    assert scale_count == len(search.graph.variables)
    assert any(effect.source == "family" for item in expected for effect in item.effects)
    explanations, scale_count, cohorts = explain_edges(search, 1)
    assert (explanations, scale_count) == (expected, 0)
    assert not any(cohort.tables._bases for cohort in cohorts)


def test_each_row_has_the_variance_between_its_present_sites():
    generator = np.random.default_rng(0)
    values, variances = generator.normal(size=(4, 9)), generator.uniform(0.01, 0.1, (4, 9))
    variances[1, ::2], variances[2, 1:], values[3] = np.inf, np.inf, 1e-3 * values[3]
    between_variances = estimate_between_variance(values, variances)
    for row in (0, 1):
        weights = 1 / (variances[row] + between_variances[row])
        statistic = weights @ (values[row] - np.average(values[row], weights=weights)) ** 2
        assert statistic == pytest.approx(np.count_nonzero(weights) - 1, rel=1e-5)
    assert between_variances[2:].tolist() == [0, 0]
    assert estimate_between_variance(values, variances, 1e-3).tolist() == [1e-3, 1e-3, 0, 0]
