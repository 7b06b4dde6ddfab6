"""Copies of structured arrays. NumPy indexes and copies those field by field, ten times slower than bytes."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Structured = NDArray[np.void]


def select_items(array: Structured, rows: Any) -> Structured:
    """Return `array[rows]`."""
    return _view_bytes(array)[rows].view(array.dtype)


def store_items(array: Structured, rows: Any, items: Structured) -> None:
    """Do `array[rows] = items`. Both have the same dtype."""
    _view_bytes(array)[rows] = _view_bytes(items)


def copy_items(array: Structured) -> Structured:
    return _view_bytes(array).copy().view(array.dtype)


def _view_bytes(array: Structured) -> Structured:
    return array.view(np.dtype((np.void, array.itemsize)))
