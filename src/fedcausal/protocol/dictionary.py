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
MAX_TIER_NUMBER = 1_000_000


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


class Tier(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`name` causes no variable whose tier has a smaller `number`."""

    name: str
    number: int


# Without `omit_defaults`, a new field would change the version of every stored roster.
class Dictionary(msgspec.Struct, frozen=True, dict=True, omit_defaults=True, forbid_unknown_fields=True):
    """Variables sorted by name, so that no result depends on the order of rows in variables.csv.

    A variable index anywhere in the system is an index into `variables`.
    """

    variables: tuple[Variable, ...]
    # All ascending by name. No answer depends on them, so declaring one costs no budget.
    derivations: tuple[Derivation, ...] = ()
    subgroups: tuple[Subgroup, ...] = ()
    tiers: tuple[Tier, ...] = ()

    def __post_init__(self) -> None:
        names = [variable.name for variable in self.variables]
        if names != sorted(set(names)):
            raise ValueError("dictionary variables must have distinct names, in ascending order")
        if self.derivations or self.subgroups or self.tiers:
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

    def group_tiers(self) -> dict[int, list[str]]:
        """Return the variable names of each tier, by ascending tier number."""
        groups: dict[int, list[str]] = {}
        for tier in sorted(self.tiers, key=lambda tier: tier.number):
            groups.setdefault(tier.number, []).append(tier.name)
        return groups


def _check_declarations(dictionary: Dictionary) -> None:
    """Raise ValueError, which a decoder reports as invalid input."""
    variables = {variable.name: variable for variable in dictionary.variables}
    for declarations in (dictionary.derivations, dictionary.subgroups, dictionary.tiers):
        names = [declaration.name for declaration in declarations]
        if names != sorted(set(names) & variables.keys()):
            raise ValueError(
                "derivations, subgroups and tiers must name distinct variables, in ascending order"
            )
    causes: dict[str, list[str]] = {name: [] for name in variables}
    for derivation in dictionary.derivations:
        if not 0 < len(derivation.inputs) == len(set(derivation.inputs) & variables.keys()):
            raise ValueError(f"the inputs of {derivation.name!r} must be distinct variables")
        causes[derivation.name] += derivation.inputs
    for subgroup in dictionary.subgroups:
        levels = variables[subgroup.selector].levels if subgroup.selector in variables else ()
        if not 0 < len(subgroup.levels) == len(set(subgroup.levels) & set(levels)) < len(levels):
            raise ValueError(
                f"{subgroup.name!r} must apply to some, but not all, levels of {subgroup.selector!r}"
            )
        causes[subgroup.name].append(subgroup.selector)
    try:
        order = list(graphlib.TopologicalSorter(causes).static_order())
    except graphlib.CycleError as error:
        cycle = " -> ".join(map(repr, error.args[1]))
        raise ValueError(f"derived_from and applies_if form a cycle: {cycle}") from error
    _check_tiers(dictionary.tiers, {name: causes[name] for name in order})


def _check_tiers(tiers: Iterable[Tier], causes: dict[str, list[str]]) -> None:
    """Refuse a tier before that of a declared ancestor. The keys of `causes` are in topological order."""
    tiers_by_name = {tier.name: tier for tier in tiers}
    # For each variable: the latest tier among itself and its declared ancestors.
    latest_tiers: dict[str, Tier] = {}
    for name, cause_names in causes.items():
        inherited = [latest_tiers[cause] for cause in cause_names if cause in latest_tiers]
        ancestor, own = max(inherited, key=lambda tier: tier.number, default=None), tiers_by_name.get(name)
        if own and not 0 <= own.number <= MAX_TIER_NUMBER:
            raise ValueError(f"{name!r} has tier {own.number}; expected 0 to {MAX_TIER_NUMBER}")
        if own and ancestor and own.number < ancestor.number:
            raise ValueError(
                f"{name!r} has tier {own.number}, but derived_from or applies_if makes it an effect of "
                f"{ancestor.name!r}, which has the later tier {ancestor.number}"
            )
        if latest := own or ancestor:
            latest_tiers[name] = latest


def build_dictionary(
    variables: Iterable[Variable],
    derivations: Iterable[Derivation] = (),
    subgroups: Iterable[Subgroup] = (),
    tiers: Iterable[Tier] = (),
) -> Dictionary:
    return Dictionary(
        tuple(sorted(variables, key=lambda variable: variable.name)),
        tuple(sorted(derivations, key=lambda derivation: derivation.name)),
        tuple(sorted(subgroups, key=lambda subgroup: subgroup.name)),
        tuple(sorted(tiers, key=lambda tier: tier.name)),
    )
