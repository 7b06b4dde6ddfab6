"""A site's mapping file: how its export spells the dictionary's columns, units and levels."""

import math
import re
import tomllib
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal

import msgspec

from fedcausal.ingest.sources.files import get_export_name, resolve_dots
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.dictionary_file import read_table_rows
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input
from fedcausal.protocol.text_values import (
    BINARY_SPELLINGS,
    DecimalMark,
    NumberFormat,
    fold_text,
    parse_number,
)

MAPPING_SUFFIX = ".mapping.toml"

Code = str | int | float
OutOfBoundsPolicy = Literal["error", "missing", "clip"]


# `strptime` accepts a day without a month, a minute without an hour, and a week without a weekday.
_REQUIRED_DATE_FIELDS = {"%d": "%[mbB]", "%M": "%[HI]", "%[UW]": "%[aAuw]"}


class VariableMapping(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    column: str | None = None
    # The value in the dictionary's unit is scale * value + offset.
    scale: float = 1.0
    offset: float = 0.0
    # Discrete: every code of the site, with its dictionary level. Continuous: texts such as "<5", with
    # the number, in the site's unit, that each stands for.
    codes: dict[str, Code] = {}
    # Discrete: the level of the codes that start with each text. The longest prefix applies.
    prefixes: dict[str, Code] = {}
    missing: tuple[Code, ...] = ()
    # Continuous: real values, in the site's unit, that would be taken for undeclared codes.
    valid: tuple[float, ...] = ()
    out_of_bounds: OutOfBoundsPolicy | None = None
    # Overrides that of the file.
    decimal_mark: DecimalMark | None = None
    # For a date that is not written as YYYY-MM-DD: its format for `datetime.strptime`.
    date_format: str | None = None

    @property
    def is_recoded(self) -> bool:
        return bool(self.codes or self.prefixes)


class SiteMapping(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    patient_id: str | None = None
    # Of files that state none. By default Latin-1 for Stata before format 118, and otherwise UTF-8.
    encoding: str | None = None
    decimal_mark: DecimalMark | None = None
    # The column names of text files that have no header row.
    columns: tuple[str, ...] = ()
    # Whether a backslash before a quote always or never escapes it. By default, what follows decides.
    backslash_escapes: bool | None = None
    # These two apply to every variable.
    missing: tuple[Code, ...] = ()
    out_of_bounds: OutOfBoundsPolicy = "error"
    variables: dict[str, VariableMapping] = {}

    def resolve_variable(self, variable: Variable) -> VariableMapping:
        """Apply the site-wide settings. Its missing codes do not hide the variable's own codes."""
        mapping = self.variables.get(variable.name, VariableMapping())
        own_codes = [*mapping.codes, *filter(None, mapping.prefixes)]
        if not mapping.is_recoded:
            own_codes = list(BINARY_SPELLINGS if variable.type == "binary" else variable.levels)
        own_keys = set(map(_compute_code_key, own_codes))
        site_missing = tuple(code for code in self.missing if _compute_code_key(code) not in own_keys)
        return msgspec.structs.replace(
            mapping,
            missing=site_missing + mapping.missing,
            out_of_bounds=mapping.out_of_bounds or self.out_of_bounds,
        )


def _compute_code_key(code: Code) -> str | Decimal:
    """Codes that match the same values have equal keys."""
    text = fold_text(str(code))
    return Decimal(text) if re.fullmatch(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)", text) else text


def get_mapping_path(export_path: Path) -> Path:
    path = resolve_dots(export_path)
    return path.parent / (get_export_name(path) + MAPPING_SUFFIX)


def read_mapping(path: Path, dictionary: Dictionary | None) -> SiteMapping:
    """Without `dictionary`, read only the settings that apply to every variable."""
    try:
        content = tomllib.loads(read_input(path).decode("utf-8-sig"))
        entries = content.pop("variables", {})
        mapping = msgspec.convert(content, SiteMapping)
        "".encode("utf-8" if mapping.encoding is None else mapping.encoding)
        variables = {
            name: _convert_entry(dictionary.get_variable(name), entry, path.parent, name in dictionary.dates)
            for name, entry in msgspec.convert(entries, dict[str, dict[str, Any]]).items()
            if dictionary is not None
        }
    except (OSError, ValueError, LookupError, InputError) as error:
        raise InputError(f"invalid mapping file {path}: {error}") from error
    return msgspec.structs.replace(mapping, variables=variables)


def _read_code_table(path: Path) -> dict[str, str]:
    """Return the `level` of each `code` in a delimited text file."""
    codes: dict[str, str] = {}
    for line, row in read_table_rows(path, ("code", "level"))[0].items():
        code, level = (row.get(column, "").strip() for column in ("code", "level"))
        if codes.setdefault(code, level) != level:
            raise InputError(f"{path}, line {line}: code {code!r} has two levels")
    return codes


def _parse_target(code: str, text: str) -> float:
    try:
        return parse_number(text, NumberFormat(None))
    except ValueError as error:
        raise ValueError(f"code {code!r} maps to {text!r}, which {error}") from error


def _convert_entry(
    variable: Variable, entry: dict[str, Any], directory: Path, is_date: bool
) -> VariableMapping:
    tables: dict[str, dict[str, Any]] = {
        key: _read_code_table(directory / entry[key])
        for key in ("codes", "prefixes")
        if isinstance(entry.get(key), str)
    }
    try:
        if "codes" in tables and not variable.is_discrete:
            tables["codes"] = {code: _parse_target(code, text) for code, text in tables["codes"].items()}
        mapping = msgspec.convert(entry | tables, VariableMapping)
        levels = {fold_text(text): str(level) for text, level in mapping.prefixes.items()}
        for text in (
            text for text, level in mapping.prefixes.items() if levels[fold_text(text)] != str(level)
        ):
            raise ValueError(
                f"prefix {text!r} has two levels, since prefixes ignore letter case; "
                "list such codes under `codes`"
            )
        if mapping.valid if variable.is_discrete else mapping.prefixes:
            raise ValueError("prefixes apply only to discrete variables, and valid only to continuous ones")
        if variable.is_discrete and (mapping.scale, mapping.offset) != (1.0, 0.0):
            raise ValueError(f"scale and offset do not apply to a {variable.type} variable")
        if is_date and (mapping.codes or (mapping.scale, mapping.offset) != (1.0, 0.0)):
            raise ValueError("scale, offset and codes do not apply to a date")
        if mapping.date_format is not None and not (is_date and re.search("%[Yy]", mapping.date_format)):
            raise ValueError('date_format needs a variable of type date and a year, as in "%d/%m/%Y"')
        for field, required in _REQUIRED_DATE_FIELDS.items():
            if re.search(field, mapping.date_format or "") and not re.search(
                required, mapping.date_format or ""
            ):
                raise ValueError(
                    f"date_format has {field} without {required}, so that field would be ignored"
                )
        if mapping.scale == 0 or not math.isfinite(mapping.scale + mapping.offset):
            raise ValueError("scale must be finite and not 0, and offset must be finite")
        for code, target in (*mapping.codes.items(), *mapping.prefixes.items()):
            if code in mapping.codes and code in map(str, mapping.missing):
                raise ValueError(f"{code!r} is in both codes and missing")
            if variable.is_discrete and str(target) not in variable.levels:
                raise ValueError(
                    f"code {code!r} maps to {target!r}; the levels are {'|'.join(variable.levels)}"
                )
            if not variable.is_discrete and (isinstance(target, str) or not math.isfinite(target)):
                raise ValueError(f"code {code!r} maps to {target!r}, which is not a finite number")
    except ValueError as error:
        raise InputError(f"[variables.{variable.name}]: {error}") from error
    return mapping
