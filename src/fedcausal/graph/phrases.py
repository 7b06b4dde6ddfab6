"""Counts and lists of names, as they appear in messages."""

from collections.abc import Sequence

from fedcausal.graph.pairs import isolate_name

MAX_LISTED_NAME_COUNT = 6


def join_names(names: Sequence[str]) -> str:
    names = list(map(isolate_name, names))
    return " and ".join(names) if len(names) <= 2 else f"{', '.join(names[:-1])} and {names[-1]}"


def join_some_names(names: Sequence[str]) -> str:
    if len(names) <= MAX_LISTED_NAME_COUNT:
        return join_names(names)
    return join_names([*names[: MAX_LISTED_NAME_COUNT - 1], f"{len(names) - MAX_LISTED_NAME_COUNT + 1} more"])


def format_count(count: float, noun: str) -> str:
    return f"{count:,.0f} {noun}{'' if count == 1 else 's'}"
