"""A `RecordSource`, read as validated columns of the dictionary's variables."""

import tempfile
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, BlockReader, group_into_blocks, weigh_rows
from fedcausal.ingest.buffers import allocate_array
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.frozen.cohort import FrozenTable, write_records
from fedcausal.ingest.mapping.columns import ColumnMatcher
from fedcausal.ingest.mapping.conversion import Converter, InvalidValueError, create_converter, needs_parsing
from fedcausal.ingest.mapping.dates import DateConverter
from fedcausal.ingest.mapping.mapping_file import SiteMapping, VariableMapping, get_mapping_path, read_mapping
from fedcausal.ingest.mapping.plain_columns import convert_plain_columns
from fedcausal.ingest.mapping.short_numbers import FLOAT64_BIT_COUNT
from fedcausal.ingest.sources.arrow_source import create_table_source
from fedcausal.ingest.sources.file_source import FileSource
from fedcausal.ingest.sources.files import QUERY_SUFFIXES, resolve_dots
from fedcausal.ingest.sources.part import Part, RowRange
from fedcausal.ingest.sources.record_source import RecordSource
from fedcausal.ingest.table import MISSING_CODE, CohortTable, Column, find_missing
from fedcausal.protocol.dictionary import Dictionary, Variable, build_dictionary
from fedcausal.protocol.text_values import NumberFormat, infer_number_format
from fedcausal.runtime.cores import SHORT_CALL_LOCK


@dataclass(frozen=True)
class MatchedPart:
    """A part, with the index of the column of each variable and of the patient identifier."""

    part: Part
    variable_columns: dict[str, int]
    identifier_column: int | None
    number_format: NumberFormat

    @property
    def column_names(self) -> list[str]:
        return self.part.column_names

    def get_stored_bit_count(self, column_index: int) -> int:
        return self.part.stored_bit_counts.get(column_index, FLOAT64_BIT_COUNT)

    def iterate_row_ranges(self, column_indices: Collection[int]) -> Iterator[RowRange]:
        return (rows for rows in self.part.iterate_row_ranges(list(column_indices)) if rows.row_count)

    def read_arrays(self, rows: RowRange, column_indices: Sequence[int]) -> list[pa.Array]:
        return list(map(_combine_chunks, rows.read_columns(column_indices)))

    def describe_error(self, error: InvalidValueError, rows: RowRange, name: str) -> DataError:
        column_index = self.variable_columns[name]
        row_index = None if error.row_index is None else rows.start + error.row_index
        variable = "" if self.column_names[column_index] == name else f" (variable {name!r})"
        message = f"{self.describe_cell(row_index, column_index)}{variable}: {error.detail}"
        return DataError(message, f"the column of variable {name!r} has {error.cause}")

    def describe_cell(self, row_index: int | None, column_index: int) -> str:
        row = "" if row_index is None else f", {self.part.describe_row(row_index)}"
        return f"{self.part.name}{row}, column {self.column_names[column_index].strip()!r}"


def _combine_chunks(chunks: pa.ChunkedArray) -> pa.Array:
    if chunks.num_chunks == 1:
        return chunks.chunk(0)
    if pa.types.is_dictionary(chunks.type):
        # The union of the chunks' dictionaries can outgrow a narrow index type.
        chunks = chunks.cast(pa.dictionary(pa.int32(), chunks.type.value_type))
    return chunks.combine_chunks()


def _join_pieces(pieces: Sequence[Column]) -> Column:
    return np.concatenate(pieces, out=allocate_array((sum(map(len, pieces)),), pieces[0].dtype))


Block = list[tuple[MatchedPart, RowRange]]


