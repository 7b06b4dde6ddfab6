import csv
import io
import itertools
import json
import shutil
import subprocess
from xml.etree import ElementTree

import networkx
import numpy as np
import pandas
import pytest
from causallearn.graph.GeneralGraph import GeneralGraph
from causallearn.graph.GraphNode import GraphNode
from causallearn.utils.TXT2GeneralGraph import txt2generalgraph

from fedcausal.export.formats import export_graph
from fedcausal.export.layout.drawing import NODE_HEIGHT, compute_layout
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import decode_graph
from testbed.graph_documents import (
    HOSTILE_NAMES,
    build_document,
    build_edge,
    build_every_mark_document,
    build_hostile_document,
    build_supported_document,
    build_undetermined_document,
)

SVG = "{http://www.w3.org/2000/svg}"
ALL_FORMATS = ["json", "csv", "tetrad", "pcalg", "causal-learn", "dagitty", "dot", "svg", "graphml"]


def list_marks(edges):
    """Map (a, b) to the mark at b."""
    return {
        ends: mark
        for source, target, source_mark, target_mark in edges
        for ends, mark in (((target, source), source_mark), ((source, target), target_mark))
    }


def list_document_marks(document):
    return list_marks((e.source, e.target, e.source_mark, e.target_mark) for e in document.edges)


def list_causal_learn_marks(graph):
    return list_marks(
        (e.node1.get_name(), e.node2.get_name(), e.endpoint1.name.lower(), e.endpoint2.name.lower())
        for e in graph.get_graph_edges()
    )


def read_matrix(text):
    return pandas.read_csv(io.StringIO(text), index_col=0)


def test_causal_learn_reads_its_matrix():
    document = build_every_mark_document()
    matrix = read_matrix(export_graph(document, "causal-learn").text)
    graph = GeneralGraph([GraphNode(name) for name in matrix.columns])
    graph.graph = matrix.to_numpy()
    assert list_causal_learn_marks(graph) == list_document_marks(document)


def test_causal_learn_reads_tetrad_text(tmp_path):
    document = build_every_mark_document()
    (tmp_path / "graph.txt").write_text(export_graph(document, "tetrad").text)
    assert list_causal_learn_marks(txt2generalgraph(tmp_path / "graph.txt")) == list_document_marks(document)


def test_pcalg_matrix_has_the_mark_at_the_column():
    document = build_every_mark_document()
    matrix = read_matrix(export_graph(document, "pcalg").text)
    marks = {
        ends: {1: "circle", 2: "arrow", 3: "tail"}[code] for ends, code in matrix.stack().items() if code
    }
    assert marks == list_document_marks(document)
    assert (matrix.loc["a", "b"], matrix.loc["b", "a"]) == (2, 3)


def test_dagitty_notation():
    lines = export_graph(build_every_mark_document(), "dagitty").text.replace('"', "").splitlines()
    assert lines[0] == "pag {" and "isolated" in lines
    expected = [
        "a -> b",
        "b <-> c",
        "c @-> d",
        "d @-@ e",
        "e --@ f",
        "f -- g",
        "g -> a",
        "e @-> b",
        "d --@ a",
    ]
    assert lines[-10:-1] == expected


@pytest.mark.parametrize("document", [build_every_mark_document(), build_hostile_document()])
def test_networkx_reads_graphml(document):
    graph = networkx.parse_graphml(export_graph(document, "graphml").text)
    assert tuple(graph.nodes) == document.variables
    edges = [(a, b, data["source_mark"], data["target_mark"]) for a, b, data in graph.edges(data=True)]
    assert list_marks(edges) == list_document_marks(document)
    assert graph.graph["roster_version"] == "r1"


@pytest.mark.skipif(shutil.which("dot") is None, reason="no Graphviz on PATH")
@pytest.mark.parametrize("document", [build_every_mark_document(), build_hostile_document()])
def test_graphviz_draws_the_names_and_marks(document):
    text = export_graph(document, "dot").text
    drawing = json.loads(subprocess.run(["dot", "-Tjson"], input=text.encode(), capture_output=True).stdout)
    names = [next(op["text"] for op in node["_ldraw_"] if "text" in op) for node in drawing["objects"]]
    marks = {"none": "tail", "normal": "arrow", "odot": "circle"}
    edges = [
        (names[e["tail"]], names[e["head"]], marks[e["arrowtail"]], marks[e["arrowhead"]])
        for e in drawing["edges"]
    ]
    assert tuple(names) == document.variables
    assert list_marks(edges) == list_document_marks(document)


def test_svg_keeps_names_as_text():
    root = ElementTree.fromstring(export_graph(build_hostile_document(), "svg").text)
    assert {group.find(f"{SVG}title").text for group in root.iter(f"{SVG}g")} == set(HOSTILE_NAMES)
    assert not list(root.iter(f"{SVG}img"))


