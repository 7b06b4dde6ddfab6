"""The summaries of stored tests of test code versions 1 to 11, by the rules of those versions.

A decided test reads the same in every later release. So the rules and constants here belong to the stored
format, share nothing with `verdicts.py` or `parameters.py`, and never change.
"""

import math
from collections.abc import Callable, Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.records import Records
from fedcausal.protocol.graph_document import TestSummary, VerdictName
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import TestBatch

LAST_EARLIER_VERSION = 11


class _Bounds(NamedTuple):
    # The lower bound before the misfit is subtracted.
    shrunk_effect: NDArray[np.float64]
    upper: NDArray[np.floating]
    is_too_wide: NDArray[np.bool_]
    is_borderline: NDArray[np.bool_]


class _Judgement(NamedTuple):
    verdicts: list[VerdictName]
    effect: NDArray[np.floating]
    lower: NDArray[np.floating]
    upper: NDArray[np.floating]
    net_z_score: NDArray[np.floating]
    is_borderline: NDArray[np.bool_]
    is_discounted: NDArray[np.bool_]
    is_site_specific: NDArray[np.bool_]


def summarize_earlier_tests(
    version: int,
    batch: TestBatch,
    names: Sequence[str],
    get_records: Callable[[TestBatch], Records],
    thresholds: Thresholds,
) -> list[TestSummary]:
    comparison_count = 4 * max(len(names) * (len(names) - 1) // 2, 1)
    records = get_records(batch)
    if version >= 8:
        judgement = _judge_versions_8_to_11(records, comparison_count, thresholds)
    else:
        no_variables = np.empty((len(batch), 0), np.int16)
        pairs = get_records(TestBatch(batch.x, batch.y, no_variables, no_variables))
        judgement = _judge_versions_1_to_7(version, records, pairs, comparison_count, thresholds)
    is_heterogeneous = (records["heterogeneity"] > 0.5) | (records["has_opposite_signs"] > 0)
    summaries = []
    for row, (key, verdict) in enumerate(zip(list_keys(batch, names), judgement.verdicts, strict=True)):
        flags = {
            "borderline": judgement.is_borderline[row],
            "cross_site": version >= 10 and records["limitations"][row] & 4,
            "heterogeneous": (verdict == "dependent" and is_heterogeneous[row])
            or judgement.is_discounted[row],
            "site_specific": verdict == "independent" and judgement.is_site_specific[row],
        }
        summaries.append(
            TestSummary(
                key,
                verdict,
                effect=_round_figure(judgement.effect[row]),
                effect_lower=_round_figure(np.float32(judgement.lower[row])),
                effect_upper=_round_figure(np.float32(judgement.upper[row])),
                log_p=_round_figure(_compute_log_p(float(judgement.net_z_score[row]))),
                record_count=float(records["record_count"][row].round()),
                site_count=int(records["site_count"][row]),
                heterogeneity=_round_figure(records["heterogeneity"][row]),
                flags=tuple(name for name, is_set in flags.items() if is_set),
            )
        )
    return summaries


def _judge_versions_8_to_11(records: Records, comparison_count: int, thresholds: Thresholds) -> _Judgement:
    tail = min(NormalDist().cdf(-5.0), 0.01 / comparison_count) * thresholds.alpha / 0.01
    critical_z, is_testable = round(-NormalDist().inv_cdf(max(tail, 1e-300)), 4), records["site_count"] > 0
    stored_effect, null_z = records["effect"].astype(float), min(3.5, critical_z)
    error = np.maximum(records["standard_error"], stored_effect / np.maximum(records["z_score"], 2)).clip(
        1e-15
    )
    noise_error = error * np.sqrt(records["noise_share"].clip(0, 1))
    misfit = records["misfit"].astype(float) + records["path_misfit"]
    small_effect = 0.6 * records["notable_effect"]
    min_effect = np.minimum(min(thresholds.min_effect, 0.002), small_effect)
    null_limit = np.maximum(null_z * error, min_effect)
    threshold = np.maximum(np.maximum(critical_z * error, null_limit + 2.5 * noise_error), 2 * min_effect)

    def judge_effects(effect: NDArray[np.float64]) -> NDArray[np.str_]:
        effect = np.maximum(effect - max(thresholds.min_effect - 0.002, 0), 0)
        is_dependent = (effect - misfit > threshold) & (effect - misfit - null_z * error > min_effect)
        is_null = (effect <= null_limit) | (effect <= np.minimum(null_limit + misfit, small_effect))
        is_null &= effect + misfit + 3.5 * error < thresholds.max_undetected_effect
        outcomes = (
            (~is_testable, "untestable"),
            (records["sign_free_effect"] > thresholds.min_effect, "dependent"),
            (records["sign_free_effect"] > 0, "inconclusive"),
            (is_dependent, np.where(records["limitations"] & 1, "inconclusive", "dependent")),
            (is_null & (records["limitations"] & 2 == 0), "independent"),
        )
        return np.select([item[0] for item in outcomes], [item[1] for item in outcomes], "inconclusive")

    effect, margin = np.abs(stored_effect) * is_testable, misfit + 3.5 * error
    verdicts, shift = judge_effects(effect), 3.0 * noise_error.astype(np.float32)
    is_dependent = verdicts == "dependent"
    shift = np.where(is_dependent, -np.minimum(shift, effect.astype(np.float32)), shift)
    z_score = records["all_sites_z_score"]
    overall_lower = records["all_sites_effect"] * (1 - critical_z / np.maximum(z_score, 1))
    excess = np.maximum(stored_effect - records["misfit"] - records["path_misfit"] - thresholds.min_effect, 0)
    return _Judgement(
        verdicts.tolist(),
        effect,
        np.maximum(effect - margin, 0),
        np.where(is_testable, np.minimum(effect + margin, 1), 1),
        records["z_score"] * excess / np.maximum(stored_effect, 1e-30),
        is_dependent != (judge_effects(np.abs(stored_effect + shift)) == "dependent"),
        (records["misfit"] == records["effect"]) & (stored_effect > 0),
        (z_score != records["z_score"]) & (overall_lower > thresholds.min_effect),
    )


def _judge_versions_1_to_7(
    version: int, records: Records, pairs: Records, comparison_count: int, thresholds: Thresholds
) -> _Judgement:
    """`pairs` has the unconditional test of each record's pair."""
    critical_z = max(round(-NormalDist().inv_cdf(max(thresholds.alpha / comparison_count, 1e-300)), 4), 1e-3)
    min_effect = thresholds.min_effect
    bounds = (_bound_version_1 if version == 1 else _bound_version_2)(records, critical_z, thresholds)
    effect, error = (records[name].astype(float) for name in ("effect", "standard_error"))
    lower, is_testable = np.maximum(bounds.shrunk_effect - records["misfit"], 0), records["site_count"] > 0

    is_pair_dependent = _compute_net_z_scores(pairs, min_effect) > critical_z
    pair_effect = pairs["effect"].astype(float)
    has_lost_power = is_pair_dependent & (error > 2 * pairs["standard_error"])
    has_lost_power &= effect + 2 * error > pair_effect
    excused = np.maximum(0.2 * pair_effect * is_pair_dependent, 0.01)
    is_inconclusive = has_lost_power | bounds.is_too_wide | (bounds.shrunk_effect > excused + min_effect)
    overall_lower = _shrink_effects(records["all_sites_effect"], records["all_sites_z_score"], critical_z)
    is_left_out = (records["all_sites_z_score"] != records["z_score"]) & (overall_lower > min_effect)
    is_small = records["effect"] - records["misfit"] < np.maximum(3 * error, overall_lower / 4)
    is_site_specific = is_left_out & is_small
    is_inconclusive |= is_left_out & ~is_small & (version >= 5)
    is_discounted = (records["misfit"] == records["effect"]) & (effect > 0) & (version >= 4)
    verdicts: list[VerdictName] = np.select(
        [~is_testable, is_discounted, lower > min_effect, is_inconclusive],
        ["untestable", "inconclusive", "dependent", "inconclusive"],
        "independent",
    ).tolist()
    upper = np.where(is_testable, np.minimum(bounds.upper, 1), 1)
    net_z_scores = _compute_net_z_scores(records, min_effect)
    return _Judgement(
        verdicts, effect, lower, upper, net_z_scores, bounds.is_borderline, is_discounted, is_site_specific
    )


def _bound_version_1(records: Records, critical_z: float, thresholds: Thresholds) -> _Bounds:
    effect, z_score, error, misfit = (records[n] for n in ("effect", "z_score", "standard_error", "misfit"))
    noise_share, min_effect = records["noise_share"].clip(0, 1), thresholds.min_effect
    noise_error, excess = error * np.sqrt(noise_share), effect - misfit - min_effect
    is_close = np.where(
        _compute_net_z_scores(records, min_effect) > critical_z,
        excess - 3 * noise_error < critical_z * effect / np.maximum(z_score, critical_z),
        excess + np.maximum(misfit - 0.03, 0) + 2 * noise_error
        > critical_z * error * np.sqrt(1 - noise_share),
    )
    is_too_wide = critical_z * error.astype(float) > thresholds.max_undetected_effect
    is_too_wide |= (effect.astype(float) > 0.1 + min_effect) & (z_score > 3)
    upper = effect + np.float32(critical_z) * error + misfit
    shrunk_effect = _shrink_effects(effect, z_score, critical_z)
    return _Bounds(shrunk_effect, upper, is_too_wide, is_close & (noise_error > 0))


def _bound_version_2(records: Records, critical_z: float, thresholds: Thresholds) -> _Bounds:
    """Versions 3 to 7 have the same bounds."""
    effect, z_score, error = (records[n].astype(float) for n in ("effect", "z_score", "standard_error"))
    unit = np.where(z_score > 3, effect / np.maximum(z_score, 3), error)
    upper = effect + critical_z * error + records["misfit"]
    excess = records["effect"] - records["misfit"] - thresholds.min_effect
    noise_error = records["standard_error"] * np.sqrt(records["noise_share"].clip(0, 1))
    return _Bounds(
        np.maximum(effect - critical_z * unit, 0),
        upper,
        upper > thresholds.max_undetected_effect + thresholds.min_effect,
        np.abs(excess - critical_z * records["standard_error"]) < 3 * noise_error,
    )


def _shrink_effects(
    effects: NDArray[np.float32], z_scores: NDArray[np.float32], critical_z: float
) -> NDArray[np.float64]:
    return effects * (1 - critical_z / np.maximum(z_scores.astype(float), critical_z))


def _compute_net_z_scores(records: Records, min_effect: float) -> NDArray[np.float64]:
    effects = records["effect"].astype(float)
    excess = np.maximum(effects - records["misfit"] - min_effect, 0)
    return records["z_score"] * excess / np.maximum(effects, 1e-30)


def _compute_log_p(z_score: float) -> float:
    if z_score < 30:
        log_tail = math.log(math.erfc(z_score / math.sqrt(2)) / 2)
    else:
        log_tail = -z_score * z_score / 2 - math.log(z_score * math.sqrt(2 * math.pi)) - z_score**-2
    return min(log_tail + math.log(4), 0.0)


def _round_figure(value: float | np.floating) -> float:
    return float(f"{float(value):.6g}")
