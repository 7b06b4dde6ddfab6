"""A roster's cohorts with their released marginals, and which of them can answer a question."""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, cached_property, lru_cache
from itertools import combinations
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.effects import wording
from fedcausal.effects.baseline_hazard import MAX_TIED_COUNT, TIME_PROBABILITIES
from fedcausal.effects.fit_records import ModelCohort
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.results import AbsentSite
from fedcausal.effects.tails import (
    bound_slope_error,
    bound_suppressed_distance,
    has_unresolved_tail,
    remove_false_tails,
)
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.dictionary import Dictionary, Subgroup
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import Levels
from fedcausal.protocol.queries import MarginalQuery, Query
from fedcausal.protocol.roster import Roster, RosterCohort
from fedcausal.queries.family.features import FeatureTable, FeatureTables
from fedcausal.queries.family.models import Model, ModelTerm
from fedcausal.queries.features import FeatureMapBuilder
from fedcausal.queries.marginal.answer import (
    QUANTILE_PROBABILITIES,
    Marginal,
    decode_marginals,
    decode_time_marginals,
)
from fedcausal.queries.subgroups import find_selectors

# Of the commonest level's records.
MAX_MERGED_SHARE = 0.02
_RANGE_PROBABILITIES = np.array([QUANTILE_PROBABILITIES[0], 0.5, QUANTILE_PROBABILITIES[-1]])
_POINT_PROBABILITIES = (np.arange(200) + 0.5) / 200
# At 5 kB each.
_CACHED_POINTS_COUNT = 16_000


class Points(NamedTuple):
    # Indices into the variable's feature tables.
    codes: NDArray[np.int64]
    weights: Array
    values: Array


@dataclass(frozen=True, eq=False)
class ReleasedCohort:
    site: str
    cohort: RosterCohort
    dictionary: Dictionary
    marginal_answer: Arrays

    def __post_init__(self) -> None:
        # Every estimate asks these of each of its cohorts.
        for name in (
            "get_range",
            "get_variance",
            "has_suppressed_level",
            "has_merged_levels",
            "has_unresolved_tail",
            "bound_suppressed_distance",
        ):
            object.__setattr__(self, name, cache(getattr(self, name)))

    @cached_property
    def all_marginals(self) -> list[Marginal]:
        """For each of the cohort's variables, also those that the count gate suppresses."""
        variables = list(map(self.dictionary.get_variable, self.cohort.variable_names))
        return decode_marginals(variables, self.marginal_answer)

    @cached_property
    def feature_maps(self) -> FeatureMapBuilder:
        return FeatureMapBuilder(self.all_marginals, self.marginal_answer)

    @cached_property
    def variable_indices(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.cohort.variable_names)}

    @cached_property
    def tables(self) -> FeatureTables:
        selectors = find_selectors(self.dictionary, self.cohort.variable_names)
        times = decode_time_marginals(self.dictionary, self.cohort.variable_names, self.marginal_answer)
        return FeatureTables(
            self.all_marginals, float(self.marginal_answer["noise_factor"][0]), selectors, times
        )

    def get_marginal(self, name: str) -> Marginal:
        return self.tables.marginals[name]

    def get_range(self, name: str) -> Array:
        """Return a continuous variable's lowest released quantile, its median and its highest quantile."""
        return self.get_marginal(name).get_quantiles(_RANGE_PROBABILITIES)

    def get_variance(self, name: str) -> float:
        """Return it in recorded units or levels."""
        marginal = self.get_marginal(name)
        if marginal.variable.is_discrete:
            return float(
                np.cov(np.arange(len(marginal.level_counts)), aweights=marginal.level_counts, ddof=0)
            )
        return float(marginal.get_quantiles(_POINT_PROBABILITIES).var())

    def has_variables(self, names: Collection[str]) -> bool:
        return all(map(self.tables.marginals.__contains__, names))

    def has_suppressed_level(self, name: str) -> bool:
        return not self.get_marginal(name).level_counts.all()

    def has_merged_levels(self, name: str) -> bool:
        """Return whether the levels that the count gate suppresses hold a notable share of the records.

        A site gives those records the features of a released level. On far ordinal levels, a few suffice.
        """
        marginal = self.get_marginal(name)
        if marginal.variable.type == "ordinal" and (
            bound_slope_error(marginal, self.bound_suppressed_distance(name)) > MAX_MERGED_SHARE
        ):
            return True
        counts = marginal.level_counts
        merged_count = self.cohort.noisy_record_count - marginal.observed_count - marginal.missing_count
        noise = self.count_noise * math.sqrt(np.count_nonzero(counts) + 2)
        return not counts.all() and merged_count > max(2 * noise, MAX_MERGED_SHARE * counts.max())

    def miscodes_levels(self, feature: Levels) -> bool:
        """Return whether a suppressed level gets another value of the indicator `feature` than its own."""
        if (table := self.tables.get_table(feature)) is None:
            return False
        values = table.center + table.unit * table.integers[: len(feature.values)]
        return not np.allclose(values, feature.values, atol=0.5)

    def has_unresolved_tail(self, name: str) -> bool:
        return has_unresolved_tail(self.get_marginal(name), self.count_noise)

    def bound_suppressed_distance(self, name: str) -> float:
        cohort = self.cohort
        return bound_suppressed_distance(
            self.get_marginal(name),
            cohort.noisy_record_count,
            self.count_noise,
            cohort.noise_plan.min_record_count,
        )

    @cached_property
    def count_noise(self) -> float:
        """About the standard deviation of the noise on a count of the marginal answer."""
        return float(self.marginal_answer["noise_factor"][0]) * math.sqrt(len(self.cohort.variable_names))


