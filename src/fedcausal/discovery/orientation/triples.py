"""Classifies the middle variable of a triple by two tests of its ends that differ only in that variable.

If the ends are separated without the middle and associated given it, the middle is a collider. In the
opposite case it is a non-collider. Both conclusions hold with hidden confounders (Claassen and Heskes,
UAI 2011). See journal/marks-from-sampled-orders.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.sampling import measure_collider_shares
from fedcausal.discovery.orientation.facts import Facts, compute_null_likelihoods, find_input_proxies
from fedcausal.discovery.orientation.pruning import prune_separators
from fedcausal.discovery.sets import Sets, count_members, create_singletons, find_members
from fedcausal.discovery.skeleton.state import (
    PairTests,
    Problem,
    Steps,
    request_tests,
    select_least_in_groups,
)
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import CONFLICT_RATIO
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestOutcomes, Verdict

# A bias bound is a worst case. The bias of a valid separation has about this share of it as its deviation.
_BIAS_DEVIATION_SHARE = 0.25
# The separating test's effect is within this many deviations of 0.
_MAX_SEPARATING_Z = 3.0
# The connecting test's squared z-score exceeds the separating test's by this: twice a log likelihood ratio.
_MIN_DEVIANCE = 16.0
# A non-collider with an unresolved edge needs this z-score of the connecting test.
_MIN_DOUBTFUL_Z = 30.0
# A fact's strength is its odds against a chance cancellation, times the odds of the sampled orders that agree
# with it. Each triple is a chance for a cancellation, so the required strength grows with their number.
_REQUIRED_STRENGTH_PER_TRIPLE = 2.0
_MAX_REQUIRED_STRENGTH = 160.0
# The samples cannot measure larger odds.
_MAX_ORDER_ODDS = 200.0


class Adjacencies(NamedTuple):
    """All that the orientation reads of a skeleton. The matrices are symmetric."""

    # The pair is adjacent or unresolved. Every other observed pair is separated.
    is_edge: NDArray[np.bool_]
    # The pair is required, or its deciding test is significant. A check may still leave it unresolved.
    is_dependent: NDArray[np.bool_]
    is_adjacent: NDArray[np.bool_]
    # The test of each separated pair.
    separations: PairTests


class Comparisons(NamedTuple):
    """Each row is a triple (x, middle, y) with x < y, and a set that is expected to separate its ends."""

    triples: Indices
    separators: Sets
    # The skeleton's own test of the separator is not a moment test, and is used as it is.
    is_stored: NDArray[np.bool_]
    # The middle changes the sites that hold the test, so the test without it is restricted to its sites.
    is_restricted: NDArray[np.bool_]
    # No site holds the set with the middle, or it is too large. The middle is tested with each end instead.
    is_indirect: NDArray[np.bool_]
    # The share of the sampled orders in which the middle follows both ends.
    collider_shares: Floats
    # One of the two edges is unresolved.
    is_doubtful: NDArray[np.bool_]

    def select_rows(self, rows: NDArray[np.bool_] | Indices) -> "Comparisons":
        return Comparisons._make(column[rows] for column in self)

    def extend(self, other: "Comparisons") -> "Comparisons":
        return Comparisons._make(map(np.concatenate, zip(self, other, strict=True)))


def plan_comparisons(
    problem: Problem, adjacencies: Adjacencies, positions: NDArray[np.int16], triples: Indices
) -> Comparisons:
    """Return a row for each candidate separator of each triple. `positions` is [sample, variable]."""
    triples = triples[~_find_proxy_middles(problem, adjacencies.is_adjacent, triples)]
    pairs, pair_rows = np.unique(triples[:, 0] << 16 | triples[:, 2], return_inverse=True)
    candidates, is_valid = _propose_separators(problem, adjacencies, positions, pairs >> 16, pairs & 0xFFFF)
    rows, indices = np.nonzero(is_valid[:, pair_rows].T)
    separators, (x, middle, y) = candidates[indices, pair_rows[rows]], np.ascontiguousarray(triples[rows].T)
    middles = create_singletons(middle, problem.word_count)
    with_counts = problem.coverage.count_holders(x, y, separators | middles)
    is_indirect = (with_counts == 0) | (count_members(separators | middles) > problem.max_depth)
    is_indirect &= ~find_members(separators, middle)
    is_stored = adjacencies.separations.methods[x, y] != Method.MOMENT
    is_restricted = with_counts < problem.coverage.count_holders(x, y, separators & ~middles)
    is_restricted &= ~is_indirect & ~is_stored
    shares = measure_collider_shares(positions, triples)[rows]
    is_unresolved = adjacencies.is_edge & ~adjacencies.is_adjacent
    is_doubtful = is_unresolved[x, middle] | is_unresolved[middle, y]
    comparisons = Comparisons(
        triples[rows], separators, is_stored, is_restricted, is_indirect, shares, is_doubtful
    )
    return comparisons.select_rows(~find_input_proxies(problem, middle, separators))


def _propose_separators(
    problem: Problem, adjacencies: Adjacencies, positions: NDArray[np.int16], x: Indices, y: Indices
) -> tuple[Sets, NDArray[np.bool_]]:
    """Return [candidate, pair] of the sets, and of whether each is valid and distinct.

    The first candidate comes from the likely causes of the later end, so it does not depend on the set that
    the skeleton happened to try first. The second is that set, which hidden confounders can make necessary.
    """

    def find_earlier(first: Indices, second: Indices) -> NDArray[np.bool_]:
        return measure_collider_shares(positions, np.column_stack((first, second, first))) > 0.5

    is_parent, (children, neighbours) = adjacencies.is_edge.copy(), np.nonzero(adjacencies.is_edge)
    is_parent[children, neighbours] = find_earlier(neighbours, children)
    parents = pack_words(is_parent)[np.where(find_earlier(x, y), y, x)]
    own = adjacencies.separations.sets[x, y]
    candidates = np.array(
        [
            prune_separators(problem.correlations, x, y, sets, problem.pool)
            for sets in (problem.coverage.restrict_sets(x, y, parents), own)
        ]
    )
    is_stored = adjacencies.separations.methods[x, y] != Method.MOMENT
    candidates[:, is_stored] = own[is_stored]
    is_valid = count_members(candidates) <= problem.max_depth
    for index, candidate in enumerate(candidates):
        is_valid[index] &= (candidates[:index] != candidate).any(axis=2).all(axis=0)
        is_valid[index] &= ~(problem.find_determined(x, candidate) | problem.find_determined(y, candidate))
    return candidates, is_valid


def _find_proxy_middles(
    problem: Problem, is_adjacent: NDArray[np.bool_], triples: Indices
) -> NDArray[np.bool_]:
    """Return the triples with an unresolved edge that a derivation or an irregular cause could explain.

    A derived variable blocks the paths through its inputs without being on them. And it can be independent of
    one input, as a body mass index is of height, which makes the other input look like a collider. An
    effect of an irregular cause, such as a season, reveals the shape that a test given that cause omits.
    """
    x, middle, y = triples.T
    is_affected = problem.is_irregular | np.diag(problem.is_irregular.any(axis=1))
    is_affected = is_affected[is_affected.any(axis=1)]
    is_explained = np.asarray(is_affected[:, triples].all(axis=2).any(axis=0))
    is_explained &= ~(is_adjacent[x, middle] & is_adjacent[middle, y])
    for variable, inputs in problem.knowledge.inputs.items():
        for end, other in ((x, y), (y, x)):
            is_in_derivation = (middle == variable) | (np.isin(middle, inputs) & np.isin(end, inputs))
            is_explained |= is_in_derivation & ~is_adjacent[middle, other]
    return is_explained


def run_comparisons(
    problem: Problem, adjacencies: Adjacencies, comparisons: Comparisons
) -> Steps[tuple[TestOutcomes, TestOutcomes]]:
    """Return the outcomes of the tests without and with the middle."""
    (x, middle, y), separators = np.ascontiguousarray(comparisons.triples.T), comparisons.separators
    middles, indirect = create_singletons(middle, problem.word_count), np.flatnonzero(comparisons.is_indirect)
    restrictions = np.where(comparisons.is_restricted, middle, NO_VARIABLE)
    without_middle = yield request_tests(x, y, separators & ~middles, "colliders", restrictions)
    sets, second = separators | middles, y.copy()
    sets[indirect], second[indirect] = separators[indirect], middle[indirect]
    with_middle = yield request_tests(x, second, sets, "colliders")
    second_legs = yield request_tests(y[indirect], middle[indirect], sets[indirect], "colliders")
    # Copies, because the outcomes are changed below.
    without_middle, with_middle = (
        item.select_rows(np.arange(len(x))) for item in (without_middle, with_middle)
    )
    # Conditioning on the middle would induce at least the product of its associations with the ends.
    lower = with_middle.effect_lower[indirect] * second_legs.effect_lower
    is_dependent = (with_middle.verdict[indirect] == Verdict.DEPENDENT) & (
        second_legs.verdict == Verdict.DEPENDENT
    )
    with_middle.verdict[indirect] = np.where(is_dependent, Verdict.DEPENDENT, Verdict.UNTESTABLE)
    with_middle.effect[indirect], with_middle.error[indirect], with_middle.bias[indirect] = lower, 0, 0
    has_middle = find_members(separators, middle)
    for outcomes, is_separator in ((without_middle, ~has_middle), (with_middle, has_middle)):
        rows = np.flatnonzero(comparisons.is_stored & is_separator)
        outcomes.store_rows((rows,), adjacencies.separations.get_tests(x[rows], y[rows])[1])
    return without_middle, with_middle


def compute_z_scores(first: TestOutcomes, second: TestOutcomes) -> tuple[Floats, Floats]:
    """Divide both effects by one deviation, so that a test cannot look independent by losing precision."""
    error = np.maximum(first.error, second.error).astype(np.float64)
    bias = _BIAS_DEVIATION_SHARE * np.maximum(first.bias, second.bias).astype(np.float64)
    deviations = np.maximum(np.sqrt(error * error + bias * bias), 1e-7)
    return first.effect / deviations, second.effect / deviations


def compute_required_strength(triple_count: int) -> float:
    return min(_REQUIRED_STRENGTH_PER_TRIPLE * max(triple_count, 1), _MAX_REQUIRED_STRENGTH)


def decide_facts(
    comparisons: Comparisons,
    without_middle: TestOutcomes,
    with_middle: TestOutcomes,
    required_strength: float,
) -> tuple[Facts, Indices]:
    """Return the fact of each decided triple, and the row of `comparisons` that shows it.

    Both tests read the same answers, so their difference has almost no error. The question is only which of
    the two effects is 0, and their intervals need not be disjoint.
    """
    without_z, with_z = compute_z_scores(without_middle, with_middle)
    is_collider = with_z > without_z
    separating_z, connecting_z = np.minimum(without_z, with_z), np.maximum(without_z, with_z)
    is_decided = np.where(is_collider, without_middle.verdict, with_middle.verdict) == Verdict.INDEPENDENT
    is_decided &= np.where(is_collider, with_middle.verdict, without_middle.verdict) != Verdict.UNTESTABLE
    is_decided &= (separating_z < _MAX_SEPARATING_Z) & (connecting_z**2 - separating_z**2 > _MIN_DEVIANCE)
    # An unresolved edge may be a path that the set opens. The middle then only weakens that path.
    is_decided &= is_collider | ~comparisons.is_doubtful | (connecting_z > _MIN_DOUBTFUL_Z)
    # Only two moment tests of the pair can exchange their roles.
    is_as_proposed = is_collider != find_members(comparisons.separators, comparisons.triples[:, 1])
    is_decided &= is_as_proposed | ~(comparisons.is_indirect | comparisons.is_stored)
    shares = np.where(is_collider, comparisons.collider_shares, 1 - comparisons.collider_shares)
    # No order has both colliders of a hidden confounder, so the orders never count against a fact.
    order_odds = np.maximum(shares / np.maximum(1 - shares, 1 / _MAX_ORDER_ODDS), 1)
    # Paths that cancel by chance spread an estimate over about the connecting test's effect.
    strengths = connecting_z * compute_null_likelihoods(separating_z) * order_odds
    rows = np.flatnonzero(is_decided & (strengths > required_strength))
    rows = rows[_select_strongest_rows(comparisons.triples[rows], is_collider[rows], strengths[rows])]
    return Facts(comparisons.triples[rows], is_collider[rows], strengths[rows]), rows


def _select_strongest_rows(triples: Indices, is_collider: NDArray[np.bool_], strengths: Floats) -> Indices:
    """Return each triple's strongest row, unless another set shows the opposite fact about as strongly."""
    x, middle, y = triples.T
    keys = (x << 32 | middle << 16 | y) << 1 | is_collider
    rows = select_least_in_groups(keys, -strengths)
    # Opposite facts of one triple are consecutive.
    first = np.flatnonzero(np.diff(keys[rows] >> 1) == 0)
    opposing = np.zeros(len(rows))
    opposing[first], opposing[first + 1] = strengths[rows[first + 1]], strengths[rows[first]]
    return rows[strengths[rows] > CONFLICT_RATIO * opposing]
