"""Finds the sites of a study directory and the files of one export."""

import os
from pathlib import Path
from urllib.parse import unquote

from fedcausal.site.data.errors import DataError

PARQUET_SUFFIXES = (".parquet", ".parq", ".pq")
TEXT_SUFFIXES = (".csv", ".tsv", ".tab", ".psv", ".txt")
COMPRESSION_SUFFIXES = (".gz", ".bz2", ".xz", ".zst", ".lz4", ".zip")
FORMAT_ADVICE = "export the records as Parquet (.parquet) or as delimited text (.csv, .tsv, also compressed)"

_METADATA_SUFFIXES = (".crc", ".json", ".md", ".md5", ".sha256", ".toml")
_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"


def get_export_name(path: Path) -> str:
    """Return the name of a file or directory without its format and compression suffixes."""
    name = path.name
    for suffixes in (COMPRESSION_SUFFIXES, PARQUET_SUFFIXES + TEXT_SUFFIXES):
        if name.lower().endswith(suffixes):
            name = name.rpartition(".")[0]
    return name


def is_ignored(name: str) -> bool:
    """Whether a directory entry is a marker, a lock file or documentation rather than records."""
    lowered = name.lower()
    is_hidden = name.startswith((".", "~$")) or (name.startswith("_") and "=" not in name)
    is_note = lowered.startswith("readme") or lowered in ("thumbs.db", "desktop.ini")
    return is_hidden or is_note or lowered.endswith(_METADATA_SUFFIXES)


def list_part_paths(path: Path) -> list[Path]:
    """Return `path`, or every data file under it. No file is skipped for having an unknown format."""
    if not path.exists():
        raise DataError(f"{path} does not exist")
    if not path.is_dir():
        return [path]
    if (path / "_delta_log").exists():
        raise DataError(f"{path} is a Delta Lake table, whose files include deleted rows; {FORMAT_ADVICE}")

    def raise_error(error: OSError) -> None:
        raise DataError(f"cannot list {error.filename}: {error.strerror}")

    paths: dict[Path, Path] = {}
    for directory, subdirectories, names in os.walk(path, onerror=raise_error, followlinks=True):
        subdirectories[:] = [name for name in subdirectories if not is_ignored(name)]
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
