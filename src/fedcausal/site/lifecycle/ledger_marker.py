"""Evidence of a site's spending that is kept outside state/, and so outlasts its loss or rollback."""

from pathlib import Path

import msgspec

from fedcausal.protocol.files import read_input, write_atomically
from fedcausal.site.storage.directory import SiteDirectory

_FILE_NAME = "ledger-marker.json"


class LedgerMarker(msgspec.Struct, frozen=True):
    """The default proves nothing. It stands for a missing or damaged file."""

    # A chain head that every later ledger must contain.
    sequence_number: int = 0
    digest: str = ""
    # `read_file_identity` of the checkpoint with that head.
    checkpoint_identity: str = ""
    # The site may have been charged by the cluster that its invitation's cluster was restored from.
    may_predate_restore: bool = False


def read_marker(directory: SiteDirectory) -> LedgerMarker:
    try:
        return msgspec.json.decode(read_input(directory.path / _FILE_NAME), type=LedgerMarker)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return LedgerMarker()


def write_marker(directory: SiteDirectory, marker: LedgerMarker) -> None:
    write_atomically(directory.path / _FILE_NAME, msgspec.json.encode(marker), mode=0o600)


def read_file_identity(path: Path) -> str:
    """Return the inode number and the change time, which a copy of the file cannot preserve."""
    status = path.stat()
    return f"{status.st_ino} {status.st_ctime_ns}"
