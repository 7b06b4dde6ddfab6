"""The endpoints for operators: identities, the dictionary, members, backups and health."""

import asyncio
import logging
from functools import partial

from msgspec.structs import replace
from starlette.responses import Response

from fedcausal.api import endpoints as api
from fedcausal.coordinator.audit.copying import copy_final_blocks
from fedcausal.coordinator.cluster_report import PROBE_BYTES
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.http.routing import has_quorum
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.state.commands import administration as commands
from fedcausal.coordinator.state.log_history import describe_loss, describe_rollback
from fedcausal.coordinator.state.official_settings import list_restorable_settings
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION, State
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.state.write_order import check_not_refused
from fedcausal.coordinator.storage.backup import encode_backup_state
from fedcausal.coordinator.upgrade import UPGRADE_PENDING
from fedcausal.discovery.validation import check_settings
from fedcausal.protocol.dictionary import MAX_LEVEL_COUNT, MAX_VARIABLE_COUNT, Dictionary
from fedcausal.protocol.dictionary_file import BINARY_LEVELS, is_valid_name
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.study_names import DEFAULT_STUDY, STUDY_HEADER, check_study_name, split_search_id
from fedcausal.replication.interface import MembershipStep
from fedcausal.transport.credentials import verify_authority_signature

logger = logging.getLogger(__name__)
router = Router()

MAX_DICTIONARY_BYTES = 16 << 20
_BINARY_TYPE = "application/octet-stream"


def describe_cluster(node: Node) -> api.ClusterStatus:
    status, state = node.store.log.get_status(), node.store.state
    unsealed = tuple(sorted(state.unsealed_searches))
    details = [status.detail] if status.detail else []
    if unsealed:
        details.append(f"{len(unsealed)} published searches are not yet stored on every replica")
    if is_upgrading := not state.is_upgraded:
        details.append(node.get_leader().upgrade.describe_wait() if node.is_leading else UPGRADE_PENDING)
    if rollback := state.log.rollback:
        details.append(describe_rollback(rollback))
    return api.ClusterStatus(
        cluster_id=node.settings.cluster_id,
        replica_id=status.replica_id,
        role=status.role,
        leader_id=status.leader_id,
        applied_slot=status.applied_slot,
        members=tuple(
            api.Member(
                name,
                state.replica_urls.get(name, ""),
                address,
                name not in status.unreachable_members,
                node.web_urls.get(name, ""),
            )
            for name, address in sorted(status.members.items())
        ),
        is_degraded=status.is_degraded or bool(unsealed or rollback) or is_upgrading,
        detail="; ".join(details),
        unsealed_searches=unsealed,
        forced_removals=status.forced_removals,
        worker_faults=node.services.describe_worker_faults(),
        compute_slots=node.services.compute_pool.remote_slot_counts,
        slow_replicas=status.slow_members,
        removed_replicas=status.removed_members,
        generation=node.certificates.generation,
        accepts_token_proofs=state.format_version >= 7,
        lost_writes=describe_loss(rollback) if rollback else "",
    )


def _describe_identity(state: State, name: str) -> api.IdentityStatus:
    identity = state.identities[name]
    return api.IdentityStatus(
        name, identity.role, state.is_revoked(name), identity.is_suspended, identity.expires_at
    )


def encode_dictionary(dictionary: Dictionary, study_name: str) -> bytes:
    _check_dictionary(dictionary)
    return encode_canonical(replace(dictionary, study_name="" if study_name == DEFAULT_STUDY else study_name))


def _check_dictionary(dictionary: Dictionary) -> None:
    if dictionary.population:
        raise InputError("the dictionary cannot have a population; use `fedcausal population define`")
    if not 0 < len(dictionary.variables) <= MAX_VARIABLE_COUNT:
        raise InputError(
            f"the dictionary has {len(dictionary.variables)} variables; expected 1 to {MAX_VARIABLE_COUNT}"
        )
    for variable in dictionary.variables:
        levels = variable.levels
        fixed_levels = {"continuous": (), "binary": BINARY_LEVELS}.get(variable.type)
        is_level_list = 2 <= len(set(levels)) == len(levels) <= MAX_LEVEL_COUNT
        if not is_valid_name(variable.name) or not (
            is_level_list if fixed_levels is None else levels == fixed_levels
        ):
            raise InputError(
                f"variable {variable.name[:200]!r} has an invalid name, or levels that do not fit its type"
            )
        if variable.lower is not None and variable.upper is not None and variable.lower >= variable.upper:
            raise InputError(f"the lower bound of variable {variable.name!r} is not below its upper bound")


def _require_write_order(state: State) -> None:
    """Before format 4 nothing would keep a delayed copy of the request from undoing a later write."""
    if state.format_version < 4:
        raise UnavailableError("the replicas are being upgraded; repeat the request when all run one release")


