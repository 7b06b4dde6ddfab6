"""Finds the sites of a study directory and the files of one export."""

import json
import os
import re
import zipfile
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import IO
from urllib.parse import unquote

from fedcausal.ingest.errors import DataError

PARQUET_SUFFIXES = (".parquet", ".parq", ".pq")
TEXT_SUFFIXES = (".csv", ".tsv", ".tab", ".psv", ".txt", ".dat", ".rpt")
# A study file and an SQL file, which define an export without holding it.
QUERY_SUFFIXES = (".toml", ".sql")
SAS_STATA_SUFFIXES = (".dta", ".sas7bdat")
COMPRESSION_SUFFIXES = (".gz", ".bz2", ".xz", ".zst", ".lz4", ".zip")
# Hive and Hadoop give their parts no suffix.
TEXT_PART_SUFFIXES = ("", *TEXT_SUFFIXES, *COMPRESSION_SUFFIXES)
FORMAT_ADVICE = "export the records as Parquet (.parquet), delimited text (.csv, .tsv), .sas7bdat or .dta"

# Spark, Hive and Redshift name their parts so, and write an empty one for a partition without rows.
GENERATED_NAME = re.compile(r"part-.*|[0-9]{6}_[0-9]+.*|.*[0-9]{4}_part_[0-9]{2}.*")

