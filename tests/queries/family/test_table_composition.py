"""The precision of a cell, from the contingency tables of both rounds together.

The site bounds each query by itself. One query can give the low-order interactions of a cell, and another the
high-order ones, so each uses only half of its floor share.
"""

from functools import cache
from itertools import combinations

import numpy as np
import pytest

from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import MAX_TABLE_VARIABLE_COUNT, Table
from fedcausal.queries.family.contingency_floor import TablePrecision
from tests.queries.family.cohorts import MIN_RECORD_COUNT, Site, create_binary_dictionary
from tests.queries.family.test_contingency import compute_tables

NAMES = [f"v{index:02}" for index in range(12)]
# The export has all of its epoch's floor, and so much rho that only the floor sets the noise.
ROUND_PRICES = [
    get_round_price(Price(10.0, EPOCH_EXPORT_FLOOR_SHARE), name, MIN_RECORD_COUNT)
    for name in ("families", "follow_up")
]


@cache
def create_binary_site():
    flags = np.random.default_rng(0).random((len(NAMES), 20_000)) < 0.5
    return Site(dict(zip(NAMES, flags, strict=True)), create_binary_dictionary(NAMES), seed=1)


def measure_floor_share(variable_count, omitted_count):
    """The first round has every table without `omitted_count` variables, and the second the full table."""
    subsets, deviations = [], []
    for price, size in zip(ROUND_PRICES, (variable_count - omitted_count, variable_count), strict=True):
        own_subsets = list(combinations(range(variable_count), size))
        tables = [Table(tuple(NAMES[index] for index in item), (2,) * size) for item in own_subsets]
        mechanism = DiscreteGaussianMechanism(bytes(32), price, MIN_RECORD_COUNT)
        deviations += (item.deviation for item in compute_tables(create_binary_site(), tables, mechanism))
        subsets += own_subsets
    cells = TablePrecision(subsets, dict.fromkeys(range(variable_count), 2))
    return cells.compute_maxima(1 / np.square(deviations)).max() * MIN_RECORD_COUNT**2


@pytest.mark.parametrize("omitted_count", [1, 2, 3])
def test_largest_tables_of_both_rounds_together_keep_the_floor(omitted_count):
    assert 0.2 < measure_floor_share(MAX_TABLE_VARIABLE_COUNT, omitted_count) <= 0.4


def test_table_with_too_many_variables_is_refused():
    with pytest.raises(InputError, match=f"table 0 has 9 variables; the limit is {MAX_TABLE_VARIABLE_COUNT}"):
        measure_floor_share(9, 0)


def test_tables_of_both_rounds_keep_the_sum_of_their_floor_shares():
    expected = sum(price.floor_share for price in ROUND_PRICES)
    assert measure_floor_share(MAX_TABLE_VARIABLE_COUNT, 2) <= expected
