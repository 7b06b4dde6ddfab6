"""The coordinator names the studies, so it can give two of them the same range of snapshot indices."""

import zlib

import pytest

from tests.site.lifecycle.test_populations import approve_populations, define_interval, release_population
from tests.site.lifecycle.test_studies import start_study
from tests.support.simulated_sites import get_spent_rho, release_offer

COLLIDING_NAMES = ("olbfmjqn", "fomlonrv")


def test_population_adds_to_the_export_of_a_study_with_the_same_index_range(site):
    assert len({zlib.crc32(name.encode()) for name in COLLIDING_NAMES}) == 1
    spent_rho, (first, second) = get_spent_rho(site), (start_study(site, name) for name in COLLIDING_NAMES)
    # Its first export was never charged, which leaves that index to the second study.
    first.refresh_export(1)
    for study in (first, second):
        release_offer(study)
    approve_populations(second, population := define_interval(0, 1))
    release_population(second, population)
    assert get_spent_rho(site) == pytest.approx(spent_rho + 3 * 0.03, rel=2e-3)
