"""Builds the audit entry of a request. It holds no header, and of a refused request only the path."""

import re
import secrets
import time
from dataclasses import dataclass

from starlette.requests import Request

from fedcausal.api.audit import AuditEntry
from fedcausal.coordinator.node import Node
from fedcausal.protocol.study_names import DEFAULT_STUDY, is_study_name

# On a request that a replica forwards: its request id and its client's address, separated by a space.
_ORIGIN_HEADER = "Fedcausal-Origin"
# On its response: the percent-encoded identity, which only the leader knows for a sign-in.
IDENTITY_HEADER = "Fedcausal-Identity"
_MAX_PATH_LENGTH = 256
MAX_DETAIL_LENGTH = 512
# A token that a user has pasted in the wrong place.
_TOKEN = re.compile(r"fc1\.[\w-]{20,}")


@dataclass(slots=True)
class RequestAudit:
    """What the stages of one request learn about it."""

    method: str
    path: str
    address: str
    # Only a write has one.
    request_id: str = ""
    # The replica that the client connected to records the response.
    is_forwarded: bool = False
    token_hash: str = ""
    identity: str = ""
    detail: str = ""
    # Empty for the default study and the cluster.
    study_name: str = ""
    # What "latest" in the request named.
    latest_search_id: str = ""

    def record_content(self, content: bytes) -> None:
        """Keep the start of a query string or body that holds no secret."""
        self.detail = content[:MAX_DETAIL_LENGTH].decode(errors="replace")

    def record_study(self, name: str) -> None:
        self.study_name = name if is_study_name(name) and name != DEFAULT_STUDY else ""

    def build_entry(self, status: int = 0) -> AuditEntry:
        detail = (
            f"latest={self.latest_search_id} {self.detail}".rstrip() if self.latest_search_id else self.detail
        )
        return AuditEntry(
            round(time.time(), 3),
            self.identity,
            self.address,
            self.method,
            _TOKEN.sub(
                "[token]", self.path[:_MAX_PATH_LENGTH] + (self.study_name and f" (study {self.study_name})")
            ),
            _TOKEN.sub("[token]", detail[:MAX_DETAIL_LENGTH]) if status < 400 else "",
            status,
            self.request_id,
        )

    def build_forwarding_headers(self, node: Node) -> dict[str, str]:
        leader_id = node.store.log.get_leadership().leader_id or ""
        return node.replica_proofs.build_headers(leader_id) | {
            _ORIGIN_HEADER: f"{self.request_id or '-'} {self.address}"
        }


def start_audit(node: Node, request: Request, is_write: bool = False) -> RequestAudit:
    scope = request.scope
    audit = RequestAudit(scope["method"], scope["path"], scope["client"][0] if scope["client"] else "")
    request_id = ""
    if _ORIGIN_HEADER in request.headers and node.replica_proofs.is_from_member(request.headers):
        request_id, _, audit.address = request.headers[_ORIGIN_HEADER].partition(" ")
        audit.is_forwarded = True
    if is_write:
        audit.request_id = request_id or secrets.token_hex(8)
    return audit
