"""Whether each round of a bundle's query plans follows from the answers of its sources."""

from collections.abc import Collection, Mapping

from fedcausal.discovery.planning import derive_plan_round
from fedcausal.evidence.bundle.stored_answers import CheckedAnswers
from fedcausal.evidence.concealment import list_plan_withholders
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import format_count, join_names
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.plans import extend_plan, iterate_derivations
from fedcausal.protocol.roster import Roster


def check_plan(
    roster: Roster,
    bodies: Mapping[AnswerKey, bytes],
    contents: Mapping[str, bytes],
    withheld_sites: Collection[str],
    cache: EngineCache,
) -> Check:
    """`contents` has each encoded `RoundContent` of the bundle, by digest."""
    if names := list_plan_withholders(roster, withheld_sites):
        summary = (
            "the query plan was not derived again, because it rests on the withheld answers of "
            f"{join_names(names)}"
        )
        return Check("plan", "skipped", summary)
    expected_digests = {item.content_digest for item in roster.plan_rounds.values()}
    problems = [
        f"the bundle lacks plan round {digest}" for digest in sorted(expected_digests - contents.keys())
    ]
    problems += [
        f"plan round {digest} is not in the roster" for digest in sorted(contents.keys() - expected_digests)
    ]
    for sources, plan_round in () if problems else iterate_derivations(roster):
        content = derive_plan_round(sources, CheckedAnswers(bodies, sources, contents), cache=cache)
        if extend_plan(sources, content).rounds[-1] != plan_round:
            problems.append(
                f"plan round {plan_round.content_digest} does not follow from the answers of its sources"
            )
    contributors = format_count(len(roster.list_plan_contributors()), "site")
    summary = (
        f"{format_count(len(roster.plan_rounds), 'round')}, derived again from the answers of "
        f"{contributors}, are identical"
    )
    return build_check("plan", summary, problems)
