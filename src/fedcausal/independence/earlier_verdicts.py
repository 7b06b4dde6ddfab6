"""The summaries of stored tests of test code versions 1 to 7, by the rules of those versions.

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

LAST_EARLIER_VERSION = 7


class _Bounds(NamedTuple):
    # The lower bound before the misfit is subtracted.
    shrunk_effect: NDArray[np.float64]
    upper: NDArray[np.floating]
    is_too_wide: NDArray[np.bool_]
    is_borderline: NDArray[np.bool_]


def summarize_earlier_tests(
    version: int,
    batch: TestBatch,
    names: Sequence[str],
    get_records: Callable[[TestBatch], Records],
    thresholds: Thresholds,
) -> list[TestSummary]:
    comparison_count = 4 * max(len(names) * (len(names) - 1) // 2, 1)
    critical_z = max(round(-NormalDist().inv_cdf(max(thresholds.alpha / comparison_count, 1e-300)), 4), 1e-3)
    records, min_effect = get_records(batch), thresholds.min_effect
    no_variables = np.empty((len(batch), 0), np.int16)
    pairs = get_records(TestBatch(batch.x, batch.y, no_variables, no_variables))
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

    is_heterogeneous = (records["heterogeneity"] > 0.5) | (records["has_opposite_signs"] > 0)
    upper = np.where(is_testable, np.minimum(bounds.upper, 1), 1)
    net_z_scores, summaries = _compute_net_z_scores(records, min_effect).tolist(), []
    for row, (key, verdict) in enumerate(zip(list_keys(batch, names), verdicts, strict=True)):
        flags = {
            "borderline": bounds.is_borderline[row],
            "heterogeneous": (verdict == "dependent" and is_heterogeneous[row]) or is_discounted[row],
            "site_specific": verdict == "independent" and is_site_specific[row],
        }
        summaries.append(
            TestSummary(
                key,
                verdict,
                effect=_round_figure(effect[row]),
                effect_lower=_round_figure(np.float32(lower[row])),
                effect_upper=_round_figure(np.float32(upper[row])),
                log_p=_round_figure(_compute_log_p(net_z_scores[row])),
                record_count=float(records["record_count"][row].round()),
                site_count=int(records["site_count"][row]),
                heterogeneity=_round_figure(records["heterogeneity"][row]),
                flags=tuple(name for name, is_set in flags.items() if is_set),
            )
        )
    return summaries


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
