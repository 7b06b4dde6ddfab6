"""XML formats: SVG and GraphML."""

import math
import re
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from fedcausal.export.layout.bends import compute_bends
from fedcausal.export.layout.drawing import FONT_SIZE, NODE_HEIGHT, Node, compute_layout
from fedcausal.export.tables import list_edge_rows
from fedcausal.graph.pairs import describe_support, format_edge, orient_pair
from fedcausal.protocol.graph_document import GraphDocument

_EDGE_COLOURS = {"adjacent": "#475569", "unresolved": "#b45309"}
_MIN_OPACITY = 0.3
_PADDING = 20
_CAPTION_WIDTH = 820
_GRAPHML_TYPES = {str: "string", int: "long", float: "double"}
# XML 1.0 cannot represent these characters, even as references.
_INVALID_XML_CHARACTERS = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def format_svg(graph: GraphDocument) -> str:
    nodes = {node.name: node for node in compute_layout(graph)}
    width = max([_CAPTION_WIDTH, *(node.x + node.width / 2 for node in nodes.values())]) + 2 * _PADDING
    bottom = max((node.y for node in nodes.values()), default=0) + NODE_HEIGHT + _PADDING
    height = bottom + (4 if graph.population else 3) * _PADDING
    root = Element("svg", xmlns="http://www.w3.org/2000/svg")
    _set_attributes(root, viewBox=f"{-_PADDING} {-_PADDING} {width:.0f} {height:.0f}", width=round(width))
    _set_attributes(root, font_family="system-ui, sans-serif", font_size=FONT_SIZE, style="max-width:100%")
    _add_element(root, "rect", x=-_PADDING, y=-_PADDING, width=width, height=height, fill="white")
    _add_markers(SubElement(root, "defs"))
    pairs = [orient_pair(edge) for edge in graph.edges]
    for edge, pair, bend in zip(graph.edges, pairs, compute_bends(list(nodes.values()), pairs), strict=True):
        curve = _format_curve(nodes[pair.source], nodes[pair.target], bend)
        line = _add_element(root, "path", d=curve, fill="none", stroke=_EDGE_COLOURS[pair.status])
        for attribute, mark in (("marker-start", pair.source_mark), ("marker-end", pair.target_mark)):
            if mark != "tail":
                line.set(attribute, f"url(#{pair.status}-{mark})")
        if pair.status == "unresolved":
            line.set("stroke-dasharray", "5 4")
        if edge.support is not None:
            line.set("opacity", f"{_MIN_OPACITY + (1 - _MIN_OPACITY) * edge.support:.2f}")
        details = ", ".join(filter(None, (pair.status, describe_support(edge))))
        SubElement(line, "title").text = f"{format_edge(pair)} ({details})"
    for node in nodes.values():
        _add_node(root, node)
    _add_element(root, "text", x=0, y=bottom, fill="#64748b", font_size=11).text = (
        f"Roster {graph.roster_version}. Dashed: unresolved. Faint: low support. "
        f"Not drawn: {len(graph.never_observed)} pairs that have no test with enough power."
    )
    _add_element(root, "text", x=0, y=bottom + 16, fill="#64748b", font_size=11).text = (
        "At each end, arrowhead: not a cause of the other end. No mark: a cause of it, or of selection. "
        "Circle: undetermined."
    )
    if graph.population:
        caption = _add_element(root, "text", x=0, y=bottom + 32, fill="#64748b", font_size=11)
        caption.text = f"Population {graph.population.format_title()}"
    return _serialize_xml(root)


def format_graphml(graph: GraphDocument) -> str:
    """An edge's direction only names its two ends; the marks are in its attributes."""
    rows = [{key: value for key, value in row.items() if value is not None} for row in list_edge_rows(graph)]
    root = Element("graphml", xmlns="http://graphml.graphdrawing.org/xmlns")
    keys = {
        ("edge", key): _GRAPHML_TYPES[type(value)] for row in rows for key, value in list(row.items())[2:]
    }
    attributes = {"roster_version": graph.roster_version}
    attributes |= {"population": graph.population.format_title()} if graph.population else {}
    for (scope, key), type_name in ({("graph", key): "string" for key in attributes} | keys).items():
        SubElement(root, "key", {"id": key, "for": scope, "attr.name": key, "attr.type": type_name})
    body = SubElement(root, "graph", edgedefault="directed")
    for key, value in attributes.items():
        SubElement(body, "data", key=key).text = value
    for variable in graph.variables:
        SubElement(body, "node", id=variable)
    for row in rows:
        edge = SubElement(body, "edge", source=row.pop("source"), target=row.pop("target"))
        for key, value in row.items():
            SubElement(edge, "data", key=key).text = str(value)
    return '<?xml version="1.0" encoding="UTF-8"?>\n' + _serialize_xml(root)


def _add_markers(definitions: Element) -> None:
    for status, colour in _EDGE_COLOURS.items():
        geometry = {"markerWidth": 10, "markerHeight": 10, "refX": 10, "refY": 5}
        arrow, circle = (
            _add_element(
                definitions, "marker", id=f"{status}-{mark}", orient="auto-start-reverse", **geometry
            )
            for mark in ("arrow", "circle")
        )
        _add_element(arrow, "path", d="M0 1L10 5L0 9z", fill=colour)
        _add_element(circle, "circle", cx=6, cy=5, r=3.4, fill="white", stroke=colour)


def _add_node(root: Element, node: Node) -> None:
    group = SubElement(root, "g")
    SubElement(group, "title").text = node.name
    corner = {"x": node.x - node.width / 2, "y": node.y - NODE_HEIGHT / 2}
    size = {"width": node.width, "height": NODE_HEIGHT}
    _add_element(group, "rect", **corner, **size, rx=6, fill="#eef2ff", stroke="#a5b4fc")
    text = _add_element(
        group, "text", x=node.x, y=node.y + FONT_SIZE / 3, text_anchor="middle", fill="#0f172a"
    )
    text.text = node.label


def _format_curve(source: Node, target: Node, bend: float) -> str:
    dx, dy = target.x - source.x, target.y - source.y
    scale = bend / math.hypot(dx, dy)
    x, y = source.x + dx / 2 - scale * dy, source.y + dy / 2 + scale * dx
    (x1, y1), (x2, y2) = _find_boundary_point(source, x, y), _find_boundary_point(target, x, y)
    control = f"Q{x:.1f} {y:.1f} " if bend else "L"
    return f"M{x1:.1f} {y1:.1f}{control}{x2:.1f} {y2:.1f}"


def _find_boundary_point(node: Node, x: float, y: float) -> tuple[float, float]:
    """Return where the line from the centre of `node` to (x, y) leaves the box of `node`."""
    dx, dy = x - node.x, y - node.y
    scale = 1 / max(math.fabs(dx) / (node.width / 2 + 1), math.fabs(dy) / (NODE_HEIGHT / 2 + 1))
    return node.x + scale * dx, node.y + scale * dy


def _add_element(parent: Element, tag: str, **attributes: object) -> Element:
    element = SubElement(parent, tag)
    _set_attributes(element, **attributes)
    return element


def _set_attributes(element: Element, **attributes: object) -> None:
    for name, value in attributes.items():
        element.set(name.replace("_", "-"), f"{value:.1f}" if isinstance(value, float) else str(value))


def _serialize_xml(root: Element) -> str:
    indent(root)
    text = tostring(root, encoding="unicode")
    return _INVALID_XML_CHARACTERS.sub(lambda match: ascii(match[0])[1:-1], text) + "\n"
