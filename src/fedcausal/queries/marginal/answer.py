"""The content of a marginal answer, and the grid on which continuous values are binned."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays

QUANTILE_PROBABILITIES = np.array([0.001, 0.01, 0.05, 0.16, 0.3, 0.5, 0.7, 0.84, 0.95, 0.99, 0.999])
# Indices of the median and of the points one standard deviation from it in a normal distribution.
LOWER_INDEX, MEDIAN_INDEX, UPPER_INDEX = 3, 5, 7
# A larger ratio of the distances from the median to those two points comes from tied values.
MAX_SKEW_RATIO = 12
# A variable with no more missing values than this, for each observed one, needs no mask.
MAX_UNMASKED_SHARE = 5e-4
_TIED_SCALE_SHARE = 0.8
# The arrays of the columns of follow-up time have the names of the variables' arrays, after this.
TIME_PREFIX = "time_"


@dataclass(frozen=True)
class Marginal:
    """The noisy distribution of one variable in one cohort."""

    variable: Variable
    # 0 if the variable is suppressed.
    observed_count: int
    # 0 if the count fails the count gate.
    missing_count: int
    # Discrete variables: one count for each level, 0 if the level is suppressed.
    level_counts: NDArray[np.int64]
    # Continuous variables: if most values are exactly 0, their count, and `quantiles` excludes them.
    zero_count: int
    quantiles: NDArray[np.float64]
    # Whether the noisy counts show enough missing values to bias a covariance.
    needs_mask: bool = False
    # For an event or a count with a follow-up, and otherwise 0: the means of the records that have it.
    outcome_mean: float = 0.0
    time_mean: float = 0.0
    # Continuous variables: whether a few values may hold most records, although `quantiles` show no tie.
    has_few_values: bool = False

    def get_quantiles(self, probabilities: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return quantiles of all observed values of a continuous variable, zeros included."""
        zero_share = self.zero_count / max(self.observed_count, 1)
        values, ranks = self.quantiles, QUANTILE_PROBABILITIES * (1 - zero_share)
        if self.zero_count:
            negative_count = int((values < 0).sum())
            start = ranks[negative_count - 1] if negative_count else 0.0
            ranks = np.insert(ranks + zero_share * (values >= 0), negative_count, [start, start + zero_share])
            values = np.insert(values, negative_count, [0.0, 0.0])
        upper = np.searchsorted(ranks, probabilities).clip(1, len(ranks) - 1)
        widths = np.maximum(ranks[upper] - ranks[upper - 1], 1e-12)
        fractions = ((probabilities - ranks[upper - 1]) / widths).clip(0, 1)
        return values[upper - 1] + fractions * (values[upper] - values[upper - 1])


class NoiseScales(NamedTuple):
    """What the features depend on. An answer without noise has a site's scales too, and so its features."""

    # The deviation of the noise on a level's count, divided by the root of the number of variables.
    noise_factor: float
    # For the moments' round: 1 / sqrt(2 * rho), and the least deviation that the floor permits on a count.
    moment_noise_factor: float
    moment_floor_deviation: float


def get_noise_scales(arrays: Arrays) -> NoiseScales:
    return NoiseScales(float(arrays["noise_factor"][0]), *arrays["moment_scales"].tolist())


def encode_marginals(
    marginals: Sequence[Marginal], scales: NoiseScales, time_marginals: Sequence[Marginal] = ()
) -> Arrays:
    return {
        "noise_factor": np.array(scales[:1]),
        "moment_scales": np.array(scales[1:]),
        **_encode_variables(marginals),
        **{TIME_PREFIX + name: array for name, array in _encode_variables(time_marginals).items()},
    }


def _encode_variables(marginals: Sequence[Marginal]) -> Arrays:
    continuous = [marginal for marginal in marginals if not marginal.variable.is_discrete]
    return {
        "follow_up_means": np.array([(item.outcome_mean, item.time_mean) for item in marginals]).reshape(
            -1, 2
        ),
        "observed_counts": np.array([marginal.observed_count for marginal in marginals], np.int64),
        "missing_counts": np.array([marginal.missing_count for marginal in marginals], np.int64),
        "needs_masks": np.array([marginal.needs_mask for marginal in marginals], np.uint8),
        "has_few_values": np.array([marginal.has_few_values for marginal in marginals], np.uint8),
        "level_counts": np.concatenate([np.empty(0, np.int64), *(item.level_counts for item in marginals)]),
        "zero_counts": np.array([marginal.zero_count for marginal in continuous], np.int64),
        "quantiles": np.array([item.quantiles for item in continuous]).reshape(
            -1, len(QUANTILE_PROBABILITIES)
        ),
    }


