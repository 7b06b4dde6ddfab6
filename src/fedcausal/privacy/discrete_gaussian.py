"""An exact sampler of the discrete Gaussian distribution, driven by an AES-256-CTR key stream.

An attempt proposes a sign and the magnitude k * width + remainder, where `width` is a power of two, k has
the probability 2**-(k + 1), and the remainder is uniform. It is accepted if a uniform real number is below

    2**k * exp(-magnitude**2 / (2 * scale**2) - scale**2 / (4 * width**2)),

which is at most 1 because ln(2)**2 / 2 < 1 / 4. Floating point decides a comparison only if its error
cannot matter. The others, about one in 2**31, are decided with more random bits in arbitrary precision.
So a key gives the same samples on every machine and the distribution has no rounding error.
"""

import decimal
import hashlib
import math
from fractions import Fraction

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached

# A sample exceeds 64 times the scale with probability below 1e-880, so it stays below 2**62.
MAX_SCALE = 1 << 56

# An attempt takes two words. The first has the sign in bit 0 and the remainder above it. The second has
# the first _BIN_BIT_COUNT bits whose trailing zeros are k, and above them the first bits of the real number.
_ATTEMPT_SIZE, _BIN_BIT_COUNT, _UNIFORM_BIT_COUNT = 16, 16, 48
# The key stream of one call fits the L2 cache.
_MAX_ATTEMPT_COUNT = 1 << 13
_ZEROS = memoryview(bytes(_ATTEMPT_SIZE * _MAX_ATTEMPT_COUNT))
# Far above the error of the floating-point probability, which is under 2**-45 with any C library.
_TOLERANCE = 2.0**-32
_COUNTER_MODE = modes.CTR(bytes(16))


def sample_discrete_gaussian(key: bytes, scale: int, sample_count: int) -> NDArray[np.int64]:
    """Return integers with probability proportional to exp(-x**2 / (2 * scale**2))."""
    if not 1 <= scale <= MAX_SCALE:
        raise ValueError(f"scale must be between 1 and {MAX_SCALE}, not {scale}")
    key_stream = Cipher(algorithms.AES(key), _COUNTER_MODE).encryptor()
    # Between 0.6 and 1.2 times the scale, where 44% to 53% of the attempts succeed.
    width = 1 << (6 * scale // 5).bit_length() - 1
    samples, filled_count = np.empty(sample_count, np.int64), 0
    while filled_count < sample_count:
        attempt_count = min(5 * (sample_count - filled_count) // 2 + 16, _MAX_ATTEMPT_COUNT)
        words, start = np.frombuffer(key_stream.update(_ZEROS[: _ATTEMPT_SIZE * attempt_count]), "<i8"), 0
        while start < len(words) and filled_count < sample_count:
            filled_count, start = _fill_samples(words, start, scale, width, _TOLERANCE, samples, filled_count)
            if start < len(words) and filled_count < sample_count:
                sample = _decide_exactly(key, int(words[start]), int(words[start + 1]), scale, width)
                if sample is not None:
                    samples[filled_count] = sample
                    filled_count += 1
                start += 2
    return samples


@compile_cached(error_model="numpy")
def _fill_samples(
    words: NDArray[np.int64],
    start: int,
    scale: int,
    width: int,
    tolerance: float,
    samples: NDArray[np.int64],
    filled_count: int,
) -> tuple[int, int]:
    """Return the new `filled_count`, and the first word of the first attempt that was not decided."""
    offset, inverse_scale = (scale / width) ** 2 / 4, 1 / scale
    while start < len(words) and filled_count < len(samples):
        first, second = words[start], words[start + 1]
        # 2**k, from the lowest set bit. From k = _BIN_BIT_COUNT on, every probability is under `tolerance`.
        marked = second | 1 << _BIN_BIT_COUNT
        power = marked & -marked
        bin_index = (np.float64(power).view(np.int64) >> 52) - 1023
        magnitude, is_negative = bin_index * width + (first >> 1 & width - 1), first & 1
        ratio = magnitude * inverse_scale
        uniform = (second >> _BIN_BIT_COUNT & 2**_UNIFORM_BIT_COUNT - 1) * (1 / 2**_UNIFORM_BIT_COUNT)
        margin = power * math.exp(-ratio * ratio / 2 - offset) - uniform
        if abs(margin) <= tolerance:
            break
        samples[filled_count] = magnitude * (1 - 2 * is_negative)
        filled_count += (margin > 0) & (magnitude >= is_negative)
        start += 2
    return filled_count, start


def _decide_exactly(key: bytes, first: int, second: int, scale: int, width: int) -> int | None:
    """Return the attempt's sample, or None if it is rejected."""

    def draw_bits(label: str, size: int) -> int:
        """The result for a smaller `size`, in bytes, is a prefix of that for a larger one."""
        return int.from_bytes(hashlib.shake_256(key + f"{label} {first} {second}".encode()).digest(size))

    bin_bits, round_index = second % 2**_BIN_BIT_COUNT, 0
    while not bin_bits:
        bin_bits = draw_bits(f"bin {round_index}", 8) << _BIN_BIT_COUNT + 64 * round_index
        round_index += 1
    power = bin_bits & -bin_bits
    magnitude, is_negative = (power.bit_length() - 1) * width + (first >> 1) % width, first & 1
    if magnitude < is_negative:
        return None
    exponent = Fraction(magnitude**2, 2 * scale**2) + Fraction(scale**2, 4 * width**2)
    size = 8
    while True:
        numerator = (second >> _BIN_BIT_COUNT) % 2**_UNIFORM_BIT_COUNT << 8 * size | draw_bits(
            "uniform", size
        )
        step = Fraction(1, 2 ** (_UNIFORM_BIT_COUNT + 8 * size))
        # Both operations are correctly rounded, so the error of `probability` is far below `step`.
        context = decimal.Context(prec=3 * size + 40)
        probability = power * Fraction(context.exp(context.divide(-exponent.numerator, exponent.denominator)))
        if (numerator + 2) * step < probability:
            return -magnitude if is_negative else magnitude
        if (numerator - 1) * step > probability:
            return None
        size *= 2
