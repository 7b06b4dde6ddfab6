"""A study directory whose files are all on this machine."""

import hashlib
from dataclasses import dataclass
from pathlib import Path

from fedcausal.ingest.study import list_sites
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.encoding import encode_canonical


@dataclass(frozen=True)
class LocalStudy:
    dictionary_path: Path
    dictionary: Dictionary
    # Each site's file or directory of parts, in ascending order of site name.
    site_paths: dict[str, Path]


def open_study(directory: Path) -> LocalStudy:
    site_paths = list_sites(directory.resolve())
    dictionary_path = directory.resolve() / "variables.csv"
    return LocalStudy(dictionary_path, read_dictionary(dictionary_path), site_paths)


def derive_site_secret(seed: int, site_name: str) -> bytes:
    """Whoever knows the seed can remove the noise, so this is only for whoever holds the records."""
    return hashlib.sha256(encode_canonical(["local site secret", str(seed), site_name])).digest()
