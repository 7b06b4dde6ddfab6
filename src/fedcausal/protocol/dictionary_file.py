"""Reads and writes variables.csv, as typed by hand or saved from a spreadsheet."""

import csv
import difflib
import io
import math
import re
import unicodedata
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

from fedcausal.protocol.dictionary import (
    MAX_LEVEL_COUNT,
    MAX_TIER_NUMBER,
    MAX_VARIABLE_COUNT,
    Annotation,
    CutPoints,
    Derivation,
    Dictionary,
    Subgroup,
    Tier,
    Variable,
    VariableType,
    build_dictionary,
)
from fedcausal.protocol.dictionary_types import (
    VALUE_TYPES,
    TypeDeclarations,
    format_day,
    get_declared_type,
    is_blank,
    parse_day,
)
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.text_values import (
    MISSING_SPELLINGS,
    NumberError,
    NumberFormat,
    find_header,
    fold_column_name,
    fold_text,
    holds_rows,
    infer_number_format,
    parse_number,
)

BINARY_LEVELS = ("0", "1")
MAX_NAME_LENGTH = 128
_MAX_FILE_SIZE = 16 << 20
_HEADER = ("name", "type", "levels", "lower", "upper")
_DECLARATION_COLUMNS = ("derived_from", "applies_if", "tier")
_FOLLOW_UP_COLUMNS = ("time", "horizon")
_ANNOTATION_COLUMNS = ("unit", "description")
_OPTIONAL_COLUMNS = (
    *_HEADER[2:],
    *_DECLARATION_COLUMNS,
    *_FOLLOW_UP_COLUMNS,
    "cut_points",
    *_ANNOTATION_COLUMNS,
)
_BINARY_SPELLINGS = {"false": "0", "no": "0", "true": "1", "yes": "1"}
_LEVEL_SEPARATOR = "|"
_MIN_COLUMN_SIMILARITY = 0.62
_MIN_WORD_SIMILARITY = 0.8
# A spreadsheet evaluates a cell that starts with one of these; a leading apostrophe keeps it text.
_FORMULA_START = re.compile(r"'*[=+\-@]")


def read_dictionary(path: Path) -> Dictionary:
    """Raise InputError, with the line and the cause, unless every row is a valid variable."""
    rows, delimiter = read_table_rows(path, _HEADER[:2], _OPTIONAL_COLUMNS)
    return parse_dictionary_rows(path, {f"line {line}": row for line, row in rows.items()}, delimiter)


def parse_dictionary_rows(path: Path, rows: Mapping[str, dict[str, str]], delimiter: str) -> Dictionary:
    """`rows` has the cells of each variable by column name. Its keys locate an error, as in "line 7"."""
    if not 0 < len(rows) <= MAX_VARIABLE_COUNT:
        raise InputError(f"{path} declares {len(rows)} variables; expected 1 to {MAX_VARIABLE_COUNT}")
    bounds = [row.get(column, "") for row in rows.values() for column in ("lower", "upper", "horizon")]
    bounds += (item for row in rows.values() for item in row.get("cut_points", "").split(_LEVEL_SEPARATOR))
    number_format = infer_number_format(bounds, delimiter)
    variables: dict[str, Variable] = {}
    for line, row in rows.items():
        with _locate_error(path, line):
            variable = _parse_variable(row, number_format)
            if variables.setdefault(fold_text(variable.name), variable) is not variable:
                raise InputError(f"variable {variable.name!r} is declared twice (letter case is ignored)")
    derivations, subgroups, tiers, names = [], [], [], {variable.name for variable in variables.values()}
    types, cut_points = TypeDeclarations(variables, number_format), []
    for (line, row), variable in zip(rows.items(), variables.values(), strict=True):
        inputs, condition, tier = (
            _unescape_cell(row.get(column, "").strip()) for column in _DECLARATION_COLUMNS
        )
        with _locate_error(path, line):
            # R writes NA in an empty cell, which is not the variable Na.
            if inputs in names or fold_text(inputs) not in MISSING_SPELLINGS:
                derivations.append(_parse_derivation(variable.name, inputs, variables))
            if fold_text(condition) not in MISSING_SPELLINGS:
                subgroups.append(_parse_subgroup(variable.name, condition, variables))
            if fold_text(tier) not in MISSING_SPELLINGS:
                tiers.append(_parse_tier(variable.name, tier))
            type_name, time, horizon = (
                "" if is_blank(text := _unescape_cell(row.get(column, "").strip())) else text
                for column in ("type", *_FOLLOW_UP_COLUMNS)
            )
            if time and horizon and not is_valid_name(time):
                raise InputError(
                    f"a time has 1 to {MAX_NAME_LENGTH} printable characters; found {time[:200]!r}"
                )
            types.add_row(variable, fold_text(type_name), time, horizon)
            if not is_blank(text := _unescape_cell(row.get("cut_points", "").strip())):
                cut_points.append(_parse_cut_points(variable, text, types))
    try:
        return build_dictionary(
            variables.values(),
            derivations,
            subgroups,
            tiers,
            follow_ups=types.follow_ups,
            counts=types.counts,
            dates=types.dates,
            cut_points=cut_points,
            annotations=filter(None, map(_parse_annotation, variables.values(), rows.values())),
        )
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


