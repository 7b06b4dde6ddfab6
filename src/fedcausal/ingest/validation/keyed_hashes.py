"""BLAKE2b (RFC 7693) of each text of an Arrow array, without the interpreter lock.

`hashlib` needs three calls for each text, which hold that lock for half a minute at 50 million patients.
"""

import hashlib

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine, compile_subroutine

Words = NDArray[np.uint64]

_BLOCK_SIZE, _DIGEST_SIZE = 128, 8
_INITIAL_STATE = np.frombuffer(
    bytes.fromhex(
        "6a09e667f3bcc908 bb67ae8584caa73b 3c6ef372fe94f82b a54ff53a5f1d36f1"
        "510e527fade682d1 9b05688c2b3e6c1f 1f83d9abfb41bd6b 5be0cd19137e2179"
    ),
    ">u8",
).astype(np.uint64)
# For each round: the order in which it reads the block's words.
_ORDERS = (
    "0123456789abcdef ea489fd61c02b753 b8c052fdae367194 7931dcbe265a40f8 905724afe1bc683d 2c6a0b834d75fe19 "
    "c51fed4a0763928b db7ec13950f4862a 6fe9b308c2d714a5 a2847615fb9e3cd0 0123456789abcdef ea489fd61c02b753"
)
_SCHEDULE = np.array([int(digit, 16) for digit in _ORDERS.replace(" ", "")], np.uint8).reshape(-1, 16)


def hash_texts(texts: pa.Array, key: bytes) -> Words:
    """Return `hashlib.blake2b(text, key=key, digest_size=8)` of each text, as a little-endian integer."""
    if len(key) > hashlib.blake2b.MAX_KEY_SIZE or texts.null_count:
        raise ValueError(f"cannot hash {texts.null_count} nulls, or with a key of {len(key)} bytes")
    hashes = np.empty(len(texts), np.uint64)
    if len(texts):
        _, offsets, content = (texts := texts.cast(pa.large_binary())).buffers()
        _hash_texts(
            np.frombuffer(offsets, np.int64, len(texts) + 1, 8 * texts.offset).copy(),
            np.frombuffer(content or b"", np.uint8).copy(),
            np.frombuffer(key, np.uint8).copy(),
            hashes,
        )
    return hashes


@compile_kernel
def _hash_texts(
    offsets: NDArray[np.int64], content: NDArray[np.uint8], key: NDArray[np.uint8], hashes: Words
) -> None:
    """A key is the first block of each message."""
    initial_state, state, block = _INITIAL_STATE.copy(), np.empty(8, np.uint64), np.empty(16, np.uint64)
    initial_state[0] ^= np.uint64(0x01010000 | len(key) << 8 | _DIGEST_SIZE)
    key_size, empty_state = _BLOCK_SIZE if len(key) else 0, initial_state.copy()
    _compress_block(empty_state, key, block, key_size, True)
    if key_size:
        _compress_block(initial_state, key, block, key_size, False)
    for index in range(len(hashes)):
        text = content[offsets[index] : offsets[index + 1]]
        for word in range(8):
            state[word] = initial_state[word]
        for start in range(0, len(text), _BLOCK_SIZE):
            stop = min(start + _BLOCK_SIZE, len(text))
            _compress_block(state, text[start:stop], block, key_size + stop, stop == len(text))
        hashes[index] = state[0] if len(text) else empty_state[0]


@compile_shared_subroutine
def _compress_block(
    state: Words, text: NDArray[np.uint8], block: Words, byte_count: int, is_last: bool
) -> None:
    """`block` is a buffer, and `byte_count` the size of the message up to the end of `text`."""
    for word in range(16):
        block[word] = 0
    for index in range(len(text)):
        block[index >> 3] |= np.uint64(text[index]) << np.uint64(8 * (index & 7))
    a0, a1, a2, a3, b0, b1, b2, b3 = state
    c0, c1, c2, c3, d0, d1, d2, d3 = _INITIAL_STATE
    d0, d2 = d0 ^ np.uint64(byte_count), ~d2 if is_last else d2
    for index in range(len(_SCHEDULE)):
        a0, b0, c0, d0 = _mix_words(a0, b0, c0, d0, block[_SCHEDULE[index, 0]], block[_SCHEDULE[index, 1]])
        a1, b1, c1, d1 = _mix_words(a1, b1, c1, d1, block[_SCHEDULE[index, 2]], block[_SCHEDULE[index, 3]])
        a2, b2, c2, d2 = _mix_words(a2, b2, c2, d2, block[_SCHEDULE[index, 4]], block[_SCHEDULE[index, 5]])
        a3, b3, c3, d3 = _mix_words(a3, b3, c3, d3, block[_SCHEDULE[index, 6]], block[_SCHEDULE[index, 7]])
        a0, b1, c2, d3 = _mix_words(a0, b1, c2, d3, block[_SCHEDULE[index, 8]], block[_SCHEDULE[index, 9]])
        a1, b2, c3, d0 = _mix_words(a1, b2, c3, d0, block[_SCHEDULE[index, 10]], block[_SCHEDULE[index, 11]])
        a2, b3, c0, d1 = _mix_words(a2, b3, c0, d1, block[_SCHEDULE[index, 12]], block[_SCHEDULE[index, 13]])
        a3, b0, c1, d2 = _mix_words(a3, b0, c1, d2, block[_SCHEDULE[index, 14]], block[_SCHEDULE[index, 15]])
    for word, value in enumerate((a0 ^ c0, a1 ^ c1, a2 ^ c2, a3 ^ c3, b0 ^ d0, b1 ^ d1, b2 ^ d2, b3 ^ d3)):
        state[word] ^= value


@compile_subroutine
def _mix_words(
    a: np.uint64, b: np.uint64, c: np.uint64, d: np.uint64, first: np.uint64, second: np.uint64
) -> tuple[np.uint64, np.uint64, np.uint64, np.uint64]:
    """The RFC's function G."""
    a += b + first
    d = _rotate_right(d ^ a, 32)
    c += d
    b = _rotate_right(b ^ c, 24)
    a += b + second
    d = _rotate_right(d ^ a, 16)
    c += d
    return a, _rotate_right(b ^ c, 63), c, d


@compile_subroutine
def _rotate_right(word: np.uint64, bit_count: int) -> np.uint64:
    return word >> np.uint64(bit_count) | word << np.uint64(64 - bit_count)
