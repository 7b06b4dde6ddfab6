"""Applies the rules until no mark changes, and discards the facts that contradict stronger ones."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import NamedTuple

from fedcausal.graph.bitsets import list_members
from fedcausal.graph.marks import End, Mark, MarkedGraph, find_ancestral_violations, list_tail_ends
from fedcausal.search.facts import Fact, Inference
from fedcausal.search.rules import RULES, FactIndex, Path, PathDecider, RuleInput

# After this many attempts a contradiction costs all its facts, not only the weakest, which bounds the time.
MAX_SELECTIVE_ATTEMPT_COUNT = 12


@dataclass(frozen=True)
class OrientationProblem:
    # The edges as (a, b) with a < b, in ascending order.
    pairs: Sequence[tuple[int, int]]
    facts: Sequence[Fact]
    # For each node, the bitset of the nodes from which a test separates it.
    separated: Sequence[int]
    decide_paths: PathDecider
    # Marks from background knowledge. They agree with one another and are never discarded.
    known_marks: Sequence[Inference]
    # For each node, the bitset of the nodes of which knowledge says that it is no ancestor.
    forbidden_descendants: Sequence[int]


class Contradiction(NamedTuple):
    """Facts and knowledge that no ancestral graph satisfies together."""

    # In ascending order of credibility.
    facts: tuple[Fact, ...]
    knowledge: tuple[Inference, ...]
    discarded: tuple[Fact, ...] = ()


@dataclass
class Orientation:
    graph: MarkedGraph
    facts: FactIndex
    reasons: dict[End, Inference] = field(default_factory=dict)
    contradictions: list[Contradiction] = field(default_factory=list)

    def set_marks(self, inferences: Iterable[Inference]) -> bool:
        """Set the marks, record each inference that opposes one, and return whether a mark changed."""
        mark_count = len(self.reasons)
        for inference in inferences:
            a, b = inference.end
            if self.graph.marks[a][b] is Mark.CIRCLE:
                self.graph.marks[a][b] = inference.mark
                self.reasons[a, b] = inference
            elif self.graph.marks[a][b] is not inference.mark:
                self.add_contradiction((inference.end, *inference.premises), inference.facts)
        return len(self.reasons) > mark_count

    def add_contradiction(self, ends: Iterable[End], facts: Iterable[Fact] = ()) -> None:
        inferences = self.trace_marks(ends)
        support = {*facts, *(fact for inference in inferences for fact in inference.facts)}
        knowledge = tuple(inference for inference in inferences if inference.rule.startswith("knowledge"))
        self.contradictions.append(Contradiction(_sort_facts(support), knowledge))

    def trace_marks(self, ends: Iterable[End]) -> list[Inference]:
        """Return the inferences of `ends` and of all their premises."""
        found: dict[End, Inference] = {}
        pending = list(ends)
        while pending:
            end = pending.pop()
            if end not in found:
                found[end] = self.reasons[end]
                pending.extend(found[end].premises)
        return list(found.values())


def _sort_facts(facts: Iterable[Fact]) -> tuple[Fact, ...]:
    return tuple(sorted(facts, key=lambda fact: (fact.credibility, fact.variables)))


def orient_edges(problem: OrientationProblem) -> Orientation:
    """Return marks that are free of contradiction. `contradictions` lists those that cost a fact."""
    facts = _sort_facts(problem.facts)[::-1]
    discarded: set[Fact] = set()
    resolved: list[Contradiction] = []
    path_facts: dict[Path, Fact | None] = {}

    def decide_paths(paths: Sequence[Path]) -> dict[Path, Fact]:
        if new_paths := [path for path in paths if path not in path_facts]:
            path_facts.update(dict.fromkeys(new_paths) | problem.decide_paths(new_paths))
        return {path: fact for path in paths if (fact := path_facts[path]) and fact not in discarded}

    attempt_count = 0
    while True:
        orientation = _apply_rules(problem, facts, decide_paths)
        if not orientation.contradictions:
            orientation.contradictions = resolved
            return orientation
        attempt_count += 1
        is_selective = attempt_count <= MAX_SELECTIVE_ATTEMPT_COUNT
        resolved.extend(_discard_facts(orientation.contradictions, discarded, is_selective))
        facts = tuple(fact for fact in facts if fact not in discarded)


def _apply_rules(
    problem: OrientationProblem, facts: Sequence[Fact], decide_paths: PathDecider
) -> Orientation:
    node_count = len(problem.separated)
    orientation = Orientation(MarkedGraph(node_count, problem.pairs), FactIndex(node_count, facts))

    state = RuleInput(orientation.graph, orientation.facts, problem.separated, decide_paths)
    orientation.set_marks(problem.known_marks)
    # A rule reads all the marks before any of its conclusions is set.
    while not orientation.contradictions and any(
        orientation.set_marks(list(rule(state))) or orientation.contradictions for rule in RULES
    ):
        pass
    if not orientation.contradictions:
        for ends in (*find_ancestral_violations(state.graph), *_find_forbidden_paths(problem, state.graph)):
            orientation.add_contradiction(ends)
    return orientation


def _find_forbidden_paths(problem: OrientationProblem, graph: MarkedGraph) -> Iterator[tuple[End, ...]]:
    for node, descendants in enumerate(graph.find_descendants()):
        for descendant in list_members(descendants & problem.forbidden_descendants[node]):
            yield list_tail_ends(graph.find_tail_path(node, descendant))


def _discard_facts(
    contradictions: Sequence[Contradiction], discarded: set[Fact], is_selective: bool
) -> list[Contradiction]:
    """Add to `discarded` the weakest facts of each contradiction that a weaker fact does not explain."""
    resolved = []
    ordered = sorted(dict.fromkeys(contradictions), key=lambda item: item.facts[0].credibility)
    for credibility, group in groupby(ordered, key=lambda item: item.facts[0].credibility):
        for contradiction in [item for item in group if discarded.isdisjoint(item.facts)]:
            weakest = tuple(
                fact for fact in contradiction.facts if fact.credibility == credibility or not is_selective
            )
            discarded.update(weakest)
            resolved.append(contradiction._replace(discarded=weakest))
    return resolved
