"""The generalized adjustment criterion (Perkovic, Textor, Kalisch and Maathuis, JMLR 2018).

The criterion is stated for a complete PAG. A published graph says less: a circle may be a mark with too
little support, and an unresolved or never-observed pair may have an edge. So each condition is checked for
every ancestral graph that agrees with the published marks and separations. Sets of variables are bitsets.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cache, reduce
from operator import or_

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from fedcausal.graph.pairs import list_pairs
from fedcausal.protocol.dictionary import Subgroup
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.settings import Knowledge, match_knowledge_name


def iterate_members(bitset: int) -> Iterator[int]:
    while bitset:
        lowest = bitset & -bitset
        yield lowest.bit_length() - 1
        bitset ^= lowest


def _find_reachable(starts: int, get_successors: Callable[[int], int], allowed: int = -1) -> int:
    reached = pending = starts
    while pending:
        successors = 0
        while pending:
            node = pending.bit_length() - 1
            successors |= get_successors(node)
            pending ^= 1 << node
        pending = successors & allowed & ~reached
        reached |= pending
    return reached


class PossibleGraph:
    """The pairs that may have an edge. It assumes no selection bias, so a tail means an ancestor."""

    def __init__(
        self,
        graph: GraphDocument,
        dictionary_names: Sequence[str] = (),
        subgroups: Sequence[Subgroup] = (),
        dictionary_tiers: Sequence[Sequence[str]] = (),
    ) -> None:
        self.names = graph.variables
        self.indices = indices = {name: index for index, name in enumerate(graph.variables)}
        self.allows_confounding = graph.settings.algorithm != "pc"
        # For each variable: the others that may be, and that are, adjacent to it.
        self.neighbors, self.certain_neighbors = [0] * len(indices), [0] * len(indices)
        # For each variable: the others whose edge has an arrowhead, or a tail, at it.
        self.arrows, self.tails = [0] * len(indices), [0] * len(indices)
        # A variable whose pairs are all never-observed is hidden, like any that the dictionary lacks.
        unobserved_counts = Counter(name for pair in graph.never_observed for name in pair)
        self.hidden_names = {name for name, count in unobserved_counts.items() if count == len(indices) - 1}
        self._edges = {frozenset((indices[e.source], indices[e.target])): e for e in graph.edges}
        # By the indices of both variables: the position in `graph.separated` and the bound, or else -1.
        self._separations, self._separation_positions = graph.separated, np.full((len(indices),) * 2, -1)
        firsts, seconds = [indices[s.x] for s in graph.separated], [indices[s.y] for s in graph.separated]
        for rows, columns in ((firsts, seconds), (seconds, firsts)):
            self._separation_positions[rows, columns] = np.arange(len(rows))
        self._bounds = np.array([*(s.effect_upper for s in graph.separated), -1])[self._separation_positions]
        # Graphs before test code version 9 do not tell these from the variables whose tests all lack power.
        self.untested_names = (
            self.hidden_names if graph.latent_variables is UNSET else {*graph.latent_variables}
        )
        # For each variable: the others whose possible edge is among `bounded_pairs`, and is not among them.
        # Both also cover a hidden variable that has tests.
        self._bounded_neighbors, self._unbounded_neighbors = [0] * len(indices), [0] * len(indices)
        bounded_pairs = set(graph.bounded_pairs or ())
        for pair in list_pairs(graph):
            source, target = indices[pair.source], indices[pair.target]
            if pair.source not in self.untested_names and pair.target not in self.untested_names:
                neighbors = (
                    self._bounded_neighbors if pair[:2] in bounded_pairs else self._unbounded_neighbors
                )
                neighbors[source] |= 1 << target
                neighbors[target] |= 1 << source
            if pair.source in self.hidden_names or pair.target in self.hidden_names:
                continue
            for node, other, mark in ((source, target, pair.source_mark), (target, source, pair.target_mark)):
                self.neighbors[node] |= 1 << other
                self.certain_neighbors[node] |= (pair.status == "adjacent") << other
                self.arrows[node] |= (mark == "arrow") << other
                self.tails[node] |= (mark == "tail") << other
        # The ends of the edges with two tails.
        self.undirected_nodes = sum(
            1 << node
            for node in range(len(indices))
            if self.tails[node] & self._select_neighbors(node, self.tails, False)
        )
        # For each variable: those of earlier tiers.
        self._earlier = [0] * len(indices)
        self._tiered = 0
        for knowledge in (graph.settings.knowledge, Knowledge(tuple(map(tuple, dictionary_tiers)))):
            self._apply_knowledge(knowledge, dictionary_names or self.names)
        for item in subgroups:
            # A variable is no cause of its selector.
            if item.name in indices and item.selector in indices:
                node = indices[item.name]
                self.arrows[node] |= 1 << indices[item.selector] & self.neighbors[node] & ~self.tails[node]
        # For (a, b): each c such that b separates a from c, so that b is not a collider between them.
        self.noncolliders: dict[tuple[int, int], int] = defaultdict(int)
        for separation, a, c in zip(graph.separated, firsts, seconds, strict=True):
            if common := self.neighbors[a] & self.neighbors[c]:
                for b in (indices[name] for name in separation.given if common >> indices[name] & 1):
                    self.noncolliders[a, b] |= 1 << c
                    self.noncolliders[c, b] |= 1 << a
        self._parents = [self._select_neighbors(node, self.tails, True) for node in range(len(indices))]
        self._possible_children = [
            self.neighbors[node]
            & ~self._find_ancestors(1 << node | self.arrows[node] & certain)
            & ~self.arrows[node]
            for node, certain in enumerate(self.certain_neighbors)
        ]
        self._possible_parents = [
            self._select_neighbors(node, self._possible_children, False) for node in range(len(indices))
        ]
        self._find_own_ancestors = cache(
            lambda node: _find_reachable(1 << node, self._possible_parents.__getitem__)
        )

    def _apply_knowledge(self, knowledge: Knowledge, dictionary_names: Sequence[str]) -> None:
        """The graph has no marks for a never-observed pair, and none that say where a whole path can end."""

        @cache
        def find_nodes(name: str) -> int:
            names = (dictionary_names[index] for index in match_knowledge_name(name, dictionary_names))
            return sum(1 << self.indices[item] for item in names if item in self.indices)

        earlier, noneffects = 0, [0] * len(self.names)
        for index, tier in enumerate(knowledge.tiers):
            members = reduce(or_, map(find_nodes, tier), 0)
            for node in iterate_members(members):
                self._earlier[node] |= earlier
                noneffects[node] = earlier | members * (index in knowledge.forbidden_within_tiers)
            earlier |= members
        self._tiered |= earlier
        for cause, effect in set(knowledge.forbidden):
            for node in iterate_members(find_nodes(cause)):
                noneffects[node] |= find_nodes(effect)
        for node, others in enumerate(noneffects):
            self.arrows[node] |= others & self.neighbors[node] & ~self.tails[node]

    def find_possible_descendants(self, nodes: int, allowed: int = -1) -> int:
        return _find_reachable(nodes, self._possible_children.__getitem__, allowed)

    def find_possible_ancestors(self, nodes: int, allowed: int = -1) -> int:
        if allowed != -1:
            return _find_reachable(nodes, self._possible_parents.__getitem__, allowed)
        # The ancestors of an ancestor add nothing, so most of `nodes` need no lookup.
        reached = 0
        while pending := nodes & ~reached:
            reached |= self._find_own_ancestors(pending.bit_length() - 1)
        return reached

    def find_nondescendants(self, node: int) -> int:
        """Return the variables that the tiers or an arrowhead at `node` rule out, and their ancestors."""
        excluded = self.arrows[node] & self.certain_neighbors[node] | self._earlier[node]
        return self._find_ancestors(excluded) & ~(1 << node)

    def find_possible_confounders(self, x: int, y: int, preceding: int) -> int:
        """Return the members of `preceding` that may be adjacent to x or to y.

        One that has only bounded pairs with them is left out, unless unbounded pairs lead from it to y
        around `preceding`. So a back-door path that stays open has two bounded pairs, whose product is small.
        """
        causes = _find_reachable(
            1 << y,
            lambda node: self._unbounded_neighbors[node] & self._possible_parents[node],
            ~preceding & ~(1 << x),
        )
        linked = reduce(or_, (self._unbounded_neighbors[node] for node in iterate_members(causes)))
        adjacent = self._unbounded_neighbors[x] | self._unbounded_neighbors[y]
        return preceding & (adjacent | self._bounded_neighbors[x] & linked)

    def has_tier(self, node: int) -> bool:
        return bool(self._tiered >> node & 1)

    def get_possible_children(self, node: int) -> int:
        return self._possible_children[node]

    def is_visible(self, x: int, child: int, if_concealed: bool = False) -> bool:
        """Return whether the edge, if it exists, is x --> child with no unmeasured common cause.

        Return `if_concealed` if that depends on concealed statistics.
        """
        if not (self.tails[x] >> child & 1 and self.arrows[child] >> x & 1):
            return False
        if not self.allows_confounding:
            return True
        # A variable that is separated from the child must enter x, directly or through colliding parents.
        colliders = _find_reachable(
            1 << x,
            lambda node: (
                self._select_neighbors(node, self.arrows, True) & self.arrows[node] & self._parents[child]
            ),
        )
        separated = ~self.neighbors[child] & ~(1 << child)
        return any(
            self._excludes_confounding(witness, node, x, child, if_concealed)
            for node in iterate_members(colliders)
            for witness in iterate_members(self.arrows[node] & self.certain_neighbors[node] & separated)
        )

    def find_largest_bound(self, firsts: int, seconds: int) -> float | None:
        """Return the largest effect that a separation of one of `firsts` from one of `seconds` allows."""
        bound = float(
            self._bounds[self._convert_to_mask(firsts)][:, self._convert_to_mask(seconds)].max(initial=-1)
        )
        return bound if bound >= 0 else None

    def _convert_to_mask(self, nodes: int) -> NDArray[np.bool_]:
        packed = np.frombuffer(nodes.to_bytes(len(self.names) // 8 + 1, "little"), np.uint8)
        return np.unpackbits(packed, count=len(self.names), bitorder="little").view(np.bool_)

    def _excludes_confounding(self, witness: int, node: int, x: int, child: int, if_concealed: bool) -> bool:
        """Return whether separating `witness`, which enters `node`, from `child` had the power to.

        Confounding of x and `child` makes them dependent given x, by about the product of the two edges.
        """
        edge, separation = (
            self._edges[frozenset((x, child))],
            self._separations[self._separation_positions[witness, child]],
        )
        reason = edge.source_reason if edge.source == self.names[x] else edge.target_reason
        if reason is None or (reason.rule == "R1" and self.names[witness] in reason.variables):
            # R1 rests on a decided dependence without x. A graph without reasons states no evidence.
            return True
        tests = self._edges[frozenset((witness, node))].weakest_test, edge.weakest_test
        if separation.effect_upper >= 1 or any(test and test.effect is None for test in tests):
            return if_concealed and self.names[x] in separation.given
        product = math.prod((test.effect or 0.0) if test else 0.0 for test in tests)
        return self.names[x] in separation.given and separation.effect_upper < product

    def _find_ancestors(self, nodes: int) -> int:
        return _find_reachable(nodes, self._parents.__getitem__)

    def _select_neighbors(self, node: int, relation: list[int], must_be_certain: bool) -> int:
        """Return each neighbour n such that `relation[n]` holds `node`."""
        neighbors = (self.certain_neighbors if must_be_certain else self.neighbors)[node]
        return sum(1 << other for other in iterate_members(neighbors) if relation[other] >> node & 1)


class AdjustmentProblem:
    """The total effect of variable x on variable y."""

    def __init__(self, graph: PossibleGraph, x: int, y: int, selectors: int = 0) -> None:
        """`selectors` decide which records have x or y, so open paths can also pass their ancestors."""
        self._graph, self._x, self._y = graph, x, y
        allowed = ~graph.find_nondescendants(x) & ~(1 << x)
        # The variables after x on possibly causal paths. There are none if x cannot be a cause of y.
        self.mediators = 0
        descendants = graph.find_possible_descendants(1 << x, allowed)
        if descendants >> y & 1:
            before_y = graph.find_possible_descendants(1 << x, allowed & ~(1 << y))
            self.mediators = graph.find_possible_ancestors(1 << y, allowed & before_y)
        self._first_steps = graph.get_possible_children(x) & self.mediators
        self._ancestors = graph.find_possible_ancestors(1 << x | 1 << y | selectors)
        forbidden = graph.find_possible_descendants(self.mediators, allowed) | 1 << x | 1 << y
        # If any set is valid, this one is. The same holds for its intersection with the available variables.
        self.candidates = self._ancestors & ~forbidden

    def list_invisible_steps(self) -> list[int]:
        """Return the variables at which a possibly causal path starts without a visible edge."""
        return [
            node for node in iterate_members(self._first_steps) if not self._graph.is_visible(self._x, node)
        ]

    def find_undirected_edge(self) -> tuple[int, int] | None:
        """Return an edge with two tails among the ancestors. It shows selection bias."""
        tails = self._graph.tails
        starts = self._ancestors & self._graph.undirected_nodes
        pairs = ((a, b) for a in iterate_members(starts) for b in iterate_members(tails[a]))
        return next(((a, b) for a, b in pairs if tails[b] >> a & 1), None)

    def find_open_path(self, given: int) -> list[int] | None:
        """Return a non-causal walk from x to y that `given`, a subset of `candidates`, may leave open."""
        return self.search_walks(given)[0]

    def search_walks(self, given: int) -> tuple[list[int] | None, int]:
        """Return `find_open_path`. If that is None, also return the variables that open walks reach."""
        graph, x, y = self._graph, self._x, self._y
        # Every variable of an open path is an ancestor of x, of y or of a given variable.
        allowed = self._ancestors & ~(1 << x)
        opened = graph.find_possible_ancestors(given)
        # For each variable, the steps from it that are not taken yet. Without any, it needs no visit.
        untaken: dict[int, int] = {}
        # Each entry is a walk, and the variables that its last one steps to.
        queue: list[tuple[tuple[int, ...], int]] = [((x,), graph.neighbors[x] & allowed & ~self._first_steps)]
        unfinished = allowed
        for walk, nodes in queue:
            origin = walk[-1]
            if nodes >> y & 1:
                return [*walk, y], 0
            for node in iterate_members(nodes & unfinished):
                as_collider = ~graph.tails[node] if opened >> node & 1 else 0
                as_noncollider = 0 if given >> node & 1 else -1
                steps = untaken.get(node, graph.neighbors[node] & allowed & (as_collider | as_noncollider))
                if graph.tails[node] >> origin & 1:
                    as_collider = 0
                if graph.arrows[node] >> origin & 1:
                    as_noncollider &= ~graph.arrows[node]
                as_collider &= ~graph.noncolliders.get((origin, node), 0)
                if successors := steps & (as_collider | as_noncollider) & ~(1 << origin):
                    queue.append(((*walk, node), successors))
                untaken[node] = steps & ~successors
                unfinished ^= (not untaken[node]) << node
        return None, sum(1 << node for node in untaken)
