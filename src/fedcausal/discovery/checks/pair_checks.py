"""The reasons to leave a pair unresolved. Each check is a pure function of the evidence, and of no
other check.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.nonadditive import check_product_factors, check_squares
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, TestKey, compute_notable_effect
from fedcausal.independence.moment.surrogate import compute_correlations
from fedcausal.numerics.linear_algebra import compute_norm
from fedcausal.protocol.tester import Verdict


def find_separating_challenge(evidence: Evidence, pair: Pair) -> Test | None:
    """Return a test that separates `pair` although its parents do not, unless it may be a cancellation.

    A set cancels an edge by chance with about the probability of the share of the effect that it allows.
    """
    remote = evidence.remote_challenges.get(pair)
    if remote and remote.chance < parameters.MAX_CANCELLATION:
        return remote.test
    # The bound of an independent test is that of its first feature.
    if pair not in evidence.open_challenges or evidence.tests[pair].positions[0]:
        return None
    first, tests = evidence.tests[pair], []
    # The sets were searched for one that cancels, so the sampled graphs must supply most of the evidence.
    limit = min((1 - evidence.orders.edge_shares[pair]) ** 2, parameters.MAX_REMAINING_SHARE)
    notable_effect = compute_notable_effect(evidence.summary, *pair)
    if first.key.regression is not None and first.upper < parameters.SMALL_SHARE * notable_effect:
        # Even a cancellation would hide no notable edge.
        limit = 1.0
    for test in evidence.open_challenges[pair]:
        # No sampled graph has hidden causes. Those add an edge, which a subset of the parents removes.
        own_limit = max(limit, parameters.MAX_CANCELLATION * (test.key.given < first.key.given))
        if test.key.pair != pair and test.key.given == first.key.given:
            # The same set cancels nothing. The reversed family has the better model.
            own_limit = 1.0
        bound = (
            abs(test.effect) + parameters.PRECISION_Z * test.error + parameters.BIAS_SHARE * test.lack_of_fit
        )
        if test.verdict == Verdict.INDEPENDENT and bound < own_limit * abs(first.effect):
            tests.append(test)
    return min(tests, key=lambda test: test.upper, default=None)


def check_depth(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """`max_depth` cut a set that could separate the pair."""
    for pair, test in evidence.tests.items():
        tests = [item.key for item in (test, *evidence.open_challenges.get(pair, ())) if item.is_truncated]
        if tests and not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.DEPTH, tuple(tests))


def check_verdicts(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The test given the parents shows neither a dependence nor its absence."""
    for pair, test in evidence.tests.items():
        if test.verdict in (Verdict.INCONCLUSIVE, Verdict.UNTESTABLE) and not find_separating_challenge(
            evidence, pair
        ):
            yield Finding(pair, UnresolvedReason.INCONCLUSIVE, (test.key,))


