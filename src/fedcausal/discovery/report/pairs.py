"""The published record of each pair of a skeleton, without marks."""

from collections.abc import Iterator, Sequence
from itertools import repeat

import numpy as np

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.report.reasons import describe_finding
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.state import order_pairs
from fedcausal.discovery.skeleton.statuses import Skeleton
from fedcausal.discovery.support import Support, calibrate_support, is_biased, measure_support
from fedcausal.independence.family import verdicts
from fedcausal.independence.family.columns import NO_REGRESSION
from fedcausal.independence.family.verdicts import Pair
from fedcausal.independence.moment.summary import NOTABLE_CORRELATION
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.graph_document import Conflict, Edge, Grade, MethodName, Separation, TestKey
from fedcausal.protocol.tester import Verdict


class PairReporter:
    """Each result is sorted by the dictionary indices x < y of its pair."""

    def __init__(
        self, names: Sequence[str], evidence: Evidence, skeleton: Skeleton, rule: VerdictRule
    ) -> None:
        self.skeleton, self._evidence, self._rule = skeleton, evidence, rule
        self._indices = evidence.tester.variables.tolist()
        self._names = [names[index] for index in self._indices]
        self._given_names: dict[frozenset[int], tuple[str, ...]] = {}

    def list_edges(self) -> dict[Pair, tuple[Edge, TestKey | None]]:
        """Return each edge with circles, and the key of its deciding test if that test could be run."""
        pairs = self.skeleton.list_pairs("adjacent", "unresolved")
        keys = {pair: self._select_doubtful_key(pair) for pair in pairs if pair in self.skeleton.findings}
        doubtful_tests, edges = (
            dict(zip(keys, self._evidence.tester.run_tests(list(keys.values())), strict=True)),
            {},
        )
        for pair, support in zip(pairs, measure_support(self._evidence, pairs), strict=True):
            key = self.name_key(self.skeleton.tests[pair].key)
            is_tested = self._evidence.summary.observed_shares[pair] > 0
            edge = self._create_edge(pair, support, doubtful_tests.get(pair))
            edges[self._convert_pair(pair)] = edge, key if is_tested else None
        return edges

    def list_separations(self) -> tuple[Separation, ...]:
        table, names = self.skeleton.separations, np.array(self._names, np.object_)
        fields, is_borderline = table.fields, np.zeros(len(table.fields), np.bool_)
        for rows, batch in self._evidence.tester.split_by_method(table):
            is_borderline[rows] = self._rule.find_borderline(self._rule.get_records(batch))
        sets, set_indices = table.index_sets()
        is_moment = fields["regression"] == NO_REGRESSION
        x, y = order_pairs(fields["x"], fields["y"])
        # A separating test can have its pair in either direction, and `bounds` is 0 in the other.
        bounds = (self.skeleton.bounds[x, y] + self.skeleton.bounds[y, x]).astype(np.float32)
        return tuple(
            map(
                Separation,
                names[x].tolist(),
                names[y].tolist(),
                map(list(map(self._name_set, sets)).__getitem__, set_indices.tolist()),
                repeat(()),
                np.array(["family", "moment"], np.object_).take(is_moment).tolist(),
                np.where(is_moment, None, fields["regression"]).tolist(),  # type: ignore[call-overload]
                bounds.tolist(),
                fields["is_site_specific"].tolist(),
                is_borderline.tolist(),
            )
        )

    def list_bounded_pairs(self) -> tuple[tuple[str, str], ...]:
        """Return the pairs without power whose test still excludes NOTABLE_CORRELATION."""
        x, y = self.skeleton.find_pairs("never_observed")
        bounds, names = self.skeleton.bounds[x, y], np.array(self._names, np.object_)
        is_bounded = (bounds > 0) & (bounds < NOTABLE_CORRELATION)
        x, y = order_pairs(x[is_bounded], y[is_bounded])
        return tuple(zip(names[x].tolist(), names[y].tolist(), strict=True))

    def list_overruled_tests(self) -> Iterator[Conflict]:
        knowledge = self._evidence.knowledge
        for pair in self.skeleton.list_pairs("adjacent"):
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
        x, y = (key.x, key.y) if key.x < key.y else (key.y, key.x)
        method: MethodName = "moment" if key.regression is None else "family"
        return TestKey(self._names[x], self._names[y], self._name_set(key.given), (), method, key.regression)

    def _name_set(self, given: frozenset[int]) -> tuple[str, ...]:
        if given not in self._given_names:
            self._given_names[given] = tuple(self._names[item] for item in sorted(given))
        return self._given_names[given]

    def _convert_pair(self, pair: Pair) -> Pair:
        x, y = self._indices[pair[0]], self._indices[pair[1]]
        return (x, y) if x < y else (y, x)

    def _select_doubtful_key(self, pair: Pair) -> verdicts.TestKey:
        # A finding can rest on the tests of other pairs.
        own_keys = (key for key in self.skeleton.findings[pair][0].tests if {*key.pair} == {*pair})
        return next(own_keys, self.skeleton.tests[pair].key)

    def _create_edge(self, pair: Pair, support: Support, test: verdicts.Test | None) -> Edge:
        """`test` is that of `_select_doubtful_key`, for an unresolved pair."""
        findings = self.skeleton.findings.get(pair)
        reason, doubtful_key, grade = "", None, None
        total, undecided = support.total, support.undecided
        if findings and test:
            total, undecided = calibrate_support(self._evidence, pair, support, findings)
            test = self.skeleton.tests[pair] if test.key == self.skeleton.tests[pair].key else test
            reason = describe_finding(findings[0], test, self._names, self._evidence)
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
