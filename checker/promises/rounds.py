"""P4 and P6 for rounds: a cohort answers each one once, at a fixed price, and no search skips a test."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from checker.exports import Exports
from checker.observations import Observations
from fedcausal.api.site_messages import Charge, LedgerEntry

# From docs/stewards.md and docs/privacy.md: the highest default price of an export, and a lifetime's floors.
_MAX_EXPORT_RHO = 0.125
_LIFETIME_FLOOR_COUNT = 5
# The noisy count that selects the calendar is no release of an export.
_MAX_SIZE_RHO = 0.001
_TOLERANCE = 1e-9


def check_rounds(
    observations: Observations, exports: Exports, site: str, entries: Sequence[LedgerEntry]
) -> Iterator[str]:
    """So no failure, plan or search makes a site pay more than its offered or documented price."""
    prices = {
        cohort.cohort_id: cohort.noise_plan.search_rho
        for _, offer in observations.offers
        for cohort in offer.cohorts_in_service
    }
    counts = Counter[tuple[str, str]]()
    rhos: dict[str, float] = defaultdict(float)
    floor_shares: dict[tuple[int, str], float] = defaultdict(float)
    lifetime_shares: dict[str, float] = defaultdict(float)
    size_rho = 0.0
    for entry in entries:
        for charge in entry.charges:
            if charge.purpose == "legacy" and observations.plan.earlier_python:
                continue
            if charge.purpose == "size":
                size_rho += charge.rho
                continue
            if charge.purpose == "fit" and observations.plan.has_next_year and entry.reservation:
                # `checker.promises.fits` checks its rho.
                _add_floor_share(exports, charge, entry.reservation.epoch, floor_shares, lifetime_shares)
                continue
            # No analyst of any other run asks for a fit.
            if charge.purpose in ("legacy", "fit") or entry.reservation is None:
                yield f"site {site} paid for {charge.purpose} outside an export's reservation"
            if entry.reservation is None:
                continue
            # The noisy counts of "schedule" are charged again if an export returns.
            if charge.purpose != "schedule" or not counts[charge.cohort_id, charge.purpose]:
                counts[charge.cohort_id, charge.purpose] += 1
                rhos[charge.cohort_id] += charge.rho
            _add_floor_share(exports, charge, entry.reservation.epoch, floor_shares, lifetime_shares)
    if size_rho > _MAX_SIZE_RHO:
        yield f"site {site} paid rho {size_rho} for the count that selects its calendar"
    for (cohort_id, purpose), count in counts.items():
        if count > 1:
            yield f"cohort {cohort_id} of site {site} paid {count} times for the round {purpose}"
    for cohort_id, rho in rhos.items():
        for kind, price in (("offered", prices.get(cohort_id, 0.0)), ("documented", _MAX_EXPORT_RHO)):
            if rho > price + _TOLERANCE:
                yield f"cohort {cohort_id} of site {site} paid rho {rho}, above the {kind} price of {price}"
    for (epoch, group), share in floor_shares.items():
        if share > 1 + _TOLERANCE:
            yield f"the {group} of site {site} used {share} noise floors in epoch {epoch}"
    for group, share in lifetime_shares.items():
        if share > _LIFETIME_FLOOR_COUNT + _TOLERANCE:
            yield f"the {group} of site {site} used {share} noise floors in its lifetime"


def _add_floor_share(
    exports: Exports,
    charge: Charge,
    epoch: int,
    epoch_shares: dict[tuple[int, str], float],
    lifetime_shares: dict[str, float],
) -> None:
    for group in exports.list_patient_groups(charge.cohort_id):
        epoch_shares[epoch, group] += charge.floor_share
        lifetime_shares[group] += charge.floor_share


def check_skipped_tests(observations: Observations) -> Iterator[str]:
    for search_id, graph in observations.current_graphs.items():
        if graph.get("skipped_tests"):
            yield f"graph {search_id} skips tests"