def _require_format_9(state: State) -> None:
    """A replica of an earlier release would ignore a token's lifetime, and cannot decode the newer roles."""
    if state.format_version < 9:
        raise UnavailableError("the replicas are being upgraded; repeat the request when all run one release")


def _check_membership_request(context: Context) -> None:
    """A membership change is not a command, so the state machine does not check it."""
    assert context.write_request is not None
    check_not_refused(context.state.writes, context.write_request)


def _log_action(context: Context, action: str) -> None:
    logger.info(action, extra={"caller": context.caller, "target": context.path})


@router.serve(api.GET_HEALTH, Consistency.LOCAL, is_routine=True)
async def get_health(context: Context) -> api.Health:
    is_current = context.node.store.log.get_status().leader_id is not None and await has_quorum(context.node)
    status, rollback = describe_cluster(context.node), context.state.log.rollback
    return api.Health(
        status.replica_id,
        status.role,
        is_current,
        status.is_degraded,
        STATE_FORMAT_VERSION,
        status.slow_replicas,
        rollback.rollback_id if rollback else "",
        context.node.web_urls.get(status.replica_id, ""),
    )


@router.serve(api.GET_CLUSTER, Consistency.WITNESSED, is_routine=True)
async def get_cluster(context: Context) -> api.ClusterStatus:
    status, names = describe_cluster(context.node), context.list_studies()
    search_ids = (key for key in status.unsealed_searches if split_search_id(key)[0] in names)
    return replace(status, unsealed_searches=tuple(search_ids))


@router.serve(api.GET_LINK_PROBE, Consistency.LOCAL, is_routine=True)
async def get_link_probe(context: Context) -> Response:
    return Response(bytes(PROBE_BYTES), media_type=_BINARY_TYPE)


@router.serve(api.GET_IDENTITY, Consistency.PREFER_QUORUM)
async def get_identity(context: Context) -> api.IdentityStatus:
    if session := context.state.sessions.get(context.token_hash):
        return api.IdentityStatus(session.name, session.roles[0], False, expires_at=session.expires_at)
    return _describe_identity(context.state, context.caller)


@router.serve(api.LIST_IDENTITIES, Consistency.QUORUM)
async def list_identities(context: Context) -> list[api.IdentityStatus]:
    return [_describe_identity(context.state, name) for name in sorted(context.state.identities)]


@router.serve(api.INVITE_IDENTITY, Consistency.LEADER)
async def invite_identity(context: Context, request: api.InviteRequest) -> None:
    if request.lifetime or request.role not in ("site", "analyst", "admin"):
        _require_format_9(context.state)
    name = context.path["name"]
    context.audit.detail = f"role={request.role} lifetime={request.lifetime:.0f}"
    # A replica of the previous release would ignore an unknown study, so the command must not name one.
    study_name = context.state.select_study(
        check_study_name(context.headers.get(STUDY_HEADER) or DEFAULT_STUDY)
    ).study_name
    context.audit.record_study(study_name)
    await context.commit(
        commands.InviteIdentity(name, request.role, request.token_hash, request.lifetime, study_name)
    )
    _log_action(context, "identity invited")


@router.serve(api.ROTATE_TOKEN, Consistency.LEADER)
async def rotate_token(context: Context, request: api.RotationRequest) -> None:
    if request.lifetime:
        _require_format_9(context.state)
    _require_write_order(context.state)
    context.audit.detail = "" if request.lifetime is None else f"lifetime={request.lifetime:.0f}"
    await context.commit(commands.SetToken(context.path["name"], request.token_hash, request.lifetime))
    _log_action(context, "token rotated")


@router.serve(api.REVOKE_IDENTITY, Consistency.LEADER)
async def revoke_identity(context: Context) -> None:
    await context.commit(commands.SetToken(context.path["name"], None))
    _log_action(context, "identity revoked")


@router.serve(api.REINSTATE_IDENTITY, Consistency.LEADER)
async def reinstate_identity(context: Context) -> None:
    await context.commit(commands.ReinstateIdentity(context.path["name"]))
    _log_action(context, "identity reinstated")


@router.serve(api.CONFIRM_CONSENT, Consistency.LEADER)
async def confirm_consent(context: Context) -> None:
    await context.commit(commands.ConfirmConsent(context.path["name"]))
    _log_action(context, "consent confirmed")


