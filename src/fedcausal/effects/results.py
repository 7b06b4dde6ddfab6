"""An effect, by site and combined, as the command line, the client and the web app receive it."""

import math
from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.errors import InputError

Measure = Literal[
    "odds_ratio", "risk_ratio", "hazard_ratio", "rate_ratio", "risk_difference", "slope", "correlation"
]
# The empty string selects the measure by the outcome's type.
RequestedMeasure = Literal["", "odds_ratio", "risk_ratio", "risk_difference"]
AbsenceReason = Literal["lacks_pair", "lacks_covariate", "too_noisy", "withheld", "over_budget", "no_answer"]
# A fit that an analyst paid for, a regression of the graph's search, or the covariances.
EffectSource = Literal["fit", "family", "moments"]

if TYPE_CHECKING:
    import pandas

    UpperBound = float
else:
    # JSON has null for infinity, which `Interval` converts back.
    UpperBound = float | None

_Name = Annotated[str, Meta(max_length=256)]


class EffectRefusedError(InputError):
    """The answers do not determine the effect. The message names the cause."""


class EffectQuestion(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    exposure: _Name
    outcome: _Name
    given: Annotated[tuple[_Name, ...], Meta(max_length=2000)] = ()
    measure: RequestedMeasure = ""
    # A discrete variable. Each of its levels gets an effect.
    by: _Name = ""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "given", tuple(sorted(set(self.given) - {self.by})))

    @property
    def names(self) -> tuple[str, ...]:
        return (self.exposure, self.outcome, *filter(None, [self.by]), *self.given)


class Interval(msgspec.Struct, frozen=True):
    """An estimate with its 95% interval. That of a ratio can reach 0 or infinity."""

    estimate: float
    lower: float
    upper: UpperBound

    def __post_init__(self) -> None:
        if self.upper is None:
            msgspec.structs.force_setattr(self, "upper", math.inf)


class SiteInterval(Interval, frozen=True):
    site: str
    record_count: float
    # For a hazard or rate ratio: noisy totals over all of the site's records that have the outcome.
    event_count: float | None = None
    person_time: float | None = None


class AbsentSite(msgspec.Struct, frozen=True):
    site: str
    reason: AbsenceReason
    description: str


class EValue(msgspec.Struct, frozen=True):
    """The risk ratio that a hidden confounder needs with both variables to explain a ratio away."""

    estimate: float
    # For the bound that is nearer to 1. It is 1 if the interval includes 1.
    bound: float


class Effect(msgspec.Struct, frozen=True, kw_only=True):
    """The association of `outcome` with `exposure`, adjusted for `given` within each site."""

    measure: Measure
    outcome: str
    exposure: str
    # Names the measure, the levels and the units.
    title: str
    given: tuple[str, ...]
    sites: tuple[SiteInterval, ...]
    # Every other site of the roster.
    absent_sites: tuple[AbsentSite, ...]
    # The mean over sites, under a random-effects model.
    combined: Interval
    # The range of a further site's effect. None with fewer than three sites.
    prediction: Interval | None
    sentence: str
    source: EffectSource = "moments"
    # Names the exposure's levels or its unit. Effects on different outcomes with equal values are comparable.
    contrast: str = ""
    # For a ratio.
    e_value: EValue | None = None
    # With `by`: for the hypothesis that the effect is equal in all of its levels.
    interaction_p_value: float | None = None
    # With negative controls: `combined`, less the bias that they show.
    calibrated: Interval | None = None

    @property
    def is_ratio(self) -> bool:
        return is_ratio(self.measure)

    def to_frame(self) -> "pandas.DataFrame":
        """Return one row for each site, and one for the combined estimate, whose `site` is missing."""
        return build_effect_frame([self])


def is_ratio(measure: Measure) -> bool:
    return measure.endswith("_ratio")


def is_numeric(variable: Variable) -> bool:
    return variable.type == "continuous" or (variable.type == "ordinal" and len(variable.levels) > 2)


def build_effect_frame(effects: Iterable[Effect]) -> "pandas.DataFrame":
    import pandas

    effect_columns = "title", "measure", "exposure", "outcome", "given", "source"
    rows = [
        {name: getattr(effect, name) for name in effect_columns} | msgspec.structs.asdict(interval)
        for effect in effects
        for interval in (*effect.sites, effect.combined)
    ]
    interval_columns = "site", "estimate", "lower", "upper", "record_count", "event_count", "person_time"
    return pandas.DataFrame(rows, columns=[*effect_columns, *interval_columns])
