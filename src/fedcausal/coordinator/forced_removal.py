"""The operator's side of `remove-replica --force`."""

from collections.abc import Sequence
from contextlib import closing

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator.cluster_report import connect_to_replica, fetch_health_reports
from fedcausal.coordinator.setup import Authority
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.transport.connection import Connection, Credential
from fedcausal.transport.credentials import sign_as_authority

_REMOVAL_TIMEOUT = 60.0


def force_removal(credential: Credential, authority: Authority, replica_ids: Sequence[str]) -> None:
    """Ask every member first, because a replica that is cut off cannot see that the others run."""
    with closing(Connection(credential)) as connection:
        members = api.GET_CLUSTER.call(connection).members
    urls = {*credential.urls, *(member.url for member in members if member.url)}
    reports = {
        url: item for url, item in fetch_health_reports(credential, urls).items() if item.role != "removed"
    }
    if running_ids := sorted({item.replica_id for item in reports.values()}.intersection(replica_ids)):
        raise InputError(
            f"replicas {running_ids} are running; stop them for good before forcing their removal"
        )
    failure = UnavailableError("no remaining replica answers")
    # A replica with a quorum comes first. It refuses the override, unless that has already taken effect.
    for url in sorted(reports, key=lambda url: (not reports[url].has_quorum, url)):
        with closing(connect_to_replica(credential, url)) as connection:
            try:
                status = api.GET_CLUSTER.call(connection)
            except UnavailableError as error:
                failure = error
                continue
            request = api.ForcedRemovalRequest(tuple(replica_ids), status.applied_slot)
            signature = sign_as_authority(authority.key_pair, request.encode_statement(status.replica_id))
            api.FORCE_REMOVAL.call(connection, replace(request, signature=signature.hex()), _REMOVAL_TIMEOUT)
            return
    raise failure
