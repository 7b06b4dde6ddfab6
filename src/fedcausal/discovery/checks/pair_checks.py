"""The reasons to leave a pair unresolved. Each check is a pure function of the evidence, and of no
other check.
"""

from collections.abc import Callable, Iterator

import numpy as np

from fedcausal.discovery.checks.common_factors import check_common_factors
from fedcausal.discovery.checks.determinism import check_determined_ends, check_dominant_conditioners
from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.nonadditive import (
    check_higher_products,
    check_joint_causes,
    check_product_factors,
    check_screened_products,
    check_squares,
    check_untabulated_tests,
)
from fedcausal.discovery.checks.separations import find_separating_challenge, find_separation
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.rivals import is_irrefutable_rival
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.surrogate import compute_correlations
from fedcausal.numerics.linear_algebra import compute_norm
from fedcausal.protocol.tester import Verdict

# An edge needs this share of the sampled graphs, or this z-score beyond its lack of fit.
_MIN_EDGE_SHARE, _OVERRULING_Z = 0.7, 8.0
# A variable may be an effect of another if this share of the sampled orders puts it later.
_MIN_ORDER_SHARE = 0.02
# With more inputs, a derived variable and its main input do not come close to fixing the others.
_MAX_INPUT_COUNT = 3


def check_depth(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """`max_depth` cut a set that could separate the pair."""
    truncated = evidence.tests.select_tests(evidence.tests.table.fields["is_truncated"])
    for pair in dict.fromkeys([*truncated, *evidence.open_challenges]):
        test = evidence.tests[pair]
        tests = [item.key for item in (test, *evidence.open_challenges.get(pair, ())) if item.is_truncated]
        if tests and not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.DEPTH, tuple(tests))


