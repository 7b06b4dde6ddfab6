"""Writes a minimal SAS data set: little-endian, with 32-bit offsets."""

import struct

_PAGE_SIZE = 4096
_MAGIC = bytes(12) + bytes.fromhex("c2ea8160b31411cfbd92080009c7318c181f1011")
UTF8_CODE, ASCII_CODE, WINDOWS_1252_CODE = 20, 28, 62


def _build_page(page_type, block_count, subheader_count, content):
    header = bytes(16) + struct.pack("<4H", page_type, block_count, subheader_count, 0)
    return (header + content).ljust(_PAGE_SIZE, b"\0")


def _build_metadata_page(names, is_text, row_count, lengths, formats):
    def build_list(signature, entries):
        return signature + bytes(8) + b"".join(entries) + bytes(8)

    sizes = struct.pack("<5I", sum(lengths), row_count, 0, 0, len(names))
    text = b" " * 32 + b"".join(name.encode().ljust(32) for name in (*names, *formats))
    subheaders = [
        (b"\xf7" * 4 + bytes(16) + sizes).ljust(480, b"\0"),
        b"\xf6" * 4 + struct.pack("<2I", len(names), 0),
        b"\xfd\xff\xff\xff" + struct.pack("<H", len(text)) + text[2:],
        build_list(
            b"\xff" * 4, (struct.pack("<4H", 0, 32 * (i + 1), len(n), 0) for i, n in enumerate(names))
        ),
        build_list(
            b"\xfc\xff\xff\xff",
            (struct.pack("<2I2H", sum(lengths[:i]), lengths[i], 0, 1 + t) for i, t in enumerate(is_text)),
        ),
        *(
            b"\xfe\xfb\xff\xff" + bytes(30) + struct.pack("<3H", 0, 32 * index, len(name)) + bytes(12)
            for index, name in enumerate(formats, 1 + len(names))
        ),
    ]
    offset, pointers = 24 + 12 * len(subheaders), b""
    for subheader in subheaders:
        pointers += struct.pack("<3I", offset, len(subheader), 0)
        offset += len(subheader)
    return _build_page(0, len(subheaders), len(subheaders), pointers + b"".join(subheaders))


def encode_sas(columns, encoding_code=UTF8_CODE, has_deleted_rows=False, lengths=None, formats=None):
    """A column is a list of floats or of bytes. `lengths` and `formats` have one entry for each column."""
    lengths, formats = lengths or [8] * len(columns), formats or [""] * len(columns)
    is_text = [isinstance(values[0], bytes) for values in columns.values()]
    rows = [b"".join(map(_encode_value, row, lengths)) for row in zip(*columns.values(), strict=True)]
    pages = [_build_metadata_page(list(columns), is_text, len(rows), lengths, formats)]
    page_row_count = (_PAGE_SIZE - 24) // sum(lengths)
    for start in range(0, len(rows), page_row_count):
        page_rows = rows[start : start + page_row_count]
        pages.append(
            _build_page(0x180 if has_deleted_rows else 0x100, len(page_rows), 0, b"".join(page_rows))
        )
    header = bytearray(_MAGIC.ljust(1024, b"\0"))
    header[37], header[70] = 1, encoding_code
    struct.pack_into("<3I", header, 196, len(header), _PAGE_SIZE, len(pages))
    return bytes(header) + b"".join(pages)


def _encode_value(value, length):
    return value.ljust(length)[:length] if isinstance(value, bytes) else struct.pack("<d", value)[-length:]
