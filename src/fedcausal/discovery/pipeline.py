"""One search, from a roster's answers to its graph. The coordinator, the reference and verify share it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.availability import Availability, SkippingDecider, describe_availability
from fedcausal.discovery.engine import search_graph
from fedcausal.discovery.result import ProgressCallback, SearchResult
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.moment.pooling import CorrelationPool
from fedcausal.independence.records import Records
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.graph_document import Edge, GraphDocument, TestKey, TestSummary
from fedcausal.protocol.roster import ExcludedSite, Roster
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.protocol.tester import Correlations, Omissions, TestBatch, Tester, TestOutcomes
from fedcausal.runtime.garbage_collection import reduce_collection_frequency


@dataclass(frozen=True)
class _AnswerTester:
    site_variables: NDArray[np.bool_]
    table_precisions: NDArray[np.float64]
    is_irregular: NDArray[np.bool_]
    omissions: Omissions
    deviations: NDArray[np.float64]
    correlations: CorrelationPool
    rule: VerdictRule

    def pool_correlations(self, replicate: int) -> Correlations:
        return self.correlations.pool_correlations(replicate)

    def run_tests(self, batch: TestBatch, replicates: NDArray[np.uint8] | None = None) -> TestOutcomes:
        return self.rule.run_tests(batch, replicates)


def create_tester(
    inspector: Inspector, thresholds: Thresholds, decide_batch: Callable[[TestBatch], Records] | None = None
) -> Tester:
    """Return a tester that decides every test that it runs."""
    engine = inspector.load_engine()
    rule = inspector.create_verdict_rule(
        thresholds, decide_batch or inspector.decide_batch, engine.site_variables.sum(axis=0) > 0
    )
    return _AnswerTester(
        engine.site_variables,
        engine.row_level.table_precisions,
        engine.is_irregular,
        engine.omissions,
        engine.deviations,
        engine.correlations,
        rule,
    )


def run_analysis(
    roster: Roster,
    excluded_sites: Sequence[ExcludedSite],
    settings: SearchSettings,
    source: AnswerSource,
    decided_tests: DecidedTests,
    report_progress: ProgressCallback | None = None,
    thread_count: int | None = None,
    availability: Availability | None = None,
) -> GraphDocument:
    """Run the search. Tests in `decided_tests` are re-read, so a repeated call is a replay."""
    inspector = Inspector(roster, source, decided_tests, thread_count)
    return build_graph(inspector, excluded_sites, settings, report_progress, availability)


@reduce_collection_frequency()
def build_graph(
    inspector: Inspector,
    excluded_sites: Sequence[ExcludedSite],
    settings: SearchSettings,
    report_progress: ProgressCallback | None = None,
    availability: Availability | None = None,
) -> GraphDocument:
    roster, engine = inspector.roster, inspector.load_engine()
    availability = availability or Availability()
    decider = SkippingDecider(inspector, availability.select_skipped_tests)
    tester = create_tester(inspector, settings.thresholds, decider.decide_batch)
    result = search_graph(
        tester,
        roster.dictionary,
        settings,
        report_progress,
        engine.pool if engine.thread_count > 1 else None,
        lambda: decider.skipped_tests,
    )
    site_records, skipped_tests = availability.list_site_records(roster), decider.skipped_tests
    return GraphDocument(
        roster_version=roster.version,
        sites=tuple(site.name for site in roster.sites),
        excluded_sites=tuple(sorted(excluded_sites, key=lambda site: site.name)),
        variables=result.variables,
        settings=settings,
        edges=_attach_weakest_tests(result, inspector, settings),
        separated=result.separated,
        never_observed=result.never_observed,
        conflicts=result.conflicts,
        notes=(
            *describe_availability(settings, site_records, skipped_tests),
            *engine.notes,
            *result.notes,
        ),
        test_count=result.test_count,
        consistent_graphs=result.consistent_graphs,
        site_records=site_records,
        skipped_tests=skipped_tests,
    )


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
    if summary.verdict == "dependent" and unadjusted.verdict != "untestable" and is_weaker:
        return msgspec.structs.replace(edge, weakest_test=unadjusted, adjusted_test=summary.key, flags=flags)
    return msgspec.structs.replace(edge, weakest_test=summary, flags=flags)
