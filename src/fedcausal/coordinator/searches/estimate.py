"""What a search would cost, worded once for the command line, the client and the web app."""

from collections.abc import Container, Sequence

from fedcausal.api.endpoints import Quota, SiteCost
from fedcausal.coordinator.searches.quorum import format_names
from fedcausal.coordinator.sites.exclusions import find_population_exclusion
from fedcausal.coordinator.sites.ledgers import Ledgers
from fedcausal.coordinator.state.store import Store
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.protocol.roster import Cohort
from fedcausal.protocol.settings import SettingsKind


async def estimate_site_costs(
    store: Store, ledgers: Ledgers, kind: SettingsKind, population_name: str = ""
) -> tuple[SiteCost, ...]:
    """A patient is in one cohort, so a site's cost is the largest of any cohort."""
    costs = []
    for name, site in sorted(store.state.sites.items()):
        if site.offer and site.offer.cohort_ids and not store.state.has_left(name):
            offer, charged_ids = (
                await store.read_offer(site.offer.digest),
                await ledgers.find_round_charges(name),
            )
            exclusion = find_population_exclusion(store.state, name, offer, population_name)
            cohorts = () if exclusion else offer.select_population(population_name).cohorts
            asked = [item for item in cohorts if not site.cohorts[item.cohort_id].has_too_few_records]
            rhos = [_sum_unpaid_rhos(item, charged_ids) for item in asked if kind != "stored_only"]
            lifetime = Quota(max(offer.lifetime_rho - site.spent_rho, 0.0), offer.lifetime_rho)
            costs.append(
                SiteCost(name, max(rhos, default=0.0), lifetime, exclusion.detail if exclusion else "")
            )
    return tuple(costs)


def _sum_unpaid_rhos(cohort: Cohort, charged_ids: Container[tuple[str, str]]) -> float:
    plan = cohort.noise_plan
    unpaid = [name for name in QUERY_ROUNDS if (cohort.cohort_id, name) not in charged_ids]
    return sum(get_round_price(plan.price, name, plan.min_record_count).rho for name in unpaid)


def summarize_estimate(
    requested_kind: SettingsKind, kind: SettingsKind, differences: Sequence[str], sites: Sequence[SiteCost]
) -> tuple[str, ...]:
    names = ", ".join(differences)
    if "population" in differences:
        effect = "It covers a population, so it does not replace the official graph."
    elif kind != requested_kind:
        effect = f"It differs from the official settings in {names}, so it runs as exploratory."
    elif kind != "official":
        effect = "It does not replace the official graph."
    elif differences:
        effect = f"It changes the official settings in {names}, and replaces the official graph."
    else:
        effect = "It replaces the official graph."
    included = [site for site in sites if not site.exclusion]
    cost = _describe_cost(kind, included) if included or not sites else []
    return (effect, *cost, *_describe_exclusions(sites), *_describe_budget(sites))


def _describe_exclusions(sites: Sequence[SiteCost]) -> list[str]:
    names: dict[str, list[str]] = {}
    for site in sites:
        names.setdefault(site.exclusion, []).append(site.name)
    return [f"It would exclude {format_names(items)}: {cause}." for cause, items in names.items() if cause]


def _describe_cost(kind: SettingsKind, sites: Sequence[SiteCost]) -> list[str]:
    if kind == "stored_only":
        return ["It costs nothing: it uses stored answers only."]
    if not sites:
        return ["No site has an approved snapshot yet, so the cost is unknown."]
    if not (planned_rho := max(site.planned_rho for site in sites)):
        return ["It costs nothing: every site has paid for its answers already."]
    return [
        f"It costs any patient at most rho {round(planned_rho, 8):.3g}, which the stewards have reserved. "
        "The first search after an export pays that, whatever its settings, and later ones are free."
    ]


def _describe_budget(sites: Sequence[SiteCost]) -> list[str]:
    if not sites:
        return []
    lowest = min(sites, key=lambda site: site.lifetime.remaining_rho)
    remaining_rho, total_rho = round(lowest.lifetime.remaining_rho, 8), lowest.lifetime.total_rho
    return [f"The lowest remaining lifetime rho is {remaining_rho:.3g} of {total_rho:.3g}, at {lowest.name}."]
