"""Stores the leader's own release, so that a later release can still serve the code behind a graph."""

import asyncio
import logging
import threading
from collections.abc import Mapping
from importlib.metadata import PackageNotFoundError

from fedcausal.coordinator.state.commands.signatures import RecordVerifier
from fedcausal.coordinator.state.store import Writer
from fedcausal.evidence.bundle.verifier_files import build_verifier_files
from fedcausal.protocol.encoding import compute_digest

logger = logging.getLogger(__name__)

# Concurrent first searches would each repeat the build, and compete with the event loop.
_BUILD_LOCK = threading.Lock()


def start_verifier_build() -> asyncio.Future[Mapping[str, bytes]]:
    """The first build reads every installed file, so it runs beside the search."""
    return asyncio.get_running_loop().run_in_executor(None, _try_build_files)


def _try_build_files() -> Mapping[str, bytes]:
    """A graph is published without a verifier rather than not at all."""
    try:
        with _BUILD_LOCK:
            return build_verifier_files()
    except (OSError, PackageNotFoundError) as error:
        logger.warning("cannot build the verifier", extra={"error": str(error)})
        return {}


async def record_verifier(writer: Writer, files: Mapping[str, bytes]) -> None:
    digests = {name: compute_digest(content) for name, content in files.items()}
    if writer.store.state.verifier != digests:
        await writer.commit_segments(RecordVerifier(digests), list(files.values()))
