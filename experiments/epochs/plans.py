"""Query plans, and the rosters that pin them."""

from collections.abc import Iterator

import msgspec

from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price, Round

# Their queries have no parameters, so a round's name stands for its query id.
SUMMARY_ROUNDS: tuple[Round, ...] = ("count", "marginals", "moments")
PLAN_ROUNDS: tuple[Round, ...] = ("families", "follow_up")
QUERY_ROUNDS = SUMMARY_ROUNDS + PLAN_ROUNDS


class PinnedCohort(msgspec.Struct, frozen=True):
    """Names a cohort's answers: one for each of the first rounds of QUERY_ROUNDS."""

    site: str
    cohort_id: str
    price: Price
    query_ids: tuple[str, ...]


class PlanRound(msgspec.Struct, frozen=True):
    query_id: str
    # The inputs from which `reference` and `verify` derive the query again.
    dictionary: Dictionary
    sources: tuple[PinnedCohort, ...]


class Plan(msgspec.Struct, frozen=True):
    epoch: int
    # Those that the sources of this plan, or of `base`, held.
    variables: tuple[Variable, ...]
    # If set, the plan has all families of `base`, and adds those of the new variables.
    base: "Plan | None" = None
    # One for each committed round of PLAN_ROUNDS.
    rounds: tuple[PlanRound, ...] = ()

    def iterate_sources(self) -> Iterator[PinnedCohort]:
        yield from (source for plan_round in self.rounds for source in plan_round.sources)
        yield from self.base.iterate_sources() if self.base else ()


class Roster(msgspec.Struct, frozen=True):
    """Every answer that a search may read. No search adds one, so a graph is a function of its roster."""

    dictionary: Dictionary
    plan: Plan
    cohorts: tuple[PinnedCohort, ...]

    @property
    def version(self) -> str:
        return compute_digest(encode_canonical(self))[:32]

    def list_outside_contributors(self) -> list[str]:
        """Return the sites that the plan was derived from, and that are not in the roster."""
        return sorted(
            {item.site for item in self.plan.iterate_sources()} - {item.site for item in self.cohorts}
        )
