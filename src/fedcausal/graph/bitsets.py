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


def pack_words(matrix: NDArray[np.bool_]) -> NDArray[np.uint64]:
    """Return the bitsets of `pack_rows` as rows of 64-bit words, for a kernel."""
    words = np.zeros((len(matrix), matrix.shape[1] // 64 + 1), "<u8")
    packed = np.packbits(matrix, axis=1, bitorder="little")
    words.view(np.uint8)[:, : packed.shape[1]] = packed
    return words


def convert_to_words(bitsets: Sequence[int], column_count: int) -> NDArray[np.uint64]:
    """Lay out `bitsets` like the result of `pack_words`."""
    word_count = column_count // 64 + 1
    content = bytearray().join([bitset.to_bytes(8 * word_count, "little") for bitset in bitsets])
    return np.frombuffer(content, "<u8").reshape(-1, word_count)


def convert_to_bitset(words: NDArray[np.uint64]) -> int:
    return int.from_bytes(words.tobytes(), "little")


def find_two_step_pairs(is_adjacent: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return `is_adjacent @ is_adjacent`, which takes 20 times as long without BLAS."""
    counts = is_adjacent.astype(np.float32)
    return counts @ counts > 0


def find_reachable(successors: Sequence[int], start: int, allowed: int = -1) -> int:
    """Return the bitset `start` and every node that it reaches through nodes of the bitset `allowed`."""
    unreached, frontier = allowed & ~start, start
    while frontier and unreached:
        node = frontier.bit_length() - 1
        found = successors[node] & unreached
        unreached ^= found
        frontier ^= 1 << node | found
    return start | allowed & ~unreached


def unite_reachable(successors: Sequence[Sequence[int]], bitsets: Sequence[int]) -> list[int]:
    """Return for each node the union of `bitsets` over the node and all nodes that it reaches."""
    unions, order, is_changed = list(bitsets), _list_in_postorder(successors), True
    # Without a cycle, the first pass is complete.
    while is_changed:
        is_changed = False
        for node in order:
            union = unions[node]
            for successor in successors[node]:
                union |= unions[successor]
            if union != unions[node]:
                unions[node], is_changed = union, True
    return unions


def _list_in_postorder(successors: Sequence[Sequence[int]]) -> list[int]:
    """List the nodes that have a successor, each after those that a depth-first search reaches from it."""
    is_visited = [not following for following in successors]
    order, stack = [], list(range(len(successors)))
    while stack:
        node = stack.pop()
        if node < 0:
            order.append(~node)
        elif not is_visited[node]:
            is_visited[node] = True
            stack.append(~node)
            stack += successors[node]
    return order


def unpack_rows(bitsets: Sequence[int], column_count: int) -> NDArray[np.bool_]:
    """The inverse of `pack_rows`."""
    byte_count = column_count // 8 + 1
    packed = np.frombuffer(b"".join(bitset.to_bytes(byte_count, "little") for bitset in bitsets), np.uint8)
    return np.unpackbits(packed.reshape(-1, byte_count), axis=1, count=column_count, bitorder="little") == 1
