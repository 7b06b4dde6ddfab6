"""Simulated consortia with one known effect each, and their noise-free fits by statsmodels.

Age is in whole years, so a site has 512 covariate patterns. A fit on the patterns' totals equals the fit on
the rows, which makes statsmodels usable on 40 million of them.
"""

from dataclasses import dataclass
from itertools import product
from typing import Literal, NamedTuple

import numpy as np
import statsmodels.api as sm
from scipy.linalg import block_diag
from scipy.optimize import brentq
from scipy.special import expit, logit, softmax

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.meta_analysis import Array as Floats
from fedcausal.effects.meta_analysis import Combination, Estimates, combine_sites
from fedcausal.effects.results import EffectQuestion
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import FollowUp, Subgroup, Variable, VariableType, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import PooledSites

# A site's default for one year.
ALLOWANCE = Price(0.02, 0.1)
QUESTION = EffectQuestion("drug", "outcome", ("age", "disease", "male"))
SETTINGS = ("plain", "null", "interaction", "subgroup", "missing", "site_confounding", "site_effects")
_AGE, _MALE, _DISEASE, _DRUG = np.array(list(product(range(26, 90), (0, 1), (0, 1), (0, 1)))).T
_SCORE = (_AGE - 58) / 14
# The columns of the true model. The treatment is first, and the intercept last.
_DESIGN = np.column_stack([_DRUG, _SCORE, _SCORE**2, _MALE, _DISEASE, _SCORE * _DISEASE, np.ones(len(_AGE))])
_HORIZON = 5.0
# The ordinal outcome's thresholds, relative to the middle one.
_THRESHOLDS = np.array([-1.5, 0.0, 1.3])
# The categorical outcome's levels have these multiples of the predictor, and then these offsets.
LEVEL_FACTORS, _LEVEL_OFFSETS = np.array([0.0, 1.0, -0.5]), np.array([0.0, 0.0, -2.5])
_LEVEL_TYPES: dict[str, tuple[VariableType, int]] = {
    "ordinal": ("ordinal", 4),
    "multinomial": ("categorical", 3),
}


@dataclass(frozen=True)
class Case:
    seed: int
    setting: str = "plain"
    link: Literal["identity", "logit", "log", "ordinal", "multinomial"] = "logit"
    outcome_share: float = 0.01
    treated_share: float = 0.2
    effect: float = 0.4
    site_count: int = 40
    row_count: int = 1_000_000
    # The deviation of the logarithm of the sites' sizes.
    size_deviation: float = 0.0

    @property
    def true_effect(self) -> float:
        return 0.0 if self.setting == "null" else self.effect


class PatternTotals(NamedTuple):
    """For each covariate pattern, over one site's complete cases."""

    # With a column for each level of an ordinal or categorical outcome.
    outcomes: Floats
    # Records, or person-time under the log link.
    sizes: Floats


def generate_study(case: Case) -> tuple[Consortium, list[PatternTotals]]:
    pairs = [_generate_site(case, index) for index in range(case.site_count)]
    variables = [
        Variable(name, "binary", ("0", "1")) if values.dtype == np.uint8 else Variable(name, "continuous")
        for name, values in pairs[0][0].items()
        if name != "years"
    ]
    if case.link in _LEVEL_TYPES:
        outcome_type, level_count = _LEVEL_TYPES[case.link]
        variables[-1] = Variable("outcome", outcome_type, tuple(map(str, range(level_count))))
    # Either end can define the subgroup. The export has values of it in all records.
    restricted_name = ("outcome", "drug")[case.seed % 2]
    dictionary = build_dictionary(
        variables,
        subgroups=[Subgroup(restricted_name, "male", ("1",))] * (case.setting == "subgroup"),
        follow_ups=[FollowUp("outcome", "years", _HORIZON)] * (case.link == "log"),
    )
    # Each marginal gets about the noise that it has among 120 variables, at the quarterly or yearly price.
    rho = 0.03125 if case.row_count >= 800_000 else 0.125
    noise_plan = NoisePlan(rho * len(variables) / 120, floor_share=5 * rho)
    tables = {f"site_{index:02}": MemoryTable(columns) for index, (columns, _) in enumerate(pairs)}
    sites = PooledSites(dictionary, tables, case.seed, noise_plan, thread_count=1)
    return Consortium(sites.build_summary_roster(), sites), [totals for _, totals in pairs]


