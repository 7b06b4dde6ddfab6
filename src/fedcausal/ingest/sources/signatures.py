"""Names the format of a file that cannot be read as its suffix says, and the remedy."""

import re
from pathlib import Path

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.sources.decompression import open_decompressed
from fedcausal.ingest.sources.files import COMPRESSION_SUFFIXES, FORMAT_ADVICE, find_content_suffix

_HEAD_SIZE = 512
# By the usual suffix: the name of the format, and a pattern of its first bytes.
_READABLE_FORMATS = {
    ".gz": ("gzip", rb"\x1f\x8b\x08"),
    ".bz2": ("bzip2", rb"BZh[1-9](1AY&SY|\x17rE8P\x90)"),
    ".xz": ("xz", rb"\xfd7zXZ\0"),
    ".zst": ("Zstandard", rb"\x28\xb5\x2f\xfd"),
    ".lz4": ("LZ4", rb"\x04\x22\x4d\x18"),
    ".zip": ("zip", rb"PK\x03\x04"),
    ".parquet": ("Parquet", rb"PAR1\x15"),
    ".sas7bdat": ("SAS", rb"\0{12}\xc2\xea\x81\x60"),
    ".dta": ("Stata", rb"<stata_dta>|[\x68-\x73][\x01\x02]\x01\0"),
}
_ARCHIVE_FORMATS = {
    ".tar": ("tar", rb".{257}ustar(\0|  \0)"),
    ".7z": ("7-Zip", rb"7z\xbc\xaf"),
    ".rar": ("RAR", rb"Rar!\x1a"),
    ".Z": ("compress", rb"\x1f\x9d"),
    ".lzo": ("LZO", rb"\x89LZO"),
    ".sz": ("Snappy", rb"\xff\x06\0\0sNaPpY"),
}
_OTHER_FORMATS = {
    ".xlsx": ("spreadsheet", rb"PK\x03\x04.{26}(\[Content_Types\]|_rels/|docProps/|xl/|mimetype)"),
    ".xls": ("Microsoft Office", rb"\xd0\xcf\x11\xe0"),
    ".sav": ("SPSS", rb"\$FL[23]@"),
    ".xpt": ("SAS transport", rb"HEADER RECORD\*{7}"),
    ".arrow": ("Arrow", rb"ARROW1\0"),
}
_FORMATS = _OTHER_FORMATS | _ARCHIVE_FORMATS | _READABLE_FORMATS


def check_signature(path: Path) -> None:
    """Raise DataError if the first bytes of `path`, or of its content, contradict its suffix."""
    with path.open("rb") as file:
        suffix = _detect_suffix(file.read(_HEAD_SIZE))
    if suffix and (suffix != path.suffix.lower() or suffix not in _READABLE_FORMATS):
        remedy = f"give its name the suffix {suffix}" if suffix in _READABLE_FORMATS else "extract it"
        raise _describe_format(f"{path} is", suffix, remedy)
    if path.suffix.lower() in COMPRESSION_SUFFIXES:
        with open_decompressed(path) as file:
            suffix = _detect_suffix(file.read(_HEAD_SIZE))
        if suffix and (suffix != find_content_suffix(path) or suffix in COMPRESSION_SUFFIXES):
            raise _describe_format(f"{path} holds a file", suffix, "extract it")


def _detect_suffix(head: bytes) -> str | None:
    return next((suffix for suffix, (_, start) in _FORMATS.items() if re.match(start, head, re.DOTALL)), None)


def _describe_format(subject: str, suffix: str, remedy: str) -> DataError:
    return DataError(
        f"{subject} in {_FORMATS[suffix][0]} format; {FORMAT_ADVICE if suffix in _OTHER_FORMATS else remedy}"
    )
