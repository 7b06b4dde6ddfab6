"""The variable dictionary that all sites of a study share."""

import graphlib
from collections.abc import Iterable
from functools import cached_property
from typing import Literal

import msgspec

from fedcausal.protocol.errors import InputError

VariableType = Literal["continuous", "binary", "ordinal", "categorical"]

MAX_VARIABLE_COUNT = 2000
MAX_LEVEL_COUNT = 200


class Variable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One variable. A discrete value is coded as its index in `levels`; binary has ("0", "1")."""

    name: str
    type: VariableType
    levels: tuple[str, ...] = ()
    lower: float | None = None
    upper: float | None = None

    @property
    def is_discrete(self) -> bool:
        return self.type != "continuous"


class Derivation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`name` is computed from `inputs`, as a body mass index is from height and weight."""

    name: str
    inputs: tuple[str, ...]


class Subgroup(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`name` exists only for the patients whose discrete variable `selector` has one of `levels`."""

    name: str
    selector: str
    levels: tuple[str, ...]


# Without `omit_defaults`, a new field would change the version of every stored roster.
class Dictionary(msgspec.Struct, frozen=True, dict=True, omit_defaults=True, forbid_unknown_fields=True):
    """Variables sorted by name, so that no result depends on the order of rows in variables.csv.

    A variable index anywhere in the system is an index into `variables`.
    """

    variables: tuple[Variable, ...]
    # Both ascending by name. No answer depends on them, so declaring one costs no budget.
    derivations: tuple[Derivation, ...] = ()
    subgroups: tuple[Subgroup, ...] = ()

    def __post_init__(self) -> None:
        names = [variable.name for variable in self.variables]
        if names != sorted(set(names)):
            raise ValueError("dictionary variables must have distinct names, in ascending order")
        if self.derivations or self.subgroups:
            _check_declarations(self)

    @cached_property
    def names(self) -> tuple[str, ...]:
        return tuple(variable.name for variable in self.variables)

    @cached_property
    def _indices(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.names)}

    def get_index(self, name: str) -> int:
        if name not in self._indices:
            raise InputError(f"variable {name!r} is not in the dictionary")
        return self._indices[name]

    def get_variable(self, name: str) -> Variable:
        return self.variables[self.get_index(name)]


def _check_declarations(dictionary: Dictionary) -> None:
    """Raise ValueError, which a decoder reports as invalid input."""
    variables = {variable.name: variable for variable in dictionary.variables}
    for declarations in (dictionary.derivations, dictionary.subgroups):
        names = [declaration.name for declaration in declarations]
        if names != sorted(set(names) & variables.keys()):
            raise ValueError("derivations and subgroups must name distinct variables, in ascending order")
    dependencies = graphlib.TopologicalSorter[str]()
    for derivation in dictionary.derivations:
        if not 0 < len(derivation.inputs) == len(set(derivation.inputs) & variables.keys()):
            raise ValueError(f"the inputs of {derivation.name!r} must be distinct variables")
        dependencies.add(derivation.name, *derivation.inputs)
    for subgroup in dictionary.subgroups:
        levels = variables[subgroup.selector].levels if subgroup.selector in variables else ()
        if not 0 < len(subgroup.levels) == len(set(subgroup.levels) & set(levels)) < len(levels):
            raise ValueError(
                f"{subgroup.name!r} must apply to some, but not all, levels of {subgroup.selector!r}"
            )
        dependencies.add(subgroup.name, subgroup.selector)
    try:
        dependencies.prepare()
    except graphlib.CycleError as error:
        cycle = " -> ".join(map(repr, error.args[1]))
        raise ValueError(f"derived_from and applies_if form a cycle: {cycle}") from error


def build_dictionary(
    variables: Iterable[Variable], derivations: Iterable[Derivation] = (), subgroups: Iterable[Subgroup] = ()
) -> Dictionary:
    return Dictionary(
        tuple(sorted(variables, key=lambda variable: variable.name)),
        tuple(sorted(derivations, key=lambda derivation: derivation.name)),
        tuple(sorted(subgroups, key=lambda subgroup: subgroup.name)),
    )
