"""The sample from which a large cohort answers the rounds of the plan."""

import hashlib
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.planning import derive_plan_round
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol import family_queries, plans
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import (
    MIN_SAMPLE_SIZE,
    Curve,
    Family,
    Levels,
    build_family_query,
    validate_family_query,
)
from fedcausal.protocol.queries import compute_query_id
from fedcausal.queries.family.answer import decode_family_answer
from fedcausal.queries.family.sample import sample_records
from fedcausal.simulation.reference import PooledSites, run_reference
from tests.queries.family.cohorts import (
    DICTIONARY,
    create_binary_dictionary,
    create_table,
    generate_columns,
    get_default_site,
    record_stages,
)

FAMILY = Family(Levels("event"), ((Curve("age"),), (Levels("drug"),)), "logit")
# With these alone, most records have thousands of equals.
DISCRETE_NAMES = ("drug", "event", "male", "region")


def draw_sample(columns, max_count=1000, noisy_count=4000, block_row_count=700, thread_count=1):
    table = MemoryTable(columns, block_row_count)
    return sample_records(table, table.variable_names, max_count, noisy_count, thread_count, {})


def count_records(table):
    blocks = (table.read_block(index, table.variable_names) for index in range(table.block_count))
    return Counter(row.tobytes() for columns in blocks for row in np.column_stack(columns).astype(np.float32))


def create_columns(names=None, row_count=4000):
    columns = create_table(generate_columns(row_count)).columns
    return {name: columns[name] for name in names or columns}


@pytest.mark.parametrize("names", [None, DISCRETE_NAMES, ("event",)])
def test_samples_of_neighbouring_cohorts_differ_at_most_in_that_record(names):
    columns, differences = create_columns(names), Counter()
    sample = count_records(draw_sample(columns))
    for row in range(0, 4000, 50):
        smaller = count_records(draw_sample({name: np.delete(item, row) for name, item in columns.items()}))
        record = count_records(MemoryTable({name: item[row : row + 1] for name, item in columns.items()}))
        assert smaller in (sample, sample - record)
        differences[smaller != sample] += 1
    assert len(differences) == 2 or names


@pytest.mark.parametrize("names", [None, DISCRETE_NAMES])
def test_sample_does_not_depend_on_blocks_threads_or_the_order_of_records(names):
    columns, order = create_columns(names), np.random.default_rng(0).permutation(4000)
    shuffled = {name: column[order] for name, column in columns.items()}
    actual = draw_sample(shuffled, block_row_count=1500, thread_count=3)
    assert count_records(actual) == count_records(draw_sample(columns))


def test_equal_records_are_sampled_independently():
    columns = create_columns(DISCRETE_NAMES, 60_000)
    totals, sampled = count_records(MemoryTable(columns)), count_records(draw_sample(columns))
    scores = [(sampled[key] - count / 4) / np.sqrt(count * 3 / 16) for key, count in totals.items()]
    assert max(totals.values()) > 10_000 and np.abs(scores).max() < 4 and 0.6 < np.std(scores) < 1.4


@pytest.mark.parametrize("name", DICTIONARY.names)
def test_every_column_distinguishes_records(name):
    """Two records that counted as equal would be sampled by their order."""
    columns = {key: np.repeat(column, 2) for key, column in create_columns(row_count=300).items()}
    columns[name] = np.tile(np.array([0, 1], columns[name].dtype), 300)
    reversed_columns = {key: column[::-1].copy() for key, column in columns.items()}
    assert count_records(draw_sample(columns)) == count_records(draw_sample(reversed_columns))


def test_sample_keeps_its_records_in_every_release():
    """Another sample would change released bytes, which needs a new ANSWER_CODE_VERSION."""
    values = np.arange(3000)
    columns = {"a": (values % 7).astype(np.uint8), "b": (values % 400 / 4).astype(np.float32)}
    records = sorted(count_records(draw_sample(columns)).items())
    assert hashlib.sha256(repr(records).encode()).hexdigest()[:16] == "cfe3f62461da1dd0"


