"""Decides whether another set separates a pair that is dependent given the parents."""

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.rivals import is_witness
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, compute_notable_effect
from fedcausal.protocol.tester import Verdict


def find_separation(evidence: Evidence, pair: Pair) -> Test | None:
    """Return the test that separates `pair` if no check has a finding: given its parents, or another set."""
    test = evidence.tests[pair]
    return test if test.verdict == Verdict.INDEPENDENT else find_separating_challenge(evidence, pair)


def find_separating_challenge(evidence: Evidence, pair: Pair) -> Test | None:
    """Return a test that separates `pair` although its parents do not, unless it may be a cancellation.

    A set cancels an edge by chance with about the probability of the share of the effect that it allows.
    """
    remote = evidence.remote_challenges.get(pair)
    if remote and remote.test.verdict == Verdict.INDEPENDENT and remote.chance < parameters.MAX_CANCELLATION:
        return remote.test
    if pair not in evidence.open_challenges:
        return None
    (x, _), first, tests = pair, evidence.tests[pair], []
    # The bound of an independent test is that of its first feature, or of all contrasts.
    if first.positions[0] and not evidence.summary.is_categorical(x):
        return None
    # The sets were searched for one that cancels, so the sampled graphs must supply most of the evidence.
    doubt = (1 - evidence.orders.edge_shares[pair]) ** 2
    limit = doubt * parameters.MAX_REMAINING_SHARE
    notable_effect = compute_notable_effect(evidence.summary, *pair)
    is_plausible = evidence.orders.edge_shares[pair] >= parameters.MIN_PLAUSIBLE_SHARE
    # An additive test shows nothing if the interactions of discrete causes could give its whole effect.
    if evidence.tester.has_tables and abs(first.effect) < first.lack_of_fit and not is_plausible:
        limit = 1.0
    if evidence.tester.has_tables:
        # Discrete causes interact, which no sampled graph allows for.
        limit = max(limit, parameters.MAX_CANCELLATION)
    for test in evidence.open_challenges[pair]:
        own_limit, dropped = limit, sorted(first.key.given - test.key.given)
        # No sampled graph has hidden causes. Those add an edge, which a subset of the parents removes.
        if test.key.given < first.key.given and not any(
            _is_mediator(evidence, item, pair) for item in dropped
        ):
            own_limit = max(limit, parameters.MAX_CANCELLATION)
        if test.key.pair != pair and test.key.given == first.key.given:
            # The same set cancels nothing. The reversed family has the better model.
            own_limit = 1.0
        remainder = abs(test.effect) + parameters.PRECISION_Z * test.error
        bound = remainder + parameters.BIAS_SHARE * test.lack_of_fit
        # Even a cancellation would hide no notable edge.
        is_small = abs(first.effect) + 2 * remainder < doubt * parameters.MAX_SMALL_EFFECT * notable_effect
        # An added member can be a common effect, which cancels a weak edge of its own causes.
        is_small &= first.verdict != Verdict.DEPENDENT or not test.key.given > first.key.given
        is_tight = bound < min(own_limit * abs(first.effect), notable_effect)
        if test.verdict == Verdict.INDEPENDENT and (is_tight or is_small):
            tests.append(test)
    return min(tests, key=lambda test: test.upper, default=None)


def _is_mediator(evidence: Evidence, parent: int, pair: Pair) -> bool:
    """Return whether `parent` separates one of its own causes from the pair's later variable, or acts on
    it through a strong product.

    If the two only shared a hidden cause, conditioning on `parent` would connect them instead.
    """
    y = pair[1]
    if (parent, y) in evidence.omitted_terms.partners:
        return True
    tests = [evidence.tests[cause, y] for cause in sorted(evidence.parents[parent] - evidence.parents[y])]
    return any(parent in test.key.given and is_witness(evidence.summary, test, parent) for test in tests)
