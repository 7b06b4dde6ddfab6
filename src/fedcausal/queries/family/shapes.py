"""The seasons of a date, as splines that mean the same at every site."""

import numpy as np

from fedcausal.protocol.family_queries import Spline

DAYS_PER_YEAR = 365.2425
_SEASON_KNOT_COUNT = 49


def list_season_features(name: str, harmonic_count: int = 2, period: float = DAYS_PER_YEAR) -> list[Spline]:
    """Return the cosine and the sine of each harmonic, with unit variance. A date is in days since 1970."""
    phases = np.arange(_SEASON_KNOT_COUNT) / (_SEASON_KNOT_COUNT - 1)
    knots = tuple((period * phases).tolist())
    # Rounding removes the last bits, in which `np.cos` may differ between CPUs.
    return [
        Spline(
            name,
            knots,
            tuple((np.round(np.sqrt(2) * wave(2 * np.pi * harmonic * phases), 4) + 0.0).tolist()),
            period,
        )
        for harmonic in range(1, harmonic_count + 1)
        for wave in (np.cos, np.sin)
    ]
