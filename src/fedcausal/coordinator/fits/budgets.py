"""What each site of a roster can still spend on fits."""

from collections.abc import Collection

from fedcausal.api.site_messages import Offer
from fedcausal.coordinator.searches.enrolment import build_site_view
from fedcausal.coordinator.searches.steps import decide_step
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.exclusions import find_departure, find_offer_exclusion
from fedcausal.coordinator.state.store import Store
from fedcausal.effects.fit_records import FitBudget
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.calendar_clock import get_today


async def _read_usable_offer(store: Store, name: str) -> Offer | None:
    site = store.state.sites[name]
    if site.offer is None or find_departure(store.state, name):
        return None
    offer = await store.read_offer(site.offer.digest)
    return None if find_offer_exclusion(name, site, offer) else offer


async def read_fit_budgets(store: Store, roster: Roster) -> dict[str, FitBudget]:
    """Return the sites whose export in service has all of their cohorts in `roster`.

    An offer can lag behind the site's charges, and knows nothing of a fit's later rounds. So the fits in the
    state count too. The site enforces its allowance by itself, whatever this returns.
    """
    budgets = {}
    for site in roster.sites:
        if not (offer := await _read_usable_offer(store, site.name)):
            continue
        offered_ids = {cohort.cohort_id for cohort in offer.cohorts_in_service}
        if offered_ids.issuperset(cohort.cohort_id for cohort in site.cohorts):
            fits = [
                fit
                for fit in store.state.fits.values()
                if not offered_ids.isdisjoint(fit.cohort_ids.get(site.name, ()))
            ]
            unspent_share = sum(fit.status.share - fit.spent_share for fit in fits if fit.is_active)
            share = min(
                FitBudget(offer.fit_allowance, offer.fit_remaining).remaining_share,
                1 - sum(fit.spent_share for fit in fits),
            )
            remaining = offer.fit_allowance.scale_by(max(share - unspent_share, 0.0))
            budgets[site.name] = FitBudget(offer.fit_allowance, remaining)
    return budgets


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
