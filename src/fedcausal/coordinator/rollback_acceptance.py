"""The operator's side of `cluster accept-rollback`."""

from contextlib import suppress

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator.cluster_report import fetch_cluster_status, fetch_health_reports
from fedcausal.coordinator.setup import Authority
from fedcausal.coordinator.state.log_history import ROLLBACK_SUMMARY
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.transport.connection import Connection
from fedcausal.transport.credentials import sign_as_authority
from fedcausal.transport.tokens import hash_token


def accept_rollback(connection: Connection, authority: Authority, keeps_tokens: bool) -> str:
    """Let the cluster continue from its present state, and return the description of what it lost."""
    credential, loss = connection.credential, ROLLBACK_SUMMARY
    if credential.role != "admin":
        raise AuthorizationError(f"{credential.name!r} has role {credential.role!r}, not 'admin'")
    # This also presents the operator's own position. It fails if the lost writes issued the token.
    with suppress(UnavailableError):
        loss = fetch_cluster_status(credential, connection.witness).lost_writes
    reports = [item for item in fetch_health_reports(credential, credential.urls).values() if item.has_quorum]
    if not reports:
        raise UnavailableError("no replica has a quorum; start the replicas, and repeat the command")
    if not (rollback_id := max(report.rollback_id for report in reports)):
        raise InputError("no site or client has reported lost writes, so there is no rollback to accept")
    request = api.RollbackAcceptance(hash_token(credential.token), credential.name, rollback_id, keeps_tokens)
    signature = sign_as_authority(authority.key_pair, request.encode_statement())
    api.ACCEPT_ROLLBACK.call(connection, replace(request, signature=signature.hex()))
    return loss
