"""The published marks with their reasons, and the conflicts between their facts and the knowledge."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, islice

import numpy as np
from msgspec.structs import replace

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
from fedcausal.discovery.sets import convert_to_rows
from fedcausal.discovery.skeleton.state import Problem, list_pairs
from fedcausal.independence.moment.covariances import Indices
from fedcausal.protocol.graph_document import Conflict, Edge, MarkName, MarkReason, TestKey
from fedcausal.protocol.tester import NO_VARIABLE, Verdict

MAX_CONFLICTS_PER_VARIABLE = 2
MARK_NAMES: dict[int, MarkName] = {CIRCLE: "circle", ARROW: "arrow", TAIL: "tail"}


class MarkReporter:
    def __init__(self, names: Sequence[str], problem: Problem, marks: Marks) -> None:
        self._names, self._problem, self._marks = names, problem, marks
        self._orientation, self._published = marks.complete, marks.published

    def add_marks(self, edge: Edge, x: int, y: int) -> Edge:
        """`x` and `y` are the indices of the source and the target of `edge`."""
        for end, values in (("source", self._describe_end(y, x)), ("target", self._describe_end(x, y))):
            fields = (f"{end}_{name}" for name in ("mark", "reason", "leaning", "support"))
            edge = replace(edge, **dict(zip(fields, values, strict=True)))
        return edge

    def list_conflicts(self) -> tuple[list[Conflict], int]:
        """Also return the number of further conflicts, which are not listed."""
        conflicts, unlisted_count = self._list_fact_conflicts()
        return [*self._list_confounded_pairs(), *self._list_overruled_colliders(), *conflicts], unlisted_count

    def _get_names(self, variables: Iterable[int]) -> tuple[str, ...]:
        return tuple(map(self._names.__getitem__, variables))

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
        for row, members in enumerate(convert_to_rows(comparisons.separators)):
            separator = self._get_names(members[members != NO_VARIABLE])
            x, middle, y = self._get_names(comparisons.triples[row])
            restriction = (middle,) * bool(comparisons.is_restricted[row])
            separating_key = TestKey(x, y, tuple(sorted({*separator} - {middle})), restriction)
            connecting_key = TestKey(x, y, tuple(sorted({*separator, middle})))
            if not self._orientation.facts.is_collider[facts[row]]:
                separating_key, connecting_key = connecting_key, separating_key
            keys.append(separating_key)
            if comparisons.is_indirect[row]:
                keys += [TestKey(min(end, middle), max(end, middle), separator) for end in (x, y)]
            else:
                keys.append(connecting_key)
        return tuple(dict.fromkeys(keys))

    def _list_confounded_pairs(self) -> Iterator[Conflict]:
        if self._problem.allows_confounding:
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
        problem, marks = self._problem, self._orientation.graph.marks
        is_doubted = self._marks.adjacencies.is_edge & (problem.marginals.verdict == Verdict.INDEPENDENT)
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

    def _list_fact_conflicts(self) -> tuple[list[Conflict], int]:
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
