"""An effect, by site and combined, as the command line, the client and the web app receive it."""

import math
from typing import TYPE_CHECKING, Literal

import msgspec

from fedcausal.protocol.errors import InputError

Measure = Literal["odds_ratio", "slope", "correlation"]
AbsenceReason = Literal["lacks_pair", "lacks_covariate", "too_noisy", "withheld"]

if TYPE_CHECKING:
    UpperBound = float
else:
    # JSON has null for infinity, which `Interval` converts back.
    UpperBound = float | None


class EffectRefusedError(InputError):
    """The answers do not determine the effect. The message names the cause."""


class Interval(msgspec.Struct, frozen=True):
    """An estimate with its 95% interval. That of an odds ratio can reach 0 or infinity."""

    estimate: float
    lower: float
    upper: UpperBound

    def __post_init__(self) -> None:
        if self.upper is None:
            msgspec.structs.force_setattr(self, "upper", math.inf)


class SiteInterval(Interval, frozen=True):
    site: str
    record_count: float


class AbsentSite(msgspec.Struct, frozen=True):
    site: str
    reason: AbsenceReason
    description: str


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
