"""A cohort's piecewise constant baseline hazard, which the rounds of a fit estimate with the coefficients.

The family's exposure is the cumulative baseline hazard u(T), scaled to end at 1, so its residual
`event - fitted` is the martingale residual. Its *time terms* h are polynomials of u(T), or of the rank of a
tied time.

Adding `step * g(u)` to the log hazard has the score `event * g(u) - fitted * mean(g)`, where `mean` is over 0
to u. The mean of a polynomial is a polynomial of the same degree. So the site's sums over h determine the
scores and the information of the full likelihood. Where many records share a time, g is constant on the
interval of u that ends there, as in Breslow's rule, and the nearest polynomial replaces its mean.
See journal/baseline-hazard.md.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.polynomial import chebyshev

from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.newton_step import ScoreEquations
from fedcausal.protocol.family_queries import Family, Spline, Term

# Those of `ModelCohort.time_quantiles`.
TIME_PROBABILITIES = np.linspace(0, 1, 21)
_KNOT_VALUES = np.linspace(0, 1, 65)
# The time terms share one noise floor, so a fit adds degrees only while the highest ones have large steps.
_DEGREE_INCREMENT, _MAX_DEGREE = 2, 6
_MIN_Z_SCORE, _MIN_STEP = 3.0, 0.07
# Limits one round's change of the log hazard, at times with too few events to correct it.
_MAX_LOG_CHANGE = 2.0
_MIN_RISK_SHARE = 0.01
_FINE_MIDPOINTS = (np.arange(1024) + 0.5) / 1024
# More distinct times have ties that are too small to bias a ratio, and a site's grid does not resolve them.
MAX_TIED_COUNT = 100
# The most that the wave of `_list_probes` extends to each side of a time, as a share of the follow-up.
_MAX_WAVE_WIDTH = 1 / 48
# Likewise, how far before a tied time the cumulative hazard rises. It allows for the error of that time.
_MAX_STEP_WIDTH = 1 / 160
# Of the longest interval between regularly spaced times to the shortest.
_MAX_GAP_RATIO = 1.5
# The first tied time has a rank of its own from this share of the cumulative hazard at the second.
_MIN_FIRST_RATIO = 0.1
# Of the cumulative hazard, which ends at 1. It covers several of `_FINE_MIDPOINTS`.
_MIN_RANK_HAZARD = 0.004
# Of an interval's hazard. The rest keeps the cumulative hazard strictly ascending at its tied time.
_MAX_UNTIED_SHARE = 0.98


class Baseline(msgspec.Struct, frozen=True):
    # The times at which the cumulative hazard reaches equal steps from 0 to 1.
    knots: tuple[float, ...]
    # The time terms of higher degrees are 0, so a site omits them.
    degree: int = _DEGREE_INCREMENT
    # Ascending. All records up to the first of these times are tied. If there are more, only
    # `untied_share` lies between them. Otherwise the later times are continuous. Unset before code version 5.
    tied_times: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    # The share of the hazard that lies between the tied times. Unset if it is 0.
    untied_share: float | msgspec.UnsetType = msgspec.UNSET
    # Set in the first Newton round only, whose last time terms are those of `_list_probes`: the ascending
    # times that many records share. They are tied if the events share them too.
    shared_times: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    # With `shared_times`: the share of the records that end at the first tied time, or 0 if none was found.
    first_share: float | msgspec.UnsetType = msgspec.UNSET

    @property
    def first_value(self) -> float:
        """The cumulative hazard of the first tied time. It gives an event at time 0 a positive exposure."""
        return float(np.interp(self.tied_times[0], self.knots, _KNOT_VALUES)) if self.tied_times else 0.0


def build_constant_baseline(end: float) -> Baseline:
    return Baseline(_round_knots(end * _KNOT_VALUES))


def build_first_baseline(end: float, first_time: float, shared_times: Array, first_share: float) -> Baseline:
    """`first_time` is that of `ModelCohort`."""
    times = shared_times[(shared_times > 2 * first_time) & (shared_times < end * (1 - 0.5 / MAX_TIED_COUNT))]
    return replace(
        build_constant_baseline(end),
        tied_times=(first_time,),
        shared_times=_round_knots(times),
        first_share=round(first_share, 6),
    )


def list_time_terms(time_name: str, baseline: Baseline) -> list[Term]:
    knots, cumulative_hazards = _list_spline_knots(baseline)
    values = np.zeros((_MAX_DEGREE, len(knots)))
    values[: baseline.degree] += _evaluate_terms(baseline, cumulative_hazards).T[1:].round(6)
    splines = [Spline(time_name, knots, tuple(row)) for row in values.tolist()]
    if baseline.shared_times is not msgspec.UNSET:
        probes = _list_probes(time_name, baseline)
        splines[-len(probes) :] = probes
    return [(spline,) for spline in splines]


def _list_spline_knots(baseline: Baseline) -> tuple[tuple[float, ...], Array]:
    """Return the times and their cumulative hazards. A spline is constant before its first knot."""
    if not baseline.tied_times:
        return baseline.knots, _KNOT_VALUES
    first, ties = baseline.tied_times[0], np.array(baseline.tied_times)
    if len(ties) == 1:
        knots = (first, *(knot for knot in baseline.knots if knot > first))
        return knots, np.interp(knots, baseline.knots, _KNOT_VALUES).round(9)
    # A record that is censored between two tied times was last at risk at the earlier one.
    widths = np.minimum(0.6 * np.diff(ties), _MAX_STEP_WIDTH * ties[-1])
    steps = np.column_stack([ties[1:] - widths, ties[1:] - widths / 2]).ravel()
    starts, ends = _list_tied_intervals(baseline)
    values = np.append(np.column_stack([starts, ends]).ravel()[1:], ends[-1]).round(9)
    return (first, *_round_knots(steps), baseline.tied_times[-1]), values


def _list_tied_intervals(baseline: Baseline) -> tuple[Array, Array]:
    """Return the cumulative hazard just before each tied time, and at it.

    At a regular spacing, each interval has the same `untied_share`. Otherwise the untied hazard is constant.
    """
    times, share = baseline.tied_times or (), baseline.untied_share or 0.0
    ends = np.interp(times, baseline.knots, _KNOT_VALUES)
    untied_hazards = share * np.diff(ends)
    if share and not is_regular_spacing(times[1:]):
        rate = share * (1 - ends[0]) / (times[-1] - times[0])
        untied_hazards = np.minimum(rate * np.diff(times), _MAX_UNTIED_SHARE * np.diff(ends))
    return np.append(0.0, ends[:-1] + untied_hazards), ends


def is_regular_spacing(times: Sequence[float]) -> bool:
    """`times` are ascending and positive. The last is the end of the follow-up, which can come early."""
    gaps = np.diff([0.0, *times])
    return bool(gaps.max() < _MAX_GAP_RATIO * gaps[:-1].min())


def _list_probes(time_name: str, baseline: Baseline) -> list[Spline]:
    """Return the terms for `tied_times.py`: the wave of any shared times, and the first time's indicator."""
    assert baseline.tied_times
    first_time = baseline.tied_times[0]
    indicator = Spline(time_name, (first_time, 1.001 * first_time), (1.0, 0.0))
    return [Spline(time_name, *build_wave(baseline)), indicator] if baseline.shared_times else [indicator]


