"""Sets of small non-negative integers as the bits of a Python integer."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray


def create_bitset(members: Iterable[int]) -> int:
    bitset = 0
    for member in members:
        bitset |= 1 << member
    return bitset


def list_members(bitset: int) -> list[int]:
    """Return the members in ascending order."""
    members = []
    while bitset:
        lowest = bitset & -bitset
        members.append(lowest.bit_length() - 1)
        bitset ^= lowest
    return members


def pack_rows(matrix: NDArray[np.bool_]) -> list[int]:
    """Return one bitset for each row, holding the indices of its true columns."""
    return [int.from_bytes(row.tobytes(), "little") for row in np.packbits(matrix, axis=1, bitorder="little")]


def count_words(variable_count: int) -> int:
    """Return the number of 64-bit words in a row of `pack_words`."""
    return variable_count // 64 + 1


def pack_words(matrix: NDArray[np.bool_]) -> NDArray[np.uint64]:
    """Return the bitsets of `pack_rows` as rows of 64-bit words, for a kernel."""
    words = np.zeros((len(matrix), count_words(matrix.shape[1])), "<u8")
    packed = np.packbits(matrix, axis=1, bitorder="little")
    words.view(np.uint8)[:, : packed.shape[1]] = packed
    return words


def find_reachable(successors: Sequence[int], start: int) -> int:
    """Return the bitset `start` and every node that it reaches."""
    unreached, frontier = ~start, start
    while frontier:
        node = frontier.bit_length() - 1
        found = successors[node] & unreached
        unreached ^= found
        frontier ^= 1 << node | found
    return ~unreached


def unpack_words(words: NDArray[np.uint64], column_count: int) -> NDArray[np.bool_]:
    """The inverse of `pack_words`."""
    return np.unpackbits(words.view(np.uint8), axis=1, count=column_count, bitorder="little") == 1


def compute_closure(is_edge: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the reflexive transitive closure of a square matrix, by Warshall's algorithm."""
    is_reachable = is_edge | np.eye(len(is_edge), dtype=np.bool_)
    # Only a node with an incoming and an outgoing edge lies within a path.
    for node in np.flatnonzero(is_edge.any(axis=0) & is_edge.any(axis=1)).tolist():
        is_reachable[np.flatnonzero(is_reachable[:, node])] |= is_reachable[node]
    return is_reachable


def find_ancestors(is_edge: NDArray[np.bool_], node: int) -> NDArray[np.bool_]:
    """Return column `node` of `compute_closure`."""
    is_reached = is_new = np.arange(len(is_edge)) == node
    while is_new.any():
        is_new = is_edge[:, is_new].any(axis=1) & ~is_reached
        is_reached = is_reached | is_new
    return np.asarray(is_reached)