def check_verdicts(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The test given the parents shows neither a dependence nor its absence."""
    for pair, test in evidence.tests.select_verdicts(Verdict.INCONCLUSIVE, Verdict.UNTESTABLE).items():
        if not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.INCONCLUSIVE, (test.key,))


def check_other_sets(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The pair is dependent given the parents, but not given another set that could be its ancestors."""
    for pair, tests in evidence.open_challenges.items():
        if evidence.tests[pair].verdict == Verdict.DEPENDENT and not find_separating_challenge(
            evidence, pair
        ):
            yield Finding(pair, UnresolvedReason.PARENTS, tuple(test.key for test in tests))


def check_sampled_graphs(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The sampled graphs explain the pair without its edge, and its tests are too weak to overrule them.

    Its set may lack a cause that those graphs have, or a family may be biased where the moments are not.
    """
    inputs = {item for items in evidence.summary.inputs.values() for item in items}
    for x, y in np.argwhere(evidence.neighbourhoods.is_linked).tolist():
        test, share = evidence.tests.get((x, y)), evidence.orders.edge_shares[x, y]
        if test and test.verdict == Verdict.DEPENDENT and share < _MIN_EDGE_SHARE:
            moment_test = evidence.moment_tests[x, y]
            is_weak = max(test.net_z, moment_test.net_z) < _OVERRULING_Z
            # With enough records, a slightly wrong set gives a small effect any z-score.
            small_effect = parameters.EXCUSED_SHARE * evidence.summary.notable_effects[x, y]
            # A family's lack of fit is never 0, and its effect is the mean of the sites' signed effects.
            # But the moments of an input also fit if the set lacks the derived variable that has the effect.
            tests = (test, moment_test) if inputs.isdisjoint((x, y)) else (test,)
            is_weak |= all(
                abs(item.effect) < min(small_effect, _OVERRULING_Z * item.lack_of_fit)
                for item in tests
                if item.verdict == Verdict.DEPENDENT
            )
            is_excluded = (
                share < parameters.MIN_LINK_SHARE
                and moment_test.verdict == Verdict.INDEPENDENT
                and not evidence.summary.has_shapes(x)
                and moment_test.upper + parameters.PRECISION_Z * test.error < abs(test.effect)
            )
            if (is_weak or is_excluded) and not find_separating_challenge(evidence, (x, y)):
                yield Finding((x, y), UnresolvedReason.SAMPLED_GRAPHS, (test.key, moment_test.key))


def check_precision(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A test shows no dependence, but a notable edge is still too likely."""
    for x, y in np.argwhere(evidence.edge_probabilities >= parameters.MAX_EDGE_PROBABILITY).tolist():
        test = evidence.tests[x, y]
        # Its inputs separate a derived variable without any measurement, so only the order can be wrong.
        is_exact = evidence.summary.is_fixed(y, test.key.given)
        # A search with a higher minimum effect has declared the effects below that to be no edges.
        is_notable = test.upper > evidence.tester.min_effect - parameters.MIN_EFFECT
        if (
            is_notable
            and test.verdict == Verdict.INDEPENDENT
            and not (is_exact and evidence.orders.edge_shares[x, y] < parameters.MIN_LINK_SHARE)
        ):
            yield Finding((x, y), UnresolvedReason.BOUND, (test.key,))


def check_substitutes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A separation given a close correlate of one end is too imprecise to show which of the two has the
    edge.
    """
    summary, counts = evidence.summary, evidence.orders.child_counts + 1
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
                # The tests cannot tell the two apart, so their numbers of other effects decide.
                is_likely = counts[rival] > parameters.MAX_EDGE_PROBABILITY * counts[end] or end == pair[1]
                if is_likely and separation.verdict == Verdict.INDEPENDENT and end in separation.key.given:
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


def check_block_rivals(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The curves of a main input can imitate a derived variable, and a flag can imitate a steep curve."""
    for derived, main_input in evidence.summary.main_inputs.items():
        for y in evidence.order[evidence.order.index(derived) + 1 :]:
            test, challenges = evidence.tests[derived, y], evidence.open_challenges.get((main_input, y), ())
            is_excused = (
                test.verdict == Verdict.INDEPENDENT and abs(test.effect) > parameters.CANDIDATE_Z * test.error
            )
            if evidence.summary.is_binary(derived) and test.verdict == Verdict.DEPENDENT:
                keys = [
                    item.key
                    for item in evidence.open_challenges.get((derived, y), ())
                    if main_input in item.key.given - test.key.given
                ]
                if keys and not evidence.is_input_excluded(derived, main_input, y):
                    key = evidence.tests[main_input, y].key
                    yield Finding((main_input, y), UnresolvedReason.SUBSTITUTE, (key, *keys), derived)
            if challenges and test.verdict == Verdict.INDEPENDENT:
                edge = evidence.tests[main_input, y]
                is_excused |= is_irrefutable_rival(evidence.summary, evidence.orders, edge, derived)
            if is_excused and (keys := [item.key for item in challenges if derived in item.key.given]):
                yield Finding((derived, y), UnresolvedReason.SUBSTITUTE, (test.key, *keys), main_input)


def check_derived_separators(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A derived variable in a set carries the paths of all its inputs, so it can absorb or cancel the effect
    of one. While the inputs may replace it, only a precise test given it separates one of them. No challenge
    with its main input, which nearly fixes it, separates the derived variable.
    """
    summary = evidence.summary
    for (derived, y), challenges in evidence.open_challenges.items():
        if derived not in summary.inputs or summary.is_binary(derived):
            continue
        main_input, test = summary.main_inputs[derived], find_separating_challenge(evidence, (derived, y))
        if test and main_input in test.key.given:
            yield Finding((derived, y), UnresolvedReason.SUBSTITUTE, (test.key,), main_input)
        keys = tuple(item.key for item in challenges if summary.is_fixed(derived, item.key.given))
        for item in sorted(summary.inputs[derived]) if keys else ():
            test = find_separation(evidence, (item, y))
            if test and derived in test.key.given and not evidence.is_input_excluded(derived, item, y):
                yield Finding((item, y), UnresolvedReason.SUBSTITUTE, (test.key, *keys), derived)


def check_derived_causes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """Its inputs separate a derived variable from any earlier variable, also from its own effect in a wrong
    order. That effect depends on the main input, but not given the derived variable.
    """
    for derived, main_input in evidence.summary.main_inputs.items():
        for x in evidence.order[: evidence.order.index(main_input)]:
            challenges = evidence.open_challenges.get((x, main_input), ())
            if keys := tuple(item.key for item in challenges if derived in item.key.given):
                yield Finding((x, derived), UnresolvedReason.DERIVED_PATH, keys, derived)


def check_late_derived_rivals(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The order puts a derived variable after a neighbour of its main input, whose edge it could replace.

    Its inputs then separate it from that neighbour without any measurement.
    """
    summary = evidence.summary
    for (x, y), challenges in evidence.open_challenges.items():
        edge = evidence.tests[x, y]
        for test in challenges if edge.verdict == Verdict.DEPENDENT else ():
            for derived in sorted(test.key.given - edge.key.given):
                if (
                    summary.main_inputs.get(derived) == x
                    and not summary.is_binary(derived)
                    and (y, derived) in evidence.tests
                    and not evidence.knowledge.must_precede[y, derived]
                    and summary.is_fixed(derived, (separation := evidence.tests[y, derived]).key.given)
                ):
                    yield Finding((y, derived), UnresolvedReason.SUBSTITUTE, (separation.key, test.key), x)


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


def check_lesser_inputs(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A neighbour of a main input may be an effect of both it and the derived variable. Those two then pass
    on the effects of the lesser inputs, none of which keeps an effect given them.
    """
    summary, positions = evidence.summary, evidence.orders.all_positions
    is_linked, _, is_excluded = evidence.neighbourhoods
    for derived, main_input in summary.main_inputs.items():
        inputs = summary.inputs[derived]
        if summary.is_binary(derived) or len(inputs) > _MAX_INPUT_COUNT:
            continue
        is_effect = (positions > positions[:, [main_input]]).mean(axis=0) > _MIN_ORDER_SHARE
        is_effect[[*inputs, *summary.inputs]] = False
        for y in np.flatnonzero(is_effect & is_linked[main_input] & ~is_excluded[derived]).tolist():
            given = summary.add_selectors(evidence.parents[y] - inputs | {derived, main_input}) - {y}
            keys = [TestKey(*evidence.sort_pair(x, y), given - {x}) for x in sorted(inputs - {main_input})]
            edges = [key for key in keys if evidence.tests[key.pair].verdict == Verdict.DEPENDENT]
            if edges and all(
                test.verdict == Verdict.INDEPENDENT
                and abs(test.effect) < parameters.INDEPENDENT_Z * test.error
                for test in evidence.tester.run_tests(keys)
            ):
                for key in edges:
                    if not find_separating_challenge(evidence, key.pair):
                        yield Finding(key.pair, UnresolvedReason.DERIVED_PATH, (key,), derived)


def check_derived_effects(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A later neighbour of a derived variable may instead be a cause of its main input."""
    summary, positions = evidence.summary, evidence.orders.positions
    for derived, main_input in summary.main_inputs.items():
        for y, parents in evidence.parents.items():
            if (
                derived in parents
                and not summary.is_binary(derived)
                and y not in summary.inputs
                and not evidence.knowledge.must_precede[main_input, y]
                and not evidence.is_input_excluded(derived, main_input, y)
                and evidence.orders.is_parent[positions[:, y] < positions[:, main_input], main_input, y].any()
            ):
                for x in (derived, main_input):
                    yield Finding((x, y), UnresolvedReason.DERIVED_PATH, (evidence.tests[x, y].key,), derived)


def check_selectors(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A selector's effect depends on the value that its subgroup's variables count as outside the
    subgroup.
    """
    for pair, margin in evidence.selector_margins.items():
        test = evidence.tests[pair]
        if (test.net_z - parameters.INDEPENDENT_Z) * test.error < margin.effect:
            yield Finding(pair, UnresolvedReason.SUBGROUP, (test.key, *margin.keys), margin.variable)


CHECKS: tuple[Callable[[Evidence], Iterator[Finding[TestKey]]], ...] = (
    check_depth,
    check_verdicts,
    check_other_sets,
    check_sampled_graphs,
    check_precision,
    check_substitutes,
    check_common_factors,
    check_block_rivals,
    check_derived_separators,
    check_derived_causes,
    check_late_derived_rivals,
    check_derived_variables,
    check_lesser_inputs,
    check_derived_effects,
    check_selectors,
    check_product_factors,
    check_screened_products,
    check_higher_products,
    check_untabulated_tests,
    check_joint_causes,
    check_squares,
    check_determined_ends,
    check_dominant_conditioners,
)