def build_wave(baseline: Baseline) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """Return the knots and values of a spline that is 1 at the shared times, and -1 between them.

    It is 0 at the first tied time, and 1 at the end, which can be a shared time too.
    """
    assert baseline.tied_times and baseline.shared_times
    first_time, end = baseline.tied_times[0], baseline.knots[-1]
    peaks = np.array([first_time, *baseline.shared_times, end])
    widths = np.minimum(0.45 * np.diff(peaks), _MAX_WAVE_WIDTH * end)
    # The peaks are flat, so that the error of a shared time does not count its events as untied.
    tops = np.minimum(0.4 * widths, _MAX_STEP_WIDTH / 2 * end)
    starts, stops = peaks[:-1], peaks[1:]
    knots = np.column_stack([starts + tops, starts + widths, stops - widths, stops - tops]).ravel()
    values = (1.0, -1.0, -1.0, 1.0) * len(widths)
    return (first_time, *_round_knots(knots[1:]), end), (0.0, *values[1:], 1.0)


def tie_times(baseline: Baseline, untied_share: float) -> Baseline:
    """Tie the baseline's shared times."""
    assert baseline.tied_times and baseline.shared_times
    tied_times = (baseline.tied_times[0], *baseline.shared_times, baseline.knots[-1])
    return _limit_degree(
        replace(baseline, tied_times=tied_times, untied_share=round(untied_share, 3) or msgspec.UNSET)
    )


def raise_first_hazard(baseline: Baseline, first_value: float) -> Baseline:
    """Return the constant `baseline` with about this cumulative hazard at its first tied time."""
    is_first = max(baseline.first_value, _FINE_MIDPOINTS[1]) > _FINE_MIDPOINTS
    ratio = first_value / (1 - first_value) * (~is_first).sum() / is_first.sum()
    return _scale_hazard(baseline, np.where(is_first, max(ratio, 1.0), 1.0), baseline.degree)


