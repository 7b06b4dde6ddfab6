"""Row-level queries: one test's statistics over the records that have all of its variables."""

import math
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import Cohort, NoisePlan

# The share of `NoisePlan.search_rho` that a cohort's allowance of row-level queries costs.
ROW_LEVEL_RHO_SHARE = 0.4
ALLOWANCE_PER_VARIABLE = 5
MIN_ALLOWANCE_VARIABLE_COUNT = 20
# A regression releases several stages of sums, each more sensitive than a count.
TABLE_COST, REGRESSION_COST = 1, 6

MAX_CONDITIONER_COUNT = 6
MAX_TABLE_CELL_COUNT = 4096
# The most levels that the discrete variables of a regression query may have together.
MAX_REGRESSION_LEVEL_COUNT = 128

# Above every valid query, these bound the memory that decoding one takes.
_Name = Annotated[str, Meta(max_length=256)]
_Names = Annotated[tuple[_Name, ...], Meta(max_length=16)]


class RowLevelQuery(msgspec.Struct, frozen=True, tag="row_level", forbid_unknown_fields=True):
    """The evidence on whether `x` and `y` are independent given `given`. Names ascend, and x < y.

    The answer is a contingency table if `is_table_query`, and a residual covariance otherwise.
    """

    x: _Name
    y: _Name
    given: _Names = ()

    @property
    def variable_names(self) -> tuple[str, ...]:
        return (self.x, self.y, *self.given)


def get_level_counts(dictionary: Dictionary, names: Sequence[str]) -> list[int]:
    """Return each variable's number of levels, which is 0 for a continuous variable."""
    return [len(dictionary.get_variable(name).levels) for name in names]


def is_table_shape(level_counts: Sequence[int]) -> bool:
    return 0 < math.prod(level_counts) <= MAX_TABLE_CELL_COUNT


def is_table_query(dictionary: Dictionary, query: RowLevelQuery) -> bool:
    return is_table_shape(get_level_counts(dictionary, query.variable_names))


def is_cell_query(dictionary: Dictionary, query: RowLevelQuery) -> bool:
    """Return whether the answer gives cell counts: a table, or a regression of two discrete variables."""
    return all(get_level_counts(dictionary, (query.x, query.y)))


def is_permuted_table(dictionary: Dictionary, query: RowLevelQuery) -> bool:
    """A table does not depend on its variables' roles, so only the form with ascending names is answered."""
    return is_table_query(dictionary, query) and list(query.variable_names) != sorted(query.variable_names)


def get_allowance(variable_count: int) -> int:
    """Return the total cost of the queries that one search may ask of a cohort with that many variables."""
    return ALLOWANCE_PER_VARIABLE * max(variable_count, MIN_ALLOWANCE_VARIABLE_COUNT)


def get_query_cost(dictionary: Dictionary, query: RowLevelQuery) -> int:
    return TABLE_COST if is_table_query(dictionary, query) else REGRESSION_COST


def get_row_level_rho(cohort: Cohort, dictionary: Dictionary, query: RowLevelQuery) -> float:
    share = get_query_cost(dictionary, query) / get_allowance(len(cohort.variable_names))
    return ROW_LEVEL_RHO_SHARE * cohort.noise_plan.search_rho * share


def get_cell_query_rho_share(plan: NoisePlan) -> float:
    """Return the share of a cell query's rho that its noise is scaled to, under the steward's `plan`.

    Relative to `min_record_count`, a cell has at least the noise of the default plan. With less, the first
    few tables of a search would reach the noise floor.
    """
    default = NoisePlan()
    count_ratio = default.min_record_count / plan.min_record_count
    return min(default.search_rho / plan.search_rho * count_ratio * count_ratio, 1.0)


def is_within_limits(dictionary: Dictionary, query: RowLevelQuery) -> bool:
    level_count = sum(get_level_counts(dictionary, query.variable_names))
    return len(query.given) <= MAX_CONDITIONER_COUNT and (
        level_count <= MAX_REGRESSION_LEVEL_COUNT or is_table_query(dictionary, query)
    )


def validate_row_level_query(cohort: Cohort, dictionary: Dictionary, query: RowLevelQuery) -> None:
    names = query.variable_names
    if len(set(names)) < len(names) or query.x > query.y or list(query.given) != sorted(query.given):
        raise InputError("a row-level query needs distinct variables, x < y and `given` in ascending order")
    absent_names = sorted(set(names) - set(cohort.variable_names))
    if absent_names:
        raise InputError(f"a row-level query names variable {absent_names[0]!r}, which the cohort lacks")
    if not is_within_limits(dictionary, query):
        raise InputError(
            f"a row-level query may have at most {MAX_CONDITIONER_COUNT} conditioning variables "
            f"and {MAX_REGRESSION_LEVEL_COUNT} levels in all"
        )
