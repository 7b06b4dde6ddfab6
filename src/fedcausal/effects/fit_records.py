"""What is stored about a fit: its plan, the starting point of each round, and its result."""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from fedcausal.effects.baseline_hazard import Baseline, apply_baseline
from fedcausal.effects.results import AbsentSite, Effect, EffectQuestion, Measure
from fedcausal.effects.time_spectrum import list_spectrum_families
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import MAX_FIT_QUERY_COUNT, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import Family, FamilyQuery, Feature, Levels, Spline, build_family_query
from fedcausal.protocol.roster import Roster

# Increment when the same answers can give another round or result.
FIT_CODE_VERSION = 5
# The test code version of the first release with each fit code version.
_FIRST_TEST_CODE_VERSIONS = {1: 8, 2: 9, 3: 10, 4: 11, 5: 12}
# A fit goes without the sites that cannot take part, if they are at most this share of its sites.
MAX_ABSENT_SITE_SHARE = 0.2
# Each round is one query to each cohort.
MAX_ROUND_COUNT = 7


class FitBudget(msgspec.Struct, frozen=True):
    """A site's allowance for the fits on one year's exports."""

    allowance: Price
    remaining: Price
    remaining_query_count: int = MAX_FIT_QUERY_COUNT
    # By fit id: the share of the allowance that the site's ledger has charged. Those queries are free.
    paid_shares: dict[str, float] = {}

    @property
    def remaining_share(self) -> float:
        if not (self.allowance.rho and self.allowance.floor_share):
            return 0.0
        return min(
            self.remaining.rho / self.allowance.rho, self.remaining.floor_share / self.allowance.floor_share
        )


class Contrast(msgspec.Struct, frozen=True):
    """One reported effect. Each cohort expresses it as a weighted sum of its coefficients."""

    title: str
    # As `Effect.contrast`.
    label: str
    # The exposure's difference, in standard deviations of a numeric one. It is 1 for two levels.
    size: float = 1.0
    # With `by`: the index of the same contrast in the first of its levels.
    reference_index: int | None = None


class Estimand(msgspec.Struct, frozen=True):
    question: EffectQuestion
    measure: Measure
    contrasts: tuple[Contrast, ...]
    # The share of the records with the outcome, for the E-value.
    outcome_share: float = 0.0
    # Sentences about the model, which follow each estimate.
    notes: tuple[str, ...] = ()
    # If the only contrast compares two levels: the share of the records in the second. Otherwise 0.
    # It is unset in an earlier release's fit, whose signed bytes must not change.
    exposed_share: float | msgspec.UnsetType = msgspec.UNSET


class ModelCohort(msgspec.Struct, frozen=True):
    """What one cohort's released marginals say about a model."""

    site: str
    cohort_id: str
    # For each coefficient: the predicted root of its information. It is 0 for a constant term.
    scales: tuple[float, ...]
    # The predicted correlations that are not 0, each with the indices of its two coefficients.
    correlations: tuple[tuple[int, int, float], ...]
    # For each contrast: its nonzero weights, as a coefficient's index and a value. Empty if it has none here.
    contrasts: tuple[tuple[tuple[int, float], ...], ...]
    response_deviation: float
    response_mean: float
    # As in `SiteInterval`.
    event_count: float | None = None
    person_time: float | None = None
    # For a model with time terms: the follow-up times at `TIME_PROBABILITIES`, from 0 to the longest.
    time_quantiles: tuple[float, ...] = ()
    # For a difference in an ordinal outcome: the most that its suppressed levels can change each contrast.
    tail_biases: tuple[float, ...] = ()
    # They replace the filters of the plan's family, and also exclude the cohort's suppressed levels.
    # Unset before code version 4.
    filters: tuple[Levels, ...] | msgspec.UnsetType = msgspec.UNSET
    # The most that suppressed levels without a filter can change each contrast. Unset if there are none.
    merged_biases: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    # With `time_quantiles`: the follow-up times up to this one count as tied. Unset before code version 5.
    first_time: float | msgspec.UnsetType = msgspec.UNSET
    # The arguments of `replace_lines`. Unset if the family's own limits suit the cohort.
    lines: tuple[Spline, ...] | msgspec.UnsetType = msgspec.UNSET
    # For a ratio: the factor in the exposure's line and in `contrasts` that gives it the median cohort's
    # deviation, so that the pooled step suits a cohort with another unit. Unset if it is 1.
    exposure_factor: float | msgspec.UnsetType = msgspec.UNSET


class FitPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Everything about a fit that is fixed before its first charge."""

    estimand: Estimand
    # Which of the question's models this is: a categorical outcome has one for each level but the reference.
    model_index: int
    model_count: int
    # The site and id of each cohort whose marginals and moments shaped the model. They include `cohorts`.
    sources: tuple[tuple[str, str], ...]
    # Without coefficients. Its first `main_term_count` terms are the exposure and the covariates themselves.
    family: Family
    main_term_count: int
    cohorts: tuple[ModelCohort, ...]
    # For each cohort: the price of all rounds, which is `share` of its site's yearly allowance.
    prices: tuple[Price, ...]
    share: float
    absent_sites: tuple[AbsentSite, ...]
    # Of the most precise contrast: half the interval's width, on the scale of the link, and its ratio to the
    # width without privacy noise. Both assume that the sites have equal effects.
    predicted_margin: float
    predicted_width_ratio: float
    code_version: int = FIT_CODE_VERSION
    # Those of `absent_sites` that count toward `MAX_ABSENT_SITE_SHARE`. Unset if there are none.
    excluded_site_count: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def max_absent_count(self) -> int:
        """How many of `site_names` a round can go without."""
        excluded_count = self.excluded_site_count or 0
        return max(compute_max_absent_count(len(self.site_names) + excluded_count) - excluded_count, 0)

    @property
    def fit_id(self) -> str:
        cohorts = [(cohort.site, cohort.cohort_id) for cohort in self.cohorts]
        keys = self.sources if self.code_version >= 4 else cohorts
        return compute_fit_id(self.estimand.question, self.model_index, keys, self.share, self.code_version)

    @property
    def has_constant_baseline(self) -> bool:
        """Release 0.8.0 stored such fits. Their result is a rate ratio, and a new fit replaces them."""
        return self.estimand.measure == "hazard_ratio" and not self.family.time_term_indices

    @property
    def is_cut(self) -> bool:
        """Whether the model is one of an ordinal outcome's cumulative logits.

        The logits of a categorical outcome differ by their filter, which selects the two compared levels.
        """
        name = self.estimand.question.outcome
        is_paired = any((item.variable, sum(item.values)) == (name, 2) for item in self.family.filters)
        return self.estimand.measure == "odds_ratio" and self.model_count > 1 and not is_paired

    @property
    def site_names(self) -> list[str]:
        return sorted({cohort.site for cohort in self.cohorts})

    def applies_to(self, roster: Roster, withheld_sites: Collection[str] = ()) -> bool:
        """A fit outlasts added cohorts and sites, but not the replacement of a cohort that it read.

        Every round depends on all of its sites, so one that withholds its evidence conceals the whole fit.
        A graph has no fit of a later release, which the release that verifies the graph could not repeat.
        """
        if _FIRST_TEST_CODE_VERSIONS.get(self.code_version, 0) > roster.test_code_version:
            return False
        cohorts = {(site.name, cohort.cohort_id) for site in roster.sites for cohort in site.cohorts}
        used = [*self.sources, *((cohort.site, cohort.cohort_id) for cohort in self.cohorts)]
        return all(key in cohorts and key[0] not in withheld_sites for key in used)


class FitRound(msgspec.Struct, frozen=True, kw_only=True):
    # Of `FitPlan.prices`.
    share: float
    # For each cohort of the plan.
    coefficients: tuple[tuple[float, ...], ...]
    # For each cohort, if the model has time terms.
    baselines: tuple[Baseline, ...] = ()
    residual_deviation: float = 1.0
    is_last: bool = False
    # The cohorts whose answers count. None until the round has ended.
    answered_indices: tuple[int, ...] | None = None
    # Set for the round of `time_spectrum.py`, which takes no Newton step: the period of the lowest frequency.
    spectrum_period: float | msgspec.UnsetType = msgspec.UNSET

    def list_keys(self, plan: FitPlan) -> list[AnswerKey]:
        """Return the query of each cohort of the plan."""
        return [
            AnswerKey(cohort.site, cohort.cohort_id, replace(query, price=price.scale_by(self.share)))
            for cohort, price, query in zip(plan.cohorts, plan.prices, self._list_queries(plan), strict=True)
        ]

    def _list_queries(self, plan: FitPlan) -> list[FamilyQuery]:
        """They have no price yet."""
        if self.spectrum_period:
            assert plan.family.exposure
            families = list_spectrum_families(plan.family.exposure.variable, self.spectrum_period)
            return [build_family_query(families, "fit")] * len(plan.cohorts)
        family = replace(plan.family, residual_deviation=self.residual_deviation)
        families = [apply_baseline(family, item) for item in self.baselines] or [family] * len(plan.cohorts)
        families = [
            replace(
                replace_lines(own, cohort.lines or ()),
                coefficients=start,
                filters=cohort.filters or own.filters,
            )
            for cohort, own, start in zip(plan.cohorts, families, self.coefficients, strict=True)
        ]
        return [build_family_query([item], "fit") for item in families]

    def list_answered_keys(self, plan: FitPlan) -> list[AnswerKey]:
        keys = self.list_keys(plan)
        return [keys[index] for index in self.answered_indices or ()]


class CutEstimate(msgspec.Struct, frozen=True, array_like=True):
    """One cohort's log odds ratio at one cut of an ordinal outcome."""

    # In `FitPlan.cohorts`, and in `Estimand.contrasts`.
    cohort_index: int
    contrast_index: int
    record_count: float
    value: float
    # The sampling errors of two cuts correlate, and their privacy noise does not.
    sampling_variance: float
    noise_variance: float
    # Of both, without the cohort's own sums. Only this gives weights.
    predicted_variance: float
    bias: float


