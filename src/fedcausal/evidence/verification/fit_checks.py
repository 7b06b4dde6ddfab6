"""Whether each fit in a bundle follows from its question and from the answers that the sites signed."""

import math
from collections.abc import Collection, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.fit import advance_fit, read_answers, start_fit
from fedcausal.effects.fit_records import FIT_CODE_VERSION, Fit, FitPlan, decode_fit, encode_fit
from fedcausal.effects.models import find_scope
from fedcausal.effects.prediction import predict_models
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import format_count
from fedcausal.protocol.answers import AnswerSource
from fedcausal.protocol.errors import FedcausalError
from fedcausal.protocol.roster import Roster

# A fit's arithmetic may round differently on another processor. Its numbers are stored with 5 digits or more.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2e-4, 2e-6
# An earlier hazard model has no `ModelCohort.first_time`, and its rounds are repeated without one.
_FIRST_TIED_TIME_CODE_VERSION = 5


def check_fits(
    members: Sequence[bytes], roster: Roster, answers: AnswerSource, withheld_sites: Collection[str]
) -> Check:
    """`members` has each encoded `Fit` of the bundle.

    A fit of an earlier release is unchecked, but not wrong, if this release computes another one.
    """
    problems, unchecked_count = [], 0
    for member in members:
        fit = decode_fit(member)
        version, own_problems = (
            fit.plan.code_version,
            _list_problems(fit, member, roster, answers, withheld_sites),
        )
        if version == FIT_CODE_VERSION:
            problems += own_problems
        elif own_problems or not 0 < version < FIT_CODE_VERSION:
            unchecked_count += 1
    summary = f"the models, rounds and effects of {format_count(len(members), 'fit')} follow from the answers"
    if unchecked_count:
        summary = f"{format_count(unchecked_count, 'fit')} of another release could not be repeated"
    return build_check("fits", summary, problems, is_partial=bool(unchecked_count))


def _list_problems(
    fit: Fit, member: bytes, roster: Roster, answers: AnswerSource, withheld_sites: Collection[str]
) -> list[str]:
    # Decoding skips unknown fields, which a reader of the file would take for verified.
    problems = [] if encode_fit(fit) == member else [f"fit {fit.plan.fit_id} is not in canonical form"]
    try:
        problems += [
            f"fit {fit.plan.fit_id}: {item}" for item in _check_fit(fit, roster, answers, withheld_sites)
        ]
    except (FedcausalError, ValueError, LookupError, ArithmeticError) as error:
        problems.append(f"fit {fit.plan.fit_id} cannot be repeated: {error}")
    return problems


def _check_fit(
    fit: Fit, roster: Roster, answers: AnswerSource, withheld_sites: Collection[str]
) -> Iterator[str]:
    if not fit.plan.applies_to(roster, withheld_sites):
        yield "it reads a cohort that is withheld or not in the roster"
        return
    if not _has_expected_model(fit.plan, roster, answers):
        yield "its model does not follow from its question and the sites' marginals"
    used_sites, absent_sites = set(fit.plan.site_names), {item.site for item in fit.plan.absent_sites}
    if used_sites & absent_sites or {site for site, _ in fit.plan.sources} - used_sites - absent_sites:
        yield "it misstates which of the sites with its variables are absent"
    expected = start_fit(fit.plan)
    for index, fit_round in enumerate(fit.rounds):
        # Each round continues from the stored one, whose coefficients the sites signed.
        if expected.result or not _is_close(
            replace(fit_round, answered_indices=None), expected.rounds[-1], fit.plan
        ):
            yield f"round {index + 1} does not follow from the answers to the earlier rounds"
            return
        if fit_round.answered_indices is None:
            break
        expected = advance_fit(
            Fit(fit.plan, fit.rounds[: index + 1]),
            read_answers(fit.plan, fit_round, fit_round.answered_indices, answers),
        )
    # A fit that the cluster could not continue claims nothing.
    is_abandoned = expected.result is None and fit.result is not None and not fit.result.effects
    if not is_abandoned and not _is_close(fit.result, expected.result, fit.plan):
        yield "its effects do not follow from the answers to its last round"


def _has_expected_model(plan: FitPlan, roster: Roster, answers: AnswerSource) -> bool:
    sites = (
        replace(
            site, cohorts=tuple(item for item in site.cohorts if (site.name, item.cohort_id) in plan.sources)
        )
        for site in roster.sites
    )
    consortium = Consortium(replace(roster, sites=tuple(site for site in sites if site.cohorts)), answers)
    allowances = {
        item.site: price.scale_by(1 / plan.share)
        for item, price in zip(plan.cohorts, plan.prices, strict=True)
    }
    prediction = predict_models(find_scope(consortium, plan.estimand.question), allowances)[plan.model_index]
    model, cohorts = prediction.model, prediction.cohorts
    if plan.code_version < _FIRST_TIED_TIME_CODE_VERSION:
        cohorts = [replace(item, first_time=msgspec.UNSET) for item in cohorts]
    position = plan.model_index, plan.model_count
    return position == (prediction.model_index, prediction.model_count) and _is_close(
        (plan.estimand, plan.family, plan.main_term_count, plan.cohorts),
        (model.estimand, model.family, model.main_term_count, cohorts),
        plan,
    )


def _is_close(actual: object, expected: object, plan: FitPlan) -> bool:
    """An earlier release's `plan` may lack a later field, if this release leaves that field empty or 0."""

    def compare_values(first: object, second: object) -> bool:
        if isinstance(first, dict) and isinstance(second, dict):
            if plan.code_version < FIT_CODE_VERSION:
                second = {key: value for key, value in second.items() if value or key in first}
            return first.keys() == second.keys() and all(
                compare_values(first[key], second[key]) for key in first
            )
        if isinstance(first, list | tuple) and isinstance(second, list | tuple):
            return len(first) == len(second) and all(map(compare_values, first, second))
        if isinstance(first, float) and isinstance(second, float):
            return math.isclose(first, second, rel_tol=_RELATIVE_TOLERANCE, abs_tol=_ABSOLUTE_TOLERANCE)
        return first == second

    return compare_values(msgspec.to_builtins(actual), msgspec.to_builtins(expected))
