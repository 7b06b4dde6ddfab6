"""The names of a cluster's studies."""

import os
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

from fedcausal.protocol.errors import InputError

# Every cluster has this study, and every site belongs to it.
DEFAULT_STUDY = "default"
MAX_FURTHER_STUDY_COUNT = 16
# Selects the study of a request.
STUDY_HEADER = "Fedcausal-Study"
# Selects the study of the Python client and of every command that takes a credential.
STUDY_VARIABLE = "FEDCAUSAL_STUDY"

_selected_names: list[str] = []


def is_study_name(name: str) -> bool:
    """It names a directory at each site, whose file system may ignore letter case."""
    return re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,63}", name) is not None


def check_study_name(name: str) -> str:
    if not is_study_name(name):
        raise InputError(
            f"study name {name[:100]!r} must have 1 to 64 lower-case letters, digits, '_' or '-', and start "
            "with a letter or digit"
        )
    return name


def compute_study_number(name: str) -> int:
    """It selects the study's range of snapshot indices in each site's ledger."""
    return 0 if name == DEFAULT_STUDY else 1 + zlib.crc32(name.encode())


@contextmanager
def select_study(name: str) -> Iterator[None]:
    """Override `STUDY_VARIABLE` in all threads, for the duration of a command."""
    _selected_names.append(check_study_name(name))
    try:
        yield
    finally:
        _selected_names.pop()


def get_selected_study() -> str:
    """Return the empty name if the cluster is to choose."""
    name = _selected_names[-1] if _selected_names else os.environ.get(STUDY_VARIABLE, "")
    return name and check_study_name(name)


def qualify_search_id(study_name: str, search_id: str) -> str:
    """Return an id that is unique in the cluster. No search id has a slash."""
    return search_id if study_name == DEFAULT_STUDY else f"{study_name}/{search_id}"


def split_search_id(qualified_id: str) -> tuple[str, str]:
    """Invert `qualify_search_id`."""
    study_name, _, search_id = qualified_id.rpartition("/")
    return study_name or DEFAULT_STUDY, search_id