class Consortium:
    """Reads no answer of `withheld_sites`, so no result depends on one."""

    def __init__(self, roster: Roster, source: AnswerSource, withheld_sites: Collection[str] = ()) -> None:
        self.roster, self.dictionary, self.source = roster, roster.dictionary, source
        self._withheld_sites = withheld_sites
        # The plan's coefficients come from its contributors' answers, so it is withheld with any of them.
        self.has_plan = set(withheld_sites).isdisjoint(roster.list_plan_contributors())
        self._subgroups = {subgroup.name: subgroup for subgroup in roster.dictionary.subgroups}
        self._site_variables = {site.name: site.variable_names for site in roster.sites}
        self._distributions: dict[str, dict[ReleasedCohort, Marginal]] = {}
        self.get_points = lru_cache(_CACHED_POINTS_COUNT)(self._build_points)

    @cached_property
    def cohorts(self) -> list[ReleasedCohort]:
        sites = [site for site in self.roster.sites if site.name not in self._withheld_sites]
        pairs = [(site.name, cohort) for site in sites for cohort in site.cohorts]
        keys = [AnswerKey(site, cohort.cohort_id, MarginalQuery()) for site, cohort in pairs]
        answers = self.source.get_answers(keys) if keys else []
        return [
            ReleasedCohort(site, cohort, self.dictionary, answer)
            for (site, cohort), answer in zip(pairs, answers, strict=True)
        ]

    def get_distribution(self, cohort: ReleasedCohort, name: str) -> Marginal:
        """Return the cohort's marginal without a false tail."""
        if name not in self._distributions:
            cohorts = [item for item in self.cohorts if item.has_variables([name])]
            marginals = remove_false_tails(
                [item.get_marginal(name) for item in cohorts], [item.count_noise for item in cohorts]
            )
            self._distributions[name] = dict(zip(cohorts, marginals, strict=True))
        return self._distributions[name][cohort]

    def _build_points(self, cohort: ReleasedCohort, name: str) -> Points:
        """Return `get_distribution` as its levels, or as equally probable quantiles."""
        marginal = self.get_distribution(cohort, name)
        if grid := cohort.tables.get_grid(name):
            values = marginal.get_quantiles(_POINT_PROBABILITIES)
            return Points(grid.encode_values(values), np.ones(len(values)), values)
        levels = np.arange(len(marginal.level_counts))
        return Points(levels, marginal.level_counts.astype(np.float64), levels.astype(np.float64))

    def read_answers(self, cohorts: Sequence[ReleasedCohort], query: Query) -> list[Arrays]:
        keys = [AnswerKey(item.site, item.cohort.cohort_id, query) for item in cohorts]
        return self.source.get_answers(keys) if keys else []

    def list_subgroups(self, name: str) -> list[Subgroup]:
        """Return the variable's `applies_if`, its selector's, and so on, as far as a site can apply them."""
        subgroup = self._subgroups.get(name)
        if not subgroup or not any(
            {name, subgroup.selector} <= item for item in self._site_variables.values()
        ):
            return []
        return [subgroup, *self.list_subgroups(subgroup.selector)]

    def list_needed_names(self, names: Sequence[str]) -> list[str]:
        """Add the selectors. A cohort without one keeps whatever its export has outside the subgroup."""
        selectors = (subgroup.selector for name in names for subgroup in self.list_subgroups(name))
        return list(dict.fromkeys([*names, *selectors]))

    def select_cohorts(self, names: Sequence[str]) -> list[ReleasedCohort]:
        needed_names = self.list_needed_names(names)
        return [cohort for cohort in self.cohorts if cohort.has_variables(needed_names)]

    def iterate_absent_sites(
        self, present_sites: Collection[str], names: Sequence[str]
    ) -> Iterator[AbsentSite]:
        """`names` start with the exposure and the outcome."""
        needed_names = self.list_needed_names(names)
        for site, held_names in self._site_variables.items():
            if site not in present_sites:
                lacking = [name for name in needed_names if name not in held_names]
                yield wording.describe_absence(site, lacking, names[:2], site in self._withheld_sites)


