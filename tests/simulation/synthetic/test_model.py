from itertools import combinations

import numpy as np
import pytest
from scipy import stats

from fedcausal.graph.separation import find_separations
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.study import list_sites
from fedcausal.ingest.table import find_missing, load_table
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.simulation.synthetic import study
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth, read_truth


def create_model(name, seed=5, **sizes):
    return generate_model(get_scenario(name, **sizes), seed)


def read_first_block(model, site_name, names):
    return [column.astype(np.float64) for column in model.get_table(site_name).read_block(0, names)]


def list_parents(truth, name):
    return [cause for cause, effect in truth.dag_edges if effect == name and cause in truth.variables]


def compute_partial_correlation(columns):
    precision = np.linalg.inv(np.corrcoef(columns))
    return -precision[0, 1] / np.sqrt(precision[0, 0] * precision[1, 1])


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name != "consortium"])
def test_written_study_reads_back_as_the_simulated_tables(tmp_path, name):
    model = create_model(name, site_count=3, variable_count=20, total_row_count=6000)
    study.write_study(tmp_path, model)
    dictionary, truth = read_dictionary(tmp_path / "variables.csv"), read_truth(tmp_path / "truth.json")
    assert (dictionary, truth) == (model.dictionary, build_truth(model))
    assert sum(site.row_count for site in truth.sites) == 6000
    assert list(list_sites(tmp_path)) == model.site_names
    for site_name, path in list_sites(tmp_path).items():
        expected = compute_content_digest(model.get_table(site_name))
        assert compute_content_digest(open_source(path, dictionary)) == expected


@pytest.mark.parametrize("process_count", [1, 2])
def test_large_site_is_written_in_parts(tmp_path, monkeypatch, process_count):
    monkeypatch.setattr(study, "_MIN_VALUE_COUNT_FOR_PROCESSES", 0)
    monkeypatch.setattr(study, "_PART_BLOCK_COUNT", 1)
    model = create_model("demo", site_count=1, variable_count=5, total_row_count=140_000)
    study.write_study(tmp_path, model, process_count=process_count)
    path = list_sites(tmp_path)["site_01"]
    assert len(list(path.iterdir())) == 3
    assert compute_content_digest(open_source(path, model.dictionary)) == compute_content_digest(
        model.get_table("site_01")
    )


@pytest.mark.parametrize("variable_count", [3, 4, 7])
def test_smallest_models_can_be_sampled(variable_count):
    for name in SCENARIOS:
        model = create_model(name, variable_count=variable_count, site_count=2, total_row_count=2)
        assert [load_table(model.get_table(site)).row_count for site in model.site_names] == [1, 1]


def test_values_depend_on_seed_site_and_block_but_not_on_the_other_columns_read():
    table = create_model("combined").get_table("site_01")
    whole = table.read_block(1, table.variable_names)
    again = create_model("combined").get_table("site_01")
    for name, column in list(zip(table.variable_names, whole, strict=True))[::4]:
        np.testing.assert_array_equal(again.read_block(1, [name])[0], column)
    ages = [table.read_block(block_index, ["age"])[0] for block_index in (0, 1)]
    ages += [create_model("combined").get_table("site_02").read_block(0, ["age"])[0]]
    ages += [create_model("combined", seed=6).get_table("site_01").read_block(0, ["age"])[0]]
    assert np.abs(np.corrcoef(ages) - np.eye(4)).max() < 0.02


def test_consortium_has_the_stated_shape():
    truth = build_truth(create_model("consortium"))
    row_counts = [site.row_count for site in truth.sites]
    variable_counts = [len(site.variables) for site in truth.sites]
    assert (len(row_counts), sum(row_counts)) == (40, 500_000_000)
    assert (min(row_counts), max(row_counts)) == pytest.approx((1e6, 50e6), rel=0.001)
    assert (min(variable_counts), max(variable_counts)) == (120, 300)
    assert sum(edge.source == "age" for edge in truth.edges) > 100


@pytest.mark.parametrize("seed", range(5))
def test_true_edges_are_the_inseparable_pairs(seed):
    """Two variables are adjacent in a MAG exactly when their observed ancestors do not separate them."""
    model = create_model("homogeneous", seed)
    structure, names = model.structure, model.node_names
    dag = np.zeros((len(names), len(names)), bool)
    for child, parents in enumerate(structure.parents):
        dag[parents, child] = True
    pairs = np.array(list(combinations(structure.observed, 2)), np.int16)
    given = np.full((len(pairs), len(names)), -1, np.int16)
    for row, pair in enumerate(pairs.tolist()):
        ancestors = sorted(structure.find_ancestors(pair) - {*pair, *structure.latents})
        given[row, : len(ancestors)] = ancestors
    separated = find_separations(
        dag, np.zeros(len(names), bool), pairs[:, 0].copy(), pairs[:, 1].copy(), given
    )
    edges = build_truth(model).edges
    assert {(edge.source, edge.target) for edge in edges} == {
        (names[x], names[y]) for x, y in pairs[~separated]
    }
    assert sum(edge.source_mark == "arrow" for edge in edges) == len(structure.latents)


