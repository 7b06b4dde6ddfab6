"""The first round of a hazard ratio's fit, which finds the follow-up times that many records share.

No marginal resolves them. The round sums cosines and sines of the time over all records. Under the noise
floor, their inverse transform is a histogram whose noise does not grow with its resolution.
See journal/baseline-hazard.md.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.baseline_hazard import MAX_TIED_COUNT
from fedcausal.effects.meta_analysis import Array
from fedcausal.protocol.family_queries import Family, Spline
from fedcausal.queries.family.answer import FamilySums

_FREQUENCIES = np.arange(1, 129)
# Linear interpolation adds harmonics, which give each time two false peaks of under 0.2% of its count.
_PHASES = np.linspace(0, 1, 25)
# The amplitude of a sinusoid's linear interpolation at `_PHASES`.
_AMPLITUDE = float(np.sinc(_PHASES[1]) ** 2)
# A position is a time divided by the period of the lowest frequency.
_POSITION_COUNT = 2**15
# Closer positions count as one time.
_MIN_DISTANCE = 1 / 160
# Frequency weights. The first omits most of a smooth density, and the second has no side lobes.
_HIGH_PASS = (_FREQUENCIES >= 8) / np.sum(_FREQUENCIES >= 8)
_WINDOW = np.blackman(2 * len(_FREQUENCIES) + 3)[len(_FREQUENCIES) + 2 : -1]
_MIN_PEAK_Z_SCORE, _MIN_LATTICE_Z_SCORE, _MIN_EMPTY_Z_SCORE = 5.0, 4.5, 3.0
# Shares of the records: of one time, of one that would dominate a lattice's sum, and of a whole lattice.
_MIN_PEAK_SHARE, _LARGE_PEAK_SHARE, _MIN_LATTICE_SHARE = 0.005, 0.1, 0.01
_MAX_EMPTY_SHARE = 0.002
# Of a lattice's sum. A position with a larger share is a single peak, and no evidence of the others.
_MAX_DOMINANT_SHARE = 0.7
# If most times have records: the least expected count of one, relative to the mean. Late ones have few.
_MIN_COUNT_RATIO = 0.3
# Of the period to the longest follow-up. It gives the horizon another phase than time 0.
PERIOD_RATIO = 1.03
# The tested numbers of equal intervals in the period.
_LATTICE_SIZES = np.arange(2, PERIOD_RATIO * MAX_TIED_COUNT, 0.02)


class Spectrum(NamedTuple):
    """One cohort's sums of `exp(-2j * pi * frequency * position)`, or the total of several."""

    sums: NDArray[np.complex128]
    # Of the noise on the real part, and on the imaginary part.
    variance: float
    record_count: float


def list_spectrum_families(time_name: str, period: float) -> list[Family]:
    """Return one family without terms for the cosine of each frequency, and then for each sine."""
    return [
        Family(
            Spline(
                time_name,
                tuple(float(f"{phase * period / frequency:.5g}") for phase in _PHASES.tolist()),
                tuple((function(2 * np.pi * _PHASES).round(4) + 0.0).tolist()),
                period / frequency,
            ),
            (),
        )
        for function in (np.cos, np.sin)
        for frequency in _FREQUENCIES.tolist()
    ]


def decode_spectrum(families: Sequence[FamilySums | None]) -> Spectrum | None:
    """Return None unless the cohort released all of `list_spectrum_families`."""
    if len(released := list(filter(None, families))) < len(families):
        return None
    cosines, sines = np.reshape([item.scores[0] / _AMPLITUDE for item in released], (2, -1))
    variance = float(np.mean([(item.score_deviations[0] / _AMPLITUDE) ** 2 for item in released]))
    record_count = float(np.mean([item.record_count for item in released]))
    return Spectrum(cosines - 1j * sines, variance, max(record_count, 1.0))


def find_shared_times(
    spectra: Mapping[int, Spectrum], period: float, cohort_count: int
) -> tuple[list[Array], float]:
    """Return each cohort's ascending shared times, and the share of all records that end at about time 0.

    A cohort without an entry in `spectra` gets the times of all.
    """
    if not spectra:
        return [np.empty(0)] * cohort_count, 0.0
    pooled = Spectrum._make(map(sum, zip(*spectra.values(), strict=True)))
    positions, first_count = _find_positions(pooled)
    if len(positions):
        counts, _ = _smooth_counts(pooled, positions)
        is_empty = _find_empty_positions(pooled, positions, counts.mean())
        if is_empty.mean() < 0.5:
            is_empty = _find_empty_positions(pooled, positions, _MIN_COUNT_RATIO * counts.mean())
        positions = positions[~is_empty]
    shares = _smooth_counts(pooled, positions)[0] / pooled.record_count
    times = [
        period * positions[~_find_empty_positions(own, positions, shares * own.record_count)]
        if (own := spectra.get(index))
        else period * positions
        for index in range(cohort_count)
    ]
    return times, first_count / pooled.record_count