def check_other_sets(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The pair is dependent given the parents, but not given another set that could be its ancestors."""
    for pair, tests in evidence.open_challenges.items():
        if evidence.tests[pair].verdict == Verdict.DEPENDENT and not find_separating_challenge(
            evidence, pair
        ):
            yield Finding(pair, UnresolvedReason.PARENTS, tuple(test.key for test in tests))


def check_precision(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A separation cannot exclude a notable effect, and other evidence suggests one."""
    summary, z_scores = evidence.summary, defaultdict[Pair, float](float)
    for test in evidence.tester.run_tests(evidence.parent_keys):
        z_scores[test.key.pair] = max(z_scores[test.key.pair], test.net_z)
    for pair, test in evidence.tests.items():
        if test.verdict != Verdict.INDEPENDENT or test.net_z < parameters.MIN_REMAINING_Z:
            continue
        effect, notable_effect = abs(test.effect), compute_notable_effect(summary, *pair)
        is_plausible = evidence.orders.edge_shares[pair] > parameters.MIN_PLAUSIBLE_SHARE
        is_suggested = (
            max(z_scores[pair], test.net_z) > parameters.CANDIDATE_Z and 2 * effect > notable_effect
        )
        if (is_plausible or is_suggested) and effect + parameters.PRECISION_Z * test.error > notable_effect:
            yield Finding(pair, UnresolvedReason.BOUND, (test.key,))


def check_substitutes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A separation given a close correlate of one end is too imprecise to show which of the two has the
    edge.
    """
    summary = evidence.summary
    for pair, challenges in evidence.open_challenges.items():
        edge = evidence.tests[pair]
        added = {
            item: test.key
            for test in challenges
            for item in sorted(test.key.given - edge.key.given)
            if item not in summary.inputs or test.key.given - edge.key.given <= summary.inputs[item] | {item}
        }
        for rival, challenge_key in added.items() if edge.verdict == Verdict.DEPENDENT else ():
            for end, other in (pair, pair[::-1]):
                separation = evidence.tests[evidence.sort_pair(rival, other)]
                if separation.verdict == Verdict.INDEPENDENT and end in separation.key.given:
                    similarity = min(
                        float(compute_norm(compute_correlations(summary, end, rival, edge.key.given)[0])),
                        1.0,
                    )
                    # Its inputs separate a derived variable without any measurement.
                    bound = (
                        1.5 * abs(edge.effect)
                        if separation.key.y in summary.inputs and end == pair[1]
                        else abs(separation.effect) + 2 * separation.error
                    )
                    # If only `rival` had the edge, this much of its effect would remain given `end`.
                    if bound * similarity > abs(edge.effect) * np.sqrt(1 - similarity**2):
                        yield Finding(
                            separation.key.pair,
                            UnresolvedReason.SUBSTITUTE,
                            (separation.key, challenge_key),
                            end,
                        )


def check_derived_variables(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """An earlier neighbour of a main input may be an effect of the derived variable, which no family
    tests.
    """
    summary = evidence.summary
    for derived, main_input in summary.main_inputs.items():
        for x in (
            ()
            if summary.is_binary(derived)
            else sorted(evidence.parents[main_input] - summary.inputs[derived])
        ):
            if (
                evidence.knowledge.may_precede[main_input, x]
                and (evidence.orders.positions[:, main_input] < evidence.orders.positions[:, x]).any()
            ):
                for y in (main_input, derived):
                    yield Finding(
                        (x, y), UnresolvedReason.DERIVED_PATH, (evidence.tests[x, main_input].key,), derived
                    )


def check_selectors(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A selector's effect depends on the value that its subgroup's variables count as outside the
    subgroup.
    """
    summary, margins, keys = evidence.summary, defaultdict[Pair, float](float), defaultdict(list)
    for y, parents in evidence.parents.items():
        for x in sorted(parents & summary.selectors.keys()) if y not in summary.inputs else ():
            test = evidence.tests[x, y]
            # From the subgroup's mean, in standard deviations: a little beyond level 0, or to an
            # extreme value.
            distance = 1.2 * summary.prevalences[x] / summary.deviations[x] if summary.is_binary(x) else 2.0
            margins[summary.selectors[x], y] += abs(test.effect) * test.slope_ratio * distance
            keys[summary.selectors[x], y].append(test.key)
    for pair, margin in margins.items():
        test = evidence.tests[pair]
        if (
            test.net_z - parameters.INDEPENDENT_Z
        ) * test.error * test.slope_ratio < margin * summary.deviations[pair[0]]:
            yield Finding(pair, UnresolvedReason.SUBGROUP, (test.key, *keys[pair]), keys[pair][0].x)


CHECKS: tuple[Callable[[Evidence], Iterator[Finding[TestKey]]], ...] = (
    check_depth,
    check_verdicts,
    check_other_sets,
    check_precision,
    check_substitutes,
    check_derived_variables,
    check_selectors,
    check_product_factors,
    check_squares,
)