@contextmanager
def _locate_error(path: Path, line: str) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{path}, {line}: {error}") from error


def read_table_rows(
    path: Path, required_columns: Sequence[str], optional_columns: Sequence[str] = ()
) -> tuple[dict[int, dict[str, str]], str]:
    """Return the cells of each non-blank row by line number and column name, and the delimiter."""
    text = _read_text(path)
    header = find_header(text, [*required_columns, *optional_columns])
    columns = [] if header is None else [fold_column_name(cell) for cell in header.cells]
    if header is None or not set(required_columns) <= set(columns):
        raise InputError(f"{path} has no header row; expected the columns {', '.join(required_columns)}")
    for column in (*required_columns, *optional_columns):
        if columns.count(column) > 1:
            raise InputError(f"{path}, line {header.line}: column {column!r} appears twice")
    other_columns = sorted(set(columns) - {*required_columns, *optional_columns})
    for column in (column for column in optional_columns if column not in columns):
        candidates = [other for other in other_columns if _may_be_misspelling(other, column)]
        matches = difflib.get_close_matches(column, candidates, 1, _MIN_COLUMN_SIMILARITY)
        for match in (*matches, *(other for other in other_columns if other in _list_long_names(column))):
            raise InputError(
                f"{path}, line {header.line}: column {match!r} would be ignored; rename it to {column!r}, "
                f"or add an empty column {column!r}"
            )
    # The added line gives an empty row, unless a quote is never closed.
    lines = [*list(io.StringIO(text))[header.line :], "\n"]
    reader = csv.reader(lines, delimiter=header.delimiter, skipinitialspace=True)
    rows, line = {}, header.line + 1
    try:
        for cells in reader:
            if (cells and reader.line_num == len(lines)) or any(
                holds_rows(cell, header.delimiter, index, len(columns)) for index, cell in enumerate(cells)
            ):
                raise csv.Error("a quote is never closed on its line; remove the quote")
            if any(cell.strip() for cell in cells[len(columns) :]):
                raise csv.Error(f"the row has {len(cells)} fields and the header has {len(columns)}")
            if any(cell.strip() for cell in cells):
                rows[line] = dict(zip(columns, cells, strict=False))
            line = header.line + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"{path}, line {line}: {error}") from error
    return rows, header.delimiter


def _list_long_names(column: str) -> list[str]:
    return [f"{column}_{suffix}" for suffix in ("column", "name", "variable", "days")]


def _may_be_misspelling(name: str, column: str) -> bool:
    """A `column` of one short word resembles unrelated words: lower and owner, or levels and labels."""
    if "_" in column or column[:3] in name or name in column:
        return True
    return (
        name[0] == column[0] and difflib.SequenceMatcher(None, name, column).ratio() >= _MIN_WORD_SIMILARITY
    )


