"""The interface between a search and a conditional-independence tester."""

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
    # The test lacked the power to see the dependence that the pair shows in its other tests.
    INCONCLUSIVE = 2
    # No site holds all the variables, too few records have them, or X or Y is fixed given Z.
    UNTESTABLE = 3


class Method(IntEnum):
    # From the sites' moment answers: no round trip and no further budget.
    MOMENT = 0
    # Needs row-level answers: one round trip for the batch, charged to the sites' budgets.
    ROW_LEVEL = 1


@dataclass(frozen=True)
class TestBatch:
    """Tests of X independent of Y given Z, as variable indices. Row i with `method` is a test key."""

    x: NDArray[np.int16]  # shape (count,), x < y
    y: NDArray[np.int16]  # shape (count,)
    z: NDArray[np.int16]  # shape (count, width), each row ascending, then NO_VARIABLE
    # Further variables that a site must hold to contribute, laid out like `z`. Two tests with the
    # same union of x, y, z and restriction use the same sites, and the same table. The width is usually 0.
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
    # The interval, with the bias bound. DEPENDENT implies effect_lower > min_effect.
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

    @property
    def is_significant(self) -> NDArray[np.bool_]:
        """Whether the effect exceeds its statistical margin, whatever its bias bound."""
        return 2 * self.effect + self.bias > self.effect_upper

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


class Omissions(NamedTuple):
    """What moment tests omit. The matrices have the shape (variable_count, variable_count)."""

    # The share of a path through [a, b]'s a, from b, that a test given a may leave.
    path_shares: NDArray[np.float64]
    # The pair is dependent in polynomials that its tests may lack.
    is_dependent: NDArray[np.bool_]
    # By variable: the second derivative of its standardized mean in an additive predictor. 0 if it is linear.
    curvatures: NDArray[np.float64]
    # By variable: over a tenth of the records lack it, although it has no `applies_if`.
    is_incomplete: NDArray[np.bool_]
    # [b, a, slot]: the z-score of the correlation of b with a polynomial of a, or 0 if no site releases it.
    polynomial_z_scores: NDArray[np.float32]


def create_empty_omissions(variable_count: int) -> Omissions:
    shape = variable_count, variable_count
    return Omissions(
        np.zeros(shape),
        np.zeros(shape, np.bool_),
        np.zeros(variable_count),
        np.zeros(variable_count, np.bool_),
        np.zeros((*shape, 1), np.float32),
    )


class Tester(Protocol):
    """Replicate 0 is the data as released. Any other has resampled sites and simulated noise."""

    @property
    def site_variables(self) -> NDArray[np.bool_]:
        """Shape (site_count, variable_count): which sites hold usable data on which variables."""

    @property
    def table_precisions(self) -> NDArray[np.float64]:
        """For each site: the inverse of the variance that the noise of a table's cell adds to an effect."""

    @property
    def is_irregular(self) -> NDArray[np.bool_]:
        """Shape (variable_count, variable_count): a test cannot remove the effect of [a, b]'s a on b."""

    @property
    def omissions(self) -> Omissions:
        """Those of the data as released."""

    @property
    def deviations(self) -> NDArray[np.float64]:
        """The standard deviation of each binary variable, and 1 for any other."""

    def pool_correlations(self, replicate: int) -> Correlations:
        """May be called from several threads at once."""

    def run_tests(self, batch: TestBatch, replicates: NDArray[np.uint8] | None = None) -> TestOutcomes:
        """An outcome depends on its key and its replicate alone, not on the batch or call order."""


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
