"""The causal search: a deterministic function of its settings and its inputs."""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.inputs import SearchInputs, load_evidence
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.orientation import iod
from fedcausal.discovery.orientation.final_marks import decide_marks
from fedcausal.discovery.orientation.inputs import convert_skeleton, define_problem
from fedcausal.discovery.progress import TestCounter
from fedcausal.discovery.report.graph import report_graph
from fedcausal.discovery.report.pairs import PairReporter
from fedcausal.discovery.result import ProgressCallback, SearchResult
from fedcausal.discovery.skeleton.statuses import decide_skeleton
from fedcausal.discovery.validation import check_settings, get_max_depth, select_variables
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Correlations, TestBatch, TestOutcomes
from fedcausal.runtime.bounded_map import map_on_few_threads


@dataclass(frozen=True)
class _RecordTester:
    site_variables: NDArray[np.bool_]
    is_irregular: NDArray[np.bool_]
    correlations: Correlations
    rule: VerdictRule
    pool: Executor | None

    def run_tests(self, batch: TestBatch, replicates: Sequence[int]) -> list[TestOutcomes]:
        judge_replicates = partial(self.rule.judge_replicates, batch, self.rule.get_records(batch))
        columns = (np.full(len(batch), replicate, np.uint8) for replicate in replicates)
        return map_on_few_threads(self.pool, judge_replicates, columns)


def search_graph(
    inputs: SearchInputs, settings: SearchSettings, report_progress: ProgressCallback | None = None
) -> SearchResult:
    dictionary, is_usable = inputs.summary.dictionary, inputs.is_usable
    check_settings(settings, dictionary)
    counter = TestCounter(len(dictionary.names), inputs.get_records, report_progress)
    rule = VerdictRule(len(dictionary.names), counter.get_records, settings.thresholds, is_usable)
    tester = _RecordTester(
        inputs.site_variables, inputs.is_irregular, inputs.summary.order_correlations, rule, inputs.pool
    )
    driver, knowledge = Driver(tester, inputs.pool), IndexedKnowledge(settings.knowledge, dictionary)

    counter.start_phase("order", 0)
    problem = replace(
        driver.run_steps(define_problem(tester, dictionary, knowledge, settings)), pool=inputs.pool
    )

    counter.start_phase("parents", int(problem.is_observed.sum()) // 2)
    variables = [index for index in select_variables(settings, dictionary.names) if is_usable[index]]
    pairs = None
    if len(variables) > 1:
        evidence = load_evidence(inputs, rule, knowledge, variables, get_max_depth(settings))
        counter.start_phase("separators", sum(map(len, evidence.parents.values())))
        pairs = PairReporter(dictionary.names, evidence, decide_skeleton(evidence), rule)
    adjacencies, positions = convert_skeleton(problem, pairs.skeleton if pairs else None, variables)

    counter.start_phase("colliders", int(adjacencies.is_edge.sum()) // 2)
    # A pair whose test has too little power is not separated, so no mark may rest on it.
    has_status = adjacencies.is_edge | adjacencies.separations.is_set | adjacencies.separations.is_set.T
    marks = decide_marks(
        driver, replace(problem, is_observed=problem.is_observed & has_status), adjacencies, positions
    )
    graphs = None
    if settings.algorithm == "iod":
        graphs = driver.run_steps(iod.find_consistent_graphs(problem, adjacencies))

    counter.start_phase("support", int(adjacencies.is_edge.sum()) // 2)
    result = report_graph(dictionary.names, problem, marks, pairs, counter)
    if graphs is None:
        return result
    return iod.add_consistent_graphs(result, graphs, dictionary.names, iod.measure_agreement(driver, graphs))
