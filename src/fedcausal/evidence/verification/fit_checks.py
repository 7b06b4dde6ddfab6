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


def check_fits(
    members: Sequence[bytes], roster: Roster, answers: AnswerSource, withheld_sites: Collection[str]
) -> Check:
    """`members` has each encoded `Fit` of the bundle."""
    problems = []
    fits = [(decode_fit(member), member) for member in members]
    current = [(fit, member) for fit, member in fits if fit.plan.code_version == FIT_CODE_VERSION]
    for fit, member in current:
        # Decoding skips unknown fields, which a reader of the file would take for verified.
        if encode_fit(fit) != member:
            problems.append(f"fit {fit.plan.fit_id} is not in canonical form")
        try:
            problems += [
                f"fit {fit.plan.fit_id}: {item}" for item in _check_fit(fit, roster, answers, withheld_sites)
            ]
        except (FedcausalError, ValueError, LookupError, ArithmeticError) as error:
            problems.append(f"fit {fit.plan.fit_id} cannot be repeated: {error}")
    summary = f"the models, rounds and effects of {format_count(len(current), 'fit')} follow from the answers"
    if other_count := len(fits) - len(current):
        summary = f"{format_count(other_count, 'fit')} of another release could not be repeated"
    return build_check("fits", summary, problems, is_partial=bool(other_count))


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
        if expected.result or not _is_close(replace(fit_round, answered_indices=None), expected.rounds[-1]):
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
    if not is_abandoned and not _is_close(fit.result, expected.result):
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
    model = prediction.model
    position = plan.model_index, plan.model_count
    return position == (prediction.model_index, prediction.model_count) and _is_close(
        (plan.estimand, plan.family, plan.main_term_count, plan.cohorts),
        (model.estimand, model.family, model.main_term_count, prediction.cohorts),
    )


def _is_close(actual: object, expected: object) -> bool:
    def compare_values(first: object, second: object) -> bool:
        if isinstance(first, dict) and isinstance(second, dict):
            return first.keys() == second.keys() and all(
                compare_values(first[key], second[key]) for key in first
            )
        if isinstance(first, list | tuple) and isinstance(second, list | tuple):
            return len(first) == len(second) and all(map(compare_values, first, second))
        if isinstance(first, float) and isinstance(second, float):
            return math.isclose(first, second, rel_tol=_RELATIVE_TOLERANCE, abs_tol=_ABSOLUTE_TOLERANCE)
        return first == second

    return compare_values(msgspec.to_builtins(actual), msgspec.to_builtins(expected))
