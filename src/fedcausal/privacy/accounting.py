"""Budgets, and the composition of charges in approximate zero-concentrated differential privacy (zCDP)."""

import math
import threading
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated

import msgspec
from msgspec import Meta

if TYPE_CHECKING:
    from fedcausal.api.site_messages import Charge, SearchKind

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
    # Row-level queries never use the budget of this many snapshots after the first.
    planned_refresh_count: Annotated[int, Meta(ge=0, le=1000)] = 4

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


@dataclass(frozen=True)
class EarlierSpending:
    snapshot_count: int
    rho: float
    exploratory_rho: float


class _Totals:
    """The sum over snapshots of the largest frozen cohort's total: a patient is in at most one of each."""

    def __init__(self) -> None:
        self.frozen_units: dict[int, dict[str, int]] = defaultdict(lambda: defaultdict(int))
        # By the cohort that was asked, which may be a pool.
        self.cohort_units: dict[str, int] = defaultdict(int)

    def add_units(self, snapshot_index: int, cohort_id: str, member_ids: Sequence[str], units: int) -> None:
        self.cohort_units[cohort_id] += units
        for member_id in member_ids or (cohort_id,):
            self.frozen_units[snapshot_index][member_id] += units

    def sum_units(self, omitted_index: int | None = None) -> int:
        return sum(max(item.values()) for index, item in self.frozen_units.items() if index != omitted_index)

    def sum_units_with(self, snapshot_index: int, frozen_ids: Sequence[str], units: int) -> int:
        cohorts = self.frozen_units.get(snapshot_index, {})
        largest = max(cohorts.get(cohort_id, 0) for cohort_id in frozen_ids) + units
        return self.sum_units(snapshot_index) + max(largest, max(cohorts.values(), default=0))


class Accountant:
    """Charges a release to each frozen cohort in it, so that all patients of one have paid the same.

    Charges compose sequentially within a frozen cohort and across snapshots, and in parallel across a
    snapshot's frozen cohorts. Thread-safe.
    """

    def __init__(self) -> None:
        self._rho = _Totals()
        self._exploratory_rho = _Totals()
        self._delta = _Totals()
        self._pools: dict[int, set[tuple[str, ...]]] = defaultdict(set)
        self._first_charge_times: dict[tuple[int, str], float] = {}
        self._lock = threading.Lock()

    def add_charges(
        self,
        snapshot_index: int,
        kind: "SearchKind",
        charges: Iterable["Charge"],
        member_ids: Sequence[str] = (),
        charged_at: float = math.inf,
    ) -> None:
        with self._lock:
            if member_ids:
                self._pools[snapshot_index].add(tuple(member_ids))
            for charge in charges:
                key, units = (snapshot_index, charge.cohort_id, member_ids), _convert_to_units(charge.rho)
                self._first_charge_times.setdefault(key[:2], charged_at)
                self._rho.add_units(*key, units)
                self._delta.add_units(*key, _convert_to_units(charge.delta))
                if kind == "exploratory":
                    self._exploratory_rho.add_units(*key, units)

    def get_spending(self) -> Spending:
        with self._lock:
            totals = (self._rho, self._exploratory_rho, self._delta)
            return Spending(*(total.sum_units() / _UNITS_PER_RHO for total in totals))

    def sum_other_snapshots(self, snapshot_index: int) -> EarlierSpending:
        with self._lock:
            rhos = (total.sum_units(snapshot_index) for total in (self._rho, self._exploratory_rho))
            snapshot_count = len(self._rho.frozen_units.keys() - {snapshot_index})
            return EarlierSpending(snapshot_count, *(units / _UNITS_PER_RHO for units in rhos))

    def find_largest_rho(
        self, snapshot_index: int, frozen_ids: Iterable[str], kind: "SearchKind" = "official"
    ) -> float:
        """Return the most that a patient of `frozen_ids` has paid. Every charge counts as official."""
        totals = self._exploratory_rho if kind == "exploratory" else self._rho
        with self._lock:
            units = totals.frozen_units.get(snapshot_index, {})
            return max(units.get(cohort_id, 0) for cohort_id in frozen_ids) / _UNITS_PER_RHO

    def list_pools(self, snapshot_index: int) -> list[tuple[str, ...]]:
        """Return the members of each pool that has been charged under the index."""
        with self._lock:
            return sorted(self._pools.get(snapshot_index, ()))

    def list_frozen_ids(self, snapshot_index: int) -> list[str]:
        """Return the frozen cohorts that have been charged under the index, by their first charge."""
        with self._lock:
            return list(self._rho.frozen_units.get(snapshot_index, ()))

    def get_first_charge_time(self, snapshot_index: int, cohort_id: str) -> float:
        """Return a Unix time in seconds, or infinity if the cohort has no charge under the index."""
        return self._first_charge_times.get((snapshot_index, cohort_id), math.inf)

    def share_snapshot(self, first_id: str, second_id: str) -> bool:
        """Return whether both frozen cohorts have been charged under one index."""
        with self._lock:
            return any(first_id in item and second_id in item for item in self._rho.frozen_units.values())

    def get_cohort_rho(self, cohort_id: str, kind: "SearchKind" = "official") -> float:
        """Return what counts against the cohort's quota of `kind`. Every charge counts as official."""
        totals = self._exploratory_rho if kind == "exploratory" else self._rho
        return totals.cohort_units.get(cohort_id, 0) / _UNITS_PER_RHO

    def choose_snapshot_index(self, disjoint_cohort_ids: Collection[str]) -> int:
        """Return the index under which to charge frozen cohorts that the site knows to be mutually disjoint.

        The cohorts of an index must stay mutually disjoint. So it is reused only if every cohort charged
        under it is among them or, as during a recovery, if they add no cohort to it. Anything else, such as
        a refresh, another noise plan, or a cohort added by a clone of the site, composes sequentially.
        """
        known_ids = set(disjoint_cohort_ids)
        with self._lock:
            snapshots = self._rho.frozen_units
            reusable_indices = [index for index, cohorts in snapshots.items() if cohorts.keys() <= known_ids]
            covering_indices = [index for index, cohorts in snapshots.items() if known_ids <= cohorts.keys()]
            return max(reusable_indices or covering_indices, default=max(snapshots, default=-1) + 1)

    def project_rho(self, snapshot_index: int, frozen_ids: Sequence[str], rhos: Iterable[float]) -> float:
        """Return `Spending.rho` as it would be after these charges to each of `frozen_ids`."""
        units = sum(map(_convert_to_units, rhos))
        with self._lock:
            return self._rho.sum_units_with(snapshot_index, frozen_ids, units) / _UNITS_PER_RHO

    def find_exceeded_limit(
        self,
        budget: Budget,
        snapshot_index: int,
        frozen_ids: Sequence[str],
        kind: "SearchKind",
        rhos: Iterable[float],
    ) -> str | None:
        """Return a description of the lifetime limit that these charges would exceed, if any."""
        units = sum(map(_convert_to_units, rhos))
        limits = [("lifetime budget", self._rho, budget.lifetime_rho)]
        if kind == "exploratory":
            limits.append(("exploratory quota", self._exploratory_rho, budget.exploratory_rho))
        for name, totals, limit in limits:
            with self._lock:
                total_units = totals.sum_units_with(snapshot_index, frozen_ids, units)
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
