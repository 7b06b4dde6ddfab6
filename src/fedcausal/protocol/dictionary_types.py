"""The columns of variables.csv that declare events, counts and dates."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import date, timedelta

from fedcausal.protocol.dictionary import Dictionary, FollowUp, Variable, VariableType
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.text_values import (
    MISSING_SPELLINGS,
    NumberError,
    NumberFormat,
    fold_text,
    parse_number,
)

# By each type that variables.csv accepts: the type of its values.
VALUE_TYPES: Mapping[str, VariableType] = {
    "continuous": "continuous",
    "binary": "binary",
    "ordinal": "ordinal",
    "categorical": "categorical",
    "event": "binary",
    "count": "continuous",
    "date": "continuous",
}
DATE_ORIGIN = date(1970, 1, 1)
_ISO_DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")


def parse_day(text: str) -> int:
    """Return the days since `DATE_ORIGIN` of a text of the form YYYY-MM-DD, or raise ValueError."""
    if not _ISO_DATE.fullmatch(text):
        raise ValueError("is not a date of the form YYYY-MM-DD")
    try:
        return (date.fromisoformat(text) - DATE_ORIGIN).days
    except ValueError:
        raise ValueError("is not a day of the calendar") from None


def format_day(day: float) -> str:
    limits = (date.min - DATE_ORIGIN).days, (date.max - DATE_ORIGIN).days
    return (DATE_ORIGIN + timedelta(days=int(min(max(day, limits[0]), limits[1])))).isoformat()


def get_declared_type(dictionary: Dictionary, variable: Variable) -> str:
    """Return the variable's type in variables.csv."""
    if variable.name in dictionary.dates:
        return "date"
    if variable.name in dictionary.counts:
        return "count"
    return "event" if dictionary.get_follow_up(variable.name) else variable.type


@dataclass
class TypeDeclarations:
    """Collects the arguments of `build_dictionary` from the rows of variables.csv."""

    # By folded name.
    variables: Mapping[str, Variable]
    number_format: NumberFormat
    follow_ups: list[FollowUp] = field(default_factory=list)
    counts: list[str] = field(default_factory=list)
    dates: list[str] = field(default_factory=list)

    def add_row(self, variable: Variable, type_name: str, time: str, horizon: str) -> None:
        """An absent or missing cell is the empty text."""
        name = variable.name
        if type_name in ("count", "date"):
            (self.counts if type_name == "count" else self.dates).append(name)
        if type_name == "event" or (type_name == "count" and (time or horizon)):
            self.follow_ups.append(self._parse_follow_up(name, type_name, time, horizon))
        elif time and horizon:
            # A column `time` alone may be a note, such as "baseline".
            raise InputError(f"{name!r} has a time and a horizon, so its type must be event or count")

    def _parse_follow_up(self, name: str, type_name: str, time: str, horizon: str) -> FollowUp:
        if not time or not horizon:
            raise InputError(
                f"{name!r} has type {type_name}, but no {'horizon' if time else 'time'}; `time` names "
                "the export's column of follow-up time, and `horizon` is the longest follow-up to use, "
                "in that column's unit"
            )
        if fold_text(time) in self.variables:
            raise InputError(
                f"{time!r} is the time of {name!r}, so it cannot also be a variable; remove its row"
            )
        time = next((item.time for item in self.follow_ups if fold_text(item.time) == fold_text(time)), time)
        try:
            return FollowUp(name, time, float(parse_number(horizon, self.number_format)))
        except NumberError as error:
            raise InputError(f"the horizon of {name!r}, {horizon[:200]!r}, {error}") from error


def is_blank(text: str) -> bool:
    return fold_text(text) in MISSING_SPELLINGS
