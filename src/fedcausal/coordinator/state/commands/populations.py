"""The command that defines a population."""

from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import PopulationRecord, State
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Population

MAX_POPULATION_COUNT = 500


class DefinePopulation(Command, frozen=True):
    """A name keeps its definition, because stewards approve by name and graphs state it."""

    needs_upgrade = True

    population: Population
    defined_by: str

    def apply(self, state: State) -> None:
        name = self.population.name
        for other in (record.population for record in state.populations.values()):
            if other == self.population:
                return
            if other.name == name:
                raise InputError(f"population {other.format_title()} already exists; choose another name")
            if other.conditions == self.population.conditions:
                raise InputError(f"population {other.name!r} already has this definition; use that name")
        if len(state.populations) >= MAX_POPULATION_COUNT:
            raise InputError(f"the cluster already has {MAX_POPULATION_COUNT} populations")
        state.populations[name] = PopulationRecord(self.population, self.defined_by, state.clock)
