"""How common a fit's outcome is in the records of each contrast, which decides the form of its E-value."""

from collections.abc import Sequence

import numpy as np

from fedcausal.effects.equations import CohortSums, Solution
from fedcausal.effects.fit_records import FitPlan
from fedcausal.effects.meta_analysis import Array

# The candidates for the log odds of the outcome where every indicator of `by` has its mean.
_OFFSETS = np.linspace(-15, 15, 601)


def estimate_outcome_shares(plan: FitPlan, items: Sequence[CohortSums], solution: Solution) -> list[float]:
    """The marginals give the share in all records, and the coefficients that in a subgroup."""
    estimand = plan.estimand
    if estimand.measure not in ("odds_ratio", "hazard_ratio"):
        return []
    feature_count = sum(contrast.reference_index is None for contrast in estimand.contrasts)
    level_count = len(estimand.contrasts) // feature_count
    weights = np.square([item.cohort.scales[0] for item in items])
    starts = np.array([item.start for item in items])
    coefficients = np.average(starts + solution.steps.steps, axis=0, weights=weights)
    # The indicators of `by` follow the exposure's features and their products with those.
    first_index = 1 + len(estimand.contrasts)
    level_effects = np.append(0.0, coefficients[first_index : first_index + level_count - 1])
    centers = np.zeros(level_count - 1)
    if entries := next((item for cohort in plan.cohorts for item in cohort.contrasts[:1] if item), None):
        centers = -np.array([weight for _, weight in entries[1:]]) / entries[0][1]
    level_shares = np.append(1 - centers.sum(), centers)
    level_effects -= level_shares @ level_effects
    mean_shares = _compute_probabilities(_OFFSETS[:, None] + level_effects) @ level_shares
    offset = float(np.interp(estimand.outcome_share, mean_shares, _OFFSETS))
    if estimand.measure == "odds_ratio":
        # A filter can select records in which the outcome is more common than in the marginals.
        means = np.array([item.cohort.response_mean for item in items])
        offset = max(offset, np.average(np.log(means / (1 - means)), weights=weights) + coefficients[0])
    return np.repeat(_compute_probabilities(offset + level_effects), feature_count).tolist()


def _compute_probabilities(log_odds: Array) -> Array:
    return 1 / (1 + np.exp(-log_odds.clip(-50, 50)))
