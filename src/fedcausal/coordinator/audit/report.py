"""What `cluster audit` shows: the union of the replicas' copies, verified and in the order of time."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Literal

import msgspec
from msgspec.structs import asdict, replace

from fedcausal.api import endpoints as api
from fedcausal.api.audit import LIST_AUDIT_BLOCKS, AuditBlock, AuditCategory, AuditEntry, BlockRequest
from fedcausal.coordinator.cluster_report import connect_to_replica
from fedcausal.protocol.errors import NotFoundError, UnavailableError
from fedcausal.transport.connection import Connection

# "applied" is a write that the replicated log holds, whatever its response was.
Outcome = Literal["applied", "served", "refused", "failed"]
_PAGE_TIMEOUT = 15.0


class AuditRecord(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """See `AuditEntry`."""

    time: float
    identity: str
    address: str
    method: str
    path: str
    detail: str
    outcome: Outcome
    # 0 for an applied write whose response was not recorded.
    status: int
    count: int
    # The one that responded. Empty with the status 0.
    replica_id: str
    request_id: str


class ChainHead(msgspec.Struct, frozen=True):
    replica_id: str
    category: AuditCategory
    index: int
    digest: str
    sealed_at: float


@dataclass
class TrailCopy:
    """The blocks that were sealed from `since` on."""

    since: float
    # By digest.
    blocks: dict[str, AuditBlock] = field(default_factory=dict)
    deleted_until: dict[AuditCategory, float] = field(default_factory=dict)
    # By replica: the error of one that served no complete copy, and the number of its damaged blocks.
    errors: dict[str, str] = field(default_factory=dict)
    damaged_counts: dict[str, int] = field(default_factory=dict)

    def list_heads(self) -> dict[str, ChainHead]:
        """Return the last block of each chain, by chain id."""
        return {
            block.chain_id: ChainHead(block.replica_id, block.category, block.index, digest, block.sealed_at)
            for digest, block in sorted(self.blocks.items(), key=lambda item: item[1].index)
        }

    def is_expected(self, category: AuditCategory, sealed_at: float) -> bool:
        return sealed_at >= self.since and sealed_at > self.deleted_until.get(category, 0.0)


def fetch_trail(connection: Connection, since: float) -> TrailCopy:
    """Ask every member. Raise UnavailableError if none serves its copy."""
    trail = TrailCopy(since)
    # Moves the connection to a replica with a quorum, whose status lists the current members.
    api.GET_IDENTITY.call(connection)
    members = [member for member in api.GET_CLUSTER.call(connection).members if member.url]

    def fetch_copy(member: api.Member) -> dict[AuditCategory, float]:
        request = BlockRequest(since=since)
        with closing(connect_to_replica(connection.credential, member.url, connection.witness)) as replica:
            while True:
                try:
                    page = LIST_AUDIT_BLOCKS.call(replica, request, _PAGE_TIMEOUT)
                except (UnavailableError, NotFoundError) as error:
                    trail.errors[member.replica_id] = str(error)
                    return {}
                for stored in page.blocks:
                    if block := stored.verify_block():
                        trail.blocks[stored.digest] = block
                    else:
                        trail.damaged_counts[member.replica_id] = (
                            trail.damaged_counts.get(member.replica_id, 0) + 1
                        )
                if not page.has_more:
                    return page.deleted_until
                request = replace(request, cursor=page.cursor)

    with ThreadPoolExecutor() as pool:
        for deleted_until in pool.map(fetch_copy, members):
            for category, sealed_at in deleted_until.items():
                trail.deleted_until[category] = max(sealed_at, trail.deleted_until.get(category, 0.0))
    if len(trail.errors) == len(members):
        raise UnavailableError(f"no replica served its audit trail: {'; '.join(trail.errors.values())}")
    return trail


def find_problems(trail: TrailCopy, known_heads: dict[str, ChainHead]) -> list[str]:
    """Return the evidence of altered or missing blocks. `known_heads` are from an earlier copy."""
    problems = [
        f"{replica_id} holds {count} blocks that differ from their digests"
        for replica_id, count in sorted(trail.damaged_counts.items())
    ]
    chains: dict[str, list[AuditBlock]] = defaultdict(list)
    for block in trail.blocks.values():
        chains[block.chain_id].append(block)
    for chain_id, blocks in sorted(chains.items()):
        blocks.sort(key=lambda block: block.index)
        name = f"chain {chain_id} of {blocks[0].replica_id}"
        problems += [
            f"{name} has two versions of block {first.index}"
            for first, second in pairwise(blocks)
            if first.index == second.index
        ]
        problems += [
            f"block {block.index - 1} of {name} is missing or altered"
            for block in blocks
            if block.previous_digest not in trail.blocks
            and trail.is_expected(block.category, block.previous_sealed_at)
        ]
    return problems + [
        f"block {head.index} of chain {chain_id} of {head.replica_id}, which the checkpoint names, "
        "is missing or altered"
        for chain_id, head in sorted(known_heads.items())
        if head.digest not in trail.blocks and trail.is_expected(head.category, head.sealed_at)
    ]


def list_records(trail: TrailCopy, is_selected: Callable[[AuditRecord], bool]) -> list[AuditRecord]:
    records = (record for record in _join_entries(trail.blocks.values()) if record.time >= trail.since)
    return sorted(filter(is_selected, records), key=lambda record: record.time)


def _join_entries(blocks: Iterable[AuditBlock]) -> Iterator[AuditRecord]:
    """Yield one record for each request. Every replica has an entry for an applied write."""
    applied: dict[str, AuditRecord] = {}
    responses: list[AuditRecord] = []
    for block in blocks:
        for entry in block.read_entries():
            replica_id = block.replica_id if entry.status else ""
            record = AuditRecord(**asdict(entry), outcome=_classify_entry(entry), replica_id=replica_id)
            if not entry.status:
                applied[entry.request_id] = record
            elif entry.request_id:
                responses.append(record)
            else:
                yield record
    for response in responses:
        write = applied.pop(response.request_id, None)
        yield replace(write, status=response.status, replica_id=response.replica_id) if write else response
    yield from applied.values()


def _classify_entry(entry: AuditEntry) -> Outcome:
    if entry.status >= 400:
        return "failed" if entry.status >= 500 else "refused"
    return "served" if entry.status else "applied"
