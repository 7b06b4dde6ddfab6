"""Parses a sidecar: a file beside an export that states its checksums, sizes or row counts."""

import base64
import codecs
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedcausal.protocol.text_values import THOUSANDS_SEPARATOR

_HEX = r"(?<![0-9a-z])(?:[0-9a-f]{32}|[0-9a-f]{40}|[0-9a-f]{56}|(?:[0-9a-f]{32}){2,4})(?![0-9a-z])"
# MD5, SHA-1, SHA-256 and SHA-512, as cloud storage states them.
_BASE64 = r"[0-9a-z+/]{22}==|[0-9a-z+/]{27}=|[0-9a-z+/]{43}=|[0-9a-z+/]{86}=="
_ALGORITHM = r"(?:md5|sha|blake)[\w-]*"
_DIGEST = rf"(?P<digest>{_HEX}|{_BASE64})"
_ROW_COUNT_KEY = r"(?:total|num|n|number.of)?[ _-]?(?:row|rec|record)s?[ _-]?(?:count|cnt)?"
_ROW_COUNT = rf"(?P<row_count>[0-9]{{1,3}}(?:{THOUSANDS_SEPARATOR}[0-9]{{3}})+|[0-9]+)(?:\.0)?"
_COMPACT_DATE = re.compile(r"20[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])([0-9]{4}|[0-9]{6})?")
_FLAGS = re.IGNORECASE | re.MULTILINE

# Each matches whole lines, and the first that matches a line applies.
_CHECKSUM_FORMS = (
    # certutil, in any language.
    rf"{_ALGORITHM}[ -]hash \S+ (?:file )?(?P<name>.+):\n{_DIGEST}",
    # Get-FileHash | Format-List.
    rf"hash *: {_DIGEST}\npath *: (?P<name>.+)",
    # sha256sum --tag, BSD and OpenSSL.
    rf"(?:(?:md5|sha(?:2-)?[0-9]+|blake2b(?:-512)?) ?)?\((?P<name>.+)\) ?= ?{_DIGEST}",
    # sha256sum, Get-FileHash as a table or as CSV, and a digest alone.
    rf'\\?(?:"?{_ALGORITHM}"?[ ,;:=]+)?"?{_DIGEST}"?(?:[ \t,;|]+[*"]?(?P<name>.+?)"?)?',
    # gsutil hash.
    rf"hash \(md5\):\s+{_DIGEST}",
    rf'"?(?P<name>[^\n"]+?\.\w+)"?[ \t,;|:=]+"?{_DIGEST}"?',
    # cksum, and `sum`, which states blocks in place of bytes.
    r"(?P<digest>[0-9]{1,10}) +(?P<byte_count>[0-9]+)(?: (?P<name>.+))?",
    # SFV, and a CRC-32 alone.
    r"(?:(?P<name>[^;\n].*\.\w+) )?(?P<digest>[0-9a-f]{8})",
)
_ROW_COUNT_FORMS = (
    # A number with a key, and as database clients report it.
    rf"(?:copy |{_ROW_COUNT_KEY} *[=:,|\t] *){_ROW_COUNT}(?: rows?)?",
    rf"\(?{_ROW_COUNT} (?:row|record)s?(?: (?:affected|copied|selected|exported|written))?[.)]?",
    # A number alone, also as R prints it.
    rf"(?P<unlabelled>)(?:\[1\] )?{_ROW_COUNT}",
    # wc, with or without -l.
    r"(?P<line_count>[0-9]+)[ \t]+(?:[0-9]+ +[0-9]+ )?+(?!total$)(?P<name>\S.*)",
    # A file name, and fields such as its date, its size and its row count.
    r'"?(?P<name>[^\n",;|=]+\.[a-z]\w*)"?[ \t,;|:=]+(?P<unlabelled>[0-9][-0-9 \t,;|:/TZ]*)',
)
_JSON_KEYS = {
    "name": r"path|url|file_?(name)?",
    "digest": rf"hash|checksum|digest|{_ALGORITHM}",
    "byte_count": r"bytes|content_length|size_bytes",
    "row_count": _ROW_COUNT_KEY,
}


@dataclass(frozen=True)
class Statement:
    """What a sidecar states about one file or, without `file_name`, about whatever it is named after."""

    file_name: str | None
    # In lower-case hexadecimal. Those of `cksum` and `sum` are decimal, and come with `byte_count`.
    digest: str | None = None
    byte_count: int | None = None
    row_count: int | None = None
    # Whether `row_count` may be the number of lines, which includes the header.
    may_count_lines: bool = False


