"""A test's record, and the verdict that its interval gives."""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.summary import NOTABLE_CORRELATION, Summary
from fedcausal.protocol.tester import Verdict

Pair = tuple[int, int]


class TestKey(NamedTuple):
    """With a roster version, this determines a test. `y` is the response of a family test."""

    x: int
    y: int
    given: frozenset[int]
    # The index of the regression in the plan, or None for a moment test.
    regression: int | None = None

    @property
    def pair(self) -> Pair:
        return self[:2]


class Test(NamedTuple):
    """Effects are on the scale of a partial correlation. That of a moment test has no sign."""

    key: TestKey
    verdict: Verdict
    effect: float = 0.0
    error: float = 1.0
    noise_error: float = 0.0
    lack_of_fit: float = 0.0
    # The features of x and of y that `effect` belongs to.
    positions: tuple[int, int] = (0, 0)
    # The regression coefficient for each unit of `effect`.
    slope_ratio: float = 1.0
    # A moment test's effect is that of a polynomial, which may be one of y.
    is_nonlinear: bool = False
    # `max_depth` removed members of the requested set, and the others do not separate the pair.
    is_truncated: bool = False
    # The test leaves out one site, whose dependence the other sites contradict.
    is_site_specific: bool = False
    # A family test's effect is that of a learned shape of x, which no moment test has.
    is_learned_shape: bool = False
    # No site holds the pair with its set, so the test can only show independence.
    is_cross_site: bool = False

    @property
    def net_z(self) -> float:
        """The z-score of the effect beyond the lack of fit."""
        return (abs(self.effect) - self.lack_of_fit) / self.error

    @property
    def upper(self) -> float:
        return min(float(abs(self.effect) + self.lack_of_fit + parameters.INDEPENDENT_Z * self.error), 1.0)


# These take a tuple of all fields, and are three times as fast as the constructors.
create_key: Callable[[tuple[Any, ...]], TestKey] = partial(tuple.__new__, TestKey)
create_test: Callable[[tuple[Any, ...]], Test] = partial(tuple.__new__, Test)


def compute_notable_effects(summary: Summary, x: Any, y: Any) -> Any:
    """Like `compute_notable_effect`, for arrays of variables."""
    return summary.notable_effects[x, y]


def compute_notable_effect(summary: Summary, x: int, y: int) -> float:
    """Return the partial correlation of an odds ratio of 1.3, or 0.05 if that is less."""
    return summary.notable_effects.item(x, y)


class Limits(NamedTuple):
    """A search's thresholds."""

    dependent_z: float
    min_effect: float
    max_undetected_effect: float


def judge_intervals(
    effect: Any, error: Any, noise_error: Any, misfit: Any, notable_effect: Any, limits: Limits | None = None
) -> Any:
    """Return the `Verdict` codes of numbers or arrays. Without `limits`, the defaults apply."""
    dependent_z, min_effect, max_undetected_effect = limits or Limits(
        parameters.DEPENDENT_Z, parameters.MIN_EFFECT, parameters.MAX_UNDETECTED_EFFECT
    )
    # A higher minimum than the default moves the null hypothesis, and leaves the margins around it.
    effect = np.maximum(np.abs(effect) - max(min_effect - parameters.MIN_EFFECT, 0), 0)
    small_effect = parameters.EXCUSED_SHARE * notable_effect
    min_effect = np.minimum(min(min_effect, parameters.MIN_EFFECT), small_effect)
    null_limit = np.maximum(min(parameters.INDEPENDENT_Z, dependent_z) * error, min_effect)
    is_dependent = effect - misfit > np.maximum(
        np.maximum(dependent_z * error, null_limit + parameters.NOISE_MARGIN * noise_error), 2 * min_effect
    )
    is_dependent &= effect - misfit - min(parameters.INDEPENDENT_Z, dependent_z) * error > min_effect
    is_null = (effect <= null_limit) | (effect <= np.minimum(null_limit + misfit, small_effect))
    is_precise = effect + misfit + parameters.INDEPENDENT_Z * error < max_undetected_effect
    otherwise = np.where(is_null & is_precise, Verdict.INDEPENDENT.value, Verdict.INCONCLUSIVE.value)
    return np.where(is_dependent, Verdict.DEPENDENT.value, otherwise)


def choose_test(older: Test, newer: Test) -> Test:
    """`newer` has the better model. It decides, unless it cannot see the effect that `older` shows."""
    if newer.verdict == Verdict.DEPENDENT or older.verdict == Verdict.UNTESTABLE:
        return newer
    if newer.is_learned_shape and older.key.regression is None and older.verdict == Verdict.INDEPENDENT:
        return newer
    # A family has no polynomials of its response.
    is_unmodelled = (
        older.is_nonlinear and older.verdict == Verdict.DEPENDENT and abs(older.effect) > NOTABLE_CORRELATION
    )
    is_wider = 3 * newer.error + newer.lack_of_fit > 3 * older.error + older.lack_of_fit
    is_compatible = (
        abs(abs(newer.effect) - abs(older.effect))
        < 2.5 * newer.error + newer.lack_of_fit + abs(newer.effect) / 3
    )
    if newer.verdict == Verdict.UNTESTABLE:
        return older
    if not is_unmodelled and not (is_wider and is_compatible):
        return newer
    # A dependence needs the better model to show at least half of it, and no bias of its size.
    is_confirmed = older.verdict != Verdict.DEPENDENT or (
        (2 * abs(newer.effect) > abs(older.effect) or newer.error > abs(older.effect))
        and (newer.verdict != Verdict.INDEPENDENT or abs(older.effect) < parameters.PARENT_Z * newer.error)
        and newer.lack_of_fit + parameters.INDEPENDENT_Z * older.error < abs(older.effect)
    )
    return older if is_confirmed else older._replace(verdict=Verdict.INCONCLUSIVE)
