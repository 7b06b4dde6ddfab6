"""Tests as arrays, for the computations that cover all pairs."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, create_key, create_test
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.structured import copy_items, select_items, store_items
from fedcausal.protocol.tester import NO_VARIABLE, Verdict

# The `regression` of a moment test.
NO_REGRESSION = -1
# The fields of a `TestKey`, with the index of its set in `TestTable.sets`, and then those of a `Test`.
TEST_DTYPE = np.dtype(
    [
        *((name, np.int32) for name in ("x", "y", "set_index", "regression")),
        ("verdict", np.uint8),
        *((name, np.float64) for name in ("effect", "error", "noise_error", "lack_of_fit")),
        *((name, np.uint8) for name in ("x_position", "y_position")),
        ("slope_ratio", np.float64),
        *((name, np.bool_) for name in Test._fields[Test._fields.index("slope_ratio") + 1 :]),
    ]
)
_VERDICTS = tuple(Verdict)

Rows = Indices | NDArray[np.bool_] | slice


class TestColumns(NamedTuple):
    """Each has one element for each `Test`."""

    x: Indices
    y: Indices
    verdicts: Indices
    # Without their signs.
    effects: Floats
    errors: Floats
    noise_errors: Floats
    misfits: Floats

    @property
    def uppers(self) -> Floats:
        """See `Test.upper`."""
        return np.minimum(self.effects + self.misfits + parameters.INDEPENDENT_Z * self.errors, 1.0)

    def extend(self, other: "TestColumns") -> "TestColumns":
        return TestColumns._make(map(np.concatenate, zip(self, other, strict=True)))


@dataclass(frozen=True)
class TestTable:
    """A sequence of `Test`, without an object for each. 1,000 variables have 500,000 pairs."""

    # Of `TEST_DTYPE`.
    fields: NDArray[np.void]
    # It may have repeated and unused sets.
    sets: Sequence[frozenset[int]]

    @cached_property
    def columns(self) -> TestColumns:
        return TestColumns._make(
            [
                *(self.fields[name].astype(np.int64) for name in ("x", "y", "verdict")),
                *(np.abs(self.fields[name]) for name in ("effect", "error", "noise_error", "lack_of_fit")),
            ]
        )

    def select_rows(self, rows: Rows) -> "TestTable":
        return TestTable(select_items(self.fields, rows), self.sets)

    def replace_rows(self, rows: Indices, other: "TestTable") -> "TestTable":
        fields = copy_items(self.fields)
        store_items(fields, rows, other.fields)
        fields["set_index"][rows] += len(self.sets)
        return TestTable(fields, [*self.sets, *other.sets])

    def get_test(self, row: int) -> Test:
        return self._create_test(self.fields.item(row))

    def list_tests(self) -> list[Test]:
        return list(map(self._create_test, self.fields.tolist()))

    def index_sets(self) -> tuple[list[frozenset[int]], Indices]:
        """Return the sets that are in use, and the index among them of each test's set."""
        is_used, indices = np.zeros(len(self.sets), np.bool_), self.fields["set_index"].astype(np.int64)
        is_used[indices] = True
        return [self.sets[index] for index in np.flatnonzero(is_used).tolist()], (is_used.cumsum() - 1)[
            indices
        ]

    def stack_sets(self, variables: Indices) -> NDArray[np.int16]:
        """Return each set as a row of `TestBatch.z`, in which member i is `variables[i]`. Those ascend."""
        sets, indices = self.index_sets()
        sizes = np.fromiter(map(len, sets), np.int64)
        members = np.full((len(sizes), sizes.max(initial=0)), NO_VARIABLE, np.int16)
        is_member = np.arange(members.shape[1]) < sizes[:, None]
        members[is_member] = variables[np.fromiter(chain.from_iterable(map(sorted, sets)), np.int64)]
        return members.take(indices, axis=0)

    def _create_test(self, row: Any) -> Test:
        key = create_key((row[0], row[1], self.sets[row[2]], None if row[3] == NO_REGRESSION else row[3]))
        return create_test((key, _VERDICTS[row[4]], *row[5:9], row[9:11], *row[11:]))