def test_one_record_changes_no_stage_by_more_than_its_sensitivity():
    site, changed_count = get_default_site(), 0
    design, columns = site.build_design([FAMILY]), create_columns()
    stages = record_stages(draw_sample(columns), design)
    for row in np.flatnonzero(columns["event"])[:40]:
        others = record_stages(
            draw_sample({name: np.delete(item, row) for name, item in columns.items()}), design
        )
        for label, (sums, sensitivity) in stages.items():
            assert others[label][1] == sensitivity >= np.linalg.norm(sums - others[label][0])
        changed_count += not np.array_equal(stages["sums"][0], others["sums"][0])
    assert 0 < changed_count < 40


def answer_query(sites, query, site_name="site"):
    return decode_family_answer(query, sites.get_answers([AnswerKey(site_name, "", query)])[0])


def test_sample_keeps_the_noise_and_is_gated_by_its_own_count(monkeypatch):
    monkeypatch.setattr(family_queries, "MIN_SAMPLE_SIZE", 1)
    sites, query = (
        PooledSites(DICTIONARY, {"site": get_default_site().table}, 1),
        build_family_query([FAMILY]),
    )
    [whole], [above], [sampled], [gated] = (
        answer_query(sites, replace(query, max_record_count=count)) for count in (0, 80_000, 20_000, 8)
    )
    assert gated is None
    assert above.record_count == pytest.approx(whole.record_count, rel=0.02)
    assert sampled.record_count == pytest.approx(whole.record_count * 2 / 7, rel=0.05)
    np.testing.assert_array_equal(sampled.score_deviations, whole.score_deviations)


def test_query_without_a_sample_keeps_its_encoding():
    query = build_family_query([FAMILY])
    assert b"max_record_count" not in encode_canonical(query)
    assert compute_query_id(replace(query, max_record_count=MIN_SAMPLE_SIZE)) != compute_query_id(query)


@pytest.mark.parametrize(
    ("round_name", "count"), [("families", -1), ("follow_up", MIN_SAMPLE_SIZE - 1), ("fit", MIN_SAMPLE_SIZE)]
)
def test_invalid_sample_size_is_refused(round_name, count):
    query = build_family_query([FAMILY], round_name, Price(0.1, 0.1) if round_name == "fit" else None)
    with pytest.raises(InputError, match=f"has max_record_count {count}"):
        validate_family_query(DICTIONARY, replace(query, max_record_count=count))


def test_only_a_cohort_with_many_values_is_sampled():
    narrow, wide = (create_binary_dictionary(f"v{i}" for i in range(count)) for count in (30, 300))
    assert plans.choose_max_record_count(wide, [1000, 50_000_000]) == 12_000_000
    assert not plans.choose_max_record_count(wide, [12_000_000] * 40)
    assert not plans.choose_max_record_count(narrow, [50_000_000])


def test_search_samples_only_the_large_site_in_both_rounds(monkeypatch):
    monkeypatch.setattr(family_queries, "MIN_SAMPLE_SIZE", 1)
    monkeypatch.setattr(plans, "_MIN_SAMPLED_RECORD_COUNT", 30_000)
    monkeypatch.setattr(plans, "_MIN_SAMPLED_VALUE_COUNT", 0)
    tables = {"large": get_default_site().table, "site": create_table(generate_columns(20_000, 1))}
    sites = PooledSites(DICTIONARY, tables, 1)

    graph = run_reference(sites).graph

    assert {"age", "drug"} in [{edge.source, edge.target} for edge in graph.edges]
    queries = [sites.get_round_content(item).query for item in sites.build_roster()[0].plan.rounds]
    assert [query.max_record_count for query in queries] == [30_000] * 2
    for name, expected in (("large", 30_000), ("site", 20_000)):
        counts = [item.record_count for item in answer_query(sites, queries[0], name) if item]
        assert max(counts) == pytest.approx(expected, rel=0.06)
    members = sites.list_sites()[0]
    plan = replace(plans.start_plan(DICTIONARY, members), uses_all_records=True)
    assert not derive_plan_round(plans.build_roster(DICTIONARY, members, plan), sites).query.max_record_count
