"""A family as the coordinator reads it: by variable index, where the query has names and tables."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.bases import Basis
from fedcausal.independence.moment.covariances import Floats
from fedcausal.protocol.family_queries import Family

# The `FeatureId.position` of the indicator that a variable is missing.
MASK_POSITION = -1


class FeatureId(NamedTuple):
    variable: int
    # In the variable's `Basis.features`.
    position: int


# The product of the features. The empty tuple is the intercept.
Term = tuple[FeatureId, ...]


def is_strong_product(term: Term, coefficient: float) -> bool:
    """A family with a strong product also has its factors' products with the other's quadratic."""
    is_linear = len(term) == 2 and not term[0].position and not term[1].position
    return is_linear and abs(coefficient) > parameters.MIN_STRONG_PRODUCT


@dataclass(frozen=True)
class IndexedFamily:
    query: Family
    response: FeatureId
    # A row counts if it has these variables and the response. Any other variable is 0 where it is missing.
    required: frozenset[int]
    # One for each element of the answer's score vector.
    terms: tuple[Term, ...]
    # For each optional variable with missing values, the index of its mask in `terms`.
    mask_indices: Mapping[int, int]
    # By variable: the bases that the plan was derived with. Those of another roster's summary can differ.
    bases: Mapping[int, Basis]

    @property
    def is_linear(self) -> bool:
        return self.query.link == "identity"

    @cached_property
    def coefficients(self) -> Floats:
        """One for each of `terms`."""
        return np.array(self.query.coefficients)

    @cached_property
    def term_variables(self) -> list[frozenset[int]]:
        """For each of `terms`, the variables whose values it reads. A mask reads none."""
        return [
            frozenset(item.variable for item in term if item.position != MASK_POSITION) for term in self.terms
        ]

    @cached_property
    def variables(self) -> frozenset[int]:
        """The regressors."""
        return frozenset(feature.variable for term in self.terms for feature in term)

    @cached_property
    def tested_terms(self) -> dict[int, list[int]]:
        """By variable: the indices of the terms that its test examines."""
        indices: dict[int, list[int]] = {}
        for index, term in enumerate(self.terms):
            if len(term) == 1 and 0 <= term[0].position < self.bases[term[0].variable].tested_count:
                indices.setdefault(term[0].variable, []).append(index)
        return indices
