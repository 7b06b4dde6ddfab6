"""The endpoints for populations."""

from fedcausal.api import population_endpoints as api
from fedcausal.coordinator.consent import list_withheld_sites
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.sites.exclusions import find_population_exclusion
from fedcausal.coordinator.state.commands.populations import DefinePopulation
from fedcausal.protocol.population_definition import parse_population

router = Router()


@router.serve(api.DEFINE_POPULATION, Consistency.LEADER)
async def define_population(context: Context, request: api.PopulationRequest) -> api.PopulationStatus:
    name = context.path["name"]
    if not context.is_applied:
        dictionary = await context.node.store.read_dictionary(context.state.dictionary_digest)
        await context.commit(
            DefinePopulation(parse_population(name, request.where, dictionary), context.caller)
        )
    return await _describe_population(context, name)


@router.serve(api.GET_POPULATION, Consistency.QUORUM)
async def get_population(context: Context) -> api.PopulationStatus:
    return await _describe_population(context, context.path["name"])


@router.serve(api.LIST_POPULATIONS, Consistency.QUORUM)
async def list_populations(context: Context) -> list[api.PopulationStatus]:
    return [await _describe_population(context, name) for name in sorted(context.state.populations)]


async def _describe_population(context: Context, name: str) -> api.PopulationStatus:
    record = context.state.get_population(name)
    site_names = [key for key in sorted(context.state.sites) if not context.state.has_left(key)]
    sites = [await _describe_site(context, key, name) for key in site_names]
    where = record.population.format_definition()
    return api.PopulationStatus(record.population, where, record.defined_by, record.defined_at, tuple(sites))


async def _describe_site(context: Context, name: str, population_name: str) -> api.PopulationSite:
    site = context.state.sites[name]
    if site.offer is None:
        return api.PopulationSite(name, "the site has sent no offer")
    offer = await context.node.store.read_offer(site.offer.digest)
    exclusion = find_population_exclusion(context.state, name, offer, population_name)
    cohorts = offer.select_population(population_name).cohorts
    record_count = sum(site.cohorts[cohort.cohort_id].noisy_record_count or 0 for cohort in cohorts)
    is_withheld = await list_withheld_sites(context.node.store, [name])
    return api.PopulationSite(
        name,
        exclusion.detail if exclusion else "",
        max((cohort.noise_plan.search_rho for cohort in cohorts), default=None),
        None if is_withheld else record_count or None,
    )
