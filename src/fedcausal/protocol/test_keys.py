"""Conversion between test keys by name and batches by index."""

from collections.abc import Sequence
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import MethodName, TestKey
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestBatch

# Indexed by `Method`.
METHOD_NAMES: tuple[MethodName, ...] = get_args(MethodName)

# Bounds the time of one test. A search stays within it.
MAX_GIVEN_COUNT = 200
# Of all rounds of a roster's plans together. A key stores the index of its regression in 16 bits.
MAX_REGRESSION_COUNT = 1 << 15


def build_batch(keys: Sequence[TestKey], dictionary: Dictionary, method: Method = Method.MOMENT) -> TestBatch:
    """Return the keys in canonical form, as tests by `method`. The names of a key may be in any order."""
    for key in keys:
        _check_key(key)
    pairs = _build_index_rows([(key.x, key.y) for key in keys], dictionary).reshape(len(keys), 2)
    z = _build_index_rows([key.given for key in keys], dictionary)
    if method == Method.FAMILY:
        restriction = np.array([_get_regression(key) for key in keys], np.int16).reshape(len(keys), 1)
    else:
        restriction = _build_index_rows([key.restriction for key in keys], dictionary)
    return TestBatch(pairs[:, 0].copy(), pairs[:, 1].copy(), z, restriction, method)


def build_batches(keys: Sequence[TestKey], dictionary: Dictionary) -> list[tuple[list[int], TestBatch]]:
    """Return one batch for each method in `keys`, with the indices in `keys` of its tests."""
    batches = []
    for method in Method:
        rows = [row for row, key in enumerate(keys) if key.method == METHOD_NAMES[method]]
        if rows:
            batches.append((rows, build_batch([keys[row] for row in rows], dictionary, method)))
    return batches


def list_keys(batch: TestBatch, names: Sequence[str]) -> list[TestKey]:
    def get_names(indices: list[int]) -> tuple[str, ...]:
        return tuple(names[index] for index in indices if index != NO_VARIABLE)

    rows = zip(batch.x.tolist(), batch.y.tolist(), batch.z.tolist(), batch.restriction.tolist(), strict=True)
    if batch.method == Method.FAMILY:
        return [TestKey(names[x], names[y], get_names(z), (), "family", index) for x, y, z, [index] in rows]
    return [
        TestKey(names[x], names[y], get_names(z), get_names(restriction), METHOD_NAMES[batch.method])
        for x, y, z, restriction in rows
    ]


def _get_regression(key: TestKey) -> int:
    if key.regression is None or not 0 <= key.regression < MAX_REGRESSION_COUNT or key.restriction:
        raise InputError(
            f"the family test of {key.x!r} and {key.y!r} has regression {key.regression} and restriction "
            f"{list(key.restriction)}; expected an index under {MAX_REGRESSION_COUNT}, and no restriction"
        )
    return key.regression


def _check_key(key: TestKey) -> None:
    if len(key.given) > MAX_GIVEN_COUNT:
        raise InputError(
            f"a test has {len(key.given)} conditioning variables; the limit is {MAX_GIVEN_COUNT}"
        )
    if len({key.x, key.y, *key.given}) != 2 + len(key.given):
        raise InputError(f"the test of {key.x!r} and {key.y!r} given {list(key.given)} repeats a variable")


def _build_index_rows(name_sets: Sequence[Sequence[str]], dictionary: Dictionary) -> NDArray[np.int16]:
    index_sets = [sorted(set(map(dictionary.get_index, names))) if names else [] for names in name_sets]
    width = max(map(len, index_sets), default=0)
    rows = [indices + [NO_VARIABLE] * (width - len(indices)) for indices in index_sets]
    return np.array(rows, np.int16).reshape(len(rows), width)
