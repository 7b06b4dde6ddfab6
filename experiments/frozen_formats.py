"""Compares storage formats for a frozen cohort; journal/frozen-format.md has the results.

Each format stores one chunk per block and column. Chunks are in memory, so only decoding is timed.
"""

import hashlib
import io
import time
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.data.chunks import decode_chunk, encode_chunk


def create_codec_format(name):
    codec = pa.Codec(name)
    return (
        lambda column: codec.compress(column, asbytes=True),
        lambda chunk, column: np.frombuffer(codec.decompress(chunk, column.nbytes), column.dtype),
    )


def create_parquet_format(compression):
    def encode(column):
        output = io.BytesIO()
        pq.write_table(pa.table({"x": column}), output, compression=compression)
        return output.getvalue()

    def decode(chunk, column):
        return pq.ParquetFile(pa.BufferReader(chunk)).read(use_threads=False)["x"].to_numpy()

    return encode, decode


def decode_with_numpy(chunk, column):
    """The chosen format, with `take` in place of the compiled gather."""
    if chunk[0] != 1:
        return decode_chunk(chunk, len(column))
    distinct = np.frombuffer(chunk, np.float32, int.from_bytes(chunk[2:4], "little"), 4)
    indices = np.frombuffer(chunk, f"u{chunk[1] // 8}", len(column), 4 + distinct.nbytes)
    return distinct.take(indices, mode="clip")


FORMATS = {
    # The copy stands for the read system call, which the smaller formats pay on fewer bytes.
    "raw arrays": (np.ndarray.tobytes, lambda chunk, column: np.frombuffer(chunk, column.dtype).copy()),
    "raw + LZ4": create_codec_format("lz4"),
    "raw + zstd": create_codec_format("zstd"),
    "Parquet, dictionary": create_parquet_format("none"),
    "Parquet, dictionary + zstd": create_parquet_format("zstd"),
    "indexed, NumPy gather": (encode_chunk, decode_with_numpy),
    "indexed, compiled gather": (encode_chunk, lambda chunk, column: decode_chunk(chunk, len(column))),
}
CHECKSUMS = {"XXH3": xxhash.xxh3_64_intdigest, "CRC-32": zlib.crc32, "SHA-256": hashlib.sha256}


def time_calls(function, *argument_lists):
    """Return the least and the greatest CPU seconds of three passes."""
    durations = []
    for _ in range(3):
        start = time.process_time()
        for arguments in zip(*argument_lists, strict=True):
            function(*arguments)
        durations.append(time.process_time() - start)
    return np.array([min(durations), max(durations)])


def main():
    table = generate_model(get_scenario("consortium", site_count=1), seed=11).get_table("site_01")
    columns = table.read_block(0, table.variable_names)
    scale = 1e9 / len(columns) / len(columns[0])
    for name, (encode, decode) in FORMATS.items():
        chunks = [encode(column) for column in columns]
        for chunk, column in zip(chunks, columns, strict=True):
            np.testing.assert_array_equal(decode(chunk, column), column)
        encoding, decoding = time_calls(encode, columns) * scale, time_calls(decode, chunks, columns) * scale
        size = sum(map(len, chunks)) / len(columns[0])
        print(
            f"{name:27} {size:4.0f} bytes/row, ns/value: encode {encoding.round(2)} decode {decoding.round(2)}"
        )
    for name, checksum in CHECKSUMS.items():
        print(f"{name:27} ns/value {(time_calls(checksum, chunks) * scale).round(3)}")


if __name__ == "__main__":
    main()
