"""The variable dictionary that all sites of a study share."""

import graphlib
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import cached_property
from typing import Annotated, Literal

import msgspec

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Population

VariableType = Literal["continuous", "binary", "ordinal", "categorical"]

MAX_VARIABLE_COUNT = 2000
MAX_LEVEL_COUNT = 200
MAX_TIER_NUMBER = 1_000_000
MAX_CUT_POINT_COUNT = 200
MAX_UNIT_LENGTH, MAX_DESCRIPTION_LENGTH = 200, 4000
MIN_HORIZON, MAX_HORIZON = 0.001, 1e6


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


class FollowUp(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The event (binary) or count (continuous) `name` was observed for the duration in the column `time`.

    That column is no variable of the graph. Follow-up beyond `horizon`, in the column's unit, is not used.
    """

    name: str
    time: str
    horizon: float


class Annotation(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The unit and meaning of `name`. No answer, cohort id or approval depends on them."""

    name: str
    unit: str = ""
    description: str = ""


class CutPoints(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The ascending `values` of the continuous variable `name` at which a population may start or end."""

    name: str
    values: tuple[float, ...]


# Without `omit_defaults`, a new field would change the version of every stored roster.
class Dictionary(
    msgspec.Struct, frozen=True, dict=True, omit_defaults=True, forbid_unknown_fields=True, cache_hash=True
):
    """Variables sorted by name, so that no result depends on the order of rows in variables.csv.

    A variable index anywhere in the system is an index into `variables`.
    """

    variables: tuple[Variable, ...]
    # All ascending by name. Answers depend only on those that `select_definitions` keeps.
    derivations: tuple[Derivation, ...] = ()
    subgroups: tuple[Subgroup, ...] = ()
    tiers: tuple[Tier, ...] = ()
    follow_ups: tuple[FollowUp, ...] = ()
    # Continuous variables that count occurrences, with or without a follow-up.
    counts: tuple[str, ...] = ()
    # Continuous variables that an export holds as dates. Their values are days since 1970-01-01.
    dates: tuple[str, ...] = ()
    annotations: tuple[Annotation, ...] = ()
    # Of the OMOP study file that every export must come from. Empty if the study has none.
    study_digest: Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{64})?\Z")] = ""
    cut_points: tuple[CutPoints, ...] = ()
    # If set, every answer covers only its records.
    population: Population | None = None
    # Empty in the default study. Equal exports of two studies get different cohorts, for their own plans.
    study_name: str = ""

    def __post_init__(self) -> None:
        names = [variable.name for variable in self.variables]
        if names != sorted(set(names)):
            raise ValueError("dictionary variables must have distinct names, in ascending order")
        if self.derivations or self.subgroups or self.tiers:
            _check_declarations(self)
        if self.follow_ups or self.counts or self.dates:
            _check_types(self)
        if self.annotations:
            _check_annotations(self)
        if self.cut_points:
            _check_cut_points(self)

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

    @cached_property
    def time_names(self) -> tuple[str, ...]:
        """The columns of follow-up time, ascending. A table holds them, but they have no variable index."""
        return tuple(sorted({follow_up.time for follow_up in self.follow_ups}))

    def get_variable(self, name: str) -> Variable:
        """Return the definition of a variable, or of a column of follow-up time."""
        if name in self.time_names:
            return Variable(name, "continuous", lower=0.0)
        return self.variables[self.get_index(name)]

    def find_variable(self, name: str) -> Variable | None:
        return self.get_variable(name) if name in self._indices or name in self.time_names else None

    def get_follow_up(self, name: str) -> FollowUp | None:
        return next((follow_up for follow_up in self.follow_ups if follow_up.name == name), None)

    def get_annotation(self, name: str) -> Annotation:
        """Its `unit` and `description` are empty if the dictionary has none."""
        return next((item for item in self.annotations if item.name == name), Annotation(name))

    def get_cut_points(self, name: str) -> tuple[float, ...]:
        return next((item.values for item in self.cut_points if item.name == name), ())

    def list_time_names(self, variable_names: Collection[str]) -> list[str]:
        """Return the columns of follow-up time that `variable_names` need, ascending."""
        return sorted({item.time for item in self.follow_ups if item.name in variable_names})

    def select_definitions(self, names: Iterable[str]) -> "Dictionary":
        """Return all that the answers of a cohort with the columns `names` depend on. Its id covers that."""
        kept = set(names).difference(self.time_names)
        return build_dictionary(
            map(self.get_variable, kept),
            subgroups=(item for item in self.subgroups if {item.name, item.selector} <= kept),
            follow_ups=(item for item in self.follow_ups if item.name in kept),
            counts=(name for name in self.counts if name in kept and self.get_follow_up(name)),
            dates=kept.intersection(self.dates),
            population=self.population,
            study_name=self.study_name,
        )

    def list_shared_names(self, other: "Dictionary") -> set[str]:
        """Return the variables that `other` has too, with the same declarations in `select_definitions`."""
        return {name for name, _ in self._variable_definitions & other._variable_definitions}

    @cached_property
    def _variable_definitions(self) -> frozenset[tuple[str, object]]:
        subgroups = {item.name: item for item in self.subgroups}
        follow_ups = {item.name: (item, item.name in self.counts) for item in self.follow_ups}
        return frozenset(
            (name, (item, subgroups.get(name), follow_ups.get(name), name in self.dates))
            for name, item in zip(self.names, self.variables, strict=True)
        )

    def select_variables(self, names: Iterable[str]) -> "Dictionary":
        """Return the dictionary of `names`, without the declarations that name another variable."""
        kept = set(names)
        return build_dictionary(
            map(self.get_variable, kept),
            (item for item in self.derivations if {item.name, *item.inputs} <= kept),
            (item for item in self.subgroups if {item.name, item.selector} <= kept),
            (item for item in self.tiers if item.name in kept),
            follow_ups=(item for item in self.follow_ups if item.name in kept),
            counts=kept.intersection(self.counts),
            dates=kept.intersection(self.dates),
            annotations=(item for item in self.annotations if item.name in kept),
        )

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
    # Only declared variables enter the sort, since a leader checks the dictionaries of all offers at once.
    causes: dict[str, list[str]] = defaultdict(list, {tier.name: [] for tier in dictionary.tiers})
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


def _check_types(dictionary: Dictionary) -> None:
    types = {variable.name: variable.type for variable in dictionary.variables}
    continuous_names = {name for name in types if types[name] == "continuous"}
    for names in (dictionary.counts, dictionary.dates):
        if list(names) != sorted(continuous_names.intersection(names)):
            raise ValueError("counts and dates must name distinct continuous variables, in ascending order")
    for name in set(dictionary.counts).intersection(dictionary.dates):
        raise ValueError(f"{name!r} is both a count and a date")
    outcome_names = [follow_up.name for follow_up in dictionary.follow_ups]
    if outcome_names != sorted(types.keys() & outcome_names):
        raise ValueError("follow_ups must name distinct variables, in ascending order")
    first_users: dict[str, FollowUp] = {}
    for item in dictionary.follow_ups:
        if types[item.name] != "binary" and item.name not in dictionary.counts:
            raise ValueError(f"{item.name!r} has a time, but is neither an event nor a count")
        if item.time in types:
            raise ValueError(
                f"{item.time!r} is the time of {item.name!r}, so it cannot also be a variable; remove its row"
            )
        if not MIN_HORIZON <= item.horizon <= MAX_HORIZON:
            raise ValueError(
                f"{item.name!r} has horizon {item.horizon:g}; expected {MIN_HORIZON:g} to {MAX_HORIZON:g}"
            )
        if (other := first_users.setdefault(item.time, item)).horizon != item.horizon:
            raise ValueError(
                f"{other.name!r} and {item.name!r} share the time {item.time!r}, so they need one horizon; "
                f"found {other.horizon:g} and {item.horizon:g}"
            )


def _check_annotations(dictionary: Dictionary) -> None:
    names = [item.name for item in dictionary.annotations]
    if names != sorted(set(names).intersection(dictionary.names)):
        raise ValueError("annotations must name distinct variables, in ascending order")
    for item in dictionary.annotations:
        for column, text, limit in (
            ("unit", item.unit, MAX_UNIT_LENGTH),
            ("description", item.description, MAX_DESCRIPTION_LENGTH),
        ):
            if len(text) > limit:
                raise ValueError(
                    f"the {column} of {item.name!r} has {len(text)} characters; the limit is {limit}"
                )


def _check_cut_points(dictionary: Dictionary) -> None:
    names = [item.name for item in dictionary.cut_points]
    continuous = {item.name: item for item in dictionary.variables if not item.is_discrete}
    if names != sorted(continuous.keys() & names):
        raise ValueError("cut_points must name distinct continuous variables, in ascending order")
    for item in dictionary.cut_points:
        variable, limit = continuous[item.name], 700_000 if item.name in dictionary.dates else 1e38
        lower = -limit if variable.lower is None else max(variable.lower, -limit)
        upper = limit if variable.upper is None else min(variable.upper, limit)
        values = sorted({value for value in item.values if lower < value <= upper})
        if list(item.values) != values or not 0 < len(values) <= MAX_CUT_POINT_COUNT:
            raise ValueError(
                f"{item.name!r} needs 1 to {MAX_CUT_POINT_COUNT} distinct cut points in ascending order, "
                "above its lower bound and not above its upper bound"
            )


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
    *,
    follow_ups: Iterable[FollowUp] = (),
    counts: Iterable[str] = (),
    dates: Iterable[str] = (),
    annotations: Iterable[Annotation] = (),
    cut_points: Iterable[CutPoints] = (),
    population: Population | None = None,
    study_name: str = "",
) -> Dictionary:
    return Dictionary(
        tuple(sorted(variables, key=lambda variable: variable.name)),
        tuple(sorted(derivations, key=lambda derivation: derivation.name)),
        tuple(sorted(subgroups, key=lambda subgroup: subgroup.name)),
        tuple(sorted(tiers, key=lambda tier: tier.name)),
        tuple(sorted(follow_ups, key=lambda follow_up: follow_up.name)),
        tuple(sorted(counts)),
        tuple(sorted(dates)),
        tuple(sorted(annotations, key=lambda annotation: annotation.name)),
        cut_points=tuple(sorted(cut_points, key=lambda item: item.name)),
        population=population,
        study_name=study_name,
    )
