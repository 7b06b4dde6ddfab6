"""The coordinator trusts a site with nothing but its own ledger and answers."""

import math
import socket
import ssl
import tracemalloc

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.coordinator.sites import dispatch
from fedcausal.coordinator.sites.ledgers import MERGE_SEGMENT_COUNT
from fedcausal.coordinator.state.commands.sites import MAX_UNOFFERED_COHORT_COUNT, AppendLedgerEntry
from fedcausal.coordinator.state.machine import decode_state, encode_state
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.site_records import LedgerSegment, SiteState
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.queries import COUNT_QUERY_ID, CountQuery
from fedcausal.queries.registry import get_query_price
from fedcausal.transport.connection import Connection
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.tokens import create_token, hash_token
from testbed.coordinator_cluster import HOST, wait_until
from testbed.scripted_site import create_table


def compute_count_answer(site):
    [(cohort_id, answerer)] = site.answerers.items()
    return cohort_id, answerer.compute_bodies([CountQuery()], {})


def submit_answer(site, answer):
    site.send_message("POST", messages.ANSWERS_PATH, messages.Submission((answer,)))


def get_site_status(cluster, site):
    return next(status for status in api.LIST_SITES.call(cluster.analyst) if status.name == site.name)


def test_ledger_append_is_a_compare_and_swap(cluster, create_site):
    site = create_site()
    site.send_offer()
    first, clone_entry = site.build_entry(created_at=1), site.build_entry(created_at=2)
    assert site.append_entry(first) == 204
    second = site.build_entry()
    assert site.append_entry(clone_entry) == 409
    assert site.append_entry(second) == 204
    assert site.append_entry(first) == 204, "a repeat of a committed entry succeeds"
    page = api.GET_SITE_LEDGER.call(cluster.analyst, name=site.name)
    assert page == messages.LedgerPage((first, second), 2, second.digest)


def test_merged_ledger_reads_the_same_from_every_position(cluster, create_site):
    site = create_site()
    site.send_offer()
    cohort_id, bodies = compute_count_answer(site)
    site.charge_answers(cohort_id, bodies)
    entries = list(api.GET_SITE_LEDGER.call(cluster.analyst, name=site.name).entries)
    for _ in range(MERGE_SEGMENT_COUNT + 2):
        entries.append(site.build_entry())
        site.append_entry(entries[-1])
    wait_until(lambda: len(cluster.nodes["replica-1"].store.state.sites[site.name].ledger_segments) <= 4)
    for after in range(len(entries) + 2):
        page = api.GET_SITE_LEDGER.call(cluster.analyst, api.LedgerRequest(after), name=site.name)
        assert list(page.entries) == entries[after:]
    assert site.append_entry(entries[5]) == 204
    submit_answer(site, site.sign_answer(cohort_id, CountQuery(), bodies[CountQuery()]))
    assert get_site_status(cluster, site).noisy_record_count == pytest.approx(10_000, abs=200)


def test_paid_answer_returns_only_to_its_site_and_only_with_its_salt(cluster, create_site):
    site, other_site = create_site(), create_site()
    site.send_offer()
    cohort_id, bodies = compute_count_answer(site)
    answer = site.sign_answer(cohort_id, CountQuery(), bodies[CountQuery()])
    request = messages.PaidAnswerRequest(cohort_id, COUNT_QUERY_ID, answer.salt)

    def fetch_body(caller, request):
        response = caller.send_message("POST", messages.PAID_ANSWER_PATH, request)
        return messages.decode_message(response.content, messages.PaidAnswer).body

    site.charge_answers(cohort_id, bodies)
    assert fetch_body(site, request) is None
    submit_answer(site, answer)
    assert fetch_body(site, request) == bodies[CountQuery()]
    assert fetch_body(site, replace(request, salt=b"x" * 32)) is None
    assert fetch_body(other_site, request) is None


def test_answer_needs_its_signature_and_its_charge(cluster, create_site):
    site = create_site()
    site.send_offer()
    cohort_id, bodies = compute_count_answer(site)
    answer = site.sign_answer(cohort_id, CountQuery(), bodies[CountQuery()])
    with pytest.raises(InputError, match="no matching charge"):
        submit_answer(site, answer)
    site.charge_answers(cohort_id, bodies)
    with pytest.raises(InputError, match="no matching charge"):
        submit_answer(site, site.sign_answer(cohort_id, CountQuery(), b"another body"))
    with pytest.raises(InputError, match="invalid signature"):
        submit_answer(site, replace(answer, answer=replace(answer.answer, signature=bytes(64))))
    with pytest.raises(InputError, match="was not offered"):
        submit_answer(site, site.sign_answer("unknown", CountQuery(), bodies[CountQuery()]))
    assert get_site_status(cluster, site).noisy_record_count is None
    submit_answer(site, answer)
    status = get_site_status(cluster, site)
    assert (status.ledger_entry_count, status.budgets) == (
        1,
        (api.CohortBudget(cohort_id, get_query_price(site.answerers[cohort_id].cohort, CountQuery()).rho),),
    )
    assert status.noisy_record_count is not None


