"""Turns a finished run and its support into records by variable name."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, islice

import numpy as np

from fedcausal.discovery.checks.determinism import list_determined_groups
from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.driver import Driver
from fedcausal.discovery.orientation.final_marks import Marks
from fedcausal.discovery.orientation.marks import (
    ARROW,
    CIRCLE,
    FACT,
    KNOWLEDGE_REQUIRED,
    NO_FACT,
    PREMISE,
    RULE_NAMES,
    TAIL,
    VARIABLE,
)
from fedcausal.discovery.result import SearchResult
from fedcausal.discovery.run import Run
from fedcausal.discovery.sets import Sets, convert_to_rows
from fedcausal.discovery.skeleton.separators import DEPTH_OBSTACLE, NO_OBSTACLE
from fedcausal.discovery.skeleton.state import PairTests, list_pairs
from fedcausal.discovery.support import Support
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.graph_document import Conflict, Edge, Grade, MarkName, MarkReason, Separation, TestKey
from fedcausal.protocol.test_keys import METHOD_NAMES
from fedcausal.protocol.tester import Method, Verdict

MAX_CONFLICTS_PER_VARIABLE = 2
MARK_NAMES: dict[int, MarkName] = {CIRCLE: "circle", ARROW: "arrow", TAIL: "tail"}
_DOUBT_TEMPLATES = {
    Verdict.INDEPENDENT: "the test given {} finds no dependence, but that set may cancel the edge by chance",
    Verdict.INCONCLUSIVE: "the test given {} is inconclusive",
    Verdict.UNTESTABLE: "the test given {} is undefined or has too few records",
}
_WITHDRAWAL_TEMPLATES = {
    UnresolvedReason.ONE_SITE: (
        "one site shows a dependence, and the others may have too few cases to show it"
    ),
    UnresolvedReason.SUBSTITUTE: "the tests cannot tell this edge from one at {}",
    UnresolvedReason.LOST_SITES: (
        "the sites that hold the separating set cannot show the dependence that the others do"
    ),
    UnresolvedReason.PARENTS: (
        "a test separates the pair, but an effect remains given the likely causes of both"
    ),
    UnresolvedReason.IRREGULAR: "both depend on {} in a shape that no test can adjust for",
    UnresolvedReason.INCOMPLETE: (
        "the missing, clipped or suppressed values of {} could explain the dependence"
    ),
    UnresolvedReason.INTERACTION: (
        "a row-level test refutes a similar dependence between two other effects of {}"
    ),
    UnresolvedReason.COLLIDER: (
        "an interaction of two causes of {} could explain the dependence that remains given it"
    ),
    UnresolvedReason.CURVATURE: (
        "a curved dependence of both on {} and their other common causes could explain it"
    ),
    UnresolvedReason.POLYNOMIALS: "a test separates the pair, but higher polynomials show a dependence",
    UnresolvedReason.SPARSE: "too few records have {}, which could explain the dependence",
    UnresolvedReason.SUBGROUP: (
        "an end seems to occur at only one level of {}, which applies_if could declare"
    ),
    UnresolvedReason.SUBGROUP_VARIANCE: "no row-level test within the pair's subgroup adjusts for {}",
    UnresolvedReason.DERIVED_PATH: "the tests cannot tell this edge from a path through {}, which is derived",
    UnresolvedReason.DETERMINED: "only a set that fixes {} separates the pair, so no test bounds its effect",
    UnresolvedReason.RIVAL: "another causal order that fits the data gives the opposite answer",
    UnresolvedReason.BOUND: "a test separates the pair, but its bound allows a notable effect",
}


class Reporter:
    def __init__(
        self, names: Sequence[str], run: Run, support: Support, marks: Marks, driver: Driver
    ) -> None:
        self._names, self._run, self._support, self._marks, self._driver = names, run, support, marks, driver
        self._skeleton, self._orientation, self._published = run.skeleton, marks.complete, marks.published
        self._is_listed = marks.complete.graph.marks != 0
        self._is_borderline = run.skeleton.find_borderline()

    def create_result(self) -> SearchResult:
        problem, (x, y) = self._skeleton.problem, list_pairs(self._is_listed)
        is_selected = np.isin(np.arange(len(self._names)), problem.variables)
        unobserved = list_pairs(np.outer(is_selected, is_selected) & ~problem.is_observed & ~self._is_listed)
        conflicts, unlisted_count = self._list_conflicts()
        weakest_tests = self._name_tests(self._skeleton.weakest, x, y)
        doubtful_tests = self._name_tests(self._skeleton.doubtful, x, y)
        return SearchResult(
            variables=self._get_names(problem.variables),
            edges=tuple(map(self._create_edge, x.tolist(), y.tolist(), weakest_tests, doubtful_tests)),
            weakest_tests=tuple(weakest_tests),
            separated=self._list_separations(),
            never_observed=tuple(zip(*map(self._get_names, unobserved), strict=True)),
            conflicts=(
                *self._list_overruled_tests(),
                *self._list_confounded_pairs(),
                *self._list_overruled_colliders(),
                *conflicts,
            ),
            notes=tuple(self._list_notes(unlisted_count)),
            test_count=len(self._driver.keys),
        )

    def _get_names(self, variables: Iterable[int]) -> tuple[str, ...]:
        return tuple(map(self._names.__getitem__, variables))

    def _name_sets(self, sets: Sets) -> list[tuple[str, ...]]:
        rows, keys = convert_to_rows(sets), [row.tobytes() for row in sets]
        named = {key: row for row, key in enumerate(keys)}
        names = {key: self._get_names(rows[row][rows[row] >= 0].tolist()) for key, row in named.items()}
        return list(map(names.__getitem__, keys))

    def _name_tests(self, tests: PairTests, x: Indices, y: Indices) -> list[TestKey | None]:
        rows = zip(
            x,
            y,
            self._name_sets(tests.sets[x, y]),
            self._name_restrictions(tests, x, y),
            tests.methods[x, y],
            tests.is_set[x, y],
            strict=True,
        )
        return [
            TestKey(self._names[a], self._names[b], given, restriction, METHOD_NAMES[method])
            if is_set
            else None
            for a, b, given, restriction, method, is_set in rows
        ]

    def _name_restrictions(self, tests: PairTests, x: Indices, y: Indices) -> list[tuple[str, ...]]:
        names: list[tuple[str, ...]] = [()] * len(x)
        for row in np.flatnonzero(tests.methods[x, y] == Method.ROW_LEVEL).tolist():
            names[row] = self._get_names(sorted(tests.restrictions[x[row], y[row]]))
        return names

    def _list_separations(self) -> tuple[Separation, ...]:
        weakest, pairs = self._skeleton.weakest, list_pairs(self._skeleton.is_separated & ~self._is_listed)
        return tuple(
            map(
                Separation,
                *(self._get_names(ends.tolist()) for ends in pairs),
                self._name_sets(weakest.sets[pairs]),
                self._name_restrictions(weakest, *pairs),
                map(METHOD_NAMES.__getitem__, weakest.methods[pairs].tolist()),
                weakest.outcomes.effect_upper[pairs].tolist(),
                weakest.outcomes.site_specific[pairs].tolist(),
                (self._support.listed[pairs] > 0).tolist(),
            )
        )

    def _create_edge(
        self, x: int, y: int, weakest_test: TestKey | None, doubtful_test: TestKey | None
    ) -> Edge:
        skeleton, support, reason = self._skeleton, float(self._support.dependent[x, y]), ""
        if skeleton.is_required[x, y]:
            doubtful_test = None
        elif findings := skeleton.findings.get((x, y)):
            reason = _WITHDRAWAL_TEMPLATES[findings[0].code].format(self._names[findings[0].variable or 0])
            doubtful_test = doubtful_test or weakest_test
        elif not skeleton.is_edge[x, y]:
            reason, doubtful_test = (
                "a test separates the pair, but too many replicates keep an edge",
                weakest_test,
            )
        elif doubtful_test is not None:
            template = _DOUBT_TEMPLATES[Verdict(skeleton.doubtful.outcomes.verdict[x, y])]
            reason = template.format(", ".join(doubtful_test.given) or "no variable")
        elif self._run.obstacles[x, y] == DEPTH_OBSTACLE:
            reason = f"a separating set may need more than {skeleton.problem.max_depth} variables (max_depth)"
        elif self._run.obstacles[x, y] != NO_OBSTACLE:
            reason = self._describe_obstacle(x, y)
        elif support < MIN_SUPPORT:
            reason, doubtful_test = "too many replicates find no dependence", weakest_test
        elif self._is_borderline[x, y]:
            reason, doubtful_test = "another draw of the privacy noise could separate the pair", weakest_test
        elif skeleton.has_skipped_test[x, y]:
            reason = "a site's quota does not cover a row-level test of the pair"
        # A replicate without a verdict is no evidence against the edge.
        undecided_share = round(float(self._support.listed[x, y]) - support, 6)
        is_refuted = 1 - self._support.listed[x, y] >= MIN_SUPPORT
        grade: Grade = "probable" if support >= MIN_SUPPORT else "doubtful" if is_refuted else "possible"
        if skeleton.first_reasons[x, y]:
            # Replicates repeat the mistake that the pair's other tests revealed.
            grade = "possible"
            undecided_share = (
                undecided_share if self._marks.adjacencies.is_dependent[x, y] else round(1 - support, 6)
            )
        source_mark, source_reason, source_leaning, source_support = self._describe_end(y, x)
        target_mark, target_reason, target_leaning, target_support = self._describe_end(x, y)
        return Edge(
            source=self._names[x],
            target=self._names[y],
            source_mark=source_mark,
            target_mark=target_mark,
            status="unresolved" if reason else "adjacent",
            status_reason=reason,
            test_count=int(self._driver.pair_test_counts[x, y]),
            searched_depth=int(self._driver.pair_depths[x, y]),
            source_reason=source_reason,
            target_reason=target_reason,
            flags=("required",) * bool(skeleton.is_required[x, y]),
            support=round(support + undecided_share / 2, 6),
            undecided_share=undecided_share,
            grade=grade if reason else None,
            source_leaning=source_leaning,
            source_support=source_support,
            target_leaning=target_leaning,
            target_support=target_support,
            doubtful_test=doubtful_test,
        )

    def _describe_obstacle(self, x: int, y: int) -> str:
        obstacle = int(self._run.obstacles[x, y])
        name = self._names[obstacle]
        if self._skeleton.problem.coverage.site_variables[:, [x, y, obstacle]].all(axis=1).any():
            return f"no site has enough records of the pair with {name} and its other possible causes"
        return f"no site holds the pair together with {name}"

    def _describe_end(
        self, a: int, b: int
    ) -> tuple[MarkName, MarkReason | None, MarkName | None, float | None]:
        """Return the mark at b, its reason, and the leaning with its support."""
        graph, reasons, log, *_ = self._published
        shares = {ARROW: float(self._marks.arrow_shares[a, b]), TAIL: float(self._marks.tail_shares[a, b])}
        mark, end = int(graph.marks[a, b]), graph.ends[a, b]
        if mark in (ARROW, TAIL):
            rule, start, stop = reasons.entries[end].tolist()
            share = 1.0 if rule >= KNOWLEDGE_REQUIRED else shares[mark]
            return (
                MARK_NAMES[mark],
                self._explain_mark(RULE_NAMES[rule], log[start:stop]),
                MARK_NAMES[mark],
                share,
            )
        leaning = max(shares, key=shares.__getitem__)
        return "circle", None, MARK_NAMES[leaning] if shares[leaning] else None, shares[leaning] or None

    def _explain_mark(self, rule: str, evidence: Indices) -> MarkReason:
        graph = self._orientation.graph
        variables, ends, facts = (evidence[evidence & 3 == kind] >> 2 for kind in (VARIABLE, PREMISE, FACT))
        premises = zip(self._get_names(graph.sources[ends]), self._get_names(graph.heads[ends]), strict=True)
        return MarkReason(
            rule,
            tuple(dict.fromkeys(self._get_names(variables))),
            self._list_tests(facts),
            tuple(dict.fromkeys(premises)),
        )

    def _list_tests(self, facts: Indices) -> tuple[TestKey, ...]:
        if not len(facts):
            return ()
        comparisons, keys = self._marks.comparisons.select_rows(facts), []
        triples, separations = comparisons.triples, self._skeleton.weakest
        stored_keys = self._name_tests(separations, triples[:, 0], triples[:, 2])
        for row, separator in enumerate(self._name_sets(comparisons.separators)):
            x, middle, y = self._get_names(triples[row])
            restriction = (middle,) * bool(comparisons.is_restricted[row])
            separating_key = TestKey(x, y, tuple(sorted({*separator} - {middle})), restriction)
            connecting_key = TestKey(x, y, tuple(sorted({*separator, middle})))
            if not self._orientation.facts.is_collider[facts[row]]:
                separating_key, connecting_key = connecting_key, separating_key
            stored_key = stored_keys[row] if comparisons.is_stored[row] else None
            keys.append(stored_key or separating_key)
            if comparisons.is_indirect[row]:
                keys += [TestKey(min(end, middle), max(end, middle), separator) for end in (x, y)]
            else:
                keys.append(connecting_key)
        return tuple(dict.fromkeys(keys))

    def _list_overruled_tests(self) -> Iterator[Conflict]:
        weakest = self._skeleton.weakest
        x, y = np.nonzero(
            self._skeleton.is_required & weakest.is_set & (weakest.outcomes.verdict == Verdict.INDEPENDENT)
        )
        for a, b, key in zip(x.tolist(), y.tolist(), self._name_tests(weakest, x, y), strict=True):
            if key and not self._skeleton.problem.knowledge.is_declared[[a, b], [b, a]].any():
                description = (
                    f"Knowledge requires an edge between {key.x} and {key.y}, but a test finds them "
                    "independent. The edge is kept."
                )
                yield Conflict(description, (key.x, key.y), (key,))

    def _list_confounded_pairs(self) -> Iterator[Conflict]:
        if self._skeleton.problem.allows_confounding:
            return
        is_arrow, is_adjacent = self._orientation.graph.marks == ARROW, self._marks.adjacencies.is_adjacent
        for x, y in zip(*map(self._get_names, list_pairs(is_arrow & is_arrow.T & is_adjacent)), strict=True):
            description = (
                f"The knowledge lets neither {x} nor {y} cause the other, but pc allows no hidden cause."
            )
            yield Conflict(description, (x, y))
        is_withheld = is_arrow & ~is_arrow.T & is_adjacent & ~self._orientation.inputs[2].is_certain
        for x, y in zip(*map(self._get_names, np.nonzero(is_withheld)), strict=True):
            description = (
                f"With pc, {x} would cause {y}, on a path that the knowledge rules out. "
                "A hidden cause or wrong knowledge could explain that."
            )
            yield Conflict(description, tuple(sorted((x, y))))

    def _list_overruled_colliders(self) -> Iterator[Conflict]:
        """Knowledge that makes a common effect a common cause also joins its independent causes."""
        problem, marks = self._skeleton.problem, self._orientation.graph.marks
        is_doubted = self._skeleton.is_edge & (problem.marginals.verdict == Verdict.INDEPENDENT)
        for middle in np.flatnonzero(problem.knowledge.is_required.any(axis=0)).tolist():
            effects = np.flatnonzero(
                (marks[:, middle] == TAIL) & ~problem.knowledge.is_declared[:, middle].any()
            )
            pairs = list_pairs(is_doubted[np.ix_(effects, effects)])
            for pair in islice(zip(*pairs, strict=True), MAX_CONFLICTS_PER_VARIABLE):
                x, y, cause = self._get_names((*effects[list(pair)], middle))
                causes = self._get_names(np.flatnonzero(problem.knowledge.is_required[:, middle]))
                description = (
                    f"With the knowledge that {', '.join(causes)} causes {cause}, {cause} causes both {x} "
                    f"and {y}. But a test finds those independent, as if it were their common effect."
                )
                yield Conflict(description, tuple(sorted({x, y, cause, *causes})), (TestKey(x, y),))

    def _list_conflicts(self) -> tuple[list[Conflict], int]:
        """One wrong edge causes many conflicts that differ in one variable. Also count those left out."""
        facts, opponents = self._orientation.facts, self._orientation.reasons.opponents
        discarded = np.flatnonzero(opponents[:, 1] >= 0)
        # Two facts that discard each other are one conflict.
        others = opponents[discarded, 0]
        discarded = discarded[
            (others == NO_FACT) | (others > discarded) | (opponents[others, 0] != discarded)
        ]
        middles = facts.triples[:, 1]
        by_middle = discarded[np.lexsort((-facts.strengths[discarded], middles[discarded]))].tolist()
        listed = [
            fact
            for _, group in groupby(by_middle, middles.__getitem__)
            for fact in islice(group, MAX_CONFLICTS_PER_VARIABLE)
        ]
        return list(map(self._describe_conflict, listed)), len(discarded) - len(listed)

    def _describe_conflict(self, fact: int) -> Conflict:
        graph, reasons, _, facts, *_ = self._orientation
        opponent, end = reasons.opponents[fact].tolist()
        involved = np.array([fact] if opponent == NO_FACT else [fact, opponent])
        statements = [
            f"the {'collider' if facts.is_collider[index] else 'non-collider'} "
            f"{' - '.join(self._get_names(facts.triples[index]))}"
            for index in involved
        ]
        unused = [
            text
            for text, index in zip(statements, involved, strict=True)
            if not reasons.fact_strengths[index]
        ]
        other, marked = self._get_names((graph.sources[end], graph.heads[end]))
        description = (
            f"The mark at {marked} on its edge with {other} cannot agree with both {statements[0]} and "
            f"{statements[1] if opponent != NO_FACT else 'the knowledge'}. "
            f"No mark uses {' or '.join(unused)}."
        )
        variables = sorted({marked, other, *self._get_names(facts.triples[involved].ravel())})
        return Conflict(description, tuple(variables), self._list_tests(involved))

    def _list_notes(self, unlisted_conflict_count: int) -> Iterator[str]:
        problem, marks = self._skeleton.problem, self._orientation.graph.marks
        if untested := self._get_names(
            problem.variables[~problem.is_observed[problem.variables].any(axis=1)]
        ):
            yield f"Variables without any test, which count as hidden: {', '.join(untested)}."
        if groups := list_determined_groups(self._skeleton):
            names = "; ".join(", ".join(self._get_names(group)) for group in groups)
            yield (
                "In each of these groups one variable is nearly a function of the others, so tests "
                f"cannot tell their edges apart: {names}. Declare it with derived_from, or leave it out."
            )
        is_tail = (marks == TAIL) & (self._marks.tail_shares >= MIN_SUPPORT)
        if selected := self._get_names(np.flatnonzero((is_tail & is_tail.T).any(axis=1))):
            yield (
                f"The undirected edges among {', '.join(selected)} suggest that these variables affect which "
                "records exist. A tail at one of them does not show a cause."
            )
        if unlisted_conflict_count:
            yield (
                f"{unlisted_conflict_count} further conflicts were settled in the same way. "
                f"At most {MAX_CONFLICTS_PER_VARIABLE} are listed for each variable."
            )
        degrees, (x, y) = self._skeleton.is_edge.sum(axis=1), list_pairs(self._skeleton.is_edge)
        is_limited = np.maximum(degrees[x], degrees[y]) - 1 > problem.max_depth
        if is_limited.any() and self._driver.pair_depths.max() == problem.max_depth:
            yield (
                f"No conditioning set has more than {problem.max_depth} variables (max_depth). "
                f"{is_limited.sum()} of {len(x)} edges have an end with more other neighbours than that."
            )
