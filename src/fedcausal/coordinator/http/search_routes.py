"""The endpoints for searches, schedules, decided tests and sites."""

import asyncio
import logging
from contextlib import nullcontext
from itertools import islice

import msgspec
from msgspec.structs import asdict, replace
from starlette.responses import Response

from fedcausal.api import endpoints as api
from fedcausal.api.site_messages import LedgerPage, Offer
from fedcausal.coordinator.consent import (
    check_quorum_fraction,
    check_thresholds,
    list_withheld_sites,
    read_concealed_roster,
)
from fedcausal.coordinator.http.deletion import delete_copied_search
from fedcausal.coordinator.http.router import Consistency, Context, Priority, Router
from fedcausal.coordinator.http.routing import build_json_response
from fedcausal.coordinator.searches.estimate import estimate_site_costs, summarize_estimate
from fedcausal.coordinator.sites.exclusions import find_offer_exclusion, find_study_exclusion
from fedcausal.coordinator.state.commands import searches as commands
from fedcausal.coordinator.state.official_settings import get_official_settings, list_official_differences
from fedcausal.coordinator.state.records import SearchRecord, State
from fedcausal.coordinator.workers import messages
from fedcausal.discovery.validation import check_settings
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.roster import Roster, WaitingRecords
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.study_names import qualify_search_id

logger = logging.getLogger(__name__)
router = Router()

_MAX_TEST_REQUEST_BYTES = 8 << 20
_UNDECIDED = msgspec.Raw(b"null")


def _describe_search(state: State, search: SearchRecord) -> api.SearchStatus:
    qualified_id = qualify_search_id(state.study_name, search.status.search_id)
    is_sealed = search.publication is not None and qualified_id not in state.unsealed_searches
    return replace(
        search.status,
        is_sealed=is_sealed,
        replaces_official=search.replaces_official,
        is_official=search is next(state.iterate_official_searches(), None),
        scheduled_by=search.scheduled_by or msgspec.UNSET,
    )


def _get_status(context: Context) -> api.SearchStatus:
    return _describe_search(context.state, context.state.get_search(context.path["search_id"]))


async def _check_settings(context: Context, settings: SearchSettings, changes_official: bool) -> None:
    if changes_official and settings.kind != "official":
        raise InputError(f"changes_official needs kind 'official', not {settings.kind!r}")
    if changes_official and settings.population:
        raise InputError(
            f"a search in population {settings.population!r} cannot change the official settings"
        )
    dictionary = await context.node.store.read_search_dictionary(settings.population_name)
    await asyncio.to_thread(check_settings, settings, dictionary)
    await check_quorum_fraction(context.node.store, _list_expected_sites(context.state), settings)


@router.serve(api.SUBMIT_SEARCH, Consistency.LEADER)
async def submit_search(context: Context, request: api.SearchRequest) -> api.SearchStatus:
    search_id, settings = context.path["search_id"], request.get_settings()
    # Official schedules follow a change of the official settings.
    async with context.node.services.settings_lock if request.changes_official else nullcontext():
        # The dictionary may have changed since the first submission, whose settings a repeat must equal.
        if not (search_id in context.state.searches or context.is_applied):
            await _check_settings(context, settings, request.changes_official)
        await context.commit(
            commands.SubmitSearch(search_id, settings, context.caller, request.name, request.changes_official)
        )
    return _get_status(context)


@router.serve(api.ESTIMATE_SEARCH, Consistency.QUORUM)
async def estimate_search(context: Context, request: api.SearchRequest) -> api.SearchEstimate:
    settings = request.get_settings()
    await _check_settings(context, settings, request.changes_official)
    differences = list_official_differences(context.state, settings)
    is_demoted = settings.kind == "official" and differences and not request.changes_official
    kind = "exploratory" if is_demoted else settings.kind
    sites = await estimate_site_costs(
        context.node.store, context.node.services.ledgers, kind, settings.population_name
    )
    return api.SearchEstimate(
        kind, differences, sites, summarize_estimate(settings.kind, kind, differences, sites)
    )


@router.serve(api.LIST_OFFICIAL_SETTINGS, Consistency.QUORUM)
async def list_official_settings(context: Context) -> list[api.OfficialSettings]:
    current = get_official_settings(context.state)
    return context.state.official_settings[::-1] or ([current] if current else [])


