"""A copy of a disk that is older than the retention of objects, with an object store in memory."""

import shutil
from types import SimpleNamespace

import pytest

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication.cold_segments import ColdSegments
from fedcausal.replication.maintenance import MaintenanceSchedule
from testbed.replication.cluster import run_async
from tests.support.open_bugs import check_promise, mark_open_bug

CONTENT = b"segment"
DIGEST = compute_digest(CONTENT)


class MemoryObjectStore:
    location_id = "memory"

    def __init__(self):
        self.contents = {}

    async def read_object(self, name):
        return self.contents.get(name)

    async def write_object(self, name, content):
        self.contents[name] = content

    async def delete_object(self, name):
        del self.contents[name]


def load_segments(data_directory, store):
    data_directory.mkdir(exist_ok=True)
    segments = ColdSegments(data_directory, store)
    segments.load_index()
    return segments


@pytest.mark.parametrize(
    "age_days", [29, pytest.param(31, marks=mark_open_bug("an object is deleted 30 days after its last use"))]
)
@run_async
async def test_old_disk_reads_an_object_that_has_become_garbage(tmp_path, monkeypatch, age_days):
    store, clock = MemoryObjectStore(), SimpleNamespace()
    monkeypatch.setattr("fedcausal.replication.cold_segments.time", clock)
    segments = load_segments(tmp_path / "current", store)
    await segments.write(DIGEST, CONTENT)
    shutil.copytree(tmp_path / "current", tmp_path / "old")

    for unix_time in (0, age_days * 86_400):
        clock.time = lambda unix_time=unix_time: unix_time
        expired = await segments.retire_objects({DIGEST}, MaintenanceSchedule.object_retention_seconds)
        segments.discard(expired)
        await segments.delete_garbage()

    old_segments = load_segments(tmp_path / "old", store)
    assert old_segments.digests == {DIGEST}
    check_promise(await old_segments.read(DIGEST) == CONTENT, f"the object is deleted after {age_days} days")
