"""Whether each round of a bundle's query plans follows from the answers of its sources."""

import threading
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager

from msgspec.structs import replace

from fedcausal.discovery.planning import derive_plan_round
from fedcausal.evidence.bundle.stored_answers import CheckedAnswers
from fedcausal.evidence.concealment import list_plan_withholders
from fedcausal.evidence.releases import describe_plan_release
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import format_count, join_names
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.plans import extend_plan, iterate_derivations
from fedcausal.protocol.roster import PlanRound, Roster
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.runtime.forked_processes import ForkedMap

# A smaller study derives a round faster than a process loads its kernels.
_MIN_FORKED_VARIABLE_COUNT = 100
_MIN_FORKED_CORE_COUNT = 4


def should_fork_checks(roster: Roster) -> bool:
    """A check has no timeout, so a child must not inherit a lock that another thread holds."""
    is_large = len(roster.dictionary.names) >= _MIN_FORKED_VARIABLE_COUNT
    return is_large and count_usable_cores() >= _MIN_FORKED_CORE_COUNT and threading.active_count() == 1


@contextmanager
def start_plan_check(
    roster: Roster,
    bodies: Mapping[AnswerKey, bytes],
    contents: Mapping[str, bytes],
    withheld_sites: Collection[str],
    cache: EngineCache,
    process_count: int,
) -> Iterator[Callable[[], Check]]:
    """Yield a function that waits for the check. Other processes derive the rounds meanwhile.

    `contents` has each encoded `RoundContent` of the bundle, by digest.
    """
    if names := list_plan_withholders(roster, withheld_sites):
        summary = (
            "the query plan was not derived again, because it rests on the withheld answers of "
            f"{join_names(names)}"
        )
        yield lambda: Check("plan", "skipped", summary)
        return
    expected_digests = {item.content_digest for item in roster.plan_rounds.values()}
    problems = [
        f"the bundle lacks plan round {digest}" for digest in sorted(expected_digests - contents.keys())
    ]
    problems += [
        f"plan round {digest} is not in the roster" for digest in sorted(contents.keys() - expected_digests)
    ]
    derivations = [] if problems else list(iterate_derivations(roster))

    def is_derived_again(derivation: tuple[Roster, PlanRound]) -> bool:
        sources, plan_round = derivation
        source = CheckedAnswers(bodies, sources, contents)
        cache.load_engine(sources, source).pool.restart_threads()
        derived = extend_plan(sources, derive_plan_round(sources, source, cache=cache)).rounds[-1]
        return replace(derived, test_code_version=plan_round.test_code_version) == plan_round

    def collect_check() -> Check:
        """A round of an earlier release is unchecked, but not wrong, if this release derives another one."""
        results = zip(derivations, deriving.collect_results(), strict=True)
        differing = [plan_round for (_, plan_round), is_equal in results if not is_equal]
        all_problems = problems + [
            f"plan round {item.content_digest} does not follow from the answers of its sources"
            for item in differing
            if item.is_derivable
        ]
        if earlier_rounds := [item for item in differing if not item.is_derivable]:
            return build_check(
                "plan", describe_plan_release(earlier_rounds[0]), all_problems, is_partial=True
            )
        contributors = format_count(len(roster.list_plan_contributors()), "site")
        summary = (
            f"{format_count(len(roster.plan_rounds), 'round')}, derived again from the answers of "
            f"{contributors}, are identical"
        )
        return build_check("plan", summary, all_problems)

    with ForkedMap(is_derived_again, derivations, process_count) as deriving:
        yield collect_check