@router.serve(api.LIST_SEARCHES, Consistency.PREFER_QUORUM)
async def list_searches(context: Context, request: api.SearchListRequest) -> Response:
    if not (context.has_quorum or request.allow_stale):
        raise UnavailableError(
            "this replica has no quorum; pass allow_stale to list its last official search"
        )
    searches = (
        reversed(context.state.searches.values())
        if context.has_quorum
        else islice(context.state.iterate_official_searches(), 1)
    )
    matches = (search for search in searches if request.state in (None, search.status.state))
    page = islice(matches, request.offset, request.offset + request.limit)
    return build_json_response([_describe_search(context.state, search) for search in page])


@router.serve(api.GET_SEARCH, Consistency.QUORUM)
async def get_search(context: Context, request: api.StatusRequest) -> api.SearchStatus:
    def is_finished() -> bool:
        return not context.state.get_search(context.path["search_id"]).is_active

    await context.node.store.changes.wait_until(is_finished, request.wait)
    return _get_status(context)


@router.serve(api.CANCEL_SEARCH, Consistency.LEADER)
async def cancel_search(context: Context) -> api.CancelOutcome:
    search_id = context.path["search_id"]
    await context.confirm_quorum()
    _check_may_cancel(context.caller, context.state.get_search(search_id), context.has_role("admin"))
    await context.commit(commands.CancelSearch(search_id, context.caller))
    logger.info("cancellation requested", extra={"caller": context.caller, "search_id": search_id})
    status = _get_status(context)
    is_too_late = status.state != "cancelled"
    if is_too_late:
        detail = f"Search {search_id} was not cancelled: it had already ended as {status.state}."
    else:
        detail = f"Search {search_id} was cancelled by {status.cancelled_by or 'an analyst'}."
    return api.CancelOutcome(**asdict(status), is_too_late=is_too_late, detail=detail)


def _check_may_cancel(caller: str, search: SearchRecord, is_admin: bool) -> None:
    status = search.status
    owner = search.scheduled_by or status.submitted_by
    if caller != owner and not is_admin:
        raise AuthorizationError(f"only {owner!r} or an admin may cancel search {status.search_id!r}")


@router.serve(api.DELETE_SEARCH, Consistency.LEADER)
async def delete_search(context: Context, request: api.DeletionRequest) -> None:
    await delete_copied_search(context, request)


@router.serve(api.LIST_SCHEDULES, Consistency.QUORUM)
async def list_schedules(context: Context) -> dict[str, api.Schedule]:
    return {name: entry.schedule for name, entry in context.state.schedules.items()}


@router.serve(api.SET_SCHEDULE, Consistency.LEADER)
async def set_schedule(context: Context, request: api.ScheduleRequest) -> None:
    name, schedule = context.path["name"], api.Schedule(request.utc_time, request.settings)
    api.check_name(f"{name}-YYYY-MM-DD-HHMM")
    async with context.node.services.settings_lock:
        if not context.is_applied:
            await _check_settings(context, schedule.settings, request.changes_official)
            await check_thresholds(context.node.store, _list_expected_sites(context.state), schedule.settings)
        await context.commit(commands.SetSchedule(name, schedule, context.caller, request.changes_official))


def _list_expected_sites(state: State) -> list[str]:
    """A site that offers nothing, as after a restriction without a service, counts by its earlier cohorts."""
    return [
        name
        for name, site in sorted(state.sites.items())
        if site.offer and not state.has_left(name)
        if any(not site.cohorts[key].has_too_few_records for key in site.offer.cohort_ids or site.cohorts)
    ]


@router.serve(api.DELETE_SCHEDULE, Consistency.LEADER)
async def delete_schedule(context: Context) -> None:
    await context.commit(commands.SetSchedule(context.path["name"], None))


@router.serve(api.GET_ROSTER, Consistency.QUORUM)
async def get_roster(context: Context) -> Roster:
    store, version = context.node.store, context.path["roster_version"]
    withheld_sites = await list_withheld_sites(store, store.state.get_roster(version).list_evidence_sites())
    return await read_concealed_roster(store, version, withheld_sites)


@router.serve(api.LIST_TESTS, Consistency.QUORUM)
async def list_tests(context: Context, request: api.TestPageRequest) -> bytes:
    services = context.node.services
    view = await services.build_reader_view(context.path["roster_version"])
    return await services.run_read_task(messages.ListTests(view, request), request.limit)


@router.serve(api.FIND_TESTS, Consistency.QUORUM, _MAX_TEST_REQUEST_BYTES, Priority.INTERACTIVE)
async def find_tests(context: Context, request: api.TestRequest) -> bytes:
    return await context.node.services.find_tests(context.path["roster_version"], request)


