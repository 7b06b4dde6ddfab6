"""Checks the arrays of an answer on arrival. The compiled kernels index them without bounds checks."""

from collections.abc import Mapping, Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, Query
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MAX_BASIS_SIZE, NO_MASK, OBSERVED_MASK
from fedcausal.queries.marginal.answer import QUANTILE_PROBABILITIES
from fedcausal.queries.row_level.answer import create_empty_answer

# No count or sum of a real cohort reaches this.
_MAX_MAGNITUDE = 1e15


def check_answer(cohort: Cohort, dictionary: Dictionary, query: Query, arrays: Arrays) -> None:
    """Raise InputError unless `arrays` has the form of an answer to `query` on `cohort`."""
    if isinstance(query, CountQuery):
        check_layout(arrays, {"record_count": (np.int64, (1,)), "noise_deviation": (np.float64, (1,))})
        _check_range(arrays, "record_count", 1, _MAX_MAGNITUDE)
        _check_range(arrays, "noise_deviation", 0, _MAX_MAGNITUDE)
    elif isinstance(query, MarginalQuery):
        _check_marginals(list(map(dictionary.get_variable, cohort.variable_names)), arrays)
    elif isinstance(query, MomentQuery):
        _check_moments(list(map(dictionary.get_variable, cohort.variable_names)), arrays)
    else:
        _check_row_level_answer(create_empty_answer(dictionary, query), arrays)


def check_layout(arrays: Arrays, layout: Mapping[str, tuple[type, tuple[int, ...] | None]]) -> None:
    """Check the names, dtypes and shapes of `arrays`. A shape of None accepts any vector."""
    if arrays.keys() != layout.keys():
        raise InputError(f"the answer has the arrays {sorted(arrays)[:20]}, expected {sorted(layout)}")
    for name, (dtype, shape) in layout.items():
        array, expected_shape = arrays[name], (arrays[name].size,) if shape is None else shape
        if array.dtype != dtype or array.shape != expected_shape:
            raise InputError(
                f"array {name!r} of the answer is {array.dtype} of shape {array.shape}, "
                f"expected {np.dtype(dtype)} of shape {expected_shape}"
            )


def _check_range(arrays: Arrays, name: str, lower: float, upper: float) -> None:
    array = arrays[name]
    if array.size and not (lower <= array.min() and array.max() <= upper):
        raise InputError(f"array {name!r} of the answer has a value outside {lower:g} to {upper:g}")


def _check_row_level_answer(template: Arrays, arrays: Arrays) -> None:
    check_layout(arrays, {name: (array.dtype.type, array.shape) for name, array in template.items()})
    # A search checks thousands of small answers, so each array is examined only if one is out of range.
    deviations = np.concatenate([arrays[name] for name in template if "deviation" in name], axis=None)
    values = np.concatenate(list(arrays.values()), axis=None, dtype=np.float64)
    if not (deviations.min(initial=0) >= 0 and np.abs(values).max() <= _MAX_MAGNITUDE):
        for name in template:
            _check_range(arrays, name, 0 if "deviation" in name else -_MAX_MAGNITUDE, _MAX_MAGNITUDE)


def _check_marginals(variables: Sequence[Variable], arrays: Arrays) -> None:
    continuous_count = sum(not variable.is_discrete for variable in variables)
    layout = {
        "noise_factor": (np.float64, (1,)),
        "observed_counts": (np.int64, (len(variables),)),
        "missing_counts": (np.int64, (len(variables),)),
        "needs_masks": (np.uint8, (len(variables),)),
        "level_counts": (np.int64, (sum(len(variable.levels) for variable in variables),)),
        "zero_counts": (np.int64, (continuous_count,)),
    }
    check_layout(
        arrays, {**layout, "quantiles": (np.float64, (continuous_count, len(QUANTILE_PROBABILITIES)))}
    )
    for name in layout:
        _check_range(arrays, name, 0, _MAX_MAGNITUDE)
    _check_range(arrays, "quantiles", -1e42, 1e42)
    observed_counts = arrays["observed_counts"][[not variable.is_discrete for variable in variables]]
    if ((arrays["zero_counts"] >= observed_counts) & (observed_counts > 0)).any():
        raise InputError("array 'zero_counts' of the answer is not below 'observed_counts'")


def _check_moments(variables: Sequence[Variable], arrays: Arrays) -> None:
    check_layout(
        arrays,
        {
            "gram": (np.float32, None),
            "noise_deviation": (np.float64, (1,)),
            "feature_counts": (np.uint8, (len(variables),)),
            "slots": (np.uint8, None),
            "mask_kinds": (np.uint8, (len(variables),)),
            "gated_pairs": (np.uint8, (len(variables) * (len(variables) + 1) // 2,)),
        },
    )
    _check_range(arrays, "gram", -_MAX_MAGNITUDE, _MAX_MAGNITUDE)
    _check_range(arrays, "noise_deviation", 0, _MAX_MAGNITUDE)
    _check_range(arrays, "mask_kinds", NO_MASK, OBSERVED_MASK)
    _check_range(arrays, "gated_pairs", 0, 1)
    counts, slots, has_mask = (
        arrays["feature_counts"].tolist(),
        arrays["slots"].tolist(),
        arrays["mask_kinds"] > 0,
    )
    feature_count = 1 + sum(counts) + int(has_mask.sum())
    if len(slots) != sum(counts) or arrays["gram"].size != feature_count * (feature_count + 1) // 2:
        raise InputError(f"arrays 'slots' and 'gram' of the answer do not match its {feature_count} features")
    start = 0
    for variable, count, is_masked in zip(variables, counts, has_mask, strict=True):
        own_slots, start = slots[start : start + count], start + count
        slot_count = len(variable.levels) - 1 if variable.is_discrete else MAX_BASIS_SIZE
        expected = sorted(set(own_slots)) if variable.type == "categorical" else list(range(count))
        if own_slots != expected or max(own_slots, default=-1) >= slot_count or (is_masked and not count):
            raise InputError(f"the answer has invalid features for variable {variable.name!r}")
