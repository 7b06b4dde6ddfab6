"""A checksum or a row count beside an export is checked, in the forms in which tools write them."""

import base64
import gzip
import hashlib
import json
import struct
import zlib

import pytest

from fedcausal.ingest.study import list_sites
from fedcausal.protocol.errors import InputError
from tests.support.export_files import FORMATS, read_export, write_files, write_frame

CONTENT = b"age,dose\n40,1\n50,2\n60,3\n"
TRUNCATED = CONTENT.removesuffix(b"60,3\n")
MD5, SHA1, SHA256, SHA512, BLAKE2 = (
    hashlib.new(name, CONTENT).hexdigest() for name in ("md5", "sha1", "sha256", "sha512", "blake2b")
)
OTHER_SHA256 = hashlib.sha256().hexdigest()
SIDECARS = {
    "sha256sum": ("a.csv.sha256", f"{SHA256}  a.csv\n"),
    "binary_mode": ("a.md5", f"{MD5} *./a.csv\r\n"),
    "standard_input": ("a.csv.sha1", f"{SHA1}  -\n"),
    "renamed": ("a.sha512", f"{SHA512}  /srv/export 2026.csv\n"),
    "b2sum": ("B2SUMS", f"{BLAKE2}  a.csv\n"),
    "several_files": ("SHA256SUMS", f"{OTHER_SHA256}  b.csv\n{SHA256}  out/a.csv\n"),
    "bsd": ("checksums.txt", f"# Nightly\nSHA256 (a.csv) = {SHA256}\n"),
    "openssl": ("delivery.sha256", f"SHA2-256(a.csv)= {SHA256}\n"),
    "digest_alone": ("a.csv.md5.txt", MD5.upper()),
    "base64": ("a.csv.md5", base64.b64encode(bytes.fromhex(MD5))),
    "name_first": ("checksums.csv", f"file,md5\na.csv,{MD5}\n"),
    "certutil": ("sha256.txt", f"SHA256 hash of a.csv:\r\n{SHA256}\r\nCertUtil: -hashfile completed.\r\n"),
    "spaced_certutil": ("a.md5", f"MD5 hash of file C:\\a.csv:\r\n{bytes.fromhex(MD5).hex(' ')}\r\n"),
    "powershell_table": (
        "a.sha256",
        f"Algorithm Hash Path\r\n--- --- ---\r\nSHA256   {SHA256}   C:\\Us...".encode("utf-16"),
    ),
    "powershell_list": ("checksums.txt", f"Algorithm : MD5\nHash      : {MD5}\nPath      : C:\\out\\a.csv\n"),
    "powershell_csv": ("checksums.csv", f'"Algorithm","Hash","Path"\n"SHA256","{SHA256}","C:\\out\\a.csv"\n'),
    "cksum": ("a.csv.cksum", "3976724818 24 a.csv\n"),
    "bsd_sum": ("a.csv.sum", "44876     1 a.csv\n"),
    "system_v_sum": ("a.csv.sum", "1397 1 a.csv\n"),
    "sfv": ("a.sfv", f"; Comment\na.csv {zlib.crc32(CONTENT):08X}\n"),
    "hadoop": (
        ".a.csv.crc",
        b"crc\0" + struct.pack(">3I", 16, zlib.crc32(CONTENT[:16]), zlib.crc32(CONTENT[16:])),
    ),
    "data_package": (
        "datapackage.json",
        json.dumps({"resources": [{"path": "a.csv", "hash": f"sha256:{SHA256}"}]}),
    ),
    "count": ("a.rowcount", "3\n"),
    "wc_all_columns": ("a.wc", " 4  4 24 a.csv\n"),
    "nul_terminated": ("a.sum", f"{SHA256}  a.csv\0"),
    "binary_digest": ("a.sha256", bytes.fromhex(SHA256)),
    "underscore": ("a_md5.txt", MD5),
    "sha3": ("a.checksum", f"SHA3-256(a.csv)= {hashlib.sha3_256(CONTENT).hexdigest()}"),
    "wc": ("a.csv.count", "      4 a.csv\n"),
    "wc_standard_input": ("a.count", "4\n"),
    "wc_of_several_files": ("row_counts.txt", "4 a.csv\n7 b.csv\n11 total\n"),
    "control_file": ("a.ctl", "DATE=20260131\nRECORD_COUNT=3\n"),
    "control_file_with_a_date": ("a.ctl", "20260131\n0000000003\n"),
    "date_before_rows": ("a.ctl", "a.csv|20260131|3\n"),
    "size_and_time_beside_rows": ("a.manifest", "a.csv,24,3,2026-01-31 02:00\n"),
    "log_of_several_nights": ("row_counts.txt", "a.csv,7\na.csv,3\n"),
    "sqlplus": ("a.rows", "3 rows selected.\n"),
    "r": ("a.rowcount", "[1] 3\n"),
    "float": ("a.rowcount", "3.0\n"),
    "crc32": ("a.csv.checksum", f"{zlib.crc32(CONTENT):08x}\n"),
    "name_and_rows": ("a.manifest", "a.csv|3\n"),
    "psql": ("a.rowcount", "COPY 3\n"),
    "psql_query": ("a.rowcount", " count \n-------\n     3\n(1 row)\n"),
    "sqlcmd_query": ("a.rowcount", "-----------\n          3\n\n(1 rows affected)\n"),
    "bcp": ("a.rows", "Starting copy...\n3 rows copied.\n"),
    "json": ("a.csv.json", '{"row_count": 3, "columns": [{"name": "age", "rows": 1}]}'),
}


