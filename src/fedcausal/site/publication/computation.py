"""Computes a running site's answers, each once, and the summaries before they are requested."""

import time
from collections import Counter
from collections.abc import Collection, Mapping

from fedcausal.ingest.frozen.cohort import FrozenTable
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.ledger import LedgerChain
from fedcausal.privacy.mechanism import compute_noise_scale
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.plans import choose_max_record_count
from fedcausal.protocol.queries import COUNT_QUERY_ID, SUMMARY_QUERIES, CountQuery, Query
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.registry import get_query_kind, get_query_price
from fedcausal.queries.selection import Samples
from fedcausal.site.publication.answering import ApprovedTable, CohortAnswerer, create_keyed_factory
from fedcausal.site.publication.authorization import Authority, RefusalError
from fedcausal.site.publication.offer import describe_cohort
from fedcausal.site.publication.timing import ActivityMonitor, draw_delay, draw_widening_delay
from fedcausal.site.storage.answer_store import AnswerStore
from fedcausal.site.storage.cohort_files import open_sealed_cohort
from fedcausal.site.storage.directory import SiteDirectory

# The body that is charged for CountQuery when its gate fails: the refusal, too, depends on the records.
GATED_BODY = b""
# No noisy count precedes that of a population, so its delay takes the source to have this many deviations of
# that count in records. A source that can pass the gate has more. The exact number would show in the delay.
_MIN_SOURCE_DEVIATIONS = 4
_KERNEL_PREFIXES = ("fedcausal.queries.", "fedcausal.numerics.products:")


