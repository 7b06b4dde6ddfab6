"""The parts of a replica that outlive a term of leadership."""

import asyncio
import copy
from collections.abc import AsyncIterator, Callable, Hashable, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress

import msgspec
from msgspec.structs import replace

from fedcausal.api.endpoints import PairRequest, PublishedGraph, SearchStatus, TestRequest
from fedcausal.coordinator.consent import conceal_graph, conceal_tests
from fedcausal.coordinator.explanation_parts import ExplanationPeers
from fedcausal.coordinator.explanations import ExplanationReader
from fedcausal.coordinator.graph_concealment import conceal_encoded_graph
from fedcausal.coordinator.readers import ReaderPool
from fedcausal.coordinator.search_admission import MEMORY_SHARE, SearchAdmission, estimate_search_bytes
from fedcausal.coordinator.searches.standby import Standby, select_followed_search
from fedcausal.coordinator.sites.ledgers import Ledgers
from fedcausal.coordinator.state.records import SearchRecord
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.storage.answer_index import AnswerIndex
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import CallHandler
from fedcausal.coordinator.workers.remote.pool import ComputePool
from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.endorsement import BundleKey
from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings
from fedcausal.runtime.memory import read_memory_limit

# Searches yield the processor to heartbeats and reads.
_COMPUTE_NICENESS = 5
# Concurrent tasks that read tests or answers. Reports and stability take minutes, so they leave one slot.
# Stability repeats the search once for each site, so it also leaves one for reports.
_EXPORT_TASK_COUNT = 3
# Concurrent tasks that read only a graph and its roster.
_GRAPH_TASK_COUNT = 2
_WARM_UP_INTERVAL = 0.5
_FOLLOW_INTERVAL = 0.1
_PRELOAD_INTERVAL = 2.0
_SEGMENT_LOOKUP_COUNT = 8
# A read of more tests than this is a bulk read.
_MAX_INTERACTIVE_TEST_COUNT = 100
# The key and the bookkeeping of a cached result.
_RESULT_OVERHEAD_BYTES = 256


class _FoundTest(msgspec.Struct):
    pass


def _get_result_size(result: bytes | str) -> int:
    return len(result) + _RESULT_OVERHEAD_BYTES


