import numpy as np
import pytest

from fedcausal.independence import decided_tests
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.independence.segments import decode_segment, encode_segment
from fedcausal.numerics.key_index import hash_keys
from fedcausal.protocol import graph_document, test_keys
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.tester import Method, TestBatch


def build_batch(keys, width=3, method=Method.MOMENT):
    def pad_rows(rows):
        return np.array([[*row] + [-1] * (width - len(row)) for row in rows], np.int16).reshape(-1, width)

    x, y, z, restriction = zip(*keys, strict=True)
    return TestBatch(np.array(x, np.int16), np.array(y, np.int16), pad_rows(z), pad_rows(restriction), method)


def draw_keys(generator, count):
    def draw_set(start):
        return tuple(sorted(generator.choice(4, generator.integers(3), replace=False) + start))

    return [
        (generator.integers(3), generator.integers(3, 6), draw_set(6), draw_set(10)) for _ in range(count)
    ]


def draw_records(generator, count):
    return generator.integers(256, size=count * RECORD_DTYPE.itemsize, dtype=np.uint8).view(RECORD_DTYPE)


def test_each_key_is_computed_once_and_rereads_identically(monkeypatch):
    monkeypatch.setattr(decided_tests, "MAX_SEGMENT_TEST_COUNT", 37)
    generator = np.random.default_rng(0)
    segments, expected = [], {}
    decided = DecidedTests(commit_segment=segments.append)
    for width in (2, 3, 5, 2):
        keys = draw_keys(generator, 400)
        records = decided.decide_tests(
            build_batch(keys, width), lambda part: draw_records(generator, len(part))
        )
        for key, record in zip(keys, records, strict=True):
            assert expected.setdefault(key, record.tobytes()) == record.tobytes()
    assert sum(len(decode_segment(segment)[0]) for segment in segments) == len(expected)

    found, records = DecidedTests(segments).find_records(build_batch(list(expected)))
    assert found.all()
    assert records.tobytes() == b"".join(expected.values())


def test_earliest_segment_wins():
    generator = np.random.default_rng(1)
    batch = build_batch([(0, 1, (2,), ())])
    first, second = draw_records(generator, 1), draw_records(generator, 1)
    decided = DecidedTests([encode_segment(batch, first), encode_segment(batch, second)])
    assert decided.find_records(batch)[1].tobytes() == first.tobytes()


def test_key_that_two_segments_hold_is_counted_and_listed_once():
    generator = np.random.default_rng(2)
    keys = [(0, y, (), ()) for y in (1, 2, 3)]
    first, second = draw_records(generator, 2), draw_records(generator, 2)
    decided = DecidedTests(
        [encode_segment(build_batch(keys[:2]), first), encode_segment(build_batch(keys[1:]), second)]
    )
    assert len(decided) == 3
    assert [batch.y.tolist() for batch in decided.list_batches(0, 4)] == [[1, 2], [3]]
    assert decided.find_records(build_batch(keys))[1].tobytes() == first.tobytes() + second[1:].tobytes()
    decided.add_segment(encode_segment(build_batch(keys[:2]), second), keeps_repeats=True)
    assert len(decided) == 5
    assert decided.find_records(build_batch(keys[:2]))[1].tobytes() == first.tobytes()


def test_method_and_restriction_are_part_of_the_key():
    key = (0, 1, (2,), ())
    decided = DecidedTests([encode_segment(build_batch([key]), np.ones(1, RECORD_DTYPE))])
    others = [(0, 1, (), (2,)), (0, 2, (1,), ()), (0, 1, (2,), (3,))]
    assert decided.find_records(build_batch([key, *others]))[0].tolist() == [True, False, False, False]
    assert not decided.find_records(build_batch([key], method=Method.ROW_LEVEL))[0].any()


def test_each_half_of_the_hash_separates_a_million_similar_keys():
    x, y, z = (axis.ravel().astype(np.int16) for axis in np.indices((100, 100, 100)))
    hashes = hash_keys(TestBatch(x, y + 100, z[:, None] + 200, np.empty((len(x), 0), np.int16)))
    assert len(np.unique(hashes[:, 0])) == len(np.unique(hashes[:, 1])) == len(x)


def test_regressions_of_many_plans_have_distinct_keys():
    dictionary = Dictionary((Variable("x", "continuous"), Variable("y", "continuous")))
    keys = [graph_document.TestKey("x", "y", (), (), "family", index) for index in range(0, 1 << 15, 4096)]
    hashes = hash_keys(test_keys.build_batch(keys, dictionary, Method.FAMILY))
    assert len(np.unique(hashes[:, 0])) == len(keys)


def test_damaged_segment_is_decoded_or_refused_with_input_error():
    generator = np.random.default_rng(2)
    segment = encode_segment(build_batch(draw_keys(generator, 3)), draw_records(generator, 3))
    with pytest.raises(InputError, match="malformed"):
        decode_segment(segment[:-1])
    for _ in range(3000):
        damaged = bytearray(segment)
        damaged[generator.integers(len(damaged))] = generator.integers(256)
        try:
            batch, records = decode_segment(bytes(damaged))
        except InputError:
            continue
        assert len(batch) == len(records) == 3


def test_tests_being_computed_are_undecided_and_stay_so_after_a_failure(monkeypatch):
    monkeypatch.setattr(decided_tests, "MAX_SEGMENT_TEST_COUNT", 2)
    batch = build_batch([(0, y, (), ()) for y in range(1, 6)])
    generator, seen = np.random.default_rng(3), []

    def commit_segment(segment):
        seen.append(decided.find_records(batch)[0].sum())
        if len(seen) == 2:
            raise ConnectionError

    decided = DecidedTests(commit_segment=commit_segment)
    with pytest.raises(ConnectionError):
        decided.decide_tests(batch, lambda part: draw_records(generator, len(part)))
    is_decided, first_records = decided.find_records(batch)
    assert (is_decided.tolist(), len(decided)) == ([True, True, False, False, False], 2)

    records = decided.decide_tests(batch, lambda part: draw_records(generator, len(part)))
    assert seen == [0, 2, 2, 4]
    assert records[:2].tobytes() == first_records[:2].tobytes()
    assert records.tobytes() == decided.find_records(batch)[1].tobytes()
