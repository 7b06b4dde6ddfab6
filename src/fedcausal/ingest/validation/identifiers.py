"""Keyed hashes of patient identifiers, which show that a cohort has one row per patient and is disjoint.

The hashes stay at the site and never enter an answer. They have 64 bits: two of 50 million distinct
patients are mistaken for one with probability 7e-5, which refuses the cohort and leaks nothing.
"""

import re
import struct
import uuid
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedcausal.ingest.blocks import count_pass_threads, map_in_order
from fedcausal.ingest.errors import CorruptCohortError, DataError
from fedcausal.ingest.mapping.conversion import format_value, is_text_type, list_values
from fedcausal.ingest.mapping.short_numbers import count_significand_bits
from fedcausal.ingest.sources.part import RowRange
from fedcausal.ingest.sources.source import MappedSource, MatchedPart
from fedcausal.ingest.validation.keyed_hashes import hash_texts
from fedcausal.ingest.validation.rounded_identifiers import RoundingDetector
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.text_values import MISSING_SPELLINGS, THOUSANDS_SEPARATOR, fold_column_name

IDENTIFIERS_FORMAT_VERSION = 1

Hashes = NDArray[np.uint64]

# Matches the whole of a folded column name.
PATIENT_IDENTIFIER_NAME = re.compile(
    r"(.*_)?((patient(en)?|pat|pt|subject|u?subj|person|participant|record|nhs)"
    r"_?(id|identifier|uuid|key|no|nr|num|number|nummer)|mrn|ssn)|id|pid|patient|subject"
)

# The format version and the checksum of the hashes.
_HEADER = struct.Struct("<QQ")
_SEARCH_BATCH_SIZE = 1 << 20
# An unsigned exponent needs the decimal point, because "1e45" can be a hexadecimal pseudonym.
_SCIENTIFIC_NOTATION = re.compile(r"[1-9](e\+|\.[0-9]+e\+?)[0-9]{1,2}")
# "12,000" does not match, because its comma may separate thousands.
_DECIMAL_COMMA = r"^([0-9]+),(00?|0{4,}|[0-9]+e\+[0-9]+)$"
# A spreadsheet's number format, and the '123 or ="123" that make it keep a text.
_FORMATTED_INTEGER = rf"""^([1-9][0-9]{{0,2}}({THOUSANDS_SEPARATOR}[0-9]{{3}})+([.,]00?)?|(="|')[0-9]+)$"""
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0e-\x1f]")


def hash_identifiers(source: MappedSource, key: bytes, record_count: int | None = None) -> Hashes:
    """Return the sorted hashes of the mapping's patient_id; raise if one is empty, rounded or repeated.

    `record_count` is that of a frozen copy of `source`. It saves time if it shows that every row is a record.
    """
    columns = [(part, part.identifier_column) for part in source.parts if part.identifier_column is not None]
    return _hash_distinct_values(source, columns, key, record_count, is_declared=True)


def hash_earlier_spellings(source: MappedSource, key: bytes, includes_format_1: bool) -> Hashes:
    """Return the sorted hashes that earlier releases gave these identifiers. Their cohorts hold those.

    Releases up to 0.6.0 kept thousands separators, those up to 0.4.0 a decimal comma, those up to 0.3.0 an
    exponent, and 0.1.0 read bytes as text.
    """
    normalizers: list[Callable[[pa.Array], pa.Array]] = [
        lambda values: _fold_texts(_convert_to_text(values)),
        lambda values: pc.replace_substring_regex(_normalize_identifiers(values), r"^([0-9]+)$", r"\1,0"),
    ]
    if includes_format_1:
        normalizers.append(
            lambda values: _fold_texts(pa.array(map(format_value, list_values(values)), pa.string()))
        )
    batches = (
        batch
        for part in source.parts
        if part.identifier_column is not None
        for normalize in normalizers
        for _, batch in _iterate_hashes(source, part, part.identifier_column, key, False, normalize)
    )
    return np.unique(np.concatenate([np.empty(0, np.uint64), *batches]))


