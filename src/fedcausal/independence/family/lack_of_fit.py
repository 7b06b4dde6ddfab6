"""What a family test may fail to adjust for. `parameters.py` has the ratios."""

import math
from collections.abc import Iterable, Sequence
from itertools import combinations

from fedcausal.independence.family import parameters
from fedcausal.independence.family.damping import Pool
from fedcausal.independence.family.terms import IndexedFamily, is_strong_product
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_correlations, compute_shifts
from fedcausal.numerics.linear_algebra import compute_norm

# Bounds the factor by which the products of a family are extrapolated to those that it omits.
_MAX_OMITTED_PRODUCT_RATIO = 10.0
# ADJUSTMENT_RATIO covers a conditioner whose features omit less than this share of it.
_MIN_OMITTED_SHARE = 0.03
# An optional conditioner with fewer values than this share gets a predicted path.
_MIN_MEASURED_SHARE = 0.1
# Merged levels may act on both ends of a pair if the released levels correlate this much with each.
_MIN_LEVEL_CORRELATION = 0.05


def list_uncertain_groups(
    summary: Summary, family: IndexedFamily, given: frozenset[int], adjusted: Sequence[int]
) -> Iterable[tuple[float, set[int]]]:
    """Yield groups of terms, each with the multiple of its adjustment that may remain as bias."""
    bases, term_variables = family.bases, family.term_variables
    curves, last_curves, interactions, directions = set(), set(), set(), set()
    strong_products = set()
    for index in adjusted[1:]:
        variable, position = family.terms[index][0]
        basis = bases[variable]
        if is_strong_product(family.terms[index], family.coefficients[index]):
            strong_products.add(index)
        elif len(family.terms[index]) > 1:
            interactions.add(index)
        elif basis.is_truncated and position > basis.main_count:
            curves.add(index)
            if position >= len(basis.features) - 2:
                last_curves.add(index)
        elif basis.is_truncated and summary.is_categorical(variable):
            directions.add(index)
    # A product's weight is about that of its factors' effects, and a family has the largest few.
    strengths = dict.fromkeys(sorted(given), 0.0)
    for index in adjusted:
        if len(term := family.terms[index]) == 1 and term[0].variable in given:
            strengths[term[0].variable] += family.coefficients[index] ** 2
    weights = {frozenset((a, b)): strengths[a] * strengths[b] for a, b in combinations(strengths, 2)}
    weights |= dict.fromkeys((term_variables[index] for index in sorted(strong_products)), 0.0)
    pairs = {term_variables[index] for index in interactions}
    total, included = (
        sum(weights.values()),
        sum(value for pair, value in weights.items() if pair in pairs),
    )
    groups = (
        (
            parameters.HELD_OUT_RATIO
            + min((total - included) / (included + 1e-12), _MAX_OMITTED_PRODUCT_RATIO),
            interactions,
        ),
        (parameters.STRONG_PRODUCT_RATIO, strong_products),
        (parameters.HELD_OUT_RATIO, curves),
        (parameters.LAST_CURVE_RATIO, last_curves),
        (parameters.HELD_OUT_RATIO, directions),
    )
    yield from ((ratio, group) for ratio, group in groups if group)
    yield parameters.ADJUSTMENT_RATIO, set(adjusted[1:])
    for variable in sorted(given - family.required):
        share = max(
            summary.observed_shares[[family.response.variable, *family.required], variable].max(),
            0.02,
        )
        if share < 0.99:
            yield (
                parameters.IMPUTATION_RATIO * (1 - share) / share,
                {index for index in adjusted if variable in term_variables[index]},
            )


def predict_omitted_path(
    summary: Summary, family: IndexedFamily, variable: int, given: frozenset[int]
) -> float:
    """Return the part of the paths through `given` that sparse values, clipped tails and merged levels leave.

    What they omit need not have the sign of the path that the features show.
    """
    child, total = family.response.variable, 0.0
    for item in sorted(given & family.variables - family.required):
        # The terms of a variable that few records have are too noisy to measure its path.
        if summary.observed_shares[[child, *family.required], item].max() < _MIN_MEASURED_SHARE:
            total += parameters.IMPUTATION_RATIO * abs(compute_shifts(summary, variable, child, given)[item])
    for item in sorted(given & family.variables):
        share = family.bases[item].omitted_share
        if not family.bases[item].is_truncated or share < _MIN_OMITTED_SHARE:
            continue
        first, second = (
            min(compute_norm(compute_correlations(summary, end, item, given - {item})[0]), 0.95)
            for end in (variable, child)
        )
        path = share * first * second / math.sqrt((1 - first**2) * (1 - second**2))
        if not summary.is_categorical(item):
            total += parameters.CLIPPED_TAIL_RATIO * path
        elif min(first, second) > _MIN_LEVEL_CORRELATION:
            # Where most records have a merged level, the few others say little about the size of its effect.
            total += parameters.MERGED_LEVEL_RATIO * path + (share / (1 + share)) ** 2
    return float(total)


def predict_damped_path(family: IndexedFamily, pool: Pool, adjusted: Sequence[int]) -> float:
    """Return the variance that the damped contrasts of irregular conditioners add to the linear predictor.

    The tested variable may depend on them as much as the child does, and no answer shows how much.
    """
    indices = [
        index
        for index in adjusted[1:]
        if len(term := family.terms[index]) == 1 and family.bases[term[0].variable].is_irregular
    ]
    ratios = pool.diagonal[indices] ** 2 / (4 * len(adjusted) * (pool.factors[indices] ** 2) ** 2)
    return parameters.DAMPED_CONTRAST_RATIO * float((family.coefficients[indices] ** 2 / (1 + ratios)).sum())
