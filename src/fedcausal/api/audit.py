"""The audit trail: entries, the hash-chained blocks that hold them, and the endpoints that serve blocks.

Each process of a replica writes its own chain for each category, so no two writers share a chain, and a
restart from an old disk forks none. Every replica copies the blocks of all the others.
"""

import zlib
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.encoding import compute_digest

# Each category has its own share of the disk, so the entries of one never displace those of another.
AuditCategory = Literal["change", "access", "refusal"]


class AuditEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    time: float
    # Empty if the request had no known token.
    identity: str
    address: str
    # Both are empty in an entry that counts refusals.
    method: str
    path: str
    # The start of a served request's query string or body, or what its handler states.
    detail: str
    # Of the response. 0 in the entry that the replicated log holds for an applied write.
    status: int
    # Of a write. It joins the entry of the response to that of the log.
    request_id: str = ""
    # The number of requests that the entry stands for.
    count: int = 1


class AuditBlock(msgspec.Struct, frozen=True, array_like=True):
    replica_id: str
    # Random.
    chain_id: str
    category: AuditCategory
    # From 0, whose block has "" and 0 in the `previous_` fields.
    index: int
    previous_digest: str
    previous_sealed_at: float
    # It never decreases in a chain.
    sealed_at: float
    # From `compress_entries`.
    compressed_entries: bytes

    def read_entries(self) -> list[AuditEntry]:
        return msgspec.msgpack.decode(zlib.decompress(self.compressed_entries), type=list[AuditEntry])


def compress_entries(entries: list[AuditEntry]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(entries), 3)


class StoredBlock(msgspec.Struct, frozen=True):
    # The SHA-256 of `content`, which is an AuditBlock in MessagePack.
    digest: str
    content: bytes

    def verify_block(self) -> AuditBlock | None:
        """Return None if the block is damaged."""
        if compute_digest(self.content) != self.digest:
            return None
        try:
            return msgspec.msgpack.decode(self.content, type=AuditBlock)
        except msgspec.DecodeError:
            return None


class BlockRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # From the previous page of the same replica. With any other value, the page is the first.
    cursor: Annotated[str, Meta(max_length=64)] = ""
    # Omit the blocks that were sealed earlier.
    since: Annotated[float, Meta(ge=0, le=1e12)] = 0.0


class CopyRequest(BlockRequest, frozen=True, forbid_unknown_fields=True):
    # The leader is about to remove the replica, which therefore serves no further audited request.
    is_final: bool = False


class BlockPage(msgspec.Struct, frozen=True):
    # In the order in which the replica stored them.
    blocks: list[StoredBlock]
    cursor: str
    has_more: bool
    # By category: the replica has deleted the blocks up to this time, to stay within its quota.
    deleted_until: dict[AuditCategory, float]

    def list_damaged_blocks(self) -> list[StoredBlock]:
        return [block for block in self.blocks if block.verify_block() is None]


LIST_AUDIT_BLOCKS: Endpoint[BlockRequest, BlockPage] = Endpoint(
    "GET",
    "/v1/audit/blocks",
    "List this replica's copy of the audit trail",
    BlockRequest,
    BlockPage,
    "auditor",
)
COPY_AUDIT_BLOCKS: Endpoint[CopyRequest, BlockPage] = Endpoint(
    "GET",
    "/v1/replica/audit-blocks",
    "The same, for another replica, which signs the request",
    CopyRequest,
    BlockPage,
    None,
)