@router.serve(api.SET_DICTIONARY, Consistency.LEADER, MAX_DICTIONARY_BYTES)
async def set_dictionary(context: Context, dictionary: Dictionary) -> None:
    content = encode_dictionary(dictionary, context.study_name)
    _require_write_order(context.state)
    if (
        dictionary.tiers or dictionary.annotations or dictionary.cut_points
    ) and not context.state.is_upgraded:
        raise UnavailableError(
            "the replicas are being upgraded; set tiers, annotations and cut points when all run one release"
        )
    async with context.node.services.settings_lock:
        if not context.is_applied:
            current = await context.node.store.read_dictionary(context.state.dictionary_digest)
            settings = {name: entry.schedule.settings for name, entry in context.state.schedules.items()}
            await asyncio.to_thread(_check_schedules, context.node.store, settings, current, dictionary)
            for fallback in list_restorable_settings(context.state):
                restored = {name: fallback for name, item in settings.items() if item.kind == "official"}
                await asyncio.to_thread(_check_schedules, context.node.store, restored, current, dictionary)
        context.audit.detail = f"digest={compute_digest(content)}"
        await context.commit(commands.SetDictionary(compute_digest(content)), content)
    _log_action(context, "dictionary replaced")


def _check_schedules(
    store: Store, schedules: dict[str, SearchSettings], current: Dictionary, new: Dictionary
) -> None:
    """Raise InputError if a schedule's searches can run with `current`, but not with `new`."""
    for name, settings in schedules.items():
        try:
            check_settings(settings, store.restrict_dictionary(current, settings.population_name))
        except InputError:
            continue
        try:
            check_settings(settings, store.restrict_dictionary(new, settings.population_name))
        except InputError as error:
            raise InputError(
                f"every search of schedule {name!r} would fail: {error}. The dictionary was not changed; "
                "first run `fedcausal search schedule` with other settings, or `search unschedule`. "
                "A search that changes the official settings must finish first"
            ) from error


@router.serve(api.ADD_MEMBER, Consistency.LEADER)
async def add_member(context: Context, request: api.MemberRequest) -> None:
    log, replica_id = context.node.store.log, context.path["replica_id"]
    _check_membership_request(context)
    if log.get_status().members.get(replica_id, request.peer_address) != request.peer_address:
        raise InputError(f"replica {replica_id!r} is already a member, at another address")
    context.audit.detail = f"url={request.url} replaces={request.replaces or ''}"
    # The URL comes first, so that clients can find the new member as soon as it can lead.
    steps = _list_membership_steps(context, request.url, request.replaces)
    if request.replaces:
        await log.replace_member(request.replaces, replica_id, request.peer_address, steps)
    else:
        await log.add_member(replica_id, request.peer_address, steps)
    _log_action(context, "member added")


@router.serve(api.REMOVE_MEMBER, Consistency.LEADER)
async def remove_member(context: Context) -> None:
    _check_membership_request(context)
    replica_id = context.path["replica_id"]
    url = context.node.store.get_member_urls().get(replica_id, "")
    await context.node.store.log.remove_member(replica_id, _list_membership_steps(context, url, replica_id))
    _log_action(context, "member removed")


def _list_membership_steps(context: Context, url: str, removed_id: str | None) -> list[MembershipStep]:
    """The command carries the request's audit entry, which a membership change cannot.

    It comes last, because that entry says `applied`, and the change can fail in the seconds of a handover.
    """
    steps: list[MembershipStep] = []
    if removed_id:
        steps.append(partial(copy_final_blocks, context.node, removed_id))
    if url:
        steps.append(partial(context.commit, commands.SetReplicaUrl(context.path["replica_id"], url)))
    return steps


@router.serve(api.FORCE_REMOVAL, Consistency.LOCAL)
async def force_removal(context: Context, request: api.ForcedRemovalRequest) -> None:
    logger.warning(
        "forced removal requested", extra={"caller": context.caller, "target": request.replica_ids}
    )
    log = context.node.store.log
    authority_pem = context.node.authority_pem
    status = log.get_status()
    statement = request.encode_statement(status.replica_id)
    if not verify_authority_signature(authority_pem, bytes.fromhex(request.signature), statement):
        raise AuthorizationError(
            "a forced removal needs the signature of the cluster's authority; "
            "run `fedcausal cluster remove-replica --force` on the machine that has authority.json"
        )
    if request.applied_slot != status.applied_slot and not status.members.keys().isdisjoint(
        request.replica_ids
    ):
        raise InputError(
            f"the forced removal was signed at slot {request.applied_slot}, but the log is at slot "
            f"{status.applied_slot}; check `fedcausal cluster status` before repeating it"
        )
    context.audit.detail = f"replica_ids={','.join(request.replica_ids)}"
    await log.force_remove_members(request.replica_ids)


@router.serve(api.GET_STATE, Consistency.QUORUM)
async def get_state(context: Context) -> Response:
    return Response(encode_backup_state(context.state, context.node.authority_pem), media_type=_BINARY_TYPE)


@router.serve(api.GET_SEGMENT, Consistency.QUORUM)
async def get_segment(context: Context) -> Response:
    return Response(
        await context.node.store.log.read_segment(context.path["digest"]), media_type=_BINARY_TYPE
    )
