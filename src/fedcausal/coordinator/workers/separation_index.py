"""Finds a graph's separated pairs by variable."""

from collections.abc import Sequence

import numpy as np

from fedcausal.api.graph_parts import SeparationRequest
from fedcausal.evidence.explanation.explainer import check_pair, check_variables
from fedcausal.protocol.graph_document import GraphDocument, Separation


class SeparationIndex:
    def __init__(self, graph: GraphDocument) -> None:
        self._graph = graph
        indices = self._indices = {name: index for index, name in enumerate(graph.variables)}
        x, y = [indices[item.x] for item in graph.separated], [indices[item.y] for item in graph.separated]
        # By pair: its index in `graph.separated`, or -1.
        self._positions = np.full((len(indices), len(indices)), -1, np.int32)
        self._positions[x, y] = self._positions[y, x] = np.arange(len(x))

    def find_page(self, request: SeparationRequest) -> tuple[int, Sequence[Separation]]:
        """Return the number of matching pairs, and those of the requested page."""
        separated, page = self._graph.separated, slice(request.offset, request.offset + request.limit)
        if not (names := [name for name in (request.x, request.y) if name]):
            return len(separated), separated[page]
        if len(names) == 2:
            check_pair(request.x, request.y, self._graph.variables)
        check_variables(names, self._graph.variables)
        positions = np.atleast_1d(self._positions[tuple(self._indices[name] for name in names)])
        matches = np.sort(positions[positions >= 0])
        return len(matches), [separated[position] for position in matches[page].tolist()]
