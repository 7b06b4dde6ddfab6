"""The site's secret as a systemd credential, which keeps it off the disk that has the records."""

import os
from pathlib import Path

from fedcausal.protocol.errors import InputError

CREDENTIAL_NAME = "fedcausal-secret"


def locate_credential() -> Path:
    """Return the file that systemd has decrypted for this process."""
    directory = os.environ.get("CREDENTIALS_DIRECTORY")
    if not directory or not (path := Path(directory, CREDENTIAL_NAME)).exists():
        raise InputError(
            f"this needs the systemd credential {CREDENTIAL_NAME}; run the command in a unit, or under "
            f"`systemd-run`, with LoadCredentialEncrypted={CREDENTIAL_NAME}:PATH"
        )
    return path
