"""Turns test records into verdicts under a search's thresholds."""

import math
from collections.abc import Callable
from statistics import NormalDist
from typing import get_args

import numpy as np
from numpy.typing import NDArray
from scipy.special import log_ndtr

from fedcausal.citest.records import COMPONENT_NAMES, Records
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import TestSummary, VerdictName
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import TestBatch, TestOutcomes, Verdict

# Indexed by `Verdict`.
_VERDICT_NAMES: tuple[VerdictName, ...] = get_args(VerdictName)

# A test has lost power if its standard error is this many times that of the pair's unconditional test.
_POWER_LOSS_RATIO = 2.0
# Misfit can account for this effect, or for this share of the pair's unconditional effect if that is more.
_MAX_EXCUSED_EFFECT = 0.01
_MAX_EXCUSED_SHARE = 0.2
_MIN_FLAGGED_HETEROGENEITY = 0.5
# A verdict is borderline if noise of this many standard deviations would change it.
_BORDERLINE_Z = 3.0
# A site-specific effect is, at the other sites, within this z-score or under this share of its size.
_NOTABLE_Z, _MAX_SHARE_ELSEWHERE = 3.0, 0.25


class ThresholdTester:
    """A `Tester` over records. It also reads the unconditional moment test of each pair that it tests."""

    def __init__(
        self,
        site_variables: NDArray[np.bool_],
        get_records: Callable[[TestBatch], Records],
        thresholds: Thresholds,
    ) -> None:
        self.site_variables = site_variables
        self._get_records = get_records
        self._thresholds = thresholds
        variable_count = site_variables.shape[1]
        comparison_count = max(variable_count * (variable_count - 1) // 2, 1) * len(COMPONENT_NAMES)
        # Rounding removes any difference between the platforms' logarithms.
        self.critical_z = round(-NormalDist().inv_cdf(max(thresholds.alpha / comparison_count, 1e-300)), 4)
        # For each pair's unconditional test: its standard error, and its effect if dependent, else infinity.
        self._pair_effects = np.zeros((variable_count, variable_count), np.float32)
        self._pair_errors = np.full((variable_count, variable_count), np.nan, np.float32)

    def run_tests(self, batch: TestBatch) -> TestOutcomes:
        return self._judge_records(batch, self._get_records(batch))

    def summarize_tests(self, batch: TestBatch, dictionary: Dictionary) -> list[TestSummary]:
        records = self._get_records(batch)
        outcomes = self._judge_records(batch, records)
        log_p = np.minimum(
            log_ndtr(-records["z_score"].astype(np.float64)) + math.log(len(COMPONENT_NAMES)), 0.0
        )
        flags = self._find_flags(records, outcomes)
        return [
            TestSummary(
                key,
                verdict=_VERDICT_NAMES[outcomes.verdict[row]],
                effect=_round_figure(outcomes.effect[row]),
                effect_lower=_round_figure(outcomes.effect_lower[row]),
                effect_upper=_round_figure(outcomes.effect_upper[row]),
                log_p=_round_figure(log_p[row]),
                record_count=float(round(float(records["record_count"][row]))),
                site_count=int(records["site_count"][row]),
                heterogeneity=_round_figure(records["heterogeneity"][row]),
                flags=tuple(name for name, is_set in flags.items() if is_set[row]),
            )
            for row, key in enumerate(list_keys(batch, dictionary.names))
        ]

    def _judge_records(self, batch: TestBatch, records: Records) -> TestOutcomes:
        effect, standard_error = records["effect"].copy(), records["standard_error"]
        lower = self._compute_lower_bounds(records)
        upper = np.minimum(effect + np.float32(self.critical_z) * standard_error, np.float32(1))
        is_dependent = lower > self._thresholds.min_effect
        is_untestable = records["site_count"] == 0
        upper[is_untestable] = 1
        self._load_pairs(batch)
        has_lost_power = (standard_error > _POWER_LOSS_RATIO * self._pair_errors[batch.x, batch.y]) & (
            effect + 2 * standard_error > self._pair_effects[batch.x, batch.y]
        )
        is_blind = self.critical_z * standard_error > self._thresholds.max_undetected_effect
        verdict = np.full(len(batch), Verdict.INDEPENDENT, np.uint8)
        verdict[has_lost_power | is_blind | self._find_unexplained(batch, records)] = Verdict.INCONCLUSIVE
        verdict[is_dependent] = Verdict.DEPENDENT
        verdict[is_untestable] = Verdict.UNTESTABLE
        site_specific = (verdict == Verdict.INDEPENDENT) & self._find_single_site_effects(records)
        return TestOutcomes(
            verdict,
            effect,
            lower,
            upper,
            site_specific,
            records["component"] >= COMPONENT_NAMES.index("common_nonlinear"),
        )

    def _find_single_site_effects(self, records: Records) -> NDArray[np.bool_]:
        """Return which tests are dependent with the site that was left out, and show little without it."""
        lower = _shrink_effects(records["all_sites_effect"], records["all_sites_z_score"], self.critical_z)
        limits = np.maximum(_NOTABLE_Z * records["standard_error"], _MAX_SHARE_ELSEWHERE * lower)
        is_absent_elsewhere = records["effect"] - records["misfit"] < limits
        was_site_excluded = records["all_sites_z_score"] != records["z_score"]
        return was_site_excluded & is_absent_elsewhere & (lower > self._thresholds.min_effect)

    def _find_unexplained(self, batch: TestBatch, records: Records) -> NDArray[np.bool_]:
        """Return which tests leave too much of the pair's dependence for misfit to pass as independence."""
        pair_effects = self._pair_effects[batch.x, batch.y]
        limits = np.maximum(
            _MAX_EXCUSED_SHARE * np.where(np.isinf(pair_effects), 0, pair_effects), _MAX_EXCUSED_EFFECT
        )
        lower = _shrink_effects(records["effect"], records["z_score"], self.critical_z)
        return lower > limits + self._thresholds.min_effect

    def _compute_lower_bounds(self, records: Records) -> NDArray[np.float32]:
        lower = _shrink_effects(records["effect"], records["z_score"], self.critical_z) - records["misfit"]
        return np.maximum(lower, np.float32(0))

    def _load_pairs(self, batch: TestBatch) -> None:
        is_new = np.isnan(self._pair_errors[batch.x, batch.y])
        if not is_new.any():
            return
        variable_count = len(self._pair_errors)
        codes = np.unique(batch.x[is_new].astype(np.int64) * variable_count + batch.y[is_new])
        x, y = (indices.astype(np.int16) for indices in np.divmod(codes, variable_count))
        no_variables = np.empty((len(codes), 0), np.int16)
        records = self._get_records(TestBatch(x, y, no_variables, no_variables))
        is_dependent = self._compute_lower_bounds(records) > self._thresholds.min_effect
        self._pair_effects[x, y] = np.where(is_dependent, records["effect"], np.inf)
        self._pair_errors[x, y] = records["standard_error"]

    def _find_flags(self, records: Records, outcomes: TestOutcomes) -> dict[str, NDArray[np.bool_]]:
        is_dependent = outcomes.verdict == Verdict.DEPENDENT
        standard_error = records["standard_error"]
        # Without noise the estimate would move by the noise's deviation, and its margin would shrink.
        movement = _BORDERLINE_Z * standard_error * np.sqrt(records["noise_share"])
        sampling_margin = self.critical_z * standard_error * np.sqrt(1 - records["noise_share"].clip(0, 1))
        excess = records["effect"] - records["misfit"] - self._thresholds.min_effect
        is_close = np.where(
            is_dependent,
            outcomes.effect_lower - self._thresholds.min_effect < movement,
            excess + movement > sampling_margin,
        )
        is_heterogeneous = (records["heterogeneity"] > _MIN_FLAGGED_HETEROGENEITY) | (
            records["has_opposite_signs"] > 0
        )
        return {
            "borderline": is_close & (movement > 0),
            "heterogeneous": is_dependent & is_heterogeneous,
            "site_specific": outcomes.site_specific,
        }


def _shrink_effects(
    effects: NDArray[np.float32], z_scores: NDArray[np.float32], critical_z: float
) -> NDArray[np.float32]:
    """Return lower bounds: exact for one cell, conservative for more, and 0 exactly at `critical_z`."""
    critical = np.float32(max(critical_z, 1e-3))
    return (effects * (1 - critical / np.maximum(z_scores, critical))).astype(np.float32)


def _round_figure(value: np.floating) -> float:
    """Keep six significant digits, which also removes differences between the platforms' logarithms."""
    return float(f"{value:.6g}")
