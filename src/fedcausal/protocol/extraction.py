"""What a site signs about an export that a study file extracted from its OMOP database."""

from datetime import date
from typing import Annotated

import msgspec
from msgspec import Meta, UnsetType

MAX_VOCABULARY_VERSION_LENGTH = 255
_DISPLAYED_DIGEST_LENGTH = 12


class Extraction(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """No field is computed from a patient's records, so it needs no noise."""

    study_digest: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    vocabulary_version: Annotated[str, Meta(max_length=MAX_VOCABULARY_VERSION_LENGTH)]
    # No later record was read, and all follow-up ends on this day.
    cutoff_date: date


def describe_study_file(study_digest: str) -> str:
    return f"study file {study_digest[:_DISPLAYED_DIGEST_LENGTH]}"


def describe_extraction(extraction: Extraction) -> str:
    return (
        f"{describe_study_file(extraction.study_digest)}, vocabulary {extraction.vocabulary_version!r}, "
        f"cut-off date {extraction.cutoff_date}"
    )


def find_study_mismatch(study_digest: str, extraction: Extraction | UnsetType) -> str | None:
    """Return why an export is not valid under a dictionary with `study_digest`, which may be empty."""
    if not study_digest or (extraction and extraction.study_digest == study_digest):
        return None
    origin = describe_study_file(extraction.study_digest) if extraction else "no study file"
    return f"the export comes from {origin}, but the dictionary requires {describe_study_file(study_digest)}"
