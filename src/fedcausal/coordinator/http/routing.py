"""What every request goes through: authentication, consistency, size limits and decoding."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import quote, unquote

import httpx
import msgspec
from starlette.requests import Request
from starlette.responses import Response

from fedcausal.api import site_messages
from fedcausal.api.endpoints import GET_LINK_PROBE, REPLICAS_HEADER, Endpoint, check_name
from fedcausal.coordinator.http.auditing import IDENTITY_HEADER, RequestAudit, start_audit
from fedcausal.coordinator.http.authentication import (
    UnauthenticatedError,
    authorize_caller,
    find_caller,
    find_token_owner,
    read_token_hash,
)
from fedcausal.coordinator.http.bodies import (
    BodyTooLargeError,
    decode_body,
    decode_query,
    read_body,
    receive_chunk,
    stream_body,
)
from fedcausal.coordinator.http.router import (
    QUORUM_TIMEOUT,
    Consistency,
    Context,
    Operation,
    Priority,
)
from fedcausal.coordinator.http.study_access import is_study_endpoint
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.state.commands.administration import RecordRefusal
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.log_history import check_no_rollback, needs_report
from fedcausal.coordinator.state.write_order import StaleWriteError, WriteRequest
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import (
    AuthorizationError,
    FedcausalError,
    InputError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from fedcausal.protocol.log_position import REPORT_PATH, LogPosition
from fedcausal.protocol.roles import Role
from fedcausal.protocol.study_names import DEFAULT_STUDY, STUDY_HEADER
from fedcausal.transport.connection import (
    IDEMPOTENCY_HEADER,
    LEADER_HEADER,
    RETRY_HEADER,
    STALE_HEADER,
    UNREACHABLE_HEADER,
)
from fedcausal.transport.statements import decode_statement
from fedcausal.transport.witness import POSITION_HEADER, REPORT_REQUIRED_STATUS, SEARCHES_HEADER

# Bounds the memory of one site's request bodies. A site sends at most three at once.
MAX_UPLOAD_COUNT = 8
_FORWARDED_HEADER = "Fedcausal-Forwarded"
# On a forwarded request: its `preceding_write_number`. On the response: the leader's last write.
_WRITE_NUMBER_HEADER = "Fedcausal-Write-Number"
# Also for the handshake, whose retry would add to the load of a busy leader. An election ends the wait.
_FORWARDING_TIMEOUT = httpx.Timeout(30.0, connect=8.0)
# In whole seconds.
_OVERLOAD_RETRY_DELAY = 1


class ReportRequiredError(FedcausalError):
    """The current state lacks the position that the request presented."""


_STATUS_CODES: dict[type[FedcausalError], int] = {
    UnauthenticatedError: 401,
    AuthorizationError: 403,
    NotFoundError: 404,
    ConflictError: 409,
    BodyTooLargeError: 413,
    ReportRequiredError: REPORT_REQUIRED_STATUS,
    InputError: 400,
    UnavailableError: 503,
}


async def handle_request(node: Node, operation: Operation, request: Request) -> Response:
    audit, status = start_audit(node, request, operation.is_write), 500
    try:
        response = await _build_response(node, operation, request, audit)
        if node.audit_trail.is_handing_over and _needs_own_entry(operation, audit, response.status_code):
            error = UnavailableError(f"replica {node.settings.replica_id!r} is being stopped or removed")
            response = _build_error_response(node, operation, error)
        status = response.status_code
    except asyncio.CancelledError:
        status = 503
        raise
    finally:
        if _should_audit(operation, audit, status):
            audit.identity = audit.identity or find_token_owner(node.store.state, audit.token_hash)
            await node.audit_trail.persist_entry(audit.build_entry(status))
    if audit.is_forwarded:
        response.headers[IDENTITY_HEADER] = quote(audit.identity)
    if operation.endpoint.role not in (None, "site") and response.status_code != 401:
        response.headers[REPLICAS_HEADER] = ", ".join(node.store.get_member_urls().values())
        if _FORWARDED_HEADER in request.headers:
            response.headers[_WRITE_NUMBER_HEADER] = str(node.get_write_number())
    return response


def _should_audit(operation: Operation, audit: RequestAudit, status: int) -> bool:
    if audit.is_forwarded:
        return False
    if status < 400:
        return not operation.is_routine
    if operation.is_routine or operation.endpoint.role == "site":
        # Programs meet the other errors in every failover. Replicas probe each other without a token.
        return status in (401, 403) and (operation.endpoint is not GET_LINK_PROBE or bool(audit.token_hash))
    return True


def _needs_own_entry(operation: Operation, audit: RequestAudit, status: int) -> bool:
    """The log has the entry of an admin's write. An analyst's can return statistics without one."""
    is_logged = operation.is_write and operation.endpoint.role == "admin"
    return status < 400 and _should_audit(operation, audit, status) and not is_logged


def _record_content(endpoint: Endpoint[Any, Any], audit: RequestAudit, content: bytes) -> None:
    """The requests of other roles can hold secrets, so their handlers state the detail themselves."""
    if endpoint.role in ("viewer", "auditor", "analyst"):
        audit.record_content(content)


async def _build_response(
    node: Node, operation: Operation, request: Request, audit: RequestAudit
) -> Response:
    if is_study_endpoint(operation.endpoint):
        audit.record_study(request.headers.get(STUDY_HEADER, ""))
    try:
        if _should_forward(node, operation, request):
            return await _forward_request(node, operation, request, audit)
        statement = (
            None if operation.consistency is Consistency.LOCAL else request.headers.get(POSITION_HEADER)
        )
        position = decode_statement(statement or "", LogPosition)
        context = await _build_context(
            node, operation.endpoint.role, operation.consistency, request, audit, position
        )
        if is_study_endpoint(operation.endpoint):
            context.select_study(request.headers.get(STUDY_HEADER, ""))
        response = _encode_result(operation.endpoint, await _schedule_handler(operation, context, request))
    except FedcausalError as error:
        return _build_error_response(node, operation, error)
    if operation.consistency is Consistency.PREFER_QUORUM and not context.has_quorum:
        response.headers[STALE_HEADER] = "true"
    if statement and context.caller:
        response.headers.update(
            node.position_signer.build_headers(node.store.state, position, context.list_studies())
        )
    return response


async def _schedule_handler(operation: Operation, context: Context, request: Request) -> Any:
    if operation.priority is Priority.BULK:
        with _limit_uploads(context):
            await context.node.write_pacer.admit_write()
            return await _call_handler(operation, context, request)
    if operation.priority is Priority.INTERACTIVE:
        context.node.write_pacer.record_read()
    if admission := context.node.read_admissions.get(operation.endpoint.role or ""):
        # Reads that have waited for one quorum round would otherwise all run in one iteration.
        await admission.admit_read()
    return await _call_handler(operation, context, request)


def _encode_result(endpoint: Endpoint[Any, Any], result: object) -> Response:
    if isinstance(result, Response):
        return result
    if result is None:
        return Response(status_code=204)
    if endpoint.role == "site":
        assert isinstance(result, msgspec.Struct)
        return _build_site_response(result)
    return build_json_response(result)


async def _call_handler(operation: Operation, context: Context, request: Request) -> Any:
    endpoint, max_bytes = operation.endpoint, operation.max_body_bytes
    if endpoint.request_type is None:
        arguments = []
    elif endpoint.method == "GET":
        arguments = [decode_query(request, endpoint.request_type)]
        _record_content(endpoint, context.audit, request.scope["query_string"])
    elif endpoint.role == "site" and request.query_params:
        service = context.node.get_leader().site_service
        upload = await receive_chunk(request, max_bytes, context.node.chunk_slots, service, context.caller)
        if not upload.is_complete:
            return _build_site_response(site_messages.UploadReceipt(len(upload.content)), 202)
        arguments = [decode_body(endpoint, await asyncio.to_thread(upload.read_body))]
    else:
        arguments = [
            decode_body(endpoint, body := await read_body(request, max_bytes, context.node.chunk_slots))
        ]
        _record_content(endpoint, context.audit, body)
    if _is_client_write(operation):
        context.write_request = _build_write_request(context, request, arguments)
    try:
        return await operation.handler(context, *arguments)
    except (InputError, NotFoundError, AuthorizationError, UnavailableError) as error:
        if isinstance(error, NotFoundError | UnavailableError) and context.caller:
            check_no_rollback(context.state)
        if isinstance(error, UnavailableError):
            raise
        if isinstance(error, NotFoundError) and not context.has_quorum:
            raise UnavailableError(f"this replica has no quorum, and in its own state {error}") from error
        if context.write_request and context.state.is_upgraded:
            await context.node.get_leader().writer.commit(RecordRefusal(context.write_request.digest))
        elif operation.consistency is Consistency.LEADER:
            # A deposed leader may have refused the request from a stale state.
            await context.confirm_quorum()
            context.node.get_leader()
        raise


def _is_client_write(operation: Operation) -> bool:
    return operation.consistency is Consistency.LEADER and operation.endpoint.role not in (None, "site")


def _build_write_request(context: Context, request: Request, arguments: list[Any]) -> WriteRequest:
    path, study_names = request.scope["path"], {context.node.store.study_name} - {DEFAULT_STUDY}
    digest = compute_digest(encode_canonical([request.method, path, arguments, *study_names]))[:32]
    key = request.headers.get(IDEMPOTENCY_HEADER, "")
    scoped_key = key and compute_digest(encode_canonical([context.caller, digest, key]))[:32]
    return WriteRequest(path, digest, _get_preceding_write_number(request), scoped_key)


def _get_preceding_write_number(request: Request) -> int:
    """Only the replica that the client connected to knows what preceded a forwarded request."""
    text = request.headers.get(_WRITE_NUMBER_HEADER, "")
    return int(text) if text.isdecimal() and len(text) < 18 else int(request.state.preceding_write_number)


@contextmanager
def _limit_uploads(context: Context) -> Iterator[None]:
    counts = context.node.upload_counts
    if counts[context.caller] >= MAX_UPLOAD_COUNT:
        raise UnavailableError(f"{context.caller!r} already has {MAX_UPLOAD_COUNT} uploads in progress")
    counts[context.caller] += 1
    try:
        yield
    finally:
        counts[context.caller] -= 1


def _build_site_response(message: msgspec.Struct, status_code: int = 200) -> Response:
    return Response(site_messages.encode_message(message), status_code, media_type=site_messages.CONTENT_TYPE)


def build_json_response(content: object, status_code: int = 200) -> Response:
    encoded = content if isinstance(content, bytes) else msgspec.json.encode(content)
    return Response(encoded, status_code, {"Cache-Control": "no-store"}, media_type="application/json")


async def has_quorum(node: Node) -> bool:
    try:
        await node.store.log.read_barrier(QUORUM_TIMEOUT)
    except UnavailableError:
        return False
    return True


def _should_forward(node: Node, operation: Operation, request: Request) -> bool:
    """Browsers and scripts cannot follow the leader header. A site does, unless it cannot reach that URL."""
    leader_url = node.get_leader_url()
    if (
        operation.consistency is not Consistency.LEADER
        or not leader_url
        or _FORWARDED_HEADER in request.headers
    ):
        return False
    return (
        operation.endpoint.role != "site"
        or quote(leader_url) in request.headers.get(UNREACHABLE_HEADER, "").split()
    )


async def _forward_request(
    node: Node, operation: Operation, request: Request, audit: RequestAudit
) -> Response:
    leader_url = node.get_leader_url()
    await _build_context(node, operation.endpoint.role, Consistency.LOCAL, request, audit)
    url, max_bytes = f"{leader_url}{request.scope['raw_path'].decode()}", operation.max_body_bytes
    # A site's body can be large, and the leader keeps the part of an upload that has arrived.
    is_site = operation.endpoint.role == "site"
    source = request, max_bytes, node.chunk_slots
    body = stream_body(*source) if is_site else await read_body(*source)
    if isinstance(body, bytes) and operation.endpoint.request_type:
        _record_content(operation.endpoint, audit, body)
    parameters = dict(request.query_params) if is_site else None
    headers = httpx.Headers(
        {
            name: request.headers.get(name, "")
            for name in ("Authorization", IDEMPOTENCY_HEADER, POSITION_HEADER, STUDY_HEADER)
        }
        | audit.build_forwarding_headers(node)
        | {_FORWARDED_HEADER: "1", _WRITE_NUMBER_HEADER: str(_get_preceding_write_number(request))},
        encoding="latin-1",
    )
    is_backlogged = node.store.log.is_api_backlogged(node.store.log.get_status().leader_id or "")
    timeout = httpx.Timeout(_FORWARDING_TIMEOUT.read) if is_backlogged else _FORWARDING_TIMEOUT
    forwarding = asyncio.create_task(
        node.peer_client.request(
            request.method, url, content=body, params=parameters, headers=headers, timeout=timeout
        )
    )
    # A paused or unreachable leader would otherwise hold the request for the client's whole timeout.
    change = asyncio.create_task(
        node.leadership_changes.wait_until(lambda: node.get_leader_url() != leader_url)
    )
    try:
        await asyncio.wait([forwarding, change], return_when=asyncio.FIRST_COMPLETED)
        if not forwarding.done():
            raise UnavailableError("the leader changed while the request was forwarded; send it again")
        response = forwarding.result()
    except httpx.TransportError as error:
        raise UnavailableError(f"cannot reach the leader: {type(error).__name__}: {error}") from error
    finally:
        forwarding.cancel()
        change.cancel()
    node.record_write_number(int(response.headers.get(_WRITE_NUMBER_HEADER, 0)))
    audit.identity = audit.identity or unquote(response.headers.get(IDENTITY_HEADER, ""))
    relayed = build_json_response(response.content, response.status_code)
    for name in (RETRY_HEADER, POSITION_HEADER, SEARCHES_HEADER, "Content-Type"):
        if name in response.headers:
            relayed.headers[name] = response.headers[name]
    return relayed


async def _build_context(
    node: Node,
    role: Role | None,
    consistency: Consistency,
    request: Request,
    audit: RequestAudit,
    position: LogPosition | None = None,
) -> Context:
    """`position` is the one that the request presents. Only a report has its signature verified."""
    token_hash = audit.token_hash = read_token_hash(
        node, request, may_be_forwarded=consistency is Consistency.LEADER
    )
    if role is None:
        return Context(node, "", token_hash, {}, request.headers, audit, has_quorum=False)
    if not token_hash:
        raise UnauthenticatedError("the request has no bearer token")
    # Its state is frozen, so it never learns of a revocation or a newer graph.
    if node.store.log.is_removed():
        raise UnavailableError(f"replica {node.settings.replica_id!r} was removed from the cluster")
    if consistency is Consistency.LEADER:
        await node.wait_for_takeover()
        node.get_leader()
    is_current = consistency is Consistency.LEADER
    may_be_behind = needs_report(node.store.state.log, position)
    if consistency is Consistency.PREFER_QUORUM or (consistency is Consistency.WITNESSED and may_be_behind):
        is_current = await has_quorum(node)
    if (
        consistency is Consistency.QUORUM
        or (consistency is Consistency.LEADER and may_be_behind)
        # A stale state must not reject a token, since it may have been issued since.
        or find_caller(node.store.state, token_hash) is None
    ):
        await node.store.log.read_barrier(QUORUM_TIMEOUT)
        is_current = True
    state = node.store.state
    if position and is_current and needs_report(state.log, position):
        # Lost writes can include the caller's token. Those before a recorded restore need no urgent report.
        if position.generation < state.log.generation:
            authorize_caller(state, token_hash, role)
        raise ReportRequiredError(f"the log lacks the request's {POSITION_HEADER}; send it to {REPORT_PATH}")
    caller = audit.identity = authorize_caller(state, token_hash, role).name
    if consistency in (Consistency.LEADER, Consistency.QUORUM):
        check_no_rollback(state)
    path = {key: check_name(value) for key, value in request.path_params.items()}
    context = Context(
        node,
        caller,
        token_hash,
        path,
        request.headers,
        audit,
        is_current and not state.log.rollback,
        required_role=role,
    )
    return context


def _build_error_response(node: Node, operation: Operation, error: FedcausalError) -> Response:
    status_code = next((code for kind, code in _STATUS_CODES.items() if isinstance(error, kind)), 500)
    response = build_json_response({"detail": str(error)}, status_code)
    # Reads that followed the header would gather on the leader, which may be the replica that has failed.
    needs_leader = operation.endpoint.role != "viewer"
    if isinstance(error, OverloadedError):
        response.headers[RETRY_HEADER] = str(_OVERLOAD_RETRY_DELAY)
    elif status_code == 503 and needs_leader and (leader_url := node.get_leader_url()):
        response.headers[LEADER_HEADER] = leader_url
    if isinstance(error, StaleWriteError):
        response.headers[RETRY_HEADER] = "0"
    if status_code == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
