from itertools import combinations

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, find_missing, load_table
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.new_edge import add_new_edge
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth


@pytest.fixture(scope="module")
def model():
    return generate_model(get_scenario("registry"), 5)


@pytest.fixture(scope="module")
def columns(model):
    site = max(model.sites, key=lambda site: len(site.nodes))
    return load_table(model.get_table(site.name, row_count=50_000)).columns


def test_registry_has_the_stated_shape(model, columns):
    truth = build_truth(model)
    variable_counts = [len(site.variables) for site in truth.sites]
    assert (len(truth.sites), sum(site.row_count for site in truth.sites)) == (40, 20_000_000)
    assert (min(variable_counts), max(variable_counts)) == (120, 300)
    direct_edges = [edge for edge in truth.edges if edge.source_mark == "tail"]
    other_edges = [edge for edge in direct_edges if edge.source not in ("age", "sex")]
    assert 2 * len(other_edges) / 300 == pytest.approx(8, abs=0.2)
    assert sum(edge.source == "age" for edge in direct_edges) > 200
    assert len(direct_edges) == sum(cause in truth.variables for cause, _ in truth.dag_edges)
    assert 0.85 < max(find_missing(column).mean() for column in columns.values()) < 0.98
    assert min(columns[name].mean() for name in columns if name.startswith("condition")) < 0.002
    assert len(np.unique(columns["diagnosis_code"])) == 200


def test_block_members_are_highly_correlated_and_share_bidirected_edges(model, columns):
    edges = build_truth(model).edges
    bidirected = {(edge.source, edge.target) for edge in edges if edge.source_mark == "arrow"}
    assert len(model.structure.blocks) == 8
    for block in model.structure.blocks:
        names = [model.node_names[node] for node in block]
        values = np.array([columns[name] for name in names])
        assert np.corrcoef(values[:, ~np.isnan(values[0])]).min() > 0.6
        assert set(combinations(names, 2)) <= bidirected


def test_derived_variable_is_a_function_of_its_declared_inputs(model, columns):
    truth = build_truth(model)
    assert len(model.dictionary.derivations) == 6
    for derivation in model.dictionary.derivations:
        edges = {edge for edge in truth.dag_edges if derivation.name in edge}
        assert edges == {(name, derivation.name) for name in derivation.inputs}
        values = np.array([columns[name] for name in (derivation.name, *derivation.inputs)])
        is_missing = np.isnan(values[1:]).any(axis=0)
        np.testing.assert_array_equal(np.isnan(values[0]), is_missing)
        complete = values[:, ~is_missing]
        assert np.unique(complete, axis=1).shape[1] == np.unique(complete[1:], axis=1).shape[1]


def test_subgroup_variable_exists_for_one_sex(model, columns):
    (subgroup,) = model.dictionary.subgroups
    assert (subgroup.name, subgroup.selector, subgroup.levels) == ("pregnancy", "sex", ("1",))
    np.testing.assert_array_equal(columns["pregnancy"] == MISSING_CODE, columns["sex"] == 0)
    assert ("sex", "pregnancy") in build_truth(model).dag_edges


def test_each_cohort_has_other_patients_from_the_same_distribution(model):
    ages = [model.get_table("site_01", index, 20_000).read_block(0, ["age"])[0] for index in range(3)]
    assert [len(age) for age in ages] == [20_000] * 3
    assert np.abs(np.corrcoef(ages) - np.eye(3)).max() < 0.03
    assert np.ptp(np.mean(ages, axis=1)) < 1


def test_new_edge_adds_its_weight_to_the_effect(model):
    changed, pair = add_new_edge(model, weight=0.4)
    assert set(build_truth(changed).dag_edges) - set(build_truth(model).dag_edges) == {pair}
    cause, before = model.get_table("site_01", 1, 20_000).read_block(0, pair)
    after = changed.get_table("site_01", 1, 20_000).read_block(0, pair)[1]
    assert np.corrcoef(cause, after - before)[0, 1] > 0.95