_METADATA_SUFFIXES = (".crc", ".json", ".md", ".toml")
_ALGORITHM = r"(md5|sha(1|224|256|384|512))"
_CHECKSUM_LIST = rf"({_ALGORITHM}|sha|b2|ck|check)sums?"
# A name with the suffix of a text file must be unmistakable, because a sidecar is never read as records.
_SIDECAR_NAMES = (
    rf"((?P<stem>.+)[._-])?(?P<kind>{_CHECKSUM_LIST}|(row|record)[_-]?counts?)(\.txt|\.json)?",
    rf"((?P<stem>.+)\.|(tag)?manifest-)?(?P<kind>{_ALGORITHM})(\.txt|\.json)?",
    r"(?P<stem>.+)\.(?P<kind>sha|b2|sum|hash|sfv|count|cnt|n?rows|lines|wc|ctl)",
    r"((?P<stem>.+)[._-])?(?P<kind>manifest)(\.json)?",
    r"((?P<stem>.+)[._-])?(?P<kind>datapackage|meta|metadata)\.json",
    r"(?P<stem>)(?P<kind>checksums?)\.csv",
    r"(?P<stem>.+)\.(?P<kind>json)",
)
# The methods of Windows Explorer for large files, and of 7-Zip and WinZip, that Python cannot decompress.
_ZIP_METHOD_NAMES = {9: "Deflate64", 93: "Zstandard", 95: "xz", 98: "PPMd"}
# The programs, logs and format files that REDCap, SAS, Stata and bcp leave beside an export.
_PROGRAM_SUFFIXES = (".bat", ".do", ".fmt", ".log", ".r", ".sas", ".sas7bcat", ".sps", ".sql")
# Matches the whole of a name in lower case. The names with underscores are Hadoop's, Spark's and macOS's.
_IGNORED_NAME = re.compile(
    r"(\.|~\$).*|readme([^.]*(\.txt|\.rst|\.html?|\.pdf|\.docx?))?|thumbs\.db|desktop\.ini"
    r"|_(success|temporary|logs|(common_|spark_)?metadata|(committed|started)_.*|_macosx)"
)
# By the pattern of a path that marks a table's root.
_TABLE_FORMATS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi", "metadata/*.metadata.json": "Iceberg"}
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


def resolve_dots(path: Path) -> Path:
    """A directory that is given as "." or ".." has its name and its siblings only in its absolute path."""
    return Path(os.path.abspath(path)) if path.name in ("", "..") else path


def get_export_name(path: Path) -> str:
    """Return the name of a file or directory without its format and compression suffixes."""
    name = path.name
    format_suffixes = PARQUET_SUFFIXES + TEXT_SUFFIXES + SAS_STATA_SUFFIXES + QUERY_SUFFIXES
    for suffixes in (COMPRESSION_SUFFIXES, format_suffixes):
        if name.lower().endswith(suffixes):
            name = name.rpartition(".")[0]
    return name


def parse_sidecar_name(name: str) -> tuple[str, str] | None:
    """Return what a checksum or row-count file is named after, or "", and its kind, such as "sha256"."""
    for pattern in () if name.startswith(".") else _SIDECAR_NAMES:
        if match := re.fullmatch(pattern, name, re.IGNORECASE):
            return match["stem"] or "", match["kind"].lower()
    return None


def is_ignored(name: str, is_directory: bool = False) -> bool:
    """Whether a directory entry is a marker, a sidecar, a lock file or documentation rather than records."""
    lowered = name.lower()
    is_metadata = lowered.endswith(_METADATA_SUFFIXES + _PROGRAM_SUFFIXES) or parse_sidecar_name(name)
    return bool((is_metadata and not is_directory) or _IGNORED_NAME.fullmatch(lowered))


def open_zip_member(path: Path) -> IO[bytes]:
    with zipfile.ZipFile(path) as archive:
        members = [m for m in archive.infolist() if not m.is_dir() and not is_ignored(Path(m.filename).name)]
        if len(members) != 1 or members[0].flag_bits & 1:
            raise DataError(f"{path} must hold exactly one unencrypted file; extract it into a directory")
        if members[0].filename.lower().endswith(PARQUET_SUFFIXES + COMPRESSION_SUFFIXES):
            raise DataError(f"{path} holds {members[0].filename}, which is compressed itself; extract it")
        try:
            return archive.open(members[0])
        except NotImplementedError as error:
            method = _ZIP_METHOD_NAMES.get(members[0].compress_type, f"method {members[0].compress_type}")
            raise DataError(
                f"{path} is compressed with {method}, which is not supported; extract it"
            ) from error


def find_content_suffix(path: Path) -> str:
    """Return the suffix of `path`, or that of the SAS or Stata file in it, in lower case."""
    if path.suffix.lower() == ".zip":
        with open_zip_member(path) as member:
            if (suffix := Path(member.name).suffix.lower()) in SAS_STATA_SUFFIXES:
                return suffix
    return path.suffix.lower()


def list_part_paths(path: Path) -> list[Path]:
    """Return `path`, or every data file under it. No file is skipped for having an unknown format."""
    if not path.exists():
        raise DataError(f"{path} does not exist")
    paths = _walk_directory(path) if path.is_dir() else [path]
    for directory in sorted({parent for part in paths for parent in part.resolve().parents}):
        _check_table_format(directory)
    return paths


def _check_table_format(directory: Path) -> None:
    for pattern, format_name in _TABLE_FORMATS.items():
        with suppress(PermissionError):
            if any(directory.glob(pattern)):
                raise DataError(
                    f"{directory} is a table in {format_name} format, whose files include deleted and "
                    f"outdated rows; query the table, and {FORMAT_ADVICE}"
                )


def _check_job_markers(directory: Path, names: Collection[str]) -> None:
    """Spark moves its parts out of _temporary as it commits them. Databricks marks a job's start and end."""
    uncommitted_names = [
        name
        for name in names
        if name.startswith("_started_") and name.replace("_started_", "_committed_") not in names
    ]
    if "_SUCCESS" not in names and (directory / "_temporary").is_dir():
        uncommitted_names.append("_temporary")
    if uncommitted_names:
        raise DataError(
            f"{directory} holds {uncommitted_names[0]}, so the job that writes it is running or was "
            "interrupted, and parts may be missing; repeat the export"
        )


def _check_removed_parts(directory: Path, names: Collection[str]) -> None:
    """Databricks keeps the parts that a job has overwritten until a VACUUM, and lists them in its marker."""
    for marker in sorted(directory / name for name in names if name.startswith("_committed_")):
        try:
            removed_names = set(json.loads(marker.read_bytes() or b"{}").get("removed", ())) & set(names)
        except (OSError, ValueError, AttributeError, TypeError) as error:
            raise DataError(f"cannot read the list of removed parts in {marker}: {error}") from error
        if removed_names:
            raise DataError(
                f"{marker} lists {min(removed_names)} as removed, so its rows are outdated; delete the parts "
                "under `removed`, or export into an empty directory"
            )


def _walk_directory(path: Path) -> list[Path]:
    def raise_error(error: OSError) -> None:
        raise DataError(f"cannot list {error.filename}: {error.strerror}")

    paths: dict[Path, Path] = {}
    for directory, subdirectories, names in os.walk(path, onerror=raise_error, followlinks=True):
        _check_job_markers(Path(directory), names)
        _check_removed_parts(Path(directory), names)
        subdirectories[:] = [name for name in subdirectories if not is_ignored(name, is_directory=True)]
        for part in (Path(directory, name) for name in names if not is_ignored(name)):
            target = part.resolve()
            other = paths.setdefault(target.with_name(get_export_name(target)), part)
            if other != part:
                raise DataError(f"{part} and {other} are the same file, linked or in two formats; keep one")
    if not paths:
        raise DataError(f"{path} holds no data file; {FORMAT_ADVICE}")
    return sorted(paths.values())


def parse_partition_values(part_path: Path, root: Path) -> dict[str, str | None]:
    """Return the columns that Hive-style `name=value` directories under `root` give a part."""
    components = [name.partition("=") for name in part_path.relative_to(root).parts[:-1] if "=" in name]
    return {unquote(name): None if value == _HIVE_NULL else unquote(value) for name, _, value in components}
