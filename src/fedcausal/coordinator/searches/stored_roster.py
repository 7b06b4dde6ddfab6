"""The roster of a stored-only search: the sites of the last graph that still consent. No site is asked."""

from msgspec.structs import replace

from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.coordinator.searches.enrolment import Assessment, Enrolment, describe_records
from fedcausal.coordinator.sites.exclusions import find_departure, find_offer_exclusion, find_site_change
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.plans import build_roster
from fedcausal.protocol.roster import TEST_CODE_VERSION, ExcludedSite, Roster, RosterSite, WaitingRecords


async def assess_stored_sites(
    store: Store, enrolment: Enrolment, dictionaries: list[Dictionary]
) -> Assessment:
    stored, dictionary = await _read_newest_roster(store, dictionaries, enrolment.population_name)
    assert stored.plan is not None
    sites = {site.name: site for site in stored.sites}
    outcomes = {
        name: await _assess_site(store, enrolment, name, sites.get(name))
        for name in sorted(store.state.sites)
    }
    waiting = {name: item for name, item in outcomes.items() if isinstance(item, WaitingRecords)}
    if not waiting:
        raise InputError("no site of the last graph still consents, so no stored answer can be used")
    roster = build_roster(dictionary, [sites[name] for name in waiting], stored.plan, stored.earlier_plans)
    return Assessment(
        roster, [], [item for item in outcomes.values() if isinstance(item, ExcludedSite)], waiting
    )


def is_equivalent(first: Dictionary, second: Dictionary) -> bool:
    """Return whether the approvals and exports under one dictionary also hold under the other."""
    if first.study_digest != second.study_digest:
        return False
    return compute_dictionary_digest(first) == compute_dictionary_digest(second) and (
        first.select_definitions(first.names) == second.select_definitions(second.names)
    )


async def _read_newest_roster(
    store: Store, dictionaries: list[Dictionary], population_name: str
) -> tuple[Roster, Dictionary]:
    """Also return the first of `dictionaries` that is equivalent to the roster's."""
    published = (
        search
        for search in reversed(store.state.searches.values())
        if search.publication and search.status.settings.population_name == population_name
    )
    for search in (next(store.state.iterate_official_searches(), None), next(published, None)):
        if search and search.status.roster_version:
            roster = await store.read_roster(search.status.roster_version)
            for dictionary in dictionaries if roster.test_code_version == TEST_CODE_VERSION else ():
                if is_equivalent(dictionary, roster.dictionary):
                    return roster, dictionary
    raise InputError(
        "a stored-only search uses the answers of the last graph, and there is none of this release and "
        + (
            "population; run a search in it first"
            if population_name
            else "dictionary; run an official search first"
        )
    )


async def _assess_site(
    store: Store, enrolment: Enrolment, name: str, site: RosterSite | None
) -> WaitingRecords | ExcludedSite:
    if departure := find_departure(store.state, name):
        return departure
    state = store.state.sites[name]
    if site is None or state.offer is None:
        return ExcludedSite(name, "not_stored", "the site is not in the graph whose answers are used")
    offer = await store.read_offer(state.offer.digest)
    cohort_ids = [cohort.cohort_id for cohort in site.cohorts]
    if exclusion := (
        find_offer_exclusion(name, state, offer)
        or await find_site_change(store, site)
        or enrolment.find_bar(name, cohort_ids)
    ):
        return exclusion
    for export in offer.select_population(enrolment.population_name).exports:
        usable_ids = [
            cohort.cohort_id
            for cohort in export.cohorts
            if not state.cohorts[cohort.cohort_id].has_too_few_records
        ]
        if cohort_ids[0] in usable_ids:
            records = describe_records(offer, export)
            return (
                records
                if usable_ids == cohort_ids
                else replace(records, reason="next_search", sealed_on=None)
            )
    return WaitingRecords()
