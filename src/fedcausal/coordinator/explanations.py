"""The leader computes each graph's explanations once and stores them in the log. Every replica reads them."""

import asyncio
import math
import time
from functools import lru_cache
from typing import TYPE_CHECKING

from fedcausal.coordinator.consent import conceal_graph
from fedcausal.coordinator.duties import log_failure
from fedcausal.coordinator.explanation_parts import explain_locally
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
# The signal that stops a replica can also end the worker of the first attempt.
_FINAL_ATTEMPT_COUNT = 2
_CACHE_BYTES = 64 << 20
_DECOMPRESSED_PAIR_COUNT = 256


def _find_entry(store: Store, graph: messages.GraphReference) -> StoredExplanations | None:
    search = store.state.searches.get(graph.search_id)
    if search is None or search.publication is None or search.publication.graph_digest != graph.digest:
        return None
    return search.publication.find_explanations(graph.roster.withheld_sites)


def find_explanations_digest(store: Store, graph: messages.GraphReference) -> str:
    """Return the segment that conceals the graph's withheld sites, or an empty string."""
    return entry.digest if (entry := _find_entry(store, graph)) else ""


def conceals_further_sites(store: Store, graph: messages.GraphReference) -> bool:
    """Such explanations, of an earlier release, stay out of a bundle: its answers would contradict them."""
    entry = _find_entry(store, graph)
    return entry is not None and entry.withheld_sites != graph.roster.withheld_sites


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
        # By search id, and whether they follow the current consent.
        self._tasks: dict[tuple[str, bool], asyncio.Task[bool]] = {}
        # By search id and graph digest: when the background duty may try it again, on the monotonic clock.
        self._retry_times: dict[tuple[str, str], float] = {}

    def stop(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def wait_for_explanations(
        self, search_id: str, timeout: float | None = None, *, follows_consent: bool = True
    ) -> bool:
        """Store them, unless done. Return False for an earlier release's graph.

        Without `follows_consent` they conceal no site, and are served only once no site withholds.
        The computation goes on after `timeout` seconds. Its failure is raised, and the next call repeats it.
        """
        if (key := (search_id, follows_consent)) not in self._tasks:
            self._tasks[key] = task = asyncio.create_task(self._store_explanations(*key))
            task.add_done_callback(lambda _: self._forget_task(key))
        task = self._tasks[key]
        await asyncio.wait([task], timeout=timeout)
        if task.cancelled():
            raise UnavailableError("the leader changed while it computed the graph's explanations")
        return not task.done() or task.result()

    async def explain_published_graphs(self) -> None:
        """Store them for graphs that nobody downloads too, because a later release cannot."""
        for search_id, graph_digest in self._list_unexplained_graphs():
            age = time.time() - (self._store.state.searches[search_id].status.finished_at or 0)
            retry_time = self._retry_times.get((search_id, graph_digest), 0.0)
            if abs(age) > _BACKGROUND_DELAY and time.monotonic() >= retry_time:
                return await self._complete_explanations(search_id, graph_digest)

    async def explain_remaining_graphs(self) -> None:
        """Like `explain_published_graphs`, for all graphs and without a delay."""
        for _ in range(_FINAL_ATTEMPT_COUNT):
            for search_id, graph_digest in self._list_unexplained_graphs():
                await self._complete_explanations(search_id, graph_digest)

    def _list_unexplained_graphs(self) -> list[tuple[str, str]]:
        """Return the id and digest of each graph, newest first, that may still get complete explanations."""
        state = self._store.state
        return [
            (search_id, publication.graph_digest)
            for search_id, search in reversed(state.searches.items() if state.is_upgraded else ())
            if (publication := search.publication)
            and all(item.withheld_sites for item in publication.explanations)
            and self._retry_times.get((search_id, publication.graph_digest)) != math.inf
        ]

    async def _complete_explanations(self, search_id: str, graph_digest: str) -> None:
        """A site's consent can return after an upgrade, so its evidence is explained while it is withheld."""
        retry_delay = _RETRY_DELAY
        with log_failure("explain_published_graphs", search_id=search_id):
            is_recomputed = await self.wait_for_explanations(search_id)
            await self.wait_for_explanations(search_id, follows_consent=False)
            retry_delay = 0.0 if is_recomputed else math.inf
        # A graph that keeps failing must not hold up the older ones.
        self._retry_times[search_id, graph_digest] = time.monotonic() + retry_delay

    def _forget_task(self, key: tuple[str, bool]) -> None:
        if not (task := self._tasks.pop(key)).cancelled():
            # Nobody may be waiting any more.
            task.exception()

    async def _store_explanations(self, search_id: str, follows_consent: bool) -> bool:
        search = self._store.state.get_search(search_id)
        graph = self._services.build_graph_reference(search, possibly_not_latest=False)
        if not is_recomputable(await self._store.read_roster(graph.roster_version)):
            return False
        if follows_consent:
            graph = await conceal_graph(self._store, graph)
        if await find_readable_digest(self._store, graph):
            return True
        if follows_consent:
            content = await self._services.explanation_peers.explain_graph(self._services, graph)
        else:
            content = await explain_locally(self._services, graph)
        entry = StoredExplanations(compute_digest(content), graph.roster.withheld_sites, TEST_CODE_VERSION)
        await self._writer.commit(RecordExplanations(search_id, graph.digest, entry), content, entry.digest)
        return True
