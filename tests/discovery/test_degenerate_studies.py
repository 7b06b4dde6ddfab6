"""A plan that cannot be derived would stop every search, so any valid study must give one, and a graph."""

import numpy as np
import pytest

from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.verification.citations import check_citations
from fedcausal.protocol.dictionary import Derivation, Subgroup, Tier, Variable, build_dictionary
from fedcausal.protocol.graph_document import decode_graph, encode_graph
from fedcausal.protocol.settings import Knowledge, SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.moment_studies import build_table, declare_discrete

# Each maps a standard normal score to a column. A discrete one has this many levels.
TRANSFORMS = {
    "normal": (0, lambda score: score),
    "skewed": (0, lambda score: np.exp(2 * score)),
    "mostly_zero": (0, lambda score: np.maximum(score - 1.8, 0)),
    "flat": (0, lambda score: score.argsort().argsort() / len(score)),
    "constant": (0, lambda score: 0 * score),
    "binary": (2, lambda score: score > 0),
    "rare": (2, lambda score: score > 2.8),
    "nearly_all": (2, lambda score: score > -2.5),
    "ordinal": (5, lambda score: np.digitize(score, [-1, 0, 1, 3.5])),
    "categorical": (30, lambda score: (7 * np.digitize(score, np.linspace(-2, 2, 9))) % 30),
}


def create_sites(rng):
    count = int(rng.integers(2, 11))
    names, kinds = [f"v{index}" for index in range(count)], rng.choice(list(TRANSFORMS), count).tolist()
    # Some effects are so strong that a variable is a copy of its cause.
    weights = np.triu(rng.choice([0, 0.5, -1, 50], (count, count), p=[0.6, 0.2, 0.12, 0.08]), 1)
    variables = [
        declare_discrete(name, size, "binary" if size == 2 else kind)
        if size
        else Variable(name, "continuous")
        for name, kind in zip(names, kinds, strict=True)
        for size in [TRANSFORMS[kind][0]]
    ]
    derivations = [Derivation(names[-1], tuple(names[:2]))] * (count > 2 and rng.random() < 0.3)
    subgroups = [Subgroup(names[1], names[0], ("1",))] * (TRANSFORMS[kinds[0]][0] == 2)
    dictionary = build_dictionary(variables, derivations, subgroups, [Tier(names[0], 0), Tier(names[-1], 1)])
    tables = {}
    for site, row_count in enumerate([30_000, *rng.choice([40, 600, 20_000], rng.integers(4))]):
        scores, columns = rng.normal(size=(count, row_count)), {}
        for index, (name, kind) in enumerate(zip(names, kinds, strict=True)):
            scores[index] += weights[:, index] @ scores
            scores[index] /= scores[index].std()
            values = TRANSFORMS[kind][1](scores[index]).astype(float)
            is_missing = scores[rng.integers(index + 1)] > rng.choice([9, 9, 0.5, -2, -9])
            if not site or rng.random() < 0.8 or not columns:
                columns[name] = np.where(is_missing, 255 if TRANSFORMS[kind][0] else np.nan, values)
        tables[f"site_{site}"] = build_table(columns, dictionary)
    return PooledSites(dictionary, tables, rng.choice([None, 1]), thread_count=1)


def draw_settings(rng, names):
    variables = tuple(rng.choice(names, rng.integers(2, len(names) + 1), replace=False).tolist())
    return SearchSettings(
        algorithm=str(rng.choice(["fci", "pc", "iod"][: 2 + (len(variables) < 5)])),
        variables=variables,
        max_depth=[None, 0, 1][rng.integers(3)],
        thresholds=Thresholds(float(rng.choice([1e-9, 0.9])), float(rng.choice([0, 0.2]))),
        knowledge=Knowledge(tiers=((names[-2],), (names[1],)) if len(names) > 4 else ()),
    )


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("seed", range(40))
def test_degenerate_study_gives_a_plan_and_a_graph_that_agrees_with_its_tests(seed):
    rng = np.random.default_rng(seed)
    sites = create_sites(rng)
    result = run_reference(sites)

    for graph in (
        result.graph,
        build_graph(result.inspector, (), draw_settings(rng, sites.dictionary.names)),
    ):
        check = check_citations(graph, result.inspector, Concealment())
        assert check.outcome == "passed", check
        assert decode_graph(encode_graph(graph)) == graph
