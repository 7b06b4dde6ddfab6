"""Line-oriented graph formats: Tetrad, dagitty and Graphviz DOT."""

import re
from collections.abc import Mapping, Sequence

from fedcausal.graph.pairs import (
    Pair,
    describe_support,
    format_marks,
    list_support_attributes,
    orient_pair,
)
from fedcausal.protocol.graph_document import Edge

# These formats have no escape for these characters. In DOT, a backslash escapes a following quote or newline.
UNREADABLE_CHARACTERS = {"tetrad": r"[\s;,()]", "dagitty": r"[\\\x00-\x1f\x7f]", "dot": r'\\+(?=["\n]|\Z)'}
# dagitty's keywords, and the properties of every JavaScript object, which its tables of names inherit.
_DAGITTY_RESERVED_NAMES = (
    *("graph", "node", "constructor", "hasOwnProperty", "isPrototypeOf", "propertyIsEnumerable"),
    *("toLocaleString", "toString", "valueOf", "__proto__"),
    *("__defineGetter__", "__defineSetter__", "__lookupGetter__", "__lookupSetter__"),
)

_DAGITTY_EDGES = {
    "-->": "->",
    "<->": "<->",
    "o->": "@->",
    "o-o": "@-@",
    "--o": "--@",
    "---": "--",
}
_DOT_ARROWS = {"tail": "none", "arrow": "normal", "circle": "odot"}
_DOT_STYLES = {"adjacent": "solid", "unresolved": "dashed", "never_observed": "dotted"}


def assign_names(variables: Sequence[str], export_format: str) -> dict[str, str]:
    """Map each variable to a distinct name that the format's reader accepts."""
    names = {variable: re.sub(UNREADABLE_CHARACTERS[export_format], "_", variable) for variable in variables}
    reserved_names = set(_DAGITTY_RESERVED_NAMES if export_format == "dagitty" else ())
    used_names = reserved_names | {variable for variable, name in names.items() if variable == name}
    for variable, name in names.items():
        if name != variable or name in reserved_names:
            while name in used_names:
                name += "_"
            used_names.add(name)
            names[variable] = name
    return names


def format_tetrad(
    names: Mapping[str, str], pairs: Sequence[Pair], undetermined: Sequence[Pair], edges: Sequence[Edge]
) -> str:
    """Tetrad stops at the blank line after the edges, so the lists that follow are for people."""
    lines = ["Graph Nodes:", ";".join(names.values()), "", "Graph Edges:"]
    for number, pair in enumerate(pairs, start=1):
        marks = format_marks(pair.source_mark, pair.target_mark)
        lines.append(f"{number}. {names[pair.source]} {marks} {names[pair.target]}")
    if undetermined:
        lines += ["", "Undetermined pairs (neither adjacent nor separated):"]
        lines += [f"* {names[pair.source]} {names[pair.target]} {pair.status}" for pair in undetermined]
    if supported := [(orient_pair(edge), text) for edge in edges if (text := describe_support(edge))]:
        lines += ["", "Support:"]
        lines += [
            f"* {names[pair.source]} {names[pair.target]}: {' '.join(text.split())}"
            for pair, text in supported
        ]
    return "\n".join(lines) + "\n"


def format_dagitty(
    names: Mapping[str, str], pairs: Sequence[Pair], edges: Sequence[Edge], latent_variables: Sequence[str]
) -> str:
    support = _map_support_attributes(edges)
    lines = [_quote_text(name) + " [latent]" * (item in latent_variables) for item, name in names.items()]
    for pair in pairs:
        symbol = _DAGITTY_EDGES[format_marks(pair.source_mark, pair.target_mark)]
        values = ({} if pair.status == "adjacent" else {"status": pair.status}) | support.get(pair, {})
        items = [_format_attribute(key, value, "dagitty") for key, value in values.items()]
        attributes = f" [{','.join(items)}]" if items else ""
        lines.append(
            f"{_quote_text(names[pair.source])} {symbol} {_quote_text(names[pair.target])}{attributes}"
        )
    return "pag {\n" + "".join(f"{line}\n" for line in lines) + "}\n"


def format_dot(names: Mapping[str, str], pairs: Sequence[Pair], edges: Sequence[Edge], title: str) -> str:
    support = _map_support_attributes(edges)
    lines = [
        _format_attribute("comment", title, "dot"),
        "node [shape=box, style=rounded]",
    ]
    for variable, name in names.items():
        # Graphviz expands character entities and backslash escapes in a label.
        label = variable.replace("&", "&amp;").replace("\\", "\\\\")
        lines.append(f"{_quote_text(name)} [label={_quote_text(label)}]")
    for pair in pairs:
        attributes = "".join(f", {_format_attribute(*item, 'dot')}" for item in support.get(pair, {}).items())
        lines.append(
            f"{_quote_text(names[pair.source])} -> {_quote_text(names[pair.target])} [dir=both, "
            f"arrowtail={_DOT_ARROWS[pair.source_mark]}, arrowhead={_DOT_ARROWS[pair.target_mark]}, "
            f"style={_DOT_STYLES[pair.status]}, status={pair.status}{attributes}]"
        )
    return "digraph pag {\n" + "".join(f"  {line};\n" for line in lines) + "}\n"


def _map_support_attributes(edges: Sequence[Edge]) -> dict[Pair, dict[str, str]]:
    return {
        orient_pair(e): {key: str(value) for key, value in list_support_attributes(e).items()} for e in edges
    }


def _format_attribute(key: str, value: str, export_format: str) -> str:
    return f"{key}={_quote_text(re.sub(UNREADABLE_CHARACTERS[export_format], '_', value))}"


def _quote_text(name: str) -> str:
    return '"' + name.replace('"', '\\"') + '"'