class MappedSource:
    """A `CohortTable` over a `RecordSource`. Values are validated when they are read.

    A row that has no value for any variable is not a record and is dropped, so that the blank rows of
    a spreadsheet count for nothing. `iterate_block_readers` streams any export. Access by block index
    reads Parquet files with small row groups in place, and anything else from an anonymous temporary copy.
    """

    def __init__(
        self, origin: RecordSource, parts: list[MatchedPart], dictionary: Dictionary, mapping: SiteMapping
    ) -> None:
        self._origin, self.name, self.provenance = origin, origin.name, origin.provenance
        self.parts, self.dictionary, self.mapping = parts, dictionary, mapping
        self.variable_names = tuple(parts[0].variable_columns)
        self.has_identifiers = mapping.patient_id is not None
        used_columns = {*parts[0].variable_columns.values(), parts[0].identifier_column}
        self.ignored_columns = tuple(
            name for index, name in enumerate(parts[0].column_names) if index not in used_columns
        )
        self._get_converter: Callable[[str, NumberFormat, int], Converter] = cache(self._create_converter)
        # The rows of the latest complete `iterate_block_readers`, with those that are no records.
        self.scanned_row_count: int | None = None
        self._lock = threading.Lock()
        self._indexed_table: CohortTable | None = None

    @property
    def row_count(self) -> int:
        return self._get_indexed_table().row_count

    @property
    def block_count(self) -> int:
        return self._get_indexed_table().block_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self._get_indexed_table().read_block(block_index, variable_names)

    def remap(self, dictionary: Dictionary) -> "MappedSource":
        """Return the same records under another `dictionary`."""
        return map_source(self._origin, dictionary, self.mapping)

    def remove_bounds(
        self, variable_names: Sequence[str], bounded_names: Sequence[str] = ()
    ) -> "MappedSource":
        """Return `variable_names` before `out_of_bounds` applies, and `bounded_names` unchanged."""
        variables = [Variable(name, "continuous") for name in variable_names]
        variables += map(self.dictionary.get_variable, bounded_names)
        parts = [
            replace(matched, variable_columns={v.name: matched.variable_columns[v.name] for v in variables})
            for matched in self.parts
        ]
        dates = {variable.name for variable in variables}.intersection(self.dictionary.dates)
        return MappedSource(self._origin, parts, build_dictionary(variables, dates=dates), self.mapping)

    def iterate_block_readers(self) -> Iterator[BlockReader]:
        row_count = 0
        for block in self._iterate_blocks():
            row_count += sum(rows.row_count for _, rows in block)
            yield partial(self._read_records, block)
        self.scanned_row_count = row_count

    def convert_block(self, block: Block, variable_names: Sequence[str]) -> list[Column]:
        pieces = [self._convert_rows(matched, rows, variable_names) for matched, rows in block]
        columns = pieces[0] if len(pieces) == 1 else list(map(_join_pieces, zip(*pieces, strict=True)))
        for column in columns:
            column.flags.writeable = False
        return columns

    def find_empty_rows(self, block: Block) -> NDArray[np.bool_]:
        is_empty = np.ones(sum(rows.row_count for _, rows in block), np.bool_)
        for name in self.variable_names:
            is_empty &= find_missing(self.convert_block(block, [name])[0])
            if not is_empty.any():
                break
        return is_empty

    def _create_converter(self, name: str, number_format: NumberFormat, stored_bit_count: int) -> Converter:
        variable = self.dictionary.get_variable(name)
        mapping = self.mapping.resolve_variable(variable)
        if name in self.dictionary.dates:
            return DateConverter(variable, mapping, stored_bit_count)
        own_policy = self.mapping.variables.get(name, VariableMapping()).out_of_bounds
        if name in self.dictionary.time_names and mapping.out_of_bounds == "clip" and not own_policy:
            # A negative time is an event before the follow-up, which clipping would move into it.
            mapping = msgspec.structs.replace(mapping, out_of_bounds="error")
        return create_converter(variable, mapping, number_format, stored_bit_count)

    def _iterate_blocks(self) -> Iterator[Block]:
        ranges = (
            (matched, rows)
            for matched in self.parts
            for rows in matched.iterate_row_ranges(matched.variable_columns.values())
        )
        return group_into_blocks(ranges, lambda item: weigh_rows(item[1].row_count, item[1].byte_count))

    def _read_records(self, block: Block) -> list[Column]:
        columns = self.convert_block(block, self.variable_names)
        is_empty = find_missing(columns[0])
        for column in columns[1:]:
            if not is_empty.any():
                return columns
            is_empty &= find_missing(column)
        return [column[~is_empty] for column in columns]

    def _convert_rows(self, matched: MatchedPart, rows: RowRange, names: Sequence[str]) -> list[Column]:
        column_indices = [matched.variable_columns[name] for name in names]
        arrays = matched.read_arrays(rows, column_indices)
        converters = [
            self._get_converter(name, matched.number_format, matched.get_stored_bit_count(index))
            for name, index in zip(names, column_indices, strict=True)
        ]
        columns, plain_columns = [], convert_plain_columns([item.plain_rule for item in converters], arrays)
        with nullcontext() if any(map(needs_parsing, converters, arrays)) else SHORT_CALL_LOCK:
            for name, converter, array, plain in zip(names, converters, arrays, plain_columns, strict=True):
                try:
                    columns.append(converter.convert(array) if plain is None else plain)
                except InvalidValueError as error:
                    raise matched.describe_error(error, rows, name) from None
        if rows.is_blank is not None and rows.is_blank.any():
            # A partition's value, or a code for the empty text, does not make a blank line a record.
            columns = [
                np.where(
                    rows.is_blank, column.dtype.type(MISSING_CODE if column.itemsize == 1 else np.nan), column
                )
                for column in columns
            ]
        return columns

    def _get_indexed_table(self) -> CohortTable:
        with self._lock:
            if self._indexed_table is None:
                self._indexed_table = self._create_indexed_table()
            return self._indexed_table

    def _create_indexed_table(self) -> CohortTable:
        if all(matched.part.is_random_access for matched in self.parts):
            blocks = list(self._iterate_blocks())
            if not any(self.find_empty_rows(block).any() for block in blocks):
                return _InPlaceTable(self, blocks)
        with tempfile.TemporaryFile() as file:
            write_records(file, self, DEFAULT_THREAD_COUNT)
            return FrozenTable(file.fileno(), "the temporary copy of an export")


