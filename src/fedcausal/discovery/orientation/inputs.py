"""What the orientation reads: each pair's unconditional test, and the skeleton by dictionary index."""

from collections.abc import Sequence
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.orientation.triples import Adjacencies
from fedcausal.discovery.sets import SiteCoverage
from fedcausal.discovery.skeleton.state import (
    PairTests,
    Problem,
    Steps,
    create_outcomes,
    order_pairs,
    request_tests,
)
from fedcausal.discovery.skeleton.statuses import Skeleton
from fedcausal.discovery.validation import get_max_depth, select_variables
from fedcausal.graph.bitsets import count_words
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.tester import Tester, Verdict


def define_problem(
    tester: Tester, dictionary: Dictionary, knowledge: IndexedKnowledge, settings: SearchSettings
) -> Steps[Problem]:
    """Test every pair that a site holds without conditioners."""
    variables = np.array(select_variables(settings, dictionary.names), np.int64)
    coverage, size = SiteCoverage(tester.site_variables), len(dictionary.names)
    x, y = (variables[ends] for ends in np.triu_indices(len(variables), 1))
    sets = np.zeros((len(x), count_words(size)), np.uint64)
    rows = np.flatnonzero(coverage.count_holders(x, y, sets))
    x, y, marginals = x[rows], y[rows], create_outcomes(size, size)
    outcomes = yield request_tests(x, y, sets[rows], "order")
    marginals.store_rows((x, y), outcomes)
    marginals.store_rows((y, x), outcomes)
    # Ties between sites follow the variables' total associations, so that names decide nothing.
    order = np.argsort(np.sort(marginals.effect).cumsum(axis=1, dtype=np.float64)[:, -1], kind="stable")
    return Problem(
        variables=variables,
        coverage=SiteCoverage(tester.site_variables[np.lexsort(tester.site_variables.T[order])]),
        knowledge=knowledge,
        correlations=tester.correlations,
        is_observed=marginals.verdict != Verdict.UNTESTABLE,
        marginals=marginals,
        is_irregular=tester.is_irregular,
        max_depth=get_max_depth(settings),
        allows_confounding=settings.algorithm != "pc",
    )


def convert_skeleton(
    problem: Problem, skeleton: Skeleton | None, variables: Sequence[int]
) -> tuple[Adjacencies, NDArray[np.int16]]:
    """Also return the sampled orders. Variable i of `skeleton` is `variables[i]` of the dictionary.

    A separation passes on only its set. The orientation tests that set again, with moments.
    """
    size, indices = len(problem.is_observed), np.array(variables, np.int64)
    is_selected = np.isin(np.arange(size), problem.variables)
    is_required = problem.knowledge.is_required & np.outer(is_selected, is_selected)
    is_edge, is_dependent, is_adjacent = (is_required.copy() for _ in range(3))
    separations = PairTests(problem)
    positions = np.zeros((len(skeleton.positions) if skeleton else 1, size), np.int16)
    if skeleton:
        positions[:, indices] = skeleton.positions
        for x, y in skeleton.list_pairs("adjacent", "unresolved"):
            cell = variables[x], variables[y]
            is_edge[cell], is_adjacent[cell] = True, skeleton.statuses[x, y] == "adjacent"
            is_dependent[cell] = is_adjacent[cell] or _is_significant(skeleton.tests[x, y])
            # The facts come from moment tests.
            is_dependent[cell] &= (x, y) not in skeleton.confounded_pairs
        table = skeleton.separations
        sets, set_indices = table.index_sets()
        members = indices[np.fromiter(chain.from_iterable(sets), np.int64)]
        words = np.zeros((len(sets), problem.word_count), np.uint64)
        owners = np.arange(len(sets)).repeat(np.fromiter(map(len, sets), np.int64))
        np.bitwise_or.at(words, (owners, members // 64), np.uint64(1) << (members % 64).astype(np.uint64))
        cells = order_pairs(indices[table.fields["x"]], indices[table.fields["y"]])
        separations.is_set[cells], separations.sets[cells] = True, words.take(set_indices, axis=0)
    is_edge, is_dependent, is_adjacent = (item | item.T for item in (is_edge, is_dependent, is_adjacent))
    return Adjacencies(is_edge, is_dependent, is_adjacent, separations), positions


def _is_significant(test: Test) -> bool:
    """A test's lack of fit changes with each plan. A fact has its own, so the triples ignore it."""
    return test.verdict == Verdict.DEPENDENT or abs(test.effect) > parameters.DEPENDENT_Z * test.error
