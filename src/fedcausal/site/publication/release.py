"""Turns a batch of queries into charged, signed answers. No other code signs an answer."""

import math
import threading
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace
from itertools import islice

from fedcausal.api.site_messages import (
    Charge,
    ChargedAnswer,
    SearchKind,
    WorkBatch,
    compute_answer_commitment,
)
from fedcausal.privacy.accounting import get_charged_rho, get_gate_delta
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import (
    SUMMARY_QUERIES,
    CountQuery,
    MarginalQuery,
    Query,
    compute_query_id,
)
from fedcausal.protocol.rowlevel_queries import (
    RowLevelQuery,
    is_table_query,
)
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.quota import compute_quotas
from fedcausal.queries.registry import get_query_kind, get_query_rho, is_metered, validate_query
from fedcausal.site.publication.answering import CohortAnswerer, add_prerequisites
from fedcausal.site.publication.noise_floor import (
    EXPLORATORY_SHARE,
    find_dense_sets,
    select_counted_queries,
    select_excess_queries,
)
from fedcausal.site.publication.offer import OfferedSnapshot, RefusalError
from fedcausal.site.service.replicated_ledger import ReplicatedLedger
from fedcausal.site.storage.answer_store import AnswerStore
from fedcausal.transport.credentials import sign_content

# The body that is charged for CountQuery when its gate fails: the refusal, too, depends on the records.
_GATED_BODY = b""
# An entry lists at most this many charged queries, and as many of earlier entries. That bounds its size.
_MAX_ENTRY_QUERY_COUNT = 512
# Of the stored id of an answer that uses only a share of its rho.
_CAPPED_SUFFIX = " capped"


@dataclass(frozen=True)
class ComputedBatch:
    """Answers that may not leave the site yet."""

    batch: WorkBatch
    # For the queries and all their prerequisites, which shape the answers and so are charged too.
    charges: dict[Query, Charge]
    # Also of the paid tables, if the noise floor needs them.
    bodies: dict[Query, bytes]


