"""One search, from a roster's stored answers to its graph. The coordinator, reference and verify share it."""

from collections.abc import Mapping, Sequence
from types import MappingProxyType

import msgspec

from fedcausal.discovery.engine import search_graph
from fedcausal.discovery.inputs import read_inputs
from fedcausal.discovery.report.plan_notes import describe_plan
from fedcausal.discovery.result import ProgressCallback, SearchResult
from fedcausal.discovery.validation import check_settings
from fedcausal.independence.commit_buffer import CommitBuffer
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol import family_queries
from fedcausal.protocol.graph_document import Edge, GraphDocument, SiteRecords, TestKey, TestSummary
from fedcausal.protocol.plans import StoredInputs
from fedcausal.protocol.roster import ExcludedSite, Roster, RosterSite, WaitingRecords
from fedcausal.protocol.settings import SearchSettings
from fedcausal.runtime.garbage_collection import reduce_collection_frequency

# By site name. Like the excluded sites, this is an input that the graph states, and that changes no test.
Waiting = Mapping[str, WaitingRecords]
NOTHING_WAITING: Waiting = MappingProxyType({})


def run_analysis(
    roster: Roster,
    excluded_sites: Sequence[ExcludedSite],
    settings: SearchSettings,
    source: StoredInputs,
    decided_tests: DecidedTests,
    report_progress: ProgressCallback | None = None,
    thread_count: int | None = None,
    waiting: Waiting = NOTHING_WAITING,
    cache: EngineCache | None = None,
) -> GraphDocument:
    """Run the search. Tests in `decided_tests` are re-read, so a repeated call is a replay."""
    inspector = Inspector(roster, source, decided_tests, thread_count, cache=cache)
    return build_graph(inspector, excluded_sites, settings, report_progress, waiting)


def read_waiting_records(graph: GraphDocument) -> Waiting:
    """Return the `waiting` with which `graph` was built."""
    return {site.name: site.waiting for site in graph.site_records or ()}


@reduce_collection_frequency()
def build_graph(
    inspector: Inspector,
    excluded_sites: Sequence[ExcludedSite],
    settings: SearchSettings,
    report_progress: ProgressCallback | None = None,
    waiting: Waiting = NOTHING_WAITING,
) -> GraphDocument:
    roster = inspector.roster
    check_settings(settings, roster.dictionary)
    buffer = CommitBuffer(inspector)
    result = search_graph(
        read_inputs(inspector.load_engine(), buffer.decide_batch), settings, report_progress
    )
    buffer.commit_tests()
    site_records = tuple(
        SiteRecords(
            site.name,
            site.noisy_record_count,
            waiting.get(site.name, WaitingRecords()),
            _count_sampled_records(inspector, site),
        )
        for site in roster.sites
    )
    return GraphDocument(
        roster_version=roster.version,
        sites=tuple(site.name for site in roster.sites),
        excluded_sites=tuple(sorted(excluded_sites, key=lambda site: site.name)),
        variables=result.variables,
        latent_variables=result.latent_variables,
        settings=settings,
        edges=_attach_weakest_tests(result, inspector, settings),
        separated=result.separated,
        never_observed=result.never_observed,
        conflicts=result.conflicts,
        notes=(
            *_describe_inputs(roster, site_records),
            *_describe_lost_variables(excluded_sites),
            *inspector.load_engine().notes,
            *result.notes,
        ),
        test_count=result.test_count,
        consistent_graphs=result.consistent_graphs,
        site_records=site_records,
        outside_contributors=tuple(roster.list_outside_contributors()),
        population=roster.dictionary.population or msgspec.UNSET,
        bounded_pairs=result.bounded_pairs or msgspec.UNSET,
    )


def _count_sampled_records(inspector: Inspector, site: RosterSite) -> int | msgspec.UnsetType:
    """Both rounds of a plan have the same sample, but a site's cohorts can have answered different plans."""
    count = 0
    for cohort in site.cohorts:
        limits = [cohort.noisy_record_count]
        # No cohort is sampled below this size, so most graphs need not read a round's content.
        for query_id in cohort.query_ids[:1] if limits[0] > family_queries.MIN_SAMPLE_SIZE else ():
            query = inspector.source.get_round_content(inspector.roster.plan_rounds[query_id]).query
            if isinstance(query, family_queries.FamilyQuery) and query.max_record_count:
                limits.append(query.max_record_count)
        count += min(limits)
    return count if count < site.noisy_record_count else msgspec.UNSET


def _describe_inputs(roster: Roster, sites: Sequence[SiteRecords]) -> list[str]:
    notes = [f"The graph belongs to study {name}." for name in [roster.dictionary.study_name] if name]
    if population := roster.dictionary.population:
        notes.append(
            f"The graph covers only population {population.format_title()}. The selection can join two "
            "causes of its variables by an edge, and a tail can mean a cause of the selection."
        )
    if names := [site.name for site in sites if site.waiting.has_waiting_refresh]:
        notes.append(
            f"A newer snapshot is waiting for its period at {', '.join(map(repr, names))}, "
            "so the graph rests on the previous one."
        )
    if any(site.waiting.has_waiting_dictionary for site in sites):
        notes.append(
            "The study has a newer dictionary, which waits for the approvals and exports of a quorum of "
            "sites, so the graph uses the previous one."
        )
    if names := [site.name for site in sites if site.sampled_record_count]:
        counts = (site.sampled_record_count or site.noisy_record_count for site in sites)
        notes.append(
            f"The regressions of the query plan use about {sum(counts):,} of all sites' "
            f"{sum(site.noisy_record_count for site in sites):,} records, "
            f"because they use a sample of the records at {', '.join(map(repr, names))}."
        )
    return [*notes, *describe_plan(roster)]


def _describe_lost_variables(excluded_sites: Sequence[ExcludedSite]) -> list[str]:
    return [
        f"The graph lost {', '.join(map(repr, site.lost_variables))}, which the excluded site {site.name!r} "
        "offers and no other site of the graph measures."
        for site in sorted(excluded_sites, key=lambda site: site.name)
        if site.lost_variables
    ]


def _attach_weakest_tests(
    result: SearchResult, inspector: Inspector, settings: SearchSettings
) -> tuple[Edge, ...]:
    keys = [item for key in result.weakest_tests if key is not None for item in (key, TestKey(key.x, key.y))]
    tests = dict(zip(keys, inspector.decide_tests(keys, settings.thresholds), strict=True))
    return tuple(
        edge if key is None else _attach_test(edge, tests[key].summary, tests[TestKey(key.x, key.y)].summary)
        for edge, key in zip(result.edges, result.weakest_tests, strict=True)
    )


def _attach_test(edge: Edge, summary: TestSummary, unadjusted: TestSummary) -> Edge:
    """The search weighs adjusted tests only, but paths that partly cancel make the unadjusted one weaker."""
    flags = tuple(sorted({*edge.flags, *summary.flags}))
    is_weaker = (unadjusted.effect_lower or 0) < (summary.effect_lower or 0)
    is_weaker &= (unadjusted.effect or 0) < (summary.effect or 0)
    # Only an effect that no moment test can see, such as a season's, leaves an `adjacent` pair independent.
    is_blind = (
        unadjusted.verdict == "independent" and edge.status == "adjacent" and "required" not in edge.flags
    )
    if summary.verdict == "dependent" and unadjusted.verdict != "untestable" and is_weaker and not is_blind:
        return msgspec.structs.replace(edge, weakest_test=unadjusted, adjusted_test=summary.key, flags=flags)
    return msgspec.structs.replace(edge, weakest_test=summary, flags=flags)