@pytest.mark.parametrize("form", SIDECARS)
def test_sidecar_accepts_the_original_and_refuses_a_truncated_copy(tmp_path, form):
    path = write_files(tmp_path, dict([("a.csv", CONTENT), SIDECARS[form]]))
    assert read_export(path)["age"] == [40, 50, 60]
    path.write_bytes(TRUNCATED)
    with pytest.raises(InputError, match=f"{SIDECARS[form][0]} states.*truncated"):
        read_export(path)


@pytest.mark.parametrize("form", ["sha256sum", "digest_alone", "several_files", "cksum", "wc", "count"])
def test_sidecar_from_before_the_compression_applies(tmp_path, form):
    path = write_files(tmp_path, dict([("a.csv.gz", gzip.compress(CONTENT)), SIDECARS[form]]))
    assert read_export(path)["age"] == [40, 50, 60]
    path.write_bytes(gzip.compress(TRUNCATED))
    with pytest.raises(InputError, match="truncated"):
        read_export(path)


@pytest.mark.parametrize(
    "files",
    [
        {"SHA256SUMS": f"{OTHER_SHA256}  b.csv\n"},
        {"SHA256SUMS": f"{OTHER_SHA256}  old/a.csv\n", "old/a.csv": ""},
        {"old.csv.sha256": f"{OTHER_SHA256}  a.csv\n", "old.csv": ""},
        {"a.sha256": f"{OTHER_SHA256}  a.zip\n"},
        {"a.csv.gz.sha256": f"{OTHER_SHA256}  a.csv.gz\n"},
        {"a.sha256": OTHER_SHA256, "a.parquet": ""},
        {"a.json": '[{"age": 40, "rows": 7}]'},
        {"a.json": json.dumps({"url": "https://example.org/etl", "hash": OTHER_SHA256[:40]})},
        {"a.ctl": "OPTIONS (\nROWS=64\n)\nLOAD DATA INFILE 'a.csv'\n"},
        {"a.ctl": "20260131\n"},
        {"a.ctl": "a.csv,20260131020000\n"},
        {"manifest.json": '{"row_count": 7}'},
    ],
)
def test_statement_about_something_else_is_ignored(tmp_path, files):
    assert read_export(write_files(tmp_path, {"a.csv": CONTENT} | files))["age"] == [40, 50, 60]


@pytest.mark.parametrize("suffix", FORMATS)
def test_row_count_includes_rows_without_values(tmp_path, suffix):
    path = write_frame(tmp_path, suffix, {"age": [40, None, None], "note": ["a\nb", "c", ""]})
    write_files(tmp_path, {"site.rowcount": "3"})
    assert read_export(path) == {"age": [40]}
    write_files(tmp_path, {"site.rowcount": "4"})
    with pytest.raises(InputError, match="states 4"):
        read_export(path)


