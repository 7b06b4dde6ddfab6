"""Scores a graph against the true MAG and the true ancestor relation of a simulated clinical study.

python -m benchmarks.clinical.scorer STUDY GRAPH.json [--details]

Pairs that the dictionary declares, by `derived_from` or `applies_if`, count in no column.
"""

import argparse
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from benchmarks.clinical.truth import Truth, read_truth
from fedcausal.protocol.graph_document import Edge, Separation, decode_graph
from fedcausal.simulation.synthetic.projection import build_mag, list_ancestor_sets

NamePair = tuple[str, str]


class Pair(NamedTuple):
    """A listed pair. An `Edge` of graph.json has the same attributes."""

    source: str
    target: str
    status: str = "adjacent"
    source_mark: str = "circle"
    target_mark: str = "circle"


@dataclass
class Score:
    """The pairs behind each column. A clear edge is (cause, effect); a mark (a, b) is the one at b."""

    # The edges of the true MAG.
    true_edges: list[NamePair] = field(default_factory=list)
    # The DAG edges with `EdgeStrength.is_clear`.
    clear_edges: list[NamePair] = field(default_factory=list)
    clear_adjacent: list[NamePair] = field(default_factory=list)
    # Adjacent, with an arrowhead at the effect and none at the cause.
    clear_directed: list[NamePair] = field(default_factory=list)
    clear_separated: list[NamePair] = field(default_factory=list)
    adjacent: list[NamePair] = field(default_factory=list)
    false_adjacent: list[NamePair] = field(default_factory=list)
    false_unresolved: list[NamePair] = field(default_factory=list)
    # The tails and arrowheads of all listed pairs. A tail claims an ancestor, and an arrowhead denies one.
    marks: list[NamePair] = field(default_factory=list)
    right_marks: list[NamePair] = field(default_factory=list)
    # Right marks other than an arrowhead at the later of two tiers.
    right_marks_beyond_tiers: list[NamePair] = field(default_factory=list)
    wrong_marks: list[NamePair] = field(default_factory=list)


# The heading, the counted attribute of `Score`, and the attribute that is the denominator of its share.
COLUMNS = (
    ("True edges", "true_edges", None),
    ("Clear", "clear_edges", None),
    ("Clear adjacent", "clear_adjacent", "clear_edges"),
    ("With arrowhead", "clear_directed", "clear_edges"),
    ("Clear separated", "clear_separated", "clear_edges"),
    ("False adjacent", "false_adjacent", "adjacent"),
    ("False unresolved", "false_unresolved", "true_edges"),
    ("Right marks", "right_marks", None),
    ("Beyond tiers", "right_marks_beyond_tiers", None),
    ("Wrong marks", "wrong_marks", "marks"),
)


def score_pairs(
    truth: Truth, pairs: Iterable[Pair | Edge | tuple], never_observed: Iterable[NamePair] = ()
) -> Score:
    """Score `Pair`s, plain tuples or `Edge`s. A pair in neither argument counts as separated."""
    names = [node.name for node in truth.nodes]
    indices = {name: index for index, name in enumerate(names)}
    parents = [[indices[parent] for parent in node.parents] for node in truth.nodes]
    ancestors = list_ancestor_sets(parents)
    mag = build_mag(parents, {indices[node.name] for node in truth.nodes if node.is_hidden})
    declared = {frozenset((parent, node.name)) for node in truth.nodes for parent in node.declared_parents}
    listed = {key: pair for key, pair in _index_pairs(truth, pairs).items() if key not in declared}
    mag_edges = [(names[first], names[second]) for first, second in mag.directed + mag.bidirected]
    score = Score(true_edges=[edge for edge in mag_edges if frozenset(edge) not in declared])
    true_keys = set(map(frozenset, score.true_edges))

    marks: dict[NamePair, str] = {}
    for key, pair in listed.items():
        ends = (pair.source, pair.target)
        marks[ends], marks[ends[::-1]] = pair.target_mark, pair.source_mark
        if pair.status == "adjacent":
            score.adjacent.append(ends)
        if key not in true_keys:
            (score.false_adjacent if pair.status == "adjacent" else score.false_unresolved).append(ends)

    score.marks = [ends for ends, mark in marks.items() if mark != "circle"]
    for ends in score.marks:
        other, marked = indices[ends[0]], indices[ends[1]]
        is_right = (marked in ancestors[other]) == (marks[ends] == "tail")
        (score.right_marks if is_right else score.wrong_marks).append(ends)
        if is_right and truth.nodes[marked].tier <= truth.nodes[other].tier:
            score.right_marks_beyond_tiers.append(ends)

    unobserved_keys = set(map(frozenset, never_observed))
    score.clear_edges = [(edge.cause, edge.effect) for edge in truth.strengths if edge.is_clear]
    for ends in score.clear_edges:
        key = frozenset(ends)
        if key in listed and listed[key].status == "adjacent":
            score.clear_adjacent.append(ends)
            if marks[ends] == "arrow" and marks[ends[::-1]] != "arrow":
                score.clear_directed.append(ends)
        elif key not in listed and key not in unobserved_keys:
            score.clear_separated.append(ends)
    return score


