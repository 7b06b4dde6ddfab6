"""A digest of a table's content that ignores the order of rows and the boundaries of blocks.

Each row is hashed to 128 bits, and the row hashes are added. The hash is not cryptographic: it tells
apart exports that differ by accident or by an update, and it leaves the site only through a keyed hash.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, map_blocks
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.numerics.columns import convert_address, list_addresses
from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.encoding import compute_digest, encode_canonical

_DIGEST_VERSION = 1
_LANE_SEEDS = (0x243F6A8885A308D3, 0x13198A2E03707344)
_RECORD_SEEDS = (0xA4093822299F31D0, 0x082EFA98EC4E6C89)
# The hashes of this many rows stay in the first-level cache.
_TILE_ROW_COUNT = 1024


@dataclass(frozen=True)
class BlockHash:
    row_count: int
    lane_sums: tuple[int, ...]


@numba.njit(inline="always")
def mix_bits(state: np.uint64) -> np.uint64:
    """The SplitMix64 finalizer: a bijection, so rows that differ in one value never collide."""
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return state ^ (state >> np.uint64(31))


@compile_subroutine
def canonicalize_word(word: np.uint64) -> np.uint64:
    """Take the bits of a float32. Negative zero is zero, and all NaN bit patterns are one missing value."""
    magnitude = word & np.uint64(0x7FFFFFFF)
    word = np.uint64(0) if magnitude == 0 else word
    return np.uint64(0x7FC00000) if magnitude > 0x7F800000 else word


@compile_subroutine
def _absorb_column(first_lane: NDArray[np.uint64], second_lane: NDArray[np.uint64], words: Column) -> None:
    for row in range(len(words)):
        word = canonicalize_word(np.uint64(words[row]))
        first_lane[row] = mix_bits(first_lane[row] + word)
        second_lane[row] = mix_bits(second_lane[row] ^ word)


@compile_cached()
def _absorb_columns(addresses: NDArray[np.intp], lanes: NDArray[np.uint64]) -> None:
    row_count = lanes.shape[1]
    for start in range(0, row_count, _TILE_ROW_COUNT):
        stop = min(start + _TILE_ROW_COUNT, row_count)
        first_lane, second_lane = lanes[0, start:stop], lanes[1, start:stop]
        for index in range(len(addresses)):
            pointer = convert_address(addresses[index, 0] + start * addresses[index, 1])
            if addresses[index, 1] == 1:
                _absorb_column(first_lane, second_lane, numba.carray(pointer, stop - start, np.uint8))
            else:
                _absorb_column(first_lane, second_lane, numba.carray(pointer, stop - start, np.uint32))


def _hash_rows(columns: Sequence[Column]) -> list[NDArray[np.uint64]]:
    """Return two independent hashes of each row."""
    lanes = np.array(_LANE_SEEDS, np.uint64)[:, None].repeat(len(columns[0]), axis=1)
    _absorb_columns(list_addresses(columns), lanes)
    return list(lanes)


def hash_records(columns: Sequence[Column]) -> NDArray[np.uint64]:
    """Like `_hash_rows`, but four times as fast, since it packs the values into 64-bit words.

    A large cohort's sample depends on these hashes, so other ones need a new ANSWER_CODE_VERSION.
    """
    return _hash_packed_columns(
        list_addresses(sorted(columns, key=lambda column: column.itemsize)), len(columns[0])
    )


@compile_cached()
def _hash_packed_columns(addresses: NDArray[np.intp], row_count: int) -> NDArray[np.uint64]:
    hashes, words = np.empty((2, row_count), np.uint64), np.zeros(_TILE_ROW_COUNT, np.uint64)
    for start in range(0, row_count, _TILE_ROW_COUNT):
        count, word_size = min(_TILE_ROW_COUNT, row_count - start), 0
        first, second = hashes[0, start : start + count], hashes[1, start : start + count]
        for row in range(count):
            first[row], second[row] = np.uint64(_RECORD_SEEDS[0]), np.uint64(_RECORD_SEEDS[1])
        for index in range(len(addresses)):
            size = addresses[index, 1]
            pointer = convert_address(addresses[index, 0] + start * size)
            if size == 1:
                codes = numba.carray(pointer, count, np.uint8)
                for row in range(count):
                    words[row] = words[row] << np.uint64(8) | np.uint64(codes[row])
            else:
                values = numba.carray(pointer, count, np.uint32)
                for row in range(count):
                    words[row] = words[row] << np.uint64(32) | canonicalize_word(np.uint64(values[row]))
            word_size += size
            if index + 1 == len(addresses) or word_size + addresses[index + 1, 1] > 8:
                for row in range(count):
                    first[row] = mix_bits(first[row] + words[row])
                    second[row], words[row] = mix_bits(second[row] ^ words[row]), 0
                word_size = 0
    return hashes


def hash_block(columns: Sequence[Column]) -> BlockHash:
    """`columns` are in ascending order of variable name."""
    return BlockHash(len(columns[0]), tuple(int(lane.sum()) for lane in _hash_rows(columns)))


def combine_block_hashes(variable_names: Sequence[str], block_hashes: Iterable[BlockHash]) -> str:
    hashes = list(block_hashes)
    lane_sums = [sum(block.lane_sums[lane] for block in hashes) % 2**64 for lane in range(len(_LANE_SEEDS))]
    row_count = sum(block.row_count for block in hashes)
    return compute_digest(encode_canonical([_DIGEST_VERSION, variable_names, row_count, lane_sums]))


def compute_content_digest(table: CohortTable, thread_count: int = DEFAULT_THREAD_COUNT) -> str:
    return combine_block_hashes(table.variable_names, map_blocks(hash_block, table, thread_count))
