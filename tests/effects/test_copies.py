"""A site scales down the moments of a variable with copies. An effect is still in the variable's units."""

import numpy as np
import pytest

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.results import EffectQuestion
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites


def test_difference_by_a_variable_with_copies_is_not_scaled():
    generator, names = np.random.default_rng(0), ("drug", "drug_class", "drug_code")
    drug = (generator.random(200_000) < 0.1).astype(np.uint8)
    table = MemoryTable(
        dict.fromkeys(names, drug) | {"lab": generator.normal(2.0 * drug, 4).astype(np.float32)}
    )
    dictionary = build_dictionary(
        [Variable("lab", "continuous"), *(Variable(name, "binary", ("0", "1")) for name in names)]
    )
    sites = PooledSites(dictionary, {"site": table}, 1, thread_count=1)
    estimator = EffectEstimator(sites.build_roster()[0], sites)
    _, effect = estimator.estimate_effects(EffectQuestion("drug", "lab"))
    assert effect.combined.estimate == pytest.approx(2, abs=0.15)
