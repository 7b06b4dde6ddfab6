"""For a check that a right method passes only with most draws of the records and the noise."""

from collections.abc import Callable, Iterable


def list_failures(check: Callable[[int], object], seeds: Iterable[int]) -> list[str]:
    """Return the seed and the message of each call of `check` that fails an assertion."""
    failures = []
    for seed in seeds:
        try:
            check(seed)
        except AssertionError as error:
            failures.append(f"seed {seed}: {error}")
    return failures
