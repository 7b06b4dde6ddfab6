import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Family, Levels, Missing
from tests.queries.family.cohorts import (
    RHO,
    Site,
    compute_sums,
    create_binary_dictionary,
    create_table,
    get_default_site,
)

ROW_COUNT = 30_000


def create_family(*names, optional=()):
    return Family(Levels("y"), tuple((Levels(name),) for name in names), "logit", optional=optional)


@pytest.mark.parametrize("seed", [None, 1, 2, 3])
def test_only_the_sums_over_too_few_records_are_withheld(seed):
    generator, rows = np.random.default_rng(0), np.arange(ROW_COUNT)
    is_observed = {"y": rows >= 0, "early": rows < 15_009, "late": rows >= 15_000, "odd": rows % 2 == 1}
    columns = {
        name: np.where(flags, generator.integers(2, size=ROW_COUNT), MISSING_CODE)
        for name, flags in is_observed.items()
    }
    columns["rare"] = rows < 9
    site = Site(columns, create_binary_dictionary(columns), seed)
    design = site.build_design(
        [
            create_family("early", "late"),
            create_family("early", "late", "odd", optional=("late", "odd")),
            create_family("early", "late", "odd", optional=("early", "late", "odd")),
            create_family("rare", "odd"),
        ]
    )
    mechanism = seed and DiscreteGaussianMechanism(bytes([seed]) * 32, Price(RHO, 1.0), 10)
    both_required, one_optional, both_optional, with_rare_level = compute_sums(site.table, design, mechanism)
    assert both_required is None
    assert one_optional.is_released.tolist() == [True, True, False, True]
    assert one_optional.scores[2] == 0 and not one_optional.information[2].any()
    assert np.argwhere(~both_optional.is_pair_released).tolist() == [[1, 2], [2, 1]]
    assert both_optional.information[1, 2] == 0
    assert with_rare_level.is_released.tolist() == [True, False, True]


@pytest.mark.parametrize("rare_sex", [0, MISSING_CODE])
def test_ungated_terms_of_disjoint_subgroups_are_zero_for_every_record(rare_sex):
    site = get_default_site()
    terms = ((Levels("pregnant"), Missing("psa")), (Missing("pregnant"), Missing("psa")))
    design = site.build_design([Family(Levels("event"), terms, optional=("pregnant", "psa"))])
    columns = {name: column[:1000] for name, column in site.table.columns.items()}
    table = create_table(columns | {"male": np.where(np.arange(1000) < 3, rare_sex, 1)})
    [sums] = compute_sums(table, design)
    assert sums.is_released.all() and not sums.scores[1:].any() and not sums.information[1:].any()
