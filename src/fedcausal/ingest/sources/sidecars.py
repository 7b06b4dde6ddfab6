"""Checks an export against the checksums, sizes and row counts that its exporter left beside it.

Only these show that a text file was cut at a line end (journal/ambiguous-exports.md).
"""

import os
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path, PurePosixPath

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.checksums import HADOOP_MAGIC, has_digest, has_hadoop_checksums, has_sum_output
from fedcausal.ingest.sources.decompression import open_decompressed
from fedcausal.ingest.sources.files import (
    COMPRESSION_SUFFIXES,
    GENERATED_NAME,
    get_export_name,
    is_ignored,
    parse_sidecar_name,
    resolve_dots,
)
from fedcausal.ingest.sources.part import translate_read_errors
from fedcausal.ingest.sources.sidecar_formats import Statement, is_checksum_kind, read_statements

_CHUNK_SIZE = 1 << 20
# A larger file holds data, such as a copy of the records as JSON.
_MAX_SIDECAR_SIZE = 16 << 20
_ADVICE = "Copy the export again or, if you changed it on purpose, update or delete {}"


class SidecarChecker:
    """`part_paths` are the data files of the export `root`, which is a file or a directory."""

    def __init__(self, root: Path, part_paths: Sequence[Path]) -> None:
        self._root, self._part_paths = root, tuple(part_paths)
        self._base = root if root.is_dir() else root.parent
        self._paths = {_remove_compression(path): path for path in part_paths}
        self._stated_row_counts: list[tuple[Path, tuple[Path, ...], list[int]]] = []
        # The files that match a checksum.
        self.verified_paths: set[Path] = set()

    def check_files(self) -> None:
        """Raise DataError unless every stated file exists, with the stated checksum and size."""
        for path in self._part_paths:
            self._check_hadoop_checksums(path)
        for sidecar, kind, subject in self._find_sidecars():
            with translate_read_errors(sidecar):
                statements = read_statements(sidecar, kind)
            if not statements and subject in self._part_paths and (is_checksum_kind(kind) or "count" in kind):
                raise DataError(
                    f"{sidecar} states no checksum or row count in a known form, so {subject} cannot be "
                    "checked; write it with sha256sum or wc -l, or delete it"
                )
            is_about_one_file = len({statement.file_name for statement in statements}) == 1
            groups = defaultdict[tuple[Path, ...], list[Statement]](list)
            for statement in statements:
                groups[self._find_paths(sidecar, subject, statement, is_about_one_file)].append(statement)
            for paths, group in groups.items():
                if paths:
                    self._check_statements(sidecar, paths, group)

    def check_row_counts(self, row_counts: Mapping[Path, tuple[int, int]]) -> None:
        """`row_counts` has, for each file that has been read, its rows without and with the blank ones."""
        for item in list(self._stated_row_counts):
            sidecar, paths, stated_counts = item
            if all(path in row_counts for path in reversed(paths)):
                lower, upper = map(sum, zip(*(row_counts[path] for path in paths), strict=True))
                if not any(lower <= count <= upper for count in stated_counts):
                    _, expected = min((abs(count - lower), count) for count in stated_counts)
                    raise DataError(
                        f"{paths[0] if len(paths) == 1 else self._root} has {lower:,} rows, but {sidecar} "
                        f"states {expected:,}, so it is truncated or has changed. "
                        + _ADVICE.format(sidecar.name)
                        + ("; its count must omit the header" if expected == lower + len(paths) else "")
                    )
                with suppress(ValueError):
                    self._stated_row_counts.remove(item)

    def _find_sidecars(self) -> Iterator[tuple[Path, str, Path | None]]:
        """Yield each sidecar, its kind, and the part or directory of the export that it is about, if any."""
        root = resolve_dots(self._root)
        subjects = {
            path.with_name(name): subject
            for path, subject in ((root, self._root), *zip(self._part_paths, self._part_paths, strict=True))
            for name in (path.name, _remove_compression(path).name, get_export_name(path) or path.name)
        }
        siblings, export_name = sorted(root.parent.glob("*")), get_export_name(root)
        other_names = {name for path in siblings for name in (path.name, get_export_name(path))}
        namesakes = [path for path in siblings if get_export_name(path) == export_name]
        if len(namesakes) > 1 and root.name != export_name:
            # With a.csv and a.parquet, only the entries of a.sha256 say which it is about.
            subjects.pop(root.with_name(export_name))
            other_names.discard(export_name)
        for paths, is_inside in ((siblings, False), (sorted(self._root.rglob("*")), True)):
            for sidecar in paths:
                # Beside the export, NAME_md5.txt cannot be one of its parts.
                name = (
                    sidecar.name if is_inside else sidecar.name.replace(f"{export_name}_", f"{export_name}.")
                )
                if not (parsed := parse_sidecar_name(name)) or sidecar == root or not sidecar.is_file():
                    continue
                stem, kind = parsed
                subject = subjects.get(sidecar.parent / stem) if stem else None
                if subject is None and (kind == "json" or (stem in other_names and not is_inside)):
                    continue
                if sidecar.stat().st_size <= _MAX_SIDECAR_SIZE:
                    yield (
                        sidecar,
                        kind,
                        subject or (sidecar.parent if is_inside and stem in ("", export_name) else None),
                    )

    def _find_paths(
        self, sidecar: Path, subject: Path | None, statement: Statement, is_about_one_file: bool
    ) -> tuple[Path, ...]:
        """Return the parts that `statement` is about. Raise DataError if it lists one that is absent."""
        subject_file = subject if subject and subject.is_file() else None
        if statement.file_name is None:
            if subject_file:
                return (subject_file,)
            return tuple(path for path in self._part_paths if subject and path.is_relative_to(subject))
        listed = PurePosixPath(statement.file_name.replace("\\", "/"))
        if not listed.name:
            return ()
        if path := self._paths.get(_remove_compression(sidecar.parent / listed)):
            return self._select_comparable(path, listed)
        is_another_file = not listed.is_absolute() and os.path.exists(sidecar.parent / listed)
        if is_another_file and not (subject_file and listed.name == subject_file.name):
            return ()
        # The exporter may have listed the files from another directory, or on another machine.
        for index in range(listed.is_absolute(), len(listed.parts)):
            if path := self._paths.get(_remove_compression(self._base.joinpath(*listed.parts[index:]))):
                return self._select_comparable(path, listed)
        is_data = get_export_name(Path(listed)) != listed.name or GENERATED_NAME.fullmatch(listed.name)
        if subject_file:
            # The file was renamed, was the tool's standard input, or has a path that PowerShell shortened.
            is_renamed = is_about_one_file and (
                listed.name.endswith((subject_file.suffix, "...")) or listed.name in ("-", "stdin")
            )
            return (subject_file,) if is_renamed else ()
        is_archive = listed.name.startswith(f"{self._root.name}.")
        is_inside = subject or sidecar.is_relative_to(self._root) or self._root.name in listed.parts[:-1]
        if is_data and is_inside and not is_archive and not any(map(is_ignored, listed.parts)):
            raise DataError(
                f"{sidecar} lists {listed}, which {self._root} lacks. {_ADVICE.format('its entry')}"
            )
        return ()

    def _select_comparable(self, path: Path, listed: PurePosixPath) -> tuple[Path, ...]:
        """A statement about a compressed file does not hold once that is decompressed or compressed again."""
        return (path,) if listed.name in (path.name, _remove_compression(path).name) else ()

    def _check_statements(self, sidecar: Path, paths: tuple[Path, ...], statements: list[Statement]) -> None:
        checksums = [item for item in statements if item.digest or item.byte_count is not None]
        if checksums and len(paths) == 1:
            (path,) = paths
            match = next((item for item in checksums if _has_content(path, item)), None)
            if match is None:
                raise _describe_mismatch(path, sidecar)
            if match.digest:
                self.verified_paths.add(path)
        # As with checksums, one match suffices: the other numbers can be a size, or an earlier night's count.
        counts = [item.row_count for item in statements if item.row_count is not None]
        line_counts = [item.row_count for item in statements if item.may_count_lines]
        if counts and not (line_counts and sum(map(_count_lines, paths)) in line_counts):
            self._stated_row_counts.append((sidecar, paths, counts))

    def _check_hadoop_checksums(self, path: Path) -> None:
        sidecar = path.with_name(f".{path.name}.crc")
        with translate_read_errors(sidecar):
            if sidecar.is_file() and (expected := sidecar.read_bytes()).startswith(HADOOP_MAGIC):
                if not has_hadoop_checksums(path, expected):
                    raise _describe_mismatch(path, sidecar)
                self.verified_paths.add(path)


