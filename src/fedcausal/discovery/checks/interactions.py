"""Two causes that interact leave a clique among their effects, with more edges than regressions can test.

One regression given both causes measures that bias for the whole clique.
See journal/bugs/shared-interaction.md.
"""

from collections import defaultdict
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.checks.omissions import check_proxy_separators, compute_slopes
from fedcausal.discovery.row_level.outcomes import RowLevelKey, request_keys
from fedcausal.discovery.sets import find_members
from fedcausal.discovery.skeleton.state import Skeleton, Steps, list_pairs
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MAX_PATH_SHARE, MIN_SUBSTITUTE_CORRELATION, REFUTED_BIAS_RATIO
from fedcausal.protocol.tester import Method, Verdict

_MAX_PROBE_COUNT = 3
_MIN_CLIQUE_EDGE_COUNT = 3
# An edge proposes causes among this many of its common neighbours.
_MAX_CANDIDATE_COUNT = 32
# The largest effect that an interaction leaves, relative to the geometric mean of its causes' paths.
_MAX_PATH_RATIO = 4.0


def _find_distinct_causes(skeleton: Skeleton) -> NDArray[np.bool_]:
    """Effects of an interaction correlate strongly, so weakly correlated variables are likelier causes."""
    return skeleton.problem.is_observed & (skeleton.problem.marginals.effect < MIN_SUBSTITUTE_CORRELATION)


def list_interaction_probes(skeleton: Skeleton) -> list[RowLevelKey]:
    """Return one test for each of the pairs of causes that could explain the most edges."""
    problem, weakest = skeleton.problem, skeleton.weakest.outcomes
    if problem.max_depth < 2:
        return []
    slopes, is_distinct = compute_slopes(skeleton), _find_distinct_causes(skeleton)
    counts, least_ratios = np.zeros_like(slopes), np.full_like(slopes, _MAX_PATH_RATIO)
    ends = np.zeros((*slopes.shape, 2), np.int64)
    is_shown = np.triu(skeleton.is_edge & ~skeleton.is_required) & (weakest.verdict == Verdict.DEPENDENT)
    for x, y in np.argwhere(is_shown).tolist():
        members, paths = (
            np.flatnonzero(skeleton.is_edge[x] & skeleton.is_edge[y]),
            np.sqrt(slopes[x] * slopes[y]),
        )
        members = members[np.argsort(-paths[members], kind="stable")[:_MAX_CANDIDATE_COUNT]]
        ratios = weakest.effect[x, y] / np.maximum(np.outer(paths[members], paths[members]), 1e-12)
        cells = np.nonzero(is_distinct[np.ix_(members, members)] & (ratios < _MAX_PATH_RATIO))
        a, b, ratios = members[cells[0]], members[cells[1]], ratios[cells]
        counts[a, b] += 1
        rows = ratios < least_ratios[a, b]
        least_ratios[a[rows], b[rows]], ends[a[rows], b[rows]] = ratios[rows], (x, y)
    a, b = list_pairs(counts >= _MIN_CLIQUE_EDGE_COUNT)
    scores = counts[a, b] * (MIN_SUBSTITUTE_CORRELATION - problem.marginals.effect[a, b])
    return [
        RowLevelKey(
            int(ends[a[row], b[row], 0]), int(ends[a[row], b[row], 1]), frozenset((int(a[row]), int(b[row])))
        )
        for row in np.argsort(-scores, kind="stable")[:_MAX_PROBE_COUNT]
    ]


