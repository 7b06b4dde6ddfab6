"""The leader computes each graph's explanations once and stores them in the log. Every replica reads them."""

import asyncio
import math
import time
from functools import lru_cache
from typing import TYPE_CHECKING

from fedcausal.coordinator.consent import conceal_graph, list_withheld_sites
from fedcausal.coordinator.duties import log_failure
from fedcausal.coordinator.state.commands.explanations import RecordExplanations
from fedcausal.coordinator.state.records import StoredExplanations
from fedcausal.coordinator.state.store import Store, Writer
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.coordinator.workers import messages
from fedcausal.evidence.explanation.published import PublishedExplanations, PublishedPair, decode_explanations
from fedcausal.evidence.releases import is_recomputable
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.replication.interface import SegmentUnavailableError

if TYPE_CHECKING:
    from fedcausal.coordinator.services import Services

# Seconds after a publication, unless a download asks earlier. A search that follows at once keeps the worker.
_BACKGROUND_DELAY = 10.0
_RETRY_DELAY = 60.0
_CACHE_BYTES = 64 << 20
_DECOMPRESSED_PAIR_COUNT = 256


def find_explanations_digest(store: Store, graph: messages.GraphReference) -> str:
    """Return the segment that conceals the graph's withheld sites, or an empty string."""
    search = store.state.searches.get(graph.search_id)
    if search is None or search.publication is None or search.publication.graph_digest != graph.digest:
        return ""
    entry = search.publication.find_explanations(graph.roster.withheld_sites)
    return entry.digest if entry else ""


async def find_readable_digest(store: Store, graph: messages.GraphReference) -> str:
    """Like `find_explanations_digest`, but an unavailable segment counts as absent if it is recomputable."""
    try:
        if digest := find_explanations_digest(store, graph):
            await store.log.get_segment_path(digest)
    except SegmentUnavailableError:
        if not is_recomputable(await store.read_roster(graph.roster_version)):
            raise
        return ""
    return digest


class ExplanationReader:
    def __init__(self) -> None:
        self._segments: AsyncCache[str, PublishedExplanations] = AsyncCache(
            _CACHE_BYTES, get_size=lambda item: sum(len(pair.content) + 256 for pair in item.pairs)
        )
        self._read_json = lru_cache(_DECOMPRESSED_PAIR_COUNT)(PublishedPair.read_json)

    async def find_explanation(
        self, store: Store, graph: messages.GraphReference, x: str, y: str
    ) -> bytes | None:
        """Return the JSON of the pair's `Explanation`, or None if a worker must build it."""
        # A graph of an earlier release has a digest, and its explanations need a notice.
        if graph.explanations_digest or not (digest := find_explanations_digest(store, graph)):
            return None

        async def load_segment() -> PublishedExplanations:
            return decode_explanations(await store.log.read_segment(digest, local_only=True))

        try:
            explanations = await self._segments.get_value(digest, load_segment)
        except SegmentUnavailableError:
            return None
        fits = store.state.fits.values() if graph.fit_digests else ()
        questions = (fit.status.question for fit in fits if fit.digest in graph.fit_digests)
        pair = explanations.find_current_pair(x, y, questions)
        return self._read_json(pair) if pair else None


class ExplanationWriter:
    """For one term of leadership."""

    def __init__(self, services: "Services", writer: Writer) -> None:
        self._services, self._writer, self._store = services, writer, writer.store
        # By search id.
        self._tasks: dict[str, asyncio.Task[bool]] = {}
        # By search id and graph digest: when the background duty may try it again, on the monotonic clock.
        self._retry_times: dict[tuple[str, str], float] = {}

    def stop(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def wait_for_explanations(self, search_id: str, timeout: float | None = None) -> bool:
        """Store them for the current consent, unless done. Return False for an earlier release's graph.

        The computation goes on after `timeout` seconds. Its failure is raised, and the next call repeats it.
        """
        if search_id not in self._tasks:
            self._tasks[search_id] = task = asyncio.create_task(self._store_explanations(search_id))
            task.add_done_callback(lambda _: self._forget_task(search_id))
        task = self._tasks[search_id]
        await asyncio.wait([task], timeout=timeout)
        if task.cancelled():
            raise UnavailableError("the leader changed while it computed the graph's explanations")
        return not task.done() or task.result()

    async def explain_published_graphs(self) -> None:
        """Store them for graphs that nobody downloads too, because a later release cannot."""
        state = self._store.state
        withheld_by_roster: dict[str, tuple[str, ...]] = {}
        for search_id, search in reversed(list(state.searches.items())) if state.is_upgraded else ():
            publication, version = search.publication, search.status.roster_version
            if (
                not (publication and version)
                or any(not item.withheld_sites for item in publication.explanations)
                or time.monotonic() < self._retry_times.get((search_id, publication.graph_digest), 0.0)
                or abs(time.time() - (search.status.finished_at or 0)) <= _BACKGROUND_DELAY
            ):
                continue
            if version not in withheld_by_roster:
                names = state.get_roster(version).list_evidence_sites()
                withheld_by_roster[version] = await list_withheld_sites(self._store, names)
            # A site's consent can return, and its evidence must then be explained too.
            if any(
                {*item.withheld_sites} <= {*withheld_by_roster[version]} for item in publication.explanations
            ):
                continue
            retry_delay = _RETRY_DELAY
            with log_failure("explain_published_graphs", search_id=search_id):
                retry_delay = 0.0 if await self.wait_for_explanations(search_id) else math.inf
            # A graph that keeps failing must not hold up the older ones.
            self._retry_times[search_id, publication.graph_digest] = time.monotonic() + retry_delay
            return

    def _forget_task(self, search_id: str) -> None:
        if not (task := self._tasks.pop(search_id)).cancelled():
            # Nobody may be waiting any more.
            task.exception()

    async def _store_explanations(self, search_id: str) -> bool:
        search = self._store.state.get_search(search_id)
        graph = self._services.build_graph_reference(search, possibly_not_latest=False)
        if not is_recomputable(await self._store.read_roster(graph.roster_version)):
            return False
        graph = await conceal_graph(self._store, graph)
        if await find_readable_digest(self._store, graph):
            return True
        content = await self._services.explanation_peers.explain_graph(self._services, graph)
        entry = StoredExplanations(compute_digest(content), graph.roster.withheld_sites, TEST_CODE_VERSION)
        await self._writer.commit(RecordExplanations(search_id, graph.digest, entry), content, entry.digest)
        return True
