"""The frozen copy of a cohort's records.

records.bin holds a header, the chunks block by block, a manifest with each chunk's size and checksum,
and a trailer with the manifest's size and checksum. Every read verifies the chunks that it returns.
"""

import os
import shutil
import struct
import tempfile
import threading
import weakref
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, count_pass_threads, map_blocks
from fedcausal.ingest.digest import BlockHash, combine_block_hashes, hash_block
from fedcausal.ingest.errors import CorruptCohortError, DataError
from fedcausal.ingest.frozen.chunks import Bytes, encode_chunks, read_chunks
from fedcausal.ingest.packed import PackedBlock
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.protocol.encoding import check_format_version, compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import sync_directory, write_atomically

COHORT_FORMAT_VERSION = 1
RECORDS_FILE_NAME = "records.bin"

# In seconds.
_SYNC_INTERVAL = 0.5
_MAGIC = b"fedcausal cohort"
_HEADER = struct.Struct("<16sI")
_TRAILER = struct.Struct("<QQ")


class _Manifest(msgspec.Struct, frozen=True):
    content_digest: str
    variable_names: tuple[str, ...]
    # Empty if there is no block.
    is_discrete: list[bool]
    block_row_counts: list[int]
    # Little-endian uint64 of shape (block, variable, 2): each chunk's size and checksum.
    chunk_index: bytes


class _EncodedBlock(NamedTuple):
    content: Bytes
    chunk_index: bytes
    is_discrete: list[bool]
    block_hash: BlockHash


def freeze_cohort(table: CohortTable, directory: Path, thread_count: int | None = None) -> str:
    """Copy `table` into the new `directory` and return its content digest.

    After a crash, `directory` is either absent or complete. Only its owner can read it.
    """
    if directory.exists():
        raise InputError(f"{directory} already exists; a frozen cohort is never overwritten")
    directory.parent.mkdir(parents=True, exist_ok=True)
    staging = Path(tempfile.mkdtemp(dir=directory.parent, prefix=f".{directory.name}.", suffix=".incomplete"))
    try:
        with open(staging / RECORDS_FILE_NAME, "wb") as file:
            os.fchmod(file.fileno(), 0o400)
            with _sync_periodically(file):
                content_digest = write_records(file, table, thread_count or count_pass_threads())
            os.fsync(file.fileno())
        sync_directory(staging)
        staging.rename(directory)
        sync_directory(directory.parent)
    except OSError as error:
        message = f"cannot write the frozen cohort {directory}: {error.strerror}"
        raise DataError(message, "the site cannot write its frozen cohort") from error
    finally:
        shutil.rmtree(staging, ignore_errors=True)
    return content_digest


@contextmanager
def _sync_periodically(file: IO[bytes]) -> Iterator[None]:
    """Keep the disk busy while blocks are encoded. Otherwise the last fsync would write all of them."""
    is_finished = threading.Event()

    def sync_until_finished() -> None:
        while not is_finished.wait(_SYNC_INTERVAL):
            os.fsync(file.fileno())

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(sync_until_finished)
        try:
            yield
        finally:
            is_finished.set()
        # Linux reports a write error to only one fsync.
        future.result()


def write_records(file: IO[bytes], table: CohortTable, thread_count: int) -> str:
    """Write and flush the content of records.bin, and return the content digest."""
    file.write(_HEADER.pack(_MAGIC, COHORT_FORMAT_VERSION))
    block_hashes, chunk_index, is_discrete = [], bytearray(), []
    for block in map_blocks(_encode_block, table, thread_count):
        file.write(block.content.data)
        block_hashes.append(block.block_hash)
        chunk_index += block.chunk_index
        is_discrete = block.is_discrete
    content_digest = combine_block_hashes(table.variable_names, block_hashes)
    row_counts = [block_hash.row_count for block_hash in block_hashes]
    manifest = msgspec.msgpack.encode(
        _Manifest(content_digest, table.variable_names, is_discrete, row_counts, bytes(chunk_index))
    )
    file.write(manifest + _TRAILER.pack(len(manifest), zlib.crc32(manifest)))
    file.flush()
    return content_digest


def _encode_block(columns: list[Column]) -> _EncodedBlock:
    content, chunk_index = encode_chunks(columns)
    return _EncodedBlock(
        content=content,
        chunk_index=chunk_index.astype("<u8").tobytes(),
        is_discrete=[column.dtype == np.uint8 for column in columns],
        block_hash=hash_block(columns),
    )