def check_undeclared_identifiers(source: MappedSource, record_count: int | None = None) -> None:
    """Raise DataError if a column is named like a patient identifier and repeats a value."""
    columns: dict[str, list[tuple[MatchedPart, int]]] = {}
    for matched in source.parts:
        indices = {fold_column_name(name): index for index, name in enumerate(matched.column_names)}
        for name, index in indices.items():
            if index != matched.identifier_column and PATIENT_IDENTIFIER_NAME.fullmatch(name):
                columns.setdefault(name, []).append((matched, index))
    for part_columns in columns.values():
        _hash_distinct_values(source, part_columns, b"", record_count, is_declared=False)


def _hash_distinct_values(
    source: MappedSource,
    columns: Sequence[tuple[MatchedPart, int]],
    key: bytes,
    record_count: int | None,
    is_declared: bool,
) -> Hashes:
    may_have_empty_rows = record_count is None or record_count != source.scanned_row_count

    def iterate_batches() -> Iterator[tuple[MatchedPart, int, NDArray[np.intp], Hashes]]:
        for matched, column in columns:
            for row_indices, batch in _iterate_hashes(
                source, matched, column, key, is_declared, _normalize_identifiers, may_have_empty_rows
            ):
                yield matched, column, row_indices, batch

    hashes = np.concatenate([np.empty(0, np.uint64), *(batch for *_, batch in iterate_batches())])
    hashes.sort()
    repeated = hashes[1:][hashes[1:] == hashes[:-1]]
    if len(repeated):
        locations = (
            matched.describe_cell(int(row_index), column)
            for matched, column, row_indices, batch in iterate_batches()
            for row_index in row_indices[batch == repeated[0]]
        )
        alternative = (
            ", or put a letter before each identifier if such spellings are distinct patients"
            if is_declared
            else ", or rename the column if it does not identify patients"
        )
        raise DataError(
            f"{next(locations)} and {next(locations)} identify the same patient (ignoring case, leading "
            f"zeros and thousands separators); rows that repeat a patient: {len(repeated)}. "
            f"Export one row for each patient{alternative}",
            "the site's files have several rows for one patient",
        )
    return hashes


def _iterate_hashes(
    source: MappedSource,
    matched: MatchedPart,
    column: int,
    key: bytes,
    is_required: bool,
    normalize: Callable[[pa.Array], pa.Array],
    may_have_empty_rows: bool = True,
) -> Iterator[tuple[NDArray[np.intp], Hashes]]:
    """Yield the row indices and hashes of the records that have an identifier, for each range of rows."""

    def hash_rows(rows: RowRange) -> tuple[NDArray[np.intp], Hashes, RoundingDetector]:
        detector, row_indices = RoundingDetector(), np.arange(rows.row_count)
        if may_have_empty_rows:
            row_indices = row_indices[~source.find_empty_rows([(matched, rows)])]
        (values,) = matched.read_arrays(rows, [column])
        if is_required:
            if bit_count := count_significand_bits(values.type, matched.get_stored_bit_count(column)):
                detector.add_floats(values, bit_count)
            values = _convert_to_text(values)
        texts = normalize(values).take(row_indices)
        if is_required:
            detector.add_texts(values.take(row_indices), texts)
        is_missing = pc.is_in(texts, pa.array(MISSING_SPELLINGS)).to_numpy(zero_copy_only=False)
        if is_required and is_missing.any():
            location = matched.describe_cell(rows.start + int(row_indices[is_missing][0]), column)
            raise DataError(f"{location}: the patient identifier is missing", "a record has no patient_id")
        return rows.start + row_indices[~is_missing], hash_texts(texts.filter(~is_missing), key), detector

    # A text file is parsed whole in any case, and the check of its footer depends on the variables' columns.
    needs_variables, detector = may_have_empty_rows or matched.part.delimiter, RoundingDetector()
    columns = sorted({column, *matched.variable_columns.values()}) if needs_variables else [column]
    ranges = matched.iterate_row_ranges(columns)
    for row_indices, hashes, evidence in map_in_order(hash_rows, ranges, count_pass_threads(), len(columns)):
        detector.add_evidence(evidence)
        yield row_indices, hashes
    if cause := detector.describe_rounding():
        raise DataError(
            f"{matched.describe_cell(None, column)}: the patient identifiers may have lost digits, because "
            f"{cause}. Export the column from the original system as text. If they are intact, put a letter "
            "before each one, and take a new snapshot of all patients",
            "the site's patient identifiers may have lost digits",
        )


