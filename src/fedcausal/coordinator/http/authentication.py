"""Finds the identity that sent a request, and checks its role."""

import time
from typing import NamedTuple

from starlette.requests import Request

from fedcausal.coordinator.node import Node
from fedcausal.coordinator.state.log_history import ROLLBACK_REMEDY, ROLLBACK_SUMMARY
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.protocol.roles import Role, includes_role
from fedcausal.transport.tokens import PROOF_SCHEME, hash_token, verify_proof

# By token hash: its last owner, which each use checks. A scan of 500 identities is a tenth of a poll's cost.
_known_names: dict[str, str] = {}


class UnauthenticatedError(AuthorizationError):
    pass


class Caller(NamedTuple):
    name: str
    roles: tuple[Role, ...]
    expires_at: float | None
    is_suspended: bool

    @property
    def is_expired(self) -> bool:
        return self.expires_at is not None and self.expires_at <= time.time()


def read_token_hash(node: Node, request: Request, may_be_forwarded: bool) -> str:
    """Return an empty string if the request has neither a token nor a valid proof of one."""
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "bearer" and value:
        return hash_token(value)
    if scheme != PROOF_SCHEME or (proof := verify_proof(value)) is None:
        return ""
    replica_id = proof.recipient.replica_id
    is_member = replica_id == node.settings.replica_id or (
        may_be_forwarded and replica_id in node.store.log.get_status().members
    )
    if not is_member or proof.recipient.generation != node.certificates.generation:
        # Not a 401: the recipient may have been removed while it forwarded an honest request.
        raise UnavailableError(f"the token's proof is for another replica, {replica_id[:100]!r}")
    return proof.token_hash


def find_caller(state: State, token_hash: str) -> Caller | None:
    if session := state.sessions.get(token_hash):
        return Caller(session.name, session.roles, session.expires_at, is_suspended=False)
    identity = state.identities.get(name := _known_names.get(token_hash, ""))
    if identity is None or identity.token_hash != token_hash:
        names = (key for key, item in state.identities.items() if item.token_hash == token_hash)
        if (identity := state.identities.get(name := next(names, ""))) is None:
            return None
        _known_names[token_hash] = name
    return Caller(name, (identity.role,), identity.expires_at, identity.is_suspended)


def find_token_owner(state: State, token_hash: str) -> str:
    """Return who has or last had the token, valid or not, or an empty string."""
    if caller := find_caller(state, token_hash):
        return caller.name
    return next(
        (name for name, item in state.identities.items() if item.previous_token_hash == token_hash),
        state.ended_sessions.get(token_hash, ""),
    )


def authenticate_caller(state: State, token_hash: str) -> Caller:
    """A token that may be valid gets no 401: a site keeps trying, and a client tries the other replicas."""
    caller = find_caller(state, token_hash)
    if state.log.rollback and (caller is None or caller.is_suspended):
        raise UnavailableError(f"{ROLLBACK_SUMMARY}, which may include this token. {ROLLBACK_REMEDY}")
    if caller is None:
        raise UnauthenticatedError("the token is unknown, replaced or revoked")
    if caller.is_expired:
        expiry = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(caller.expires_at))
        raise UnauthenticatedError(f"the token of {caller.name!r} expired at {expiry}")
    if caller.is_suspended:
        raise UnavailableError(
            f"the cluster was restored from a backup or from old disks, which suspended the token of "
            f"{caller.name!r}; the operator runs `fedcausal cluster reinstate` or `rotate`"
        )
    return caller


def authorize_caller(state: State, token_hash: str, required_role: Role) -> Caller:
    caller = authenticate_caller(state, token_hash)
    if not includes_role(caller.roles, required_role):
        roles = " and ".join(map(repr, caller.roles))
        raise AuthorizationError(
            f"{caller.name!r} has role {roles}; this request needs role {required_role!r}"
        )
    return caller