def apply_baseline(family: Family, baseline: Baseline) -> Family:
    """Return `family` with the exposure and the time terms of `baseline`."""
    assert family.exposure
    name, terms = family.exposure.variable, list(family.terms)
    for index, term in zip(family.time_term_indices, list_time_terms(name, baseline), strict=True):
        terms[index - 1] = term
    knots, cumulative_hazards = _list_spline_knots(baseline)
    exposure = Spline(name, knots, tuple(cumulative_hazards.tolist()))
    return replace(family, terms=tuple(terms), exposure=exposure)


def choose_degree(degree: int, steps: Array, variances: Array) -> int:
    """Return the next round's degree, from the pooled Newton steps of the time terms."""
    is_large = steps**2 > np.maximum(_MIN_Z_SCORE**2 * variances, _MIN_STEP**2)
    return min(
        degree + _DEGREE_INCREMENT * bool(is_large[max(degree - _DEGREE_INCREMENT, 0) : degree].any()),
        _MAX_DEGREE,
    )


def update_baseline(
    baseline: Baseline, time_quantiles: Sequence[float], step: Array, degree: int
) -> Baseline:
    """Add the Newton `step` of the time terms to the log hazard. `degree` is that of the result."""
    weights = step[: baseline.degree] @ _build_directions(baseline, time_quantiles)[1:]
    changes = _evaluate_terms(baseline, _move_to_ties(baseline, _FINE_MIDPOINTS)) @ weights
    return _scale_hazard(baseline, np.exp(changes.clip(-_MAX_LOG_CHANGE, _MAX_LOG_CHANGE)), degree)


def _scale_hazard(baseline: Baseline, factors: Array, degree: int) -> Baseline:
    """Multiply the hazard by `factors`, one for each of `_FINE_MIDPOINTS`."""
    new_values, old_values = (
        np.append(0, np.cumsum(factors)) / factors.sum(),
        np.linspace(0, 1, len(factors) + 1),
    )
    knots = np.interp(np.interp(_KNOT_VALUES, new_values, old_values), _KNOT_VALUES, baseline.knots)
    if baseline.tied_times:
        # The hazard can jump at the first tied time. The earlier knots, which no spline has, continue the
        # next interval backward, so that interpolation gives that time its value.
        time, value = baseline.tied_times[0], np.interp(baseline.first_value, old_values, new_values)
        index = int(np.searchsorted(_KNOT_VALUES, value + 1e-3).clip(1, len(knots) - 1))
        slope = (knots[index] - time) / (_KNOT_VALUES[index] - value)
        knots[:index] = time + slope * (_KNOT_VALUES[:index] - value)
    return _limit_degree(Baseline(_round_knots(knots), degree, baseline.tied_times, baseline.untied_share))


def _limit_degree(baseline: Baseline) -> Baseline:
    """A polynomial on n ranks has at most the degree n - 1. Ranks with almost no hazard do not count."""
    if len(baseline.tied_times or ()) < 2:
        return baseline
    count = int(np.sum(np.diff(_list_ranked_hazards(baseline), prepend=0.0) > _MIN_RANK_HAZARD))
    return replace(baseline, degree=min(max(baseline.degree, _DEGREE_INCREMENT), max(count - 1, 0)))


def _list_ranked_hazards(baseline: Baseline) -> Array:
    """Return the cumulative hazard at each tied time that has a rank of its own.

    The first time is tied even without events, and all records are at risk there. With a rank of its own,
    its hazard would have to rise for that of the later times to fall.
    """
    _, ends = _list_tied_intervals(baseline)
    return ends[1:] if ends[0] < _MIN_FIRST_RATIO * ends[1] else ends


