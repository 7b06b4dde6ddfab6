"""The cycle collector's setting for code that builds very many long-lived objects."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

# The default of 700 makes the collector scan a search's facts and findings again and again. A search of
# 1,000 variables keeps several million objects.
_YOUNG_OBJECT_THRESHOLD = 10_000_000


@contextmanager
def reduce_collection_frequency() -> Iterator[None]:
    """The setting is process-wide. Pauses become rarer and longer, so it does not suit an event loop."""
    thresholds = gc.get_threshold()
    gc.set_threshold(_YOUNG_OBJECT_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


@contextmanager
def defer_collection() -> Iterator[None]:
    """For a command whose objects live until the process exits: they are never scanned afterwards."""
    with reduce_collection_frequency():
        yield
        gc.freeze()
