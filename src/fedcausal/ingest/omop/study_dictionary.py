"""The dictionary that a study file defines."""

from pathlib import Path

from msgspec.structs import replace

from fedcausal.ingest.omop.study_file import (
    STUDY_FILE_SUFFIX,
    Age,
    Definition,
    IndexDate,
    LastValue,
    RecordCount,
    Study,
    TimeToFirst,
    WindowedDefinition,
    compute_study_digest,
    get_time_name,
    has_follow_up_time,
    read_study,
)
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_file import parse_dictionary_rows, read_dictionary
from fedcausal.protocol.dictionary_types import get_declared_type
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import describe_study_file
from fedcausal.protocol.text_values import fold_column_name

PATIENT_ID_COLUMN = "person_id"
_TYPE_NAMES: dict[type, str] = {
    Age: "continuous",
    IndexDate: "date",
    RecordCount: "count",
    LastValue: "continuous",
    TimeToFirst: "event",
}


def load_dictionary(path: Path) -> Dictionary:
    """Read a variables.csv, or the dictionary of a study file."""
    if path.suffix.lower() == STUDY_FILE_SUFFIX:
        return build_study_dictionary(read_study(path), path)
    return read_dictionary(path)


def build_study_dictionary(study: Study, path: Path) -> Dictionary:
    tiers = compute_tiers(study)
    rows = {
        f"[variables.{name}]": _build_row(name, definition, tiers.get(name))
        for name, definition in study.variables.items()
    }
    dictionary = parse_dictionary_rows(path, rows, ",")
    columns = {PATIENT_ID_COLUMN: PATIENT_ID_COLUMN}
    for name in (*study.variables, *dictionary.time_names):
        if dictionary.find_variable(name) is None:
            raise InputError(f"{path}: the name {name!r} starts or ends with a space or an apostrophe")
        if fold_column_name(name) in columns:
            other_name = columns[fold_column_name(name)]
            raise InputError(f"{path}: {name!r} and {other_name!r} would be the same column; rename one")
        columns[fold_column_name(name)] = name
    return replace(dictionary, study_digest=compute_study_digest(study))


def check_study(study: Study, path: Path, dictionary: Dictionary) -> None:
    """Raise InputError unless an export from `study` is valid under `dictionary`, the consortium's."""
    own = build_study_dictionary(study, path)
    if dictionary.study_digest not in ("", own.study_digest):
        raise InputError(
            f"{path} is {describe_study_file(own.study_digest)}, but the dictionary requires "
            f"{describe_study_file(dictionary.study_digest)}; ask the operator for that file. If this is it, "
            "another release read it, so the operator runs `fedcausal cluster set-dictionary` with it"
        )
    for name in sorted(set(own.names).intersection(dictionary.names)):
        own_meaning, meaning = (
            (get_declared_type(item, item.get_variable(name)), item.get_follow_up(name))
            for item in (own, dictionary)
        )
        if own_meaning != meaning:
            raise InputError(f"{path} gives {name!r} another type, time or horizon than the dictionary")
    for annotation in dictionary.annotations:
        definition, unit = study.variables.get(annotation.name), annotation.unit
        if isinstance(definition, LastValue) and unit and _fold_unit(definition.unit) != _fold_unit(unit):
            raise InputError(
                f"{path} gives {annotation.name!r} the unit {definition.unit!r}, but the dictionary "
                f"{unit!r}; change its unit and unit_factors"
            )


def _fold_unit(unit: str) -> str:
    """UCUM writes a litre as l or L. The case of any other letter has a meaning."""
    return "".join(unit.split()).replace("l", "L")


def compute_tiers(study: Study) -> dict[str, int]:
    """A variable gets a later tier than another only if its window starts after the other's has ended.

    Tiers are totally ordered, so windows that overlap, also through a third one, share a tier.
    Variables without a window have tier 0.
    """
    definitions = {name: item for name, item in study.variables.items() if item.tiered}
    windows = {
        name: item.window for name, item in definitions.items() if isinstance(item, WindowedDefinition)
    }
    tiers, number, tier_end = dict.fromkeys(definitions, 0), 0, None
    for name, (first_day, last_day) in sorted(windows.items(), key=lambda item: item[1]):
        if tier_end is None or first_day > tier_end:
            number, tier_end = number + 1, last_day
        tiers[name], tier_end = number, max(tier_end, last_day)
    return tiers


def _build_row(name: str, definition: Definition, tier: int | None) -> dict[str, str]:
    cells = {
        "name": name,
        "type": _TYPE_NAMES.get(type(definition), "binary"),
        "lower": getattr(definition, "lower", None),
        "upper": getattr(definition, "upper", None),
        "derived_from": "|".join(definition.derived_from),
        "applies_if": definition.applies_if,
        "cut_points": "|".join(map(str, definition.cut_points)),
        "tier": tier,
        "unit": "years" if isinstance(definition, Age) else getattr(definition, "unit", None),
        "description": definition.description,
    }
    if isinstance(definition, WindowedDefinition) and has_follow_up_time(definition):
        cells |= {"time": get_time_name(name), "horizon": definition.day_count}
    return {column: str(value) for column, value in cells.items() if value is not None}
