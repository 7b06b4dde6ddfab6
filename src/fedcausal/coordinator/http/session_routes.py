"""The endpoints for sign-in through OpenID Connect. `fedcausal.api.sign_in` describes the flow."""

import time

import msgspec

from fedcausal.api import sign_in as api
from fedcausal.api.endpoints import IdentityStatus
from fedcausal.coordinator import openid_connect
from fedcausal.coordinator.http.authentication import UnauthenticatedError, find_caller
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.state.commands import sessions as commands
from fedcausal.protocol.errors import InputError, UnavailableError

router = Router()

_MAX_SESSION_REQUEST_BYTES = 16 << 10


@router.serve(api.SET_SIGN_IN, Consistency.LEADER)
async def set_sign_in(context: Context, settings: api.SignInSettings) -> None:
    provider = await openid_connect.discover_provider(settings)
    public_fields = settings.issuer, settings.client_id, settings.roles_by_group
    context.audit.record_content(msgspec.json.encode(public_fields))
    await context.commit(commands.SetSignInProvider(provider))


@router.serve(api.DELETE_SIGN_IN, Consistency.LEADER)
async def delete_sign_in(context: Context) -> None:
    await context.commit(commands.SetSignInProvider(None))


@router.serve(api.GET_SIGN_IN, Consistency.LOCAL, is_routine=True)
async def get_sign_in(context: Context) -> bytes | api.SignInOptions:
    if (provider := context.state.sign_in_provider) is None:
        return b"null"
    settings, scope = provider.settings, " ".join(dict.fromkeys(("openid", *provider.settings.scopes)))
    return api.SignInOptions(
        settings.issuer, provider.metadata.authorization_endpoint, settings.client_id, scope
    )


@router.serve(api.START_SESSION, Consistency.LEADER, _MAX_SESSION_REQUEST_BYTES)
async def start_session(context: Context, request: api.SessionRequest) -> None:
    node = context.node
    if not context.token_hash:
        raise UnauthenticatedError("the request has no bearer token for the session")
    await node.wait_for_takeover()
    node.get_leader()
    # A code is redeemed only if its session can be stored.
    await context.confirm_quorum()
    if context.token_hash in context.state.sessions:
        return
    if find_caller(context.state, context.token_hash):
        raise InputError("the bearer token belongs to an identity; a session needs a new one")
    if (provider := context.state.sign_in_provider) is None:
        raise InputError("the cluster has no provider; the operator runs `fedcausal cluster set-oidc`")
    if node.sign_in_slots.locked():
        raise UnavailableError("too many sign-ins are in progress; try again")
    async with node.sign_in_slots:
        user = await openid_connect.redeem_code(provider, request, nonce=context.token_hash)
    context.audit.identity = user.name
    context.audit.record_content(msgspec.json.encode({"subject": user.subject, "groups": user.groups}))
    await context.commit(
        commands.StartSession(context.token_hash, user.name, user.groups, provider.settings.issuer)
    )


@router.serve(api.END_SESSION, Consistency.LEADER)
async def end_session(context: Context) -> None:
    if context.token_hash in context.state.sessions:
        await context.commit(commands.EndSession(context.token_hash))


@router.serve(api.LIST_SESSIONS, Consistency.QUORUM)
async def list_sessions(context: Context) -> list[IdentityStatus]:
    return [
        IdentityStatus(session.name, role, is_revoked=False, expires_at=session.expires_at)
        for session in context.state.sessions.values()
        if session.expires_at > time.time()
        for role in session.roles
    ]


@router.serve(api.REVOKE_SESSIONS, Consistency.LEADER)
async def revoke_sessions(context: Context, request: api.SessionRevocation) -> None:
    context.audit.detail = f"name={request.name}"
    await context.commit(commands.RevokeSessions(request.name))
