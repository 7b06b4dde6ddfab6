"""Sites in memory that answer questions about effects: from the moments, from a fit, or from the search."""

import math
from functools import cached_property

import numpy as np
import pytest
from msgspec.structs import astuple

from benchmarks.fitted_effects.studies import ALLOWANCE
from fedcausal.effects.estimator import MAX_CONTRAST_COUNT, EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FitBudget
from fedcausal.effects.planning import plan_fits
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import PooledSites

ROW_COUNT = 250_000

NOISE_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an export's answers share one noise floor, which widens this"
)
# Runs a test once for coverage, and once with its limits on the error and the width too.
with_and_without_limits = pytest.mark.parametrize(
    "has_limits", [False, pytest.param(True, marks=NOISE_XFAIL)]
)


class EffectStudy:
    def __init__(self, dictionary, tables, seed, min_record_count=10):
        noise_plan = NoisePlan(min_record_count=min_record_count)
        self.tables = tables
        self.sites = PooledSites(dictionary, tables, seed, noise_plan, thread_count=1)
        self.roster = self.sites.build_summary_roster()
        self.estimator = EffectEstimator(self.roster, self.sites)
        self.budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in self.roster.sites}

    def estimate_effects(self, exposure, outcome, given=(), max_count=MAX_CONTRAST_COUNT):
        """Use the moments without covariates, and otherwise a fit that takes the whole allowance."""
        if given:
            return self.fit_effects(exposure, outcome, given)
        return self.estimator.estimate_effects(EffectQuestion(exposure, outcome), max_count)

    def plan_fits(self, exposure, outcome, given=(), share=1.0, **options):
        question = EffectQuestion(exposure, outcome, tuple(given), **options)
        return plan_fits(self.estimator.consortium, [question], self.budgets, share)

    def fit_effects(self, *arguments, **options):
        results = [run_fit(plan, self.sites).result for plan in self.plan_fits(*arguments, **options)]
        if refusals := [result.refusal for result in results if result.refusal]:
            raise EffectRefusedError(refusals[0])
        return [effect for result in results for effect in result.effects]

    @cached_property
    def searched_estimator(self):
        """It also has the answers to the query plan."""
        return EffectEstimator(self.sites.build_roster()[0], self.sites)

    def read_effects(self, exposure, outcome, given=(), **options):
        """Return what plain `effect` gives after a search."""
        return self.searched_estimator.estimate_effects(
            EffectQuestion(exposure, outcome, tuple(given), **options)
        )


def create_study(
    draw_columns,
    subgroups=(),
    seed=1,
    discrete_type="categorical",
    min_record_count=10,
    site_count=4,
    **types,
):
    """A boolean column is binary, and an integer one has `discrete_type`. Masked values are missing.

    `types` are the dictionary's `follow_ups`, `counts` and `dates`.
    """
    tables = {}
    for site in range(site_count):
        columns = draw_columns(np.random.default_rng([seed, site]))
        tables[str(site)] = MemoryTable(
            {
                name: np.ma.filled(values.astype(np.float32), np.nan)
                if values.dtype == float
                else np.ma.filled(values.astype(np.uint8), MISSING_CODE)
                for name, values in columns.items()
            }
        )
    variables = [
        Variable(name, "continuous")
        if values.dtype == float
        else Variable(
            name,
            "binary" if values.dtype == bool else discrete_type,
            tuple(map(str, range(values.max() + 1))),
        )
        for name, values in columns.items()
        if all(name != follow_up.time for follow_up in types.get("follow_ups", ()))
    ]
    return EffectStudy(
        build_dictionary(variables, subgroups=subgroups, **types), tables, seed, min_record_count
    )


def draw_binary(rng, log_odds):
    return rng.logistic(size=ROW_COUNT) < log_odds


def check_effect(effect, expected, max_error, max_margin, has_limits=True):
    """The three numbers are logarithms for a ratio."""
    estimate, lower, upper = map(math.log if effect.is_ratio else float, astuple(effect.combined))
    assert lower < expected < upper, (estimate, lower, upper)
    is_precise = abs(estimate - expected) < max_error and (upper - lower) / 2 < max_margin
    assert is_precise or not has_limits, (estimate, lower, upper)


def check_estimate(effect, expected, max_error, max_margin):
    """Like `check_effect`, but the error may reach 1.5 margins, since one 95% interval in 20 misses."""
    estimate, lower, upper = map(math.log if effect.is_ratio else float, astuple(effect.combined))
    margin = (upper - lower) / 2
    assert abs(estimate - expected) < min(max_error, 1.5 * margin) and margin < max_margin, (estimate, margin)
