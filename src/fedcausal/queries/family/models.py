"""The families of a query as one cohort can compute them. Nothing here reads a record."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass

from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.protocol.family_queries import Family, FamilyQuery, Feature, Missing
from fedcausal.queries.family.features import MAX_INTEGER, FeatureTable, FeatureTables, uncenter_table

# The product of two integer features is divided by this, so that it has their range.
PRODUCT_DIVISOR = MAX_INTEGER + 1
# Coefficients that can predict this many times the largest response leave no integer precision for it.
_MAX_RESIDUAL_RATIO = 1000.0
# Under the log link, a record is weighted so that its fitted value stays under this many largest responses.
_MAX_FITTED_RATIO = 0.5
# Terms are centered, so the intercept needs less precision than a tested term.
_INTERCEPT_WEIGHT = 1.0
# A smaller coefficient for one integer unit counts as 0. In the kernel it could give subnormal numbers, which
# are slow on some processors, so the duration of a pass would depend on the records that have the term.
_MIN_UNIT_COEFFICIENT = 1e-20


@dataclass(frozen=True)
class ModelTerm:
    """A term that varies in the cohort. Its value is `unit` times an integer."""

    # In the family's score vector.
    index: int
    # Empty for the intercept.
    factors: tuple[FeatureTable, ...]
    unit: float
    # Where the factors have values, and if they are independent.
    deviation: float
    jump: float
    coefficient: float = 0.0
    weight: float = 1.0
    # The expected share of the family's complete cases in which the factors have values.
    observed_share: float = 1.0


@dataclass(frozen=True)
class Model:
    # In `FamilyQuery.families`.
    index: int
    family: Family
    response: FeatureTable
    exposure: FeatureTable | None
    # The intercept is first.
    terms: tuple[ModelTerm, ...]
    required_names: tuple[str, ...]
    optional_names: tuple[str, ...]
    # The regressors that many complete cases may lack: incomplete optional ones, and those with a subgroup.
    partial_names: tuple[str, ...]
    # The variables that decide whether one of the family's variables applies to a record.
    selector_names: frozenset[str]
    predictor_deviation: float
    # The residual's expected standard deviation, and its largest magnitude: at average terms, and at any.
    residual_deviation: float
    typical_max_residual: float
    max_residual: float
    # The expected and the largest value of the variance function: 1, p (1 - p), or the fitted count.
    mean_variance: float
    max_variance: float
    complete_share: float

    @property
    def outcome_names(self) -> list[str]:
        return [feature.variable for feature in self.family.outcome_features]

    @property
    def variable_names(self) -> list[str]:
        return [*self.outcome_names, *self.required_names, *self.optional_names]


def build_models(query: FamilyQuery, tables: FeatureTables) -> list[Model]:
    """Omit each family with a constant outcome, an absent required variable, or coefficients out of range."""
    models = (_build_model(index, family, tables) for index, family in enumerate(query.families))
    return [model for model in models if model]


def assign_chains(models: Sequence[Model]) -> list[int]:
    """Return each model's chain: the first one in which no earlier model has read its outcome.

    The models of a chain share one norm bound, so a record's weight depends on what the earlier ones read.
    """
    read_names: list[set[str]] = []
    chains = []
    for model in models:
        candidates = (
            index for index, names in enumerate(read_names) if names.isdisjoint(model.outcome_names)
        )
        chain = next(candidates, len(read_names))
        if chain == len(read_names):
            read_names.append(set())
        read_names[chain].update(model.variable_names, model.selector_names)
        chains.append(chain)
    return chains


def get_largest_value(table: FeatureTable) -> float:
    """Return the largest value of the feature before centering."""
    return table.center + table.unit * int(table.integers.max())


def _build_model(index: int, family: Family, tables: FeatureTables) -> Model | None:
    response = tables.get_table(family.response)
    exposure = tables.get_table(family.exposure) if family.exposure else None
    filter_names = {item.variable for item in family.filters}
    optional_names = set(family.optional) - filter_names
    required_names = sorted(
        {item.variable for term in family.terms for item in term} - optional_names | filter_names
    )
    if not response or (family.exposure and not exposure) or set(required_names) - tables.marginals.keys():
        return None
    unexplained_share = family.residual_deviation * family.residual_deviation
    if family.link == "identity":
        offset, mean_variance, max_variance = 0.0, 1.0, 1.0
        max_residual = response.magnitude
    elif family.link == "logit":
        offset = compute_logarithm(response.mean / (1 - response.mean))
        mean_variance = unexplained_share * response.deviation * response.deviation
        max_variance, max_residual = 0.25, 1.0
    else:
        mean_variance = max(response.mean, response.unit / MAX_INTEGER)
        offset = compute_logarithm(mean_variance)
        if exposure:
            offset += compute_logarithm(get_largest_value(exposure) / max(exposure.mean, exposure.unit))
        max_residual = get_largest_value(response)
        max_variance = _MAX_FITTED_RATIO * max_residual
    terms = _build_terms(family, tables, offset)
    typical_max_residual = max_residual
    if family.link == "identity":
        max_residual += math.fsum(
            abs(term.coefficient) * math.prod(item.magnitude for item in term.factors) for term in terms
        )
        if max_residual > _MAX_RESIDUAL_RATIO * response.magnitude:
            return None
    effects = [(term.coefficient * term.deviation, term.observed_share) for term in terms[1:]]
    predictor_deviation = math.sqrt(math.fsum(effect * effect * share for effect, share in effects))
    shares = [family.complete_share, tables.get_observed_share(response.variable)]
    shares += [1 - tables.get_missing_share(name) for name in required_names]
    used_names = {factor.variable for term in terms for factor in term.factors}
    return Model(
        index=index,
        family=family,
        response=response,
        exposure=exposure,
        terms=tuple(terms),
        required_names=tuple(required_names),
        partial_names=tuple(
            name
            for name in sorted(used_names)
            if tables.list_selectors(name) or (name in optional_names and tables.marginals[name].needs_mask)
        ),
        optional_names=tuple(sorted(used_names & optional_names)),
        selector_names=frozenset(
            name for feature in family.features for name in tables.list_selectors(feature.variable)
        ),
        predictor_deviation=predictor_deviation,
        residual_deviation=family.residual_deviation * response.deviation,
        typical_max_residual=typical_max_residual,
        max_residual=max_residual,
        mean_variance=mean_variance,
        max_variance=max_variance,
        complete_share=min(shares),
    )


def _build_terms(family: Family, tables: FeatureTables, offset: float) -> list[ModelTerm]:
    coefficients = family.coefficients or (0.0,) * (1 + len(family.terms))
    weights = family.term_weights or (1.0,) * len(family.terms)
    terms = [ModelTerm(0, (), 1 / MAX_INTEGER, 1.0, 1.0, coefficients[0] + offset, _INTERCEPT_WEIGHT)]
    time_indices = family.time_term_indices
    # Terms repeat their features, and a consortium's explanations build some 10,000 models.
    known = {
        item: (
            table := tables.get_table(item),
            _estimate_observed_share(family, item, tables) if table else 0.0,
        )
        for item in set(itertools.chain.from_iterable(family.terms))
    }
    for index, features in enumerate(family.terms, 1):
        factors, unit, deviation, jump, share = [], 1.0, 1.0, 1.0, math.inf
        for feature in features:
            table, own_share = known[feature]
            if table is None:
                break
            factors.append(table := uncenter_table(table) if index in time_indices else table)
            unit, deviation, jump = unit * table.unit, deviation * table.deviation, jump * table.jump
            share = min(share, own_share)
        else:
            unit *= PRODUCT_DIVISOR if len(factors) == 2 else 1
            coefficient = (
                coefficients[index] if abs(coefficients[index] * unit) >= _MIN_UNIT_COEFFICIENT else 0.0
            )
            terms.append(
                ModelTerm(
                    index, tuple(factors), unit, deviation, jump, coefficient, weights[index - 1], share
                )
            )
    return terms


def _estimate_observed_share(family: Family, feature: Feature, tables: FeatureTables) -> float:
    if isinstance(feature, Missing):
        return 1.0
    name = feature.variable
    return tables.get_observed_share(name) / (
        1 if name in family.optional else 1 - tables.get_missing_share(name)
    )
