"""Turns test records into verdicts under a search's thresholds. One rule serves moment and family tests."""

import math
from collections.abc import Callable
from statistics import NormalDist
from typing import Any, get_args

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Limits, judge_intervals
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import NOTABLE_Z
from fedcausal.independence.records import (
    CANNOT_CONFIRM,
    CANNOT_SEPARATE,
    COMPONENT_NAMES,
    IS_CROSS_SITE,
    Records,
    compute_errors,
)
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.randomness import assign_draw_keys, convert_to_normal, mix_key
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import TestSummary, VerdictName
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch, TestOutcomes, Verdict

# Indexed by `Verdict`.
VERDICT_NAMES: tuple[VerdictName, ...] = get_args(VerdictName)

# Beyond this z-score, `math.erfc` would soon underflow, and the asymptotic series is exact to six digits.
_MAX_EXACT_TAIL_Z = 30.0
# Of the mean square of the sites' effects: the least part that their mean is taken to have.
_MIN_MEAN_SHARE = 0.1
# Of `min_effect`. The excess survives the rounding of a summary's figures.
_MIN_LOWER_RATIO = 1.01


def compute_limits(thresholds: Thresholds, variable_count: int) -> Limits:
    """`alpha` is divided among all pairs' statistics, but among no fewer than give DEPENDENT_Z by default."""
    normal, pair_count = NormalDist(), variable_count * (variable_count - 1) // 2
    default_tail = min(
        normal.cdf(-parameters.DEPENDENT_Z), Thresholds().alpha / (len(COMPONENT_NAMES) * max(pair_count, 1))
    )
    tail = max(default_tail * thresholds.alpha / Thresholds().alpha, 1e-300)
    # Rounding removes any difference between the platforms' logarithms.
    return Limits(round(-normal.inv_cdf(tail), 4), thresholds.min_effect, thresholds.max_undetected_effect)


