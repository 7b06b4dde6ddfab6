"""The causal search: a deterministic function of its settings, the pooled correlations and its tests."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import numpy as np

from fedcausal.discovery.checks.audit import audit_edges
from fedcausal.discovery.driver import Driver
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.orientation import iod
from fedcausal.discovery.orientation.final_marks import decide_marks
from fedcausal.discovery.report import Reporter
from fedcausal.discovery.result import ProgressCallback, SearchResult
from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.refinement import refine_draft
from fedcausal.discovery.run import (
    draft_graph,
    draft_rivals,
    finish_graph,
    sample_causal_orders,
    search_orders,
)
from fedcausal.discovery.sets import SiteCoverage
from fedcausal.discovery.skeleton.state import Problem, Steps, create_outcomes, request_tests
from fedcausal.discovery.support import describe_adjacencies, measure_support
from fedcausal.discovery.validation import check_settings, select_variables
from fedcausal.graph.bitsets import count_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.protocol.tester import Tester, Verdict


def search_graph(
    tester: Tester,
    dictionary: Dictionary,
    settings: SearchSettings,
    report_progress: ProgressCallback | None = None,
    pool: Executor | None = None,
    list_skipped_tests: Callable[[], Sequence[TestKey]] = tuple,
) -> SearchResult:
    """Run the search. Replicates share the threads of `pool`, which have no effect on the result."""
    check_settings(settings, dictionary)
    driver = Driver(tester, pool, report_progress)
    problem = driver.run_steps(define_problem(tester, dictionary, settings))
    best, *proposals = search_orders(problem)
    draft = driver.run_steps(draft_graph(problem, best))
    if settings.algorithm == "iod":
        draft = driver.run_steps(iod.test_all_subsets(draft))
    driver.edge_count = int(draft.skeleton.is_edge.sum()) // 2
    allowance = Allowance(tester.site_variables)
    draft = driver.run_steps(refine_draft(draft, dictionary, tester, allowance))
    for key in list_skipped_tests() if settings.kind != "exploratory" else ():
        x, y = dictionary.names.index(key.x), dictionary.names.index(key.y)
        draft.skeleton.has_skipped_test[[x, y], [y, x]] = True
    rivals = driver.run_steps(draft_rivals(draft, proposals))
    run = driver.run_steps(finish_graph(draft, rivals))
    graphs = (
        driver.run_steps(iod.find_consistent_graphs(run.skeleton)) if settings.algorithm == "iod" else None
    )
    support = measure_support(driver, tester, draft)
    adjacencies = describe_adjacencies(run, support)
    positions = sample_causal_orders(problem, pool)
    marks = decide_marks(driver, problem, adjacencies, positions)
    driver.run_steps(audit_edges(run, marks.published.graph))
    result = Reporter(dictionary.names, run, support, marks, driver).create_result()
    if graphs is None:
        return result
    return iod.add_consistent_graphs(result, graphs, dictionary.names, iod.measure_agreement(driver, graphs))


def define_problem(tester: Tester, dictionary: Dictionary, settings: SearchSettings) -> Steps[Problem]:
    """Test every pair that a site holds without conditioners."""
    variables: Indices = np.array(select_variables(settings, dictionary.names), np.int64)
    coverage, size = SiteCoverage(tester.site_variables), len(dictionary.names)
    x, y = (variables[ends] for ends in np.triu_indices(len(variables), 1))
    sets = np.zeros((len(x), count_words(size)), np.uint64)
    rows = np.flatnonzero(coverage.count_holders(x, y, sets))
    x, y, marginals = x[rows], y[rows], create_outcomes(size, size)
    outcomes = yield request_tests(x, y, sets[rows], "order")
    marginals.store_rows((x, y), outcomes)
    marginals.store_rows((y, x), outcomes)
    order = np.argsort(np.sort(marginals.effect).cumsum(axis=1, dtype=np.float64)[:, -1], kind="stable")
    return Problem(
        variables=variables,
        # Ranks seed the order search, so a variable without a test must not shift the others' ranks.
        ranks=(np.argsort(order) - (marginals.verdict == Verdict.UNTESTABLE).all(axis=1).sum()) % size,
        coverage=SiteCoverage(tester.site_variables[np.lexsort(tester.site_variables.T[order])]),
        knowledge=IndexedKnowledge(settings.knowledge, dictionary),
        correlations=tester.pool_correlations(0),
        is_observed=marginals.verdict != Verdict.UNTESTABLE,
        marginals=marginals,
        is_discrete=np.array([variable.is_discrete for variable in dictionary.variables]),
        level_counts=np.array([len(variable.levels) for variable in dictionary.variables], np.int64),
        deviations=tester.deviations,
        is_irregular=tester.is_irregular,
        omissions=tester.omissions,
        min_effect=settings.thresholds.min_effect,
        max_depth=MAX_GIVEN_COUNT if settings.max_depth is None else min(settings.max_depth, MAX_GIVEN_COUNT),
        allows_confounding=settings.algorithm != "pc",
    )
