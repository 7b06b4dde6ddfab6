"""Drafts a dictionary from the column types and values of exports. It derives no bounds from the data."""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from fedcausal.ingest.mapping.conversion import (
    DISCRETE_MISSING_SPELLINGS,
    encode_dictionary,
    format_value,
    is_number_type,
    is_text_type,
    list_values,
)
from fedcausal.ingest.mapping.mapping_file import SiteMapping, get_mapping_path, read_mapping
from fedcausal.ingest.sources.file_source import list_data_paths, open_part
from fedcausal.ingest.sources.files import parse_partition_values
from fedcausal.ingest.sources.text_part import TextPart
from fedcausal.ingest.validation.identifiers import PATIENT_IDENTIFIER_NAME
from fedcausal.protocol.dictionary import (
    MAX_LEVEL_COUNT,
    MAX_VARIABLE_COUNT,
    Dictionary,
    Variable,
    build_dictionary,
)
from fedcausal.protocol.dictionary_file import BINARY_LEVELS, MAX_NAME_LENGTH, is_valid_name
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.text_values import (
    BINARY_SPELLINGS,
    MISSING_SPELLINGS,
    AmbiguousNumberError,
    NumberError,
    NumberFormat,
    fold_column_name,
    fold_text,
    parse_number,
)

_NAME_COLUMN = re.compile(r"(.*_)?(name|surname)")
_IDENTIFIER_COLUMN = re.compile(r"(.*_)?(id|uuid)")
# Its numbers are labels, not amounts.
_CODE_COLUMN = re.compile(r"(.*_)?(id|code|icd_?(9|10)?(cm)?|cpt|drg|zip)_?[0-9]*|.*_cd")
# It holds codes too, unless its name has a word for an amount, as age_at_diagnosis does.
_DIAGNOSIS_COLUMN = re.compile(r"(.*_)?(diag|diagnosis|[ps]?dx|proc|procedure)_?[0-9]*")
_AMOUNT_WORD = re.compile(r"(^|_)(age|time|(year|month|week|day|hour)s?|n|num|number|count|cost)_")
_ICD9_CODE = re.compile(r"[VE][0-9]{2,3}(\.?[0-9]{1,2})?|0[0-9]{2}(\.?[0-9]{1,2})?")
_ROLL_UP_ADVICE = (
    "to use codes, declare groups of them as levels and set `prefixes` or `codes` in the mapping file"
)
_MAX_ORDINAL_LEVEL_COUNT = 10
_MAX_REVIEWED_VALUE_COUNT = 30
_MIN_UNIQUE_ROW_COUNT = 20
# The dictionary is public, so it names no value of fewer rows.
_MIN_LEVEL_ROW_COUNT = 10
_MONTH = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}\.?"
# 2026-01-31, SAS's 31JAN2026, January 31, 2026 and 20260131, each with an optional time.
_DATE = re.compile(
    rf"([0-9]{{1,4}}([-/. ])([0-9]{{1,2}}|[a-z]{{3}})\2[0-9]{{1,4}}|[0-9]{{1,2}}\.? ?{_MONTH} ?[0-9]{{2,4}}"
    rf"|{_MONTH} [0-9]{{1,2}},? [0-9]{{4}}|(19|20)[0-9]{{2}}(0[1-9]|1[0-2])[0-3][0-9])([ t:].*)?",
    re.IGNORECASE,
)


@dataclass
class _ColumnProfile:
    """Value counts of a column's first rows: counting stops once there are too many values for levels."""

    name: str
    value_counts: Counter[str] = field(default_factory=Counter)
    unsupported_type: str = ""
    is_patient_id: bool = False
    ordered_levels: list[str] = field(default_factory=list)

    @property
    def is_complete(self) -> bool:
        return len(self.value_counts) <= MAX_LEVEL_COUNT

    def list_common_texts(self) -> list[str]:
        """Return the values, most frequent first, that enough rows have in any letter case."""
        counts: Counter[str] = Counter()
        for text, count in self.value_counts.items():
            counts[fold_text(text)] += count
        texts = (text for text, _ in self.value_counts.most_common())
        return [text for text in texts if counts[fold_text(text)] >= _MIN_LEVEL_ROW_COUNT]

    def add_array(self, array: pa.Array, missing_texts: frozenset[str]) -> None:
        if array.null_count == len(array) or not self.is_complete:
            return
        if not (is_number_type(array.type) or is_text_type(array.type) or pa.types.is_boolean(array.type)):
            self.unsupported_type = str(array.type)
            return
        if pa.types.is_dictionary(array.type) and array.type.ordered:
            self.ordered_levels = [format_value(value) for value in list_values(array.dictionary)]
        encoded = encode_dictionary(array)
        indices, value_counts = (
            pc.value_counts(encoded.indices.drop_null()).slice(0, 2 * MAX_LEVEL_COUNT).flatten()
        )
        values = (
            encoded.dictionary.cast(pa.large_binary()) if is_text_type(array.type) else encoded.dictionary
        )
        values = values.take(indices)
        for text, count in zip(map(format_value, list_values(values)), value_counts.to_pylist(), strict=True):
            if fold_text(text) not in missing_texts:
                self.value_counts[text] += count


