"""A cluster with a SeaweedFS server, whose replicas run under libfaketime.

It needs `weed` and `faketime` in PATH, and the repository root in PYTHONPATH.
"""

import contextlib
import shutil
import time
from pathlib import Path

from tool_harness import Cluster, log_event

from testbed.object_server import ObjectServer, age_segment_files


def find_libfaketime():
    executable = shutil.which("faketime")
    assert executable, "faketime is not in PATH"
    return str(next(Path(executable).resolve().parents[1].glob("lib/*/faketime/libfaketimeMT.so.1")))


class StoreCluster(Cluster):
    def __init__(self, **options):
        super().__init__(**options)
        self.set_clock_offset(0)
        for name in self.replicas:
            self.environments[name] = {
                "LD_PRELOAD": find_libfaketime(),
                "FAKETIME_TIMESTAMP_FILE": str(self.root / "clock"),
                "FAKETIME_CACHE_DURATION": "1",
                "NO_FAKE_STAT": "1",
            }
        self._exit_stack = contextlib.ExitStack()

    def configure_replicas(self):
        (self.root / "store").mkdir()
        self._server = ObjectServer(self._exit_stack, self.root / "store")
        for name in self.replicas:
            self._server.write_settings(self.get_replica_directory(name) / "object-store.json")

    def list_objects(self):
        return self._server.list_names(None)

    def set_clock_offset(self, offset_seconds):
        """Lower the offset only while the replicas are stopped. S3 refuses requests beyond 900 s."""
        self._clock_offset = offset_seconds
        (self.root / "clock.next").write_text(f"{offset_seconds:+d}\n")
        (self.root / "clock.next").replace(self.root / "clock")

    def advance_clocks(self, seconds):
        self.set_clock_offset(self._clock_offset + seconds)

    def offload_segments(self):
        """Trigger a log compaction, age the segments, and return the object names once they are stable."""
        assert self.wait_for_health(60), "the cluster is not healthy before the offloading"
        for seconds in (61, 301):
            self.advance_clocks(seconds)
            time.sleep(5)
            assert self.wait_for_health(60), "the cluster is not healthy after the clocks advanced"
        for name in self.replicas:
            age_segment_files(self.get_replica_directory(name) / "data")
        previous_names = None
        while previous_names != (object_names := self.list_objects()):
            previous_names = object_names
            time.sleep(4)
        assert object_names, "the replicas uploaded no segment"
        log_event(f"the store has {len(object_names)} objects")
        return object_names

    def __exit__(self, *exception_info):
        self._exit_stack.close()
        super().__exit__(*exception_info)