def _describe_mismatch(path: Path, sidecar: Path) -> DataError:
    return DataError(
        f"{path} does not have the checksum or size that {sidecar} states, so it is an incomplete copy, is "
        f"truncated or has changed. {_ADVICE.format(sidecar.name)}"
    )


def _remove_compression(path: Path) -> Path:
    return path.with_suffix("") if path.suffix.lower() in COMPRESSION_SUFFIXES else path


def _has_content(path: Path, statement: Statement) -> bool:
    """The statement may be from before `path` was compressed."""
    for is_decompressed in (False, True) if _remove_compression(path) != path else (False,):
        read_chunks = partial(_read_chunks, path, is_decompressed)
        digest, stated_count = statement.digest, statement.byte_count
        if stated_count is None or stated_count == (byte_count := sum(map(len, read_chunks()))):
            if not digest or has_digest(read_chunks, digest, stated_count):
                return True
        elif digest and has_sum_output(read_chunks, digest, stated_count, byte_count):
            return True
    return False


def _count_lines(path: Path) -> int:
    return sum(chunk.count(b"\n") for chunk in _read_chunks(path, is_decompressed=True))


def _read_chunks(path: Path, is_decompressed: bool) -> Iterator[bytes]:
    with translate_read_errors(path), open_decompressed(path) if is_decompressed else path.open("rb") as file:
        yield from iter(partial(file.read, _CHUNK_SIZE), b"")
