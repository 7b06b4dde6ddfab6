"""The published record of each pair of a skeleton, without marks."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.report.reasons import describe_finding
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.statuses import Skeleton
from fedcausal.discovery.support import Support, calibrate_support, is_biased, measure_support
from fedcausal.independence.family import verdicts
from fedcausal.independence.family.verdicts import Pair
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.graph_document import Conflict, Edge, Grade, MethodName, Separation, TestKey
from fedcausal.protocol.tester import Verdict


class PairReporter:
    """Each result is keyed by the dictionary indices x < y of its pair."""

    def __init__(
        self, names: Sequence[str], evidence: Evidence, skeleton: Skeleton, rule: VerdictRule
    ) -> None:
        self.skeleton, self._evidence, self._rule = skeleton, evidence, rule
        self._indices = evidence.tester.variables.tolist()
        self._names = [names[index] for index in self._indices]
        self._given_names: dict[frozenset[int], tuple[str, ...]] = {}

    def list_edges(self) -> dict[Pair, tuple[Edge, TestKey | None]]:
        """Return each edge with circles, and the key of its deciding test if that test could be run."""
        pairs = self._list_pairs("adjacent", "unresolved")
        edges = {}
        for pair, support in zip(pairs, measure_support(self._evidence, pairs), strict=True):
            key = self.name_key(self.skeleton.tests[pair].key)
            is_tested = self._evidence.summary.observed_shares[pair] > 0
            edges[self._convert_pair(pair)] = self._create_edge(pair, support), key if is_tested else None
        return edges

    def list_separations(self) -> dict[Pair, Separation]:
        pairs = self._list_pairs("separated")
        tests = [self.skeleton.tests[pair] for pair in pairs]
        is_borderline = np.zeros(len(pairs), np.bool_)
        for rows, batch in self._evidence.tester.split_by_method([test.key for test in tests]):
            is_borderline[rows] = self._rule.find_borderline(self._rule.get_records(batch))
        bounds = np.array([self.skeleton.bounds[pair] for pair in pairs], np.float32).tolist()
        separations = {}
        for pair, test, bound, flag in zip(pairs, tests, bounds, is_borderline.tolist(), strict=True):
            key = self.name_key(test.key)
            separations[self._convert_pair(pair)] = Separation(
                key.x, key.y, key.given, (), key.method, key.regression, bound, test.is_site_specific, flag
            )
        return separations

    def list_overruled_tests(self) -> Iterator[Conflict]:
        knowledge = self._evidence.knowledge
        for pair in self._list_pairs("adjacent"):
            test = self.skeleton.tests[pair]
            if (
                knowledge.is_required[pair]
                and not knowledge.is_declared[pair]
                and test.verdict == Verdict.INDEPENDENT
            ):
                key = self.name_key(test.key)
                description = (
                    f"Knowledge requires an edge between {key.x} and {key.y}, but a test finds them "
                    "independent. The edge is kept."
                )
                yield Conflict(description, (key.x, key.y), (key,))

    def count_depth_findings(self) -> int:
        return sum(items[0].code == UnresolvedReason.DEPTH for items in self.skeleton.findings.values())

    def name_key(self, key: verdicts.TestKey) -> TestKey:
        if key.given not in self._given_names:
            self._given_names[key.given] = tuple(self._names[item] for item in sorted(key.given))
        x, y = (key.x, key.y) if key.x < key.y else (key.y, key.x)
        method: MethodName = "moment" if key.regression is None else "family"
        return TestKey(
            self._names[x], self._names[y], self._given_names[key.given], (), method, key.regression
        )

    def _list_pairs(self, *statuses: str) -> list[Pair]:
        pairs, size = (
            (pair for pair, item in self.skeleton.statuses.items() if item in statuses),
            len(self._names),
        )
        return sorted(pairs, key=lambda pair: min(pair[0] * size + pair[1], pair[1] * size + pair[0]))

    def _convert_pair(self, pair: Pair) -> Pair:
        x, y = self._indices[pair[0]], self._indices[pair[1]]
        return (x, y) if x < y else (y, x)

    def _create_edge(self, pair: Pair, support: Support) -> Edge:
        findings = self.skeleton.findings.get(pair)
        reason, doubtful_key, grade = "", None, None
        total, undecided = support.total, support.undecided
        if findings:
            total, undecided = calibrate_support(self._evidence, pair, support, findings)
            finding = findings[0]
            # A finding can rest on the tests of other pairs.
            own_keys = (key for key in finding.tests if {*key.pair} == {*pair})
            [test] = self._evidence.tester.run_tests([next(own_keys, self.skeleton.tests[pair].key)])
            test = self.skeleton.tests[pair] if test.key == self.skeleton.tests[pair].key else test
            reason = describe_finding(finding, test, self._names, self._evidence)
            doubtful_key, grade = self.name_key(test.key), self._grade_pair(pair, support)
        return Edge(
            source=self._names[min(pair)],
            target=self._names[max(pair)],
            source_mark="circle",
            target_mark="circle",
            status="unresolved" if findings else "adjacent",
            status_reason=reason,
            flags=("required",) * bool(self._evidence.knowledge.is_required[pair]),
            support=total,
            undecided_share=round(undecided, 6),
            grade=grade,
            doubtful_test=doubtful_key,
        )

    def _grade_pair(self, pair: Pair, support: Support) -> Grade:
        """The replicates of the deciding test, and the sampled graphs, must agree."""
        edge_share = self._evidence.orders.edge_shares[pair]
        is_confirmed = support.deciding_dependent >= MIN_SUPPORT and edge_share >= MIN_SUPPORT
        if is_confirmed and not is_biased(self.skeleton.findings[pair]):
            return "probable"
        is_refuted = (
            1 - support.dependent - support.undecided >= MIN_SUPPORT and 1 - edge_share >= MIN_SUPPORT
        )
        return "doubtful" if is_refuted else "possible"
