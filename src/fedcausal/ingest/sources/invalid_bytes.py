"""Escapes invalid UTF-8 reversibly, since pyarrow decodes a ragged row before it calls the row's handler."""

import re

import pyarrow as pa

# A Unicode noncharacter. Two hexadecimal digits follow it.
_MARKER = "\ufdd0"
_CHARACTER_TO_ESCAPE = re.compile(f"[\udc80-\udcff{_MARKER}]")
_ESCAPED_BYTE = re.compile(f"{_MARKER}([0-9a-f]{{2}})".encode())


def escape_invalid_bytes(content: bytes) -> bytes:
    def escape_character(match: re.Match[str]) -> str:
        return "".join(f"{_MARKER}{byte:02x}" for byte in match[0].encode(errors="surrogateescape"))

    if content.isascii():
        return content
    return _CHARACTER_TO_ESCAPE.sub(escape_character, content.decode(errors="surrogateescape")).encode()


def restore_invalid_bytes(column: pa.Array) -> pa.Array:
    """`column` is binary, and holds fields of the output of `escape_invalid_bytes`."""
    if _MARKER.encode() not in column.buffers()[2].to_pybytes():
        return column
    fields = [
        field and _ESCAPED_BYTE.sub(lambda match: bytes([int(match[1], 16)]), field)
        for field in column.to_pylist()
    ]
    return pa.array(fields, pa.binary())
