"""The keyed discrete Gaussian mechanism and its count gate."""

import hashlib
import hmac
import math
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.accounting import ROUNDING_FACTOR, get_gate_delta
from fedcausal.privacy.discrete_gaussian import sample_discrete_gaussian
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.epochs import Price

# Part of every noise key. Increment it, and both answer versions, when the noise for a key changes.
MECHANISM_VERSION = 1

# Between 1 and ROUNDING_FACTOR, with room for rounding on both sides.
_MAX_SHARE_SUM = 1 + 2.0**-31
_LN_2_UPPER_BOUND = 0.6931472


class DiscreteGaussianMechanism:
    """The `Mechanism` for one query. It costs `get_charged_rho(rho)` and `get_gate_delta(rho)`.

    Discrete Gaussian noise of scale s on integer sums of L2 sensitivity d is d**2 / (2 * s**2)-zCDP
    (Canonne, Kamath and Steinke 2020, theorem 14), and stages compose by adding their rho.

    If raising a count by 1 moves the sums by `count_unit` in L2 norm, that noise has the Fisher information
    (count_unit / s)**2 about it. Information adds up across releases, so releases whose floor shares sum to 1
    leave every unbiased estimate a standard deviation of `min_record_count` (Cramer-Rao).
    """

    def __init__(self, noise_key: bytes, price: Price, min_record_count: int) -> None:
        if not 0 < price.rho < math.inf:
            raise ValueError(f"rho must be positive and finite, not {price.rho}")
        if not 0 < price.floor_share <= 1:
            raise ValueError(f"floor_share must be above 0 and at most 1, not {price.floor_share}")
        self.rho, self.floor_share = price.rho, price.floor_share
        self.min_record_count = min_record_count
        self._noise_key = noise_key
        self._rho_shares: dict[str, float] = {}
        self._gate_call_count = 0

    def add_noise(
        self,
        label: str,
        exact_sums: NDArray[np.int64],
        *,
        l2_sensitivity: float,
        rho_share: float,
        count_unit: float = 1.0,
    ) -> tuple[NDArray[np.int64], float]:
        if exact_sums.dtype != np.int64:
            raise TypeError(f"exact_sums of stage {label!r} must be int64, not {exact_sums.dtype}")
        self._reserve_share(label, rho_share)
        scale = max(
            compute_noise_scale(l2_sensitivity, self.rho * rho_share / ROUNDING_FACTOR**2),
            math.ceil(self.min_record_count * max(1.0, count_unit / math.sqrt(self.floor_share))),
        )
        # The key covers the exact sums: noise shared by two different sums would cancel in their difference.
        sums_digest = hashlib.sha256(np.ascontiguousarray(exact_sums, "<i8").data).hexdigest()
        stage = encode_canonical([MECHANISM_VERSION, label, scale, exact_sums.shape, sums_digest])
        stage_key = hmac.digest(self._noise_key, stage, "sha256")
        noise = sample_discrete_gaussian(stage_key, scale, exact_sums.size)
        return exact_sums + noise.reshape(exact_sums.shape), float(scale)

    def apply_count_gate(
        self, exact_counts: NDArray[np.int64], noisy_counts: NDArray[np.int64], noise_deviation: float
    ) -> NDArray[np.bool_]:
        # Call n uses 1 / (n * (n + 1)) of the query's delta; these fractions sum to less than 1.
        self._gate_call_count += 1
        call_delta = get_gate_delta(self.rho) / (self._gate_call_count * (self._gate_call_count + 1))
        margin = compute_gate_margin(noise_deviation, call_delta / max(exact_counts.size, 1))
        return (noisy_counts >= self.min_record_count + margin) & (exact_counts >= self.min_record_count)

    def _reserve_share(self, label: str, rho_share: float) -> None:
        if label in self._rho_shares:
            raise ValueError(f"stage label {label!r} is used twice in one query")
        if not rho_share > 0 or math.fsum([*self._rho_shares.values(), rho_share]) > _MAX_SHARE_SUM:
            raise ValueError(f"rho_share {rho_share} of stage {label!r} is not positive or exceeds the rest")
        self._rho_shares[label] = rho_share


@lru_cache(maxsize=1024)
def compute_noise_scale(l2_sensitivity: float, rho: float) -> int:
    """Return the smallest integer scale whose cost is at most `rho`, in exact arithmetic."""
    if not 0 < l2_sensitivity < math.inf:
        raise ValueError(f"l2_sensitivity must be positive and finite, not {l2_sensitivity}")
    numerator, denominator = l2_sensitivity.as_integer_ratio()
    rho_numerator, rho_denominator = rho.as_integer_ratio()
    min_variance = -(-(numerator**2 * rho_denominator) // (2 * denominator**2 * rho_numerator))
    return math.isqrt(min_variance - 1) + 1


def compute_gate_margin(noise_deviation: float, delta: float) -> int:
    """Return a margin that the noise reaches with probability at most `delta`.

    The discrete Gaussian is subgaussian: P(noise >= m) <= exp(-m**2 / (2 * s**2)). The logarithm is
    bounded through the binary exponent, because `math.log` may differ between platforms.
    """
    log_inverse_delta = (1 - math.frexp(delta)[1]) * _LN_2_UPPER_BOUND
    return math.ceil(noise_deviation * math.sqrt(2 * log_inverse_delta))
