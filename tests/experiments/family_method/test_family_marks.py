from experiments.family_method.measure_marks import search_with_families

from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.reference import PooledSites
from testbed.accuracy_harness import Case, build_study
from testbed.search.cases import format_edges


def test_family_skeleton_gets_a_collider_and_the_tail_that_follows_from_it():
    def generate_columns(rng, row_count, site_index):
        a, b, c_noise, d_noise = rng.normal(size=(4, row_count))
        c = 0.6 * a + 0.5 * b + c_noise
        return {"a": a, "b": b, "c": c, "d": 0.5 * c + d_noise > 1}

    dictionary, tables = build_study(Case(generate_columns, "a>c b>c c>d"), (60_000,) * 3, seed=1)

    graph = search_with_families(PooledSites(dictionary, tables, 1, thread_count=1), SearchSettings())

    assert format_edges(graph.edges) == {"a o-> c", "b o-> c", "c --> d"}
