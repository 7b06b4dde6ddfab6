"""Constants and conversions of approximate zero-concentrated differential privacy (zCDP)."""

import math
from dataclasses import dataclass

# A query's count gates differ from post-processing with probability at most rho times this value.
GATE_DELTA_PER_RHO = 1e-9
# The delta at which rho is reported as epsilon.
CONVERSION_DELTA = 1e-9

# Shares such as ten times 0.1 can sum to more than 1 in binary floating point. Costs are divided by this
# factor, with noise to match, so that a plan which fills its budget exactly still fits in it.
ROUNDING_FACTOR = 1 + 2.0**-30


@dataclass(frozen=True)
class Spending:
    """The most that any one patient has been charged."""

    rho: float

    @property
    def gate_delta(self) -> float:
        """The probability that a count gate differed from post-processing."""
        return get_gate_delta(self.rho * ROUNDING_FACTOR)

    @property
    def epsilon(self) -> float:
        return convert_rho_to_epsilon(self.rho, CONVERSION_DELTA)

    @property
    def delta(self) -> float:
        return CONVERSION_DELTA + self.gate_delta if self.rho else 0.0


def get_charged_rho(planned_rho: float) -> float:
    return planned_rho / ROUNDING_FACTOR


def get_gate_delta(rho: float) -> float:
    return rho * GATE_DELTA_PER_RHO


def convert_rho_to_epsilon(rho: float, delta: float) -> float:
    """Return epsilon such that rho-zCDP implies (epsilon, delta)-differential privacy.

    Every Renyi order gives a bound (Canonne, Kamath and Steinke 2020, corollary 13). Bisection on the
    derivative finds the best order.
    """
    if rho == 0:
        return 0.0
    log_inverse_delta = -math.log(delta)
    lower, upper = 1.0, 2 + math.sqrt(log_inverse_delta / rho)
    for _ in range(100):
        order = (lower + upper) / 2
        if rho * (order - 1) ** 2 + math.log(order) < log_inverse_delta:
            lower = order
        else:
            upper = order
    epsilon = rho * upper + (log_inverse_delta - math.log(upper)) / (upper - 1) + math.log1p(-1 / upper)
    return max(epsilon, 0.0)
