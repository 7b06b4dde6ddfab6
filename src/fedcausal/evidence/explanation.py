"""Why a pair of variables has, or lacks, an edge. The command line and the web app show this."""

import difflib
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from fedcausal.evidence import wording
from fedcausal.evidence.stability import EdgeStability, assess_tests, describe_stability
from fedcausal.graph.formats.pairs import PairStatus, format_edge, orient_pair
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.graph_document import (
    Edge,
    GraphDocument,
    MarkName,
    MarkReason,
    Separation,
    TestKey,
    TestSummary,
)

if TYPE_CHECKING:
    from fedcausal.analysis.inspection import Inspector


class SiteEstimate(msgspec.Struct, frozen=True):
    """A row of a forest plot, with a 95% interval. Signed where the test has one coefficient."""

    site: str
    effect: float
    effect_lower: float
    effect_upper: float
    record_count: float


class ExplainedTest(msgspec.Struct, frozen=True):
    title: str
    description: str
    sentence: str
    summary: TestSummary
    # Empty without the sites' answers.
    site_effects: tuple[SiteEstimate, ...] = ()


class ExplainedMark(msgspec.Struct, frozen=True):
    variable: str
    mark: MarkName
    claim: str
    reason: str
    # One sentence for each test that the rule used.
    tests: tuple[str, ...]
    # (a, b): the rule used the mark at b on the edge between a and b.
    premises: tuple[tuple[str, str], ...]


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    roster_version: str
    x: str
    y: str
    status: PairStatus
    headline: str
    paragraphs: tuple[str, ...]
    # Contradictions between tests that involve both variables.
    conflicts: tuple[str, ...] = ()
    marks: tuple[ExplainedMark, ...] = ()
    tests: tuple[ExplainedTest, ...] = ()
    stability: EdgeStability | None = None
    stability_sentences: tuple[str, ...] = ()


