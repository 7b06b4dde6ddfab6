"""Compares storage formats for a frozen cohort; journal/frozen-format.md has the results.

Each format stores one chunk per block and column, in a file that the page cache holds. Only the chosen
format also verifies a checksum.
"""

import io
import os
import tempfile
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedcausal.ingest.frozen.chunks import encode_chunks, read_chunks
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario


def create_format(encode, decode):
    def read(descriptor, location, column):
        return decode(os.pread(descriptor, int(location[0, 1]), int(location[0, 0])), column)

    return lambda column: (encode(column), 0), read


def create_codec_format(name):
    codec = pa.Codec(name)
    return create_format(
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

    return create_format(encode, decode)


def encode_indexed(column):
    chunk, chunk_index = encode_chunks([column])
    return chunk, int(chunk_index[0, 1])


def read_indexed(descriptor, location, column):
    return read_chunks(
        descriptor, location, np.array([column.dtype == np.uint8]), len(column)
    ).unpack_columns()[0]


FORMATS = {
    "raw arrays": create_format(np.ndarray.tobytes, lambda chunk, column: np.frombuffer(chunk, column.dtype)),
    "raw + LZ4": create_codec_format("lz4"),
    "raw + zstd": create_codec_format("zstd"),
    "Parquet, dictionary": create_parquet_format("none"),
    "Parquet, dictionary + zstd": create_parquet_format("zstd"),
    "indexed and bit-packed": (encode_indexed, read_indexed),
}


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
    for name, (encode, read) in FORMATS.items():
        with tempfile.TemporaryFile(buffering=0) as file:
            chunks = map(encode, columns)
            locations = [
                np.array([[file.tell(), file.write(c), checksum]], np.uint64) for c, checksum in chunks
            ]
            for location, column in zip(locations, columns, strict=True):
                np.testing.assert_array_equal(read(file.fileno(), location, column), column)
            encoding = (time_calls(encode, columns) * scale).round(2)
            reading = (time_calls(read, [file.fileno()] * len(columns), locations, columns) * scale).round(2)
            size = file.tell() / len(columns[0])
        print(f"{name:27} {size:4.0f} bytes/row; ns/value: encode {encoding}, read {reading}")


if __name__ == "__main__":
    main()
