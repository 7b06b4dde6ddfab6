"""A kind that implements only the abstract members gets every limit of a site, with no code of its own."""

import msgspec
import numpy as np
import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import SUMMARY_QUERIES, CountQuery, MarginalQuery, Query, compute_query_id
from fedcausal.queries.executor import QueryKindError
from fedcausal.queries.kind import QueryKind
from fedcausal.queries.registry import QUERY_KINDS, get_query_kind
from fedcausal.site.publication.offer import RefusalError
from tests.support.local_releaser import start_site_with_kind
from tests.support.site_harness import generate_table


class EventQuery(msgspec.Struct, frozen=True, tag="event_count"):
    # Each value is another query, with fresh noise on the same count.
    draw: int = 0


class EventKind(QueryKind[EventQuery]):
    query_type = EventQuery
    sensitivity_argument = "A record adds 0 or 1."

    def __init__(self, rho=0.001):
        self.rho = rho

    def validate_query(self, cohort, dictionary, query):
        if query.draw < 0:
            raise InputError(f"draw is {query.draw}")

    def compute_rho(self, cohort, dictionary, query):
        return self.rho

    def compute_answers(self, computation, queries):
        exact = np.array([computation.table.read_block(0, ["event"])[0].sum()], np.int64)
        return [{"count": self.release_count(computation, query, exact)} for query in queries]

    def release_count(self, computation, query, exact):
        noisy, deviation = add_noise(computation, query, exact)
        return noisy * computation.get_mechanism(query).apply_count_gate(exact, noisy, deviation)

    def check_answer(self, cohort, dictionary, query, arrays):
        raise NotImplementedError


def add_noise(computation, query, exact, label="events"):
    return computation.get_mechanism(query).add_noise(label, exact, l2_sensitivity=1, rho_share=1.0)


def release_until_refusal(release_answers, search_kind):
    for draw in range(100):
        try:
            release_answers([EventQuery(draw)], search_kind)
        except RefusalError as refusal:
            return draw, refusal
    raise AssertionError("the site never refused")


def test_registry_has_every_query_type_after_its_prerequisites():
    types = list(QUERY_KINDS)
    assert set(types) == set(Query.__args__)
    for index, kind in enumerate(QUERY_KINDS.values()):
        assert {type(query) for query in kind.prerequisites} <= set(types[:index])
    with pytest.raises(InputError, match="EventQuery"):
        get_query_kind(EventQuery())


def test_kinds_and_ledgers_agree_on_the_summaries():
    kinds = [*QUERY_KINDS.values(), EventKind()]
    summaries = [kind.query_type() for kind in kinds if kind.quota_class == "summary"]
    assert summaries == list(SUMMARY_QUERIES.values())


@pytest.mark.parametrize(("search_kind", "expected_count"), [("official", 6), ("exploratory", 2)])
def test_new_kind_stops_at_the_quota(network, monkeypatch, search_kind, expected_count):
    """The quotas are 0.125 and 0.05, and the lifetime budget would allow 49 answers."""
    kind = EventKind(rho=0.02)
    kind.compute_count_precision = lambda *arguments: 0.0
    # This leaves the quota as the only limit.
    monkeypatch.setattr("fedcausal.privacy.query_history.QueryHistory.group_charges", lambda *arguments: [])
    site, release_answers = start_site_with_kind(network, monkeypatch, kind)
    count, refusal = release_until_refusal(release_answers, search_kind)
    assert (count, refusal.reason) == (expected_count, "quota_exhausted")
    assert f"{search_kind} quota" in refusal.detail
    assert site.get_spending().exploratory_rho == pytest.approx(0.02 * count * (search_kind == "exploratory"))


@pytest.mark.parametrize(("search_kind", "expected_count"), [("official", 5), ("exploratory", 2)])
def test_new_kind_stops_at_the_noise_floor(network, monkeypatch, search_kind, expected_count):
    """One answer has a deviation of 23.6, so the mean of six would have 9.6."""
    _, release_answers = start_site_with_kind(network, monkeypatch, EventKind(rho=0.0009))
    with pytest.raises(RefusalError):
        release_answers(map(EventQuery, range(expected_count + 1)), search_kind)
    assert not network.coordinator.charges
    count, refusal = release_until_refusal(release_answers, search_kind)
    assert count == expected_count and "min_record_count=10" in refusal.detail
    assert release_answers([EventQuery(0)], search_kind)


def test_new_kind_releases_nothing_of_a_cohort_that_fails_the_count_gate(network, monkeypatch):
    kind = EventKind()
    kind.prerequisites = ()
    _, release_answers = start_site_with_kind(network, monkeypatch, kind, generate_table(row_count=9))
    with pytest.raises(RefusalError) as caught:
        release_answers([EventQuery()])
    assert caught.value.reason == "too_few_records"
    assert [charge.query_id for charge in network.coordinator.charges] == [compute_query_id(CountQuery())]


def test_new_kind_is_validated_before_any_charge(network, monkeypatch):
    _, release_answers = start_site_with_kind(network, monkeypatch, EventKind())
    with pytest.raises(RefusalError) as caught:
        release_answers([EventQuery(-1)])
    assert (caught.value.reason, caught.value.detail) == ("invalid_query", "draw is -1")
    assert not network.coordinator.charges


def omit_noise(computation, query, exact):
    return exact


def omit_gate(computation, query, exact):
    return add_noise(computation, query, exact)[0]


def spend_twice(computation, query, exact):
    return (
        add_noise(computation, query, exact, "first")[0] + add_noise(computation, query, exact, "second")[0]
    )


def read_undeclared_answer(computation, query, exact):
    return computation.get_answer(MarginalQuery())["level_counts"]


@pytest.mark.parametrize(
    ("release_count", "error_type", "message"),
    [
        (omit_noise, QueryKindError, "count gate"),
        (omit_gate, QueryKindError, "count gate"),
        (spend_twice, ValueError, "exceeds the rest"),
        (read_undeclared_answer, QueryKindError, "prerequisites"),
    ],
)
def test_faulty_kind_releases_nothing(network, monkeypatch, release_count, error_type, message):
    kind = EventKind()
    kind.release_count = release_count
    _, release_answers = start_site_with_kind(network, monkeypatch, kind)
    with pytest.raises(error_type, match=message):
        release_answers([MarginalQuery(), EventQuery()])
    assert not network.coordinator.charges
