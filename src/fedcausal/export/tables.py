"""Adjacency matrices and edge tables."""

import csv
import io
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.pairs import SUPPORT_ATTRIBUTES, Pair, list_pairs, list_support_attributes
from fedcausal.protocol.graph_document import GraphDocument

_PCALG_CODES = {"circle": 1, "arrow": 2, "tail": 3}
_CAUSAL_LEARN_CODES = {"tail": -1, "arrow": 1, "circle": 2}
_TEST_COLUMNS = ("effect", "effect_lower", "effect_upper", "log_p", "record_count", "site_count")
EDGE_COLUMNS = (*Pair._fields, "weakest_given", *_TEST_COLUMNS, "test_count", "flags", *SUPPORT_ATTRIBUTES)


def build_pcalg_matrix(variables: Sequence[str], pairs: Iterable[Pair]) -> NDArray[np.int8]:
    """Return `amat.pag`: element [a, b] is the mark at b."""
    return _build_mark_matrix(variables, pairs, _PCALG_CODES).T


def build_causal_learn_matrix(variables: Sequence[str], pairs: Iterable[Pair]) -> NDArray[np.int8]:
    """Return `GeneralGraph.graph`: element [a, b] is the mark at a."""
    return _build_mark_matrix(variables, pairs, _CAUSAL_LEARN_CODES)


def _build_mark_matrix(
    variables: Sequence[str], pairs: Iterable[Pair], codes: dict[str, int]
) -> NDArray[np.int8]:
    indices = {name: index for index, name in enumerate(variables)}
    matrix = np.zeros((len(variables), len(variables)), np.int8)
    for pair in pairs:
        matrix[indices[pair.source], indices[pair.target]] = codes[pair.source_mark]
        matrix[indices[pair.target], indices[pair.source]] = codes[pair.target_mark]
    return matrix


def list_edge_rows(graph: GraphDocument) -> list[dict[str, Any]]:
    """Return one row for each pair that is not separated. The statistics are its weakest test's."""
    rows: list[dict[str, Any]] = [dict.fromkeys(EDGE_COLUMNS) | pair._asdict() for pair in list_pairs(graph)]
    for row, edge in zip(rows, graph.edges, strict=False):
        row.update(list_support_attributes(edge), test_count=edge.test_count, flags="|".join(edge.flags))
        if test := edge.weakest_test:
            row.update({column: getattr(test, column) for column in _TEST_COLUMNS})
            row["weakest_given"] = "|".join(test.key.given)
    return rows


def format_edge_table(graph: GraphDocument) -> str:
    """A population's graph has one more column, so that it cannot be taken for that of all records."""
    label = {"population": graph.population.format_title()} if graph.population else {}
    return format_csv(
        [[*EDGE_COLUMNS, *label], *([*row.values(), *label.values()] for row in list_edge_rows(graph))]
    )


def format_matrix(variables: Sequence[str], matrix: NDArray[np.int8]) -> str:
    rows = ([name, *row] for name, row in zip(variables, matrix.tolist(), strict=True))
    return format_csv([["", *variables], *rows])


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate, and to such text's escaped forms."""
    return f"'{text}" if text.lstrip("'").lstrip().startswith(("=", "+", "-", "@")) else text


def format_csv(rows: Iterable[Sequence[object]]) -> str:
    output = io.StringIO()
    # Quoting all text keeps a name with a semicolon in one cell where that is the list separator.
    writer = csv.writer(output, lineterminator="\n", quoting=csv.QUOTE_NONNUMERIC)
    writer.writerows(
        [escape_formula(cell) if isinstance(cell, str) else cell for cell in row] for row in rows
    )
    return output.getvalue()
