"""Marks a read with the sites whose stewards withhold their evidence, so that the worker conceals them."""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from fedcausal.coordinator.state.official_settings import find_first_official_thresholds
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.workers.messages import GraphReference, RosterView
from fedcausal.evidence.concealment import STANDARD_THRESHOLDS_TEXT, Concealment, is_standard
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import TEST_CODE_VERSION, Roster
from fedcausal.protocol.settings import SearchSettings

_STANDARD_RECORD_FRACTIONS = (0.0, 0.5, 0.8, 1.0)


async def list_withheld_sites(store: Store, site_names: Iterable[str]) -> tuple[str, ...]:
    """Follow each site's latest offer in this replica's state, so that reads work without a quorum.

    An unavailable offer fails the read, because either guess would serve something that others do not.
    After a restore, the steward may have withheld the evidence since the backup.
    """
    withheld, sites = [], store.state.sites
    for name in site_names:
        site = sites[name]
        if site.offer is None or (site.is_offer_unconfirmed and not site.is_consent_confirmed_by_admin):
            withheld.append(name)
            continue
        # Every read passes here for every site, so a loaded offer costs no coroutine.
        if (offer := store.find_loaded_offer(site.offer.digest)) is None:
            offer = await store.read_offer(site.offer.digest)
            sites = store.state.sites
        if not offer.allows_evidence_bundles:
            withheld.append(name)
    return tuple(withheld)


async def conceal_roster(store: Store, roster_version: str, view: RosterView) -> RosterView:
    names = store.state.get_roster(roster_version).list_evidence_sites()
    return replace(view, withheld_sites=await list_withheld_sites(store, names))


async def read_concealed_roster(store: Store, roster_version: str, withheld_sites: Collection[str]) -> Roster:
    roster = await store.read_roster(roster_version)
    return Concealment(roster, withheld_sites).conceal_roster(roster)


async def conceal_graph(store: Store, graph: GraphReference) -> GraphReference:
    """A graph of an earlier release also gets its published explanations, which replace its answers."""
    publication = store.state.get_search(graph.search_id).publication
    view = await conceal_roster(store, graph.roster_version, graph.roster)
    entry = publication.find_explanations(view.withheld_sites) if publication else None
    digest = entry.digest if entry and entry.test_code_version != TEST_CODE_VERSION else ""
    return replace(graph, roster=view, explanations_digest=digest)


async def conceal_tests(store: Store, roster_version: str, view: RosterView) -> RosterView:
    """Like `conceal_roster`, for reads whose thresholds the caller chooses."""
    thresholds = (
        search.status.settings.thresholds
        for search in store.state.searches.values()
        if search.publication and search.status.roster_version == roster_version
    )
    view = replace(view, published_thresholds=tuple(dict.fromkeys(thresholds)))
    return await conceal_roster(store, roster_version, view)


async def check_quorum_fraction(store: Store, site_names: Sequence[str], settings: SearchSettings) -> None:
    """Refuse a fraction whose pauses, with those of others like it, would give a population's count."""
    if not settings.population or settings.quorum.record_fraction in _STANDARD_RECORD_FRACTIONS:
        return
    if withheld := await list_withheld_sites(store, site_names):
        raise InputError(
            f"the evidence of {join_some_names(withheld)} is withheld, and a freely chosen record_fraction "
            f"would reveal the population's count there; use one of {_STANDARD_RECORD_FRACTIONS}"
        )


async def check_thresholds(store: Store, site_names: Sequence[str], settings: SearchSettings) -> None:
    """Refuse a search whose verdicts, with those of others like it, would give away a concealed statistic.

    The official graph's thresholds stay permitted. Until there is one, the first official search to get a
    roster with other than standard thresholds sets them, even if it is cancelled or deleted.
    """
    if is_standard(settings.thresholds):
        return
    withheld = await list_withheld_sites(store, site_names)
    official = next(store.state.iterate_official_searches(), None)
    permitted = (
        official.status.settings.thresholds if official else find_first_official_thresholds(store.state)
    )
    is_official = permitted == settings.thresholds if permitted else settings.kind == "official"
    if withheld and not is_official:
        raise InputError(
            f"the evidence of {join_some_names(withheld)} is withheld, and verdicts under freely chosen "
            f"thresholds would reveal it; use those of the official graph, or {STANDARD_THRESHOLDS_TEXT}"
        )