class PairExplainer:
    """Without an inspector, an explanation has only what graph.json holds."""

    def __init__(self, graph: GraphDocument, inspector: "Inspector | None" = None) -> None:
        self._graph = graph
        self._inspector = inspector
        self._thresholds = graph.settings.thresholds
        self._edges = {frozenset((edge.source, edge.target)): edge for edge in graph.edges}
        self._separations = {frozenset((test.x, test.y)): test for test in graph.separated}

    def explain_pair(self, x: str, y: str) -> Explanation:
        check_variables((x, y), self._graph.variables)
        if x == y:
            raise InputError(f"x and y are both {x!r}; name two different variables")
        if edge := self._edges.get(frozenset((x, y))):
            return self._explain_edge(edge)
        if separation := self._separations.get(frozenset((x, y))):
            return self._explain_separation(separation)
        return Explanation(
            roster_version=self._graph.roster_version,
            x=x,
            y=y,
            status="never_observed",
            headline=f"{x} and {y} are never observed together",
            paragraphs=(
                "No site of this roster holds usable data on both, so no test of the pair exists. "
                "The missing edge is not evidence that they are unrelated.",
            ),
        )

    def _explain_edge(self, edge: Edge) -> Explanation:
        pair = orient_pair(edge)
        marks = [
            self._explain_mark(edge.source, edge.target, edge.source_mark, edge.source_reason),
            self._explain_mark(edge.target, edge.source, edge.target_mark, edge.target_reason),
        ]
        tests, stability = [], None
        if weakest := edge.weakest_test:
            tests = self._explain_tests("Weakest test", weakest)
            if self._inspector and edge.status == "adjacent":
                [stability] = assess_tests([weakest.key], self._thresholds, self._inspector)
        return Explanation(
            roster_version=self._graph.roster_version,
            x=pair.source,
            y=pair.target,
            status=edge.status,
            headline=format_edge(pair),
            paragraphs=tuple(self._describe_edge(edge)),
            conflicts=self._list_conflicts(edge.source, edge.target),
            marks=tuple(marks if pair.source == edge.source else reversed(marks)),
            tests=tuple(tests),
            stability=stability,
            stability_sentences=tuple(describe_stability(stability)) if stability else (),
        )

    def _describe_edge(self, edge: Edge) -> list[str]:
        meaning = wording.describe_edge_meaning(orient_pair(edge), self._graph.settings.algorithm)
        search = (
            f"The search ran {wording.format_count(edge.test_count, 'test')} of this pair, adjusting "
            f"for up to {wording.format_count(edge.searched_depth, 'variable')} at once. "
            "None showed independence."
        )
        if edge.status == "unresolved":
            doubt = f"The data cannot settle whether this edge exists: {edge.status_reason.rstrip('.')}."
            return [doubt, f"If it exists: {meaning}", search, *wording.describe_flags(edge.flags)]
        return [meaning, search, *wording.describe_flags(edge.flags)]

    def _explain_separation(self, separation: Separation) -> Explanation:
        key = TestKey(*(getattr(separation, field) for field in TestKey.__struct_fields__))
        condition = f"After adjusting for {wording.join_names(key.given)}" if key.given else "Unadjusted"
        finding = (
            f"{condition}, their association is at most {separation.effect_upper:.3f} on the scale of a "
            "partial correlation, so the graph has no edge between them."
        )
        flags = wording.describe_flags(["site_specific"] if separation.site_specific else [])
        summaries = self._summarize_tests([key])
        return Explanation(
            roster_version=self._graph.roster_version,
            x=key.x,
            y=key.y,
            status="separated",
            headline=f"{key.x} and {key.y} are separated",
            paragraphs=(finding, *flags),
            conflicts=self._list_conflicts(key.x, key.y),
            tests=tuple(self._explain_tests("Separating test", summaries[0])) if summaries else (),
        )

    def _explain_tests(self, title: str, test: TestSummary) -> list[ExplainedTest]:
        """Return `test` with its site effects and, for comparison, the pair's unadjusted test."""
        sites = self._inspector.describe_test(test.key).sites if self._inspector else ()
        site_effects = msgspec.convert(sites, tuple[SiteEstimate, ...], from_attributes=True)
        unadjusted = self._summarize_tests([TestKey(test.key.x, test.key.y)] if test.key.given else [])
        return [
            self._explain_test(title, test, site_effects),
            *(self._explain_test("Before adjustment", summary, ()) for summary in unadjusted),
        ]

    def _explain_test(self, title: str, test: TestSummary, sites: tuple[SiteEstimate, ...]) -> ExplainedTest:
        sentence = wording.describe_test(test, self._thresholds)
        return ExplainedTest(title, wording.describe_key(test.key), sentence, test, sites)

    def _explain_mark(
        self, variable: str, other: str, mark: MarkName, reason: MarkReason | None
    ) -> ExplainedMark:
        keys = reason.tests if reason else ()
        outcomes = {t.key: f": {t.verdict}, effect {t.effect:.3f}" for t in self._summarize_tests(keys)}
        return ExplainedMark(
            variable=variable,
            mark=mark,
            claim=wording.describe_mark_claim(variable, other, mark),
            reason=wording.describe_mark_reason(reason),
            tests=tuple(wording.describe_key(key) + outcomes.get(key, "") for key in keys),
            premises=reason.premises if reason else (),
        )

    def _summarize_tests(self, keys: Sequence[TestKey]) -> list[TestSummary]:
        tests = self._inspector.find_tests(keys, self._thresholds) if self._inspector and keys else []
        return [test.summary for test in tests if test]

    def _list_conflicts(self, x: str, y: str) -> tuple[str, ...]:
        return tuple(c.description for c in self._graph.conflicts if x in c.variables and y in c.variables)


def check_variables(names: Sequence[str], variables: Sequence[str]) -> None:
    for name in names:
        if name not in variables:
            by_lower_case = {variable.lower(): variable for variable in variables}
            matches = difflib.get_close_matches(name.lower()[:200], by_lower_case, n=1)
            suggestion = f"; did you mean {by_lower_case[matches[0]]!r}?" if matches else ""
            raise NotFoundError(f"variable {name!r} is not in the graph{suggestion}")
