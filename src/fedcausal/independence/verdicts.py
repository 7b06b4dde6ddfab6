"""Turns test records into verdicts under a search's thresholds."""

import math
from collections.abc import Callable
from statistics import NormalDist
from typing import Any, get_args

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.parameters import (
    MAX_EXCUSED_SHARE,
    NEGLIGIBLE_CORRELATION,
    NOTABLE_Z,
    OUTLIER_RATIO,
    POWER_LOSS_RATIO,
)
from fedcausal.independence.records import COMPONENT_NAMES, Records
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine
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


class VerdictRule:
    """Judges records. It also reads the unconditional moment test of each pair that it tests."""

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
        self._thresholds = thresholds
        comparison_count = max(variable_count * (variable_count - 1) // 2, 1) * len(COMPONENT_NAMES)
        # Rounding removes any difference between the platforms' logarithms.
        critical_z = round(-NormalDist().inv_cdf(max(thresholds.alpha / comparison_count, 1e-300)), 4)
        self.critical_z = max(critical_z, 1e-3)
        # For each pair's unconditional test: its standard error, and its effect if dependent, else infinity.
        self._pair_effects = np.zeros((variable_count, variable_count), np.float32)
        self._pair_errors = np.full((variable_count, variable_count), np.nan, np.float32)

    def run_tests(self, batch: TestBatch, replicates: NDArray[np.uint8] | None = None) -> TestOutcomes:
        return self._judge_records(batch, self.get_records(batch), replicates)

    def summarize_tests(self, batch: TestBatch, dictionary: Dictionary) -> list[TestSummary]:
        records = self.get_records(batch)
        outcomes = self._judge_records(batch, records)
        is_heterogeneous = (records["heterogeneity"] > 0.5) | (records["has_opposite_signs"] > 0)
        is_discounted = (records["misfit"] == records["effect"]) & (records["effect"] > 0)
        flags = {
            "borderline": self._find_borderline(records),
            "heterogeneous": (outcomes.verdict == Verdict.DEPENDENT) & is_heterogeneous | is_discounted,
            "site_specific": outcomes.site_specific,
        }
        log_p = list(map(_compute_log_p, compute_net_z_scores(records, self._thresholds.min_effect).tolist()))
        figures = np.array(
            [
                outcomes.effect,
                outcomes.effect_lower,
                outcomes.effect_upper,
                log_p,
                records["heterogeneity"],
            ]
        ).T.tolist()
        rows = zip(
            list_keys(batch, dictionary.names),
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

    def _find_dependent(self, records: Records) -> NDArray[np.bool_]:
        return compute_net_z_scores(records, self._thresholds.min_effect) > self.critical_z

    def _find_borderline(self, records: Records) -> NDArray[np.bool_]:
        """Return which tests another draw of the privacy noise could move across the threshold."""
        noise_error = records["standard_error"] * np.sqrt(records["noise_share"].clip(0, 1))
        excess = records["effect"] - records["misfit"] - self._thresholds.min_effect
        return np.abs(excess - self.critical_z * records["standard_error"]) < NOTABLE_Z * noise_error

    def _judge_records(
        self, batch: TestBatch, records: Records, replicates: NDArray[np.uint8] | None = None
    ) -> TestOutcomes:
        self._load_pairs(batch)
        figures, thresholds = np.empty((6, len(batch)), np.float32), self._thresholds
        flags = np.empty(len(batch), np.bool_), records["component"] // 2 > 0
        outcomes = TestOutcomes._make([np.empty(len(batch), np.uint8), *figures, *flags])
        _fill_outcomes(
            np.require(records, requirements=("C", "W")),
            *batch.get_columns()[:3],
            np.zeros(len(batch), np.uint8) if replicates is None else replicates,
            self._draw_keys,
            self._pair_effects,
            self._pair_errors,
            (self.critical_z, float(thresholds.min_effect), float(thresholds.max_undetected_effect)),
            outcomes,
        )
        return outcomes

    def _load_pairs(self, batch: TestBatch) -> None:
        variable_count = len(self._pair_errors)
        codes = batch.x.astype(np.intp) * variable_count + batch.y
        codes = np.sort(codes[np.isnan(self._pair_errors.take(codes))])
        if not len(codes):
            return
        codes = codes[np.diff(codes, prepend=-1) > 0]
        x, y = (indices.astype(np.int16) for indices in np.divmod(codes, variable_count))
        no_variables = np.empty((len(codes), 0), np.int16)
        records = self.get_records(TestBatch(x, y, no_variables, no_variables))
        self._pair_effects[x, y] = np.where(self._find_dependent(records), records["effect"], np.inf)
        self._pair_errors[x, y] = records["standard_error"]


def compute_net_z_scores(records: Records, min_effect: float) -> NDArray[np.float64]:
    """Return z-scores against the hypothesis that the effect is at most its misfit plus `min_effect`."""
    effects = records["effect"].astype(np.float64)
    excess = np.maximum(effects - records["misfit"] - min_effect, 0)
    return records["z_score"] * excess / np.maximum(effects, 1e-30)


@compile_kernel
def _fill_outcomes(
    records: Records,
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    replicates: NDArray[np.uint8],
    draw_keys: NDArray[np.int64],
    pair_effects: NDArray[np.float32],
    pair_errors: NDArray[np.float32],
    limits: tuple[float, float, float],
    outcomes: TestOutcomes,
) -> None:
    critical_z, min_effect, max_undetected_effect = limits
    for row in range(len(records)):
        record: Any = records[row]
        effect, error, z_score = np.float64(record.effect), np.float64(record.standard_error), record.z_score
        # The margin of the lower bound: exact for one cell, and conservative for more.
        unit = effect / z_score if z_score > NOTABLE_Z else error
        if replicates[row] and record.site_count:
            state = mix_key(np.uint64(2), replicates[row])
            state = mix_key(mix_key(state, draw_keys[x[row]]), draw_keys[y[row]])
            for column in range(z.shape[1]):
                state = state if z[row, column] == NO_VARIABLE else mix_key(state, draw_keys[z[row, column]])
            # To first order, resampling the sites adds the variance of their mean.
            share = min(record.heterogeneity / record.site_count, 1 / critical_z**2)
            effect = abs(effect + math.sqrt(unit * unit + share * effect * effect) * convert_to_normal(state))
        shrunk_effect = max(effect - critical_z * unit, 0.0)
        lower, upper = max(shrunk_effect - record.misfit, 0.0), effect + critical_z * error + record.misfit
        pair_effect, pair_error = pair_effects[x[row], y[row]], pair_errors[x[row], y[row]]
        has_lost_power = error > POWER_LOSS_RATIO * pair_error and effect + 2 * error > pair_effect
        # The bias bound may not pass off much of the pair's dependence as independence.
        excused = max(
            MAX_EXCUSED_SHARE * pair_effect if pair_effect < np.inf else 0.0, NEGLIGIBLE_CORRELATION
        )
        all_sites_lower = _bound_all_sites(record, critical_z)
        # The test is dependent with the site that was left out, and site-specific if others show little.
        is_left_out = all_sites_lower > min_effect
        limit = max(NOTABLE_Z * record.standard_error, OUTLIER_RATIO**2 * all_sites_lower)
        if record.site_count == 0:
            verdict, upper = Verdict.UNTESTABLE, 1.0
        elif record.misfit == record.effect > 0:
            # At most half of the sites show the effect. See `statistic.discount_minority`.
            verdict = Verdict.INCONCLUSIVE
        elif lower > min_effect:
            verdict = Verdict.DEPENDENT
        elif (
            has_lost_power
            or upper > max_undetected_effect + min_effect
            or shrunk_effect > excused + min_effect
            or (is_left_out and record.effect - record.misfit >= limit)
        ):
            verdict = Verdict.INCONCLUSIVE
        else:
            verdict = Verdict.INDEPENDENT
        outcomes.verdict[row], outcomes.effect[row], outcomes.bias[row] = verdict.value, effect, record.misfit
        outcomes.effect_lower[row], outcomes.effect_upper[row] = lower, min(upper, 1.0)
        outcomes.error[row] = error
        outcomes.noise_error[row] = error * math.sqrt(min(max(record.noise_share, 0.0), 1.0))
        outcomes.site_specific[row] = verdict == Verdict.INDEPENDENT and is_left_out


@compile_subroutine
def _bound_all_sites(record: Any, critical_z: float) -> float:
    """Return the lower bound of the effect with the site that was left out, or 0 if none was."""
    if record.all_sites_z_score == record.z_score:
        return 0.0
    return float(record.all_sites_effect * (1 - critical_z / max(record.all_sites_z_score, critical_z)))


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