class AnswerComputer:
    """Used by one thread. It charges nothing, so no body may leave the site except through a `Releaser`."""

    def __init__(
        self,
        directory: SiteDirectory,
        keys: SiteKeys,
        chain: LedgerChain,
        store: AnswerStore,
        activity: ActivityMonitor,
        thread_count: int,
    ) -> None:
        self._directory = directory
        self._keys = keys
        self._chain = chain
        self._store = store
        self._activity = activity
        self._thread_count = thread_count
        self._retained_ids: set[str] = set()
        # The cohorts whose summaries `prepare_summaries` has attempted.
        self._prepared_ids: set[str] = set()
        # By cohort id and `FrozenTable.layout_digest`. `prepare_sample` has attempted `_sampled_ids`.
        self._samples: dict[tuple[str, str], Samples] = {}
        self._sampled_ids: set[str] = set()
        self._pass_counts = Counter[str]()
        self._pending_kernels = read_kernel_list(*_KERNEL_PREFIXES)

    def prepare_kernel(self, authority: Authority) -> bool:
        """Compile one kernel of the passes, once a cohort is in service. Return False if none is left."""
        if not (authority.exports and self._pending_kernels):
            return False
        compile_listed_kernel(self._pending_kernels.pop(0))
        return True

    def prepare_summaries(self, authority: Authority) -> bool:
        """Compute the summaries of one cohort in service. Return False if each has been attempted."""
        query_ids: dict[Query, str] = {query: query_id for query_id, query in SUMMARY_QUERIES.items()}
        for cohort in authority.exports[0].list_valid_cohorts() if authority.exports else ():
            if (cohort_id := cohort.cohort_id) not in self._prepared_ids:
                self._prepared_ids.add(cohort_id)
                # The coordinator has the paid ones.
                if not all(self._chain.get_commitment(cohort_id, query_id) for query_id in SUMMARY_QUERIES):
                    self.get_bodies(authority, cohort_id, query_ids)
                    return True
        return False

    def prepare_sample(self, authority: Authority) -> bool:
        """Draw the sample of one large cohort that still owes a round. Return False if none is left."""
        for cohort in authority.exports[0].list_valid_cohorts() if authority.exports else ():
            cohort_id = cohort.cohort_id
            if cohort_id in self._sampled_ids or not (
                body := self._get_stored_bodies(cohort_id, [COUNT_QUERY_ID]).get(COUNT_QUERY_ID)
            ):
                continue
            self._sampled_ids.add(cohort_id)
            record_count, deviation = _read_count(body)
            max_count = choose_max_record_count(authority.exports[0].snapshot.dictionary, [record_count])
            charges = (item for item in self._chain.charges if item.cohort_id == cohort_id)
            if max_count and all(item.purpose != "follow_up" for item in charges):
                answerer, started_at = self._create_answerer(authority, cohort_id), time.monotonic()
                answerer.prepare_sample(max_count, record_count)
                self._wait_after_pass(answerer, started_at, record_count, deviation)
                return True
        return False

    def get_bodies(
        self, authority: Authority, cohort_id: str, query_ids: Mapping[Query, str]
    ) -> dict[Query, bytes]:
        """Return the body of each query, or only GATED_BODY. `query_ids` includes the prerequisites."""
        self._prune_store(authority)
        stored = self._get_stored_bodies(cohort_id, query_ids.values())
        bodies = {query: stored[query_id] for query, query_id in query_ids.items() if query_id in stored}
        if len(bodies) < len(query_ids):
            try:
                computed = self._compute_bodies(
                    self._create_answerer(authority, cohort_id), query_ids, bodies
                )
            except TooFewRecordsError:
                return {CountQuery(): GATED_BODY}
            self._store.put_bodies(cohort_id, {query_ids[query]: body for query, body in computed.items()})
            bodies |= computed
        return {query: bodies[query] for query in query_ids}

    def discard_bodies(self, authority: Authority, cohort_id: str) -> None:
        self._store.retain_cohorts(authority.list_cohort_ids() - {cohort_id})

    def replace_bodies(self, authority: Authority, cohort_id: str, bodies: Mapping[str, bytes]) -> None:
        """Keep only `bodies`, by query id, of the cohort's answers."""
        self.discard_bodies(authority, cohort_id)
        self._store.put_bodies(cohort_id, bodies)

    def _get_stored_bodies(self, cohort_id: str, query_ids: Collection[str]) -> dict[str, bytes]:
        paid_ids = {item for item in query_ids if self._chain.get_commitment(cohort_id, item)}
        return self._store.get_bodies(cohort_id, query_ids, paid_ids)

    def _create_answerer(self, authority: Authority, cohort_id: str) -> CohortAnswerer:
        export, cohort = authority.get_cohort(cohort_id)
        if authority.is_replaced(export):
            raise RefusalError(
                "unknown_cohort", f"cohort {cohort_id} was replaced, and its records are deleted"
            )
        table, dictionary = open_sealed_cohort(self._directory, export, cohort), export.snapshot.dictionary
        names = (*export.variable_names, *dictionary.list_time_names(export.variable_names))
        return CohortAnswerer(
            ApprovedTable(table, tuple(sorted(names)), self._activity.record_read),
            dictionary,
            describe_cohort(export, cohort),
            create_keyed_factory(self._keys),
            self._thread_count,
            self._samples.setdefault((cohort_id, table.layout_digest), {})
            if isinstance(table, FrozenTable)
            else {},
        )

    def _compute_bodies(
        self, answerer: CohortAnswerer, query_ids: Mapping[Query, str], known: Mapping[Query, bytes]
    ) -> dict[Query, bytes]:
        """Each pass over the records is followed by a random delay. Only a population's count takes one."""
        started_at = time.monotonic()
        try:
            computed = answerer.compute_bodies([CountQuery()], known)
        finally:
            if answerer.dictionary.population and CountQuery() not in known:
                scale = compute_noise_scale(1.0, get_query_price(answerer.cohort, CountQuery()).rho)
                self._wait_after_pass(answerer, started_at, _MIN_SOURCE_DEVIATIONS * scale, scale)
        started_at, known = time.monotonic(), {**known, **computed}
        if bodies := answerer.compute_bodies(query_ids, known):
            record_count, deviation = _read_count(known[CountQuery()])
            # The delay must suit the slowest record, so the pass counts as if all had been as slow.
            started_at -= record_count * sum(
                get_query_kind(item).bound_extra_duration(item) for item in bodies
            )
            self._wait_after_pass(answerer, started_at, record_count, deviation)
            if not bodies.keys().isdisjoint(SUMMARY_QUERIES.values()):
                cohort = answerer.cohort
                variable_count, pass_number = len(cohort.variable_names), self._pass_counts[cohort.cohort_id]
                self._activity.wait_as_active(draw_widening_delay(variable_count, record_count, pass_number))
        return computed | bodies

    def _wait_after_pass(
        self, answerer: CohortAnswerer, started_at: float, record_count: int, deviation: float
    ) -> None:
        duration, cohort_id = time.monotonic() - started_at, answerer.cohort.cohort_id
        self._pass_counts[cohort_id] += 1
        self._activity.wait_as_active(
            draw_delay(duration, record_count, deviation, self._pass_counts[cohort_id])
        )

    def _prune_store(self, authority: Authority) -> None:
        if (cohort_ids := authority.list_cohort_ids()) != self._retained_ids:
            self._store.retain_cohorts(cohort_ids)
            self._samples = {key: item for key, item in self._samples.items() if key[0] in cohort_ids}
            self._retained_ids = cohort_ids
            self._prepared_ids &= cohort_ids
        self._store.limit_unpaid_bodies(
            lambda cohort_id, query_id: (
                query_id in SUMMARY_QUERIES or bool(self._chain.get_commitment(cohort_id, query_id))
            )
        )


def _read_count(body: bytes) -> tuple[int, float]:
    """Return the noisy count of an answer to `CountQuery`, and its deviation."""
    arrays = decode_arrays(body)
    return int(arrays["record_count"][0]), float(arrays["noise_deviation"][0])
