"""Free effects: from a stored fit, else from a family of the search, else from the moments."""

import math
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import cast

from fedcausal.effects import wording
from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.family_effects import FamilyEstimator
from fedcausal.effects.fit_records import Fit, select_fits
from fedcausal.effects.models import Scope, find_scope
from fedcausal.effects.moment_effects import MomentEstimator
from fedcausal.effects.results import Effect, EffectQuestion, EffectRefusedError, is_numeric
from fedcausal.effects.scales import Scale
from fedcausal.effects.sensitivity import calibrate_effect
from fedcausal.effects.stored_effects import FittedEffects
from fedcausal.graph.pairs import isolate_name
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.plans import PlanSource
from fedcausal.protocol.roster import Roster
from fedcausal.queries.family.features import FeatureTable
from fedcausal.runtime.forked_processes import ForkedMap

MAX_CONTRAST_COUNT = 100
# The variables of one task of a process.
_BATCH_SIZE = 4
# A fit has fewer approximations, so it yields only to intervals that are narrower by this factor.
_MIN_WIDTH_RATIO = 1.25


class EffectEstimator:
    """Reads no answer of `withheld_sites`. If `roster` has a plan, `source` must also be a `PlanSource`."""

    def __init__(
        self,
        roster: Roster,
        source: AnswerSource,
        withheld_sites: Collection[str] = (),
        fits: Sequence[Fit] = (),
    ) -> None:
        self.consortium = Consortium(roster, source, withheld_sites)
        self.fitted = FittedEffects(fits, roster, withheld_sites, self.consortium)
        self.fits = self.fitted.fits
        self.families = FamilyEstimator(self.consortium, cast(PlanSource, source))
        self.moments = MomentEstimator(self.consortium)

    def load_answers(self) -> None:
        """Afterwards no method calls the source."""
        for cohort in self.consortium.cohorts:
            _ = cohort.tables, cohort.feature_maps
        self.moments.load_answers()
        self.families.load_answers()

    @contextmanager
    def load_variables(self, process_count: int) -> Iterator[None]:
        """Build each variable's scale and feature tables on several cores, while the context runs.

        Call it after `load_answers`. Otherwise each forked process builds those that it needs.
        """

        def build_variables(names: Sequence[str]) -> tuple[dict[str, Scale], list[list[FeatureTable | None]]]:
            self.moments.load_scales(names)
            scales = {name: self.moments.scales[name] for name in names if name in self.moments.scales}
            return scales, self.families.build_tables(names)

        names = self.consortium.dictionary.names
        batches = [names[start : start + _BATCH_SIZE] for start in range(0, len(names), _BATCH_SIZE)]
        with ForkedMap(build_variables, batches, process_count) as building:
            yield
            for batch, (scales, tables) in zip(batches, building.collect_results(), strict=True):
                self.moments.scales |= scales
                self.families.add_tables(batch, tables)

    def estimate_effects(
        self,
        question: EffectQuestion,
        max_count: int = MAX_CONTRAST_COUNT,
        suggests_set: bool = True,
        prefers_fit: bool = False,
    ) -> list[Effect]:
        """Return at least one effect, or raise EffectRefusedError with the cause.

        Unless `prefers_fit`, the search's answers take precedence over a fit that they clearly improve on.
        """
        scope = find_scope(self.consortium, question)
        results = [fit.result for fit in select_fits(self.fits, question) if fit.result]
        failure = next(
            (f"the stored fit has no result: {item.refusal}" for item in results if item.refusal), ""
        )
        if failure and prefers_fit:
            raise EffectRefusedError(failure)
        if fitted_effects := self.fitted.list_effects(question)[:max_count]:
            with suppress(EffectRefusedError):
                effects = [] if prefers_fit else self._read_search_effects(scope, max_count)
                if _is_narrower(effects, fitted_effects):
                    return effects
            return fitted_effects
        if effects := self._read_search_effects(scope, max_count):
            return effects
        if not (obstacle := _describe_obstacle(scope)):
            raise EffectRefusedError(wording.describe_too_few_records(question.names))
        if failure := failure or self.fitted.omissions.get(question, ""):
            raise EffectRefusedError(failure)
        subject = "no stored regression"
        if not self.consortium.has_plan:
            subject = "a site withholds the search's regressions, no stored fit"
        raise EffectRefusedError(
            f"{subject} gives this effect, and the sites' covariances {obstacle}; "
            "`effect --fit` fits it at the sites, for part of their yearly allowance"
            + (self._suggest_set(scope) if suggests_set else "")
        )

    def _read_search_effects(self, scope: Scope, max_count: int) -> list[Effect]:
        # Without covariates the moments are exact, and a family would have to remove all of its own.
        if _describe_obstacle(scope):
            return self.families.estimate_effects(scope.question)[:max_count]
        return self.moments.estimate_effects(scope, max_count)

    def answer_questions(
        self, questions: Sequence[EffectQuestion], prefers_fit: bool = False
    ) -> list[Effect]:
        """Return the effects of the first question, calibrated by those of the others, which follow."""
        effects, controls = self.estimate_effects(questions[0], prefers_fit=prefers_fit), []
        for question in questions[1:]:
            try:
                controls += self.estimate_effects(question, prefers_fit=prefers_fit)
            except EffectRefusedError as error:
                raise EffectRefusedError(
                    f"negative control {isolate_name(question.outcome)}: {error}"
                ) from error
        return [*(calibrate_effect(effect, controls) for effect in effects), *controls]

    def list_free_sets(self, exposure: str, outcome: str) -> list[frozenset[str]]:
        """Return the covariates of the pair's stored fits, then those of the outcome's families."""
        questions = self.fitted.questions
        sets = [frozenset(item.given) for item in questions if item.names == (exposure, outcome, *item.given)]
        sets += [names - {exposure} for names in self.families.list_regressor_sets(outcome)]
        return list(dict.fromkeys(sets))

    def _suggest_set(self, scope: Scope) -> str:
        question = scope.question
        for names in self.families.list_regressor_sets(question.outcome):
            given = tuple(names - {question.exposure})
            candidate = EffectQuestion(question.exposure, question.outcome, given)
            try:
                if given and self.families.estimate_effects(candidate):
                    return f". The effect given {join_some_names(candidate.given)} is free"
            except EffectRefusedError:
                continue
        return ""


