"""The command that commits a round of the query plan."""

from fedcausal.coordinator.state.commands.base import Command, ConflictError
from fedcausal.coordinator.state.records import PlanState, State


class CommitPlans(Command, frozen=True):
    """A compare-and-swap, so that no cohort is asked for two plans that were derived at the same time."""

    needs_upgrade = True

    plans: PlanState
    # Empty if no plan is committed.
    expected_digest: str
    # The sites whose answers the new round was derived from.
    source_names: tuple[str, ...]
    population_name: str = ""

    def apply(self, state: State) -> None:
        holder = state.get_plan_holder(self.population_name)
        if holder.plans.digest != self.expected_digest:
            raise ConflictError(f"the committed plans are no longer {self.expected_digest!r}")
        if departed := sorted(filter(state.has_left, self.source_names)):
            raise ConflictError(f"sites {departed} left before the plan was committed")
        holder.plans = self.plans
