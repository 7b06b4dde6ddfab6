"""Finds the identity that sent a request, and checks its role."""

from starlette.requests import Request

from fedcausal.coordinator.state.log_history import ROLLBACK_REMEDY, ROLLBACK_SUMMARY
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.protocol.roles import Role
from fedcausal.transport.credentials import hash_token


class UnauthenticatedError(AuthorizationError):
    pass


def read_token_hash(request: Request) -> str:
    """Return an empty string if the request has no token."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return hash_token(token) if scheme.lower() == "bearer" and token else ""


def find_caller(state: State, token_hash: str) -> str | None:
    return next(
        (name for name, identity in state.identities.items() if identity.token_hash == token_hash), None
    )


def authenticate_caller(state: State, token_hash: str) -> str:
    """A token that may be valid gets no 401: a site keeps trying, and a client tries the other replicas."""
    caller = find_caller(state, token_hash)
    if state.log.rollback and (caller is None or state.identities[caller].is_suspended):
        raise UnavailableError(f"{ROLLBACK_SUMMARY}, which may include this token. {ROLLBACK_REMEDY}")
    if caller is None:
        raise UnauthenticatedError("the token is unknown, replaced or revoked")
    if state.identities[caller].is_suspended:
        raise UnavailableError(
            f"the cluster was restored from a backup or from old disks, which suspended the token of "
            f"{caller!r}; the operator runs `fedcausal cluster reinstate` or `rotate`"
        )
    return caller


def authorize_caller(state: State, token_hash: str, required_role: Role) -> str:
    caller = authenticate_caller(state, token_hash)
    role = state.identities[caller].role
    if role != required_role and (role, required_role) != ("admin", "analyst"):
        raise AuthorizationError(f"{caller!r} has role {role!r}; this request needs role {required_role!r}")
    return caller
