"""Turns a batch of queries into charged, signed answers. No other code signs an answer."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedcausal.api.site_messages import (
    ChargedAnswer,
    PaidAnswerRequest,
    Requester,
    WorkBatch,
    compute_answer_commitment,
)
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.answers import AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, Query, compute_query_id
from fedcausal.queries.registry import get_query_price, get_query_purpose, validate_query
from fedcausal.site.publication.answering import add_prerequisites
from fedcausal.site.publication.authorization import (
    Authority,
    RefusalError,
    Request,
    authorize_offers,
    authorize_requests,
)
from fedcausal.site.publication.computation import GATED_BODY, AnswerComputer
from fedcausal.site.publication.offer import describe_cohort
from fedcausal.site.service.replicated_ledger import ReplicatedLedger
from fedcausal.transport.credentials import sign_content

# A batch's answers are in memory together. A search asks for at most three at once.
MAX_DISTINCT_QUERY_COUNT = 32
# The prerequisites that answer version 4 computed otherwise, and an array that its answers lack.
_ADDED_ARRAY_NAMES: dict[Query, str] = {MarginalQuery(): "has_few_values", MomentQuery(): "mask_noise_ratios"}


@dataclass(frozen=True)
class ComputedBatch:
    """Answers that may not leave the site yet."""

    batch: WorkBatch
    # For the queries and all their prerequisites, which shape the answers and so are charged too.
    requests: dict[Query, Request]
    bodies: dict[Query, bytes]
    # By query id.
    commitments: dict[str, bytes]


class Releaser:
    """Every method raises RefusalError, and can be repeated after any failure. One thread handles batches."""

    def __init__(
        self,
        keys: SiteKeys,
        ledger: ReplicatedLedger,
        computer: AnswerComputer,
        get_authority: Callable[[], Authority],
        mismatch_directory: Path,
    ) -> None:
        self._keys = keys
        self._ledger = ledger
        self._computer = computer
        self._get_authority = get_authority
        self._mismatch_directory = mismatch_directory

    def charge_offer(self) -> Authority:
        """Return the current authority, once the noisy counts that its offer depends on are charged."""
        chain = self._ledger.chain
        while authorize_offers(authority := self._get_authority(), chain.charges):
            with self._ledger.lock:
                self._ledger.confirm_checkpoint()
                if unpaid := authorize_offers(self._get_authority(), chain.charges):
                    self._try_commit_entry(unpaid, {})
        return authority

    def compute_batch(self, batch: WorkBatch) -> ComputedBatch:
        authority, cohort_id = self._get_authority(), batch.cohort_id
        requests = _build_requests(authority, batch)
        # Checked again at the commit. Checking now saves a pass over the records.
        authorize_requests(authority, self._ledger.chain.charges, requests.values())
        query_ids = {query: request.query_id for query, request in requests.items()}
        bodies = self._computer.get_bodies(authority, cohort_id, query_ids)
        commitments = {
            query_ids[query]: compute_answer_commitment(
                self._keys.derive_salt(cohort_id, query_ids[query]), body
            )
            for query, body in bodies.items()
        }
        return ComputedBatch(batch, {query: requests[query] for query in bodies}, bodies, commitments)

    def restore_earlier_answers(
        self, computed: ComputedBatch, fetch_body: Callable[[PaidAnswerRequest], bytes | None]
    ) -> bool:
        """Store the coordinator's copies of lost prerequisites that an earlier answer version computed.

        Return whether the batch must be computed again. The ledger's commitment authenticates a copy. One of
        the current version is not used, because a recomputation that differs from it shows a faulty machine.
        """
        cohort_id, kept, restored = computed.batch.cohort_id, {}, {}
        for query, request in computed.requests.items():
            query_id = request.query_id
            commitment = self._ledger.chain.get_commitment(cohort_id, query_id)
            if commitment == computed.commitments[query_id]:
                kept[query_id] = computed.bodies[query]
            elif commitment and query in _ADDED_ARRAY_NAMES:
                salt = self._keys.derive_salt(cohort_id, query_id)
                body = fetch_body(PaidAnswerRequest(cohort_id, query_id, salt))
                is_authentic = body and compute_answer_commitment(salt, body) == commitment
                if body and is_authentic and _ADDED_ARRAY_NAMES[query] not in decode_arrays(body):
                    restored[query_id] = body
        if restored:
            # The other bodies may derive from the recomputed prerequisites.
            self._computer.replace_bodies(self._get_authority(), cohort_id, kept | restored)
        return bool(restored)

    def release_batch(self, computed: ComputedBatch) -> list[ChargedAnswer]:
        """Return the answers once every charge is durable on the replicas and in the local ledger."""
        with self._ledger.lock:
            if self._has_unpaid_answer(computed):
                self._ledger.confirm_checkpoint()
            else:
                # No compare-and-swap will show whether the replicas still hold the charges.
                self._ledger.catch_up()
            while self._has_unpaid_answer(computed):
                requests = computed.requests.values()
                unpaid = authorize_requests(self._get_authority(), self._ledger.chain.charges, requests)
                self._try_commit_entry(unpaid, computed.commitments, computed.batch.requester)
        if computed.bodies[CountQuery()] == GATED_BODY:
            raise RefusalError("too_few_records")
        return [self._sign_answer(computed, query) for query in dict.fromkeys(computed.batch.queries)]

    def _try_commit_entry(
        self, unpaid: Sequence[Charge], commitments: dict[str, bytes], requester: Requester | None = None
    ) -> None:
        """Commit the charges that can share an entry with the first."""
        charges = [charge for charge in unpaid if charge.snapshot_index == unpaid[0].snapshot_index]
        self._ledger.try_commit(charges, commitments, requester)

    def _has_unpaid_answer(self, computed: ComputedBatch) -> bool:
        cohort_id, chain = computed.batch.cohort_id, self._ledger.chain
        paid = {query_id: chain.get_commitment(cohort_id, query_id) for query_id in computed.commitments}
        matches = {
            query_id: item in (None, computed.commitments[query_id]) for query_id, item in paid.items()
        }
        self._record_matches(cohort_id, matches)
        if not all(matches.values()):
            # Answers that were derived from the wrong one must not be charged later either.
            self._computer.discard_bodies(self._get_authority(), cohort_id)
            raise RefusalError(
                "site_error",
                "a recomputed answer differs from the answer that was charged; if an earlier answer version "
                "computed that one, the site needs a changed export",
            )
        return None in paid.values()

    def _record_matches(self, cohort_id: str, matches: Mapping[str, bool]) -> None:
        """Only `site status` reads these files, so a failure to write one stops no answer."""
        with suppress(OSError):
            for query_id, is_match in matches.items():
                path = self._mismatch_directory / f"{cohort_id}.{query_id}"
                if is_match:
                    path.unlink(missing_ok=True)
                else:
                    path.parent.mkdir(exist_ok=True)
                    path.touch()

    def _sign_answer(self, computed: ComputedBatch, query: Query) -> ChargedAnswer:
        request, body = computed.requests[query], computed.bodies[query]
        key = AnswerKey(self._ledger.chain.site_name, request.cohort_id, query)
        signature = sign_content(self._keys.signing_key, encode_signed_content(key, body))
        salt = self._keys.derive_salt(request.cohort_id, request.query_id)
        return ChargedAnswer(SignedAnswer(key, body, signature), salt)


def _build_requests(authority: Authority, batch: WorkBatch) -> dict[Query, Request]:
    """Return a request for each query and prerequisite. No record is read, so an error holds no data."""
    export, sealed_cohort = authority.get_cohort(batch.cohort_id)
    cohort, queries = describe_cohort(export, sealed_cohort), dict.fromkeys(batch.queries)
    if len(queries) > MAX_DISTINCT_QUERY_COUNT:
        detail = f"the batch has {len(queries)} distinct queries; the limit is {MAX_DISTINCT_QUERY_COUNT}"
        raise RefusalError("invalid_query", detail)
    try:
        for query in queries:
            validate_query(cohort, export.snapshot.dictionary, query)
    except InputError as error:
        raise RefusalError("invalid_query", str(error)) from error
    return {
        query: Request(
            cohort.cohort_id,
            get_query_purpose(query),
            compute_query_id(query),
            get_query_price(cohort, query),
        )
        for query in add_prerequisites(queries)
    }
