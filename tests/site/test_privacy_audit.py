"""What repeated, overlapping or hostile requests can gain from a site."""

import json
import logging
import math
import random
import shutil
import struct

import numpy as np
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.ingest.frozen.cohort import FrozenTable
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import Curve, Family, Levels, build_family_query
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.queries import executor
from fedcausal.runtime.json_logging import JsonFormatter
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    FIT_PRICE,
    FIT_QUERIES,
    PLAN_QUERIES,
    SCREENING_QUERIES,
    SEARCH_QUERIES,
    SECRET,
    build_event_query,
    generate_columns,
)

CANARY = np.float32(7654.321)


def test_repeated_reordered_and_regrouped_requests_gain_nothing(network, coordinator):
    """Overlapping rosters and searches reach a site as the same queries in other batches."""
    site = network.create_site().start()
    queries, generator = [*SEARCH_QUERIES, *FIT_QUERIES[:12]], random.Random(0)
    for round_index in range(6):
        batch = generator.choices(queries, k=20)
        coordinator.request_answers(batch)
        if round_index % 2:
            site.stop()
            shutil.rmtree(site.directory.state_directory)
            site.start()
    coordinator.request_answers(queries)
    assert len(coordinator.charges) == len(queries)
    assert [len(bodies) for bodies in coordinator.released_bodies.values()] == [1] * len(queries)


def test_equivalent_spellings_of_a_query_are_charged_as_other_queries(network, coordinator):
    """Each spelling is another draw of the noise on the same sums, so none may be free."""
    network.create_site().start()

    def list_spellings(round_name, price=None):
        terms = ((Levels("diabetes"),), (Curve("age"),))
        families = [
            Family(Levels("event"), terms),
            Family(Levels("event"), terms[::-1]),
            Family(Levels("event"), terms, coefficients=(0.0, 0.0, 0.0)),
            Family(Levels("event", (0.0, 2.0)), terms),
        ]
        return [build_family_query([family], round_name, price) for family in families]

    outcomes = [coordinator.request_answers([query]) for query in list_spellings("families")]
    assert list(map(get_refusal_reason, outcomes)) == [None, *["invalid_query"] * 3]
    bodies = coordinator.request_answers(list_spellings("fit", FIT_PRICE))
    assert len(set(bodies.values())) == [charge.purpose for charge in coordinator.charges].count("fit") == 4


@pytest.mark.parametrize(
    ("round_name", "price"),
    [
        ("families", Price(0.5, 1.0)),
        ("fit", None),
        *(("fit", Price(value, 0.001)) for value in (0.0, -0.001, math.nan, math.inf)),
        *(("fit", Price(0.001, value)) for value in (0.0, -0.001, math.nan, 2.0)),
    ],
)
def test_query_cannot_choose_a_price_that_is_not_charged(network, coordinator, round_name, price):
    network.create_site().start()
    query = build_event_query(round_name, 0, price)
    assert get_refusal_reason(coordinator.request_answers([CountQuery(), query])) == "invalid_query"
    assert not coordinator.charges


def test_fit_cannot_have_the_size_of_a_round(network, coordinator):
    """A cohort can answer a thousand fits, and stores each answer."""
    network.create_site().start()
    family = Family(Levels("event"), tuple((Curve("age", (1.0, index)),) for index in range(64)))
    refusal = coordinator.request_answers([build_family_query([family] * 50, "fit", FIT_PRICE)])
    assert refusal.reason == "invalid_query" and "sums" in refusal.detail


def test_unapproved_variable_is_never_read(network, coordinator, monkeypatch):
    approved_names, read_names = tuple(name for name in DICTIONARY.names if name != "bmi"), set()
    network.create_site(variable_names=approved_names).start()
    assert coordinator.wait_for_offer().cohorts[0].variable_names == approved_names
    read_block = FrozenTable.read_packed_block

    def record_names(table, block_index, variable_names):
        read_names.update(variable_names)
        return read_block(table, block_index, variable_names)

    monkeypatch.setattr(FrozenTable, "read_packed_block", record_names)
    queries = [
        build_event_query("families", regressor="bmi"),
        build_event_query("follow_up", regressor="crp"),
    ]
    bodies = coordinator.request_answers([*SCREENING_QUERIES, *queries])
    assert len(decode_arrays(bodies[MarginalQuery()])["observed_counts"]) == len(approved_names)
    assert "crp" in read_names and "bmi" not in read_names


