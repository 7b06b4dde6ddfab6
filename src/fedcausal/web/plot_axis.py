"""The horizontal axis of a forest plot, in a page or a terminal."""

import math
import statistics
import sys
from collections.abc import Sequence

from fedcausal.effects.results import Interval

_MAX_TICK_COUNT = 4
# An interval this many times wider than the median is cut, so that it does not shrink the others.
_MAX_RELATIVE_WIDTH = 4
_MARGIN = 0.08
# A narrower range of ratios holds too few powers of 2, so its ticks have equal differences.
_MIN_LOGARITHMIC_RATIO = 3
# Bounds the logarithm of a ratio, which may have underflowed to 0 or overflowed.
_MIN_RATIO, _MAX_RATIO = sys.float_info.min**0.25, sys.float_info.max**0.25


class Axis:
    """It always shows the value of no association, and `threshold`. A ratio gets a logarithmic axis."""

    def __init__(self, rows: Sequence[Interval], is_ratio: bool, threshold: float | None = None) -> None:
        self.is_ratio, self.threshold, self.null_value = is_ratio, threshold, float(is_ratio)
        widths = [self._transform(row.upper) - self._transform(row.lower) for row in rows]
        max_width = _MAX_RELATIVE_WIDTH * statistics.median_low(widths)
        values = [self.null_value, threshold or self.null_value]
        for row, width in zip(rows, widths, strict=True):
            bounds = (row.lower, row.upper) if width <= max_width else ()
            values += [row.estimate, *(bound for bound in bounds if not is_ratio or 0 < bound < math.inf)]
        low, high = self._transform(min(values)), self._transform(max(values))
        margin = _MARGIN * (high - low) or 0.01
        self._start, self._span = low - margin, high - low + 2 * margin
        self.low, self.high = map(math.exp if is_ratio else float, (low - margin, high + margin))

    def _transform(self, value: float) -> float:
        return math.log(min(max(value, _MIN_RATIO), _MAX_RATIO)) if self.is_ratio else value

    def compute_position(self, value: float) -> float:
        """Return a fraction of the axis's length. A value outside the axis is moved to its end."""
        return min(1.0, max(0.0, (self._transform(value) - self._start) / self._span))

    def list_ticks(self) -> list[float]:
        if self.is_ratio and self.high / self.low >= _MIN_LOGARITHMIC_RATIO:
            min_base = (self.high / self.low) ** (1 / _MAX_TICK_COUNT)
            base = next((b for b in (2.0, 5.0) if b > min_base), 10.0 ** math.ceil(math.log10(min_base)))
            first, last = (math.log(bound, base) for bound in (self.low, self.high))
            return [base**exponent for exponent in range(math.ceil(first), math.floor(last) + 1)]
        min_step = (self.high - self.low) / _MAX_TICK_COUNT
        magnitude = 10.0 ** math.floor(math.log10(min_step))
        step = next(factor * magnitude for factor in (1, 2, 5, 10, 20) if factor * magnitude > min_step)
        return [index * step for index in range(math.ceil(self.low / step), math.floor(self.high / step) + 1)]
