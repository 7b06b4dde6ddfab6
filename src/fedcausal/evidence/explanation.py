"""Why a pair of variables has, or lacks, an edge. The command line and the web app show this."""

import difflib
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from fedcausal.evidence import wording
from fedcausal.evidence.stability import EdgeStability, assess_tests, describe_stability, list_adjacency_keys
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
from fedcausal.protocol.settings import Thresholds

if TYPE_CHECKING:
    from fedcausal.analysis.inspection import Inspector
    from fedcausal.citest.description import TestDescription

_MAX_CONFLICT_COUNT = 5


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
        self._findings: dict[frozenset[str], Edge | Separation] = {
            **{frozenset((test.x, test.y)): test for test in graph.separated},
            **{frozenset((edge.source, edge.target)): edge for edge in graph.edges},
        }
        self._conflict_indices: dict[str, set[int]] = {name: set() for name in graph.variables}
        for index, conflict in enumerate(graph.conflicts):
            for name in conflict.variables:
                self._conflict_indices.setdefault(name, set()).add(index)

    def explain_pair(self, x: str, y: str) -> Explanation:
        check_variables((x, y), self._graph.variables)
        if x == y:
            raise InputError(f"x and y are both {x!r}; name two different variables")
        if finding := self._findings.get(frozenset((x, y))):
            return self.explain_findings([finding])[0]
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

    def explain_findings(self, findings: Sequence[Edge | Separation]) -> list[Explanation]:
        evidence = _Evidence(findings, self._graph.settings.thresholds, self._inspector)
        return [
            self._explain_edge(finding, evidence)
            if isinstance(finding, Edge)
            else self._explain_separation(finding, evidence)
            for finding in findings
        ]

    def _explain_edge(self, edge: Edge, evidence: "_Evidence") -> Explanation:
        pair, key = orient_pair(edge), _get_deciding_key(edge)
        marks = [
            evidence.explain_mark(edge.source, edge.target, edge.source_mark, edge.source_reason),
            evidence.explain_mark(edge.target, edge.source, edge.target_mark, edge.target_reason),
        ]
        stability = evidence.stabilities.get(key)
        return Explanation(
            roster_version=self._graph.roster_version,
            x=pair.source,
            y=pair.target,
            status=edge.status,
            headline=format_edge(pair),
            paragraphs=tuple(wording.describe_edge(edge, self._graph.settings.algorithm)),
            conflicts=self._list_conflicts(edge.source, edge.target),
            marks=tuple(marks if pair.source == edge.source else reversed(marks)),
            tests=evidence.explain_tests("Weakest test", key) if key else (),
            stability=stability,
            stability_sentences=tuple(describe_stability(stability)) if stability else (),
        )

    def _explain_separation(self, separation: Separation, evidence: "_Evidence") -> Explanation:
        return Explanation(
            roster_version=self._graph.roster_version,
            x=separation.x,
            y=separation.y,
            status="separated",
            headline=f"{separation.x} and {separation.y} are separated",
            paragraphs=tuple(wording.describe_separation(separation)),
            conflicts=self._list_conflicts(separation.x, separation.y),
            tests=evidence.explain_tests("Separating test", _convert_to_key(separation)),
        )

    def _list_conflicts(self, x: str, y: str) -> tuple[str, ...]:
        indices = sorted(self._conflict_indices[x] & self._conflict_indices[y])
        return wording.describe_conflicts([self._graph.conflicts[i] for i in indices], _MAX_CONFLICT_COUNT)


class _Evidence:
    """The tests behind some findings, read in batches: a read has a fixed cost of about 0.5 ms."""

    def __init__(
        self, findings: Sequence[Edge | Separation], thresholds: Thresholds, inspector: "Inspector | None"
    ) -> None:
        self._thresholds = thresholds
        edges = [finding for finding in findings if isinstance(finding, Edge)]
        self._summaries = {edge.weakest_test.key: edge.weakest_test for edge in edges if edge.weakest_test}
        self._descriptions: dict[TestKey, TestDescription] = {}
        self.stabilities: dict[TestKey | None, EdgeStability] = {}
        if inspector is None:
            return
        deciding_keys = [key for key in map(_get_deciding_key, findings) if key]
        reasons = [reason for edge in edges for reason in (edge.source_reason, edge.target_reason) if reason]
        keys = [*deciding_keys, *(TestKey(key.x, key.y) for key in deciding_keys)]
        keys += [key for reason in reasons for key in reason.tests]
        self._summaries |= {t.summary.key: t.summary for t in inspector.find_tests(keys, thresholds) if t}
        self._descriptions = {key: inspector.describe_test(key) for key in deciding_keys}
        descriptions = [self._descriptions[key] for key in list_adjacency_keys(edges)]
        self.stabilities = {entry.test: entry for entry in assess_tests(descriptions, thresholds, inspector)}

    def explain_tests(self, title: str, key: TestKey) -> tuple[ExplainedTest, ...]:
        """Return the test with its site effects and, for comparison, the pair's unadjusted test."""
        titles = {key: title} | ({TestKey(key.x, key.y): "Before adjustment"} if key.given else {})
        return tuple(
            self._explain_test(title, key) for key, title in titles.items() if key in self._summaries
        )

    def explain_mark(
        self, variable: str, other: str, mark: MarkName, reason: MarkReason | None
    ) -> ExplainedMark:
        return ExplainedMark(
            variable=variable,
            mark=mark,
            claim=wording.describe_mark_claim(variable, other, mark),
            reason=wording.describe_mark_reason(reason),
            tests=tuple(map(self._summarize_test, reason.tests if reason else ())),
            premises=reason.premises if reason else (),
        )

    def _explain_test(self, title: str, key: TestKey) -> ExplainedTest:
        summary, description = self._summaries[key], self._descriptions.get(key)
        sites = tuple(
            SiteEstimate(
                s.site, *(round(v, 5) for v in (s.effect, s.effect_lower, s.effect_upper)), s.record_count
            )
            for s in (description.sites if description else ())
        )
        sentence = wording.describe_test(summary, self._thresholds)
        return ExplainedTest(title, wording.describe_key(key), sentence, summary, sites)

    def _summarize_test(self, key: TestKey) -> str:
        test = self._summaries.get(key)
        return wording.describe_key(key) + (f": {test.verdict}, effect {test.effect:.3f}" if test else "")


def _convert_to_key(separation: Separation) -> TestKey:
    return TestKey(*(getattr(separation, field) for field in TestKey.__struct_fields__))


def _get_deciding_key(finding: Edge | Separation) -> TestKey | None:
    if isinstance(finding, Separation):
        return _convert_to_key(finding)
    return finding.weakest_test.key if finding.weakest_test else None


def check_variables(names: Sequence[str], variables: Sequence[str]) -> None:
    for name in names:
        if name not in variables:
            by_lower_case = {variable.lower(): variable for variable in variables}
            matches = difflib.get_close_matches(name.lower()[:200], by_lower_case, n=1)
            suggestion = f"; did you mean {by_lower_case[matches[0]]!r}?" if matches else ""
            raise NotFoundError(f"variable {name!r} is not in the graph{suggestion}")
