"""A `RecordSource` over the result of a database query."""

import os
import shutil
import tempfile
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import IO

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import UNSET, UnsetType

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.parquet_part import ParquetPart
from fedcausal.ingest.sources.part import Part
from fedcausal.ingest.sources.record_source import Provenance
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.extraction import Extraction
from fedcausal.protocol.files import sync_directory


class QuerySource:
    """The site reads a source several times, and a database can change. So `batches` are read once, to disk.

    They go to `export_path`, a new Parquet file, or else to an anonymous file that lasts as long as this.
    """

    def __init__(
        self,
        query_path: Path,
        batches: pa.RecordBatchReader,
        export_path: Path | None = None,
        extraction: Extraction | UnsetType = UNSET,
    ) -> None:
        self.name = str(export_path) if export_path else f"the result of {query_path}"
        # A signal during the query ends the process without unwinding, so this file must have no name.
        self._file = tempfile.TemporaryFile(dir=export_path.parent if export_path else None)  # noqa: SIM115
        _write_parquet(anonymous_path := Path(f"/dev/fd/{self._file.fileno()}"), batches)
        if export_path:
            with self._file:
                _save_export(export_path, self._file)
        self._part = ParquetPart(export_path or anonymous_path, self.name)
        self.provenance = Provenance(str((export_path or query_path).absolute()), time.time(), extraction)

    def open_parts(self, mapping: SiteMapping, expected_names: Collection[str]) -> Sequence[Part]:
        return [self._part]


def _save_export(path: Path, content: IO[bytes]) -> None:
    """The file has patient identifiers, so only its owner can read it."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.") as file:
        content.seek(0)
        shutil.copyfileobj(content, file)
        file.flush()
        os.fsync(file.fileno())
        os.link(file.name, path)
    sync_directory(path.parent)


def _write_parquet(path: Path, batches: pa.RecordBatchReader) -> None:
    for name in batches.schema.names:
        if batches.schema.get_field_index(name) < 0:
            raise DataError(f"the query's result has several columns named {name!r}; rename all but one")
    with pq.ParquetWriter(path, batches.schema, write_statistics=False) as writer:
        for batch in batches:
            writer.write_batch(batch, BLOCK_ROW_COUNT)