class VerdictRule:
    def __init__(
        self,
        variable_count: int,
        get_records: Callable[[TestBatch], Records],
        thresholds: Thresholds,
        is_usable: NDArray[np.bool_] | None = None,
    ) -> None:
        """`is_usable` marks the variables with data, by default all. Only replicates depend on it."""
        self._draw_keys = assign_draw_keys(
            np.ones(variable_count, np.bool_) if is_usable is None else is_usable
        )
        self.get_records = get_records
        self.limits = compute_limits(thresholds, variable_count)

    def run_tests(self, batch: TestBatch, replicates: NDArray[np.uint8] | None = None) -> TestOutcomes:
        """In a replicate above 0, each effect gets a draw of its error."""
        return self.judge_replicates(batch, self.get_records(batch), replicates)

    def judge_replicates(
        self, batch: TestBatch, records: Records, replicates: NDArray[np.uint8] | None
    ) -> TestOutcomes:
        """Like `run_tests`, with the `records` of `batch`. It is thread-safe."""
        if replicates is None or not replicates.any():
            return self.judge_records(records)
        draws = _draw_errors(*batch.get_columns()[:3], replicates, self._draw_keys)
        return self.judge_records(records, draws * compute_errors(records))

    def judge_records(self, records: Records, shifts: Floats | float = 0.0) -> TestOutcomes:
        """Judge the effects of `records` plus `shifts`."""
        is_testable, errors = records["site_count"] > 0, compute_errors(records)
        effects = np.abs(records["effect"].astype(np.float64) + shifts) * is_testable
        noise_errors = errors * np.sqrt(records["noise_share"].clip(0, 1))
        misfits = records["misfit"].astype(np.float64) + records["path_misfit"]
        verdicts = judge_intervals(
            effects, errors, noise_errors, misfits, records["notable_effect"], self.limits
        )
        margins = misfits + parameters.INDEPENDENT_Z * errors
        lowers, uppers = np.maximum(effects - margins, 0), np.minimum(effects + margins, 1)
        limitations = np.select(
            [verdicts == Verdict.DEPENDENT, verdicts == Verdict.INDEPENDENT],
            [CANNOT_CONFIRM, CANNOT_SEPARATE],
        )
        verdicts[records["limitations"] & limitations > 0] = Verdict.INCONCLUSIVE
        # Effects of both signs cancel in their mean.
        is_sign_free = records["sign_free_effect"] > 0
        verdicts[is_sign_free] = Verdict.INCONCLUSIVE
        verdicts[records["sign_free_effect"] > self.limits.min_effect] = Verdict.DEPENDENT
        verdicts[~is_testable], uppers[~is_testable] = Verdict.UNTESTABLE, 1
        z_scores = records["all_sites_z_score"]
        outlier_lowers = records["all_sites_effect"] * (1 - self.limits.dependent_z / np.maximum(z_scores, 1))
        is_left_out = (z_scores != records["z_score"]) & (outlier_lowers > self.limits.min_effect)
        figures = np.array([effects, lowers, uppers, records["misfit"], errors, noise_errors], np.float32)
        flags = is_left_out & (verdicts == Verdict.INDEPENDENT), records["component"] // 2 > 0
        return TestOutcomes._make([verdicts.astype(np.uint8), *figures, *flags])

    def find_borderline(self, records: Records) -> NDArray[np.bool_]:
        """Return which tests another draw of the privacy noise could make dependent, or no longer so."""
        outcomes = self.judge_records(records)
        is_dependent, shifts = outcomes.verdict == Verdict.DEPENDENT, NOTABLE_Z * outcomes.noise_error
        shifted = self.judge_records(
            records, np.where(is_dependent, -np.minimum(shifts, outcomes.effect), shifts)
        )
        return np.not_equal(is_dependent, shifted.verdict == Verdict.DEPENDENT)

    def _widen_for_sites(
        self, records: Records, outcomes: TestOutcomes, is_widened: NDArray[np.bool_]
    ) -> tuple[Floats, Floats]:
        """Return intervals that also count the variance between sites, which a moment test's error omits.

        The verdict is about the sites that answered, so the lower bound stays above `min_effect`.
        """
        shares = records["heterogeneity"].astype(np.float64)
        # A sign-free effect is the root mean square over the sites, and a common one is their mean.
        mean_shares = np.where(records["component"] % 2, 1.0, np.maximum(1 - shares, _MIN_MEAN_SHARE))
        variances = shares / mean_shares * outcomes.effect**2 / np.maximum(records["site_count"] - 1.0, 1)
        errors = compute_errors(records)
        extensions = parameters.INDEPENDENT_Z * (np.sqrt(errors**2 + variances * is_widened) - errors)
        floors = np.minimum(outcomes.effect_lower, _MIN_LOWER_RATIO * self.limits.min_effect)
        return np.maximum(outcomes.effect_lower - extensions, floors), np.minimum(
            outcomes.effect_upper + extensions, 1
        )

    def summarize_tests(self, batch: TestBatch, dictionary: Dictionary) -> list[TestSummary]:
        records = self.get_records(batch)
        outcomes = self.judge_records(records)
        is_heterogeneous = (records["heterogeneity"] > 0.5) | (records["has_opposite_signs"] > 0)
        is_discounted = (records["misfit"] == records["effect"]) & (records["effect"] > 0)
        flags = {
            "borderline": self.find_borderline(records),
            "cross_site": records["limitations"] & IS_CROSS_SITE > 0,
            "heterogeneous": (outcomes.verdict == Verdict.DEPENDENT) & is_heterogeneous | is_discounted,
            "site_specific": outcomes.site_specific,
        }
        log_p = list(map(_compute_log_p, compute_net_z_scores(records, self.limits.min_effect).tolist()))
        keys = list_keys(batch, dictionary.names)
        is_widened = np.array([key.method == "moment" for key in keys], bool)
        bounds = self._widen_for_sites(
            records, outcomes, is_widened & (outcomes.verdict == Verdict.DEPENDENT)
        )
        figures = np.array([outcomes.effect, *bounds, log_p, records["heterogeneity"]]).T.tolist()
        rows = zip(
            keys,
            outcomes.verdict.tolist(),
            figures,
            records["record_count"].round().tolist(),
            records["site_count"].tolist(),
            np.array(list(flags.values())).T.tolist(),
            strict=True,
        )
        summaries = []
        for key, verdict, values, record_count, site_count, is_set in rows:
            effect, lower, upper, log_p_value, heterogeneity = map(_round_figure, values)
            summaries.append(
                TestSummary(
                    key,
                    verdict=VERDICT_NAMES[verdict],
                    effect=effect,
                    effect_lower=lower,
                    effect_upper=upper,
                    log_p=log_p_value,
                    record_count=record_count,
                    site_count=site_count,
                    heterogeneity=heterogeneity,
                    flags=tuple(name for name, value in zip(flags, is_set, strict=True) if value),
                )
            )
        return summaries


def compute_net_z_scores(records: Records, min_effect: float) -> Floats:
    """Return z-scores against the hypothesis that the effect is at most its misfit plus `min_effect`."""
    effects = records["effect"].astype(np.float64)
    excess = np.maximum(effects - records["misfit"] - records["path_misfit"] - min_effect, 0)
    return records["z_score"] * excess / np.maximum(effects, 1e-30)


@compile_kernel
def _draw_errors(
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    replicates: NDArray[np.uint8],
    draw_keys: NDArray[np.int64],
) -> Floats:
    """Return a standard normal function of each test's variables and its replicate, or 0 for replicate 0."""
    draws = np.zeros(len(x))
    for row in range(len(x)):
        if replicates[row]:
            state: Any = mix_key(np.uint64(2), replicates[row])
            state = mix_key(mix_key(state, draw_keys[x[row]]), draw_keys[y[row]])
            for column in range(z.shape[1]):
                state = state if z[row, column] == NO_VARIABLE else mix_key(state, draw_keys[z[row, column]])
            draws[row] = convert_to_normal(state)
    return draws


def _compute_log_p(z_score: float) -> float:
    """Return the logarithm of the normal tail, multiplied by the number of statistics that a test has."""
    if z_score < _MAX_EXACT_TAIL_Z:
        log_tail = math.log(math.erfc(z_score / math.sqrt(2)) / 2)
    else:
        log_tail = -z_score * z_score / 2 - math.log(z_score * math.sqrt(2 * math.pi)) - z_score**-2
    return min(log_tail + math.log(len(COMPONENT_NAMES)), 0.0)


def _round_figure(value: float) -> float:
    """Keep six significant digits, which also removes differences between the platforms' logarithms."""
    return float(f"{value:.6g}")