class FrozenTable:
    """A `CohortTable` over records.bin. It keeps its own duplicate of `descriptor` until it is collected."""

    def __init__(self, descriptor: int, description: str) -> None:
        self._descriptor = os.dup(descriptor)
        weakref.finalize(self, os.close, self._descriptor)
        self._description = description
        manifest = self._read_manifest()
        self.content_digest = manifest.content_digest
        # Unlike the content digest, it depends on the order of the records and on their blocks.
        self.layout_digest = compute_digest(
            manifest.chunk_index + encode_canonical(manifest.block_row_counts)
        )
        self.variable_names = manifest.variable_names
        self.row_count = sum(manifest.block_row_counts)
        self.block_count = len(manifest.block_row_counts)
        self._block_row_counts = manifest.block_row_counts
        self._is_discrete = np.array(manifest.is_discrete, np.bool_)
        self._column_indices = {name: index for index, name in enumerate(self.variable_names)}
        entries = np.frombuffer(manifest.chunk_index, "<u8").reshape(-1, 2)
        offsets = _HEADER.size + np.cumsum(entries[:, 0]) - entries[:, 0]
        shape = (self.block_count, len(self.variable_names), 3)
        self._chunks = np.column_stack([offsets, entries]).reshape(shape)

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        return self.read_packed_block(block_index, variable_names).unpack_columns()

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        indices = np.fromiter(map(self._column_indices.__getitem__, variable_names), np.intp)
        locations, row_count = self._chunks[block_index, indices], self._block_row_counts[block_index]
        block = read_chunks(self._descriptor, locations, self._is_discrete[indices], row_count)
        if len(block.layouts) < len(indices):
            name = variable_names[len(block.layouts)]
            raise self._create_error(f"block {block_index} of {name!r} is unreadable or fails its checksum")
        return block

    def _read_manifest(self) -> _Manifest:
        magic, version = _HEADER.unpack(self._read_bytes(0, _HEADER.size))
        if magic != _MAGIC:
            raise self._create_error("it does not start with a cohort header")
        check_format_version(self._description, version, COHORT_FORMAT_VERSION)
        trailer_offset = os.fstat(self._descriptor).st_size - _TRAILER.size
        size, checksum = _TRAILER.unpack(self._read_bytes(trailer_offset, _TRAILER.size))
        content = (
            self._read_bytes(trailer_offset - size, size) if size <= min(trailer_offset, 1 << 30) else b""
        )
        if not content or zlib.crc32(content) != checksum:
            raise self._create_error("its manifest does not match its checksum")
        return msgspec.msgpack.decode(content, type=_Manifest)

    def _read_bytes(self, offset: int, size: int) -> bytes:
        try:
            content = os.pread(self._descriptor, size, offset)
        except OSError as error:
            raise self._create_error(f"reading at offset {offset} failed: {error.strerror}") from error
        if len(content) != size:
            raise self._create_error("it is truncated")
        return content

    def _create_error(self, cause: str) -> CorruptCohortError:
        return CorruptCohortError(
            f"{self._description} is damaged: {cause}; restore it from a backup, or freeze its records again"
        )


# By the device, inode, size and modification time of records.bin.
_open_tables = weakref.WeakValueDictionary[tuple[int, ...], FrozenTable]()


def open_cohort(directory: Path) -> FrozenTable:
    """All users of one file share a table, and so one descriptor."""
    path = directory / RECORDS_FILE_NAME
    try:
        with path.open("rb") as file:
            status = os.fstat(file.fileno())
            key = status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
            table = _open_tables[key] = _open_tables.get(key) or FrozenTable(file.fileno(), str(path))
            return table
    except OSError as error:
        raise CorruptCohortError(f"cannot open the frozen cohort {path}: {error.strerror}") from error


def compute_projection_digest(directory: Path, table: FrozenTable, variable_names: Sequence[str]) -> str:
    """Return the content digest of only these columns, in ascending order, of the cohort in `directory`.

    It takes a pass over the records, so it is cached in `directory`.
    """
    if not variable_names or tuple(variable_names) == table.variable_names:
        return table.content_digest
    key = compute_digest(encode_canonical([table.content_digest, variable_names]))
    path = directory / f"projection-{key[:16]}"

    def format_entry(digest: str) -> str:
        return f"{digest} {compute_digest((key + digest).encode())}"

    with suppress(OSError, UnicodeError):
        entry = path.read_text()
        if entry == format_entry(digest := entry.partition(" ")[0]):
            return digest
    block_hashes = map_blocks(hash_block, table, DEFAULT_THREAD_COUNT, variable_names)
    digest = combine_block_hashes(variable_names, block_hashes)
    with suppress(OSError):
        write_atomically(path, format_entry(digest).encode(), 0o400)
    return digest
