"""Turns a batch of queries into charged, signed answers. No other code signs an answer."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from fedcausal.privacy.accounting import get_charged_rho, get_gate_delta
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.credentials import sign_content
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, Query, compute_query_id
from fedcausal.protocol.site_messages import (
    MAX_ENTRY_CHARGE_COUNT,
    Charge,
    ChargedAnswer,
    WorkBatch,
    compute_answer_commitment,
)
from fedcausal.site.answer_store import AnswerStore
from fedcausal.site.answering import CohortAnswerer, add_prerequisites
from fedcausal.site.offer import OfferedSnapshot, RefusalError
from fedcausal.site.queries import executor
from fedcausal.site.replicated_ledger import ReplicatedLedger

# The body that is charged for CountQuery when its gate fails: the refusal, too, depends on the records.
_GATED_BODY = b""


@dataclass(frozen=True)
class ComputedBatch:
    """Answers that may not leave the site yet."""

    batch: WorkBatch
    # For the queries and all their prerequisites, which shape the answers and so are charged too.
    charges: dict[Query, Charge]
    bodies: dict[Query, bytes]


class Releaser:
    """Used by one thread. Both steps raise RefusalError, and both can be repeated after any failure."""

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

    def compute_batch(self, batch: WorkBatch) -> ComputedBatch:
        snapshot = self._get_snapshot()
        answerer = snapshot.get_answerer(batch.cohort_id)
        if snapshot is not self._pruned_snapshot:
            self._store.retain_cohorts(snapshot.answerers)
            self._pruned_snapshot = snapshot
        rhos = _price_queries(answerer, batch)
        query_ids = {query: compute_query_id(query) for query in rhos}
        chain = self._ledger.chain
        unpaid_queries = [
            query for query in rhos if not chain.get_commitment(batch.cohort_id, query_ids[query])
        ]
        # Checked again at the commit. Checking now saves a pass over the records.
        self._check_budget(batch, [get_charged_rho(rhos[query]) for query in unpaid_queries])
        bodies = self._load_or_compute_bodies(answerer, query_ids)
        charges = {
            query: self._build_charge(batch.cohort_id, query_ids[query], rhos[query], body)
            for query, body in bodies.items()
        }
        return ComputedBatch(batch, charges, bodies)

    def release_batch(self, computed: ComputedBatch) -> list[ChargedAnswer]:
        """Return the answers once every charge is durable on the replicas and in the local ledger."""
        batch = computed.batch
        if self._find_unpaid_charges(computed):
            self._ledger.confirm_checkpoint()
        else:
            # No compare-and-swap will show whether the replicas still hold the charges.
            self._ledger.catch_up()
        while unpaid_charges := self._find_unpaid_charges(computed):
            snapshot_index = self._check_budget(batch, [charge.rho for charge in unpaid_charges])
            self._ledger.try_commit(snapshot_index, batch.kind, unpaid_charges[:MAX_ENTRY_CHARGE_COUNT])
        if computed.bodies[CountQuery()] == _GATED_BODY:
            raise RefusalError("too_few_records")
        return [self._sign_answer(computed, query) for query in dict.fromkeys(batch.queries)]

    def _load_or_compute_bodies(
        self, answerer: CohortAnswerer, query_ids: Mapping[Query, str]
    ) -> dict[Query, bytes]:
        cohort_id = answerer.cohort.cohort_id
        stored = self._store.get_bodies(cohort_id, query_ids.values())
        known = {query: stored[query_id] for query, query_id in query_ids.items() if query_id in stored}
        try:
            count_body = answerer.compute_bodies([CountQuery()], known)
        except executor.TooFewRecordsError:
            return {CountQuery(): _GATED_BODY}
        computed = count_body | answerer.compute_bodies(query_ids, known | count_body)
        self._store.put_bodies(cohort_id, {query_ids[query]: body for query, body in computed.items()})
        bodies = known | computed
        return {query: bodies[query] for query in query_ids}

    def _build_charge(self, cohort_id: str, query_id: str, rho: float, body: bytes) -> Charge:
        commitment = compute_answer_commitment(self._keys.derive_salt(cohort_id, query_id), body)
        return Charge(cohort_id, query_id, get_charged_rho(rho), get_gate_delta(rho), commitment)

    def _find_unpaid_charges(self, computed: ComputedBatch) -> list[Charge]:
        unpaid_charges = []
        for charge in computed.charges.values():
            commitment = self._ledger.chain.get_commitment(charge.cohort_id, charge.query_id)
            if commitment is None:
                unpaid_charges.append(charge)
            elif commitment != charge.commitment:
                # Answers that were derived from the wrong one must not be charged later either.
                self._store.retain_cohorts(self._get_snapshot().answerers.keys() - {charge.cohort_id})
                raise RefusalError(
                    "site_error", "a recomputed answer differs from the answer that was charged"
                )
        return unpaid_charges

    def _check_budget(self, batch: WorkBatch, rhos: list[float]) -> int:
        """Return the snapshot index to charge under."""
        snapshot = self._get_snapshot()
        snapshot.get_answerer(batch.cohort_id)
        accountant = self._ledger.chain.accountant
        index = accountant.choose_snapshot_index(snapshot.answerers)
        if limit := accountant.find_exceeded_limit(snapshot.budget, index, batch.cohort_id, batch.kind, rhos):
            raise RefusalError("over_budget", limit)
        return index

    def _sign_answer(self, computed: ComputedBatch, query: Query) -> ChargedAnswer:
        charge, body = computed.charges[query], computed.bodies[query]
        key = AnswerKey(self._ledger.chain.site_name, charge.cohort_id, query)
        signature = sign_content(self._keys.signing_key, encode_signed_content(key, body))
        salt = self._keys.derive_salt(charge.cohort_id, charge.query_id)
        return ChargedAnswer(SignedAnswer(key, body, signature), salt)


def _price_queries(answerer: CohortAnswerer, batch: WorkBatch) -> dict[Query, float]:
    """Return the rho of each query and prerequisite. No record is read, so an error holds no data."""
    cohort, dictionary = answerer.cohort, answerer.dictionary
    try:
        for query in batch.queries:
            executor.validate_query(cohort, dictionary, query)
    except InputError as error:
        raise RefusalError("invalid_query", str(error)) from error
    return {
        query: executor.get_query_rho(cohort, dictionary, query) for query in add_prerequisites(batch.queries)
    }