@pytest.mark.parametrize("export_format", ["svg", "graphml"])
def test_xml_with_a_control_character_is_well_formed(export_format):
    text = export_graph(build_document([build_edge("a\x01", "-->", "b")]), export_format).text
    assert "a\\x01" in ElementTree.tostring(ElementTree.fromstring(text), encoding="unicode")


@pytest.mark.parametrize("export_format", ["csv", "pcalg", "causal-learn"])
def test_spreadsheet_cells_are_not_formulas(export_format):
    text, caveats = export_graph(build_hostile_document(), export_format)
    cells = {cell for row in csv.reader(io.StringIO(text)) for cell in row}
    assert "=1+1" not in cells and {"'=1+1", "a;b, c"} <= cells
    assert any("'=1+1" in caveat for caveat in caveats)


def test_tetrad_names_are_distinct_and_reported():
    text, caveats = export_graph(build_hostile_document(), "tetrad")
    names = text.splitlines()[1].split(";")
    assert len(set(names)) == len(HOSTILE_NAMES) and not any(" " in name for name in names)
    assert any("'a;b, c' is written as 'a_b__c_'" in caveat for caveat in caveats)


@pytest.mark.parametrize("export_format", ["tetrad", "pcalg", "causal-learn", "dagitty"])
@pytest.mark.parametrize("undetermined_as", ["edge", "absent"])
def test_two_state_formats_report_undetermined_pairs(export_format, undetermined_as):
    [caveat] = export_graph(build_undetermined_document(), export_format, undetermined_as).caveats
    assert "1 unresolved and 1 never-observed" in caveat
    assert export_graph(build_every_mark_document(), export_format, undetermined_as).caveats == ()


def test_undetermined_pairs_are_not_separated_by_default():
    document = build_undetermined_document()
    matrix = read_matrix(export_graph(document, "pcalg").text)
    assert (matrix.loc["b", "c"], matrix.loc["a", "d"], matrix.loc["a", "c"]) == (2, 1, 0)
    assert np.count_nonzero(read_matrix(export_graph(document, "pcalg", "absent").text)) == 2


def test_edge_table_has_the_status_of_each_pair():
    table = pandas.read_csv(io.StringIO(export_graph(build_undetermined_document(), "csv").text))
    assert list(table["status"]) == ["adjacent", "unresolved", "never_observed"]


def test_json_round_trips():
    document = build_hostile_document()
    assert decode_graph(export_graph(document, "json").text.encode()) == document


@pytest.mark.parametrize("export_format", ALL_FORMATS)
def test_graph_without_edges(export_format):
    text = export_graph(build_document([], extra_variables=["only"]), export_format).text
    assert ("source_mark" if export_format == "csv" else "only") in text


def test_unknown_format_lists_the_formats():
    with pytest.raises(InputError, match="'pdf' is not one of json, csv"):
        export_graph(build_every_mark_document(), "pdf")


def test_layout_with_hubs_has_no_overlapping_boxes():
    generator = np.random.default_rng(0)
    pairs = {(hub, other) for hub in range(3) for other in generator.choice(range(3, 120), 60)}
    pairs |= {(120, 121), *((index, index + 1) for index in range(3, 119, 2))}
    edges = [build_edge(f"variable_{a}", "-->", f"variable_{b}") for a, b in sorted(pairs)]
    document = build_document(edges, extra_variables=["isolated"])
    nodes = compute_layout(document)
    assert nodes == compute_layout(document)
    for a, b in itertools.combinations(nodes, 2):
        assert abs(a.x - b.x) >= (a.width + b.width) / 2 or abs(a.y - b.y) >= NODE_HEIGHT


def test_support_follows_the_ends_in_every_export():
    document = build_supported_document()
    first, second = csv.DictReader(io.StringIO(export_graph(document, "csv").text))
    assert [first[name] for name in ("source", "source_leaning", "source_support")] == ["b", "tail", "0.62"]
    assert [second[name] for name in ("support", "grade", "doubtful_given")] == ["0.25", "doubtful", "a"]
    for export_format in ("json", "tetrad", "dagitty", "dot", "svg", "graphml"):
        text = export_graph(document, export_format).text
        assert "doubtful" in text and ("0.62" in text or "62% --" in text), export_format
    for export_format in ("pcalg", "causal-learn"):
        assert "without their support" in export_graph(document, export_format).caveats[-1]


def test_east_asian_names_get_wider_nodes_and_shorter_labels():
    latin, short, long = compute_layout(
        build_document([], extra_variables=["abcd", "収縮期血", "収縮期血圧" * 9])
    )
    assert short.width > 1.3 * latin.width and "…" in long.label and len(long.label) < 20


def test_dot_reports_the_undetermined_pairs_that_it_leaves_out():
    assert export_graph(build_undetermined_document(), "dot").caveats == ()
    [caveat] = export_graph(build_undetermined_document(), "dot", "absent").caveats
    assert caveat.startswith("1 unresolved and 1 never-observed pairs are left out")