def test_site_cannot_pose_as_another(create_site):
    site, other = create_site(), create_site()
    site.send_offer()
    other.send_offer()
    cohort_id, bodies = compute_count_answer(other)
    other.charge_answers(cohort_id, bodies)
    with pytest.raises(AuthorizationError, match="another site's answer"):
        submit_answer(site, other.sign_answer(cohort_id, CountQuery(), bodies[CountQuery()]))
    with pytest.raises(AuthorizationError, match="ledger of site"):
        site.append_entry(other.build_entry())
    with pytest.raises(AuthorizationError, match="enrolled key"):
        site.append_entry(other.build_entry(site=site.name))
    with pytest.raises(AuthorizationError, match="another signing key"):
        site.send_message("PUT", messages.OFFER_PATH, other.build_offer())


def test_rotation_ends_the_old_token_and_keeps_the_ledger(cluster, create_site):
    site = create_site()
    site.send_offer()
    site.append_entry(site.build_entry())
    token = create_token()
    api.ROTATE_TOKEN.call(cluster.admin, api.TokenRequest(hash_token(token)), name=site.name)
    with pytest.raises(AuthorizationError, match="unknown, replaced or revoked"):
        site.send_offer()
    site.connection.close()
    site.connection = Connection(replace(site.connection.credential, token=token))
    site.send_offer()
    assert site.append_entry(site.build_entry()) == 204
    assert get_site_status(cluster, site).ledger_entry_count == 2


@pytest.mark.parametrize(
    ("alter_cohort", "cause"),
    [
        (lambda cohort: (cohort, cohort), "repeats a cohort id"),
        (
            lambda cohort: (replace(cohort, variable_names=("absent",)),),
            "not among the variables of its export",
        ),
        (lambda cohort: (replace(cohort, variable_names=cohort.variable_names[::-1]),), "ascending"),
        (
            lambda cohort: (replace(cohort, noise_plan=replace(cohort.noise_plan, search_rho=float("nan"))),),
            "noise plan",
        ),
    ],
)
def test_invalid_offer_is_refused(create_site, alter_cohort, cause):
    site = create_site()
    offer = site.build_offer()
    with pytest.raises(InputError, match=cause):
        site.send_message("PUT", messages.OFFER_PATH, replace(offer, cohorts=alter_cohort(offer.cohorts[0])))


@pytest.mark.parametrize("field", ["fit_allowance", "fit_remaining"])
@pytest.mark.parametrize("price", [Price(math.nan, 0.1), Price(0.02, math.inf), Price(-0.02, 0.1)])
def test_offer_with_an_invalid_price_of_fits_is_refused(create_site, field, price):
    site = create_site()
    with pytest.raises(InputError, match=field):
        site.send_message("PUT", messages.OFFER_PATH, replace(site.build_offer(), **{field: price}))


def test_charge_before_the_offer_of_a_refresh_counts_for_its_cohort(cluster, create_site):
    site = create_site()
    site.send_offer()
    site.set_tables(create_table(1))
    cohort_id, bodies = compute_count_answer(site)
    site.charge_answers(cohort_id, bodies)
    site.send_offer()
    [budget] = get_site_status(cluster, site).budgets
    assert budget.spent_rho == get_query_price(site.answerers[cohort_id].cohort, CountQuery()).rho > 0


def test_state_keeps_the_charges_of_only_the_newest_unoffered_cohorts():
    site = SiteState(public_key=b"key", next_cohort_number=1)
    state = State("dictionary", {}, {"site": site}, {})
    cohort_ids = [f"cohort {index}" for index in range(MAX_UNOFFERED_COHORT_COUNT + 5)]
    charges = dict.fromkeys(cohort_ids, 0.001)
    AppendLedgerEntry("site", b"key", "", "entry", LedgerSegment("digest", 1, 1), 0.001, charges).apply(state)
    assert list(decode_state(encode_state(state)).sites["site"].unoffered_spending) == cohort_ids[5:]
    assert MAX_UNOFFERED_COHORT_COUNT >= 2 * messages.MAX_COHORT_COUNT


def test_submission_with_more_queries_than_a_batch_is_refused_before_they_are_decoded():
    family = [[0], [], [], "identity", [0] * 1024, [], [1, 1, 1], [0] * 1024]
    query = {
        "type": "family",
        "features": [{"type": "levels", "variable": "a"}],
        "packed_families": [family] * 1000,
    }
    answer = {"key": {"site": "site", "cohort_id": "cohort", "query": query}, "body": b"", "signature": b""}
    content = msgspec.msgpack.encode({"answers": [{"answer": answer, "salt": bytes(32)}] * 5})
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="queries have"):
            messages.decode_message(content, messages.Submission)
        assert tracemalloc.get_traced_memory()[1] < len(content)
    finally:
        tracemalloc.stop()