def _generate_site(case: Case, site_index: int) -> tuple[dict[str, np.ndarray], PatternTotals]:
    generator = np.random.default_rng([case.seed, site_index])
    shares, predictor = _draw_population(case, generator)
    row_count = round(
        case.row_count * generator.lognormal(-(case.size_deviation**2) / 2, case.size_deviation)
    )
    counts = generator.multinomial(row_count, shares)
    columns = {"age": np.repeat(_AGE.astype(np.float32), counts)}
    for name, values in (("male", _MALE), ("disease", _DISEASE), ("drug", _DRUG)):
        columns[name] = np.repeat(values.astype(np.uint8), counts)

    def draw_flags(log_odds: Floats) -> np.ndarray:
        return generator.random(row_count) < np.repeat(expit(log_odds), counts)

    if case.link == "identity":
        columns["outcome"] = generator.normal(np.repeat(predictor, counts)).astype(np.float32)
    elif case.link == "logit":
        columns["outcome"] = draw_flags(predictor).astype(np.uint8)
    elif case.link in _LEVEL_TYPES:
        cumulative = expit(_THRESHOLDS - predictor[:, None])
        if case.link == "multinomial":
            cumulative = softmax(np.outer(predictor, LEVEL_FACTORS) + _LEVEL_OFFSETS, axis=1).cumsum(axis=1)
            cumulative = cumulative[:, :-1]
        is_above = generator.random((row_count, 1)) > np.repeat(cumulative, counts, axis=0)
        columns["outcome"] = is_above.sum(axis=1, dtype=np.uint8)
    else:
        # Treated patients are followed for half as long.
        event_times = generator.exponential(np.repeat(_HORIZON / 2 / np.exp(predictor), counts))
        censoring_times = generator.uniform(0, _HORIZON / (1 + columns["drug"]))
        columns["outcome"] = (event_times < censoring_times).astype(np.uint8)
        columns["years"] = np.minimum(event_times, censoring_times).astype(np.float32)
    is_complete = np.ones(row_count, np.bool_)
    if case.setting == "subgroup":
        is_complete = columns["male"] == 1
    elif case.setting == "missing":
        is_complete = draw_flags(0.4 + 0.7 * _SCORE + 0.8 * _DISEASE + 0.5 * _DRUG + generator.normal(0, 0.5))
        columns["disease"][~is_complete] = MISSING_CODE
    patterns = np.repeat(np.arange(len(counts)), counts)
    if case.link in _LEVEL_TYPES:
        table = np.zeros((len(counts), _LEVEL_TYPES[case.link][1]))
        np.add.at(table, (patterns[is_complete], columns["outcome"][is_complete]), 1)
        return columns, PatternTotals(table, table.sum(axis=1))
    totals = (
        np.bincount(patterns, np.where(is_complete, values, 0.0), len(counts))
        for values in (columns["outcome"], columns.get("years", 1.0))
    )
    return columns, PatternTotals(*totals)


def _draw_population(case: Case, generator: np.random.Generator) -> tuple[Floats, Floats]:
    """Return one site's share of each covariate pattern, and the pattern's linear predictor."""

    def add_intercept(predictor: Floats, share: float) -> Floats:
        target = expit(logit(share) + generator.normal(0, 0.3))
        return predictor + brentq(
            lambda value: np.average(expit(predictor + value), weights=shares) - target, -20, 20
        )

    shares = np.exp(-((_SCORE - generator.normal(0, 0.25)) ** 2) / 2)
    shares *= expit((2 * _DISEASE - 1) * add_intercept(0.6 * _SCORE, 0.25))
    product_effect = 0.5 * (case.setting == "interaction")
    # The disease confounds more at some sites, on both paths, so a common coefficient leaves a bias.
    shift = generator.normal(0, 0.4) * (case.setting == "site_confounding")
    propensity = _DESIGN @ [0, 0.5, -0.1, 0.3, 0.8 + shift, product_effect, 0]
    shares *= expit((2 * _DRUG - 1) * add_intercept(propensity, case.treated_share))
    effect = case.true_effect + generator.normal(0, 0.1) * (case.setting == "site_effects")
    predictor = _DESIGN @ [effect, 0.5, 0.1, 0.3, 0.7 + shift, product_effect, 0]
    if case.setting == "subgroup":
        # Outside the subgroup, the drug and the confounders act differently.
        predictor = np.where(_MALE, predictor, _DESIGN @ [0.5, -0.2, 0, 0, 0, 0, 0.3])
    if case.link != "identity":
        predictor = add_intercept(predictor, case.outcome_share)
    return shares / shares.sum(), predictor


def _fit_totals(case: Case, design: Floats, totals: PatternTotals) -> tuple[float, float]:
    """Return the first coefficient and its variance. A linear outcome has the residual variance 1."""
    family = {"identity": sm.families.Gaussian, "logit": sm.families.Binomial, "log": sm.families.Poisson}
    is_used = totals.sizes > 0
    outcomes, sizes = totals.outcomes[is_used], totals.sizes[is_used]
    model = sm.GLM(outcomes / sizes, design[is_used], family[case.link](), var_weights=sizes)
    result = model.fit(scale=1.0, tol=1e-4)
    return result.params[0], result.bse[0] ** 2


def get_design(case: Case) -> Floats:
    return np.delete(_DESIGN, 3, axis=1) if case.setting == "subgroup" else _DESIGN


def fit_exact_meta_analysis(case: Case, totals: list[PatternTotals]) -> Combination:
    values, variances = np.transpose([_fit_totals(case, get_design(case), item) for item in totals])
    return combine_sites(Estimates(values, variances, np.zeros(len(totals))))


def build_pooled_design(case: Case, site_count: int) -> Floats:
    """Each site has its own intercept, and its own coefficient of the disease if those differ.

    The treatment is the first column, and the last site's intercept the last.
    """
    design = get_design(case)
    local_columns = [-3, -1] if case.setting == "site_confounding" else [-1]
    common = np.tile(np.delete(design, local_columns, axis=1), (site_count, 1))
    return np.hstack([common, block_diag(*[design[:, local_columns]] * site_count)])


def fit_pooled_rows(case: Case, totals: list[PatternTotals]) -> float:
    design = build_pooled_design(case, len(totals))
    return _fit_totals(case, design, PatternTotals(*np.concatenate(totals, axis=1)))[0]