def _read_text(path: Path) -> str:
    try:
        if path.stat().st_size > _MAX_FILE_SIZE:
            raise InputError(f"{path} is larger than {_MAX_FILE_SIZE >> 20} MiB")
        # A keyboard types composed characters, so a decomposed name could not be named in a command.
        return unicodedata.normalize("NFC", path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as 'CSV UTF-8'") from error


def is_valid_name(name: str) -> bool:
    # No-break spaces and joiners, which some scripts need, are not printable to Python.
    return 0 < len(name) <= MAX_NAME_LENGTH and re.sub("[\xa0\u200c\u200d]", "", name).isprintable()


def _parse_variable(row: dict[str, str], number_format: NumberFormat) -> Variable:
    name, type_text, levels_text, lower_text, upper_text = (
        _unescape_cell(row.get(column, "").strip()) for column in _HEADER
    )
    if not is_valid_name(name):
        raise InputError(f"a name has 1 to {MAX_NAME_LENGTH} printable characters; found {name[:200]!r}")
    if (type_name := fold_text(type_text)) not in VALUE_TYPES:
        raise InputError(f"{name!r} has type {type_text!r}; expected one of {', '.join(VALUE_TYPES)}")
    variable_type = VALUE_TYPES[type_name]
    levels = _parse_levels(name, variable_type, levels_text)
    lower, upper = (
        _parse_date_bound(name, column, text)
        if type_name == "date"
        else _parse_bound(name, column, text, number_format)
        for column, text in (("lower", lower_text), ("upper", upper_text))
    )
    if type_name == "count":
        lower = lower or 0.0
        if lower < 0:
            raise InputError(f"{name!r} is a count, so its lower bound cannot be {lower:g}")
    if variable_type != "continuous":
        # Bounds of a discrete variable, such as 0 and 1, repeat what its levels say.
        return Variable(name, variable_type, levels)
    if lower is not None and upper is not None and lower >= upper:
        raise InputError(f"{name!r} has lower bound {lower:g}, which is not below its upper bound {upper:g}")
    return Variable(name, variable_type, levels, lower, upper)


def _parse_levels(name: str, variable_type: VariableType, text: str) -> tuple[str, ...]:
    levels = () if is_blank(text) else tuple(level.strip() for level in text.split(_LEVEL_SEPARATOR))
    folded = tuple(fold_text(level) for level in levels)
    if variable_type == "continuous":
        if levels:
            raise InputError(f"{name!r} is continuous and cannot have levels; found {text!r}")
        return ()
    if variable_type == "binary":
        if folded not in ((), BINARY_LEVELS, ("false", "true"), ("no", "yes")):
            raise InputError(f"{name!r} is binary (0 or 1); for levels {text!r} use type categorical")
        return BINARY_LEVELS
    if not 2 <= len(levels) <= MAX_LEVEL_COUNT:
        raise InputError(
            f"{name!r} needs 2 to {MAX_LEVEL_COUNT} levels separated by '|'; found {len(levels)}"
        )
    if "" in levels:
        raise InputError(f"{name!r} has an empty level in {text!r}")
    if len(set(levels)) < len(levels):
        raise InputError(f"{name!r} has a repeated level in {text!r}")
    return levels


def _parse_bound(name: str, column: str, text: str, number_format: NumberFormat) -> float | None:
    unbounded = ("-inf", "-infinity") if column == "lower" else ("inf", "+inf", "infinity")
    if fold_text(text) in MISSING_SPELLINGS or fold_text(text) in unbounded:
        return None
    try:
        bound = parse_number(text, number_format)
    except NumberError as error:
        raise InputError(f"the {column} bound of {name!r}, {text!r}, {error}") from error
    if not math.isfinite(bound) or abs(bound) > 1e38:
        raise InputError(f"the {column} bound of {name!r}, {text!r}, is outside -1e38 to 1e38")
    return bound


def _parse_date_bound(name: str, column: str, text: str) -> float | None:
    try:
        return None if is_blank(text) else float(parse_day(text))
    except ValueError as error:
        raise InputError(f"the {column} bound of {name!r}, {text!r}, {error}") from error


def _parse_derivation(name: str, text: str, variables: Mapping[str, Variable]) -> Derivation:
    """`variables` are keyed by folded name."""
    inputs = set()
    for input_name in text.split(_LEVEL_SEPARATOR):
        if fold_text(input_name) not in variables:
            raise InputError(
                f"{name!r} is derived from {input_name.strip()!r}, which is not in the dictionary; "
                "derived_from lists variables separated by '|'"
            )
        inputs.add(variables[fold_text(input_name)].name)
    return Derivation(name, tuple(sorted(inputs)))


def _parse_subgroup(name: str, text: str, variables: Mapping[str, Variable]) -> Subgroup:
    # A name or a level may contain an equals sign too.
    splits = [(fold_text(text[: match.start()]), text[match.end() :]) for match in re.finditer("=", text)]
    selector_key, levels_text = next((split for split in reversed(splits) if split[0] in variables), ("", ""))
    if not selector_key:
        raise InputError(
            f"{name!r} has applies_if {text!r}; expected a variable of the dictionary and its levels, "
            "as in sex=female or stage=III|IV"
        )
    selector = variables[selector_key]
    if not selector.is_discrete:
        raise InputError(
            f"applies_if of {name!r} needs a variable with levels; {selector.name!r} is continuous"
        )
    spellings = {fold_text(level): level for level in selector.levels}
    spellings |= _BINARY_SPELLINGS if selector.type == "binary" else {}
    selected = set()
    for level in map(str.strip, levels_text.split(_LEVEL_SEPARATOR)):
        if level not in selector.levels and fold_text(level) not in spellings:
            raise InputError(
                f"applies_if of {name!r} names {level!r}, which is not a level of {selector.name!r} "
                f"({_LEVEL_SEPARATOR.join(selector.levels)})"
            )
        selected.add(level if level in selector.levels else spellings[fold_text(level)])
    return Subgroup(name, selector.name, tuple(level for level in selector.levels if level in selected))


def _parse_annotation(variable: Variable, row: Mapping[str, str]) -> Annotation | None:
    cells = (_unescape_cell(" ".join(row.get(column, "").split())) for column in _ANNOTATION_COLUMNS)
    unit, description = ("" if is_blank(cell) else cell for cell in cells)
    return Annotation(variable.name, unit, description) if unit or description else None


def _parse_cut_points(variable: Variable, text: str, types: TypeDeclarations) -> CutPoints:
    name, values = variable.name, []
    if variable.is_discrete:
        raise InputError(f"{name!r} has levels, so it cannot have cut points; found {text[:200]!r}")
    for item in map(str.strip, text.split(_LEVEL_SEPARATOR)):
        try:
            values.append(parse_day(item) if name in types.dates else parse_number(item, types.number_format))
        except (NumberError, ValueError) as error:
            raise InputError(f"the cut point {item[:200]!r} of {name!r} {error}") from error
    return CutPoints(name, tuple(sorted(map(float, values))))


def _parse_tier(name: str, text: str) -> Tier:
    # pandas writes an integer column with empty cells as floats.
    match = re.fullmatch(r"([0-9]{1,7})([.,]00?)?", text)
    if not match or int(match[1]) > MAX_TIER_NUMBER:
        raise InputError(
            f"{name!r} has tier {text[:200]!r}; expected an integer from 0 to {MAX_TIER_NUMBER}, "
            "or an empty cell"
        )
    return Tier(name, int(match[1]))


def _escape_cell(text: str) -> str:
    return f"'{text}" if _FORMULA_START.match(text) else text


def _unescape_cell(text: str) -> str:
    return text[1:] if text.startswith("'") and _FORMULA_START.match(text) else text


def format_dictionary(dictionary: Dictionary) -> str:
    output = io.StringIO()
    writer = csv.writer(output, lineterminator="\n")
    inputs = {entry.name: _LEVEL_SEPARATOR.join(entry.inputs) for entry in dictionary.derivations}
    conditions = {
        entry.name: f"{entry.selector}={_LEVEL_SEPARATOR.join(entry.levels)}"
        for entry in dictionary.subgroups
    }
    tiers = {entry.name: str(entry.number) for entry in dictionary.tiers}
    declarations = [inputs, conditions] * bool(inputs or conditions or tiers) + [tiers] * bool(tiers)
    columns = dict(zip(_DECLARATION_COLUMNS, declarations, strict=False))
    if dictionary.follow_ups:
        columns["time"] = {entry.name: entry.time for entry in dictionary.follow_ups}
        columns["horizon"] = {entry.name: _format_number(entry.horizon) for entry in dictionary.follow_ups}
    if dictionary.annotations:
        columns["unit"] = {entry.name: entry.unit for entry in dictionary.annotations}
        columns["description"] = {entry.name: entry.description for entry in dictionary.annotations}
    if dictionary.cut_points:
        columns["cut_points"] = {
            entry.name: _LEVEL_SEPARATOR.join(
                map(format_day if entry.name in dictionary.dates else _format_number, entry.values)
            )
            for entry in dictionary.cut_points
        }
    writer.writerow([*_HEADER, *columns])
    for variable in dictionary.variables:
        levels = "" if variable.type == "binary" else _LEVEL_SEPARATOR.join(variable.levels)
        type_name = get_declared_type(dictionary, variable)
        format_bound = format_day if type_name == "date" else _format_number
        bounds = ["" if bound is None else format_bound(bound) for bound in (variable.lower, variable.upper)]
        declared = [_escape_cell(column.get(variable.name, "")) for column in columns.values()]
        writer.writerow([_escape_cell(variable.name), type_name, _escape_cell(levels), *bounds, *declared])
    return output.getvalue()


def _format_number(number: float) -> str:
    return repr(number).removesuffix(".0")


def write_dictionary(path: Path, dictionary: Dictionary) -> None:
    write_atomically(path, format_dictionary(dictionary).encode())
