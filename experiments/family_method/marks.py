"""Orients a skeleton of the family method with the product's orientation, which needs only moment tests."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedcausal.discovery.driver import Driver
from fedcausal.discovery.engine import define_problem
from fedcausal.discovery.orientation.final_marks import Marks, decide_marks
from fedcausal.discovery.orientation.triples import Adjacencies
from fedcausal.discovery.pipeline import create_tester
from fedcausal.discovery.report import MARK_NAMES
from fedcausal.discovery.run import sample_causal_orders
from fedcausal.discovery.skeleton.state import PairTests, Problem
from fedcausal.discovery.skeleton.statuses import Skeleton
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Verdict


def orient_skeleton(inspector: Inspector, settings: SearchSettings, skeleton: Skeleton) -> Marks:
    """`inspector` has the roster of `skeleton`. No site is asked for a new answer."""
    tester, pool = create_tester(inspector, settings.thresholds), inspector.load_engine().pool
    driver = Driver(tester, pool, None)
    problem = driver.run_steps(define_problem(tester, inspector.roster.dictionary, settings))
    return decide_marks(
        driver, problem, convert_skeleton(problem, skeleton), sample_causal_orders(problem, pool)
    )


def convert_skeleton(problem: Problem, skeleton: Skeleton) -> Adjacencies:
    """A separation passes on only its set. The orientation tests that set again, with moments."""
    is_edge, is_dependent, is_adjacent, is_biased = np.zeros((4, *problem.is_observed.shape), np.bool_)
    separations = PairTests(problem)
    for pair, status in skeleton.statuses.items():
        (x, y), test = sorted(pair), skeleton.tests[pair]
        if status == "separated":
            is_given = np.zeros((1, len(is_edge)), np.bool_)
            is_given[0, sorted(test.key.given)] = True
            separations.sets[x, y] = pack_words(is_given)[0]
        elif status != "never_observed":
            cells = [x, y], [y, x]
            is_edge[cells], is_adjacent[cells] = True, status == "adjacent"
            is_dependent[cells] = status == "adjacent" or test.verdict == Verdict.DEPENDENT
    return Adjacencies(is_edge, is_dependent, is_adjacent, is_biased, separations)


def add_marks(graph: GraphDocument, names: Sequence[str], marks: Marks) -> GraphDocument:
    """Return `graph` with the published marks, without their reasons. `names` are the dictionary's."""
    indices, codes = {name: index for index, name in enumerate(names)}, marks.published.graph.marks
    edges = tuple(
        replace(
            edge,
            source_mark=MARK_NAMES[codes[indices[edge.target], indices[edge.source]]],
            target_mark=MARK_NAMES[codes[indices[edge.source], indices[edge.target]]],
        )
        for edge in graph.edges
    )
    return replace(graph, edges=edges)
