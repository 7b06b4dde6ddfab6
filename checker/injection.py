"""Impairs the disk and the clock of this process, as a control file says. Earlier releases load it too."""

import contextlib
import os
import sqlite3
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

_POLL_INTERVAL = 0.05
_FILE_EVENTS = frozenset(("open", "os.listdir", "os.scandir", "os.mkdir", "os.remove", "os.rename"))


class Impairment(msgspec.Struct, frozen=True):
    """Delays and offsets are in seconds."""

    fsync_delay: float = 0.0
    # Every fsync blocks, and so does opening, listing or changing any path on the disk.
    is_disk_hung: bool = False
    # One way.
    link_delay: float = 0.0
    # In each direction; 0 is unlimited.
    link_bytes_per_second: int = 0
    # Nothing passes between this replica and the others. Sites and analysts still reach it.
    # A partitioned site reaches no replica.
    is_partitioned: bool = False
    is_cut_off_from_sites: bool = False
    clock_offset: float = 0.0


class ImpairmentMonitor:
    """Follows the control file, which has an impairment for each node that has one."""

    def __init__(self, path: Path, name: str) -> None:
        self.name = name
        self._path = path
        self._impairments: dict[str, Impairment] = {}
        self._read_file()
        threading.Thread(target=self._poll_file, daemon=True).start()

    def get_impairment(self, name: str | None = None) -> Impairment:
        return self._impairments.get(name or self.name) or Impairment()

    def _poll_file(self) -> None:
        while True:
            time.sleep(_POLL_INTERVAL)
            self._read_file()

    def _read_file(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._impairments = msgspec.json.decode(self._path.read_bytes(), type=dict[str, Impairment])


def install_clock_offset(monitor: ImpairmentMonitor) -> None:
    """Offset the wall clock of Python code. OpenSSL's checks of certificates keep the true time."""
    get_time = time.time
    time.time = lambda: get_time() + monitor.get_impairment().clock_offset


def install_disk_delays(monitor: ImpairmentMonitor, disk: Path) -> None:
    """Delay `os.fsync` and SQLite's commits. While the disk hangs, block every use of a path on it too."""
    prefix, sync_file = str(disk), os.fsync

    def wait_for_sync() -> None:
        start = time.monotonic()
        while (item := monitor.get_impairment()).is_disk_hung or time.monotonic() < start + item.fsync_delay:
            time.sleep(_POLL_INTERVAL)

    def delay_sync(descriptor: Any) -> None:
        wait_for_sync()
        sync_file(descriptor)

    def block_file_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _FILE_EVENTS and str(arguments[0]).startswith(prefix):
            while monitor.get_impairment().is_disk_hung:
                time.sleep(_POLL_INTERVAL)

    os.fsync = delay_sync  # type: ignore[assignment]
    sqlite3.connect = partial(_connect_database, sqlite3.connect, wait_for_sync)  # type: ignore[assignment]
    sys.addaudithook(block_file_event)


def _connect_database(
    connect: Callable[..., sqlite3.Connection],
    wait_for_sync: Callable[[], None],
    *values: Any,
    **options: Any,
) -> sqlite3.Connection:
    def trace_statement(statement: str) -> None:
        if statement.startswith("COMMIT"):
            wait_for_sync()

    connection = connect(*values, **options)
    connection.set_trace_callback(trace_statement)
    return connection


def shorten_maintenance() -> None:
    """Make a replica compact its log, collect garbage and scrub several times within one run."""
    from fedcausal.replication import maintenance, replica

    schedule = maintenance.MaintenanceSchedule(
        check_seconds=1.0,
        snapshot_bytes=16 << 10,
        collection_seconds=10.0,
        scrub_seconds=30.0,
        object_listing_seconds=3.0,
        object_scrub_seconds=30.0,
    )
    replica.MaintenanceSchedule = lambda: schedule  # type: ignore[assignment, misc]


def shorten_retention() -> None:
    """Make a leader pack earlier graphs' evidence, and expire unused data, several times within one run."""
    from fedcausal.coordinator import maintenance
    from fedcausal.coordinator.storage import packing

    maintenance.RETENTION, packing.PACK_DELAY = 12.0, 2.0
    maintenance.EXPIRY_INTERVAL = maintenance.EXPIRY_DELAY = 1.5


def shorten_uploads() -> None:
    """Make a site upload the answers of a small study in chunks, as it does those of a large one."""
    from fedcausal.site.service import coordinator_link, uploader

    coordinator_link.MAX_WHOLE_BODY_BYTES = uploader.MAX_WHOLE_BODY_BYTES = 8 << 10