def test_query_with_one_byte_numbers_is_refused_before_it_expands():
    features = [{"type": "curve", "variable": "x", "loadings": [1] * 1024}] * 4000
    query = {"type": "family", "features": features, "packed_families": []}
    answer = {"key": {"site": "site", "cohort_id": "cohort", "query": query}, "body": b"", "signature": b""}
    content = msgspec.msgpack.encode({"answers": [{"answer": answer, "salt": bytes(32)}]})
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="64-bit numbers"):
            messages.decode_message(content, messages.Submission)
        assert tracemalloc.get_traced_memory()[1] < 2 * len(content)
    finally:
        tracemalloc.stop()


def test_leader_of_many_sites_asks_for_longer_polls(cluster, create_site, monkeypatch):
    def get_poll_duration():
        content = site.send_message("POST", messages.WORK_PATH, messages.WorkPoll((), 0)).content
        return messages.decode_message(content, messages.WorkUpdate).poll_duration

    site = create_site()
    site.send_offer()
    assert get_poll_duration() == messages.POLL_DURATION
    monkeypatch.setattr(dispatch, "_IDLE_POLLS_PER_SECOND", 0.1)
    wait_until(lambda: get_poll_duration() == messages.MAX_POLL_DURATION)


def test_revoked_sites_do_not_lengthen_the_polls(cluster, create_site, monkeypatch):
    site, service = create_site(), cluster.nodes["replica-1"].get_leader().site_service
    state = cluster.nodes["replica-1"].services.store.state
    site_count = sum(not state.is_revoked(name) for name in state.sites)
    monkeypatch.setattr(dispatch, "_IDLE_POLLS_PER_SECOND", site_count - 0.5)
    wait_until(lambda: service.get_poll_duration() > messages.POLL_DURATION)
    api.REVOKE_IDENTITY.call(cluster.admin, name=site.name)
    wait_until(lambda: service.get_poll_duration() == messages.POLL_DURATION)


def test_site_whose_charge_arrives_while_its_polls_time_out_is_connected(cluster, create_site):
    site = create_site()
    site.send_offer()
    site.charge_answers(*compute_count_answer(site))
    service = cluster.nodes[cluster.find_leader_id()].get_leader().site_service
    assert service.queues[site.name].is_connected(service.clock.get_time())


def test_corrupt_messages_never_cause_a_server_error(cluster, create_site):
    site = create_site()
    site.send_offer()
    cohort_id, bodies = compute_count_answer(site)
    valid_messages = [
        ("PUT", messages.OFFER_PATH, site.build_offer()),
        ("POST", messages.LEDGER_PATH, site.build_entry()),
        (
            "POST",
            messages.ANSWERS_PATH,
            messages.Submission((site.sign_answer(cohort_id, CountQuery(), bodies[CountQuery()]),)),
        ),
    ]
    credential = site.connection.credential

    @settings(
        max_examples=300,
        deadline=None,
        derandomize=True,
        database=None,
        suppress_health_check=list(HealthCheck),
    )
    @given(st.sampled_from(valid_messages), st.integers(0, 500), st.integers(0, 4), st.binary(max_size=4))
    def send_corrupt_message(valid_message, position, removed_count, inserted):
        method, path, message = valid_message
        content = messages.encode_message(message)
        position %= len(content)
        content = content[:position] + inserted + content[position + removed_count :]
        headers = {"Authorization": f"Bearer {credential.token}"}
        assert (
            cluster.http.request(
                method, credential.urls[0] + path, content=content, headers=headers
            ).status_code
            < 500
        )

    send_corrupt_message()


def send_raw_request(cluster, content):
    """Return the start of the response, without sending any more of the request."""
    context = create_client_context(cluster.admin.credential.authority_pem)
    with context.wrap_socket(
        socket.create_connection((HOST, cluster.addresses[0].api_port), timeout=20)
    ) as connection:
        connection.sendall(content)
        return connection.recv(1000)


def test_oversized_body_is_refused_before_it_is_read(cluster, create_site):
    token = create_site().connection.credential.token
    head = f"POST {messages.WORK_PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n".encode()
    assert b" 413 " in send_raw_request(cluster, head + b"Content-Length: 10000000000\r\n\r\n")
    size = messages.MAX_POLL_BYTES + 1
    assert b" 413 " in send_raw_request(
        cluster, head + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n" % size + bytes(size)
    )
    assert b" 401 " in send_raw_request(
        cluster, head.replace(b"Bearer ", b"Bearer x") + b"Content-Length: 100\r\n\r\n"
    )
    # One byte past the limit. With more, the server may close the connection while this is still sending.
    assert b" 400 " in send_raw_request(cluster, (head + b"Padding: ").ljust(16 * 1024 + 1, b"a"))
    assert api.GET_HEALTH.call(cluster.analyst).has_quorum


def test_endless_trailer_ends_the_connection(cluster, create_site):
    token = create_site().connection.credential.token
    head = f"POST {messages.WORK_PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n"
    content = f"{head}Transfer-Encoding: chunked\r\n\r\n0\r\nPadding: ".encode()
    with pytest.raises((ConnectionError, ssl.SSLError)):
        send_raw_request(cluster, content + b"a" * (64 << 20))
