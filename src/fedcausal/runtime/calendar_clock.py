"""The date that epochs, periods and count dates follow."""

import os
from datetime import UTC, date, datetime
from pathlib import Path

from fedcausal.protocol.errors import InputError

# Names a file with an ISO date, for tests and simulations. Only whoever starts a process can set it.
DATE_FILE_VARIABLE = "FEDCAUSAL_DATE_FILE"


def get_today() -> date:
    """Return the date in UTC, or the date that the file in DATE_FILE_VARIABLE holds now."""
    if not (path := os.environ.get(DATE_FILE_VARIABLE)):
        return datetime.now(UTC).date()
    try:
        return date.fromisoformat(Path(path).read_text().strip())
    except (OSError, ValueError) as error:
        raise InputError(f"{DATE_FILE_VARIABLE} names {path}, which holds no ISO date: {error}") from error
