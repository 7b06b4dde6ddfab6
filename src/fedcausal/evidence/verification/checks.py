"""The outcome of one step of verification."""

from collections.abc import Sequence
from typing import Literal

import msgspec

MAX_LISTED_PROBLEM_COUNT = 20


class Check(msgspec.Struct, frozen=True):
    name: str
    # "partial" and "skipped" mean that nothing wrong was found, but not everything could be checked.
    outcome: Literal["passed", "failed", "partial", "skipped"]
    summary: str
    problems: tuple[str, ...] = ()


def build_check(
    name: str, summary: str, problems: Sequence[str], is_partial: bool = False, problem_count: int = 0
) -> Check:
    """`summary` describes a pass. Give `problem_count` if `problems` lists only the first ones."""
    if not problems:
        return Check(name, "partial" if is_partial else "passed", summary)
    listed = tuple(problems[:MAX_LISTED_PROBLEM_COUNT])
    count = max(problem_count, len(problems))
    suffix = f", the first {len(listed)} listed" if count > len(listed) else ""
    return Check(name, "failed", f"{count:,} problem{'s' * (count != 1)}{suffix}", listed)
