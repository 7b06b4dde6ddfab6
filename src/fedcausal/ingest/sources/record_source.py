"""The interface through which records enter a site, from files or from any other system.

A source only delivers raw Arrow columns. `MappedSource` matches them to the dictionary and to the mapping's
`patient_id`, and the site validates its output. So a new source can neither implement nor omit a check.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec import UNSET, UnsetType

from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.part import Part
from fedcausal.protocol.extraction import Extraction


@dataclass(frozen=True)
class Provenance:
    """Where the records came from. Only `extraction` leaves the site."""

    # Stored with the cohort, such as an absolute path or the name of a view. It must hold no credential.
    location: str | None = None
    # The Unix time at which the records were written or queried. It tells a new empty export from a repeat.
    modified_at: float | None = None
    extraction: Extraction | UnsetType = UNSET


class RecordSource(Protocol):
    """The site reads the parts several times, and each pass must give the same rows in the same order."""

    # Identifies the source in error messages.
    name: str
    provenance: Provenance

    def open_parts(self, mapping: SiteMapping, expected_names: Collection[str]) -> Sequence[Part]:
        """Return at least one part. `expected_names` are the columns that the site will look for."""
