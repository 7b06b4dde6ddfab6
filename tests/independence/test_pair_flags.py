"""The flags of a separated pair."""

import numpy as np
import pytest

from fedcausal.protocol.settings import Knowledge
from testbed.moment_studies import Study


def sample_chain(rng, slope, artefact_size=0.0):
    """x causes m, which causes y. x and y share a measurement error of `artefact_size`."""
    x, m_noise, y_noise, error = rng.normal(size=(4, 40_000))
    m = slope * x + m_noise
    return {"m": m, "x": x + artefact_size * error, "y": slope * m + y_noise + artefact_size * error}


def find_separation(study, **settings):
    return next(
        (item for item in study.search_graph(**settings).separated if (item.x, item.y) == ("x", "y")), None
    )


def is_unresolved_for_one_site(study):
    [edge] = [item for item in study.search_graph().edges if (item.source, item.target) == ("x", "y")]
    return edge.status == "unresolved" and "only one shows a dependence" in edge.status_reason


def test_path_that_is_strong_at_one_site_is_not_site_specific():
    rng = np.random.default_rng(1)
    study = Study([sample_chain(rng, slope) for slope in (0.5, 0.02, 0.02, 0.02)])

    assert "site_specific" in study.summarize_test("x", "y").flags
    assert not find_separation(study).site_specific


def test_artefact_that_no_set_removes_is_unresolved():
    rng = np.random.default_rng(2)
    assert is_unresolved_for_one_site(Study([sample_chain(rng, 0.5, size) for size in (0.6, 0, 0, 0)]))


def test_set_that_the_site_lacks_does_not_clear_its_artefact():
    rng = np.random.default_rng(3)
    sites = [sample_chain(rng, 0.0, size) for size in (0.6, 0, 0, 0)]
    del sites[0]["m"]

    assert is_unresolved_for_one_site(Study(sites))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a chain through c fits the same data with fewer edges"
)
def test_separation_by_a_cancelling_set_is_borderline_or_withheld():
    """x and y are uncorrelated given their common child c."""
    x, y_noise, c_noise = np.random.default_rng(4).normal(size=(3, 100_000))
    y = 0.75 * x + y_noise
    separation = find_separation(Study([{"c": 0.75 * x + y + c_noise, "x": x, "y": y}]))

    assert separation is None or separation.borderline


@pytest.mark.parametrize("noise_seed", [0, None])
def test_only_a_weak_edge_is_borderline_and_only_under_noise(noise_seed):
    x, c_noise, w_noise = np.random.default_rng(4).normal(size=(3, 100_000))
    weak_flags = set()
    for slope in (0.016, 0.019, 0.022, 0.025):
        study = Study([{"c": 0.75 * x + c_noise, "w": slope * x + w_noise, "x": x}], noise_seed=noise_seed)
        flags = {(edge.source, edge.target): edge.flags for edge in study.search_graph().edges}
        weak_flags.update(flags.get(("w", "x"), ()))
        assert flags["c", "x"] == ()

    assert ("borderline" in weak_flags) == (noise_seed is not None)


def test_separation_has_the_bound_of_its_test():
    study = Study([sample_chain(np.random.default_rng(6), 0.5)])
    expected = study.summarize_test("x", "y", "m").effect_upper
    # With these tiers, m cannot be a common effect that cancels an edge.
    knowledge = Knowledge(tiers=(("x", "m"), ("y",)))
    # The bound is relative to the deviation that m leaves in y, and has a factor for a wrong set.
    assert find_separation(study, knowledge=knowledge).effect_upper == pytest.approx(
        1.5 * 1.25**0.5 * expected, rel=0.01
    )
    assert find_separation(study).effect_upper >= 1.49999 * expected


def test_separation_by_a_parent_is_not_borderline():
    separation = find_separation(Study([sample_chain(np.random.default_rng(5), 0.5)]))
    assert separation and not separation.borderline
