"""The kernel decodes a frozen block's levels for each tile, and gets the sums of the decoded columns."""

import numpy as np
import pytest

from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.packed import read_packed_block
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing
from fedcausal.queries.selection import SelectedTable
from tests.queries.family.cohorts import Site, record_stages

ROW_COUNT = 9000
# By name: the number of levels, and the codes that occur.
LEVELS = {
    "one_bit": (2, [0, 1]),
    "two_bits": (2, [0, 1, MISSING_CODE]),
    "four_bits": (12, range(3, 12)),
    "eight_bits": (20, [*range(20), MISSING_CODE]),
}


@pytest.fixture(scope="module")
def site():
    generator = np.random.default_rng(5)
    columns = {name: generator.choice(codes, ROW_COUNT) for name, (_, codes) in LEVELS.items()}
    variables = [
        Variable(name, "categorical" if count > 2 else "binary", tuple(map(str, range(count))))
        for name, (count, _) in LEVELS.items()
    ]
    dictionary = build_dictionary([*variables, Variable("lab", "continuous")])
    return Site(columns | {"lab": generator.normal(size=ROW_COUNT).round(1)}, dictionary)


# A plane of packed levels ends within a tile, at its end, and beyond the last record.
@pytest.mark.parametrize("block_row_count", [ROW_COUNT, 8192, 1025, 13])
def test_sums_of_a_frozen_cohort_and_of_its_sample_equal_those_of_its_columns(
    tmp_path, site, block_row_count
):
    terms = tuple((Levels(name, tuple(range(LEVELS[name][0]))),) for name in list(LEVELS)[1:])
    design = site.build_design(
        [
            Family(Levels("one_bit"), terms, "logit"),
            Family(Levels("one_bit"), (*terms, (Missing("two_bits"),)), "logit", optional=("two_bits",)),
            Family(Curve("lab"), terms, coefficients=(0.0, 0.0, 0.1, 0.0)),
        ]
    )
    columns = {name: column[: 20 * block_row_count] for name, column in site.table.columns.items()}
    decoded = MemoryTable(columns, block_row_count)
    freeze_cohort(decoded, tmp_path / "cohort")
    frozen = open_cohort(tmp_path / "cohort")
    if block_row_count == ROW_COUNT:
        assert read_packed_block(frozen, 0, list(LEVELS)).layouts["bit_width"].tolist() == [1, 2, 4, 8]

    def get_rows(block_index):
        """The second block's sample is empty."""
        row_count = len(decoded.read_block(block_index, ["lab"])[0]) * (block_index != 1)
        return np.arange(0, row_count, 3, np.uint16)

    for tables in ((frozen, decoded), [SelectedTable(table, get_rows) for table in (frozen, decoded)]):
        stages, expected_stages = (record_stages(table, design) for table in tables)
        assert stages["sums"][0].any()
        for label, (expected_sums, _) in expected_stages.items():
            np.testing.assert_array_equal(stages[label][0], expected_sums)
