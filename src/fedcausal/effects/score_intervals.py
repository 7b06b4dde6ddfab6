"""Intervals for an effect that is a curved function of a covariance, by inversion of its score test.

A cohort's covariance is unbiased and nearly normal, but its log odds ratio is neither, and the variance of
that depends on the noise. So each hypothesized effect is judged by the covariances and variances that it
predicts, as in Cornfield's interval. No weight then depends on a site's own noise, and an interval is
unbounded if an empty cell cannot be rejected. See journal/score-intervals.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.meta_analysis import (
    Array,
    Estimates,
    Intervals,
    combine_sites,
    estimate_between_variance,
    pool_cohorts,
)
from fedcausal.effects.moments import MIN_SIGNAL_TO_NOISE

# The estimate keeps this share of a margin from an infinite effect: about half a standard error of a cell.
_CONTINUITY_CORRECTION = 0.25
# A root's tolerance, as a share of the margin there.
_TOLERANCE = 0.002
_MAX_ITERATION_COUNT = 60


class EffectCurve(NamedTuple):
    # Maps hypothesized effects, with the cohort as the last axis, to the estimates that one Newton step from
    # them gives. The variances are those under the hypothesis.
    linearize: Callable[[Array], Estimates]
    # An effect of this magnitude predicts the same covariances as an infinite one.
    limit: float


def compute_score_intervals(curve: EffectCurve, site_indices: NDArray[np.intp]) -> Intervals:
    """`site_indices` has each cohort's site. At least one cohort must have a finite variance."""
    sites = pool_cohorts(curve.linearize(np.zeros(len(site_indices))), site_indices)[0]
    site_positions = np.minimum(np.searchsorted(sites, site_indices), len(sites) - 1)

    def linearize_sites(effects: Array) -> Estimates:
        return pool_cohorts(curve.linearize(effects[..., site_positions]), site_indices)[1]

    def invert_site_tests(compute_margins: Callable[[Estimates], Array]) -> Array:
        def test_sites(effects: Array) -> tuple[Array, Array]:
            estimates = linearize_sites(effects)
            return estimates.values - effects, compute_margins(estimates)

        return invert_tests(test_sites, len(sites), curve.limit)

    # A tangent is wrong far from where it touches, so no site is linearized at an effect that it rules out.
    _, lowest, highest = invert_site_tests(lambda estimates: estimates.compute_margins(MIN_SIGNAL_TO_NOISE))

    def linearize_near(effects: Array) -> Estimates:
        return linearize_sites(effects.clip(lowest, highest))

    def invert_combined_test(max_between_variance: float) -> Array:
        def test_mean(effects: Array) -> tuple[Array, Array]:
            estimates = linearize_near(effects)
            rows = map(Estimates._make, zip(*estimates, strict=True))
            between_variances = estimate_between_variance(*estimates[:2], max_between_variance).tolist()
            results = np.array([item[:2] for item in map(combine_sites, rows, between_variances)])
            return results[:, :1] - effects, results[:, 1:]

        return invert_tests(test_mean, 1, curve.limit)[:, 0]

    # Where the curves are flat, any scatter of the covariances would pass for a huge variance between sites.
    common_effect = invert_combined_test(0.0)[:1]
    combined = invert_combined_test(estimate_between_variance(*linearize_near(common_effect)[:2]))
    _, margin, prediction_margin = combine_sites(linearize_near(combined[:1]))
    prediction = None
    if prediction_margin is not None:
        prediction = combined + (prediction_margin - margin) * np.array([0, -1, 1])
    return Intervals(sites, invert_site_tests(Estimates.compute_margins).T, combined, prediction)


def invert_tests(run_tests: Callable[[Array], tuple[Array, Array]], test_count: int, limit: float) -> Array:
    """Return rows of estimates, lower bounds and upper bounds. A bound beyond `limit` is infinite.

    `run_tests` maps hypotheses, of shape (any, test_count), to Newton steps and their margins. A hypothesis
    is rejected if its step exceeds the margin.
    """
    steps, margins = run_tests(np.outer([-limit, 0, limit], np.ones(test_count)))
    low_scores, null_scores, high_scores = steps / margins
    # Noise can make a cell negative, which rejects every effect. It then counts as empty.
    excess = np.minimum(low_scores, 0) + np.maximum(high_scores, 0)
    min_scores = np.minimum(high_scores + _CONTINUITY_CORRECTION, (high_scores + null_scores) / 2)
    max_scores = np.maximum(low_scores - _CONTINUITY_CORRECTION, (low_scores + null_scores) / 2)
    targets = np.array([np.clip(0, min_scores, max_scores), excess + 1, excess - 1])
    is_infinite = np.array([np.zeros(test_count, bool), low_scores <= targets[1], high_scores >= targets[2]])

    def compute_residuals(effects: Array) -> tuple[Array, Array]:
        steps, margins = run_tests(effects)
        return np.where(is_infinite, 0.0, steps - targets * margins), _TOLERANCE * np.minimum(margins, 1)

    roots = find_roots(compute_residuals, np.zeros_like(targets), limit)
    return np.where(is_infinite, [[0.0], [-np.inf], [np.inf]], roots)


def find_roots(
    compute_steps: Callable[[Array], tuple[Array, Array | float]], starts: Array, radius: Array | float
) -> Array:
    """Follow the Newton steps of `compute_steps` until each is within the tolerance that it also returns.

    The roots must lie within `radius` of `starts`. Bisection replaces a step that leaves the bracket or
    shrinks too slowly.
    """
    roots, lower, upper = starts, starts - radius, starts + radius
    last_lengths = np.full(starts.shape, np.inf)
    for _ in range(_MAX_ITERATION_COUNT):
        steps, tolerances = compute_steps(roots)
        lengths = np.abs(steps)
        if (is_converged := np.minimum(lengths, upper - lower) <= tolerances).all():
            break
        lower, upper = np.where(steps > 0, roots, lower), np.where(steps > 0, upper, roots)
        is_newton = lengths < 0.75 * np.minimum(upper - lower, last_lengths)
        roots = np.where(is_converged, roots, np.where(is_newton, roots + steps, (lower + upper) / 2))
        last_lengths = np.where(is_newton, lengths, np.inf)
    return roots