def pool_level_counts(cohorts: Sequence[ReleasedCohort], name: str) -> Array:
    return np.sum([cohort.get_marginal(name).level_counts for cohort in cohorts], axis=0, dtype=np.float64)


def collect_permitted_levels(dictionary: Dictionary, subgroups: Sequence[Subgroup]) -> Mapping[str, set[int]]:
    """Return, for each selector, the indices of the levels that lie in all of `subgroups`."""
    permitted: dict[str, set[int]] = {}
    for subgroup in subgroups:
        indices = set(map(dictionary.get_variable(subgroup.selector).levels.index, subgroup.levels))
        permitted[subgroup.selector] = indices & permitted.get(subgroup.selector, indices)
    return permitted


def predict_scales(cohort: ReleasedCohort, model: Model) -> Array:
    """Return the root of each diagonal information entry, as the released marginals predict it."""
    marginal = cohort.get_marginal(model.family.response.variable)
    total = (marginal.observed_count + marginal.missing_count) * model.complete_share * model.mean_variance
    scales = np.zeros(model.family.size)
    for term in model.terms:
        scales[term.index] = term.deviation * math.sqrt(term.observed_share * total)
    return scales


def _predict_correlations(tables: FeatureTables, model: Model) -> Iterator[tuple[int, int, float]]:
    """If the variables are independent, only terms of the same variables correlate: through their levels."""

    @cache
    def correlate_factors(first: FeatureTable, second: FeatureTable) -> float:
        counts = tables.marginals[first.variable].level_counts
        if first is second or not len(counts):
            return float(first is second)
        first_values, second_values = (item.unit * item.integers[: len(counts)] for item in (first, second))
        products = (counts * first_values * second_values).sum() / counts.sum()
        return float(products) / (first.deviation * second.deviation)

    groups: dict[tuple[str, ...], list[ModelTerm]] = {}
    for term in model.terms:
        names = tuple([factor.variable for factor in term.factors])
        # The features of a continuous variable are taken as uncorrelated.
        if len(names) != 1 or len(tables.marginals[names[0]].level_counts):
            groups.setdefault(names, []).append(term)
    for first, second in (pair for group in groups.values() for pair in combinations(group, 2)):
        if value := round(math.prod(map(correlate_factors, first.factors, second.factors)), 4):
            yield first.index, second.index, value


def describe_cohort(
    cohort: ReleasedCohort,
    tables: FeatureTables,
    model: Model,
    scales: Array,
    contrasts: tuple[tuple[tuple[int, float], ...], ...],
) -> ModelCohort:
    """`tables` are those that `model` was built from. With filters they differ from the cohort's own."""
    marginal = cohort.get_marginal(model.response.variable)
    time_quantiles, event_count, person_time = _list_time_quantiles(tables, model), None, None
    if model.exposure:
        event_count, person_time = (
            mean * marginal.observed_count for mean in (marginal.outcome_mean, marginal.time_mean)
        )
    return ModelCohort(
        cohort.site,
        cohort.cohort.cohort_id,
        tuple(scales.tolist()),
        tuple(_predict_correlations(tables, model)),
        contrasts,
        model.response.deviation,
        model.response.mean,
        event_count,
        person_time,
        time_quantiles,
        first_time=_find_first_time(tables, model, time_quantiles[-1]) if time_quantiles else msgspec.UNSET,
    )


def _find_first_time(tables: FeatureTables, model: Model, end: float) -> float:
    """Return the end of the site's grid cell that holds time 0, or time 1 in a long follow-up."""
    assert model.family.exposure
    grid = tables.get_grid(model.family.exposure.variable)
    assert grid
    [cell] = grid.encode_values(np.array([1.0 if end > MAX_TIED_COUNT else 1e-9 * end]))
    return float(f"{grid.decode_positions(np.array([cell + 1.0]))[0].clip(end / 4096, end / 16):.6g}")


def _list_time_quantiles(tables: FeatureTables, model: Model) -> tuple[float, ...]:
    if not (model.family.exposure and model.family.time_term_indices):
        return ()
    name, horizon = model.family.exposure.variable, model.family.exposure.knots[-1]
    end = min((item.horizon for item in tables.follow_ups if item.time == name), default=horizon)
    quantiles = tables.marginals[name].get_quantiles(TIME_PROBABILITIES[1:-1]).clip(0, end)
    return (0.0, *np.sort(quantiles).tolist(), end)