class _InPlaceTable:
    def __init__(self, source: MappedSource, blocks: list[Block]) -> None:
        self._source = source
        self._blocks = blocks
        self.variable_names = source.variable_names
        self.row_count = sum(rows.row_count for block in blocks for _, rows in block)
        self.block_count = len(blocks)

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self._source.convert_block(self._blocks[block_index], variable_names)


def open_source(
    path: Path,
    dictionary: Dictionary,
    mapping: SiteMapping | None = None,
    variable_names: Sequence[str] | None = None,
) -> MappedSource:
    """Open a file or a directory of parts, and match its columns to `variable_names` (by default all).

    The table also has the column of follow-up time of each such event or count.
    Without `mapping`, the file NAME.mapping.toml beside the export applies if it exists.
    """
    path = resolve_dots(path)
    if path.suffix.lower() in QUERY_SUFFIXES:
        raise DataError(
            f"{path} defines an export, but holds no records. Run it on its database, with `fedcausal site "
            "snapshot` and --omop or --sql, or pass the file that --save-export wrote"
        )
    if mapping is None:
        mapping_path = get_mapping_path(path)
        mapping = read_mapping(mapping_path, dictionary) if mapping_path.exists() else SiteMapping()
    for inner_path in sorted(path.rglob("*mapping.toml")):
        if not inner_path.name.startswith(".") and read_mapping(inner_path, dictionary) != mapping:
            raise DataError(
                f"{inner_path} would be ignored: one mapping file applies to all parts of a directory. "
                f"Move it to {get_mapping_path(path)}"
            )
    return map_source(FileSource(path), dictionary, mapping, variable_names)


def adapt_table(table: CohortTable, dictionary: Dictionary) -> MappedSource:
    """Return any table as a source, so that it is validated like an export. It has no identifiers."""
    if isinstance(table, MappedSource):
        return table
    return map_source(create_table_source(table, dictionary), dictionary, SiteMapping())


def map_source(
    origin: RecordSource,
    dictionary: Dictionary,
    mapping: SiteMapping,
    variable_names: Sequence[str] | None = None,
) -> MappedSource:
    """Match the columns of `origin` to `variable_names` (by default all) and to `mapping.patient_id`."""
    matcher = ColumnMatcher(
        dictionary, mapping, dictionary.names if variable_names is None else variable_names
    )
    parts = [
        _match_part(part, dictionary, mapping, matcher)
        for part in origin.open_parts(mapping, matcher.expected_names)
    ]
    for matched in parts[1:]:
        for name in sorted(matched.variable_columns.keys() ^ parts[0].variable_columns.keys()):
            holder, other = (matched, parts[0]) if name in matched.variable_columns else (parts[0], matched)
            raise DataError(
                f"{other.part.name} has no column for variable {name!r}, but {holder.part.name} has; "
                "give every part the column, empty where it was not recorded",
                f"some of the site's files have no column for variable {name!r}",
            )
    if not parts[0].variable_columns:
        raise DataError(
            f"no column of {parts[0].part.name} is one of the study's variables; name the columns in the "
            f"mapping file. They are: {', '.join(map(repr, parts[0].column_names[:20]))}",
            "the site's files hold none of the study's variables",
        )
    return MappedSource(origin, parts, dictionary, mapping)


def _match_part(
    part: Part, dictionary: Dictionary, mapping: SiteMapping, matcher: ColumnMatcher
) -> MatchedPart:
    variable_columns = matcher.match_variables(part.column_names, part.name)
    if mapping.decimal_mark is not None:
        number_format = NumberFormat(mapping.decimal_mark, is_declared=True)
    else:
        continuous_indices = [
            index
            for name, index in variable_columns.items()
            if not dictionary.get_variable(name).is_discrete
            and name not in dictionary.dates
            and not (name in mapping.variables and mapping.variables[name].decimal_mark)
        ]
        number_format = infer_number_format(part.sample_texts(continuous_indices), part.delimiter)
    identifier_column = matcher.match_patient_id(part.column_names, part.name)
    return MatchedPart(part, variable_columns, identifier_column, number_format)
