"""An exact sampler of the discrete Gaussian distribution, driven by an AES-256-CTR key stream.

The method is Karney's (Sampling exactly from the normal distribution, 2016) for an integer scale. It
compares uniform integers and nothing else, so a key gives the same samples on every machine and the
distribution has no rounding error.
"""

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numba import njit
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached

# A sample exceeds 64 times the scale with probability below 1e-880, so it stays below 2**62.
MAX_SCALE = 1 << 56

_MIN_WORD_COUNT = 1 << 8
# The buffer fits the L2 cache.
_MAX_WORD_COUNT = 1 << 15
_EXPECTED_WORDS_PER_SAMPLE = 24
_COUNTER_MODE = modes.CTR(bytes(16))


def sample_discrete_gaussian(key: bytes, scale: int, sample_count: int) -> NDArray[np.int64]:
    """Return integers with probability proportional to exp(-x**2 / (2 * scale**2))."""
    if not 1 <= scale <= MAX_SCALE:
        raise ValueError(f"scale must be between 1 and {MAX_SCALE}, not {scale}")
    key_stream = Cipher(algorithms.AES(key), _COUNTER_MODE).encryptor()
    expected_word_count = 1 << (sample_count * _EXPECTED_WORDS_PER_SAMPLE).bit_length()
    word_count = min(max(expected_word_count, _MIN_WORD_COUNT), _MAX_WORD_COUNT)
    samples = np.empty(sample_count, np.int64)
    filled_count, unused = 0, b""
    while filled_count < sample_count:
        buffer = unused + key_stream.update(bytes(8 * word_count - len(unused)))
        filled_count, used_count = _fill_samples(np.frombuffer(buffer, "<i8"), scale, samples, filled_count)
        # An attempt that ran out of words restarts on the same words. Dropping it would bias the tails.
        unused = buffer[8 * used_count :]
        if used_count == 0:
            word_count *= 2
    return samples


@compile_cached()
def _fill_samples(
    words: NDArray[np.int64], scale: int, samples: NDArray[np.int64], filled_count: int
) -> tuple[int, int]:
    """Return the new `filled_count`, and the number of words that complete attempts have used."""
    position = 0
    while filled_count < samples.size:
        is_accepted, sample, next_position = _attempt_sample(words, position, scale)
        if next_position > words.size:
            break
        position = next_position
        if is_accepted:
            samples[filled_count] = sample
            filled_count += 1
    return filled_count, position


@njit(inline="always")
def _attempt_sample(words: NDArray[np.int64], position: int, scale: int) -> tuple[bool, int, int]:
    """Propose a magnitude of (k + x) * scale, and accept it with weight exp(-(k + x)**2 / 2).

    The weight is the product of exp(-k / 2), exp(-k * (k - 1) / 2), exp(-k * x) and exp(-x**2 / 2).
    """
    multiple = -1
    is_success = True
    while is_success:
        multiple += 1
        is_success, position = _draw_exponential_trial(words, position, 0, scale, 0, 2)
    for _ in range(multiple * (multiple - 1)):
        is_success, position = _draw_exponential_trial(words, position, 0, scale, 0, 2)
        if not is_success:
            return False, 0, position
    signed_remainder, position = _draw_below(words, position, 2 * scale)
    remainder, is_negative = signed_remainder >> 1, signed_remainder & 1
    magnitude = multiple * scale + remainder
    if magnitude == 0 and is_negative:
        return False, 0, position
    for _ in range(multiple):
        is_success, position = _draw_exponential_trial(words, position, remainder, scale, 1, 1)
        if not is_success:
            return False, 0, position
    is_success, position = _draw_exponential_trial(words, position, remainder, scale, 2, 2)
    return is_success, -magnitude if is_negative else magnitude, position


@njit(inline="always")
def _draw_exponential_trial(
    words: NDArray[np.int64], position: int, remainder: int, scale: int, power: int, divisor: int
) -> tuple[bool, int]:
    """Succeed with probability exp(-g), where g = (remainder / scale)**power / divisor is at most 1.

    Trial n continues with probability g / n. The first trial to stop is odd with probability exp(-g).
    """
    trial_number = 1
    while True:
        for _ in range(power):
            value, position = _draw_below(words, position, scale)
            if value >= remainder:
                return trial_number % 2 == 1, position
        if divisor * trial_number > 1:
            value, position = _draw_below(words, position, divisor * trial_number)
            if value != 0:
                return trial_number % 2 == 1, position
        trial_number += 1


@njit(inline="always")
def _draw_below(words: NDArray[np.int64], position: int, bound: int) -> tuple[int, int]:
    """Return a uniform integer below `bound`. Reading wraps around; the caller discards such attempts."""
    mask = bound - 1
    for shift in (1, 2, 4, 8, 16, 32):
        mask |= mask >> shift
    while True:
        value = words[position & (words.size - 1)] & mask
        position += 1
        if value < bound:
            return value, position
