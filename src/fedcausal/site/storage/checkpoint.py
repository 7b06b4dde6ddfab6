"""A checkpoint: the head of a site's ledger and its sealed history, in one small file.

One is in the site directory, where it outlasts a loss of state/ or site.json. The steward keeps another on a
second disk, where it outlasts a loss or a rollback of the whole directory.
"""

from pathlib import Path

import msgspec

from fedcausal.api.site_messages import SealedHistory
from fedcausal.privacy.ledger import LedgerError
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.files import read_input, write_atomically

# Version 1 had neither `charged_rho` nor a history.
CHECKPOINT_FORMAT_VERSION = 2


class Checkpoint(msgspec.Struct, frozen=True):
    # A chain head that every later ledger must contain. It is written before answers are released.
    sequence_number: int = 0
    digest: str = ""
    # The sum of all charges up to that head, which bounds what a shorter ledger lacks.
    charged_rho: float = 0.0
    # False while only the coordinator's word says that the secret has no other charges.
    is_confirmed: bool = True
    history: SealedHistory | None = None
    # Its `compute_head_digest`, which spares a directory that is not behind the decryption.
    history_head_digest: str = ""
    format_version: int = CHECKPOINT_FORMAT_VERSION


class _RequiredFields(msgspec.Struct):
    """Every release writes these. Without them, any JSON object would be a checkpoint without charges."""

    sequence_number: int
    digest: str


def read_checkpoint(path: Path) -> Checkpoint:
    try:
        msgspec.json.decode(content := read_input(path), type=_RequiredFields)
        checkpoint = msgspec.json.decode(content, type=Checkpoint)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LedgerError(f"cannot read ledger checkpoint {path}: {error}") from error
    if checkpoint.format_version != 1:
        check_format_version(str(path), checkpoint.format_version, CHECKPOINT_FORMAT_VERSION)
    return msgspec.structs.replace(checkpoint, format_version=CHECKPOINT_FORMAT_VERSION)


def write_checkpoint(path: Path, checkpoint: Checkpoint) -> None:
    write_atomically(path, msgspec.json.encode(checkpoint), mode=0o600)
