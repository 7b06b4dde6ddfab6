"""A file that cannot be read is refused with its true format and a remedy."""

import bz2
import gzip
import io
import lzma
import tarfile
import zipfile

import pandas as pd
import pytest

from fedcausal.protocol.errors import InputError
from tests.support.export_files import read_export, write_files
from tests.support.sas_files import encode_sas

CONTENT = b"age\n40\n"


def encode_zip(name, content, method=zipfile.ZIP_STORED):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr(zipfile.ZipInfo(name), content)
    encoded = bytearray(buffer.getvalue())
    encoded[8] = encoded[encoded.rfind(b"PK\x01\x02") + 10] = method
    return bytes(encoded)


def encode_tar():
    member = tarfile.TarInfo("a.csv")
    member.size = len(CONTENT)
    return member.tobuf() + CONTENT.ljust(1536, b"\0")


FILES = {
    "deflate64.zip": (encode_zip("a.csv", CONTENT, 9), "Deflate64.*extract it"),
    "ppmd.zip": (encode_zip("a.dta", CONTENT, 98), "PPMd.*extract it"),
    "cut.zip": (encode_zip("a.csv", CONTENT)[:50], "copy it again"),
    "a.sas7bdat.gz": (gzip.compress(encode_sas({"age": [40.0]})), "SAS format; extract it"),
    "a.dta.xz": (lzma.compress(b"<stata_dta><header>"), "Stata format; extract it"),
    "a.parquet.bz2": (bz2.compress(pd.DataFrame({"age": [40]}).to_parquet()), "Parquet format; extract it"),
    "a.tar.gz": (gzip.compress(encode_tar()), "tar format; extract it"),
    "twice.csv.gz": (gzip.compress(gzip.compress(CONTENT)), "gzip format; extract it"),
    "gzip.csv": (gzip.compress(CONTENT), r"gzip format; give its name the suffix \.gz"),
    "xz.csv.gz": (lzma.compress(CONTENT), r"xz format; give its name the suffix \.xz"),
    "plain.csv.gz": (CONTENT, r"remove the suffix \.gz"),
    "a.7z": (b"7z\xbc\xaf\x27\x1c", "7-Zip format; extract it"),
    "a.csv.snappy": (b"\0\0\0\7", "extract it if it is compressed"),
    "workbook.csv": (encode_zip("[Content_Types].xml", b""), "spreadsheet format; export the records as"),
}


@pytest.mark.parametrize("name", FILES)
def test_refusal_names_the_format_and_the_remedy(tmp_path, name):
    content, expected_message = FILES[name]
    with pytest.raises(InputError, match=expected_message):
        read_export(write_files(tmp_path, {name: content}))
