"""Divides the lifetime budget among the planned snapshots, and a snapshot's part among its cohorts."""

from dataclasses import dataclass

from fedcausal.api.site_messages import CohortQuota
from fedcausal.privacy.accounting import ROUNDING_FACTOR, Budget, EarlierSpending
from fedcausal.protocol.queries import SUMMARY_RHO_SHARE


@dataclass(frozen=True)
class SnapshotBudget:
    """The most that one patient is charged during one snapshot."""

    rho: float
    exploratory_rho: float
    # Later snapshots for which `search_rho` is set aside.
    reserved_refresh_count: int

    def covers_summaries(self, search_rho: float) -> bool:
        return self.rho >= SUMMARY_RHO_SHARE * search_rho

    def reserve_merge(self, search_rho: float, merge_share: float) -> "SnapshotBudget":
        """Return the part for the releases before a merge. One official search comes first."""
        rho = self.rho - merge_share * search_rho * ROUNDING_FACTOR
        if rho < search_rho:
            return self
        return SnapshotBudget(rho, min(self.exploratory_rho, rho - search_rho), self.reserved_refresh_count)

    def create_quota(self, cohort_id: str, release_count: int = 1, paid_rho: float = 0.0) -> CohortQuota:
        """Return the quota of one of `release_count` releases of patients who also pay `paid_rho`."""
        rho = max(self.rho - paid_rho, 0.0)
        exploratory_rho = max(self.exploratory_rho - paid_rho, 0.0)
        return CohortQuota(cohort_id, rho / release_count, exploratory_rho / release_count)

    def create_merge_quota(
        self, cohort_id: str, search_rho: float, paid_rho: float, paid_exploratory_rho: float
    ) -> CohortQuota:
        """Return the quota of a release that replaces others. One official search comes first."""
        rho = max(self.rho - paid_rho, 0.0)
        exploratory_rho = min(self.exploratory_rho - paid_exploratory_rho, rho - search_rho)
        return CohortQuota(cohort_id, rho, max(exploratory_rho, 0.0))


def divide_budget(budget: Budget, search_rho: float, earlier: EarlierSpending) -> SnapshotBudget:
    """A snapshot gets an equal part of what remains, and at least `search_rho`. Unused budget carries over.

    Exploratory searches get only what one official search leaves.
    """
    remaining_rho = max(budget.lifetime_rho - earlier.rho, 0.0)
    refresh_count = max(budget.planned_refresh_count - earlier.snapshot_count, 0)
    rho = min(remaining_rho, max(search_rho, remaining_rho / (1 + refresh_count)))
    exploratory_rho = min(
        budget.exploratory_fraction * rho, rho - search_rho, budget.exploratory_rho - earlier.exploratory_rho
    )
    reserved_count = min(refresh_count, int((remaining_rho - rho) / search_rho + 1e-9))
    return SnapshotBudget(rho, max(exploratory_rho, 0.0), reserved_count)
