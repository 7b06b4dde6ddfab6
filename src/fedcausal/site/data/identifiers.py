"""Keyed hashes of patient identifiers, which show that a cohort has one row per patient and is disjoint.

The hashes stay at the site and never enter an answer. They have 64 bits: two of 50 million distinct
patients are mistaken for one with probability 7e-5, which refuses the cohort and leaks nothing.
"""

import hashlib
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.text_values import MISSING_SPELLINGS
from fedcausal.site.data.conversion import format_value, is_text_type, list_values
from fedcausal.site.data.errors import CorruptCohortError, DataError
from fedcausal.site.data.source import MatchedPart, Source

IDENTIFIERS_FORMAT_VERSION = 1

Hashes = NDArray[np.uint64]

# The format version and the checksum of the hashes.
_HEADER = struct.Struct("<QQ")
_SEARCH_BATCH_SIZE = 1 << 20


def hash_identifiers(source: Source, key: bytes) -> Hashes:
    """Return the sorted hashes of the mapping's patient_id column; raise if one is empty or repeated."""
    hashes = np.concatenate(
        [np.empty(0, np.uint64), *(batch for _, _, batch in _iterate_hashes(source, key))]
    )
    hashes.sort()
    repeated = hashes[1:][hashes[1:] == hashes[:-1]]
    if len(repeated):
        locations = (
            matched.describe_cell(int(row_index), _get_identifier_column(matched))
            for matched, row_indices, batch in _iterate_hashes(source, key)
            for row_index in row_indices[batch == repeated[0]]
        )
        raise DataError(
            f"{next(locations)} and {next(locations)} identify the same patient (ignoring case and leading "
            f"zeros); rows that repeat a patient: {len(repeated)}. Export one row for each patient",
            "the site's files have several rows for one patient",
        )
    return hashes


def _get_identifier_column(matched: MatchedPart) -> int:
    if matched.identifier_column is None:
        raise DataError("the mapping file names no patient_id column")
    return matched.identifier_column


def _iterate_hashes(source: Source, key: bytes) -> Iterator[tuple[MatchedPart, NDArray[np.intp], Hashes]]:
    """Yield the row indices and identifier hashes of the records in each range of rows."""
    keyed_hash = hashlib.blake2b(key=key, digest_size=8)

    def hash_text(text: bytes) -> bytes:
        state = keyed_hash.copy()
        state.update(text)
        return state.digest()

    for matched in source.parts:
        column = _get_identifier_column(matched)
        for rows in matched.iterate_row_ranges([column, *matched.variable_columns.values()]):
            row_indices = np.flatnonzero(~source.find_empty_rows([(matched, rows)]))
            texts = _normalize_identifiers(matched.read_arrays(rows, [column])[0].take(row_indices))
            is_missing = pc.is_in(texts, pa.array(MISSING_SPELLINGS))
            if (index := pc.index(is_missing, True).as_py()) >= 0:
                location = matched.describe_cell(rows.start + int(row_indices[index]), column)
                raise DataError(
                    f"{location}: the patient identifier is missing", "a record has no patient_id"
                )
            digests = b"".join(map(hash_text, texts.cast(pa.binary()).to_numpy(zero_copy_only=False)))
            yield matched, rows.start + row_indices, np.frombuffer(digests, "<u8")


def _normalize_identifiers(values: pa.Array) -> pa.Array:
    """Return the same text for an identifier however an export spells or stores it; null becomes ""."""
    texts = pc.utf8_lower(pc.utf8_trim(pc.utf8_trim_whitespace(_convert_to_text(values)), '" \t'))
    # A spreadsheet or a numeric column drops leading zeros and may add ".0".
    if pc.any(pc.match_substring(texts, ".0")).as_py():
        texts = pc.replace_substring_regex(texts, r"^([0-9]+)\.0+$", r"\1")
    return pc.if_else(pc.ascii_is_decimal(texts), pc.ascii_lpad(pc.ascii_ltrim(texts, "0"), 1, "0"), texts)


def _convert_to_text(values: pa.Array) -> pa.Array:
    if pa.types.is_integer(values.type):
        return values.cast(pa.string()).fill_null("")
    if is_text_type(values.type):
        # The cast from binary fails unless the text is UTF-8.
        with suppress(pa.ArrowInvalid):
            return values.cast(pa.large_binary()).cast(pa.string()).fill_null("")
    return pa.array(
        ("" if value is None else format_value(value) for value in list_values(values)), pa.string()
    )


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
