"""Decides whether the remaining sites are enough for a search. No I/O."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from fedcausal.protocol.settings import SearchSettings, match_knowledge_name

_MAX_LISTED_NAME_COUNT = 10
# Counts are noisy, and noise must not decide whether four of five equal sites are a quorum. At the default
# noise plan and quorum, the shortfall has a standard deviation of 8 records times the root of the site count.
_NOISE_ALLOWANCE = 40
_MAX_NOISE_ALLOWANCE_FRACTION = 0.0025


@dataclass(frozen=True)
class SiteShare:
    # None if the site has never released a count. It is then assumed to have the mean of the others.
    record_count: int | None
    variable_names: frozenset[str]


def find_quorum_failure(
    submitted: Mapping[str, SiteShare], remaining: Mapping[str, SiteShare], settings: SearchSettings
) -> str | None:
    """Return why `remaining` is not a quorum of the roster as submitted, or None if it is.

    Sites that joined later, and records that a site added later, do not make up for a loss.
    """
    if not remaining:
        return "no site is available"
    kept_names = submitted.keys() & remaining.keys()
    required_site_count = count_required_sites(len(submitted), settings)
    if len(kept_names) < required_site_count:
        return (
            f"{len(kept_names)} of {len(submitted)} sites are available; the quorum is {required_site_count}"
        )

    known_counts = [share.record_count for share in submitted.values() if share.record_count is not None]
    mean_count = sum(known_counts) // len(known_counts) if known_counts else 1
    counts = {name: share.record_count or mean_count for name, share in submitted.items()}
    for name in kept_names:
        if submitted[name].record_count is None:
            counts[name] = min(mean_count, remaining[name].record_count or 0)
    kept_count = sum(min(counts[name], remaining[name].record_count or 0) for name in kept_names)
    total_count = sum(counts.values())
    allowance = min(_NOISE_ALLOWANCE * math.sqrt(len(counts)), _MAX_NOISE_ALLOWANCE_FRACTION * total_count)
    if kept_count + allowance < settings.quorum.record_fraction * total_count:
        # In a population, the share would give the count of a site that withholds its evidence.
        share = "too few" if settings.population_name else f"{kept_count / total_count:.1%}"
        return (
            f"the available sites hold {share} of the records; "
            f"the quorum is {settings.quorum.record_fraction:.1%}"
        )

    lost_names = _unite_variables(submitted).difference(*find_kept_variables(submitted, remaining).values())
    return describe_lost_variables(select_required_names(lost_names, settings))


def select_required_names(names: set[str], settings: SearchSettings) -> set[str]:
    """Return those of `names` without which a search with `settings` pauses."""
    candidates = list(names if settings.variables is None else names.intersection(settings.variables))
    return {
        candidates[index]
        for pattern in settings.quorum.required_variables or ()
        for index in match_knowledge_name(pattern, candidates)
    }


def find_kept_variables(
    submitted: Mapping[str, SiteShare], remaining: Mapping[str, SiteShare]
) -> dict[str, frozenset[str]]:
    """Return by site the variables that it offered at the submission, or else first, and still offers."""
    return {
        name: share.variable_names & (submitted[name].variable_names or share.variable_names)
        for name, share in remaining.items()
        if name in submitted
    }


def describe_lost_variables(names: Collection[str]) -> str | None:
    return f"no available site holds {format_names(sorted(names))}" if names else None


def format_names(names: Sequence[str]) -> str:
    hidden_count = len(names) - _MAX_LISTED_NAME_COUNT
    return ", ".join(names[:_MAX_LISTED_NAME_COUNT]) + (
        f" and {hidden_count} more" if hidden_count > 0 else ""
    )


def count_required_sites(site_count: int, settings: SearchSettings) -> int:
    """0.8 * 15 is slightly above 12 in floating point."""
    return math.ceil(round(settings.quorum.site_fraction * site_count, 6))


def _unite_variables(shares: Mapping[str, SiteShare]) -> set[str]:
    return {name for share in shares.values() for name in share.variable_names}
