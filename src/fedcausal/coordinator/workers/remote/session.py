"""What a replica's gateway and a compute machine exchange, in addition to the frames of `messages`.

The scheduler passes a `SessionTicket` to a machine. The machine connects to the gateway, sends a
`SessionStart`, and then acts as a worker. The reply to `LocateSegments` has no paths, and is followed by one
more `Reply` for each segment, with the content as its attachment. No task or answer passes the scheduler.
"""

import hashlib
import logging
from functools import cache
from importlib.metadata import version
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedcausal.coordinator.workers.messages import Message
from fedcausal.protocol.errors import InputError
from fedcausal.runtime.json_logging import configure_json_logging

# A machine announces its release as a Dask resource with this prefix.
RELEASE_PREFIX = "fedcausal "
CONNECT_TIMEOUT = 10.0
# A gateway sends keepalives while its replica runs. A machine ends a session that is silent for longer.
KEEPALIVE_INTERVAL = 1.0
IDLE_TIMEOUT = 10.0
_DASK_SETTINGS = {
    # Dask's HTTP servers have no authentication.
    "distributed.scheduler.http.routes": [],
    "distributed.worker.http.routes": [],
    "distributed.scheduler.worker-ttl": "5s",
    # A repeated ticket is refused, so Dask may assign it again any number of times.
    "distributed.scheduler.allowed-failures": 1_000_000,
    "distributed.scheduler.work-stealing-interval": "100ms",
    "distributed.worker.profile.enabled": False,
    "distributed.comm.timeouts.connect": f"{CONNECT_TIMEOUT}s",
}


class SessionTicket(NamedTuple):
    host: str
    port: int
    token: str


class SessionStart(Message, frozen=True):
    token: str
    # The Dask worker's.
    address: str


class PoolStatus(msgspec.Struct, frozen=True):
    """The gateway prints one as a JSON line at each poll of the scheduler."""

    # Of each usable machine, by its name.
    slot_counts: dict[str, int] = {}
    faults: tuple[str, ...] = ()


@cache
def identify_release() -> str:
    """Return the version and a digest of the source, since two builds of one version can differ."""
    root, digest = Path(__file__).parents[3], hashlib.sha256()
    for path in sorted(root.rglob("*")):
        if path.is_file() and "__pycache__" not in path.parts:
            digest.update(f"{path.relative_to(root).as_posix()}\0".encode())
            digest.update(hashlib.sha256(path.read_bytes()).digest())
    return f"{version('fedcausal')}+{digest.hexdigest()[:12]}"


def require_dask() -> None:
    if find_spec("distributed") is None:
        raise InputError("a compute pool needs Dask; install fedcausal with its `compute` extra")


def configure_dask() -> None:
    """Set up Dask and logging for a whole process."""
    require_dask()
    import dask
    import distributed

    dask.config.set(_DASK_SETTINGS)
    configure_json_logging()
    # Its own handler writes plain text.
    dask_logger = logging.getLogger(distributed.__name__)
    dask_logger.handlers, dask_logger.propagate = [], True
    dask_logger.setLevel(logging.WARNING)
