"""Every variable keeps a distinct name that the format's reader accepts, and a change is reported."""

import csv
import io
import json
import shutil
import subprocess

import pytest

from fedcausal.export.formats import export_graph
from testbed.graph_documents import build_document, build_edge


@pytest.mark.parametrize(
    "name", ["node", "graph", "constructor", "toString", "valueOf", "hasOwnProperty", "__proto__"]
)
def test_dagitty_reserved_name_is_changed(name):
    text, caveats = export_graph(build_document([build_edge(name, "-->", f"{name}_")]), "dagitty")
    assert f'"{name}__" -> "{name}_"' in text and f'"{name}"' not in text
    assert caveats == (f"'{name}' is written as '{name}__', because dagitty cannot read it",)


@pytest.mark.skipif(shutil.which("dot") is None, reason="no Graphviz on PATH")
@pytest.mark.parametrize(
    ("name", "expected"), [("a\\b", "a\\b"), ("a\\\\N", "a\\\\N"), ("a\\", "a_"), ('a\\"b', 'a_"b')]
)
def test_graphviz_reads_a_name_with_backslashes(name, expected):
    text, caveats = export_graph(build_document([build_edge(name, "-->", "z")]), "dot")
    drawing = json.loads(subprocess.run(["dot", "-Tjson"], input=text.encode(), capture_output=True).stdout)
    assert [node["name"] for node in drawing["objects"]] == [expected, "z"]
    assert [op["text"] for op in drawing["objects"][0]["_ldraw_"] if "text" in op] == [name]
    assert len(caveats) == (name != expected)


@pytest.mark.parametrize("export_format", ["csv", "pcalg", "causal-learn"])
def test_escaped_formula_differs_from_every_other_name(export_format):
    edges = [build_edge("=sum", "-->", "'=sum"), build_edge("''=sum", "-->", "'plain")]
    text, caveats = export_graph(build_document(edges), export_format)
    cells = {cell for row in csv.reader(io.StringIO(text)) for cell in row}
    assert {"'=sum", "''=sum", "'''=sum", "'plain"} <= cells and len(caveats) == 3