@dataclass(frozen=True)
class Draft:
    dictionary: Dictionary
    # One line for each column that was left out or whose entry needs a review.
    notes: list[str]


def draft_dictionary(paths: Sequence[Path], mapping_path: Path | None = None) -> Draft:
    """Each path is a file or a directory of parts. Columns of equal name are one variable.

    Without `mapping_path`, the mapping file beside a part or beside one of its directories applies.
    """
    profiles: dict[str, _ColumnProfile] = {}
    for root in paths:
        for path in list_data_paths(root):
            exports = (export for export in (path, *path.parents) if export.is_relative_to(root))
            found_path = mapping_path or next(filter(Path.exists, map(get_mapping_path, exports)), None)
            _profile_part(
                path, root, read_mapping(found_path, None) if found_path else SiteMapping(), profiles
            )
    variables, notes = [], []
    for profile in profiles.values():
        reason = _find_exclusion_reason(profile)
        if reason:
            notes.append(f"{profile.name!r} is left out: {reason}")
        else:
            variables.append(_draft_variable(profile))
            notes += [f"{profile.name!r} {note}" for note in _list_review_notes(variables[-1], profile)]
    if not 0 < len(variables) <= MAX_VARIABLE_COUNT:
        problem = f"{len(variables)} columns can be variables; expected 1 to {MAX_VARIABLE_COUNT}"
        raise InputError("\n".join([problem, *notes]))
    return Draft(build_dictionary(variables), notes)


def _profile_part(path: Path, root: Path, mapping: SiteMapping, profiles: dict[str, _ColumnProfile]) -> None:
    part = open_part(path, mapping, None)
    if isinstance(part, TextPart) and not mapping.columns:
        _check_header(part)
    spellings = {fold_text(name) for name in part.column_names}
    spelling_counts = Counter(map(fold_column_name, spellings))
    missing_texts = DISCRETE_MISSING_SPELLINGS | {fold_text(format_value(code)) for code in mapping.missing}

    def get_profile(name: str) -> _ColumnProfile:
        # Columns of one file are different variables, even if only their separators differ.
        key = fold_column_name(name) if spelling_counts[fold_column_name(name)] < 2 else fold_text(name)
        profile = profiles.setdefault(key, _ColumnProfile(name.strip()))
        profile.is_patient_id |= fold_text(name) == fold_text(mapping.patient_id or "\0")
        return profile

    part_profiles = [get_profile(name) for name in part.column_names]
    for rows in part.iterate_row_ranges(range(len(part_profiles))):
        indices = [index for index, profile in enumerate(part_profiles) if profile.is_complete]
        for index, chunks in zip(indices, rows.read_columns(indices), strict=True):
            for chunk in chunks.chunks:
                part_profiles[index].add_array(chunk, missing_texts)
        for name, value in parse_partition_values(path, root).items():
            get_profile(name).add_array(
                pa.repeat(pa.scalar(value, pa.string()), rows.row_count), missing_texts
            )


def _check_header(part: TextPart) -> None:
    """The dictionary is public, so a patient's values must not become its names."""
    name_count = value_count = 0
    has_own_value = False
    for name, *cells in zip(part.column_names, *part.read_first_rows(), strict=True):
        name, texts = (
            fold_text(name),
            [fold_text(cell) for cell in cells if fold_text(cell) not in MISSING_SPELLINGS],
        )
        if name and (name in texts or name in MISSING_SPELLINGS or not any(map(str.isalpha, name))):
            value_count += 1
        elif name and 2 * sum(map(_is_number, texts)) > len(texts):
            name_count += 1
        has_own_value |= bool(name) and name in texts
    # A patient with texts in numeric columns can look more like a header than the rows before.
    has_earlier_row = any(
        len(cells) == len(part.column_names) > 1 and all(cells) and any(map(_is_number, cells))
        for cells in part.read_title_rows()
    )
    if has_own_value or has_earlier_row or (value_count and value_count >= name_count):
        raise InputError(
            f"{part.path} seems to have no header row: its first row holds values, not names. Add a header, "
            "or list the `columns` in the mapping file"
        )


def _is_number(text: str) -> bool:
    try:
        parse_number(text, NumberFormat(None))
    except NumberError as error:
        return isinstance(error, AmbiguousNumberError)
    return True


def _list_non_numbers(profile: _ColumnProfile) -> list[str]:
    return [t for t in profile.value_counts if not _is_number(t) and fold_text(t) not in MISSING_SPELLINGS]


def _holds_codes(profile: _ColumnProfile) -> bool:
    name = fold_column_name(profile.name)
    is_diagnosis = _DIAGNOSIS_COLUMN.fullmatch(name) and not _AMOUNT_WORD.search(name)
    has_code_name = is_diagnosis or _CODE_COLUMN.fullmatch(name)
    return bool(has_code_name) or any(map(_ICD9_CODE.fullmatch, profile.value_counts))