@pytest.mark.parametrize(
    "queries",
    [
        [{"type": "rows"}],
        [{"type": "count", "rho": 1000}],
        [{"type": "row_level", "x": "age", "y": "bmi"}],
        [{"type": "family", "features": 3}],
        [
            {
                "type": "family",
                "features": [{"type": "curve", "variable": "a" * 1_000_000}],
                "packed_families": [],
            }
        ],
        [{"type": "count"}] * (messages.MAX_BATCH_QUERY_COUNT + 1),
    ],
    ids=["unknown_type", "own_rho", "earlier_type", "wrong_field_type", "long_name", "oversized_batch"],
)
def test_hostile_batch_is_refused_and_the_site_keeps_serving(network, coordinator, queries):
    network.create_site().start()
    assert get_refusal_reason(coordinator.request_answers(queries)) == "invalid_query"
    assert len(coordinator.request_answers([CountQuery()])) == 1


def test_malformed_update_does_not_stop_the_site(network, coordinator):
    network.create_site().start()
    coordinator.raw_update = b"\x81\xa7batches" + b"\x91" * 100_000
    coordinator.wait_until(lambda: coordinator.raw_update is None)
    assert len(coordinator.request_answers([CountQuery()])) == 1


def test_no_raw_value_is_in_any_message_or_log(network, coordinator, caplog, monkeypatch):
    columns = generate_columns(row_count=23_456)
    columns["age"][17] = CANARY
    caplog.set_level(logging.DEBUG, "fedcausal")
    site = network.create_site(MemoryTable(columns)).start()
    coordinator.request_answers([*SEARCH_QUERIES, *FIT_QUERIES[:5]])

    def fail_with_a_value(table, *arguments, **options):
        raise ValueError(f"cannot convert {table.read_block(0, ['age'])[0][17]} of {table.row_count} rows")

    monkeypatch.setattr(executor, "compute_answers", fail_with_a_value)
    assert get_refusal_reason(coordinator.request_answers(FIT_QUERIES[5:6])) == "site_error"
    site.stop()
    log = "\n".join(map(JsonFormatter().format, caplog.records))
    assert "computation_failed" in [json.loads(line)["event"] for line in log.splitlines()]
    sent = b"".join(target.encode() + content for _, target, content in coordinator.requests) + log.encode()
    content_digest = site.directory.read_newest_snapshot().cohorts[0].content_digest
    forbidden = [b"7654.3", b"23456 ", struct.pack("<q", 23_456), SECRET, SECRET.hex().encode()]
    forbidden += [content_digest.encode(), bytes.fromhex(content_digest)]
    for value in (CANARY, columns["age"].min(), *columns["bmi"][:20]):
        forbidden += [struct.pack(layout, value) for layout in ("<f", "<d", ">d")]
    assert [pattern for pattern in forbidden if pattern in sent] == []


def test_ledger_entry_does_not_reveal_an_answer_before_its_release(network, coordinator):
    """A count has few possible values, so an unsalted digest of it could be inverted by enumeration."""
    network.create_site().start()
    body = coordinator.request_answers([CountQuery()])[CountQuery()]
    keys, charge = SiteKeys(SECRET), coordinator.charges[0]
    salt = keys.derive_salt(charge.cohort_id, charge.query_id)
    assert messages.compute_answer_commitment(salt, body) == charge.commitment
    assert salt not in coordinator.entries[-1].content
    assert salt not in (keys.derive_noise_key(charge.cohort_id, charge.query_id), keys.signing_key)
    assert salt != SiteKeys(bytes(32)).derive_salt(charge.cohort_id, charge.query_id)


def test_mutated_messages_decode_or_raise_input_error(network, coordinator):
    network.create_site().start()
    coordinator.request_answers([CountQuery(), PLAN_QUERIES[0]])
    batch = messages.WorkBatch("batch", "cohort", (MomentQuery(), FIT_QUERIES[0]))
    submission = next(
        content for _, target, content in coordinator.requests if target == messages.ANSWERS_PATH
    )
    samples = [
        coordinator.offer,
        messages.Study(DICTIONARY),
        messages.WorkUpdate((batch,), ("dropped",)),
        messages.LedgerPage(tuple(coordinator.entries), 1, "digest"),
        messages.verify_ledger_entry(coordinator.entries[-1]),
        messages.decode_message(submission, messages.Submission),
    ]
    generator, rejected_count = random.Random(0), 0
    for sample in samples * 2000:
        content = bytearray(messages.encode_message(sample))
        for _ in range(generator.choice([1, 2, 8])):
            start = generator.randrange(len(content))
            content[start : start + generator.choice([0, 1, 1, 5])] = generator.randbytes(
                generator.choice([1, 3])
            )
        try:
            assert isinstance(messages.decode_message(bytes(content), type(sample)), type(sample))
        except InputError:
            rejected_count += 1
    assert rejected_count > 6000