def score_graph_file(truth: Truth, graph_path: Path) -> Score:
    graph = decode_graph(graph_path.read_bytes())
    return score_pairs(truth, graph.edges, graph.never_observed)


def count_exceeded_bounds(truth: Truth, separations: Iterable[Separation]) -> tuple[int, int]:
    """Return how many true edges exceed the bound of their separation, and how many are separated."""
    bounds = {frozenset((item.x, item.y)): item.effect_upper for item in separations}
    effects = {frozenset((edge.cause, edge.effect)): edge.partial_correlation for edge in truth.strengths}
    pairs = bounds.keys() & effects.keys()
    return sum(effects[pair] > bounds[pair] for pair in pairs), len(pairs)


def format_table(scores_by_label: Mapping[str, Sequence[Score]]) -> str:
    """Return a Markdown table. Counts are means over a label's scores, and shares are ratios of totals."""
    rows = [["", *(heading for heading, _, _ in COLUMNS)], ["---"] * (len(COLUMNS) + 1)]
    for label, scores in scores_by_label.items():
        rows.append([label])
        for _, counted, denominator in COLUMNS:
            count = sum(len(getattr(score, counted)) for score in scores)
            cell = f"{round(count / len(scores), 1):g}"
            if denominator:
                cell += f" ({count / max(1, sum(len(getattr(score, denominator)) for score in scores)):.2%})"
            rows[-1].append(cell)
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def format_errors(score: Score) -> str:
    """List the pairs of the false claims."""
    return "\n".join(
        f"{name}: {', '.join(' '.join(ends) for ends in getattr(score, name)) or 'none'}"
        for name in ("false_adjacent", "wrong_marks", "clear_separated")
    )


def _index_pairs(truth: Truth, pairs: Iterable[Pair | Edge | tuple]) -> dict[frozenset[str], Pair | Edge]:
    observed = {node.name for node in truth.nodes if not node.is_hidden}
    indexed = {}
    for item in pairs:
        pair = Pair(*item) if isinstance(item, tuple) else item
        key = frozenset((pair.source, pair.target))
        if len(key & observed) != 2 or key in indexed:
            raise ValueError(f"{pair} must name two observed variables, and be listed once")
        has_valid_marks = {pair.source_mark, pair.target_mark} <= {"tail", "arrow", "circle"}
        if pair.status not in ("adjacent", "unresolved") or not has_valid_marks:
            raise ValueError(f"{pair} has an unknown status or mark")
        indexed[key] = pair
    return indexed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study_directory", type=Path)
    parser.add_argument("graph_path", type=Path)
    parser.add_argument("--details", action="store_true", help="list the false claims")
    options = parser.parse_args()
    score = score_graph_file(read_truth(options.study_directory), options.graph_path)
    print(format_table({str(options.graph_path): [score]}))
    separations = decode_graph(options.graph_path.read_bytes()).separated
    counts = count_exceeded_bounds(read_truth(options.study_directory), separations)
    print("{} of {} separated true edges exceed their bound".format(*counts))
    if options.details:
        print(format_errors(score))


if __name__ == "__main__":
    main()