def read_statements(path: Path, kind: str) -> list[Statement]:
    """`kind` is the word that marks `path` as a sidecar, such as "sha256". Other lines are ignored."""
    content = path.read_bytes()
    # Windows PowerShell redirects its output as UTF-16.
    text = content.decode("utf-16" if content.startswith(codecs.BOM_UTF16_LE) else "utf-8-sig", "replace")
    if text.lstrip().startswith(("{", "[")):
        with suppress(ValueError, RecursionError):
            return list(_parse_json(json.loads(text), is_root=True))
    if kind == "ctl" and "load data" in text.lower():
        # In a control file of SQL*Loader, ROWS is the size of a batch.
        return []
    text = "\n".join(filter(None, map(str.strip, text.replace("\0", "\n").splitlines())))
    # The footer of `SELECT COUNT(*)` counts the rows of its own result.
    text = re.sub(r"^([0-9]+)\n\(?1 rows?\b.*$", r"\1", text, flags=_FLAGS)
    # An earlier certutil separates the bytes of a digest.
    text = re.sub(
        r"^([0-9a-f]{2} ){15,}[0-9a-f]{2}$", lambda match: match[0].replace(" ", ""), text, flags=_FLAGS
    )
    forms: tuple[str, ...] = _CHECKSUM_FORMS
    if not is_checksum_kind(kind):
        # The short checksums of the last two forms could be row counts.
        forms = (*_CHECKSUM_FORMS[:-2], *_ROW_COUNT_FORMS)
    statements: list[Statement] = []
    for pattern in (re.compile(f"^(?:{form})$", _FLAGS) for form in forms):
        for match in pattern.finditer(text):
            fields = match.groupdict()
            fields.setdefault("row_count", fields.get("line_count"))
            may_count_lines = "line_count" in fields or kind in ("wc", "lines", "count", "cnt")
            statements += (
                _create_statement(fields | {"row_count": count}, may_count_lines)
                for count in _list_row_counts(fields, kind)
            )
        text = pattern.sub("", text)
    if not statements and is_checksum_kind(kind):
        # `openssl dgst -binary` writes the bytes of the digest.
        is_binary = "\ufffd" in text and re.fullmatch(_HEX, content.hex())
        return [
            Statement(None, digest)
            for digest in re.findall(_HEX, content.hex() if is_binary else text.lower())
        ]
    return statements


def is_checksum_kind(kind: str) -> bool:
    return bool(re.search("md5|sha|sum|b2|hash|sfv", kind))


def _list_row_counts(fields: dict[str, str], kind: str) -> list[str]:
    """Return each number of a matched line that may be its row count. A control file also has dates."""
    if "unlabelled" not in fields:
        return [fields["row_count"]]
    numbers = filter(str.isdecimal, re.split(r"[ \t,;|]+", fields["unlabelled"]))
    return [
        number
        for number in ([fields["row_count"]] if fields["row_count"] else numbers)
        if kind not in ("ctl", "manifest") or not _COMPACT_DATE.fullmatch(number)
    ]


def _parse_json(value: object, is_root: bool = False) -> Iterator[Statement]:
    """Covers Redshift's manifest, a Frictionless data package, and Get-FileHash | ConvertTo-Json."""
    if isinstance(value, dict):
        items = value | value["meta"] if isinstance(value.get("meta"), dict) and not is_root else value
        fields = {
            field: str(item)
            for key, item in items.items()
            for field, pattern in _JSON_KEYS.items()
            if re.fullmatch(pattern, key, _FLAGS) and type(item) is (int if field.endswith("count") else str)
        }
        if "name" not in fields and fields.get("digest") == items.get("hash"):
            # It can be the commit of the exporting program.
            fields.pop("digest", None)
        match = re.fullmatch(rf"(?:{_ALGORITHM}:)?{_DIGEST}", fields.pop("digest", ""), _FLAGS)
        if is_root or "name" in fields:
            # Redshift counts the header. A stated size shows any truncation.
            yield _create_statement(fields | (match.groupdict() if match else {}), "byte_count" in fields)
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from _parse_json(item)


def _create_statement(fields: dict[str, str], may_count_lines: bool) -> Statement:
    digest = fields.get("digest")
    if digest:
        digest = base64.b64decode(digest).hex() if digest.endswith("=") else digest.lower()
    byte_count, row_count = (
        int(re.sub(THOUSANDS_SEPARATOR, "", fields[key])) if fields.get(key) else None
        for key in ("byte_count", "row_count")
    )
    return Statement(fields.get("name"), digest, byte_count, row_count, may_count_lines)
