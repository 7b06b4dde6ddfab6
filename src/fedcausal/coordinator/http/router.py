"""What a route declares, and the context that its handler gets. `routing.py` serves the requests."""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from enum import Enum
from typing import Any, TypeVar

from fedcausal.api.endpoints import Endpoint
from fedcausal.coordinator.http.auditing import RequestAudit
from fedcausal.coordinator.http.authentication import (
    authorize_caller,
    find_caller,
)
from fedcausal.coordinator.http.study_access import authorize_study, list_permitted_studies
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.write_order import WriteRequest
from fedcausal.protocol.errors import (
    InputError,
)
from fedcausal.protocol.roles import Role, includes_role
from fedcausal.protocol.study_names import qualify_search_id

DEFAULT_MAX_BODY_BYTES = 512 << 10
# A client soon moves on from a replica that is cut off. An election under load takes up to 1.7 s, and a read
# that outlasts it is not sent on to the failed leader.
QUORUM_TIMEOUT = 2.2


class Consistency(Enum):
    # Only the leader serves the request.
    LEADER = "leader"
    # Any replica serves it, after catching up with a quorum.
    QUORUM = "quorum"
    # Like QUORUM, but without a quorum the replica's own state is used. It may then accept a revoked
    # token, so the handler must serve no more than the last official graph.
    PREFER_QUORUM = "prefer_quorum"
    # The replica's own state is used, after an attempt to catch up if it lacks the request's position.
    WITNESSED = "witnessed"
    # The replica's own state is used, and the request's position is ignored.
    LOCAL = "local"


class Priority(Enum):
    # An analyst waits for the response, which takes milliseconds.
    INTERACTIVE = "interactive"
    NORMAL = "normal"
    # All sites send the request at about the same time.
    BULK = "bulk"


@dataclass
class Context:
    node: Node
    # The caller's identity; empty for an endpoint that needs none.
    caller: str
    token_hash: str
    path: dict[str, str]
    headers: Mapping[str, str]
    audit: RequestAudit
    # False if the state may be stale: without a quorum, or after a rollback.
    has_quorum: bool
    # Set for the write of an analyst or admin.
    write_request: WriteRequest | None = None
    # The endpoint's.
    required_role: Role | None = None
    # That of `node` and `state`. Empty if the request is about the cluster.
    study_name: str = ""

    @property
    def state(self) -> State:
        return self.node.store.state

    @property
    def is_applied(self) -> bool:
        """Whether an earlier attempt with the request's idempotency key has been applied."""
        return self.write_request is not None and self.write_request.key in self.state.writes.request_keys

    def has_role(self, role: Role) -> bool:
        caller = find_caller(self.state, self.token_hash)
        return caller is not None and includes_role(caller.roles, role)

    def check_authorization(self) -> None:
        """The token may have been revoked, or have expired, since the request's headers arrived."""
        if self.required_role:
            authorize_caller(self.state, self.token_hash, self.required_role)
        if self.study_name:
            authorize_study(self.node.store.cluster_state, self.token_hash, self.study_name)

    def list_studies(self) -> tuple[str, ...]:
        """Return those that the caller may read."""
        return list_permitted_studies(self.node.store.cluster_state, self.token_hash)

    def select_study(self, requested_name: str) -> None:
        """From here on, the handler reaches no other study's state."""
        self.study_name = authorize_study(self.state, self.token_hash, requested_name)
        self.node = self.node.select_study(self.study_name)
        self.audit.record_study(self.study_name)
        self.check_search_id(self.path.get("search_id", ""))

    def check_search_id(self, search_id: str) -> None:
        qualified_id = qualify_search_id(self.node.store.study_name, search_id)
        if self.caller in self.state.log.ambiguous_search_ids.get(qualified_id, ()):
            raise InputError(
                f"search id {search_id!r} is ambiguous: {self.caller!r} has seen a search with this id that "
                "a restore or rollback lost, and the id was used again; submit a search under a new id"
            )

    async def confirm_quorum(self) -> None:
        await self.node.store.log.read_barrier(QUORUM_TIMEOUT)
        self.has_quorum = True

    async def commit(self, command: Command, *segments: bytes) -> None:
        """Apply the request's one command, unless a conflicting write may be newer than the request."""
        self.check_authorization()
        await self.node.get_leader().writer.commit_segments(
            command, segments, request=self.write_request, audit_entry=self.audit.build_entry()
        )


# Takes the context and, if the endpoint has one, the request struct. Returns a Response, JSON bytes,
# a value to encode, or None for 204.
Handler = Callable[..., Awaitable[Any]]
_Handler = TypeVar("_Handler", bound=Handler)


@dataclass(frozen=True)
class Operation:
    endpoint: Endpoint[Any, Any]
    consistency: Consistency
    max_body_bytes: int
    priority: Priority
    handler: Handler
    # Programs poll it, and it returns no result of a study. The audit trail records only its refusals.
    is_routine: bool = False

    @property
    def is_write(self) -> bool:
        """Whether it is a user's request that can change the cluster."""
        endpoint = self.endpoint
        is_change = self.consistency is Consistency.LEADER or endpoint.role == "admin"
        return is_change and endpoint.method != "GET" and endpoint.role != "site"


class Router:
    def __init__(self) -> None:
        self.operations: list[Operation] = []

    def serve(
        self,
        endpoint: Endpoint[Any, Any],
        consistency: Consistency,
        max_body_bytes: int = DEFAULT_MAX_BODY_BYTES,
        priority: Priority = Priority.NORMAL,
        is_routine: bool = False,
    ) -> Callable[[_Handler], _Handler]:
        def register_handler(handler: _Handler) -> _Handler:
            self.operations.append(
                Operation(endpoint, consistency, max_body_bytes, priority, handler, is_routine)
            )
            return handler

        return register_handler
