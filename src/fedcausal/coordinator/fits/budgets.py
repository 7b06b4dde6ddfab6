"""What each site of a roster can still spend on fits."""

from fedcausal.coordinator.sites.exclusions import find_departure, find_offer_exclusion
from fedcausal.coordinator.state.store import Store
from fedcausal.effects.fit_records import FitBudget
from fedcausal.protocol.roster import Roster


async def read_fit_budgets(store: Store, roster: Roster) -> dict[str, FitBudget]:
    """Return the sites whose export in service has all of their cohorts in `roster`.

    An offer can lag behind the site's charges, and knows nothing of a fit's later rounds. So the fits in the
    state count too. The site enforces its allowance by itself, whatever this returns.
    """
    budgets = {}
    for site in roster.sites:
        offer_state = store.state.sites[site.name].offer
        if offer_state is None or find_departure(store.state, site.name):
            continue
        offer = await store.read_offer(offer_state.digest)
        offered_ids = {cohort.cohort_id for cohort in offer.cohorts_in_service}
        if find_offer_exclusion(site.name, store.state.sites[site.name], offer):
            continue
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
