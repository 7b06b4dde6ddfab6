"""Divides a large graph's explanations among replicas on separate hosts.

Each follower has replayed the search, so its worker has the answers loaded. See journal/full-size.md.
"""

import asyncio
import importlib.metadata
import logging
import time
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

import httpx
import msgspec

from fedcausal.api.explanations import EXPLAIN_PART, ExplanationPartRequest
from fedcausal.coordinator.replica_proofs import ReplicaProofs
from fedcausal.coordinator.workers import messages
from fedcausal.evidence.explanation.published import PublishedPair, encode_explanations, merge_parts
from fedcausal.protocol.encoding import compute_digest

if TYPE_CHECKING:
    from fedcausal.coordinator.services import Services

logger = logging.getLogger(__name__)

# A smaller graph takes one replica about as long as a follower needs to load it.
_MIN_EDGE_COUNT = 300
# After its own part, the leader waits for the followers as long again as that took, plus this many seconds.
_EXTRA_TIMEOUT = 2.0
_RELEASE = importlib.metadata.version("fedcausal")


def compute_input_digest(graph: messages.GraphReference) -> str:
    """Replicas with the same digest run the same release, and conceal the same sites."""
    return compute_digest(msgspec.msgpack.encode((_RELEASE, graph.digest, graph.roster)))


async def explain_locally(services: "Services", graph: messages.GraphReference) -> bytes:
    """Return the result of `ExplainGraph`, but send no answer to a compute machine."""
    return _encode_parts([await services.run_export_task(messages.ExplainPart(graph, 0, 1))])


def _encode_parts(parts: list[bytes]) -> bytes:
    batches = [msgspec.msgpack.decode(part, type=list[list[PublishedPair]]) for part in parts]
    return encode_explanations(merge_parts(batches))


class ExplanationPeers:
    def __init__(
        self, client: httpx.AsyncClient, proofs: ReplicaProofs, list_urls: Callable[[], Mapping[str, str]]
    ) -> None:
        """`list_urls` returns the other replicas by id, or none if they share a host with this one."""
        self._client, self._proofs, self._list_urls = client, proofs, list_urls

    async def explain_graph(self, services: "Services", graph: messages.GraphReference) -> bytes:
        """Return the result of `ExplainGraph`. The leader computes each part that fails or is late."""
        edge_count = services.store.state.get_search(graph.search_id).status.progress.edge_count or 0
        urls = self._list_urls()
        if not urls or edge_count < _MIN_EDGE_COUNT or services.compute_pool.remote_slot_counts:
            return await services.run_export_task(messages.ExplainGraph(graph))
        part_count, started_at = len(urls) + 1, time.monotonic()
        identity = services.store.study_name, graph.search_id, compute_input_digest(graph)
        requests = [
            asyncio.create_task(
                self._request_part(*peer, ExplanationPartRequest(*identity, index, part_count))
            )
            for index, peer in enumerate(urls.items(), 1)
        ]
        try:
            parts = [await services.run_export_task(messages.ExplainPart(graph, 0, part_count))]
            await asyncio.wait(requests, timeout=time.monotonic() - started_at + _EXTRA_TIMEOUT)
            for index, request in enumerate(requests, 1):
                part = request.result() if request.done() else None
                parts.append(
                    part or await services.run_export_task(messages.ExplainPart(graph, index, part_count))
                )
        finally:
            for request in requests:
                request.cancel()
        return _encode_parts(parts)

    async def _request_part(self, replica_id: str, url: str, request: ExplanationPartRequest) -> bytes | None:
        try:
            response = await self._client.get(
                url + EXPLAIN_PART.path,
                params=msgspec.to_builtins(request),
                # The explanations are compressed already.
                headers={**self._proofs.build_headers(replica_id), "Accept-Encoding": "identity"},
                timeout=None,
            )
            return response.raise_for_status().content
        except httpx.HTTPError as error:
            logger.info(
                "no explanations from a replica", extra={"replica_id": replica_id, "error": repr(error)}
            )
            return None
