"""The endpoints that sites call. `fedcausal.api.site_messages` specifies them."""

from typing import Any

from msgspec.structs import replace

from fedcausal.api import site_messages as messages
from fedcausal.api.endpoints import Endpoint, LedgerRequest
from fedcausal.coordinator.http.router import Consistency, Context, Priority, Router
from fedcausal.coordinator.state.commands.sites import get_offer_tag
from fedcausal.protocol.errors import NotFoundError

router = Router()


def _define_endpoint(method: str, path: str, request_type: type | None) -> Endpoint[Any, Any]:
    return Endpoint(method, path, "", request_type, None, "site")


@router.serve(
    _define_endpoint("GET", messages.LEADER_PATH, messages.LeaderWatch), Consistency.LOCAL, is_routine=True
)
async def watch_leader(context: Context, watch: messages.LeaderWatch) -> messages.LeaderReport:
    def get_url() -> str:
        return node.settings.address.url if node.is_leading else node.get_leader_url() or ""

    node = context.node
    await node.leadership_changes.wait_until(
        lambda: get_url() != watch.known_url, messages.LEADER_WATCH_DURATION
    )
    return messages.LeaderReport(get_url())


@router.serve(_define_endpoint("GET", messages.STUDY_PATH, None), Consistency.QUORUM, is_routine=True)
async def get_study(context: Context) -> messages.Study:
    dictionary = await context.node.store.read_dictionary(context.state.dictionary_digest)
    # No site uses these declarations, and a site of an earlier release cannot decode them.
    populations = tuple(record.population for record in context.state.populations.values())
    official, in_service = next(context.state.iterate_official_searches(), None), dictionary
    if official and official.status.roster_version:
        in_service = (await context.node.store.read_roster(official.status.roster_version)).dictionary
    return messages.Study(
        replace(dictionary, tiers=(), annotations=(), cut_points=()),
        populations,
        in_service.select_definitions(in_service.names) != dictionary.select_definitions(dictionary.names),
    )


@router.serve(
    _define_endpoint("PUT", messages.OFFER_PATH, messages.OrderedOffer),
    Consistency.LEADER,
    messages.MAX_OFFER_BYTES,
    Priority.BULK,
    is_routine=True,
)
async def record_offer(context: Context, offer: messages.OrderedOffer) -> None:
    await context.node.get_leader().site_service.record_offer(context.caller, context.token_hash, offer)


@router.serve(_define_endpoint("GET", messages.CONSENT_PATH, None), Consistency.QUORUM, is_routine=True)
async def get_consent(context: Context) -> messages.Consent:
    study_names = context.state.get_memberships(context.caller)
    if (offer_state := context.state.sites[context.caller].offer) is None:
        return messages.Consent(cohort_ids=(), study_names=study_names)
    offer = await context.node.store.read_offer(offer_state.digest)
    names = {name for cohort in offer.cohorts for name in cohort.variable_names}
    return messages.Consent(
        tuple(sorted(names)),
        offer.allows_evidence_bundles,
        tuple(item.name for item in offer.populations),
        offer.answerable_ids,
        study_names,
    )


@router.serve(
    _define_endpoint("GET", messages.HISTORY_PATH, messages.HistoryRequest),
    Consistency.QUORUM,
    is_routine=True,
)
async def get_history(context: Context, request: messages.HistoryRequest) -> messages.HistoryPage:
    if context.state.format_version < 7:
        raise NotFoundError("the replicas keep no site's history until all of them are upgraded")
    site, history = context.state.sites[context.caller], None
    if (digest := site.history_digest) not in ("", request.known_digest):
        content = await context.node.store.log.read_segment(digest)
        history = messages.decode_message(content, messages.SealedHistory)
    return messages.HistoryPage(digest, history)


@router.serve(
    _define_endpoint("PUT", messages.HISTORY_PATH, messages.HistoryUpdate),
    Consistency.LEADER,
    messages.MAX_HISTORY_BYTES,
    Priority.BULK,
)
async def record_history(context: Context, update: messages.HistoryUpdate) -> None:
    await context.node.get_leader().site_service.record_history(context.caller, context.token_hash, update)


@router.serve(
    _define_endpoint("GET", messages.LEDGER_PATH, LedgerRequest), Consistency.QUORUM, is_routine=True
)
async def get_ledger_page(context: Context, request: LedgerRequest) -> messages.LedgerPage:
    page = await context.node.services.ledgers.read_page(context.caller, request.after)
    # Until state format 8, a leader of an earlier release could store an offer without its epochs.
    return replace(
        page,
        entry_format_version=messages.ENTRY_FORMAT_VERSION if context.state.format_version >= 8 else 0,
        offer_tag=get_offer_tag(context.state.sites[context.caller]),
    )


@router.serve(
    _define_endpoint("POST", messages.LEDGER_PATH, messages.EndorsedLedgerEntry),
    Consistency.LEADER,
    messages.MAX_LEDGER_ENTRY_BYTES,
    Priority.BULK,
)
async def append_ledger_entry(context: Context, entry: messages.EndorsedLedgerEntry) -> None:
    await context.node.get_leader().site_service.append_ledger_entry(context.caller, entry)


@router.serve(
    _define_endpoint("POST", messages.WORK_PATH, messages.WorkPoll),
    Consistency.LEADER,
    messages.MAX_POLL_BYTES,
    is_routine=True,
)
async def poll_work(context: Context, poll: messages.WorkPoll) -> messages.WorkUpdate:
    update = await context.node.get_leader().site_service.poll_work(context.caller, poll)
    if update.batches:
        # A search wakes the polls of all sites at once.
        await context.node.write_pacer.admit_write()
    return replace(update, study_names=context.state.memberships.get(context.caller, ()))


@router.serve(
    _define_endpoint("POST", messages.ANSWERS_PATH, messages.Submission),
    Consistency.LEADER,
    messages.MAX_SUBMISSION_BYTES,
    Priority.BULK,
)
async def record_submission(context: Context, submission: messages.Submission) -> None:
    await context.node.get_leader().site_service.record_submission(context.caller, submission)


@router.serve(
    _define_endpoint("POST", messages.PAID_ANSWER_PATH, messages.PaidAnswerRequest), Consistency.LEADER
)
async def read_paid_answer(context: Context, request: messages.PaidAnswerRequest) -> messages.PaidAnswer:
    return await context.node.get_leader().site_service.read_paid_answer(context.caller, request)
