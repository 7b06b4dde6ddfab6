"""The compiled kernel against its specification, on mixed, incomplete data from sites that differ."""

import hashlib
import itertools

import numpy as np
import pytest

from fedcausal.independence import parameters
from fedcausal.independence.family import parameters as family_parameters
from fedcausal.independence.moment.moments import count_slots
from fedcausal.independence.moment.replication import measure_replication
from fedcausal.independence.moment.statistic import combine_strata, estimate_stratum
from fedcausal.independence.records import FORMAT_1_DTYPE, REPLICATION_DTYPE
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.protocol.tester import create_batch
from testbed.moment_studies import Study
from testbed.search.cases import pad_sets
from tests.independence.test_statistics import DECLARED, sample_mixed

SITE_INDICES = [0, 1, 1, 2, 3, 4]
PARAMETER_DIGESTS = {
    2: "6f61d12b235d867d",
    3: "3bea8b169cb0d1fd",
    4: "f66c73239cb83841",
    5: "ca87cc32af37e190",
    6: "979731412dcee69f",
    7: "3cdbd77d9def3788",
    8: "a7ea015db8376987",
    9: "6bf4c70ec360341e",
    10: "5390b8519c4f5aec",
    11: "d3eace693a340cf5",
    12: "41fc225e0269c13b",
}


def sample_cohort(rng, row_count, index):
    columns = sample_mixed(rng, row_count, 0.3 + 0.1 * index)
    x, y, z = (columns[name] for name in "xyz")
    noises = rng.normal(size=(4, row_count))
    columns["copy"] = z + 0.03 * noises[0]
    columns["curved"] = 0.4 * x**2 + 0.3 * (-1) ** index * y + noises[1]
    columns["reversed"] = 0.3 * (-1) ** index * z**2 + rng.normal(size=row_count)
    # An artefact of one site.
    columns["device"] = 0.5 * y * (index == 3) + noises[2]
    columns["x"] = np.where(z + noises[3] > 0.8 * index - 1, np.nan, x) if index < 4 else x
    columns["y"] = np.where(rng.random(row_count) < 0.3 * (index % 3), np.nan, y)
    return {name: values for name, values in columns.items() if (name, index) != ("stage", 2)}


@pytest.mark.parametrize("noise_seed", [None, 0], ids=["exact", "noisy"])
def test_records_are_those_of_the_specification(noise_seed):
    rng = np.random.default_rng(1)
    row_counts = (120_000, 40_000, 6_000, 60_000, 30_000, 20_000)
    cohorts = [sample_cohort(rng, row_count, index) for index, row_count in enumerate(row_counts)]
    study = Study(cohorts, DECLARED, noise_seed, SITE_INDICES)
    variables, slot_counts = range(len(study.dictionary.names)), count_slots(study.dictionary)
    keys = [
        (x, y, sorted(rng.permutation([z for z in variables if z not in (x, y)])[:size]))
        for x, y in itertools.combinations(variables, 2)
        for size in (0, 1, 1, 2, 3, 4, 7)
    ]
    sites = [stratum.site_index for stratum in study.engine.strata]
    estimates = [[estimate_stratum(item, slot_counts, *key) for item in study.engine.moments] for key in keys]
    expected = np.array([combine_strata(item, sites) for item in estimates])
    for record, item in zip(expected, estimates, strict=True):
        for field, value in measure_replication(item, sites, record["all_sites_z_score"])._asdict().items():
            record[field] = value

    x, y, given = zip(*keys, strict=True)
    records = study.engine.compute_records(create_batch(x, y, pad_sets(given)))

    for field in FORMAT_1_DTYPE.names:
        assert records[field] == pytest.approx(expected[field], rel=1e-3, abs=1e-5), field
    for field in REPLICATION_DTYPE.names:
        assert records[field] == pytest.approx(expected[field], rel=1e-2, abs=1e-5), field
    # The keys reach every branch of the specification.
    assert len(sites) > len(set(sites)) == 5
    assert set(expected["component"]) == {0, 1, 2, 3} and {0, 5} <= set(expected["site_count"])
    assert expected["has_opposite_signs"].any() and expected["heterogeneity"].any()
    assert {0, 1, 2} <= set(np.digitize(expected["minority_odds"], [1e-10, 1.01]))
    assert (expected["z_score"] != expected["all_sites_z_score"]).any()


def test_changed_parameters_have_a_new_test_code_version():
    """Stored tests and graphs are recomputed by version, so a released version's digest never changes."""
    constants = vars(parameters) | {
        f"FAMILY_{name}": value for name, value in vars(family_parameters).items()
    }
    values = sorted((name, value) for name, value in constants.items() if name.isupper())

    assert hashlib.sha256(repr(values).encode()).hexdigest()[:16] == PARAMETER_DIGESTS[TEST_CODE_VERSION]
