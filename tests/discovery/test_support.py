"""What the replicates decide: the support of edges and marks, leanings and grades."""

from dataclasses import replace

import numpy as np
import pytest

from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.settings import Knowledge
from testbed.search.cases import create_oracle, format_edges, run_search
from testbed.search.gaussian import create_gaussian_tester, create_weights

# The standard error of the testers, whose margin is 0.01.
ERROR = 0.0025


def search_pair(z_score, noise_share=0.0, **settings):
    def set_noise_share(batch, records):
        records["noise_share"] = noise_share

    tester = create_gaussian_tester(create_weights("ab", {"ab": z_score * ERROR}))
    return run_search(replace(tester, edit_records=set_noise_share), list("ab"), **settings)


def search_collider(effect):
    return run_search(
        create_gaussian_tester(create_weights("abc", {"ab": effect, "cb": effect})), list("abc")
    )


def test_precise_edge_and_mark_have_full_support():
    edge = run_search(*create_oracle("a>b c>b")).edges[0]

    assert (edge.status, edge.support, edge.undecided_share, edge.grade) == ("adjacent", 1, 0, None)
    assert (edge.target_mark, edge.target_leaning, edge.target_support) == ("arrow", "arrow", 1)
    assert (edge.source_mark, edge.source_leaning, edge.source_support) == ("circle", None, None)


def test_mark_with_too_little_support_is_a_circle_with_a_leaning():
    edges = [search_collider(effect).edges[0] for effect in np.linspace(0.08, 0.16, 17)]

    assert {(edge.target_mark, edge.target_leaning) for edge in edges} >= {
        ("circle", "arrow"),
        ("arrow", "arrow"),
    }
    for edge in edges:
        assert edge.target_mark == "circle" or edge.target_support >= MIN_SUPPORT
        assert (edge.target_reason is None) == (edge.target_mark == "circle")


def test_mark_from_knowledge_needs_no_replicate():
    (edge,) = search_pair(4, knowledge=Knowledge(tiers=(("a",), ("b",)))).edges

    assert (edge.target_mark, edge.target_support) == ("arrow", 1)


def test_support_grows_with_the_effect_and_counts_half_of_the_undecided_replicates():
    edges = [search_pair(z_score).edges[0] for z_score in (3.6, 5.1, 5.5, 10)]

    assert [edge.status for edge in edges] == ["unresolved", "unresolved", "adjacent", "adjacent"]
    assert [edge.doubtful_test is None for edge in edges] == [edge.grade is None for edge in edges]
    assert [edge.grade for edge in edges] == ["possible", "possible", None, None]
    assert 0 < edges[0].support < edges[1].support < edges[2].support < edges[3].support == 1
    assert all(edge.undecided_share / 2 <= edge.support <= 1 - edge.undecided_share / 2 for edge in edges)
    assert edges[1].status_reason == "too many replicates find no dependence"
    assert edges[1].support < MIN_SUPPORT <= edges[2].support


def test_edge_that_only_overlap_leaves_unresolved_is_probable():
    edges = run_search(*create_oracle("a>b b>c", sites="ab bc")).edges

    assert {(edge.status, edge.grade) for edge in edges} == {("unresolved", "probable")}


@pytest.mark.parametrize(
    ("z_score", "noise_share", "is_borderline"), [(0, 1, False), (3.3, 0, False), (3.3, 1, True)]
)
def test_separation_that_another_draw_of_the_noise_could_reverse_is_borderline(
    z_score, noise_share, is_borderline
):
    (separation,) = search_pair(z_score, noise_share).separated

    assert separation.borderline == is_borderline


@pytest.mark.parametrize(("noise_share", "expected"), [(0.1, "a o-o b"), (1, "a o?o b")])
def test_edge_that_another_draw_of_the_noise_could_separate_is_unresolved(noise_share, expected):
    assert format_edges(search_pair(5.5, noise_share).edges) == {expected}
