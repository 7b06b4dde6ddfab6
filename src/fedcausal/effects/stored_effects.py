"""The effects that the stored fits of one question give together."""

import math
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import wording
from fedcausal.effects.fit_records import Fit, select_fits
from fedcausal.effects.meta_analysis import Array
from fedcausal.effects.reporting import complete_effect, convert_bounds
from fedcausal.effects.results import Effect, EffectQuestion, Interval, SiteInterval, is_numeric
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import Roster


class FittedEffects:
    """The stored fits that apply to a roster. Their effects need no answer."""

    def __init__(self, fits: Sequence[Fit], roster: Roster, withheld_sites: Collection[str]) -> None:
        self.fits = [fit for fit in fits if fit.plan.applies_to(roster, withheld_sites)]
        self.questions = list(dict.fromkeys(fit.plan.estimand.question for fit in self.fits))
        self._dictionary = roster.dictionary

    def list_effects(self, question: EffectQuestion) -> list[Effect]:
        return list_stored_effects(select_fits(self.fits, question), self._dictionary)

    def list_pair_effects(self, x: str, y: str) -> list[Effect]:
        """Return the effects of every fit of either variable on the other."""
        questions = (item for item in self.questions if {item.exposure, item.outcome} == {x, y})
        return [effect for question in questions for effect in self.list_effects(question)]


def list_stored_effects(fits: Sequence[Fit], dictionary: Dictionary) -> list[Effect]:
    """`fits` are those of `select_fits`. The cuts of an ordinal outcome also get a common odds ratio."""
    effects = [
        _rename_constant_hazard(effect) if fit.plan.has_constant_baseline else effect
        for fit in fits
        if fit.result
        for effect in fit.result.effects
    ]
    if (
        len(fits) > 1
        and len(fits) == fits[0].plan.model_count
        and fits[0].plan.estimand.measure == "odds_ratio"
        and is_numeric(dictionary.get_variable(fits[0].plan.estimand.question.outcome))
    ):
        effects += _combine_cuts(fits)
    return effects


def _rename_constant_hazard(effect: Effect) -> Effect:
    return replace(
        effect,
        measure="rate_ratio",
        title=effect.title.replace("Hazard ratio", "Rate ratio", 1),
        sentence=f"{effect.sentence} {wording.CONSTANT_RATE_NOTE}",
    )


def _combine_cuts(fits: Sequence[Fit]) -> Iterator[Effect]:
    """Yield each contrast's mean log odds ratio, which is the coefficient if the odds are proportional.

    The sampling errors of two cuts have the correlation exp(-d / 2), where d is the distance of their log
    odds. Covariates lower it and the privacy noise is independent, so the interval is conservative.
    """
    shares = np.array([fit.plan.estimand.outcome_share for fit in fits])
    log_odds, weights = np.log(shares / (1 - shares)), shares * (1 - shares)
    weights /= weights.sum()
    products = np.outer(weights, weights) * np.exp(-np.abs(log_odds[:, None] - log_odds) / 2)

    def combine_intervals(intervals: Sequence[Interval]) -> tuple[float, float, float]:
        with np.errstate(divide="ignore"):
            logarithms: Array = np.log([(item.estimate, item.lower, item.upper) for item in intervals]).T
        below, above = (math.sqrt(item @ products @ item) for item in np.abs(logarithms[1:] - logarithms[0]))
        return convert_bounds("odds_ratio", weights @ logarithms[0] + np.array([0.0, -below, above]))

    results = [{item.contrast: item for item in fit.result.effects} if fit.result else {} for fit in fits]
    for label, first in results[0].items():
        if not all(label in result for result in results):
            continue
        cuts = [result[label] for result in results]
        rows = [{row.site: row for row in cut.sites} for cut in cuts]
        sites = tuple(
            SiteInterval(*combine_intervals([item[site] for item in rows]), site, row.record_count)
            for site, row in rows[0].items()
            if all(site in item for item in rows)
        )
        # The cuts' combined intervals must describe the same sites.
        if any(len(cut.sites) != len(sites) for cut in cuts):
            continue
        predictions = [cut.prediction for cut in cuts if cut.prediction]
        effect = replace(
            first,
            title=wording.describe_common_odds_ratio(first.title, first.outcome),
            sites=sites,
            combined=Interval(*combine_intervals([cut.combined for cut in cuts])),
            prediction=Interval(*combine_intervals(predictions)) if len(predictions) == len(cuts) else None,
            interaction_p_value=None,
        )
        yield complete_effect(
            effect, float(weights @ shares), [wording.COMMON_ODDS_NOTE, *fits[0].plan.estimand.notes]
        )
