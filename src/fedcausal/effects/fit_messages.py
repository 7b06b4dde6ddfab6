"""Requests for effects and fits, and what the cluster reports about a fit."""

from collections.abc import Iterable, Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.effects.fit_records import Fit
from fedcausal.effects.results import EffectQuestion, EffectRefusedError, RequestedMeasure
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.errors import InputError

_Name = Annotated[str, Meta(max_length=256)]
_Share = Annotated[float, Meta(ge=0.001, le=1)]
# "planned": only estimated so far. "waiting": too few sites answer. "failed": it ended without effects.
FitState = Literal["planned", "running", "waiting", "finished", "failed"]


class EffectRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    exposure: _Name
    outcome: _Name
    given: Annotated[tuple[_Name, ...], Meta(max_length=2000)] = ()
    measure: RequestedMeasure = ""
    # A discrete variable. Each of its levels gets an effect.
    by: _Name = ""
    # Outcomes that the exposure cannot affect. Their effects follow the outcome's, and calibrate them.
    negative_controls: Annotated[tuple[_Name, ...], Meta(max_length=50)] = ()
    # A stored fit is returned even if the search's answers give a narrower interval.
    prefers_fit: bool = False

    def list_questions(self) -> list[EffectQuestion]:
        """The outcome's question is first."""
        if self.outcome in self.negative_controls:
            raise InputError(f"the outcome {self.outcome!r} cannot also be a negative control")
        return [
            EffectQuestion(self.exposure, outcome, self.given, self.measure, self.by)
            for outcome in dict.fromkeys((self.outcome, *self.negative_controls))
        ]


def build_effect_request(
    exposure: str,
    outcome: str,
    given: Iterable[str] = (),
    measure: str | None = None,
    by: str | None = None,
    negative_controls: Iterable[str] = (),
) -> EffectRequest:
    """Validate a caller's values. One name may stand for a list, and `measure` may have hyphens."""
    given, controls = (
        [names] if isinstance(names, str) else list(names) for names in (given, negative_controls)
    )
    fields = {"exposure": exposure, "outcome": outcome, "given": sorted(set(given)), "by": by or ""}
    fields |= {"measure": (measure or "").replace("-", "_"), "negative_controls": controls}
    try:
        return msgspec.convert(fields, EffectRequest)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid request for an effect: {error}") from error


class FitRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    effects: Annotated[tuple[EffectRequest, ...], Meta(min_length=1, max_length=50)]
    # Of each site's yearly allowance, for all of `effects`. By default, what their widths need.
    share: _Share | None = None
    # The request is refused if its new fits would take more.
    max_share: Annotated[float, Meta(ge=0, le=1)] = 1.0


class FitStatus(msgspec.Struct, frozen=True, kw_only=True):
    fit_id: str
    question: EffectQuestion
    # Of its first contrast.
    title: str
    state: FitState
    # Of each site's yearly allowance. The two other parts of the price are the largest of any site.
    share: float
    rho: float
    floor_share: float
    site_count: int
    # The interval's width, as a multiple of that without privacy noise, if the sites have equal effects.
    predicted_width_ratio: float
    round_count: int = 0
    # Which sites the fit waits for, or why it has no effects.
    detail: str = ""
    submitted_by: str = ""
    submitted_at: float | None = None

    @property
    def is_active(self) -> bool:
        return self.state in ("running", "waiting")


def check_fit_results(statuses: Iterable[FitStatus]) -> None:
    """Raise EffectRefusedError unless each of the ended fits has effects.

    Before release 0.11.0, a failed fit was stored as finished, with the cause in its `detail`.
    """
    if failures := [f"fit {item.fit_id} has no result: {item.detail}" for item in statuses if item.detail]:
        raise EffectRefusedError("; ".join(failures))


class FitEstimate(msgspec.Struct, frozen=True):
    fits: tuple[FitStatus, ...]
    # Of each site's yearly allowance: what the new fits take, and the median of what remains before them.
    share: float
    remaining_share: float
    sentences: tuple[str, ...]


def describe_fit(fit: Fit, state: FitState = "planned") -> FitStatus:
    plan = fit.plan
    return FitStatus(
        fit_id=plan.fit_id,
        question=plan.estimand.question,
        title=plan.estimand.contrasts[0].title,
        state=state,
        share=plan.share,
        rho=max(price.rho for price in plan.prices),
        floor_share=max(price.floor_share for price in plan.prices),
        site_count=len(plan.site_names),
        predicted_width_ratio=plan.predicted_width_ratio,
        round_count=0 if state == "planned" else len(fit.rounds),
        detail=fit.result.refusal if fit.result else "",
    )


def summarize_fits(
    statuses: list[FitStatus],
    remaining_share: float,
    refreshed_sites: Sequence[str] = (),
    paid_share: float = 0.0,
) -> FitEstimate:
    """`paid_share` is the part of the planned fits' shares that the sites have been charged before."""
    new = [status for status in statuses if status.state == "planned"]
    full_share = sum(status.share for status in new)
    share = max(round(full_share - paid_share, 4), 0.0)
    sentences = [
        f"{status.title}: the interval should be about {status.predicted_width_ratio:.2g} times as wide as "
        "without privacy noise, or wider if covariates have strong effects."
        if status.state == "planned"
        else f"{status.title}: fit {status.fit_id} has already been paid for."
        + " It has no result, and another --share starts a new fit." * (status.state == "failed")
        for status in statuses
    ]
    if new and refreshed_sites:
        sentences.append(
            f"The fit leaves out {join_some_names(refreshed_sites)}, whose new exports wait for the other "
            "sites. It ends when one of those refreshes. To include all, fit on a search after that."
        )
    factor = share / full_share if new else 0.0
    rho, floor_share = factor * sum(item.rho for item in new), factor * sum(i.floor_share for i in new)
    price = (
        f"The price is {100 * share:.3g}% of each site's yearly allowance for fits (rho {rho:.3g}, floor "
        f"share {floor_share:.3g}), of which {remaining_share:.0%} remains."
    )
    return FitEstimate(
        tuple(statuses), share, remaining_share, (price if share else "This is free.", *sentences)
    )
