"""A plain computation of the true MAG and PAG of a DAG. It shares no code with the search."""

from itertools import combinations, permutations

import networkx as nx


def build_mag(dag, observed_count, selection_nodes=()):
    """Return {(a, b): the mark at b} over nodes 0 to observed_count - 1."""
    graph = nx.from_numpy_array(dag.astype(int), create_using=nx.DiGraph)
    ancestors = {node: nx.ancestors(graph, node) | {node} for node in graph}
    selected = set().union(*(ancestors[node] for node in selection_nodes))
    marks = {}
    for a, b in combinations(range(observed_count), 2):
        given = {node for node in ancestors[a] | ancestors[b] | selected if node < observed_count} - {a, b}
        if not nx.is_d_separator(graph, {a}, {b}, given | set(selection_nodes)):
            marks[a, b] = "tail" if b in ancestors[a] | selected else "arrow"
            marks[b, a] = "tail" if a in ancestors[b] | selected else "arrow"
    return marks


def build_pag(mag):
    """Apply Zhang's rules as published, reading each collider from `mag`."""
    pag = _PlainPag(mag)
    while pag.apply_one_rule():
        pass
    return pag.marks


class _PlainPag:
    def __init__(self, mag):
        self.mag = mag
        self.marks = dict.fromkeys(mag, "circle")
        self.neighbors = {}
        for a, b in mag:
            self.neighbors.setdefault(a, set()).add(b)
        for b, others in self.neighbors.items():
            for a, c in permutations(others, 2):
                if (a, c) not in mag and mag[a, b] == mag[c, b] == "arrow":
                    self.marks[a, b] = "arrow"

    def is_edge(self, a, b, pattern):
        """`pattern` holds the marks at a and b: o, > (arrowhead), - (tail) or * (any)."""
        symbols = {"circle": "o", "arrow": ">", "tail": "-"}
        return (a, b) in self.marks and all(
            expected in ("*", symbols[self.marks[end]])
            for expected, end in zip(pattern, ((b, a), (a, b)), strict=True)
        )

    def apply_one_rule(self):
        for rule in (self.find_local_marks, self.find_discriminated_marks, self.find_path_marks):
            changes = {end: mark for end, mark in rule() if self.marks[end] == "circle"}
            if changes:
                self.marks.update(changes)
                return True
        return False

    def find_local_marks(self):
        is_edge = self.is_edge
        for b, others in self.neighbors.items():
            for a, c in permutations(others, 2):
                is_unshielded = (a, c) not in self.marks
                if is_unshielded and is_edge(a, b, "*>") and is_edge(b, c, "o*"):  # R1
                    yield from (((c, b), "tail"), ((b, c), "arrow"))
                if is_edge(a, c, "*o") and (  # R2
                    (is_edge(a, b, "->") and is_edge(b, c, "*>"))
                    or (is_edge(a, b, "*>") and is_edge(b, c, "->"))
                ):
                    yield (a, c), "arrow"
                if is_unshielded and is_edge(a, b, "*>") and is_edge(c, b, "*>"):  # R3
                    for d in others:
                        if is_edge(a, d, "*o") and is_edge(c, d, "*o"):
                            yield (d, b), "arrow"
                if is_edge(a, b, "--") or (is_unshielded and is_edge(a, b, "-o")):  # R6, R7
                    yield (c, b), "tail"
                if (
                    (is_edge(a, b, "->") or is_edge(a, b, "-o"))
                    and is_edge(b, c, "->")
                    and is_edge(a, c, "o>")
                ):  # R8
                    yield (c, a), "tail"

    def find_discriminated_marks(self):  # R4
        for b, c in self.marks:
            paths = [[b]] if self.is_edge(b, c, "o*") else []
            while paths:
                path = paths.pop()
                for node in self.neighbors[path[-1]] - {*path, c}:
                    if len(path) > 1 and not self.is_edge(node, path[-1], "*>"):
                        continue
                    if len(path) > 1 and (node, c) not in self.marks:
                        yield from ((end, self.mag[end]) for end in ((c, b), (b, c)))
                        if self.mag[c, b] == "arrow":
                            yield (path[1], b), "arrow"
                    elif self.is_edge(node, c, "->") and self.is_edge(path[-1], node, "*>"):
                        paths.append([*path, node])

    def list_uncovered_paths(self, start, patterns):
        found, pending = [], [[start]]
        while pending:
            path = pending.pop()
            for node in self.neighbors[path[-1]] - set(path):
                is_uncovered = len(path) == 1 or (path[-2], node) not in self.marks
                if is_uncovered and any(self.is_edge(path[-1], node, pattern) for pattern in patterns):
                    found.append([*path, node])
                    pending.append(found[-1])
        return found

    def find_path_marks(self):
        for a in self.neighbors:
            for path in self.list_uncovered_paths(a, ["oo"]):  # R5
                b = path[-1]
                if (
                    len(path) > 3
                    and self.is_edge(a, b, "oo")
                    and not {(a, path[-2]), (b, path[1])} & set(self.marks)
                ):
                    yield from (((a, b), "tail"), ((b, a), "tail"))
            paths = self.list_uncovered_paths(a, ["oo", "o>", "->", "-o"])
            for c in (c for c in self.neighbors[a] if self.is_edge(a, c, "o>")):
                if any(
                    path[-1] == c and path[1] != c and (path[1], c) not in self.marks for path in paths
                ):  # R9
                    yield (c, a), "tail"
                ends = {(path[1], path[-1]) for path in paths if self.is_edge(path[-1], c, "->")}
                for (m, b), (w, d) in combinations(ends, 2):  # R10
                    if b != d and m != w and (m, w) not in self.marks:
                        yield (c, a), "tail"