@router.serve(api.DECIDE_TESTS, Consistency.LEADER, _MAX_TEST_REQUEST_BYTES)
async def decide_tests(context: Context, request: api.TestRequest) -> bytes:
    services, roster_version = context.node.services, context.path["roster_version"]

    async def handle_call(call: messages.Call, attachment: bytes) -> list[str]:
        if not isinstance(call, messages.CommitTests):
            return await services.handle_read_call(call, attachment)
        # The earliest record of a key wins, so a delayed request overwrites nothing.
        async with services.deletion_lock:
            if not any(roster_version in s.status.roster_versions for s in context.state.searches.values()):
                raise NotFoundError(f"every search of roster version {roster_version!r} was deleted")
            writer = context.node.get_leader().writer
            await writer.commit(commands.DecideTests(roster_version, call.digest), attachment)
        return []

    await context.node.store.log.read_barrier()
    await services.run_read_task(
        messages.ComputeTests(services.get_roster_view(roster_version), request),
        len(request.keys),
        handle_call,
    )
    return await find_tests(context, request)


@router.serve(api.GET_DICTIONARY, Consistency.QUORUM)
async def get_dictionary(context: Context) -> Dictionary:
    return await context.node.store.read_dictionary(context.state.dictionary_digest)


@router.serve(api.LIST_SITES, Consistency.QUORUM)
async def list_sites(context: Context) -> list[api.SiteStatus]:
    return [await _describe_site(context, name) for name in sorted(context.state.sites)]


@router.serve(api.GET_SITE_LEDGER, Consistency.QUORUM)
async def get_site_ledger(context: Context, request: api.LedgerRequest) -> LedgerPage:
    """A ledger's chain runs through the charges of all the site's studies, so no part can be left out."""
    name, state = context.path["name"], context.node.store.cluster_state
    context.state.get_site(name)
    study_names = {key for key in state.list_study_names() if name in state.select_study(key).sites}
    if not (study_names.issubset(context.list_studies()) or context.has_role("auditor")):
        raise AuthorizationError(
            f"the ledger of site {name!r} has charges of other studies, so it needs role 'auditor'"
        )
    return await context.node.services.ledgers.read_page(name, request.after)


async def _describe_site(context: Context, name: str) -> api.SiteStatus:
    site = context.state.sites[name]
    status = api.SiteStatus(
        name=name,
        state="invited",
        changed_at=site.presence_changed_at,
        spent_rho=site.spent_rho,
        ledger_entry_count=site.ledger_entry_count,
    )
    if site.offer:
        offer = await context.node.store.read_offer(site.offer.digest)
        cohorts = {cohort.cohort_id: site.cohorts[cohort.cohort_id] for cohort in offer.cohorts}
        dictionary = await context.node.store.read_dictionary(context.state.dictionary_digest)
        exclusion = find_offer_exclusion(name, site, offer) or find_study_exclusion(name, offer, dictionary)
        status = replace(
            status,
            detail=exclusion.detail if exclusion and context.state.counts_in_quorum(name) else "",
            state=await _classify_site(context, name, offer, dictionary),
            cohorts=offer.cohorts,
            waiting=WaitingRecords(has_waiting_refresh=offer.has_waiting_refresh, sealed_on=offer.sealed_on),
            noisy_record_count=sum(cohort.noisy_record_count or 0 for cohort in cohorts.values()) or None,
            lifetime_rho=offer.lifetime_rho,
            budgets=tuple(api.CohortBudget(key, cohort.spent_rho) for key, cohort in cohorts.items()),
            signed_cohort_ids=tuple(offer.cohort_signatures),
        )
    return replace(status, state="revoked") if context.state.is_revoked(name) else status


async def _classify_site(
    context: Context, name: str, offer: Offer, dictionary: Dictionary
) -> api.SiteStateName:
    site = context.state.sites[name]
    if (site.is_offer_unconfirmed or offer.awaits_service) and context.state.counts_in_quorum(name):
        return "unconfirmed"
    if site.is_withdrawn:
        return "withdrawn"
    if offer.status != "approved":
        return "needs_recovery" if offer.recovery_reason else offer.status
    if site.public_key is None:
        return "unconfirmed"
    if offer.release_mismatch:
        return "other_release"
    if find_study_exclusion(name, offer, dictionary):
        return "other_study_file"
    if not await context.node.store.has_approved(offer, context.state.dictionary_digest):
        return "not_approved"
    return "online" if site.is_online else "offline"
