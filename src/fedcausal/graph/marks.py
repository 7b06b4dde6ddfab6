"""A graph with a mark at each end of each edge, such as a partial ancestral graph."""

from collections import deque
from collections.abc import Iterable, Iterator
from enum import IntEnum
from itertools import compress

from fedcausal.graph.bitsets import unite_reachable


class Mark(IntEnum):
    """The mark at B on an edge between A and B."""

    CIRCLE = 1
    # B is not an ancestor of A.
    ARROW = 2
    # B is an ancestor of A, or of a variable that selects the records.
    TAIL = 3


# For each mark, the table that translates its byte to 1 and any other to 0.
_SELECTORS = {mark: bytes(value == mark for value in range(256)) for mark in Mark}

# (a, b) is the end at b of the edge between a and b.
End = tuple[int, int]


class MarkedGraph:
    def __init__(self, node_count: int, pairs: Iterable[tuple[int, int]]) -> None:
        """Create edges with circles at both ends. Neighbours are listed in the order of `pairs`."""
        # marks[a][b] is the mark at b on the edge between a and b. Only `set_mark` may change it.
        self.marks: list[dict[int, Mark]] = [{} for _ in range(node_count)]
        for a, b in pairs:
            self.marks[a][b] = self.marks[b][a] = Mark.CIRCLE
        self.ends = [(a, b) for a, row in enumerate(self.marks) for b in row]
        # One byte for each of `ends`.
        self.packed_marks = bytearray([Mark.CIRCLE]) * len(self.ends)
        self._end_indices = dict(zip(self.ends, range(len(self.ends)), strict=True))
        self._common_neighbors: dict[End, list[int]] = {}
        self._descendant_neighbors: dict[int, list[int]] = {}
        self._descendants: list[int] | None = None

    def set_mark(self, a: int, b: int, mark: Mark) -> None:
        if Mark.TAIL in (mark, self.marks[a][b]):
            self._descendants = None
            self._descendant_neighbors.pop(b, None)
        self.marks[a][b] = self.packed_marks[self._end_indices[a, b]] = mark

    def iterate_ends(self, mark: Mark) -> Iterator[End]:
        return compress(self.ends, self.packed_marks.translate(_SELECTORS[mark]))

    def list_common_neighbors(self, a: int, b: int) -> list[int]:
        """The result is cached, because only marks change. The caller must not modify it."""
        common = self._common_neighbors.get((a, b))
        if common is None:
            shorter, longer = sorted((self.marks[a], self.marks[b]), key=len)
            common = self._common_neighbors[a, b] = [node for node in shorter if node in longer]
        return common

    def list_descendant_neighbors(self, node: int) -> list[int]:
        """Return the neighbours whose edge has a tail at `node`. The caller must not modify the result."""
        if node not in self._descendant_neighbors:
            marks, tail = self.marks, Mark.TAIL
            self._descendant_neighbors[node] = [other for other in marks[node] if marks[other][node] is tail]
        return self._descendant_neighbors[node]

    def is_directed(self, a: int, b: int) -> bool:
        return self.marks[a].get(b) is Mark.ARROW and self.marks[b][a] is Mark.TAIL

    def is_possibly_directed(self, a: int, b: int) -> bool:
        return self.marks[a][b] is not Mark.TAIL and self.marks[b][a] is not Mark.ARROW

    def find_descendants(self) -> list[int]:
        """Return for each node the bitset of itself and the nodes that its tails lead to."""
        if self._descendants is None:
            self._descendants = self._unite_over_descendants([1 << node for node in range(len(self.marks))])
        return list(self._descendants)

    def find_nonancestors(self, descendants: list[int]) -> list[int]:
        """Return for each node the bitset of the nodes that the marks show not to be its ancestors."""
        own = [0] * len(descendants)
        for a, b in self.iterate_ends(Mark.ARROW):
            own[a] |= descendants[b]
        return self._unite_over_descendants(own)

    def _unite_over_descendants(self, bitsets: list[int]) -> list[int]:
        return unite_reachable(list(map(self.list_descendant_neighbors, range(len(self.marks)))), bitsets)

    def find_tail_path(self, start: int, stop: int) -> list[int]:
        """Return a shortest path with a tail at the start of each edge. One must exist."""
        previous, queue = {start: start}, deque([start])
        while stop not in previous:
            node = queue.popleft()
            for child in self.list_descendant_neighbors(node):
                if child not in previous:
                    previous[child] = node
                    queue.append(child)
        path = [stop]
        while path[-1] != start:
            path.append(previous[path[-1]])
        return path[::-1]


def list_tail_ends(path: list[int]) -> tuple[End, ...]:
    """Return the end at the start of each edge of `path`."""
    return tuple(zip(path[1:], path[:-1], strict=True))


def find_ancestral_violations(graph: MarkedGraph) -> Iterator[tuple[End, ...]]:
    """Yield sets of marks that no ancestral graph has together.

    These are a directed or almost directed cycle, and an arrowhead into an undirected edge.
    """
    descendants = graph.find_descendants()
    undirected: list[list[int]] = [[] for _ in descendants]
    for c, b in graph.iterate_ends(Mark.TAIL):
        if graph.marks[b][c] is graph.marks[c][b]:
            undirected[b].append(c)
    for a, b in graph.iterate_ends(Mark.ARROW):
        if descendants[b] >> a & 1:
            yield ((a, b), *list_tail_ends(graph.find_tail_path(b, a)))
        for c in undirected[b]:
            yield ((a, b), (b, c), (c, b))
