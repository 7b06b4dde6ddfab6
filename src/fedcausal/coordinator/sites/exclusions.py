"""Why a site's stored offer cannot be used. Graphs and the status of sites give the same reasons."""

from fedcausal.api.site_messages import (
    MAX_REFUSAL_DETAIL_LENGTH,
    RECOVERY_DETAILS,
    Offer,
)
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.site_records import SiteState
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.extraction import find_study_mismatch
from fedcausal.protocol.population import SMALL_POPULATION_DETAIL
from fedcausal.protocol.roster import ExcludedSite, Roster, RosterSite


class SitesChangedError(Exception):
    """The sites `names` have left, or have retracted records, since a roster of them was built."""

    def __init__(self, names: list[str]) -> None:
        super().__init__(names)
        self.names = names


def find_departure(state: State, name: str) -> ExcludedSite | None:
    """The answers of a site that has left are not used again, even though they are stored."""
    if state.is_revoked(name):
        return ExcludedSite(name, "revoked", "the site's credential was revoked")
    if state.has_left(name) and state.sites[name].is_offer_unconfirmed:
        detail = "the site is withdrawn in the backup, and has sent no offer since the restore"
        if state.sites[name].may_have_rejoined:
            remedy = "if it has not rejoined, the operator runs `fedcausal cluster confirm-consent`"
            return ExcludedSite(name, "unconfirmed", f"{detail}; {remedy} or `revoke`")
        return ExcludedSite(name, "withdrawn", detail)
    if state.has_left(name):
        return ExcludedSite(name, "withdrawn", "the steward withdrew from the study")
    return None


async def check_consent(store: Store, roster: Roster) -> None:
    """Raise SitesChangedError if a site's offer no longer covers its stored answers in `roster`."""
    if names := [site.name for site in roster.sites if await find_site_change(store, site)]:
        raise SitesChangedError(names)


async def find_site_change(store: Store, site: RosterSite) -> ExcludedSite | None:
    offer_state = store.state.sites[site.name].offer
    if departure := find_departure(store.state, site.name):
        return departure
    if offer_state is None or {item.cohort_id for item in site.cohorts}.issubset(offer_state.cohort_ids):
        return None
    offer = await store.read_offer(offer_state.digest)
    if offer.status != "approved":
        return describe_empty_offer(site.name, offer)
    if site.variable_names - {name for cohort in offer.cohorts for name in cohort.variable_names}:
        return ExcludedSite(site.name, "not_approved", "the site no longer offers all the stored variables")
    return ExcludedSite(site.name, "snapshot_changed", "the site no longer offers the stored records")


def describe_empty_offer(name: str, offer: Offer) -> ExcludedSite:
    if exclusion := find_recovery_exclusion(name, offer):
        return exclusion
    if offer.awaits_service:
        detail = "the steward has confirmed the site's spending, and its service has sent no offer since"
        return ExcludedSite(name, "unconfirmed", detail)
    if offer.status == "no_export":
        return ExcludedSite(
            name, "no_export", "the steward has approved the study, but no export is in service"
        )
    return ExcludedSite(name, "not_approved", "the steward has not approved the study")


def find_population_exclusion(
    state: State, name: str, offer: Offer, population_name: str
) -> ExcludedSite | None:
    """Return why the site answers no query about the population. The empty name stands for all records."""
    if offer.status != "approved" or not offer.exports:
        return describe_empty_offer(name, offer)
    if not population_name:
        return None
    site, population = state.sites[name], state.get_population(population_name).population
    offered = next((item for item in offer.populations if item.name == population.name), None)
    if offered is None or offered.export.definitions.population != population:
        detail = f"population {population.name!r} is not approved, or the site lacks one of its variables"
        return ExcludedSite(name, "population_not_approved", detail)
    if offered.exceeded_limit:
        return ExcludedSite(name, "over_budget", offered.exceeded_limit[:MAX_REFUSAL_DETAIL_LENGTH])
    if all(site.cohorts[cohort.cohort_id].has_too_few_records for cohort in offered.export.cohorts):
        return ExcludedSite(name, "too_few_records", SMALL_POPULATION_DETAIL)
    return None


def find_recovery_exclusion(name: str, offer: Offer) -> ExcludedSite | None:
    if offer.recovery_reason is None:
        return None
    return ExcludedSite(name, "needs_recovery", RECOVERY_DETAILS[offer.recovery_reason])


def find_study_exclusion(name: str, offer: Offer, dictionary: Dictionary) -> ExcludedSite | None:
    for cohort in offer.cohorts:
        if mismatch := find_study_mismatch(dictionary.study_digest, cohort.extraction):
            remedy = "the steward runs `fedcausal site snapshot` with that file and --omop"
            return ExcludedSite(name, "other_study_file", f"{mismatch}; {remedy}")
    return None


def find_offer_exclusion(name: str, site: SiteState, offer: Offer) -> ExcludedSite | None:
    """Return why `offer`, the stored offer of `site`, cannot be used until the site replaces it."""
    if site.is_offer_unconfirmed and not site.is_ledger_unconfirmed:
        detail = "the site has sent no offer for this study since its readmission, a new token or a restore"
        return ExcludedSite(name, "unconfirmed", detail)
    if site.is_offer_unconfirmed:
        detail = (
            "the site has not confirmed its approval since the cluster was restored from a backup; unless "
            "its service has run since before the restore, the steward runs `fedcausal site confirm-spending`"
        )
        return ExcludedSite(name, "unconfirmed", detail)
    if offer.status != "approved":
        return (
            describe_empty_offer(name, offer)
            if offer.awaits_service
            else find_recovery_exclusion(name, offer)
        )
    if site.public_key is None:
        detail = "the site has not confirmed its approval since its token was replaced"
        return ExcludedSite(name, "unconfirmed", detail)
    if offer.release_mismatch:
        return ExcludedSite(name, "other_release", offer.release_mismatch)
    return None
