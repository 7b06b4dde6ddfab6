"""The settings that an analyst submits with a search."""

import glob
import math
from collections.abc import Sequence
from fnmatch import fnmatchcase
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import PopulationName

Fraction = Annotated[float, Meta(gt=0, le=1)]
SettingsKind = Literal["official", "exploratory", "stored_only"]


class Knowledge(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Background knowledge, by variable name. In a name that no variable has, `*` stands for any text."""

    # A variable in a later tier is not a cause of one in an earlier tier.
    tiers: tuple[tuple[str, ...], ...] = ()
    # Indices of tiers whose variables do not directly cause one another.
    forbidden_within_tiers: tuple[int, ...] = ()
    # (cause, effect): "may not cause". The pair may still be adjacent.
    forbidden: tuple[tuple[str, str], ...] = ()
    # (cause, effect): a directed edge.
    required: tuple[tuple[str, str], ...] = ()


def match_knowledge_name(name: str, variable_names: Sequence[str]) -> list[int]:
    """Return the indices of the variables that a name in `Knowledge` stands for."""
    if name in variable_names:
        return [variable_names.index(name)]
    pattern = "*".join(map(glob.escape, name.split("*")))
    return [index for index, other in enumerate(variable_names) if fnmatchcase(other, pattern)]


class Thresholds(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Turn a test record into a verdict. They are not part of a test key."""

    alpha: Annotated[float, Meta(gt=0, lt=1)] = 0.01
    # On the scale of a partial correlation.
    min_effect: Annotated[float, Meta(ge=0, lt=1)] = 0.002
    # A test that could not detect an effect of this size is inconclusive, never independent.
    max_undetected_effect: Fraction = 0.3


class Quorum(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Measured against the roster as submitted."""

    site_fraction: Fraction = 0.8
    record_fraction: Fraction = 0.8
    # A search pauses rather than lose one of these. Names are matched as in `Knowledge`.
    required_variables: tuple[str, ...] | UnsetType = UNSET

    def __post_init__(self) -> None:
        names = tuple(sorted(set(self.required_variables or ())))
        msgspec.structs.force_setattr(self, "required_variables", names or UNSET)


class SearchSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    algorithm: Literal["fci", "pc", "iod"] = "fci"
    # None selects every variable of the dictionary.
    variables: tuple[str, ...] | None = None
    # The largest conditioning set, in every phase. None, or a larger value, means MAX_GIVEN_COUNT.
    max_depth: Annotated[int, Meta(ge=0)] | None = None
    thresholds: Thresholds = Thresholds()
    knowledge: Knowledge = Knowledge()
    # Only an official search replaces the official graph. A stored-only one reads the roster of that graph,
    # and asks no site.
    kind: SettingsKind = "official"
    quorum: Quorum = Quorum()
    # Seconds without progress from a site that owes answers, before it is excluded or the run pauses.
    # If unset, a search continues without a disconnected site, and excludes it after a grace period.
    site_timeout: Annotated[float, Meta(gt=0)] | UnsetType = UNSET
    # Restricts the search to a defined population. Such a search is never official.
    population: PopulationName | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.site_timeout == math.inf:
            raise ValueError("site_timeout must be finite")

    @property
    def population_name(self) -> str:
        """The empty name stands for all records."""
        return self.population or ""


def _convert_array(value: Any) -> object:
    """Accept NumPy and pandas values, such as a data frame's columns."""
    if not hasattr(value, "tolist"):
        raise TypeError(f"a setting cannot have type {type(value).__name__}")
    return value.tolist()


def override_settings(settings: SearchSettings, **overrides: object) -> SearchSettings:
    """Return validated settings. A keyword names a field of `SearchSettings`, `Thresholds` or `Quorum`."""
    try:
        fields = msgspec.to_builtins(settings)
        values = msgspec.to_builtins(overrides, enc_hook=_convert_array)
        # A whole group, such as `thresholds`, must not replace a field of it that another keyword gives.
        for name in sorted(values, key=lambda name: name not in ("thresholds", "quorum")):
            if name in Quorum.__struct_fields__:
                fields["quorum"][name] = values[name]
            else:
                group = fields["thresholds"] if name in Thresholds.__struct_fields__ else fields
                group[name] = values[name]
        return msgspec.convert(fields, SearchSettings)
    except (msgspec.ValidationError, TypeError) as error:
        raise InputError(f"invalid search settings: {error}") from error
