"""Parses the definition of a population, and checks one against a dictionary."""

import re
from collections import deque

from msgspec.structs import replace

from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.dictionary_types import parse_day
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import (
    BARE_WORD_PATTERN,
    MAX_CONDITION_COUNT,
    Condition,
    Population,
    check_population_name,
    format_cut_point,
)

MAX_DEFINITION_LENGTH = 10_000
_TOKEN = re.compile(rf"""(?:"[^"]*")+|(?:'[^']*')+|[=!<>]=|<>|{BARE_WORD_PATTERN}|\S""")
_COMPARISONS = ("=", "==", "!=", "<>", "<", "<=", ">", ">=")
_EXAMPLE = "female = 1 and age >= 65 and stage in (III, IV)"


def parse_population(name: str, definition: str, dictionary: Dictionary) -> Population:
    """Return the canonical form, which is equal for definitions that select the same values."""
    check_population_name(name)
    if len(definition) > MAX_DEFINITION_LENGTH:
        raise InputError(
            f"the definition has {len(definition)} characters; the limit is {MAX_DEFINITION_LENGTH}"
        )
    tokens, conditions = _Tokens(definition), dict[str, Condition]()
    while True:
        condition = _parse_condition(tokens, dictionary)
        conditions[condition.variable] = _intersect(conditions.get(condition.variable, condition), condition)
        if tokens.is_exhausted:
            break
        tokens.take_symbol("and")
    if len(conditions) > MAX_CONDITION_COUNT:
        raise InputError(
            f"the definition has {len(conditions)} variables; the limit is {MAX_CONDITION_COUNT}"
        )
    population = Population(name, tuple(conditions[key] for key in sorted(conditions)))
    check_population(population, dictionary)
    return population


def apply_population(dictionary: Dictionary, population: Population) -> Dictionary:
    """Return the dictionary of the population's records, or raise InputError if it cannot select them."""
    check_population(population, dictionary)
    return replace(dictionary, population=population)


def check_population(population: Population, dictionary: Dictionary) -> None:
    """Raise InputError unless each condition selects some, but not all, values of a dictionary variable."""
    if dictionary.population:
        raise InputError(f"the study is already restricted to {dictionary.population.format_title()}")
    for condition in population.conditions:
        variable = dictionary.variables[dictionary.get_index(name := condition.variable)]
        levels = tuple(level for level in variable.levels if level in condition.levels)
        if dictionary.get_follow_up(name):
            raise InputError(f"{name!r} depends on its follow-up time, so it cannot define a population")
        if (levels, bool(levels), name in dictionary.dates) != (
            condition.levels,
            variable.is_discrete,
            condition.is_date,
        ):
            raise InputError(
                f"population {population.name!r} does not fit the dictionary's type or levels of {name!r}"
            )
        if levels and levels == variable.levels:
            raise InputError(f"the condition on {name!r} holds for all of its levels; remove it")


class _Tokens:
    def __init__(self, definition: str) -> None:
        self._tokens = deque(_TOKEN.findall(definition))

    @property
    def is_exhausted(self) -> bool:
        return not self._tokens

    def take_symbol(self, *symbols: str) -> str:
        if self.is_exhausted or self._tokens[0].casefold() not in symbols:
            raise self._describe_error(" or ".join(map(repr, symbols)))
        return str(self._tokens.popleft().casefold())

    def take_word(self, description: str) -> str:
        token = "" if self.is_exhausted else self._tokens[0]
        if len(token) > 1 and (quote := token[0]) in "'\"":
            return str(self._tokens.popleft()[1:-1].replace(2 * quote, quote))
        if not re.fullmatch(BARE_WORD_PATTERN, token):
            raise self._describe_error(description)
        return str(self._tokens.popleft())

    def _describe_error(self, expected: str) -> InputError:
        found = "its end" if self.is_exhausted else repr(self._tokens[0][:200])
        return InputError(
            f"expected {expected} in the definition, but found {found}. A definition joins conditions with "
            f"'and', as in: {_EXAMPLE}. Put a name or level with spaces in quotes"
        )


def _parse_condition(tokens: _Tokens, dictionary: Dictionary) -> Condition:
    variable = dictionary.variables[dictionary.get_index(tokens.take_word("a variable"))]
    if (operator := tokens.take_symbol(*_COMPARISONS, "in", "not")) == "not":
        tokens.take_symbol("in")
    if operator in _COMPARISONS:
        values = [tokens.take_word("a value")]
    else:
        tokens.take_symbol("(")
        values = [tokens.take_word("a level")]
        while tokens.take_symbol(",", ")") == ",":
            values.append(tokens.take_word("a level"))
    if variable.is_discrete:
        return _select_levels(variable, operator, values)
    return _select_interval(dictionary, variable.name, operator, values[0])


def _select_levels(variable: Variable, operator: str, values: list[str]) -> Condition:
    name, levels = variable.name, variable.levels
    for value in values:
        if value not in levels:
            raise InputError(f"{value[:200]!r} is not a level of {name!r} ({'|'.join(levels)})")
    index = levels.index(values[0])
    ranges = {"<": levels[:index], "<=": levels[: index + 1], ">": levels[index + 1 :], ">=": levels[index:]}
    if operator not in ranges:
        is_negated = operator in ("!=", "<>", "not")
        selected = tuple(level for level in levels if (level in values) != is_negated)
    elif variable.type == "categorical":
        raise InputError(f"the levels of {name!r} have no order, so {operator!r} does not apply; use 'in'")
    else:
        selected = ranges[operator]
    if not selected:
        raise InputError(f"no level of {name!r} satisfies its condition")
    return Condition(name, selected)


def _select_interval(dictionary: Dictionary, name: str, operator: str, text: str) -> Condition:
    is_date, cut_points = name in dictionary.dates, dictionary.get_cut_points(name)
    if not cut_points:
        raise InputError(
            f"{name!r} is continuous and has no cut points; the operator declares them in the column "
            "cut_points of variables.csv, and runs `fedcausal cluster set-dictionary`"
        )
    if operator not in (">=", "<"):
        raise InputError(f"a cut point starts an interval, so {name!r} takes '>=' or '<', not {operator!r}")
    try:
        value = float(parse_day(text) if is_date else text)
    except ValueError:
        value = None
    if value not in cut_points:
        declared = "|".join(format_cut_point(item, is_date) for item in cut_points)
        raise InputError(f"{text[:200]!r} is not a declared cut point of {name!r} ({declared})")
    value = cut_points[cut_points.index(value)]
    lower, upper = (value, None) if operator == ">=" else (None, value)
    return Condition(name, (), lower, upper, is_date)


def _intersect(first: Condition, second: Condition) -> Condition:
    if first.excludes(second):
        raise InputError(f"no value of {first.variable!r} satisfies all of its conditions")
    return replace(
        first,
        levels=tuple(level for level in first.levels if level in second.levels),
        lower=max((item.lower for item in (first, second) if item.lower is not None), default=None),
        upper=min((item.upper for item in (first, second) if item.upper is not None), default=None),
    )