def _is_numeric(profile: _ColumnProfile) -> bool:
    """A few texts among many numbers, such as "<5", do not make a column categorical."""
    return not _holds_codes(profile) and len(_list_non_numbers(profile)) * _MAX_ORDINAL_LEVEL_COUNT < len(
        profile.value_counts
    )


def _find_exclusion_reason(profile: _ColumnProfile) -> str:
    counts = profile.value_counts
    if not is_valid_name(profile.name):
        return "its name is empty, too long or not printable"
    if profile.unsupported_type:
        return f"its type is {profile.unsupported_type}"
    if not counts:
        return "it has no values"
    is_numeric = _is_numeric(profile)
    is_unique = len(counts) == counts.total() >= _MIN_UNIQUE_ROW_COUNT and all(map(str.isdigit, counts))
    name = fold_column_name(profile.name)
    # A column such as admission_type_id holds a few codes, each of many rows.
    is_coded = profile.is_complete and counts.total() >= _MIN_LEVEL_ROW_COUNT * len(counts)
    if (
        profile.is_patient_id
        or PATIENT_IDENTIFIER_NAME.fullmatch(name)
        or _NAME_COLUMN.fullmatch(name)
        or ((is_unique or _IDENTIFIER_COLUMN.fullmatch(name)) and not is_coded)
    ):
        return "it looks like an identifier"
    if not is_numeric and 2 * sum(bool(_DATE.fullmatch(text)) for text in counts) > len(counts):
        return "it holds dates; declare it with the type date to use it"
    if not is_numeric and not profile.is_complete:
        return f"it has more than {MAX_LEVEL_COUNT} distinct codes or texts; {_ROLL_UP_ADVICE}"
    if not is_numeric and any("|" in text or not text.isprintable() or "\ufffd" in text for text in counts):
        return "a value holds '|', a control character or bytes of another encoding"
    if len(counts) == 1 and fold_text(next(iter(counts))) not in BINARY_SPELLINGS:
        return "it is constant"
    variable = _draft_variable(profile)
    if variable.type == "categorical" and len(variable.levels) < max(2, len(set(map(fold_text, counts))) / 2):
        reason = f"it is free text, or too few of its values have {_MIN_LEVEL_ROW_COUNT} rows"
        return f"{reason}; {_ROLL_UP_ADVICE}" if _holds_codes(profile) else reason
    return ""


def _draft_variable(profile: _ColumnProfile) -> Variable:
    counts = profile.value_counts
    ordered_levels = [level for level in profile.ordered_levels if counts[level] >= _MIN_LEVEL_ROW_COUNT]
    if len(ordered_levels) > 1 and set(counts) <= set(profile.ordered_levels):
        return Variable(profile.name, "ordinal", tuple(ordered_levels))
    integers: Counter[str] = Counter()
    for text, count in counts.items():
        integers[re.sub(r"[.,]0$", "", text)] += count
    if all(fold_text(text) in BINARY_SPELLINGS for text in integers):
        return Variable(profile.name, "binary", BINARY_LEVELS)
    if _is_numeric(profile):
        common = [text for text, count in integers.items() if count >= _MIN_LEVEL_ROW_COUNT]
        if 1 < len(common) <= len(integers) <= _MAX_ORDINAL_LEVEL_COUNT and all(
            re.fullmatch("-?[0-9]{1,2}", t) for t in integers
        ):
            return Variable(profile.name, "ordinal", tuple(sorted(common, key=int)))
        return Variable(profile.name, "continuous")
    # Of the spellings that differ in letter case, the most frequent is the level.
    texts = profile.list_common_texts()
    levels = {fold_text(text): text for text in reversed(texts)}
    levels = levels if len(levels) > 1 else {text: text for text in texts}
    keys = sorted(levels, key=lambda key: key.zfill(MAX_NAME_LENGTH) if key.isdigit() else key)
    return Variable(profile.name, "categorical", tuple(levels[key] for key in keys))


def _list_review_notes(variable: Variable, profile: _ColumnProfile) -> list[str]:
    notes = []
    if variable.type == "ordinal" and not profile.ordered_levels:
        notes.append("is drafted as ordinal; make it categorical if its codes have no order")
    if variable.type == "categorical" and any(map(_is_number, variable.levels)) and _holds_codes(profile):
        notes.append("is drafted as categorical, because its numbers look like codes")
    if variable.type == "continuous" and (texts := _list_non_numbers(profile)):
        notes.append(f"has text such as {texts[0]!r}; add it to `codes` or `missing` in the mapping file")
    if variable.type == "continuous" and len(profile.value_counts) <= _MAX_REVIEWED_VALUE_COUNT:
        notes.append(
            f"is drafted as continuous, but has only {len(profile.value_counts)} distinct values; make it "
            "categorical if they are codes"
        )
    rare_texts = sorted(profile.value_counts.keys() - profile.list_common_texts())
    if rare_texts and variable.type in ("categorical", "ordinal"):
        notes.append(
            f"lacks values with fewer than {_MIN_LEVEL_ROW_COUNT} rows ({'|'.join(rare_texts)}), because the "
            "dictionary is public; complete its levels from the code list"
        )
    return notes
