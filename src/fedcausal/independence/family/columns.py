"""Tests as arrays, for the computations that cover all pairs."""

from collections.abc import Collection
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.covariances import Floats, Indices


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


def stack_tests(tests: Collection[Test]) -> TestColumns:
    def read_field(name: str, dtype: Any) -> Any:
        return np.fromiter(map(attrgetter(name), tests), dtype, len(tests))

    return TestColumns._make(
        [
            *(read_field(name, np.int64) for name in ("key.x", "key.y", "verdict")),
            *(
                np.abs(read_field(name, np.float64))
                for name in ("effect", "error", "noise_error", "lack_of_fit")
            ),
        ]
    )
