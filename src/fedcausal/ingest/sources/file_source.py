"""A `RecordSource` over one file or a directory of parts."""

from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import pyarrow as pa

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.files import (
    FORMAT_ADVICE,
    PARQUET_SUFFIXES,
    SAS_STATA_SUFFIXES,
    TEXT_PART_SUFFIXES,
    find_content_suffix,
    list_part_paths,
    parse_partition_values,
)
from fedcausal.ingest.sources.parquet_part import ParquetPart
from fedcausal.ingest.sources.part import Part, RowRange, translate_read_errors
from fedcausal.ingest.sources.record_source import Provenance
from fedcausal.ingest.sources.sas_stata_part import SasStataPart
from fedcausal.ingest.sources.sidecars import SidecarChecker
from fedcausal.ingest.sources.signatures import check_signature
from fedcausal.ingest.sources.text_part import ADDED_LINE_COUNT, TextPart, is_empty_part


class FileSource:
    def __init__(self, path: Path) -> None:
        self.name, self._path, self._part_paths = str(path), path, list_data_paths(path)
        with translate_read_errors(path):
            # Overwriting a part does not change the modification time of its directory.
            modified_at = max(item.stat().st_mtime for item in (path, *self._part_paths))
        self.provenance = Provenance(str(path.resolve()), modified_at)

    def open_parts(self, mapping: SiteMapping, expected_names: Collection[str]) -> Sequence[Part]:
        all_paths = list_part_paths(self._path)
        sidecars = SidecarChecker(self._path, all_paths)
        sidecars.check_files()
        row_counts = dict.fromkeys(set(all_paths).difference(self._part_paths), (0, 0))

        def report_row_counts(path: Path, counts: tuple[int, int]) -> None:
            row_counts[path] = counts
            sidecars.check_row_counts(row_counts)

        return [
            _FilePart(
                open_part(path, mapping, expected_names, path in sidecars.verified_paths),
                parse_partition_values(path, self._path),
                partial(report_row_counts, path),
            )
            for path in self._part_paths
        ]


def list_data_paths(path: Path) -> list[Path]:
    """Leave out the empty parts of a directory, unless it has no others."""
    paths = list_part_paths(path)
    return [part_path for part_path in paths if not is_empty_part(part_path)] or paths


def open_part(
    path: Path, mapping: SiteMapping, expected_names: Collection[str] | None, is_verified: bool = False
) -> Part:
    with translate_read_errors(path), path.open("rb") as file:
        is_parquet = file.read(4) == b"PAR1"
        if not is_parquet:
            check_signature(path)
        suffix = find_content_suffix(path)
    if is_parquet or suffix in PARQUET_SUFFIXES:
        return ParquetPart(path)
    if suffix in SAS_STATA_SUFFIXES:
        return SasStataPart(path, mapping.encoding, is_verified)
    if suffix in TEXT_PART_SUFFIXES:
        return TextPart(path, mapping, expected_names)
    raise DataError(f"{path} has an unknown format; extract it if it is compressed, or {FORMAT_ADVICE}")


class _FilePart:
    """A file's own columns, followed by the constant ones that its `name=value` directories give it.

    Each complete pass calls `report_row_counts` with the number of rows, without and with the blank ones.
    """

    def __init__(
        self,
        part: Part,
        partition_values: dict[str, str | None],
        report_row_counts: Callable[[tuple[int, int]], None],
    ) -> None:
        self._report_row_counts = report_row_counts
        values = {name: value for name, value in partition_values.items() if name not in part.column_names}
        self.name, self.delimiter, self.is_random_access = part.name, part.delimiter, part.is_random_access
        self.column_names = [*part.column_names, *values]
        self._part, self.stored_bit_counts = part, part.stored_bit_counts
        self._constants = dict(enumerate(values.values(), len(part.column_names)))

    def iterate_row_ranges(self, column_indices: Sequence[int]) -> Iterator[RowRange]:
        row_count = blank_count = 0
        for rows in self._part.iterate_row_ranges(self._select_stored_indices(column_indices) or [0]):
            yield replace(rows, read_columns=partial(self._read_columns, rows))
            row_count += rows.row_count
            blank_count += 0 if rows.is_blank is None else int(rows.is_blank.sum())
        self._report_row_counts((row_count - blank_count, row_count - min(blank_count, ADDED_LINE_COUNT)))

    def sample_texts(self, column_indices: Sequence[int]) -> set[str]:
        return self._part.sample_texts(self._select_stored_indices(column_indices))

    def describe_row(self, row_index: int) -> str:
        return self._part.describe_row(row_index)

    def _select_stored_indices(self, column_indices: Sequence[int]) -> list[int]:
        return [index for index in column_indices if index not in self._constants]

    def _read_columns(self, rows: RowRange, column_indices: Sequence[int]) -> list[pa.ChunkedArray]:
        stored = iter(rows.read_columns(self._select_stored_indices(column_indices)))
        return [
            pa.chunked_array([pa.repeat(pa.scalar(self._constants[index], pa.string()), rows.row_count)])
            if index in self._constants
            else next(stored)
            for index in column_indices
        ]
