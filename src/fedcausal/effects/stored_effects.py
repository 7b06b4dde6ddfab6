"""The effects that the stored fits of one question give together."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedcausal.effects import wording
from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit_records import Fit, select_fits
from fedcausal.effects.outdated_fits import ignores_tied_times, list_merged_regressors
from fedcausal.effects.proportional_odds import combine_cuts
from fedcausal.effects.results import AbsentSite, Effect, EffectQuestion
from fedcausal.protocol.roster import Roster


class FittedEffects:
    """The stored fits that apply to a roster, except those that `list_merged_regressors` shows to be biased.

    Their effects need no answer. `consortium` is that of `roster`, if this release can read its marginals.
    The roster then allows a new fit, so a fit that `ignores_tied_times` is omitted too.
    """

    def __init__(
        self,
        fits: Sequence[Fit],
        roster: Roster,
        withheld_sites: Collection[str],
        consortium: Consortium | None = None,
    ) -> None:
        self.fits: list[Fit] = []
        # By question: why its stored fit is not shown.
        self.omissions: dict[EffectQuestion, str] = {}
        for fit in (fit for fit in fits if fit.plan.applies_to(roster, withheld_sites)):
            if names := list_merged_regressors(fit.plan, roster.dictionary, consortium):
                self.omissions[fit.plan.estimand.question] = wording.describe_outdated_fit(names)
            elif consortium is not None and ignores_tied_times(fit.plan):
                self.omissions[fit.plan.estimand.question] = wording.describe_untied_fit()
            else:
                self.fits.append(fit)
        self.questions = list(dict.fromkeys(fit.plan.estimand.question for fit in self.fits))
        self._site_names = [site.name for site in roster.sites]

    def list_effects(self, question: EffectQuestion) -> list[Effect]:
        return list(map(self._update_absent_sites, list_stored_effects(select_fits(self.fits, question))))

    def list_pair_effects(self, x: str, y: str) -> list[Effect]:
        """Return the effects of every fit of either variable on the other."""
        questions = (item for item in self.questions if {item.exposure, item.outcome} == {x, y})
        return [effect for question in questions for effect in self.list_effects(question)]

    def _update_absent_sites(self, effect: Effect) -> Effect:
        """A fit lists the sites of the roster that it was planned on, which can differ from the graph's."""
        absences, present_names = (
            {item.site: item for item in effect.absent_sites},
            {i.site for i in effect.sites},
        )
        absent_sites = (
            absences.get(name) or AbsentSite(name, "no_answer", "was not in the graph of the fit")
            for name in self._site_names
            if name not in present_names
        )
        return replace(effect, absent_sites=tuple(absent_sites))


def list_stored_effects(fits: Sequence[Fit]) -> list[Effect]:
    """`fits` are those of `select_fits`. The cuts of an ordinal outcome also get a common odds ratio."""
    effects = [
        _rename_constant_hazard(effect) if fit.plan.has_constant_baseline else effect
        for fit in fits
        if fit.result
        for effect in fit.result.effects
    ]
    if fits and fits[0].plan.is_cut and len(fits) == fits[0].plan.model_count:
        effects += combine_cuts(fits)
    return effects


def _rename_constant_hazard(effect: Effect) -> Effect:
    return replace(
        effect,
        measure="rate_ratio",
        title=effect.title.replace("Hazard ratio", "Rate ratio", 1),
        sentence=f"{effect.sentence} {wording.CONSTANT_RATE_NOTE}",
    )
