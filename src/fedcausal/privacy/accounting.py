"""Budgets, and the composition of charges in approximate zero-concentrated differential privacy (zCDP)."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated

import msgspec
from msgspec import Meta

if TYPE_CHECKING:
    from fedcausal.protocol.site_messages import Charge, SearchKind

# A query's count gates differ from post-processing with probability at most rho times this value.
GATE_DELTA_PER_RHO = 1e-9
# The delta at which rho is reported as epsilon.
CONVERSION_DELTA = 1e-9

# Shares such as ten times 0.1 can sum to more than 1 in binary floating point. Costs are divided by this
# factor, with noise to match, so that a plan which fills its budget exactly still fits in it.
ROUNDING_FACTOR = 1 + 2.0**-30

# Charges are summed as integer multiples of this unit, so a total does not depend on their order.
_UNITS_PER_RHO = 1 << 80


class Budget(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The most that any one patient is ever charged."""

    lifetime_rho: Annotated[float, Meta(gt=0, le=1e9)] = 1.0
    # The part of `lifetime_rho` that exploratory searches may use. The rest is reserved for official ones.
    exploratory_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.25

    @property
    def exploratory_rho(self) -> float:
        return self.lifetime_rho * self.exploratory_fraction


@dataclass(frozen=True)
class Spending:
    rho: float
    exploratory_rho: float
    # The probability that a count gate differed from post-processing.
    gate_delta: float

    @property
    def epsilon(self) -> float:
        return convert_rho_to_epsilon(self.rho, CONVERSION_DELTA)

    @property
    def delta(self) -> float:
        return CONVERSION_DELTA + self.gate_delta if self.rho else 0.0


class _Totals:
    """The sum over snapshots of the largest cohort total: a patient is in at most one cohort of each."""

    def __init__(self) -> None:
        self.cohort_units: dict[int, dict[str, int]] = defaultdict(lambda: defaultdict(int))

    def add_units(self, snapshot_index: int, cohort_id: str, units: int) -> None:
        self.cohort_units[snapshot_index][cohort_id] += units

    def sum_units(self) -> int:
        return sum(max(cohorts.values()) for cohorts in self.cohort_units.values())

    def sum_units_with(self, snapshot_index: int, cohort_id: str, units: int) -> int:
        cohorts = self.cohort_units.get(snapshot_index, {})
        increase = cohorts.get(cohort_id, 0) + units - max(cohorts.values(), default=0)
        return self.sum_units() + max(increase, 0)


class Accountant:
    """Composes charges sequentially across snapshots and in parallel across a snapshot's cohorts."""

    def __init__(self) -> None:
        self._rho = _Totals()
        self._exploratory_rho = _Totals()
        self._delta = _Totals()

    def add_charges(self, snapshot_index: int, kind: "SearchKind", charges: Iterable["Charge"]) -> None:
        for charge in charges:
            units = _convert_to_units(charge.rho)
            self._rho.add_units(snapshot_index, charge.cohort_id, units)
            self._delta.add_units(snapshot_index, charge.cohort_id, _convert_to_units(charge.delta))
            if kind == "exploratory":
                self._exploratory_rho.add_units(snapshot_index, charge.cohort_id, units)

    def get_spending(self) -> Spending:
        totals = (self._rho, self._exploratory_rho, self._delta)
        return Spending(*(total.sum_units() / _UNITS_PER_RHO for total in totals))

    def get_cohort_rhos(self) -> dict[int, dict[str, float]]:
        """Return the rho charged to each cohort, by snapshot index."""
        return {
            snapshot_index: {cohort_id: units / _UNITS_PER_RHO for cohort_id, units in cohorts.items()}
            for snapshot_index, cohorts in self._rho.cohort_units.items()
        }

    def choose_snapshot_index(self, disjoint_cohort_ids: Collection[str]) -> int:
        """Return the index under which to charge cohorts that the site knows to be mutually disjoint.

        An index is reused only if every cohort charged under it is among them. Anything else, such as a
        refresh, another noise plan, or a cohort added by a clone of the site, composes sequentially.
        """
        known_ids = set(disjoint_cohort_ids)
        snapshots = self._rho.cohort_units
        reusable_indices = [index for index, cohorts in snapshots.items() if cohorts.keys() <= known_ids]
        return max(reusable_indices, default=max(snapshots, default=-1) + 1)

    def project_rho(self, snapshot_index: int, cohort_id: str, rhos: Iterable[float]) -> float:
        """Return `Spending.rho` as it would be after these charges."""
        units = sum(map(_convert_to_units, rhos))
        return self._rho.sum_units_with(snapshot_index, cohort_id, units) / _UNITS_PER_RHO

    def find_exceeded_limit(
        self, budget: Budget, snapshot_index: int, cohort_id: str, kind: "SearchKind", rhos: Iterable[float]
    ) -> str | None:
        """Return a description of the limit that these charges would exceed, if any."""
        units = sum(map(_convert_to_units, rhos))
        limits = [("lifetime budget", self._rho, budget.lifetime_rho)]
        if kind == "exploratory":
            limits.append(("exploratory quota", self._exploratory_rho, budget.exploratory_rho))
        for name, totals, limit in limits:
            total_units = totals.sum_units_with(snapshot_index, cohort_id, units)
            if units and total_units > _convert_to_units(limit):
                return f"rho would reach {total_units / _UNITS_PER_RHO:.6g}; the {name} is {limit:.6g}"
        return None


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


def _convert_to_units(cost: float) -> int:
    return math.ceil(cost * _UNITS_PER_RHO)