def _is_narrower(effects: Sequence[Effect], fitted_effects: Sequence[Effect]) -> bool:
    """Return whether `effects` have a clearly narrower interval for each fitted one, with its sites."""

    def measure_width(effect: Effect) -> float:
        lower, upper = effect.combined.lower, effect.combined.upper
        if not effect.is_ratio:
            return upper - lower
        return math.log(upper / lower) if lower else math.inf

    by_title = {effect.title: effect for effect in effects}
    return all(
        (effect := by_title.get(fitted.title))
        and {row.site for row in effect.sites} >= {row.site for row in fitted.sites}
        and _MIN_WIDTH_RATIO * measure_width(effect) < measure_width(fitted)
        for fitted in fitted_effects
    )


def _describe_obstacle(scope: Scope) -> str:
    """Return why the moments do not determine the effect, or an empty string if they do."""
    question, dictionary = scope.question, scope.consortium.dictionary
    if timed_names := [name for name in question.names[:2] if dictionary.get_follow_up(name)]:
        return f"lack the follow-up time of {isolate_name(timed_names[0])}"
    if scope.covariates or question.by:
        return "cannot adjust for covariates" if scope.covariates else "show no subgroups"
    if question.measure and (
        question.measure != "odds_ratio" or is_numeric(scope.get_variable(question.outcome))
    ):
        return f"give no {question.measure.replace('_', ' ')} of {isolate_name(question.outcome)}"
    return ""
