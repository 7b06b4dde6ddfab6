"""Sites whose files are too small, uninformative or invalid."""

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.queries import COUNT_QUERY_ID
from tests.support.system_studies import create_study, list_charges, read_graph, run_fedcausal


@pytest.fixture
def study(tmp_path):
    return create_study(tmp_path / "study", variable_count=20, row_count=300_000)


def list_site_files(study):
    return sorted((study / "sites").iterdir())


def list_marks(graph):
    return [(edge.source, edge.target, edge.source_mark, edge.target_mark) for edge in graph.edges]


def run_study(study, *options, exit_code=0):
    output_directory = study.parent / "output"
    return run_fedcausal("run", study, "-o", output_directory, "--seed", 1, *options, exit_code=exit_code)


def test_site_with_too_few_records_is_named_and_releases_nothing(study, tmp_path):
    run_fedcausal("reference", study, "-o", tmp_path / "expected", "--seed", 1)
    pq.write_table(
        pq.read_table(list_site_files(study)[0]).slice(0, 9), study / "sites" / "St Anne's.parquet"
    )
    result = run_study(study, "--cluster-directory", tmp_path / "cluster")
    graph, expected = read_graph(tmp_path / "output"), read_graph(tmp_path / "expected")
    assert [(site.name, site.reason) for site in graph.excluded_sites] == [("St Anne's", "too_few_records")]
    assert "St Anne's" in result.stdout
    assert (graph.roster_version, graph.edges) == (expected.roster_version, expected.edges)
    # The charges are for two noisy counts that stay at the site, and for the threshold that refused it.
    query_ids = [query_id for _, query_id in list_charges(tmp_path / "cluster" / "sites" / "St Anne's")]
    assert query_ids == ["size 0", "schedule 1", COUNT_QUERY_ID]


def test_study_with_only_small_sites_is_refused(study):
    for path in list_site_files(study):
        pq.write_table(pq.read_table(path).slice(0, 9), path)
    assert "too few records" in run_study(study, exit_code=2).stderr


def test_null_and_constant_columns_add_no_edge(study, tmp_path):
    run_fedcausal("reference", study, "-o", tmp_path / "expected")
    with (study / "variables.csv").open("a") as file:
        file.write("empty,continuous,,,\nfixed,continuous,,,\nflag,binary,,,\n")
    for path in list_site_files(study):
        table = pq.read_table(path)
        table = table.append_column("empty", pa.nulls(len(table)))
        table = table.append_column("fixed", pa.repeat(3.5, len(table)))
        pq.write_table(table.append_column("flag", pa.repeat(True, len(table))), path)
    # Other columns give other snapshot ids and so other noise: only noise-free marks are comparable.
    run_fedcausal("reference", study, "-o", tmp_path / "exact")
    assert list_marks(read_graph(tmp_path / "exact")) == list_marks(read_graph(tmp_path / "expected"))
    run_study(study)
    graph = read_graph(tmp_path / "output")
    assert graph.edges
    for name in ("empty", "fixed", "flag"):
        assert not any(name in (edge.source, edge.target) for edge in graph.edges)
        assert any(name in note for note in graph.notes)


def test_csv_gives_the_graph_of_parquet(study, tmp_path):
    run_fedcausal("reference", study, "-o", tmp_path / "expected", "--seed", 1)
    for path in list_site_files(study):
        pyarrow.csv.write_csv(pq.read_table(path), path.with_suffix(".csv"))
        path.unlink()
    run_study(study)
    assert read_graph(tmp_path / "output") == read_graph(tmp_path / "expected")


@pytest.mark.parametrize(
    ("variable_types", "cause"), [(("continuous",), "number"), (("ordinal", "categorical"), "level")]
)
def test_invalid_column_is_named_with_its_cause(study, tmp_path, variable_types, cause):
    path = list_site_files(study)[0]
    table, dictionary = pq.read_table(path), read_dictionary(study / "variables.csv")
    name = next(name for name in table.column_names if dictionary.get_variable(name).type in variable_types)
    pq.write_table(table.drop_columns(name).append_column(name, pa.repeat("see notes", len(table))), path)
    message = run_study(study, exit_code=2).stderr.partition("Error: ")[2]
    for expected in (f"site {path.stem}", repr(name), cause):
        assert expected in message
    assert not (tmp_path / "output" / "graph.json").exists()
