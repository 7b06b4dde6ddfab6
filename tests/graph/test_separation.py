import networkx as nx
import numpy as np

from fedcausal.graph.enumeration import GraphConstraints, enumerate_classes
from fedcausal.graph.separation import find_separations
from fedcausal.protocol.tester import create_batch
from testbed.search.cases import (
    create_complete_case,
    create_dictionary,
    create_names,
    create_oracle,
    pad_sets,
)


def test_oracle_agrees_with_networkx():
    rng = np.random.default_rng(0)
    verdicts = set()
    for seed in range(30):
        oracle = create_complete_case(seed, selection_count=seed % 2)
        graph = nx.from_numpy_array(oracle.dag.astype(int), create_using=nx.DiGraph)
        count = oracle.site_variables.shape[1]
        draws = [rng.permutation(count)[: rng.integers(2, 7)].tolist() for _ in range(30)]
        x, y, *_ = zip(*draws, strict=False)
        batch = create_batch(x, y, pad_sets([draw[2:] for draw in draws]))
        records = oracle.build_inputs(create_dictionary(create_names(count))).get_records(batch)
        is_selected = np.isin(np.arange(len(oracle.dag)), oracle.selection_nodes)
        expected = [
            nx.is_d_separator(graph, {a}, {b}, {*given, *oracle.selection_nodes}) for a, b, *given in draws
        ]
        assert (records["effect"] == 0).tolist() == expected
        assert find_separations(oracle.dag, is_selected, batch.x, batch.y, batch.z).tolist() == expected
        verdicts.update(expected)
    assert verdicts == {True, False}


def test_oracle_cannot_test_variables_that_no_site_holds_together():
    oracle, names = create_oracle("a>b b>c", sites="ab bc ac")
    records = oracle.build_inputs(create_dictionary(names)).get_records(
        create_batch([0, 0], [2, 2], pad_sets([(), (1,)]))
    )
    assert records["site_count"].tolist() == [1, 0]


def count_classes(node_count, max_class_count):
    unknown = np.zeros((node_count * (node_count - 1) // 2, 2 ** (node_count - 2)), bool)
    no_knowledge = np.zeros((node_count, node_count), bool)
    classes = enumerate_classes(
        GraphConstraints(unknown, unknown, no_knowledge, no_knowledge), max_class_count
    )
    return classes and len(classes.is_adjacent)


def test_enumeration_finds_the_known_numbers_of_equivalence_classes():
    assert [count_classes(node_count, 30_000) for node_count in (2, 3, 4, 5)] == [2, 11, 248, 24_259]


def test_enumeration_stops_beyond_its_limit():
    assert count_classes(4, 248) == 248
    assert count_classes(4, 247) is None
