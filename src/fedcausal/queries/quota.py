"""What remains of a cohort's quotas. The site enforces this arithmetic, and the coordinator plans by it."""

from fedcausal.api.endpoints import Quota
from fedcausal.api.site_messages import CohortQuota
from fedcausal.privacy.accounting import get_charged_rho
from fedcausal.protocol.queries import SUMMARY_RHO_SHARE
from fedcausal.protocol.roster import NoisePlan


def compute_summary_rho(plan: NoisePlan) -> float:
    """Return the charge for the count, the marginals and the moments together."""
    return get_charged_rho(SUMMARY_RHO_SHARE * plan.search_rho)


def compute_quotas(
    limit: CohortQuota, plan: NoisePlan, metered_rho: float, exploratory_rho: float
) -> dict[str, Quota]:
    """Return the quota of metered queries for an "official" and for an "exploratory" search.

    `metered_rho` is what metered queries have cost so far, and `exploratory_rho` its exploratory part.
    The summaries' rho is set aside whether or not they have been asked.
    """
    total_rho = max(limit.rho - compute_summary_rho(plan), 0.0)
    remaining_rho = max(total_rho - metered_rho, 0.0)
    remaining_exploratory_rho = max(min(limit.exploratory_rho - exploratory_rho, remaining_rho), 0.0)
    return {
        "official": Quota(remaining_rho, total_rho),
        "exploratory": Quota(remaining_exploratory_rho, limit.exploratory_rho),
    }
