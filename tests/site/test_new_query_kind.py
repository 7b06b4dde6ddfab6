"""A kind that implements only the abstract members gets every limit of a site, with no code of its own."""

import msgspec
import numpy as np
import pytest

from fedcausal.protocol.epochs import SUMMARY_ROUNDS, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import SUMMARY_QUERIES, CountQuery, MarginalQuery, Query, compute_query_id
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries.executor import QueryKindError
from fedcausal.queries.kind import QueryKind
from fedcausal.queries.registry import QUERY_KINDS, get_query_kind, get_query_purpose
from fedcausal.site.publication.authorization import RefusalError
from tests.support.local_releaser import start_site_with_kind
from tests.support.site_harness import generate_table


class EventQuery(msgspec.Struct, frozen=True, tag="event_count"):
    # Each value is another query, with fresh noise on the same count.
    draw: int = 0


class EventKind(QueryKind[EventQuery]):
    query_type = EventQuery
    sensitivity_argument = "A record adds 0 or 1."

    def __init__(self, purpose="families"):
        self.purpose = purpose

    def validate_query(self, cohort, dictionary, query):
        if query.draw < 0:
            raise InputError(f"draw is {query.draw}")

    def get_purpose(self, query):
        return self.purpose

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


def release_until_refusal(release_answers):
    for draw in range(100):
        try:
            release_answers([EventQuery(draw)])
        except RefusalError as refusal:
            return draw, refusal
    raise AssertionError("the site never refused")


def test_registry_has_every_query_type_after_its_prerequisites():
    types = list(QUERY_KINDS)
    # A row-level query occurs only in stored data.
    assert set(types) == set(Query.__args__) - {RowLevelQuery}
    for index, kind in enumerate(QUERY_KINDS.values()):
        assert {type(query) for query in kind.prerequisites} <= set(types[:index])
    with pytest.raises(InputError, match="EventQuery"):
        get_query_kind(EventQuery())


def test_kinds_and_rounds_agree_on_the_summaries():
    assert tuple(map(get_query_purpose, SUMMARY_QUERIES.values())) == SUMMARY_ROUNDS


def test_new_kind_uses_up_its_round(network, monkeypatch):
    _, release_answers = start_site_with_kind(network, monkeypatch, EventKind())
    count, refusal = release_until_refusal(release_answers)
    assert (count, refusal.reason) == (1, "invalid_query")
    assert release_answers([EventQuery(0)])


@pytest.mark.parametrize(
    ("price", "limit_name"), [(Price(0.0049, 0.001), "the rho"), (Price(0.0001, 0.024), "the floor share")]
)
def test_new_kind_of_fit_stops_at_the_allowance(network, monkeypatch, price, limit_name):
    kind = EventKind("fit")
    kind.get_price = lambda *arguments: price
    _, release_answers = start_site_with_kind(network, monkeypatch, kind)
    with pytest.raises(RefusalError):
        release_answers(map(EventQuery, range(5)))
    assert not network.coordinator.charges
    count, refusal = release_until_refusal(release_answers)
    assert (count, refusal.reason) == (4, "over_budget") and limit_name in refusal.detail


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
