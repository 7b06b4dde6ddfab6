"""The tests behind edges and separations, each with the sentences that describe it."""

from collections.abc import Collection, Sequence
from typing import TYPE_CHECKING

import msgspec

from fedcausal.evidence import wording
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.stability import EdgeStability, assess_adjacencies, can_describe_test
from fedcausal.protocol.graph_document import Edge, MarkName, MarkReason, Separation, TestKey, TestSummary
from fedcausal.protocol.settings import Thresholds

if TYPE_CHECKING:
    from fedcausal.independence.description import SiteEffect, TestDescription
    from fedcausal.independence.inspection import Inspector

_DOUBTFUL_TITLE = "Doubtful test"

Finding = Edge | Separation


class SiteEstimate(msgspec.Struct, frozen=True):
    """The strength of a test's dependence at one site, with a 95% interval. It has no sign."""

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
    # Which sites hold the pair but are not in the test.
    site_sentence: str = ""


class ExplainedMark(msgspec.Struct, frozen=True):
    variable: str
    mark: MarkName
    claim: str
    reason: str
    # One sentence for each test that the rule used.
    tests: tuple[str, ...]
    # (a, b): the rule used the mark at b on the edge between a and b.
    premises: tuple[tuple[str, str], ...]
    leaning: MarkName | None = None
    support: float | None = None
    support_sentence: str = ""


class Evidence:
    """The tests behind some findings, read in batches: a read has a fixed cost of about 0.5 ms."""

    def __init__(
        self,
        findings: Sequence[Finding],
        thresholds: Thresholds,
        inspector: "Inspector | None",
        concealment: Concealment,
    ) -> None:
        self._thresholds = thresholds
        edges = [finding for finding in findings if isinstance(finding, Edge)]
        self._summaries = {edge.weakest_test.key: edge.weakest_test for edge in edges if edge.weakest_test}
        self._descriptions: dict[TestKey, TestDescription] = {}
        self.stabilities: dict[TestKey, EdgeStability] = {}
        if inspector is None:
            return
        deciding_keys = {key for finding in findings for key in list_deciding_tests(finding)}
        keys = {*deciding_keys, *(TestKey(key.x, key.y) for key in deciding_keys)}
        keys.update(key for edge in edges for key in list_cited_keys(edge))
        for test in filter(None, inspector.find_tests(list(keys), thresholds)):
            self._summaries[test.summary.key] = concealment.conceal_test(test.summary)
        self._descriptions = inspector.describe_tests(
            [key for key in deciding_keys if can_describe_test(key, inspector, concealment)]
        )
        entries = assess_adjacencies(edges, thresholds, inspector, self._descriptions, concealment)
        self.stabilities = {entry.test: entry for entry in entries}

    def explain_tests(self, finding: Finding, holding_sites: Collection[str]) -> tuple[ExplainedTest, ...]:
        """Return the deciding tests and, for comparison, the pair's unadjusted test."""
        titles = list_deciding_tests(finding)
        for key in (key for key in list(titles)[:1] if key.given or key.restriction):
            titles.setdefault(TestKey(key.x, key.y), "Before adjustment")
        return tuple(
            self._explain_test(finding, title, key, holding_sites)
            for key, title in titles.items()
            if key in self._summaries
        )

    def explain_marks(self, edge: Edge) -> list[ExplainedMark]:
        """Return the mark at the source, then that at the target."""
        ends = (
            (
                edge.source,
                edge.target,
                edge.source_mark,
                edge.source_reason,
                edge.source_leaning,
                edge.source_support,
            ),
            (
                edge.target,
                edge.source,
                edge.target_mark,
                edge.target_reason,
                edge.target_leaning,
                edge.target_support,
            ),
        )
        return [self._explain_mark(*end) for end in ends]

    def _explain_mark(
        self,
        variable: str,
        other: str,
        mark: MarkName,
        reason: MarkReason | None,
        leaning: MarkName | None,
        support: float | None,
    ) -> ExplainedMark:
        return ExplainedMark(
            variable=variable,
            mark=mark,
            claim=wording.describe_mark_claim(variable, other, mark),
            reason=wording.describe_mark_reason(reason, leaning),
            tests=tuple(map(self._summarize_test, reason.tests if reason else ())),
            premises=reason.premises if reason else (),
            leaning=leaning,
            support=support,
            support_sentence=wording.describe_mark_support(mark, leaning, support),
        )

    def _explain_test(
        self, finding: Finding, title: str, key: TestKey, holding_sites: Collection[str]
    ) -> ExplainedTest:
        summary, description = self._summaries[key], self._descriptions.get(key)
        sites = tuple(map(_convert_to_strength, description.sites if description else ()))
        sentence = wording.describe_test(summary, self._thresholds)
        if isinstance(finding, Edge) and title == _DOUBTFUL_TITLE and summary.verdict == "dependent":
            sentence += f" The edge is in doubt all the same: {finding.status_reason.rstrip('.')}."
        absent_sites = sorted({*holding_sites} - {row.site for row in sites}) if sites else []
        site_sentence = wording.describe_absent_sites(summary, len(holding_sites), absent_sites)
        return ExplainedTest(title, wording.describe_key(key), sentence, summary, sites, site_sentence)

    def _summarize_test(self, key: TestKey) -> str:
        test = self._summaries.get(key)
        strength = f", strength {test.effect:.3f}" if test and test.effect is not None else ""
        return wording.describe_key(key) + (f": {test.verdict}{strength}" if test else "")


def _convert_to_strength(site: "SiteEffect") -> SiteEstimate:
    lower, upper = max(site.effect_lower, -site.effect_upper, 0.0), max(site.effect_upper, -site.effect_lower)
    return SiteEstimate(
        site.site, round(abs(site.effect), 5), round(lower, 5), round(upper, 5), site.record_count
    )


def convert_to_key(separation: Separation) -> TestKey:
    return TestKey(*(getattr(separation, field) for field in TestKey.__struct_fields__))


def list_deciding_tests(finding: Finding) -> dict[TestKey, str]:
    """Return the title of each test that gives the pair its state, the decisive one first."""
    if isinstance(finding, Separation):
        return {convert_to_key(finding): "Separating test"}
    titles = {finding.doubtful_test: _DOUBTFUL_TITLE} if finding.doubtful_test else {}
    if finding.weakest_test:
        titles.setdefault(finding.weakest_test.key, "Weakest test")
    if finding.adjusted_test:
        titles.setdefault(finding.adjusted_test, "Weakest adjusted test")
    return titles


def list_cited_keys(finding: Finding) -> list[TestKey]:
    reasons = (finding.source_reason, finding.target_reason) if isinstance(finding, Edge) else ()
    return [*list_deciding_tests(finding), *(key for reason in reasons if reason for key in reason.tests)]
