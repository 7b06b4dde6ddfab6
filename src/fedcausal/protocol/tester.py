"""Batches of conditional-independence tests, their outcomes, and the tester of the orientation."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Pads the rows of `TestBatch.z` and `TestBatch.restriction` on the right.
NO_VARIABLE = -1


class Verdict(IntEnum):
    INDEPENDENT = 0
    DEPENDENT = 1
    # The interval allows both independence and a notable effect, or the model could explain the effect.
    INCONCLUSIVE = 2
    # No site holds all the variables, too few records have them, or X or Y is fixed given Z.
    UNTESTABLE = 3


class Method(IntEnum):
    # From the sites' moment answers.
    MOMENT = 0
    # Only in stored tests, up to test code version 7.
    ROW_LEVEL = 1
    # From the answers to one regression of the roster's plan.
    FAMILY = 2


@dataclass(frozen=True)
class TestBatch:
    """Tests of X independent of Y given Z, as variable indices. Row i with `method` is a test key."""

    x: NDArray[np.int16]  # shape (count,), x < y
    y: NDArray[np.int16]  # shape (count,)
    z: NDArray[np.int16]  # shape (count, width), each row ascending, then NO_VARIABLE
    # Further variables that a site must hold to contribute, laid out like `z`. Two tests with the
    # same union of x, y, z and restriction use the same sites. The width is usually 0.
    # A family test has one column instead, with the index of its regression.
    restriction: NDArray[np.int16]
    method: Method = Method.MOMENT

    def __len__(self) -> int:
        return len(self.x)

    def get_columns(self) -> tuple[NDArray[np.int16], ...]:
        """Return x, y, z and restriction, copied unless contiguous, aligned and writable.

        A kernel then needs one signature only.
        """
        columns = self.x, self.y, self.z, self.restriction
        return tuple(
            part if part.flags.carray and part.dtype == np.int16 else np.array(part, np.int16, order="C")
            for part in columns
        )

    def select_rows(self, rows: NDArray[np.integer] | NDArray[np.bool_] | slice) -> "TestBatch":
        if isinstance(rows, slice):
            return TestBatch(self.x[rows], self.y[rows], self.z[rows], self.restriction[rows], self.method)
        # `take` gathers narrow rows several times faster than indexing does.
        indices = np.flatnonzero(rows) if rows.dtype == np.bool_ else rows
        x, y, z, restriction = (
            part.take(indices, axis=0) for part in (self.x, self.y, self.z, self.restriction)
        )
        return TestBatch(x, y, z, restriction, self.method)


class TestOutcomes(NamedTuple):
    """One element for each test of a batch. Effects are on the scale of |partial correlation|; no NaN."""

    verdict: NDArray[np.uint8]
    effect: NDArray[np.float32]
    # The interval, with the bias bound.
    effect_lower: NDArray[np.float32]
    effect_upper: NDArray[np.float32]
    # The part of the interval's half-width that is the bias bound.
    bias: NDArray[np.float32]
    # The effect's standard error, and that from the privacy noise alone.
    error: NDArray[np.float32]
    noise_error: NDArray[np.float32]
    # INDEPENDENT in the shared graph, but dependent at a single site.
    site_specific: NDArray[np.bool_]
    # The effect is that of a polynomial, as in a U-shape.
    is_nonlinear: NDArray[np.bool_]

    def select_rows(self, rows: NDArray[Any] | slice) -> "TestOutcomes":
        return TestOutcomes._make(column[rows] for column in self)

    def store_rows(self, rows: tuple[NDArray[np.int64], ...], outcomes: "TestOutcomes") -> None:
        for field in self._fields:
            getattr(self, field)[rows] = getattr(outcomes, field)


class Correlations(NamedTuple):
    """Correlations of features, from which a search proposes conditioning sets."""

    # The features of variable v are `starts[v]` to `starts[v + 1]`. There is at least one.
    starts: NDArray[np.int64]
    matrix: NDArray[np.float64]
    # Standard errors. Where no site holds two variables, the error is infinite and the correlation 0.
    errors: NDArray[np.float64]

    def select_variables(self, variables: Sequence[int]) -> "Correlations":
        sizes = np.diff(self.starts)
        rows = np.flatnonzero(np.isin(np.arange(len(sizes)), variables).repeat(sizes))
        cells = np.ix_(rows, rows)
        return Correlations(
            np.append(0, sizes[list(variables)].cumsum()), self.matrix[cells], self.errors[cells]
        )


class Tester(Protocol):
    """Replicate 0 is the data as released. In any other, each test gets a draw of its error."""

    @property
    def site_variables(self) -> NDArray[np.bool_]:
        """Shape (site_count, variable_count): which sites hold usable data on which variables."""

    @property
    def is_irregular(self) -> NDArray[np.bool_]:
        """Shape (variable_count, variable_count): a test cannot remove the effect of [a, b]'s a on b."""

    @property
    def correlations(self) -> Correlations:
        """Positive definite."""

    def run_tests(self, batch: TestBatch, replicates: Sequence[int]) -> list[TestOutcomes]:
        """Return the outcomes of each replicate. They depend on neither the batch nor the call order."""


def create_batch(
    x: ArrayLike,
    y: ArrayLike,
    z: NDArray[np.int16],
    restriction: NDArray[np.int16] | None = None,
    method: Method = Method.MOMENT,
) -> TestBatch:
    """Order each pair so that x < y. The rows of `z` and `restriction` must be in order already."""
    first, second = np.asarray(x, np.int16), np.asarray(y, np.int16)
    if restriction is None:
        restriction = np.empty((len(first), 0), np.int16)
    return TestBatch(np.minimum(first, second), np.maximum(first, second), z, restriction, method)


def concatenate_batches(batches: Sequence[TestBatch]) -> TestBatch:
    """All `batches` have one method."""
    if len(batches) == 1:
        return batches[0]
    x, y, *parts = zip(*(batch.get_columns() for batch in batches), strict=True)
    padded = []
    for arrays in parts:
        padded.append(
            np.full((sum(map(len, x)), max(array.shape[1] for array in arrays)), NO_VARIABLE, np.int16)
        )
        for array, stop in zip(arrays, np.cumsum(list(map(len, x))), strict=True):
            padded[-1][stop - len(array) : stop, : array.shape[1]] = array
    return TestBatch(np.concatenate(x), np.concatenate(y), padded[0], padded[1], batches[0].method)
