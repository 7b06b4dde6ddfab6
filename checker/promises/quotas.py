"""P4 and P6 for quotas: no query uses a later snapshot's budget, and only a spent quota skips a test."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec

from checker.observations import Observations
from fedcausal.api.site_messages import LEDGER_PATH, LedgerEntry, SignedLedgerEntry
from fedcausal.independence.row_level.engine import create_query
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import Roster

# The defaults in docs/privacy.md.
_SEARCH_RHO = 0.125
_PLANNED_REFRESH_COUNT = 4
_EXPLORATORY_FRACTION = 0.25
# Of a cohort's search_rho: the cost of one regression, with the least allowance.
_MAX_QUERY_SHARE = 0.024
_RHO_TOLERANCE = 1e-9


def check_reserves(observations: Observations, site: str, entries: Sequence[LedgerEntry]) -> Iterator[str]:
    """A snapshot gets an equal part of what the others leave, and at least the cost of one search."""
    lifetime_rho = observations.plan.lifetime_rhos[site]
    # By snapshot index and frozen cohort.
    totals: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    exploratory_totals: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    first_release_ids = {
        cohort.cohort_id
        for _, offer in observations.offers
        if offer.answer_code_version == 1
        for cohort in offer.cohorts
    }
    for entry in entries:
        index, is_exploratory = entry.snapshot_index, entry.kind == "exploratory"
        for charge in entry.charges:
            for member_id in entry.member_ids or (charge.cohort_id,):
                totals[index][member_id] += charge.rho
                exploratory_totals[index][member_id] += charge.rho * is_exploratory
        # The charges of release 0.1.0 count, but it did not promise these limits.
        if any(charge.cohort_id in first_release_ids for charge in entry.charges):
            continue
        other_rhos = [max(rhos.values(), default=0) for key, rhos in totals.items() if key != index]
        part_count = 1 + max(_PLANNED_REFRESH_COUNT - len(other_rhos), 0)
        limit = max(_SEARCH_RHO, (lifetime_rho - sum(other_rhos)) / part_count) + _RHO_TOLERANCE
        name = f"ledger entry {entry.sequence_number} of site {site}"
        if (rho := max(totals[index].values(), default=0)) > limit:
            yield f"{name} uses the budget of a planned refresh: its snapshot costs rho {rho}, not {limit}"
        rho = max(exploratory_totals[index].values(), default=0)
        if is_exploratory and rho > _EXPLORATORY_FRACTION * limit:
            yield f"{name} gives exploratory searches rho {rho} of its snapshot's {limit}"


def check_skipped_tests(observations: Observations) -> Iterator[str]:
    """Otherwise a failure could change a graph, and the reference would skip the same tests."""
    for search_id, graph in observations.current_graphs.items():
        kind, roster = graph["settings"]["kind"], observations.rosters.get(graph["roster_version"])
        if kind == "stored_only" or not graph.get("skipped_tests") or roster is None:
            continue
        start = observations.attempt_times.get(search_id, 0.0)
        end = next(
            (item.end for item, status in observations.statuses[search_id] if status["state"] == "published"),
            math.inf,
        )
        refusals = _list_refused_queries(observations, kind, end)
        refusals |= {(key, None) for key in _list_exhausted_cohorts(observations, kind, end)}
        stored_answers = {
            (release.cohort_id, hashlib.sha256(release.key[2]).hexdigest())
            for release in observations.releases
            if release.exchange.is_success and release.exchange.end < start
        }
        dictionary = msgspec.convert(roster, Roster).dictionary
        for key in graph["skipped_tests"]:
            query_id = compute_query_id(create_query(dictionary, msgspec.convert(key, TestKey)))
            if not any(
                not refusals.isdisjoint({(cohort["cohort_id"], None), (cohort["cohort_id"], query_id)})
                for site in roster["sites"]
                for cohort in site["cohorts"]
                if {key["x"], key["y"], *key.get("given", ())} <= set(cohort["variable_names"])
                and (cohort["cohort_id"], query_id) not in stored_answers
            ):
                yield (
                    f"graph {search_id} skips tests, but no cohort that has to answer {key} "
                    f"had refused it or spent its {kind} quota"
                )


def _list_exhausted_cohorts(observations: Observations, kind: str, end: float) -> set[str]:
    """Return the cohorts that could not pay for a further query of a `kind` search before the time `end`."""
    appends = observations.find_site_requests("POST", LEDGER_PATH, SignedLedgerEntry)
    contents = dict.fromkeys(entry.content for exchange, entry in appends if exchange.start < end)
    charges = {
        (charge.cohort_id, charge.query_id): (entry.kind, charge.rho)
        for entry in (msgspec.msgpack.decode(content, type=LedgerEntry) for content in contents)
        for charge in entry.charges
    }
    spent_rhos: dict[tuple[str, str], float] = defaultdict(float)
    for (cohort_id, _), (charged_kind, rho) in charges.items():
        spent_rhos[cohort_id, charged_kind] += rho
    offers = [offer for exchange, offer in observations.offers if exchange.start < end]
    query_rhos = {
        cohort.cohort_id: _MAX_QUERY_SHARE * cohort.noise_plan.search_rho + _RHO_TOLERANCE
        for offer in offers
        for cohort in offer.cohorts
    }
    exhausted_ids = set()
    for quota in {quota for offer in offers for quota in offer.quotas}:
        key = quota.cohort_id
        rho = spent_rhos[key, "exploratory"] + query_rhos.get(key, 0.0)
        if spent_rhos[key, "official"] + rho > quota.rho or (
            kind == "exploratory" and rho > quota.exploratory_rho
        ):
            exhausted_ids.add(key)
    return exhausted_ids


def _list_refused_queries(observations: Observations, kind: str, end: float) -> set[tuple[str, str | None]]:
    """Return cohort and query ids. The noise floor refuses single queries; None is for a refused batch."""
    refusals = [
        refusal
        for exchange, submission in observations.submissions
        for refusal in submission.refusals
        if refusal.reason == "quota_exhausted" and exchange.start < end
    ]
    return {
        (batch["cohort_id"], query_id)
        for refusal in refusals
        if (batch := observations.work_batches[refusal.batch_id])["kind"] in ("official", kind)
        for query_id in refusal.query_ids or (None,)
    }
