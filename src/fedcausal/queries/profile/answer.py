"""The arrays of a profile answer. An *owner* is a variable whose range is divided into `BIN_COUNT` bins.

owners           The owners' indices among the cohort's variables, ascending.
ranges           For each owner: the lower edge of its first bin, and the upper edge of its last.
coefficients     With the axes (owner, frequency, variable): the first cosine coefficients of each variable's
                 sums over the bins. The owner's own column has those of the record counts.
observed_shares  For each owner and variable: the share of the records with the variable. It is 0 for the
                 owner, and where the records that have both fail the count gate.
units            For each variable: the integer that stands for one standard deviation of its feature.
noise_deviation  That of the noise on a coefficient.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.linear_algebra import multiply
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import FEATURE_UNIT

Floats = NDArray[np.float64]

BIN_COUNT = 128
# No coefficient is a sum over one bin: each covers the owner's whole range. A period takes two frequencies.
# The second count, which needs more noise, is for a cohort with a date that has too many seasons for the
# first.
FREQUENCY_COUNTS = (80, 120)
MAX_OWNER_COUNT = 8
# The integer that stands for 1 in the cosine basis.
COSINE_UNIT = 1 << 14


class Profile(NamedTuple):
    """One site's noisy sums over the bins of one variable, without the frequencies that it omits."""

    bin_centers: Floats
    row_counts: Floats
    # Shape (bin, variable): the sum of each variable's first slot, which has variance 1.
    sums: Floats
    # By variable: the deviation of the noise on a sum, and the share of the rows that have the variable.
    noises: Floats
    observed_shares: Floats
    frequency_count: int


@cache
def get_cosine_basis(frequency_count: int) -> NDArray[np.int64]:
    """Return the first rows of the orthonormal DCT-II. Rounding removes the bits that differ between CPUs."""
    angles = np.pi / BIN_COUNT * np.outer(np.arange(frequency_count), np.arange(BIN_COUNT) + 0.5)
    scales = np.sqrt((2 - (np.arange(frequency_count) == 0)) / BIN_COUNT)
    return np.rint(COSINE_UNIT * scales[:, None] * np.cos(angles)).astype(np.int64)


def decode_profiles(
    dictionary: Dictionary, variable_names: Sequence[str], arrays: Arrays, selected: int | None = None
) -> dict[int, Profile]:
    """Return each owner's profile, or that of `selected`. Variables have their indices in `dictionary`."""
    indices, size = (
        np.fromiter(map(dictionary.get_index, variable_names), np.int64),
        len(dictionary.variables),
    )
    units, profiles = np.full(size, float(FEATURE_UNIT)), {}
    units[indices] = arrays["units"]
    for owner, (lower, upper), coefficients, own_shares in zip(
        arrays["owners"], arrays["ranges"], arrays["coefficients"], arrays["observed_shares"], strict=True
    ):
        if selected not in (None, index := int(indices[owner])):
            continue
        sums, shares = np.zeros((BIN_COUNT, size)), np.zeros(size)
        sums[:, indices] = (
            multiply(get_cosine_basis(len(coefficients)).T, coefficients.astype(np.int64)) / COSINE_UNIT
        )
        shares[indices] = own_shares
        centers = lower + (upper - lower) * ((np.arange(BIN_COUNT) + 0.5) / BIN_COUNT)
        noises = arrays["noise_deviation"][0] / units
        profiles[index] = Profile(
            centers, sums[:, index] / FEATURE_UNIT, sums / units, noises, shares, len(coefficients)
        )
    return profiles
