"""A population: the records that satisfy a conjunction of conditions on single variables."""

import math
import re
from datetime import date, timedelta
from itertools import product
from typing import Annotated

import msgspec
from msgspec import Meta

from fedcausal.protocol.errors import InputError

MAX_CONDITION_COUNT = 16
# Of one site's approval. Its offer lists every cohort once for each.
MAX_APPROVED_POPULATION_COUNT = 32
_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"
# A variable name or a level that needs no quotes in a definition.
BARE_WORD_PATTERN = r"""[^\s=!<>(),'"]+"""
KEYWORDS = frozenset(["and", "or", "not", "in"])
SMALL_POPULATION_DETAIL = "the population, or its complement, has too few records"

PopulationName = Annotated[str, Meta(pattern=rf"^(?![\s\S]*\s){_NAME_PATTERN}$")]


class Condition(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The value of `variable` is one of `levels`, or else in [`lower`, `upper`). A missing value is not."""

    variable: str
    levels: tuple[str, ...] = ()
    lower: float | None = None
    upper: float | None = None
    # The bounds are days since 1970-01-01.
    is_date: bool = False

    def __post_init__(self) -> None:
        bounds = [bound for bound in (self.lower, self.upper) if bound is not None]
        limit = 700_000 if self.is_date else 1e38
        if bool(self.levels) == bool(bounds) or not all(abs(bound) <= limit for bound in bounds):
            raise ValueError(f"the condition on {self.variable[:200]!r} needs either levels or finite bounds")

    @property
    def interval(self) -> tuple[float, float]:
        return -math.inf if self.lower is None else self.lower, math.inf if self.upper is None else self.upper

    def excludes(self, other: "Condition") -> bool:
        """Return whether no record satisfies both."""
        if self.variable != other.variable or bool(self.levels) != bool(other.levels):
            return False
        if self.levels:
            return set(self.levels).isdisjoint(other.levels)
        return max(self.interval[0], other.interval[0]) >= min(self.interval[1], other.interval[1])

    def format_text(self) -> str:
        name, levels = _quote_word(self.variable), ", ".join(map(_quote_word, self.levels))
        if self.levels:
            return f"{name} = {levels}" if len(self.levels) == 1 else f"{name} in ({levels})"
        return " and ".join(
            f"{name} {operator} {format_cut_point(bound, self.is_date)}"
            for operator, bound in ((">=", self.lower), ("<", self.upper))
            if bound is not None
        )


class Population(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: PopulationName
    # One for each variable, ascending by its name.
    conditions: Annotated[tuple[Condition, ...], Meta(min_length=1, max_length=MAX_CONDITION_COUNT)]

    def __post_init__(self) -> None:
        if list(self.variable_names) != sorted(set(self.variable_names)):
            raise ValueError(
                "the conditions of a population must name distinct variables, in ascending order"
            )

    @property
    def variable_names(self) -> tuple[str, ...]:
        return tuple(condition.variable for condition in self.conditions)

    @property
    def constant_names(self) -> tuple[str, ...]:
        """The variables that have one level in all of its records."""
        return tuple(condition.variable for condition in self.conditions if len(condition.levels) == 1)

    def is_disjoint(self, other: "Population") -> bool:
        """Return whether the definitions rule out a record that is in both."""
        return any(first.excludes(second) for first, second in product(self.conditions, other.conditions))

    def format_definition(self) -> str:
        """Return the text that `parse_population` reads."""
        return " and ".join(condition.format_text() for condition in self.conditions)

    def format_title(self) -> str:
        return f"{self.name} ({self.format_definition()})"


def check_population_name(name: str) -> str:
    if not re.fullmatch(_NAME_PATTERN, name):
        raise InputError(
            f"population name {name[:100]!r} must have 1 to 64 letters, digits, '_', '.' or '-', and start "
            "with a letter or digit"
        )
    return name


def format_cut_point(value: float, is_date: bool) -> str:
    return (date(1970, 1, 1) + timedelta(value)).isoformat() if is_date else repr(value).removesuffix(".0")


def _quote_word(word: str) -> str:
    is_bare = re.fullmatch(BARE_WORD_PATTERN, word) and word.casefold() not in KEYWORDS
    return word if is_bare else '"' + word.replace('"', '""') + '"'
