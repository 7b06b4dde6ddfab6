import contextlib
import random
from dataclasses import replace

import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.replication.database import DATABASE_NAME, Identity, LogDatabase
from fedcausal.replication.log import DiskState, DiskWrite
from fedcausal.replication.records import Entry, Membership, Snapshot
from testbed.replication.simulated_cluster import apply_write

IDENTITY = Identity("cluster", "a")
SNAPSHOT = Snapshot(1, 0, Membership({"a": "localhost:1"}))
ENTRIES = tuple(Entry(7, b"%d" % index * 100) for index in range(60))
STATE = DiskState(SNAPSHOT, ENTRIES, promised_ballot=9, chosen_slot=50, has_lost_data=False)


def create_database(directory, state=STATE, identity=IDENTITY):
    with contextlib.closing(LogDatabase(directory, identity)) as database:
        database.create(state)


def load_state(directory, verify_segment=lambda digest: True):
    with contextlib.closing(LogDatabase(directory, IDENTITY)) as database:
        return database.load(verify_segment)


def test_writes_match_the_simulated_disk(tmp_path):
    rng, expected = random.Random(1), STATE
    create_database(tmp_path)
    for ballot in range(10, 60):
        last_slot = expected.snapshot.slot + len(expected.entries)
        snapshot = rng.choice(
            [None, Snapshot(rng.randint(expected.snapshot.slot, last_slot + 5), 7, SNAPSHOT.membership)]
        )
        base_slot = (snapshot or expected.snapshot).slot
        first_slot = rng.randint(base_slot, max(base_slot, last_slot)) + 1
        write = DiskWrite(snapshot, first_slot, (Entry(ballot),) * rng.randrange(9), ballot, base_slot, False)
        with contextlib.closing(LogDatabase(tmp_path, IDENTITY)) as database:
            database.write(write)
        expected = apply_write(expected, write)
        assert load_state(tmp_path) == expected


def test_any_damage_to_the_file_gives_the_whole_state_or_a_flagged_prefix(tmp_path):
    rng, path = random.Random(2), tmp_path / DATABASE_NAME
    create_database(tmp_path)
    original = path.read_bytes()
    entry_counts = set()
    for trial in range(300):
        content = bytearray(original)
        offset = rng.randrange(100 if trial % 3 == 0 else len(content))
        if trial % 10 == 0:
            del content[offset:]
        else:
            size = rng.choice([1, 1, 8, 512])
            content[offset : offset + size] = rng.randbytes(size)
        path.write_bytes(content)
        state = load_state(tmp_path)
        assert state == STATE or (state.has_lost_data and state.entries == ENTRIES[: len(state.entries)])
        assert load_state(tmp_path) == state
        with contextlib.closing(LogDatabase(tmp_path, IDENTITY)) as database:
            database.write(DiskWrite(SNAPSHOT, 2, (), 9, 1, False))
        entry_counts.add(len(state.entries))
    assert len(entry_counts) > 20


def test_unchosen_entry_without_its_segment_is_dropped(tmp_path):
    entries = (Entry(7, b"chosen", ("a" * 64,)), Entry(7, b"unchosen", ("b" * 64,)))
    state = replace(STATE, entries=entries, chosen_slot=2)
    create_database(tmp_path, state)
    assert load_state(tmp_path, lambda digest: False) == replace(
        state, entries=entries[:1], has_lost_data=True
    )


def test_unknown_format_version_is_refused_by_name(tmp_path):
    create_database(tmp_path, identity=Identity("cluster", "a", format_version=99))
    with pytest.raises(InputError, match="format version 99"):
        load_state(tmp_path)
