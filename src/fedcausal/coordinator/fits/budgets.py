"""What each site of a roster can still spend on fits."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedcausal.api.site_messages import Offer
from fedcausal.coordinator.searches.enrolment import build_site_view
from fedcausal.coordinator.searches.steps import decide_step
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.exclusions import find_departure, find_offer_exclusion
from fedcausal.coordinator.sites.ledgers import RequestedCharge
from fedcausal.coordinator.state.records import FitRecord
from fedcausal.coordinator.state.store import Store
from fedcausal.effects.fit_records import MAX_ROUND_COUNT, FitBudget
from fedcausal.privacy.fit_limits import FitLimits
from fedcausal.privacy.reservations import compose_charges
from fedcausal.protocol.epochs import MAX_FIT_QUERY_COUNT, Price
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.calendar_clock import get_today


async def _read_usable_offer(store: Store, name: str) -> Offer | None:
    site = store.state.sites[name]
    if site.offer is None or find_departure(store.state, name):
        return None
    offer = await store.read_offer(site.offer.digest)
    return None if find_offer_exclusion(name, site, offer) else offer


async def read_fit_budgets(services: Services, roster: Roster) -> dict[str, FitBudget]:
    """Return the sites whose export in service has all of their cohorts in `roster`.

    All studies share a site's ledger and allowance. The site enforces the limits too, whatever this returns.
    """
    store, budgets = services.store, {}
    # A fit that ends during the reads below must not be missing from both these and a ledger.
    studies = map(store.cluster_state.select_study, store.cluster_state.list_study_names())
    active_fits = [fit for study in studies for fit in study.fits.values() if fit.is_active]
    for site in roster.sites:
        if not (offer := await _read_usable_offer(store, site.name)):
            continue
        cohort_ids = {cohort.cohort_id for cohort in site.cohorts}
        if cohort_ids <= {cohort.cohort_id for cohort in offer.cohorts_in_service}:
            charges = await services.ledgers.list_charges(site.name)
            budgets[site.name] = await asyncio.to_thread(
                compute_fit_budget, site.name, cohort_ids, offer, charges, active_fits
            )
    return budgets


def compute_fit_budget(
    site_name: str,
    cohort_ids: Collection[str],
    offer: Offer,
    ledger: Sequence[RequestedCharge],
    active_fits: Sequence[FitRecord],
) -> FitBudget:
    """Return what `cohort_ids` can spend once `active_fits` have taken the rest of their prices."""
    allowance, charges = offer.fit_allowance, [item.charge for item in ledger]
    if not allowance.rho:
        return FitBudget(allowance, allowance)
    # By fit id and cohort id: the share of the allowance that each paid round took.
    paid_rounds = defaultdict[tuple[str, str], list[float]](list)
    for charge, fit_id in ledger:
        if charge.purpose == "fit":
            paid_rounds[fit_id, charge.cohort_id].append(charge.price.rho / allowance.rho)
    query_counts = Counter(charge.cohort_id for charge in charges if charge.purpose == "fit")
    last_charges, reserved = {charge.cohort_id: charge for charge in charges if charge.reservation}, []
    for fit in active_fits:
        for cohort_id in last_charges.keys() & fit.cohort_ids.get(site_name, ()):
            shares = paid_rounds.get((fit.status.fit_id, cohort_id), [])
            price = allowance.scale_by(max(fit.status.share - math.fsum(shares), 0.0))
            reserved.append(replace(last_charges[cohort_id], purpose="fit", price=price))
            query_counts[cohort_id] += max(MAX_ROUND_COUNT - len(shares), 0)
    reservations = {item.reservation for key, item in last_charges.items() if key in cohort_ids}
    # Only the offer shows the limit on all fits. It can lag behind the ledger, so it is only an upper bound.
    limits, total = FitLimits(allowance, math.inf, offer.lifetime_rho), compose_charges(reserved)
    remaining = limits.compute_remaining_price([*charges, *reserved], list(filter(None, reservations)))
    paid_shares: dict[str, float] = {}
    for (fit_id, cohort_id), shares in paid_rounds.items():
        if cohort_id in cohort_ids:
            paid_shares[fit_id] = min(math.fsum(shares), paid_shares.get(fit_id, math.inf))
    return FitBudget(
        allowance,
        Price(
            min(remaining.rho, max(offer.fit_remaining.rho - total.rho, 0.0)),
            min(remaining.floor_share, max(offer.fit_remaining.floor_share - total.floor_share, 0.0)),
        ),
        MAX_FIT_QUERY_COUNT - max(query_counts[cohort_id] for cohort_id in cohort_ids),
        paid_shares,
    )


async def find_refreshed_sites(
    services: Services, roster: Roster, offering_sites: Collection[str]
) -> tuple[str, ...]:
    """Return the sites that have replaced their export in `roster`, which a search would still use today.

    `offering_sites` are the keys of `read_fit_budgets`.
    """
    store, changed_sites = services.store, [site for site in roster.sites if site.name not in offering_sites]
    # A population has no previous export.
    if not changed_sites or roster.dictionary.population:
        return ()
    views = {
        name: await build_site_view(services, name, offer)
        for name in sorted(store.state.sites)
        if (offer := await _read_usable_offer(store, name))
    }
    plans = await store.read_plans(store.state.plans.digest)
    exports = decide_step(plans, roster.dictionary, views, get_today()).exports
    return tuple(
        site.name
        for site in changed_sites
        if site.name in exports and exports[site.name].first_cohort_id == site.cohorts[0].cohort_id
    )