@pytest.mark.parametrize(
    ("name", "line"),
    [
        ("a/SHA256SUMS", SHA256 + "  ./{}"),
        ("a/checksums.txt", SHA256 + "  /srv/out/{}"),
        ("a.md5", MD5 + "  a/{}"),
        ("manifest-sha256.txt", SHA256 + "  a/{}"),
        ("a/row_counts.txt", "4 {}"),
        ("a.rowcount", "6"),
    ],
)
def test_truncated_or_absent_part_of_a_directory_is_refused(tmp_path, name, line):
    part_names = ["flag=0/p.csv", "flag=1/p.csv"]
    files = {f"a/{part_name}": CONTENT for part_name in part_names}
    path = write_files(tmp_path, files | {name: "\n".join(map(line.format, [*part_names, "README.txt"]))})
    assert len(read_export(path)["age"]) == 6
    (path / part_names[1]).write_bytes(TRUNCATED)
    with pytest.raises(InputError, match="truncated"):
        read_export(path)
    (path / part_names[1]).unlink()
    with pytest.raises(InputError, match=r"flag=1/p\.csv, which .* lacks|has 3 rows"):
        read_export(path)


def test_manifest_of_redshift_is_checked(tmp_path):
    meta = {"content_length": len(CONTENT), "record_count": 4}
    entries = [{"url": f"s3://bucket/out/000{index}_part_00", "meta": meta} for index in range(2)]
    manifest = json.dumps({"entries": entries, "meta": {"content_length": 48, "record_count": 8}})
    path = write_files(
        tmp_path, {"a/0000_part_00": CONTENT, "a/0001_part_00": CONTENT, "a/manifest": manifest}
    )
    assert len(read_export(path)["age"]) == 6
    (path / "0001_part_00").write_bytes(CONTENT[:-2] + b"\n")
    with pytest.raises(InputError, match="truncated"):
        read_export(path)
    (path / "0001_part_00").unlink()
    with pytest.raises(InputError, match="lacks"):
        read_export(path)


@pytest.mark.parametrize("text", ["3 a.csv\n", "3\n"])
def test_count_in_the_form_of_wc_may_also_count_rows(tmp_path, text):
    path = write_files(tmp_path, {"a.csv": CONTENT, "a.count": text})
    assert read_export(path)["age"] == [40, 50, 60]
    path.write_bytes(TRUNCATED.removesuffix(b"50,2\n"))
    with pytest.raises(InputError, match="truncated"):
        read_export(path)


@pytest.mark.parametrize("text", ["5,000", "Rows: 5,000", "5.000 rows", "5 000"])
def test_row_count_may_have_thousands_separators(tmp_path, text):
    path = write_files(tmp_path, {"a.csv": "flag\n" + "1\n" * 5000, "a.rowcount": text})
    assert len(read_export(path)["flag"]) == 5000
    path.write_text("flag\n" + "1\n" * 5)
    with pytest.raises(InputError, match="states 5,000"):
        read_export(path)


@pytest.mark.parametrize(
    "files",
    [
        {"a.rowcount": "20260131"},
        {"a.ctl": "RECORD_COUNT=20260131"},
        {"a.rowcount": " count \n-------\n 20260131\n(1 row)\n"},
    ],
)
def test_row_count_that_resembles_a_date_is_checked(tmp_path, files):
    with pytest.raises(InputError, match="states 20,260,131"):
        read_export(write_files(tmp_path, {"a.csv": "age\n40\n"} | files))


def test_empty_checksum_file_is_refused(tmp_path):
    with pytest.raises(InputError, match="states no checksum"):
        read_export(write_files(tmp_path, {"a.csv": CONTENT, "a.csv.sha256": ""}))


def test_sidecars_are_no_sites_and_similar_names_are(tmp_path):
    names = ["a.csv", "counts.txt", "manifest.csv", "north_sha256.csv", "a.csv.sha1", "a.count", "SHA256SUMS"]
    write_files(tmp_path, {f"sites/{name}": "" for name in names})
    assert list(list_sites(tmp_path)) == ["a", "counts", "manifest", "north_sha256"]
