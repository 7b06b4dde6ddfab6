"""Opens the content of a compressed file."""

import io
import lzma
from pathlib import Path
from typing import IO, Any

import pyarrow as pa

from fedcausal.ingest.sources.files import open_zip_member

_ARROW_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}


def open_decompressed(path: Path) -> IO[bytes]:
    suffix = path.suffix.lower()
    if suffix == ".xz":
        return io.BufferedReader(_XzStream(path))
    if suffix == ".zip":
        return open_zip_member(path)
    return pa.input_stream(path, compression=_ARROW_CODECS.get(suffix))


class _XzStream(io.RawIOBase):
    """`lzma.open` ends silently at the padding between two streams, and at a damaged later stream."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("rb")
        self._decompressor = lzma.LZMADecompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        content = b""
        while not content:
            compressed = b""
            if self._decompressor.eof:
                compressed = self._decompressor.unused_data.lstrip(b"\0")
                while not compressed:
                    if not (chunk := self._file.read(io.DEFAULT_BUFFER_SIZE)):
                        return 0
                    compressed = chunk.lstrip(b"\0")
                self._decompressor = lzma.LZMADecompressor()
            elif self._decompressor.needs_input and not (
                compressed := self._file.read(io.DEFAULT_BUFFER_SIZE)
            ):
                raise EOFError("the compressed file is truncated")
            content = self._decompressor.decompress(compressed, len(buffer))
        buffer[: len(content)] = content
        return len(content)

    def close(self) -> None:
        self._file.close()
        super().close()