def test_recorded_values_obey_the_local_markov_property():
    """Within strata of a node's only parent, its recorded values are independent of earlier variables."""
    model = create_model("skew", site_count=1, total_row_count=300_000)
    columns = load_table(model.get_table("site_01")).columns
    structure, names = model.structure, model.node_names
    scores = []
    for node in structure.observed:
        if len(structure.parents[node]) == 1 and structure.parents[node][0] in structure.observed:
            strata = np.unique(columns[names[structure.parents[node][0]]], return_inverse=True)[1]
            residuals = {
                other: columns[names[other]]
                - (np.bincount(strata, columns[names[other]]) / np.bincount(strata))[strata]
                for other in range(structure.observed.start, node + 1)
                if other not in structure.parents[node]
            }
            for other in residuals.keys() - {node}:
                products = residuals[node] * residuals[other]
                scores.append(products.sum() / np.sqrt((products**2).sum()))
    assert len(scores) > 100
    assert stats.kstest(scores, "norm").pvalue > 0.001
    assert np.abs(scores).max() < 4.5


def test_direct_effects_are_detectable():
    model = create_model("homogeneous", site_count=1)
    truth = build_truth(model)
    names = [variable.name for variable in model.dictionary.variables if variable.type != "categorical"]
    columns = dict(zip(names, read_first_block(model, "site_01", names), strict=True))
    correlations = []
    for edge in truth.edges:
        others = [name for name in list_parents(truth, edge.target) if name != edge.source]
        if {edge.source, edge.target, *others} <= set(names):
            family = [columns[name] for name in (edge.source, edge.target, *others)]
            correlations.append(abs(compute_partial_correlation(family)))
    assert len(correlations) > 60
    assert min(correlations) > 0.05


def test_heterogeneous_pairs_have_both_signs():
    model = create_model("sign_reversal")
    truth = build_truth(model)
    checked_count = 0
    for cause, effect in truth.heterogeneous_pairs:
        names = [cause, effect, *(name for name in list_parents(truth, effect) if name != cause)]
        sites = [site.name for site in truth.sites if set(names) <= set(site.variables)]
        if len(sites) == len(truth.sites) and not any(name.startswith("category") for name in names):
            signs = [compute_partial_correlation(read_first_block(model, site, names)) > 0 for site in sites]
            assert sum(signs) == len(sites) // 2
            checked_count += 1
    assert checked_count >= 3


def test_artefact_changes_a_correlation_at_its_site_alone():
    model = create_model("equipment_artefact")
    pairs = build_truth(model).site_specific_pairs
    assert len(pairs) == 5
    for pair in pairs:
        correlations = {
            s: np.corrcoef(read_first_block(model, s, [pair.x, pair.y]))[0, 1] for s in model.site_names
        }
        affected = correlations.pop(pair.site)
        assert affected - max(correlations.values()) > 0.05
        assert np.ptp(list(correlations.values())) < 0.03


def test_panels_leave_almost_no_complete_row_and_depend_on_other_variables():
    model = create_model("missing_panels", site_count=1)
    table = model.get_table("site_01")
    missing = np.array([find_missing(column) for column in table.read_block(0, table.variable_names)])
    assert (~missing.any(axis=0)).mean() < 0.01
    panel = model.panels[0]
    member, parent = read_first_block(
        model, "site_01", [model.node_names[n] for n in (panel.nodes[0], panel.parents[0])]
    )
    is_absent, is_known = np.isnan(member), ~np.isnan(parent) & (parent != 255)
    assert is_absent.mean() > 0.4
    assert abs(np.corrcoef(is_absent[is_known], parent[is_known])[0, 1]) > 0.1


def test_rarest_condition_has_one_case_in_a_thousand():
    model = create_model("rare_conditions", site_count=1)
    names = [variable.name for variable in model.dictionary.variables if variable.type == "binary"]
    assert min(column.mean() for column in read_first_block(model, "site_01", names)) == pytest.approx(
        0.001, rel=0.4
    )