class FitResult(msgspec.Struct, frozen=True):
    effects: tuple[Effect, ...] = ()
    # Why there is no effect.
    refusal: str = ""
    # For a cut of an ordinal outcome: what the common odds ratio needs. Unset before release 0.10.0.
    cut_estimates: tuple[CutEstimate, ...] | msgspec.UnsetType = msgspec.UNSET


class Fit(msgspec.Struct, frozen=True):
    plan: FitPlan
    rounds: tuple[FitRound, ...]
    # None while the last of `rounds` has not ended.
    result: FitResult | None = None

    @property
    def has_failed(self) -> bool:
        return self.result is not None and not self.result.effects

    @property
    def is_interrupted(self) -> bool:
        """Whether it failed for another reason than its answers, so that it can continue."""
        return self.has_failed and not self.rounds[-1].answered_indices

    def iterate_answered_keys(self) -> Iterator[AnswerKey]:
        for fit_round in self.rounds:
            yield from fit_round.list_answered_keys(self.plan)


def replace_lines(family: Family, lines: Sequence[Spline]) -> Family:
    """Replace each feature of an exposure or outcome that has one of `lines`."""
    by_name: dict[str, Feature] = {line.variable: line for line in lines}
    terms = tuple(tuple(by_name.get(item.variable, item) for item in term) for term in family.terms)
    return replace(family, response=by_name.get(family.response.variable, family.response), terms=terms)


def compute_max_absent_count(site_count: int) -> int:
    return math.floor(MAX_ABSENT_SITE_SHARE * site_count + 1e-9)


def compute_fit_id(
    question: EffectQuestion,
    model_index: int,
    sources: Sequence[tuple[str, str]],
    share: float,
    code_version: int = FIT_CODE_VERSION,
) -> str:
    """Two fits with one id apply to the same graphs. The id does not depend on the remaining allowances."""
    return compute_digest(encode_canonical((question, model_index, sources, share, code_version)))[:16]


def select_fits(fits: Iterable[Fit], question: EffectQuestion) -> list[Fit]:
    """Return one fit for each of the question's models that has any: of those with effects, the narrowest."""

    def rank_fit(fit: Fit) -> tuple[bool, bool, bool, float, str]:
        has_effects = bool(fit.result and fit.result.effects)
        is_current = not fit.plan.has_constant_baseline
        return has_effects, is_current, fit.result is None, -fit.plan.predicted_margin, fit.plan.fit_id

    matches = sorted((fit for fit in fits if fit.plan.estimand.question == question), key=rank_fit)
    return [fit for _, fit in sorted({fit.plan.model_index: fit for fit in matches}.items())]


def encode_fit(fit: Fit) -> bytes:
    return encode_canonical(fit)


def decode_fit(content: bytes | memoryview) -> Fit:
    try:
        return msgspec.json.decode(content, type=Fit)
    except msgspec.DecodeError as error:
        raise InputError(f"malformed fit: {error}") from error