def check_interactions(skeleton: Skeleton) -> Steps[None]:
    """Where a row-level test shows a bias beyond the bound, doubt the edges that it could explain."""
    slopes, (first, second) = compute_slopes(skeleton), list_pairs(skeleton.is_edge)
    yield from _check_refuted_causes(skeleton, slopes)
    weakest_effects = skeleton.weakest.outcomes.effect[first, second]
    is_irregular = skeleton.problem.is_irregular.copy()
    for (a, b), ratio in (yield from _measure_biases(skeleton, slopes)).items():
        loadings = np.sqrt(slopes[a] * slopes[b]) * (skeleton.is_edge[a] | skeleton.is_edge[b])
        # The draft may have taken the causes for effects, and then never tested an edge given both.
        is_between = (loadings[first] * loadings[second] > 0) & ~np.isin([first, second], (a, b)).any(axis=0)
        pairs = np.column_stack([first, second])[is_between].tolist()
        keys = [RowLevelKey(x, y, frozenset((a, b))) for x, y in pairs]
        outcomes, effects = (yield request_keys(keys, len(slopes), Method.MOMENT)), np.ones(len(first))
        effects[is_between] = np.where(outcomes.is_significant, outcomes.effect, 1)
        effects = np.minimum(effects, weakest_effects)
        rows = effects < REFUTED_BIAS_RATIO * ratio * loadings[first] * loadings[second]
        x, y = first[rows], second[rows]
        sets = skeleton.confirming_sets[x, y]
        rows = ~(find_members(sets, np.full_like(x, a)) & find_members(sets, np.full_like(x, b)))
        # One test must have both causes. Given several of their effects too, a regression leaves a bias.
        tested = {
            frozenset(key[:2]) for key in skeleton.row_level_effects if key[2] >= {a, b} and len(key[2]) <= 3
        }
        rows |= np.array([frozenset(pair) not in tested for pair in np.column_stack([x, y]).tolist()], bool)
        skeleton.add_findings(x[rows], y[rows], UnresolvedReason.INTERACTION, a)
        is_irregular[a, [b, *x[rows], *y[rows]]] |= rows.any()
        is_affected = np.zeros_like(is_irregular)
        is_affected[[a, b]] = (loadings > 0) & rows.any()
        check_proxy_separators(skeleton, is_affected)
    # As with a season, each effect stands in for the omitted term, so their triples must orient nothing.
    skeleton.problem = replace(skeleton.problem, is_irregular=is_irregular)


def _measure_biases(skeleton: Skeleton, slopes: Floats) -> Steps[dict[tuple[int, int], float]]:
    """Return for two causes the largest bias of a moment test given both, relative to their paths."""
    is_distinct, ratios = _find_distinct_causes(skeleton), dict[tuple[int, int], float]()
    keys = [RowLevelKey(*key) for key in skeleton.row_level_effects if len(key[2]) == 2]
    effects = np.array([skeleton.row_level_effects[key[:3]] for key in keys])
    moments = yield request_keys(keys, len(slopes), Method.MOMENT)
    is_refuted = moments.is_significant & (2 * effects < moments.effect)
    for row in np.flatnonzero(is_refuted).tolist():
        (a, b), paths = sorted(keys[row].given), slopes[keys[row].x] * slopes[keys[row].y]
        ratio = float(moments.effect[row] - effects[row]) / max(float(np.sqrt(paths[a] * paths[b])), 1e-12)
        if is_distinct[a, b] and ratio < _MAX_PATH_RATIO:
            ratios[a, b] = max(ratios.get((a, b), 0.0), ratio)
    return ratios


def _check_refuted_causes(skeleton: Skeleton, slopes: Floats) -> Steps[None]:
    """Row-level tests also show the bias of an incomplete cause, even if its records shift no mean.

    That bias can create an edge between any two of its effects, or cancel one.
    """
    is_incomplete, weakest = skeleton.problem.omissions.is_incomplete, skeleton.weakest
    keys = [RowLevelKey(*key) for key in skeleton.row_level_effects if is_incomplete[list(key[2])].any()]
    moments, ratios = (yield request_keys(keys, len(slopes), Method.MOMENT)), defaultdict(list)
    for key, effect in zip(keys, (moments.effect * moments.is_significant).tolist(), strict=True):
        paths = slopes[key.x] * slopes[key.y]
        cause, bias = (
            max(sorted(key.given), key=paths.__getitem__),
            effect - skeleton.row_level_effects[key[:3]],
        )
        if is_incomplete[cause] and 0 < bias < MAX_PATH_SHARE * paths[cause]:
            ratios[cause].append(bias / float(paths[cause]))
    x, y = list_pairs((skeleton.is_edge | skeleton.is_separated) & (weakest.methods == Method.MOMENT))
    sets, outcomes = weakest.get_tests(x, y)
    for cause, values in sorted(ratios.items()):
        if len(values) >= _MIN_CLIQUE_EDGE_COUNT:
            causes, loadings = np.full_like(x, cause), slopes[cause] * skeleton.is_edge[cause]
            biases = max(values) * loadings[x] * loadings[y]
            rows = np.where(
                skeleton.is_edge[x, y],
                (outcomes.effect < REFUTED_BIAS_RATIO * biases)
                & ~find_members(skeleton.confirming_sets[x, y], causes),
                (outcomes.effect_upper < 2 * biases) & find_members(sets, causes),
            )
            skeleton.add_findings(x[rows], y[rows], UnresolvedReason.INCOMPLETE, cause)