def create_table(
    x: Any, y: Any, sets: Sequence[frozenset[int]], set_indices: Any, regressions: Any = NO_REGRESSION
) -> TestTable:
    """Return a table with only the fields of its keys."""
    fields = np.zeros(len(set_indices), TEST_DTYPE)
    fields["x"], fields["y"], fields["set_index"], fields["regression"] = x, y, set_indices, regressions
    return TestTable(fields, sets)


def stack_keys(keys: Sequence[tuple[int, int, frozenset[int], int | None]]) -> TestTable:
    """Return a table with only the fields of `keys`."""
    x, y, sets, regressions = zip(*keys, strict=True) if keys else ((),) * 4
    indices = {given: index for index, given in enumerate(dict.fromkeys(sets))}
    regression_indices = [NO_REGRESSION if index is None else index for index in regressions]
    return create_table(x, y, list(indices), list(map(indices.__getitem__, sets)), regression_indices)


def stack_tests(tests: Sequence[Test]) -> TestTable:
    table = stack_keys([test.key for test in tests])
    columns = zip(*((*test[1:6], *test.positions, *test[7:]) for test in tests), strict=True)
    for name, column in zip((TEST_DTYPE.names or ())[4:], columns, strict=False):
        table.fields[name] = column
    return table


class PairTable(Mapping[Pair, Test]):
    """One test for each pair (earlier, later) of an order. A `Test` is created when it is first read.

    A loop over `items` creates all of them. A loop over `select_tests` or `dependent_tests` does not.
    """

    def __init__(self, order: Sequence[int], table: TestTable) -> None:
        """The rows of `table` are sorted by the position of y in `order`, and then by that of x."""
        self.table, self._order = table, order
        self._positions: list[int] = np.argsort(order, kind="stable").tolist()
        self._tests: dict[Pair, Test] = {}

    def __len__(self) -> int:
        return len(self.table.fields)

    def __iter__(self) -> Iterator[Pair]:
        return ((x, y) for index, y in enumerate(self._order) for x in self._order[:index])

    def __contains__(self, pair: Any) -> bool:
        return self._positions[pair[0]] < self._positions[pair[1]]

    def __getitem__(self, pair: Pair) -> Test:
        if (test := self._tests.get(pair)) is None:
            test = self._tests[pair] = self.table.get_test(self.find_row(pair))
        return test

    @cached_property
    def dependent_tests(self) -> Mapping[Pair, Test]:
        return self.select_tests(self.table.columns.verdicts == Verdict.DEPENDENT)

    def find_row(self, pair: Pair) -> int:
        earlier, later = self._positions[pair[0]], self._positions[pair[1]]
        if earlier >= later:
            raise KeyError(pair)
        return later * (later - 1) // 2 + earlier

    def find_rows(self, x: Indices, y: Indices) -> Indices:
        """Like `find_row`, for arrays."""
        earlier, later = np.array(self._positions, np.int64)[[x, y]]
        return np.asarray(later * (later - 1) // 2 + earlier)

    def select_tests(self, rows: Rows) -> dict[Pair, Test]:
        """The result has the pairs of the tests' own keys."""
        return {test.key.pair: test for test in self.table.select_rows(rows).list_tests()}

    def select_verdicts(self, *verdicts: Verdict) -> dict[Pair, Test]:
        return self.select_tests(np.isin(self.table.columns.verdicts, verdicts))

    def replace_tests(self, tests: Mapping[Pair, Test]) -> "PairTable":
        """The key of each of `tests` may have its pair in either direction."""
        rows = np.fromiter(map(self.find_row, tests), np.int64)
        return PairTable(self._order, self.table.replace_rows(rows, stack_tests(list(tests.values()))))
