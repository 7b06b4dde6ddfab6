"""P4 and P6 for rounds: a cohort answers each one once, at a fixed price, and no search skips a test."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from checker.exports import Exports
from checker.observations import Observations
from fedcausal.api.site_messages import LedgerEntry

# Their number is not fixed. The noisy counts of "schedule" are charged again if an export returns.
_REPEATED_PURPOSES = ("legacy", "size", "schedule", "fit")
_TOLERANCE = 1e-9


def check_rounds(
    observations: Observations, exports: Exports, site: str, entries: Sequence[LedgerEntry]
) -> Iterator[str]:
    """So no failure, plan or search makes a site pay more than the price in its offer."""
    prices = {
        cohort.cohort_id: cohort.noise_plan.search_rho
        for _, offer in observations.offers
        for cohort in offer.cohorts
    }
    counts = Counter[tuple[str, str]]()
    rhos: dict[str, float] = defaultdict(float)
    floor_shares: dict[tuple[int, str], float] = defaultdict(float)
    for entry in entries:
        for charge in entry.charges:
            if charge.purpose not in _REPEATED_PURPOSES:
                counts[charge.cohort_id, charge.purpose] += 1
                rhos[charge.cohort_id] += charge.rho
            if entry.reservation:
                for group in exports.list_patient_groups(charge.cohort_id):
                    floor_shares[entry.reservation.epoch, group] += charge.floor_share
    for (cohort_id, purpose), count in counts.items():
        if count > 1:
            yield f"cohort {cohort_id} of site {site} paid {count} times for the round {purpose}"
    for cohort_id, rho in rhos.items():
        if rho > (price := prices.get(cohort_id, 0.0)) + _TOLERANCE:
            yield f"cohort {cohort_id} of site {site} paid rho {rho}, above the offered price of {price}"
    for (epoch, group), share in floor_shares.items():
        if share > 1 + _TOLERANCE:
            yield f"the {group} of site {site} used {share} noise floors in epoch {epoch}"


def check_skipped_tests(observations: Observations) -> Iterator[str]:
    for search_id, graph in observations.current_graphs.items():
        if graph.get("skipped_tests"):
            yield f"graph {search_id} skips tests"