def _normalize_identifiers(values: pa.Array) -> pa.Array:
    """Return the same text for an identifier however an export spells or stores it; null becomes ""."""
    texts = _fold_texts(_convert_to_text(values))
    if pc.any(pc.match_substring(texts, ",")).as_py():
        texts = _fold_texts(pc.replace_substring_regex(texts, _DECIMAL_COMMA, r"\1.\2"))
    if not pc.all(pc.ascii_is_alnum(texts)).as_py():
        is_formatted = pc.match_substring_regex(texts, _FORMATTED_INTEGER)
        digits = pc.replace_substring_regex(texts.filter(is_formatted), r"[.,]00?$|[^0-9]", "")
        texts = pc.replace_with_mask(texts, is_formatted, _fold_texts(digits))
    # R writes 100000 as 1e+05, and Spark 10000001 as 1.0000001E7.
    if pc.any(pc.match_substring_regex(texts, r"e\+|\.[0-9]+e")).as_py():
        return pa.array(map(_expand_exponent, texts.to_pylist()), pa.string())
    return texts


def _fold_texts(texts: pa.Array) -> pa.Array:
    texts = pc.utf8_lower(pc.utf8_trim(pc.utf8_trim_whitespace(texts), '" \t'))
    # A spreadsheet or a numeric column drops leading zeros and may add ".0".
    if pc.any(pc.match_substring(texts, ".0")).as_py():
        texts = pc.replace_substring_regex(texts, r"^([0-9]+)\.0+$", r"\1")
    return pc.if_else(pc.ascii_is_decimal(texts), pc.ascii_lpad(pc.ascii_ltrim(texts, "0"), 1, "0"), texts)


def _expand_exponent(text: str) -> str:
    return f"{Decimal(text):f}" if _SCIENTIFIC_NOTATION.fullmatch(text) else text


def _convert_to_text(values: pa.Array) -> pa.Array:
    if pa.types.is_integer(values.type):
        return values.cast(pa.string()).fill_null("")
    if is_text_type(values.type):
        # The cast from binary fails unless the text is UTF-8.
        with suppress(pa.ArrowInvalid):
            texts = values.cast(pa.large_binary()).cast(pa.string()).fill_null("")
            if not pc.any(pc.match_substring_regex(texts, _CONTROL_CHARACTER.pattern)).as_py():
                return texts
    return pa.array(map(_format_identifier, list_values(values)), pa.string())


def _format_identifier(value: object) -> str:
    """Bytes that are not text become digits that no normalization changes: 16 of them a UUID's."""
    if not isinstance(value, bytes):
        return "" if value is None else format_value(value)
    with suppress(UnicodeDecodeError):
        if not _CONTROL_CHARACTER.search(text := value.decode()):
            return text
    return str(uuid.UUID(bytes=value)) if len(value) == 16 else f"0x{value.hex()}"


def count_shared_identifiers(first: Hashes, second: Hashes) -> int:
    """Both arrays are sorted and have no repeats."""
    smaller, larger = sorted((first, second), key=len)
    batches = (
        smaller[start : start + _SEARCH_BATCH_SIZE] for start in range(0, len(smaller), _SEARCH_BATCH_SIZE)
    )
    return sum(
        int((larger.take(np.searchsorted(larger, batch), mode="clip") == batch).sum()) for batch in batches
    )


def write_identifier_hashes(path: Path, hashes: Hashes) -> None:
    content = np.ascontiguousarray(hashes, "<u8").data
    write_atomically(path, _HEADER.pack(IDENTIFIERS_FORMAT_VERSION, zlib.crc32(content)) + content, 0o400)


def read_identifier_hashes(path: Path) -> Hashes:
    try:
        content = path.read_bytes()
        version, checksum = _HEADER.unpack_from(content)
    except (OSError, struct.error) as error:
        raise CorruptCohortError(f"cannot read the identifier hashes {path}: {error}") from error
    check_format_version(str(path), version, IDENTIFIERS_FORMAT_VERSION)
    if zlib.crc32(memoryview(content)[_HEADER.size :]) != checksum:
        raise CorruptCohortError(f"{path} does not match its checksum; restore it from a backup")
    return np.frombuffer(content, "<u8", offset=_HEADER.size)
