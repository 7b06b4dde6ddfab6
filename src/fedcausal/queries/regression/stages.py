"""The answer to a row-level query with a continuous variable or too many cells: a residual covariance.

The site regresses x and y on the conditioners, with its own coefficients, and releases the covariance of
the residuals. Under independence that covariance is the product of the two models' errors, so it is near
zero if either model fits. This is the generalized covariance measure.

Privacy: every sum gets noise before it is used, so the coefficients and the released arrays are functions
of noisy sums. `releases` states the sensitivity of each.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.products import Codes, Sums
from fedcausal.privacy.interface import Mechanism
from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.regression import releases
from fedcausal.queries.regression.covariance import AnswerPlan, build_answer, plan_answer
from fedcausal.queries.regression.design import (
    Design,
    DesignKey,
    build_design,
    compute_signal_ratio,
    get_design_key,
)
from fedcausal.queries.regression.kernels import COUNT_UNIT, sum_block
from fedcausal.queries.regression.models import allocate_models, start_models, take_step
from fedcausal.queries.regression.releases import Release
from fedcausal.queries.regression.residuals import GAUSSIAN, LOGIT
from fedcausal.queries.regression.responses import get_ordinal_splits
from fedcausal.queries.regression.tiles import select_complete_rows
from fedcausal.queries.row_level.answer import create_empty_regression_answer
from fedcausal.queries.row_level.passes import Procedure, Stage

# Passes between the least-squares fit and the residual products. See journal/row-level-statistic.md.
_LOGISTIC_STEP_COUNT = 2
# If the first step was large, as for a rare outcome with strong risk factors.
_SLOW_LOGISTIC_STEP_COUNT = 3
# Linear models take one step, and only below this signal ratio, where the first fit is noisy.
_LINEAR_STEP_SIGNAL_RATIO = 30000.0
# Copying the complete records first is faster if the variables' missing shares add up to more than this.
_MAX_MISSING_SHARE = 0.2


class RegressionPlan(NamedTuple):
    design: Design
    moments: Release
    newton: Release
    products: Release
    answer: AnswerPlan


@lru_cache(maxsize=128)
def plan_regression(key: DesignKey) -> RegressionPlan:
    """All queries of the same variable types, level shares and tier share the result."""
    design = build_design(key)
    return RegressionPlan(
        design,
        releases.plan_moment_release(design),
        releases.plan_newton_release(design),
        releases.plan_product_release(design),
        plan_answer(design),
    )


def answer_regression_query(
    marginals: Sequence[Marginal], code_rows: Sequence[int], mechanism: Mechanism
) -> Procedure:
    """Release the arrays that `queries.row_level.answer` describes. The order is x, y, conditioners."""
    signal_ratio = compute_signal_ratio(marginals, mechanism.rho)
    design, moments, newton, products, answer_plan = plan_regression(get_design_key(marginals, signal_ratio))
    layout, transform, (models, fit) = design.layout, design.transform, allocate_models(design)
    is_logistic = newton.plan.information_count > 0
    step_count = _LOGISTIC_STEP_COUNT if is_logistic else int(signal_ratio < _LINEAR_STEP_SIGNAL_RATIO)
    # The steps share this weight equally, so that adding a step does not change the query's cost.
    newton_weight = newton.rho_weight * step_count
    total_weight = moments.rho_weight + newton_weight + products.rho_weight
    rows = np.array(code_rows, np.int64)
    shares = [item.missing_count / max(item.missing_count + item.observed_count, 1) for item in marginals]
    is_sparse = sum(shares) > _MAX_MISSING_SHARE

    def create_stage(release: Release) -> Stage:
        def sum_complete_rows(codes: Codes) -> tuple[Sums, ...]:
            if is_sparse:
                return sum_block(
                    select_complete_rows(codes, rows), np.arange(len(rows)), layout, fit, release.plan
                )
            return sum_block(codes, rows, layout, fit, release.plan)

        return Stage(code_rows, sum_complete_rows)

    def add_noise(label: str, release: Release, weight: float, sums: tuple[Sums, ...]) -> tuple[Sums, float]:
        return mechanism.add_noise(
            label,
            releases.collect_sums(*sums, layout, transform, release.plan, release.entries),
            l2_sensitivity=release.l2_sensitivity,
            rho_share=weight / total_weight,
            count_unit=release.count_unit,
        )

    sums = yield create_stage(moments)
    values, deviation = add_noise("moments", moments, moments.rho_weight, sums)
    # The counts come first. A weighted count is at most the number of records, and so is its quotient.
    counts, count_unit = sums[1], COUNT_UNIT * int(moments.entries.gains[releases.COUNTS])
    passes_gate = mechanism.apply_count_gate(
        counts // COUNT_UNIT, values[: len(counts)] // count_unit, deviation / count_unit
    ).tolist()
    x_count = len(marginals[0].variable.levels)
    x_gate = _gate_features(design.responses[0].family, passes_gate[1 : 1 + x_count])
    y_gate = _gate_features(design.responses[1].family, passes_gate[1 + x_count :])
    if not (passes_gate[0] and any(x_gate) and any(y_gate)):
        return create_empty_regression_answer(marginals[0].variable, marginals[1].variable)
    if start_models(values, deviation, moments.entries, layout, transform, design.is_linear, models, fit):
        step_count = _SLOW_LOGISTIC_STEP_COUNT
    for step in range(step_count):
        sums = yield create_stage(newton)
        values, deviation = add_noise(f"step {step}", newton, newton_weight / step_count, sums)
        take_step(values, deviation, newton.entries, layout, transform, models, fit)
    sums = yield create_stage(products)
    values, deviation = add_noise("products", products, products.rho_weight, sums)
    is_released: NDArray[np.bool_] = np.array(x_gate + y_gate)
    return build_answer(values, deviation, products.entries, answer_plan, models, fit, is_released)._asdict()


def _gate_features(family: int, level_gate: list[bool]) -> list[bool]:
    """Return which residual features may be released: those with a level that passes on either side."""
    if family == GAUSSIAN:
        return [True, True]
    if family == LOGIT:
        splits = get_ordinal_splits(len(level_gate))
        return [any(level_gate[:split]) and any(level_gate[split:]) for split in splits]
    return [passes and sum(level_gate) > 1 for passes in level_gate]
