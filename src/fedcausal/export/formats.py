"""Export a graph document in a named format, and say what the format could not hold."""

from collections.abc import Mapping
from typing import NamedTuple, get_args

from fedcausal.export import markup, tables, text
from fedcausal.export.names import ExportFormat, UndeterminedAs
from fedcausal.graph.pairs import list_pairs
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument, encode_graph

_TWO_STATE_FORMATS = ("tetrad", "pcalg", "causal-learn", "dagitty")
_MATRIX_FORMATS = ("pcalg", "causal-learn")
_CSV_FORMATS = ("csv", *_MATRIX_FORMATS)


class Export(NamedTuple):
    text: str
    # What a reader of `text` would get wrong unless told. The caller must show these.
    caveats: tuple[str, ...]


def export_graph(
    graph: GraphDocument, export_format: ExportFormat, undetermined_as: UndeterminedAs = "edge"
) -> Export:
    for value, choices in ((export_format, ExportFormat), (undetermined_as, UndeterminedAs)):
        if value not in get_args(choices):
            raise InputError(f"{value!r} is not one of {', '.join(get_args(choices))}")
    caveats = []
    if export_format in _TWO_STATE_FORMATS or (export_format, undetermined_as) == ("dot", "absent"):
        caveats += _describe_undetermined(graph, export_format, undetermined_as)
    if export_format in _MATRIX_FORMATS and any(edge.support is not None for edge in graph.edges):
        caveats.append(f"{export_format} is a matrix of marks, without their support. The csv format has it.")
    if export_format in text.UNREADABLE_CHARACTERS:
        names = text.assign_names(graph.variables, export_format)
        caveats += _describe_renames(names, f"{export_format} cannot read it")
    if export_format in _CSV_FORMATS:
        escaped_names = {name: tables.escape_formula(name) for name in graph.variables}
        caveats += _describe_renames(escaped_names, "a spreadsheet would evaluate it or drop its apostrophe")
    return Export(_format_graph(graph, export_format, undetermined_as), tuple(caveats))


def _format_graph(graph: GraphDocument, export_format: ExportFormat, undetermined_as: UndeterminedAs) -> str:
    all_pairs, variables = list_pairs(graph), graph.variables
    pairs = [pair for pair in all_pairs if pair.status == "adjacent" or undetermined_as == "edge"]
    match export_format:
        case "json":
            return encode_graph(graph).decode()
        case "csv":
            return tables.format_edge_table(graph)
        case "tetrad":
            undetermined = [pair for pair in all_pairs if pair.status != "adjacent"]
            return text.format_tetrad(
                text.assign_names(variables, "tetrad"), pairs, undetermined, graph.edges
            )
        case "pcalg":
            return tables.format_matrix(variables, tables.build_pcalg_matrix(variables, pairs))
        case "causal-learn":
            return tables.format_matrix(variables, tables.build_causal_learn_matrix(variables, pairs))
        case "dagitty":
            names = text.assign_names(variables, "dagitty")
            return text.format_dagitty(names, pairs, graph.edges, graph.latent_variables or ())
        case "dot":
            return text.format_dot(
                text.assign_names(variables, "dot"),
                pairs,
                graph.edges,
                graph.format_title(f"fedcausal roster {graph.roster_version}"),
            )
        case "svg":
            return markup.format_svg(graph)
        case "graphml":
            return markup.format_graphml(graph)


def _describe_undetermined(graph: GraphDocument, export_format: str, undetermined_as: str) -> list[str]:
    unresolved_count = sum(edge.status == "unresolved" for edge in graph.edges)
    if not unresolved_count and not graph.never_observed:
        return []
    outcome = {
        "edge": "written as edges, because a missing edge would claim that they are separated",
        "absent": "left out, so a reader will take them for separated",
    }[undetermined_as]
    cause = f"{export_format} has no state between adjacent and separated: "
    return [
        f"{cause if export_format in _TWO_STATE_FORMATS else ''}{unresolved_count} unresolved and "
        f"{len(graph.never_observed)} never-observed pairs are {outcome}. The csv format lists them."
    ]


def _describe_renames(names: Mapping[str, str], reason: str) -> list[str]:
    return [f"{old!r} is written as {new!r}, because {reason}" for old, new in names.items() if old != new]