def decode_marginals(variables: Sequence[Variable], arrays: Arrays) -> list[Marginal]:
    """`variables` are those of the cohort, in order."""
    level_counts, quantiles = np.array(arrays["level_counts"]), np.array(arrays["quantiles"])
    # The answers of versions 1 to 3 have no follow-up.
    means = arrays.get("follow_up_means", np.zeros((len(variables), 2))).tolist()
    # Those of versions 1 to 4 show ties only by their quantiles.
    has_few_values = arrays.get("has_few_values", np.zeros(len(variables)))
    marginals = []
    level_start = continuous_index = 0
    for index, variable in enumerate(variables):
        level_stop = level_start + len(variable.levels)
        marginals.append(
            Marginal(
                variable,
                observed_count=int(arrays["observed_counts"][index]),
                missing_count=int(arrays["missing_counts"][index]),
                level_counts=level_counts[level_start:level_stop],
                zero_count=0 if variable.is_discrete else int(arrays["zero_counts"][continuous_index]),
                quantiles=np.empty(0) if variable.is_discrete else quantiles[continuous_index],
                needs_mask=bool(arrays["needs_masks"][index]),
                outcome_mean=means[index][0],
                time_mean=means[index][1],
                has_few_values=bool(has_few_values[index]),
            )
        )
        level_start = level_stop
        continuous_index += not variable.is_discrete
    return marginals


def decode_time_marginals(
    dictionary: Dictionary, variable_names: Sequence[str], arrays: Arrays
) -> list[Marginal]:
    """Return the marginals of `dictionary.list_time_names(variable_names)`, truncated at their horizons."""
    times = [dictionary.get_variable(name) for name in dictionary.list_time_names(variable_names)]
    own_arrays = {
        name.removeprefix(TIME_PREFIX): array
        for name, array in arrays.items()
        if name.startswith(TIME_PREFIX)
    }
    return decode_marginals(times, own_arrays) if times else []


@dataclass(frozen=True)
class Grid:
    """Cells that cover the real line and are uniform in u / (1 + |u|), with u = (x - center) / scale.

    Code `cell_count` is a missing value. Code `cell_count + 1` is an exact 0 if `separates_zero`.
    """

    center: float
    scale: float
    cell_count: int
    separates_zero: bool

    def encode_values(self, values: NDArray[np.float64]) -> NDArray[np.int64]:
        """Return the code of each value, none of which is missing."""
        scaled = ((values - self.center) / self.scale).clip(-1e4, 1e4)
        cells = (self.cell_count / 2 * (1 + scaled / (1 + np.abs(scaled)))).astype(np.int64)
        return np.where((values == 0) & self.separates_zero, self.cell_count + 1, cells)

    def decode_positions(self, positions: NDArray[np.floating]) -> NDArray[np.float64]:
        """Return the value at each position, where cell i spans the positions from i to i + 1."""
        compressed = positions.clip(0.25, self.cell_count - 0.25) * (2 / self.cell_count) - 1
        return self.center + self.scale * compressed / (1 - np.abs(compressed))


def fit_grid(quantiles: NDArray[np.float64], cell_count: int, separates_zero: bool) -> Grid:
    """Return a grid with half of its cells within two standard deviations of the median."""
    center = float(np.float32(min(max(quantiles[MEDIAN_INDEX], -3e38), 3e38)))
    scale = max(quantiles[UPPER_INDEX] - quantiles[LOWER_INDEX], abs(center) * 2.0**-22, 1e-36)
    return Grid(center, float(min(scale, 1e37)), cell_count, separates_zero)


def has_tied_median(quantiles: NDArray[np.float64]) -> bool:
    """Return whether the values from the median to the 0.16 or the 0.84 quantile are nearly equal."""
    median = quantiles[MEDIAN_INDEX]
    shorter, longer = sorted([median - quantiles[LOWER_INDEX], quantiles[UPPER_INDEX] - median])
    return not MAX_SKEW_RATIO * shorter > longer


def fit_feature_grid(quantiles: NDArray[np.float64], cell_count: int, separates_zero: bool) -> Grid:
    """Like `fit_grid`, but where the median is a tied value, the scale comes from the outer quantiles."""
    grid = fit_grid(quantiles, cell_count, separates_zero)
    # A column of zeros and one other value, such as a sparse count, has only their distance as a scale.
    if separates_zero and quantiles[-2] - quantiles[1] < abs(grid.center) / 1000:
        return replace(grid, scale=min(abs(grid.center), 1e37))
    if not has_tied_median(quantiles):
        return grid
    ranges = (quantiles[-1 - index] - quantiles[index] for index in reversed(range(LOWER_INDEX)))
    scale = next((float(width) for width in ranges if width > 0), 0.0)
    return replace(grid, scale=min(max(grid.scale, _TIED_SCALE_SHARE * scale), 1e37))