class Services:
    def __init__(
        self,
        store: Store,
        thread_count: int,
        proposed_bundle_key: BundleKey,
        explanation_peers: ExplanationPeers,
    ) -> None:
        self.store, self.explanation_peers = store, explanation_peers
        # Becomes the cluster's key if this replica commits the first roster.
        self.proposed_bundle_key = proposed_bundle_key
        # See `ReplicaSettings.site_timeout`.
        self.default_site_timeout: float | None = None
        self.ledgers = Ledgers(store)
        self.answer_index = AnswerIndex(store)
        # Searches and exports. A short read never queues behind one of these, or behind a bulk read.
        self.compute_pool = ComputePool(thread_count, _COMPUTE_NICENESS)
        # The event loop and the readers' parent have a core each.
        self._interactive_readers = ReaderPool(thread_count - 2, self.compute_pool)
        self._bulk_readers = ReaderPool()
        self._pools = self.compute_pool, self._interactive_readers, self._bulk_readers
        # Serializes the commits of deletions and of ad-hoc tests, which depend on each other's result.
        self.deletion_lock = asyncio.Lock()
        # Serializes the changes of the dictionary and of schedules, which are checked against each other.
        self.settings_lock = asyncio.Lock()
        # Serializes the submissions of fits, which draw on one allowance.
        self.fit_lock = asyncio.Lock()
        self.search_admission = SearchAdmission(read_memory_limit())
        self._explanations = ExplanationReader()
        self._standby: Standby | None = None
        # The last plan round that this replica has derived as a follower, by the version of its sources.
        self.derivations: dict[str, asyncio.Task[bytes]] = {}
        self._export_slots = asyncio.Semaphore(_EXPORT_TASK_COUNT)
        self._report_slots = asyncio.Semaphore(_EXPORT_TASK_COUNT - 1)
        self._stability_lock = asyncio.Lock()
        # The event loop waits for the interpreter lock behind each thread that conceals a graph.
        self._concealment_lock = asyncio.Lock()
        self._graph_slots = asyncio.Semaphore(_GRAPH_TASK_COUNT)
        self._presentations: AsyncCache[Hashable, bytes] = AsyncCache(capacity=256 << 20, get_size=len)
        # A string is the message of a refusal.
        self._read_results: AsyncCache[str, bytes | str] = AsyncCache(256 << 20, _get_result_size)

    def select_study(self, name: str) -> "Services":
        """Return the services of a further study. They share the workers, the ledgers and the caches."""
        services = copy.copy(self)
        services.store, services._standby = self.store.select_study(name), None
        services.answer_index = AnswerIndex(services.store)
        return services

    def stop(self) -> None:
        for pool in self._pools:
            pool.stop()

    def describe_worker_faults(self) -> tuple[str, ...]:
        return tuple(fault for pool in self._pools for fault in pool.describe_faults())

    @asynccontextmanager
    async def admit_search(
        self, slots: asyncio.Semaphore, roster: Roster, settings: SearchSettings
    ) -> AsyncIterator[None]:
        """Hold one of `slots`, and the memory for a search on this machine."""
        byte_count = estimate_search_bytes(roster, settings)
        async with slots, self.search_admission.reserve_memory(byte_count, settings.kind == "official"):
            yield

    async def run_read_task(
        self, task: messages.Task, test_count: int = 1, handle_call: CallHandler | None = None
    ) -> bytes:
        """A task names all its inputs, also the withheld sites, so a short read is computed once.

        That includes its refusal. A task with its own `handle_call` can write, and always runs.
        """
        if test_count > _MAX_INTERACTIVE_TEST_COUNT:
            return await self._bulk_readers.run_task(task, handle_call or self.handle_read_call)
        if handle_call:
            return await self._interactive_readers.run_task(task, handle_call)

        async def compute_result() -> bytes | str:
            try:
                return await self._interactive_readers.run_task(task, self.handle_read_call)
            except InputError as error:
                return str(error)

        key = compute_digest(msgspec.msgpack.encode((self.store.study_name, task)))
        if isinstance(result := await self._read_results.get_value(key, compute_result), str):
            raise InputError(result)
        return result

    async def find_tests(self, roster_version: str, request: TestRequest) -> bytes:
        """A decided test never changes. So the first graph's tests stay cached while searches add others."""

        async def find_in_segments(segment_count: int | None) -> bytes:
            task = messages.FindTests(
                replace(view, test_segments=view.test_segments[:segment_count]), request
            )
            return await self.run_read_task(task, len(request.keys))

        view = await self.build_reader_view(roster_version)
        counts = (
            search.publication.test_segment_count
            for search in self.store.state.searches.values()
            if search.publication and search.status.roster_version == roster_version
        )
        first_count = min(counts, default=len(view.test_segments))
        if first_count < len(view.test_segments) and len(request.keys) <= _MAX_INTERACTIVE_TEST_COUNT:
            result = await find_in_segments(first_count)
            if None not in msgspec.json.decode(result, type=list[_FoundTest | None]):
                return result
        return await find_in_segments(None)

    async def preload_official_graph(self, should_preload: Callable[[], bool]) -> None:
        """Load each new official graph in the readers' parent, so that its first reads do not wait."""
        loaded_digest = ""
        while True:
            await asyncio.sleep(_PRELOAD_INTERVAL)
            search = next(self.store.state.iterate_official_searches(), None)
            if not (search and search.publication and search.publication.graph_digest != loaded_digest):
                continue
            if not should_preload() or next(self.store.state.iterate_active_searches(), None):
                continue
            graph = self.build_graph_reference(search, possibly_not_latest=False)
            loaded_digest = graph.digest
            # A read reports the same error.
            with suppress(FedcausalError):
                roster = await self.store.read_roster(graph.roster_version)
                if estimate_search_bytes(roster, SearchSettings()) <= MEMORY_SHARE * read_memory_limit():
                    task = messages.LoadGraph(await conceal_graph(self.store, graph))
                    await self._interactive_readers.run_task(task, self.handle_read_call)

    async def run_export_task(self, task: messages.Task) -> bytes:
        presentation = task.presentation if isinstance(task, messages.PresentGraph) else None
        is_graph_only = presentation == "view" or isinstance(task, messages.ExportGraph)
        is_whole_graph = presentation in ("report", "stability") or isinstance(
            task, messages.ExplainGraph | messages.ExplainPart
        )
        async with (
            self._stability_lock if presentation == "stability" else nullcontext(),
            self._report_slots if is_whole_graph else nullcontext(),
            self._graph_slots if is_graph_only else self._export_slots,
        ):
            return await self.compute_pool.run_task(task, self.handle_read_call)

    async def run_fit_task(self, task: messages.PlanFits | messages.AdvanceFit) -> bytes:
        return await self._bulk_readers.run_task(task, self.handle_read_call)

    async def present_graph(
        self, task: messages.PresentGraph | messages.ExportGraph | messages.CompareGraphs
    ) -> bytes:
        """Published graphs never change, so each result is computed once. Only a report shows fits."""
        if not (isinstance(task, messages.PresentGraph) and task.presentation == "report"):
            task = replace(task, graph=replace(task.graph, fit_digests=()))
        return await self._presentations.get_value(task, lambda: self.run_export_task(task))

    async def encode_published_graph(self, graph: messages.GraphReference, local_only: bool) -> bytes:
        """Return the JSON of a `PublishedGraph`. All readers share one copy."""

        async def encode_response() -> bytes:
            document = msgspec.Raw(await self._read_concealed_graph(graph, local_only))
            return msgspec.json.encode(
                PublishedGraph(graph.search_id, graph.published_at, graph.possibly_not_latest, document)  # type: ignore[arg-type]
            )

        key = self.store.study_name, replace(graph, fit_digests=()), local_only
        return await self._presentations.get_value(key, encode_response)

    async def _read_concealed_graph(self, graph: messages.GraphReference, local_only: bool) -> bytes:
        withheld_sites = graph.roster.withheld_sites
        content = await self.store.read_graph(graph.digest, local_only)
        if not withheld_sites:
            return content
        # A worker takes seconds to start. A lone replica must serve this at once, and so must a restored one.
        concealment = Concealment(await self.store.read_roster(graph.roster_version), withheld_sites)
        async with self._concealment_lock:
            return await asyncio.to_thread(conceal_encoded_graph, content, concealment)

    async def explain_pair(self, graph: messages.GraphReference, x: str, y: str) -> bytes:
        if stored := await self._explanations.find_explanation(self.store, graph, x, y):
            return stored
        return await self.run_read_task(messages.ExplainPair(graph, PairRequest(*sorted((x, y)))))

    def build_graph_reference(
        self, search: SearchRecord, possibly_not_latest: bool
    ) -> messages.GraphReference:
        status, publication = search.status, search.publication
        if publication is None or status.roster_version is None or status.finished_at is None:
            raise NotFoundError(f"search {status.search_id!r} is {status.state} and has no published graph")
        return messages.GraphReference(
            search_id=status.search_id,
            published_at=status.finished_at,
            possibly_not_latest=possibly_not_latest,
            digest=publication.graph_digest,
            verifier=tuple(publication.verifier.items()),
            roster_version=status.roster_version,
            roster=self.get_roster_view(status.roster_version, publication.test_segment_count),
            fit_digests=self.store.state.list_fit_digests(status.roster_version),
        )

    def build_search_task(self, status: SearchStatus) -> messages.RunSearch:
        assert status.roster_version is not None
        search = self.store.state.get_search(status.search_id)
        return messages.RunSearch(
            self.get_roster_view(status.roster_version),
            status.excluded_sites,
            status.settings,
            search.waiting,
        )

    async def keep_spare_worker(self) -> None:
        """Followers keep one too, so that a search continues at once after a failover."""
        while True:
            # If the machine is out of processes or memory, the next task reports it.
            with suppress(OSError):
                self.compute_pool.start_spare()
            await asyncio.sleep(_WARM_UP_INTERVAL)

    async def follow_searches(self, should_follow: Callable[[], bool]) -> None:
        """Keep a standby for one running search. One that fails is not started again."""
        try:
            while True:
                await asyncio.sleep(_FOLLOW_INTERVAL)
                status = select_followed_search(self.store.state)
                if self._standby and (not self._standby.task.done() or self._standby.matches_search(status)):
                    continue
                self._standby = None
                if status and should_follow() and self.store.state.is_upgraded:
                    task = self.build_search_task(status)
                    self._standby = Standby(
                        self.store, self.compute_pool, self.handle_read_call, status, task
                    )
        finally:
            if self._standby:
                self._standby.task.cancel()

    def take_standby(self, status: SearchStatus) -> Standby | None:
        standby = self._standby
        if standby is None or standby.has_failed or not standby.matches_search(status):
            return None
        self._standby = None
        return standby

    def get_roster_view(self, roster_version: str, segment_count: int | None = None) -> messages.RosterView:
        roster = self.store.state.get_roster(roster_version)
        return messages.RosterView(roster.digest, tuple(roster.test_segments[:segment_count]))

    async def build_reader_view(self, roster_version: str) -> messages.RosterView:
        return await conceal_tests(self.store, roster_version, self.get_roster_view(roster_version))

    async def handle_read_call(self, call: messages.Call, attachment: bytes) -> list[str]:
        """Serve a worker from stored segments, without asking any site."""
        if isinstance(call, messages.LocateSegments):
            return await self._locate_segments(call.digests)
        assert isinstance(call, messages.LocateAnswers)
        located = await asyncio.gather(*map(self._locate_answers, call.cohorts))
        return [digest for digests in located for digest in digests]

    async def _locate_segments(self, digests: Sequence[str]) -> list[str]:
        # Each lookup hashes a file. The limit leaves threads for the log's own disk writes.
        slots = asyncio.Semaphore(_SEGMENT_LOOKUP_COUNT)

        async def locate_segment(digest: str) -> str:
            async with slots:
                return str(await self.store.log.get_segment_path(digest))

        return await asyncio.gather(*map(locate_segment, digests))

    async def _locate_answers(self, cohort: messages.CohortQueries) -> list[str]:
        digests, missing = await self.answer_index.find_answers(
            cohort.site, cohort.cohort_id, cohort.query_ids
        )
        if missing:
            raise NotFoundError(f"site {cohort.site!r} has not released the answer to query {min(missing)}")
        return digests
