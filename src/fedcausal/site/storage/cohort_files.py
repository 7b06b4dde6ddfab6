"""Changes to a site's cohorts/ directory."""

import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import compute_digest
from fedcausal.site.storage.directory import SiteDirectory

# A complete cohort, or the staging directory of an interrupted freeze.
_COHORT_DIRECTORY_NAME = re.compile(r"[0-9a-f]{16}|\.[0-9a-f]{16}\..*\.incomplete")


def compute_identifier_digest(hashes: NDArray[np.uint64]) -> str:
    return compute_digest(np.sort(hashes).astype("<u8", copy=False).tobytes())


@contextmanager
def change_cohorts(directory: SiteDirectory, *, is_recovery: bool = False) -> Iterator[None]:
    """Afterwards, delete every cohort that site.json does not list: replaced, refused or interrupted.

    Raise LockedError during another change. A recovery is awaited instead, because the service starts one
    unasked, and that must not fail a steward's command.
    """
    directory.read_config()
    with ExitStack() as recovery_lock, ExitStack() as stack:
        recovery_lock.enter_context(directory.hold_lock("recover"))
        stack.enter_context(directory.hold_lock("snapshot", should_wait=False))
        if not is_recovery:
            recovery_lock.close()
        directory.cohorts_directory.mkdir(mode=0o700, exist_ok=True)
        directory.delete_check_directories()
        earlier_names = {path.name for path in directory.cohorts_directory.glob("[!.]*")}
        try:
            yield
        finally:
            config = directory.read_config()
            kept_names = config.list_directory_names()
            # These may be the only copies of the missing records.
            if config.snapshot is None or directory.list_missing_cohorts(config.snapshot):
                kept_names |= earlier_names
            for path in directory.cohorts_directory.iterdir():
                if path.name not in kept_names and _COHORT_DIRECTORY_NAME.fullmatch(path.name):
                    shutil.rmtree(path)