class Releaser:
    """Every method raises RefusalError, and can be repeated after any failure. One thread handles batches."""

    def __init__(
        self,
        keys: SiteKeys,
        ledger: ReplicatedLedger,
        store: AnswerStore,
        get_snapshot: Callable[[], OfferedSnapshot],
    ) -> None:
        self._keys = keys
        self._ledger = ledger
        self._store = store
        self._get_snapshot = get_snapshot
        self._pruned_snapshot: OfferedSnapshot | None = None
        self._ledger_lock = threading.Lock()

    def charge_counts(self, snapshot: OfferedSnapshot) -> bool:
        """Charge the noisy counts that the offer depends on. The offer may leave the site only afterwards.

        Return False, and stop charging, as soon as `snapshot` is no longer the current one.
        """
        query, query_id = CountQuery(), compute_query_id(CountQuery())
        for answerer in snapshot.counted_answerers:
            cohort_id = answerer.cohort.cohort_id
            while not self._ledger.chain.get_commitment(cohort_id, query_id):
                rho = get_query_rho(answerer.cohort, answerer.dictionary, query)
                charge = self._build_charge(cohort_id, query_id, rho, _compute_count_body(answerer, {}))
                with self._ledger_lock:
                    self._ledger.confirm_checkpoint()
                    if self._get_snapshot() is not snapshot:
                        return False
                    if not self._ledger.chain.get_commitment(cohort_id, query_id):
                        index = self._check_lifetime_limits(snapshot, cohort_id, "official", [charge.rho])
                        self._ledger.try_commit(index, "official", [charge], ())
        return self._get_snapshot() is snapshot

    def compute_batch(self, batch: WorkBatch) -> ComputedBatch:
        snapshot = self._get_snapshot()
        answerer = snapshot.get_answerer(batch.cohort_id)
        if snapshot is not self._pruned_snapshot:
            self._store.retain_cohorts(snapshot.answerers)
            self._pruned_snapshot = snapshot
        rhos = _price_queries(answerer, batch)
        query_ids = {query: compute_query_id(query) for query in rhos}
        chain = self._ledger.chain
        self._store.limit_unpaid_bodies(
            lambda cohort_id, key: bool(chain.get_commitment(cohort_id, key.removesuffix(_CAPPED_SUFFIX)))
        )
        row_level_queries = [query for query in rhos if isinstance(query, RowLevelQuery)]
        chain.query_history.identify_queries([*batch.paid_queries, *row_level_queries])
        if row_level_queries:
            row_level_queries += (paid_tables := self._list_paid_tables(answerer))
            query_ids.update((query, compute_query_id(query)) for query in paid_tables)
        uncapped_queries = frozenset(
            query
            for query in row_level_queries
            if (paid := chain.query_history.get_charge(batch.cohort_id, query_ids[query]))
            and not paid.is_capped
        )
        answerer = replace(answerer, uncapped_queries=uncapped_queries)
        unpaid_queries = [
            query for query in rhos if not chain.get_commitment(batch.cohort_id, query_ids[query])
        ]
        # Checked again at the commit. Checking now saves a pass over the records.
        self._check_budget(batch, {query: get_charged_rho(rhos[query]) for query in unpaid_queries})
        bodies = self._load_or_compute_bodies(answerer, query_ids)
        charges = {
            query: self._build_charge(batch.cohort_id, query_ids[query], rhos[query], body)
            for query, body in bodies.items()
            if query in rhos
        }
        return ComputedBatch(batch, charges, bodies)

    def release_batch(self, computed: ComputedBatch) -> list[ChargedAnswer]:
        """Return the answers once every charge is durable on the replicas and in the local ledger."""
        batch = computed.batch
        with self._ledger_lock:
            if self._find_unpaid_charges(computed):
                self._ledger.confirm_checkpoint()
            else:
                # No compare-and-swap will show whether the replicas still hold the charges.
                self._ledger.catch_up()
            while unpaid := self._find_unpaid_charges(computed):
                self._try_commit_entry(computed, unpaid)
        if computed.bodies[CountQuery()] == _GATED_BODY:
            raise RefusalError("too_few_records")
        return [self._sign_answer(computed, query) for query in dict.fromkeys(batch.queries)]

    def _try_commit_entry(self, computed: ComputedBatch, unpaid: Mapping[Query, Charge]) -> None:
        """Check all of `unpaid`, and commit the first charges that can share one entry."""
        batch, history = computed.batch, self._ledger.chain.query_history
        snapshot, index = self._check_budget(batch, {query: item.rho for query, item in unpaid.items()})
        answerer, member_ids = snapshot.get_answerer(batch.cohort_id), snapshot.member_ids[batch.cohort_id]
        kind = _get_charged_kind(batch, next(iter(unpaid)))
        queries = [query for query in unpaid if _get_charged_kind(batch, query) == kind]
        rhos = {query: charge.rho for query, charge in unpaid.items() if isinstance(query, RowLevelQuery)}
        dense_sets: tuple[tuple[str, ...], ...] = ()
        if rhos and MarginalQuery() in unpaid:
            # The noise floor depends on the marginal answer, so that is charged first.
            queries = [query for query in queries if not is_metered(query)]
        elif rhos and (cell_rhos := select_counted_queries(answerer, computed.bodies[MarginalQuery()], rhos)):
            frozen_ids = member_ids or (batch.cohort_id,)
            excess, dense_sets = self._check_noise_floor(computed, answerer, frozen_ids, cell_rhos)
            queries = [query for query in queries if query not in excess]
        queries = queries[:_MAX_ENTRY_QUERY_COUNT]
        listed = [query for query in queries if isinstance(query, RowLevelQuery)]
        listed += history.list_unlisted_queries()[:_MAX_ENTRY_QUERY_COUNT]
        charges = [unpaid[query] for query in queries]
        self._ledger.try_commit(index, kind, charges, member_ids, tuple(listed), dense_sets)

    def _check_noise_floor(
        self,
        computed: ComputedBatch,
        answerer: CohortAnswerer,
        frozen_ids: tuple[str, ...],
        rhos: Mapping[RowLevelQuery, float],
    ) -> tuple[set[RowLevelQuery], tuple[tuple[str, ...], ...]]:
        """Return the excess among the unpaid counted queries, and the dense sets that the ledger lacks.

        The batch is refused only if all are in excess: once paid, the others may be empty or show dense sets.
        """
        history, plan = self._ledger.chain.query_history, answerer.cohort.noise_plan
        paid_tables = {
            query: computed.bodies[query]
            for query in self._list_paid_tables(answerer)
            if query in computed.bodies
        }
        dense_sets = history.collect_dense_sets(frozen_ids)
        found_sets = find_dense_sets(paid_tables, rhos, plan.min_record_count)
        new_sets = tuple(
            islice((names for names in found_sets if names not in dense_sets), _MAX_ENTRY_QUERY_COUNT)
        )
        dense_sets.update(new_sets)
        body, kind = computed.bodies[MarginalQuery()], computed.batch.kind
        excess = select_excess_queries(
            answerer, body, history, frozen_ids, dense_sets, paid_tables, kind, rhos
        )
        if len(excess) == len(rhos):
            raise RefusalError(
                "quota_exhausted",
                f"combined with paid answers, {len(excess)} of the queries would give a count with less "
                "noise than min_record_count permits",
                tuple(map(compute_query_id, excess)),
            )
        return set(excess), new_sets

    def _list_paid_tables(self, answerer: CohortAnswerer) -> list[RowLevelQuery]:
        queries = self._ledger.chain.query_history.list_paid_queries(answerer.cohort.cohort_id)
        return [query for query in queries if is_table_query(answerer.dictionary, query)]

    def _load_or_compute_bodies(
        self, answerer: CohortAnswerer, query_ids: Mapping[Query, str]
    ) -> dict[Query, bytes]:
        cohort_id = answerer.cohort.cohort_id
        # Release 0.4.0 may have stored an answer with less noise, without charging it.
        query_ids = {
            query: query_id if answerer.get_rho_share(query) == 1 else query_id + _CAPPED_SUFFIX
            for query, query_id in query_ids.items()
        }
        stored = self._store.get_bodies(cohort_id, query_ids.values())
        known = {query: stored[query_id] for query, query_id in query_ids.items() if query_id in stored}
        count_body = _compute_count_body(answerer, known)
        if count_body == _GATED_BODY:
            return {CountQuery(): _GATED_BODY}
        computed: dict[Query, bytes] = {} if CountQuery() in known else {CountQuery(): count_body}
        computed |= answerer.compute_bodies(query_ids, known | computed)
        self._store.put_bodies(cohort_id, {query_ids[query]: body for query, body in computed.items()})
        bodies = known | computed
        return {query: bodies[query] for query in query_ids}

    def _build_charge(self, cohort_id: str, query_id: str, rho: float, body: bytes) -> Charge:
        commitment = compute_answer_commitment(self._keys.derive_salt(cohort_id, query_id), body)
        return Charge(cohort_id, query_id, get_charged_rho(rho), get_gate_delta(rho), commitment)

    def _find_unpaid_charges(self, computed: ComputedBatch) -> dict[Query, Charge]:
        unpaid_charges = {}
        for query, charge in computed.charges.items():
            commitment = self._ledger.chain.get_commitment(charge.cohort_id, charge.query_id)
            if commitment is None:
                unpaid_charges[query] = charge
            elif commitment != charge.commitment:
                # Answers that were derived from the wrong one must not be charged later either.
                self._store.retain_cohorts(self._get_snapshot().answerers.keys() - {charge.cohort_id})
                raise RefusalError(
                    "site_error", "a recomputed answer differs from the answer that was charged"
                )
        return unpaid_charges

    def _check_budget(self, batch: WorkBatch, rhos: Mapping[Query, float]) -> tuple[OfferedSnapshot, int]:
        """Return the current snapshot, and the index to charge it under."""
        snapshot = self._get_snapshot()
        answerer = snapshot.get_answerer(batch.cohort_id)
        summary_rhos = [rho for query, rho in rhos.items() if not is_metered(query)]
        if rhos and batch.cohort_id in snapshot.replaced_ids:
            detail = "a merge has replaced the cohort, and has the rest of its quota"
            raise RefusalError("unknown_cohort" if summary_rhos else "quota_exhausted", detail)
        index = self._check_lifetime_limits(snapshot, batch.cohort_id, "official", summary_rhos)
        if metered_rhos := {query: rho for query, rho in rhos.items() if is_metered(query)}:
            try:
                self._check_lifetime_limits(snapshot, batch.cohort_id, "official", list(rhos.values()))
                self._check_lifetime_limits(
                    snapshot, batch.cohort_id, batch.kind, list(metered_rhos.values())
                )
            except RefusalError as refusal:
                raise RefusalError("quota_exhausted", refusal.detail) from None
            self._check_quota(snapshot, answerer, batch.kind, math.fsum(metered_rhos.values()))
            self._check_total_precision(snapshot, answerer, batch.kind, metered_rhos)
        return snapshot, index

    def _check_lifetime_limits(
        self, snapshot: OfferedSnapshot, cohort_id: str, kind: SearchKind, rhos: list[float]
    ) -> int:
        accountant = self._ledger.chain.accountant
        index = accountant.choose_snapshot_index(snapshot.frozen_ids)
        frozen_ids = snapshot.member_ids.get(cohort_id) or [cohort_id]
        if limit := accountant.find_exceeded_limit(snapshot.budget, index, frozen_ids, kind, rhos):
            raise RefusalError("over_budget", limit)
        return index

    def _check_quota(
        self, snapshot: OfferedSnapshot, answerer: CohortAnswerer, kind: SearchKind, rho: float
    ) -> None:
        """`rho` is the cost of the unpaid metered queries."""
        cohort, chain = answerer.cohort, self._ledger.chain
        paid_summary_rho = sum(
            get_charged_rho(get_query_rho(cohort, answerer.dictionary, query))
            for query_id, query in SUMMARY_QUERIES.items()
            if chain.get_commitment(cohort.cohort_id, query_id)
        )
        quotas = compute_quotas(
            snapshot.get_quota(cohort.cohort_id),
            cohort.noise_plan,
            metered_rho=chain.accountant.get_cohort_rho(cohort.cohort_id) - paid_summary_rho,
            exploratory_rho=chain.accountant.get_cohort_rho(cohort.cohort_id, "exploratory"),
        )
        if rho > quotas[kind].remaining_rho:
            raise RefusalError(
                "quota_exhausted",
                f"the queries cost rho {rho:.6g}, and {quotas[kind].remaining_rho:.6g} remains of "
                f"the cohort's {kind} quota until the next refresh",
            )

    def _check_total_precision(
        self,
        snapshot: OfferedSnapshot,
        answerer: CohortAnswerer,
        kind: SearchKind,
        queries: Collection[Query],
    ) -> None:
        """Apply the noise floor to unpaid metered `queries`, as if all metered answers gave the same count.

        Only tables and regressions are exempt: the ledger lists them, so `_check_noise_floor` can tell their
        cells apart. The ledger has just the rho of any other paid query, which bounds its precision.
        """
        if all(isinstance(query, RowLevelQuery) for query in queries):
            return
        cohort = answerer.cohort
        frozen_ids = snapshot.member_ids.get(cohort.cohort_id) or [cohort.cohort_id]
        groups = self._ledger.chain.query_history.group_charges(frozen_ids)
        precision = 2 * max((math.fsum(item.rho for item in charges) for charges in groups), default=0.0)
        precision += math.fsum(
            get_query_kind(query).compute_count_precision(cohort, answerer.dictionary, query)
            for query in queries
        )
        min_record_count = cohort.noise_plan.min_record_count
        if precision * min_record_count**2 > (EXPLORATORY_SHARE if kind == "exploratory" else 1):
            raise RefusalError(
                "quota_exhausted",
                f"combined with paid answers, the queries would give a count with a noise deviation of "
                f"{precision**-0.5:.3g}, which is too little for min_record_count={min_record_count}",
            )

    def _sign_answer(self, computed: ComputedBatch, query: Query) -> ChargedAnswer:
        charge, body = computed.charges[query], computed.bodies[query]
        key = AnswerKey(self._ledger.chain.site_name, charge.cohort_id, query)
        signature = sign_content(self._keys.signing_key, encode_signed_content(key, body))
        salt = self._keys.derive_salt(charge.cohort_id, charge.query_id)
        return ChargedAnswer(SignedAnswer(key, body, signature), salt)


def _get_charged_kind(batch: WorkBatch, query: Query) -> SearchKind:
    """Every search needs the same summaries, so they never count against the exploratory quota."""
    return batch.kind if is_metered(query) else "official"


def _compute_count_body(answerer: CohortAnswerer, known: Mapping[Query, bytes]) -> bytes:
    try:
        return {**known, **answerer.compute_bodies([CountQuery()], known)}[CountQuery()]
    except TooFewRecordsError:
        return _GATED_BODY


def _price_queries(answerer: CohortAnswerer, batch: WorkBatch) -> dict[Query, float]:
    """Return the rho of each query and prerequisite. No record is read, so an error holds no data."""
    cohort, dictionary = answerer.cohort, answerer.dictionary
    try:
        for query in batch.queries:
            validate_query(cohort, dictionary, query)
    except InputError as error:
        raise RefusalError("invalid_query", str(error)) from error
    return {query: get_query_rho(cohort, dictionary, query) for query in add_prerequisites(batch.queries)}
