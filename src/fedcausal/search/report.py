"""Turns the state of a finished search into records by variable name."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.marks import End, Mark
from fedcausal.protocol.graph_document import (
    Conflict,
    Edge,
    MarkName,
    MarkReason,
    MethodName,
    Separation,
    TestKey,
)
from fedcausal.protocol.tester import NO_VARIABLE, Method, Verdict
from fedcausal.search.facts import Fact, IndexKey
from fedcausal.search.orientation import Contradiction, Orientation
from fedcausal.search.resolution import Obstacle
from fedcausal.search.skeleton import Skeleton
from fedcausal.search.triples import list_fact_tests

MARK_NAMES: dict[Mark, MarkName] = {Mark.CIRCLE: "circle", Mark.ARROW: "arrow", Mark.TAIL: "tail"}
_METHOD_NAMES: dict[int, MethodName] = {Method.MOMENT: "moment", Method.ROW_LEVEL: "row_level"}
_OBSTACLE_TEMPLATES = {
    None: "no site holds the pair together with {}",
    Verdict.INDEPENDENT: "the test given {} finds no dependence, but other tests show that this set cannot separate the pair",
    Verdict.INCONCLUSIVE: "the test given {} is inconclusive",
    Verdict.UNTESTABLE: "the test given {} is undefined or has too few records",
}


@dataclass(frozen=True)
class Reporter:
    names: Sequence[str]
    skeleton: Skeleton
    orientation: Orientation

    def get_names(self, variables: Iterable[int]) -> tuple[str, ...]:
        return tuple(self.names[variable] for variable in variables)

    def name_key(self, key: IndexKey) -> TestKey:
        x, y = self.get_names(sorted((key.x, key.y)))
        return TestKey(
            x, y, self.get_names(key.given), self.get_names(key.restriction), _METHOD_NAMES[key.method]
        )

    def _list_tests(self, facts: Iterable[Fact]) -> tuple[TestKey, ...]:
        keys = (key for fact in facts for key in list_fact_tests(self.skeleton, fact))
        return tuple(dict.fromkeys(map(self.name_key, keys)))

    def _explain_mark(self, end: End) -> MarkReason | None:
        inference = self.orientation.reasons.get(end)
        if inference is None:
            return None
        # A mark on a separated pair is not published, so its own support is listed instead.
        facts, premises, pending = list(inference.facts), [], list(dict.fromkeys(inference.premises))
        for a, b in pending:
            if self.skeleton.is_adjacent[a, b]:
                premises.append((self.names[a], self.names[b]))
            else:
                support = self.orientation.reasons[a, b]
                facts.extend(support.facts)
                pending.extend(premise for premise in support.premises if premise not in pending)
        return MarkReason(
            inference.rule, self.get_names(inference.variables), self._list_tests(facts), tuple(premises)
        )

    def create_edge(self, x: int, y: int, obstacle: Obstacle | None, flags: tuple[str, ...]) -> Edge:
        marks, runner = self.orientation.graph.marks, self.skeleton.runner
        status_reason = ""
        if obstacle is not None:
            given = ", ".join(self.get_names(obstacle.given)) or "no variable"
            status_reason = _OBSTACLE_TEMPLATES[obstacle.verdict].format(given)
        return Edge(
            source=self.names[x],
            target=self.names[y],
            source_mark=MARK_NAMES[marks[y][x]],
            target_mark=MARK_NAMES[marks[x][y]],
            status="adjacent" if obstacle is None else "unresolved",
            status_reason=status_reason,
            test_count=int(runner.pair_test_counts[x, y]),
            searched_depth=int(runner.pair_depths[x, y]),
            source_reason=self._explain_mark((y, x)),
            target_reason=self._explain_mark((x, y)),
            flags=flags,
        )

    def get_weakest_test(self, x: int, y: int) -> TestKey | None:
        return self.name_key(self.skeleton.weakest.get_key(x, y)) if self.skeleton.is_observed[x, y] else None

    def list_separations(self) -> tuple[Separation, ...]:
        names, weakest = self.names, self.skeleton.weakest
        pairs = np.nonzero(np.triu(self.skeleton.find_separated()))
        columns = (
            *pairs,
            *(
                array[pairs]
                for array in (weakest.given, weakest.method, weakest.effect_upper, weakest.site_specific)
            ),
        )
        return tuple(
            Separation(
                names[x],
                names[y],
                tuple([names[variable] for variable in given if variable != NO_VARIABLE]),
                (),
                _METHOD_NAMES[method],
                effect_upper,
                site_specific,
            )
            for x, y, given, method, effect_upper, site_specific in zip(
                *(column.tolist() for column in columns), strict=True
            )
        )

    def list_never_observed(self, variables: NDArray[np.intp]) -> tuple[tuple[str, str], ...]:
        is_known = (self.skeleton.is_observed | self.skeleton.is_adjacent)[np.ix_(variables, variables)]
        first, second = np.nonzero(np.triu(~is_known, 1))
        return tuple(
            zip(
                self.get_names(variables[first].tolist()),
                self.get_names(variables[second].tolist()),
                strict=True,
            )
        )

    def list_conflicts(self, is_required: NDArray[np.bool_]) -> tuple[Conflict, ...]:
        overruled = (
            Conflict(
                f"Knowledge requires an edge between {self.names[x]} and {self.names[y]}, but a test finds "
                "them independent. The edge is kept.",
                self.get_names((x, y)),
                (self.name_key(key),),
            )
            for (x, y), key in sorted(self.skeleton.overruled.items())
            if is_required[x, y]
        )
        return (*overruled, *map(self._describe_contradiction, self.orientation.contradictions))

    def _describe_facts(self, facts: Iterable[Fact]) -> list[str]:
        return [f"the {fact.kind.value} {' - '.join(self.get_names(fact.variables))}" for fact in facts]

    def _describe_contradiction(self, contradiction: Contradiction) -> Conflict:
        statements = self._describe_facts(contradiction.facts)
        for inference in contradiction.knowledge:
            other, marked = self.get_names(inference.end)
            verb = "causes" if inference.mark is Mark.TAIL else "does not cause"
            statements.append(f"the knowledge that {marked} {verb} {other}")
        description = (
            f"No graph agrees with all of these and the knowledge, if any: {'; '.join(statements)}. "
            f"No mark uses {' or '.join(self._describe_facts(contradiction.discarded))}."
        )
        variables = {variable for fact in contradiction.facts for variable in fact.variables}
        variables.update(variable for inference in contradiction.knowledge for variable in inference.end)
        return Conflict(description, self.get_names(sorted(variables)), self._list_tests(contradiction.facts))
