"""P4 and P6 for quotas: no query uses a later snapshot's budget, and only a spent quota skips a test."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from checker.observations import Observations
from fedcausal.protocol.site_messages import LedgerEntry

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
    for entry in entries:
        index, is_exploratory = entry.snapshot_index, entry.kind == "exploratory"
        for charge in entry.charges:
            for member_id in entry.member_ids or (charge.cohort_id,):
                totals[index][member_id] += charge.rho
                exploratory_totals[index][member_id] += charge.rho * is_exploratory
        # An earlier release's charges count, but 0.1.0 did not promise these limits.
        if any(charge.cohort_id in observations.earlier_cohorts for charge in entry.charges):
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
    exhausted_ids = _list_exhausted_cohorts(observations)
    for search_id, graph in observations.current_graphs.items():
        kind, cohort_ids = graph["settings"]["kind"], observations.list_cohort_ids(graph["roster_version"])
        if (
            kind != "stored_only"
            and graph.get("skipped_tests")
            and exhausted_ids[kind].isdisjoint(cohort_ids)
        ):
            yield f"graph {search_id} skips tests, but no cohort of its roster has spent its {kind} quota"


def _list_exhausted_cohorts(observations: Observations) -> dict[str, set[str]]:
    """Return, by kind of search, the cohorts that could not pay for a further query at some time."""
    charges = {
        (charge.cohort_id, charge.query_id): (entry.kind, charge.rho)
        for _, entry in observations.ledger_entries
        for charge in entry.charges
    }
    spent_rhos: dict[tuple[str, str], float] = defaultdict(float)
    for (cohort_id, _), (kind, rho) in charges.items():
        spent_rhos[cohort_id, kind] += rho
    offers = [offer for _, offer in observations.offers]
    query_rhos = {
        cohort.cohort_id: _MAX_QUERY_SHARE * cohort.noise_plan.search_rho + _RHO_TOLERANCE
        for offer in offers
        for cohort in offer.cohorts
    }
    official_ids, exploratory_ids = _list_refusing_cohorts(observations), set()
    for quota in {quota for offer in offers for quota in offer.quotas}:
        key, query_rho = quota.cohort_id, query_rhos.get(quota.cohort_id, 0.0)
        if spent_rhos[key, "official"] + spent_rhos[key, "exploratory"] + query_rho > quota.rho:
            official_ids.add(key)
        if spent_rhos[key, "exploratory"] + query_rho > quota.exploratory_rho:
            exploratory_ids.add(key)
    return {"official": official_ids, "exploratory": official_ids | exploratory_ids}


def _list_refusing_cohorts(observations: Observations) -> set[str]:
    """A batch is refused whole, so a refusal can leave more than the cost of one query."""
    sites = {
        exchange.actor
        for exchange, submission in observations.submissions
        if any(refusal.reason == "quota_exhausted" for refusal in submission.refusals)
    }
    return {key for item, offer in observations.offers if item.actor in sites for key in offer.answerable_ids}
