"""A site draws the sample of a large cohort once, before a query needs it."""

import pytest
from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol import family_queries, plans
from fedcausal.queries.family import sample
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from testbed.coordinator_cluster import wait_until
from tests.support.site_harness import (
    DICTIONARY,
    PLAN_QUERIES,
    SCREENING_QUERIES,
    SECRET,
    generate_columns,
    generate_table,
)

SAMPLE_SIZE = 8000


@pytest.mark.parametrize(("requested_size", "expected_draw_count"), [(SAMPLE_SIZE, 1), (9000, 2)])
def test_both_rounds_use_one_sample_and_give_the_bytes_of_a_fresh_one(
    network, coordinator, monkeypatch, requested_size, expected_draw_count
):
    monkeypatch.setattr(family_queries, "MIN_SAMPLE_SIZE", 1)
    monkeypatch.setattr(plans, "_MIN_SAMPLED_RECORD_COUNT", SAMPLE_SIZE)
    monkeypatch.setattr(plans, "_MIN_SAMPLED_VALUE_COUNT", 0)
    draws, draw_rows = [], sample._draw_rows
    monkeypatch.setattr(sample, "_draw_rows", lambda *arguments: draws.append(1) or draw_rows(*arguments))
    network.create_site().start()
    offer = coordinator.wait_for_offer()
    wait_until(lambda: draws)
    assert offer.can_sample and not coordinator.charges

    coordinator.request_answers(SCREENING_QUERIES)
    queries = [replace(query, max_record_count=requested_size) for query in PLAN_QUERIES]
    bodies = [coordinator.request_answers([query])[query] for query in queries]

    assert len(draws) == expected_draw_count
    reversed_table = MemoryTable({name: column[::-1].copy() for name, column in generate_columns().items()})
    for query, body in zip(queries, bodies, strict=True):
        factory = create_keyed_factory(SiteKeys(SECRET))
        answerer = CohortAnswerer(reversed_table, DICTIONARY, offer.cohorts[0], factory)
        assert answerer.compute_bodies([query], {})[query] == body


def test_cohort_in_another_order_or_in_other_blocks_has_another_layout(tmp_path):
    columns = generate_columns()
    reversed_columns = {name: column[::-1].copy() for name, column in columns.items()}
    tables = [generate_table(), generate_table(), MemoryTable(reversed_columns), MemoryTable(columns, 5000)]
    assert len({freeze_cohort(table, tmp_path / str(index)) for index, table in enumerate(tables)}) == 1
    digests = [open_cohort(tmp_path / str(index)).layout_digest for index in range(len(tables))]
    assert digests[0] == digests[1] and len(set(digests)) == 3
