"""Decoders for what analysts receive and sites send."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.features import NO_MASK

Json = dict[str, Any]
# x, y, given, restriction, method, regression
CanonicalKey = tuple[str, str, tuple[str, ...], tuple[str, ...], str, int | None]

FINAL_STATES = ("published", "failed", "cancelled")
_KEY_FIELDS = ("x", "y", "given", "restriction", "method", "regression")


def canonicalize_key(key: Json) -> CanonicalKey:
    given, restriction = tuple(key.get("given", ())), tuple(key.get("restriction", ()))
    return key["x"], key["y"], given, restriction, key.get("method", "moment"), key.get("regression")


def list_graph_tests(graph: Json) -> Iterator[tuple[Json, Json | None]]:
    """Yield the key of each test that the graph cites, with its summary where the graph has one."""
    for edge in graph["edges"]:
        if summary := edge.get("weakest_test"):
            yield summary["key"], summary
        if key := edge.get("doubtful_test"):
            yield key, None
        for reason in (edge.get("source_reason"), edge.get("target_reason")):
            yield from ((key, None) for key in (reason or {}).get("tests", ()))
    for separation in graph["separated"]:
        yield {name: separation[name] for name in _KEY_FIELDS if name in separation}, None


def decode_arrays(body: bytes) -> dict[str, NDArray[Any]]:
    """Decode the body of a site's answer."""
    _, arrays = msgspec.msgpack.decode(body)
    return {name: np.frombuffer(data, dtype).reshape(shape) for name, (dtype, shape, data) in arrays.items()}


def unpack_gram(arrays: dict[str, NDArray[Any]]) -> tuple[NDArray[np.float64], list[slice]]:
    """Return a moment answer's lower triangle, and the rows of each variable's features.

    The triangle has the intercept, then each variable's features and any mask.
    """
    counts = arrays["feature_counts"].astype(int)
    sizes = counts + (arrays["mask_kinds"] != NO_MASK) * (counts > 0)
    gram = np.zeros((1 + sizes.sum(),) * 2)
    gram[np.tril_indices(len(gram))] = arrays["gram"]
    starts = 1 + sizes.cumsum() - sizes
    return gram, [slice(start, start + count) for start, count in zip(starts, counts, strict=True)]
