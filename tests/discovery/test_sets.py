import numpy as np

from fedcausal.discovery.sets import SiteCoverage
from fedcausal.graph.bitsets import pack_words


def test_holders_are_counted_beyond_one_word_of_sites_and_variables():
    generator = np.random.default_rng(0)
    site_variables, is_member = generator.random((150, 140)) < 0.8, generator.random((200, 140)) < 0.04
    x, y = generator.integers(140, size=(2, 200))
    counts = SiteCoverage(site_variables).count_holders(x, y, pack_words(is_member))
    is_member[np.arange(200), x] = is_member[np.arange(200), y] = True
    assert counts.tolist() == [site_variables[:, row].all(axis=1).sum() for row in is_member]
