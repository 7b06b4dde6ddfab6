"""The Poisson family of an event or a count with a follow-up time."""

from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.family_queries import Family, Levels, Spline, Term


def build_rate_family(follow_up: FollowUp, terms: tuple[Term, ...], max_count: float | None = None) -> Family:
    """Return the family whose coefficients are log rate ratios. A count is clipped at `max_count`.

    For an event they are log hazard ratios, if the baseline hazard is constant up to the horizon.
    """
    name, limits = follow_up.name, (0.0, follow_up.horizon)
    response = Spline(name, (0.0, max_count), (0.0, max_count)) if max_count else Levels(name)
    return Family(response, terms, "log", exposure=Spline(follow_up.time, limits, limits))
