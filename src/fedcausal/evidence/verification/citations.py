"""Whether a graph agrees with the tests that it cites. This stands in for a replay that cannot run."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import combinations

import numpy as np

from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.findings import Finding, convert_to_key, list_cited_keys
from fedcausal.evidence.releases import is_recomputable
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.evidence.wording import describe_key
from fedcausal.independence.inspection import InspectedTest, Inspector
from fedcausal.independence.records import FORMAT_1_DTYPE
from fedcausal.protocol.graph_document import GraphDocument, TestSummary


def check_citations(graph: GraphDocument, inspector: Inspector, concealment: Concealment) -> Check:
    findings: list[Finding] = [*graph.edges, *graph.separated]
    cited_keys = (key for finding in findings for key in list_cited_keys(finding))
    keys = [key for key in dict.fromkeys(cited_keys) if not concealment.covers_test(key)]
    tests = dict(zip(keys, inspector.find_tests(keys, graph.settings.thresholds), strict=True))
    problems = list(_describe_unlisted_pairs(graph))
    problems += [f"the bundle lacks the test of {describe_key(key)}" for key in keys if not tests[key]]
    # Another test code version derived verdicts and intervals by other rules.
    has_verdicts = is_recomputable(inspector.roster)
    for cited in (edge.weakest_test for edge in graph.edges if edge.weakest_test):
        test = tests.get(cited.key)
        if test and not (cited == test.summary if has_verdicts else _matches_record(cited, test)):
            problems.append(f"the graph misquotes the test of {describe_key(cited.key)}")
    for key in map(convert_to_key, graph.separated if has_verdicts else ()):
        if (test := tests.get(key)) and test.summary.verdict != "independent":
            problems.append(
                f"the graph separates {describe_key(key)}, but that test is {test.summary.verdict}"
            )
    summary = (
        f"every pair has one state, and the graph agrees with the {len(keys):,} stored tests that it cites"
    )
    return build_check("citations", summary, problems)


def _describe_unlisted_pairs(graph: GraphDocument) -> Iterator[str]:
    pairs = [*((e.source, e.target) for e in graph.edges), *((s.x, s.y) for s in graph.separated)]
    counts = Counter(tuple(sorted(pair)) for pair in (*pairs, *graph.never_observed))
    for x, y in combinations(graph.variables, 2):
        if counts[x, y] != 1:
            yield f"the graph lists the pair {x} and {y} {counts[x, y]} times"


def _matches_record(cited: TestSummary, test: InspectedTest) -> bool:
    [record] = np.frombuffer(test.record, FORMAT_1_DTYPE, count=1)
    figures = (cited.effect, record["effect"]), (cited.site_count, record["site_count"])
    return all(value is not None and math.isclose(value, stored, rel_tol=1e-5) for value, stored in figures)
