"""The features through which a variable enters a family."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.profiles import LearnedShapes
from fedcausal.numerics.linear_algebra import complete_basis, multiply, orthonormalize_rows
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.family_queries import CURVE_BASIS_SIZE, Curve, Feature, Levels, Spline
from fedcausal.queries.follow_up import get_max_outcome
from fedcausal.queries.marginal.answer import Marginal

# A test of an ordered variable examines its polynomials up to this degree.
TESTED_DEGREE = 3
# A categorical variable with more contrasts than this enters a family through its pooled directions only.
_MAX_CONTRAST_COUNT = 16
# An irregular ordinal variable has a contrast for each of its most frequent levels, up to this many features.
_MAX_IRREGULAR_COUNT = 40


class Basis(NamedTuple):
    """Each feature has a variance of about 1. The first ones are the variable's rows of the pooled matrix."""

    features: tuple[Feature, ...]
    # The first feature and the learned shapes, or all contrasts. Polynomials follow them.
    main_count: int
    # A test of the variable examines this many features. The others only adjust for it.
    tested_count: int
    # Whether `features` span only some of the variable's functions.
    is_truncated: bool
    # The share of the variance that the moments' features omit by clipping a tail or by merging levels.
    omitted_share: float = 0.0
    # The variable is ordinal, and its high degrees matter as much as its low ones.
    is_irregular: bool = False
    # For an event or a count with person-time: its mean, and the value at which a family clips it.
    outcome_mean: float = 0.0
    max_outcome: float = 0.0

    @property
    def shapes(self) -> tuple[Spline, ...]:
        return tuple(item for item in self.features if isinstance(item, Spline))


def build_basis(
    variable: Variable,
    level_shares: Floats,
    directions: Floats,
    learned: LearnedShapes | None,
    is_irregular: bool = False,
) -> Basis:
    """`directions` has the loadings of the variable's pooled features on the slots of the moment answer."""
    name, level_count = variable.name, len(variable.levels)
    if not level_count:
        score, *polynomials = (Curve(name, (0.0,) * slot + (1.0,)) for slot in range(CURVE_BASIS_SIZE))
        shapes = learned.splines if learned else []
        return Basis((score, *shapes, *polynomials), 1 + len(shapes), TESTED_DEGREE + len(shapes), True)
    indicators = np.eye(level_count)
    if variable.type == "categorical" and level_count > 2:
        if level_count - 1 <= _MAX_CONTRAST_COUNT:
            directions = np.vstack([directions, complete_basis(directions)])
        rows = multiply(directions[:_MAX_CONTRAST_COUNT], _orthonormalize(indicators[:-1], level_shares))
        main_count = tested_count = len(rows)
        is_irregular = False
    else:
        rows = np.tile(np.linspace(-1, 1, level_count), (min(level_count - 1, CURVE_BASIS_SIZE), 1)).cumprod(
            0
        )
        is_irregular &= level_count > CURVE_BASIS_SIZE + 1
        if is_irregular:
            rows = np.vstack([rows, indicators[np.argsort(-level_shares, kind="stable")]])
        rows = _orthonormalize(rows, level_shares)
        rows = rows[rows.any(axis=1)][:_MAX_IRREGULAR_COUNT]
        main_count, tested_count = 1, min(len(rows), TESTED_DEGREE)
    features = tuple(Levels(name, tuple(row)) for row in rows.round(6).tolist())
    return Basis(features, main_count, tested_count, len(rows) < level_count - 1, is_irregular=is_irregular)


def add_outcome_scale(basis: Basis, marginals: Sequence[Marginal]) -> Basis:
    """`marginals` has the variable's marginal from each stratum. Only person-time changes `basis`."""
    if not (timed := [item for item in marginals if item.time_mean]):
        return basis
    total = math.fsum(item.observed_count * item.outcome_mean for item in timed)
    mean = total / sum(item.observed_count for item in timed)
    return basis._replace(outcome_mean=max(mean, 1e-6), max_outcome=max(map(get_max_outcome, timed)))


def _orthonormalize(rows: Floats, level_shares: Floats) -> Floats:
    """Center `rows` and apply Gram-Schmidt, with `level_shares` as weights. A dependent row becomes 0."""
    roots = np.sqrt(level_shares)
    return orthonormalize_rows(np.vstack([np.ones(len(roots)), rows]) * roots)[1:] / roots