def convert_equations(
    equations: ScoreEquations, time_indices: list[int], baseline: Baseline, time_quantiles: Sequence[float]
) -> ScoreEquations:
    """Replace the sums over the time terms by those of the likelihood in the baseline's directions."""
    degree, size = baseline.degree, len(equations.scores)
    indices, directions = [0, *time_indices[:degree]], _build_directions(baseline, time_quantiles)
    # The axes are the value of u and the direction. A record's fitted value, and so its weight, grows with u.
    tied_values = _move_to_ties(baseline, _FINE_MIDPOINTS)
    terms, roots = _evaluate_terms(baseline, tied_values), np.sqrt(tied_values)[:, None]
    direction_values = terms @ directions.T
    # The rows express each direction, and its mean, in the site's terms.
    values: Array = np.eye(size)
    means = values.copy()
    values[np.ix_(indices, indices)] = directions
    means[np.ix_(indices, indices)] = np.linalg.lstsq(
        roots * terms, roots * _average_from_zero(direction_values, tied_values)
    )[0].T
    differences: Array = np.subtract(values, means)
    scores = values @ equations.scores + differences @ equations.information[0]
    score_variances = _propagate_variances(values, equations.score_variances)
    score_variances += _propagate_variances(differences, equations.information_variances[0])
    information = means @ equations.information @ means.T
    variances = _propagate_variances(means, _propagate_variances(means, equations.information_variances).T)

    # Among the time terms, the information is the mean of the product, and not the product of the means.
    first, second = np.triu_indices(len(indices))
    rows, columns, is_inner = np.take(indices, first), np.take(indices, second), first > 0
    mean_products = _average_from_zero(direction_values[:, first] * direction_values[:, second], tied_values)
    products = terms[:, first] * terms[:, second]
    weights = np.asarray(
        np.linalg.lstsq(roots * products, roots * mean_products[:, is_inner], 1e-9)[0].T, np.float64
    )
    for matrix, entries in (
        (information, weights @ equations.information[rows, columns]),
        (variances, _propagate_variances(weights, equations.information_variances[rows, columns])),
    ):
        matrix[rows[is_inner], columns[is_inner]] = matrix[columns[is_inner], rows[is_inner]] = entries
    scales = equations.scales.copy()
    scales[time_indices], scales[indices] = 0, scales[0]
    return equations._replace(
        scores=scores,
        score_variances=score_variances,
        information=information,
        information_variances=variances,
        scales=scales,
    )


def _move_to_ties(baseline: Baseline, cumulative_hazards: Array) -> Array:
    """Replace each value that lies in the interval of a tied time by the end of that interval."""
    starts, ends = _list_tied_intervals(baseline)
    indices = np.searchsorted(ends, cumulative_hazards)
    is_tied = cumulative_hazards >= np.append(starts[: len(ends)], np.inf)[indices]
    return np.where(is_tied, np.append(ends, 0.0)[indices], cumulative_hazards)


def _average_from_zero(values: Array, ends: Array) -> Array:
    """Return the mean of each column of `values`, whose rows are `_FINE_MIDPOINTS`, from 0 to each end."""
    count = len(values)
    rows = (count * ends).astype(np.intp).clip(0, count - 1)
    sums = values.cumsum(axis=0)[rows] - (rows + 1 - count * ends)[:, None] * values[rows]
    return np.asarray(sums / (count * ends)[:, None])


def _build_directions(baseline: Baseline, time_quantiles: Sequence[float]) -> Array:
    """Return polynomials of u that are orthonormal over the expected events, as weights of the terms."""
    times = np.interp(_FINE_MIDPOINTS, _KNOT_VALUES, baseline.knots)
    weights = np.interp(times, time_quantiles, 1 - TIME_PROBABILITIES).clip(_MIN_RISK_SHARE)
    terms = _evaluate_terms(baseline, _move_to_ties(baseline, _FINE_MIDPOINTS))
    return np.linalg.inv(np.linalg.cholesky(terms.T * (weights / weights.sum()) @ terms))


def _evaluate_terms(baseline: Baseline, cumulative_hazards: Array) -> Array:
    """Append an axis of Chebyshev polynomials, from degree 0. They have the least magnitude, and so noise."""
    # In the round with probes, the site's terms are still those of continuous times.
    if len(baseline.tied_times or ()) < 2 or baseline.shared_times:
        positions = (cumulative_hazards - baseline.first_value) / (1 - baseline.first_value)
    else:
        # A time without events stays a whole rank from its neighbors, so that its hazard can fall to 0.
        ends = _list_ranked_hazards(baseline)
        positions = np.interp(cumulative_hazards, ends, np.linspace(0, 1, len(ends)))
    return np.asarray(chebyshev.chebvander(2 * positions - 1, baseline.degree), np.float64)


def _propagate_variances(weights: Array, variances: Array) -> Array:
    """Return the variances of `weights @ values`. One that reads an unreleased value is infinite."""
    is_unknown = (np.abs(weights) > 1e-9) @ np.isinf(variances)
    return np.where(is_unknown, np.inf, weights**2 @ np.where(np.isinf(variances), 0.0, variances))


def _round_knots(knots: Array) -> tuple[float, ...]:
    return tuple(float(f"{knot:.10g}") for knot in knots.tolist())