def _find_positions(spectrum: Spectrum) -> tuple[Array, float]:
    """Return the histogram's peaks with the equally spaced positions that are significant together.

    The result omits position 0, and has the number of records there as its second value.
    """
    deviation = math.sqrt(spectrum.variance * _HIGH_PASS @ _HIGH_PASS)
    min_large_count, min_small_count = (
        max(share * spectrum.record_count, _MIN_PEAK_Z_SCORE * deviation)
        for share in (_LARGE_PEAK_SHARE, _MIN_PEAK_SHARE)
    )
    large_peaks, sums = _subtract_peaks(spectrum.sums, min_large_count)
    small_peaks, _ = _subtract_peaks(sums, min_small_count)
    counts, lattice, best_z_score = _invert_sums(sums), np.empty(0), _MIN_LATTICE_Z_SCORE
    for size in _LATTICE_SIZES.tolist():
        candidate = np.arange(1, size * (1 - _MIN_DISTANCE)) / size
        own_counts = counts[np.rint(candidate * _POSITION_COUNT).astype(np.intp)]
        total = own_counts.sum()
        z_score = total / max(deviation * math.sqrt(len(candidate)), 1e-9)
        if z_score > best_z_score and total > _MIN_LATTICE_SHARE * spectrum.record_count:
            is_dominant = own_counts > _MAX_DOMINANT_SHARE * total
            lattice, best_z_score = candidate[is_dominant] if is_dominant.any() else candidate, z_score
    positions, peaks = [0.0, 1.0], [*large_peaks, *small_peaks]
    for position in (*dict(large_peaks), *lattice.tolist(), *dict(small_peaks)):
        if min(abs(position - other) for other in positions) > _MIN_DISTANCE:
            positions.append(position)
    first_count = sum(count for position, count in peaks if min(position, 1 - position) <= _MIN_DISTANCE)
    return np.sort(positions[2:]), first_count


def _subtract_peaks(
    sums: NDArray[np.complex128], min_count: float
) -> tuple[list[tuple[float, float]], NDArray[np.complex128]]:
    """Return the position and count of each peak above `min_count`, by matching pursuit, and the residual."""
    peaks = []
    for _ in range(2 * MAX_TIED_COUNT):
        counts = _invert_sums(sums)
        position, count = int(counts.argmax()) / _POSITION_COUNT, float(counts.max())
        if count < min_count:
            break
        peaks.append((position, count))
        sums = sums - count * np.exp(-2j * np.pi * _FREQUENCIES * position)
    return peaks, sums


def _invert_sums(sums: NDArray[np.complex128]) -> Array:
    """Return the number of records at each of `_POSITION_COUNT` positions, beyond a smooth density."""
    return np.fft.irfft(np.append(0, _HIGH_PASS * sums), _POSITION_COUNT) * (_POSITION_COUNT / 2)


def _smooth_counts(spectrum: Spectrum, positions: Array) -> tuple[Array, float]:
    """Return the number of records near each position, and the deviation of its noise."""
    total_weight = 0.5 + _WINDOW.sum()
    sums = np.exp(2j * np.pi * np.outer(positions, _FREQUENCIES)) @ (_WINDOW * spectrum.sums)
    deviation = math.sqrt(spectrum.variance * _WINDOW @ _WINDOW)
    return (spectrum.record_count / 2 + sums.real) / total_weight, deviation / total_weight


def _find_empty_positions(
    spectrum: Spectrum, positions: Array, expected_counts: Array | float
) -> NDArray[np.bool_]:
    """Return whether each position's count is within the noise of 0, and not of its expected count."""
    counts, deviation = _smooth_counts(spectrum, positions)
    margin = _MIN_EMPTY_Z_SCORE * deviation
    return counts < np.minimum(margin + _MAX_EMPTY_SHARE * spectrum.record_count, expected_counts - margin)
