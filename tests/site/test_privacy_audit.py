"""What repeated, overlapping or hostile requests can gain from a site."""

import json
import logging
import random
import shutil
import struct

import numpy as np
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries import executor
from fedcausal.runtime.json_logging import JsonFormatter
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    ROW_LEVEL_QUERIES,
    SCREENING_QUERIES,
    SECRET,
    generate_columns,
)

CANARY = np.float32(7654.321)


def test_repeated_reordered_and_regrouped_requests_gain_nothing(network, coordinator):
    """Overlapping rosters and searches reach a site as the same queries in other batches."""
    site = network.create_site().start()
    queries, generator = [*SCREENING_QUERIES, *ROW_LEVEL_QUERIES[::12]], random.Random(0)
    for round_index in range(6):
        batch = generator.choices(queries, k=20)
        coordinator.request_answers(batch, kind=generator.choice(["official", "exploratory"]))
        if round_index % 2:
            site.stop()
            shutil.rmtree(site.directory.state_directory)
            site.start()
    coordinator.request_answers(queries)
    assert len(coordinator.charges) == len(queries)
    assert [len(bodies) for bodies in coordinator.released_bodies.values()] == [1] * len(queries)


def test_subtracting_nested_tables_adds_noise():
    """If the tables shared noise, or had none, a margin of the larger would reveal the smaller's cells."""
    table = MemoryTable(generate_columns())
    outer, inner = RowLevelQuery("diabetes", "event", ("female",)), RowLevelQuery("diabetes", "event")
    standardized_differences = []
    for seed in range(60):
        keys = SiteKeys(bytes([seed]) * 32)
        cohort = keys.describe_cohort("digest", DICTIONARY, DICTIONARY.names, NoisePlan())
        bodies = CohortAnswerer(table, DICTIONARY, cohort, create_keyed_factory(keys)).compute_bodies(
            [outer, inner], {}
        )
        outer_answer, inner_answer = decode_arrays(bodies[outer]), decode_arrays(bodies[inner])
        deviation = np.hypot(outer_answer["noise_deviation"] * np.sqrt(2), inner_answer["noise_deviation"])
        assert inner_answer["noise_deviation"] >= 10
        standardized_differences.append(
            (outer_answer["counts"].sum(axis=2) - inner_answer["counts"]) / deviation
        )
    assert np.std(standardized_differences) == pytest.approx(1, abs=0.15)


def test_equivalent_spellings_of_a_query_are_refused(network, coordinator):
    """Each spelling would be another draw of the noise on the same sums."""
    network.create_site().start()
    for query in (
        RowLevelQuery("event", "age"),
        RowLevelQuery("age", "event", ("crp", "bmi")),
        RowLevelQuery("age", "event", ("bmi", "bmi")),
        RowLevelQuery("age", "event", ("age",)),
        RowLevelQuery("Age", "event"),
        RowLevelQuery("diabetes", "female", ("event",)),
        RowLevelQuery("event", "female", ("diabetes",)),
    ):
        assert get_refusal_reason(coordinator.request_answers([CountQuery(), query])) == "invalid_query"
    assert not coordinator.entries


def test_unapproved_variable_is_never_read(network, coordinator):
    approved_names = tuple(name for name in DICTIONARY.names if name != "bmi")
    network.create_site(variable_names=approved_names).start()
    assert coordinator.wait_for_offer().cohorts[0].variable_names == approved_names
    assert get_refusal_reason(coordinator.request_answers([RowLevelQuery("age", "bmi")])) == "invalid_query"
    bodies = coordinator.request_answers([*SCREENING_QUERIES, RowLevelQuery("age", "crp")])
    assert len(decode_arrays(bodies[MarginalQuery()])["observed_counts"]) == len(approved_names)


@pytest.mark.parametrize(
    "queries",
    [
        [{"type": "rows"}],
        [{"type": "count", "rho": 1000}],
        [{"type": "row_level", "x": "age", "y": 3}],
        [{"type": "row_level", "x": "a" * 1_000_000, "y": "b"}],
        [{"type": "count"}] * (messages.MAX_BATCH_QUERY_COUNT + 1),
    ],
    ids=["unknown_type", "own_rho", "wrong_field_type", "long_name", "oversized_batch"],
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
    coordinator.request_answers([*SCREENING_QUERIES, *ROW_LEVEL_QUERIES[:30]])

    def fail_with_a_value(table, *arguments, **options):
        raise ValueError(f"cannot convert {table.read_block(0, ['age'])[0][17]} of {table.row_count} rows")

    monkeypatch.setattr(executor, "compute_answers", fail_with_a_value)
    assert get_refusal_reason(coordinator.request_answers(ROW_LEVEL_QUERIES[30:31])) == "site_error"
    site.stop()
    log = "\n".join(map(JsonFormatter().format, caplog.records))
    assert "computation_failed" in [json.loads(line)["event"] for line in log.splitlines()]
    sent = b"".join(target.encode() + content for _, target, content in coordinator.requests) + log.encode()
    content_digest = site.directory.read_snapshot().cohorts[0].content_digest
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
    assert salt not in coordinator.entries[0].content
    assert salt not in (keys.derive_noise_key(charge.cohort_id, charge.query_id), keys.signing_key)
    assert salt != SiteKeys(bytes(32)).derive_salt(charge.cohort_id, charge.query_id)


def test_mutated_messages_decode_or_raise_input_error(network, coordinator):
    network.create_site().start()
    coordinator.request_answers([CountQuery(), ROW_LEVEL_QUERIES[40]])
    batch = messages.WorkBatch("batch", "official", "cohort", (MomentQuery(), ROW_LEVEL_QUERIES[40]))
    submission = next(
        content for _, target, content in coordinator.requests if target == messages.ANSWERS_PATH
    )
    samples = [
        coordinator.offer,
        messages.Study(DICTIONARY),
        messages.WorkUpdate((batch,), ("dropped",)),
        messages.LedgerPage(tuple(coordinator.entries), 1, "digest"),
        messages.verify_ledger_entry(coordinator.entries[0]),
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
