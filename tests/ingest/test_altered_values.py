"""Codes and identifiers that an exporting tool has rounded, truncated or decoded wrongly."""

import struct

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.validation.identifiers import hash_identifiers
from fedcausal.protocol.errors import InputError
from tests.support.export_files import DICTIONARY, FORMATS, read_export, write_files, write_frame
from tests.support.sas_files import encode_sas

LONG_CODE = 41234511000001107
# How tools write an integer of 17 digits.
ROUNDINGS = {
    "pandas": lambda number: repr(float(number)),
    "spreadsheet": lambda number: f"{number:.5E}",
    "spreadsheet_with_comma": lambda number: f"{number:.5E}".replace(".", ","),
    "narrow_cell": lambda number: f"{number:.2E}",
    "saved_twice": lambda number: f"{float(f'{number:.5E}'):.0f}",
    "number_format": lambda number: str(number // 100 * 100),
    "sas": lambda number: f"{number:.7E}".replace("+", ""),
    "r": lambda number: f"{number:.15g}",
    "integer_of_float": lambda number: str(int(float(number))),
    "fixed_point": lambda number: f"{number:.1f}",
}


def write_groups(directory, suffix, values, code, key="codes", settings=""):
    """`code` is level 1, and the catch-all level is 2."""
    entries = f'{key}."{code}" = "infection"\nprefixes."" = "other"'
    return write_frame(
        directory, suffix, {"group": values, "age": 40}, f"{settings}\n[variables.group]\n{entries}"
    )


@pytest.mark.parametrize("key", ["codes", "prefixes"])
@pytest.mark.parametrize("tool", ROUNDINGS)
def test_rounded_code_is_not_read_as_the_catch_all(tmp_path, tool, key):
    path = write_groups(tmp_path, "csv", ["312345009", ROUNDINGS[tool](LONG_CODE)], LONG_CODE, key)
    with pytest.raises(InputError, match=f"line 3, column 'group'.*may be the code {LONG_CODE}"):
        read_export(path)


@pytest.mark.parametrize("suffix", FORMATS[1:])
@pytest.mark.parametrize(("code", "dtype"), [(LONG_CODE, np.float64), (40163554, np.float32)])
def test_code_that_a_float_has_rounded_is_refused(tmp_path, suffix, code, dtype):
    with pytest.raises(InputError, match=f"may be the code {code}"):
        read_export(write_groups(tmp_path, suffix, np.array([5, code], dtype), code))


def test_scientific_notation_hides_no_prefix(tmp_path):
    with pytest.raises(InputError, match="may be the code 412"):
        read_export(write_groups(tmp_path, "csv", ["4.1234511E7"], 412, "prefixes"))


@pytest.mark.parametrize(
    ("values", "code"),
    [
        ([LONG_CODE, LONG_CODE - 3, LONG_CODE - 7], LONG_CODE),
        ([40163554.0, 40163552.0, 40163555.0], 40163554),
        (["123456", "1e+05", "9.87654e+16"], 123456),
        (["1A00", "1E50", "2E65.0"], "1A00"),
        (["Ödem", "Übelkeit", "?sepsis"], "Ödem"),
        (["грипп", "ожог", "肺炎"], "грипп"),
        (["N18", "Nausea", "#3"], "N18"),
    ],
)
@pytest.mark.parametrize("suffix", FORMATS[:2])
def test_other_codes_are_read_as_the_catch_all(tmp_path, suffix, values, code):
    assert read_export(write_groups(tmp_path, suffix, values, code))["group"] == [1, 2, 2]


@pytest.mark.parametrize("suffix", FORMATS)
def test_null_markers_of_tools_are_missing(tmp_path, suffix):
    markers = ["#NULL!", "(null)", "[NULL]", "<null>", "{null}"]
    assert read_export(write_groups(tmp_path, suffix, markers, "A"))["group"] == [None] * 5
    assert read_export(write_frame(tmp_path, suffix, {"dose": markers, "age": 40}))["dose"] == [None] * 5


@pytest.mark.parametrize(
    "marker",
    ["None", "NaT", "nil", "missing", "(blank)", "*NULL*", "n.a.", "#VALUE!", "#DIV/0!", "#NV", "--"],
)
def test_possible_null_marker_needs_a_declaration(tmp_path, marker):
    with pytest.raises(InputError, match="marker for a missing value"):
        read_export(write_groups(tmp_path, "csv", [marker], "N", "prefixes"))
    path = write_groups(tmp_path, "csv", [marker], "N", "prefixes", f'missing = ["{marker}"]')
    assert read_export(path)["group"] == [None]
    assert read_export(write_groups(tmp_path, "csv", [marker], marker))["group"] == [1]


@pytest.mark.parametrize("key", ["codes", "prefixes"])
@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize(
    ("code", "written", "read"),
    [
        ("Ödem", "utf-8", "cp1252"),
        ("Ödem", "cp850", "cp1252"),
        ("Ödem", "ascii", "ascii"),
        ("1\u20132", "cp1252", "latin-1"),
        ("грипп", "cp1251", "cp1252"),
    ],
)
def test_wrongly_decoded_code_is_not_read_as_the_catch_all(tmp_path, suffix, key, code, written, read):
    path = write_groups(tmp_path, suffix, [code.encode(written, "replace").decode(read)], code, key)
    with pytest.raises(InputError, match="in another encoding"):
        read_export(path)


@pytest.mark.parametrize("version", [114, 117, 118])
@pytest.mark.parametrize(("text", "encoding"), [("cœur", "cp1252"), ("cœur", "utf-8"), ("Ödem", None)])
def test_encoding_applies_to_stata_formats_that_state_none(tmp_path, version, text, encoding):
    path = write_groups(
        tmp_path, "dta", [text], text, settings=f'encoding = "{encoding}"' if encoding else ""
    )
    stored = text.encode(encoding).decode("latin-1") if encoding and version < 118 else text
    pd.DataFrame({"group": [stored, "x"]}).to_stata(path, write_index=False, version=version)
    assert read_export(path)["group"] == [1, 2]


def truncate_number(number, length):
    return struct.unpack("<d", struct.pack("<d", number)[-length:].rjust(8, b"\0"))[0]


def write_short_numbers(directory, kind, name, values, length, mapping_text):
    """Write a SAS data set, or what converting it gives."""
    if kind == "sas7bdat":
        content = encode_sas({name: values, "age": [40.0] * len(values)}, lengths=[length, 8])
        return write_files(directory, {"site.sas7bdat": content, "site.mapping.toml": mapping_text})
    values = [truncate_number(value, length) for value in values]
    column = [f"{value:.11g}" for value in values] if kind == "csv" else values
    return write_frame(directory, kind, {name: column, "age": 40}, mapping_text)


SHORT_FORMATS = pytest.mark.parametrize(
    ("kind", "length"), [*(("sas7bdat", length) for length in range(3, 9)), *((kind, 4) for kind in FORMATS)]
)


@SHORT_FORMATS
def test_declared_codes_match_in_short_sas_numbers(tmp_path, kind, length):
    mapping_text = 'missing = [99.9, -9.99]\nvariables.dose.codes = { "88.8" = 0 }'
    path = write_short_numbers(tmp_path, kind, "dose", [99.9, -9.99, 88.8, 99.75], length, mapping_text)
    assert read_export(path)["dose"] == [None, None, 0, 99.75]


@SHORT_FORMATS
@pytest.mark.parametrize("key", ["codes", "prefixes"])
def test_levels_match_in_short_sas_numbers(tmp_path, kind, length, key):
    mapping_text = f'[variables.group]\n{key}."250.1" = "infection"\nprefixes."" = "other"'
    path = write_short_numbers(tmp_path, kind, "group", [250.1, 250.2, 250], length, mapping_text)
    assert read_export(path)["group"] == [1, 2, 2]


@SHORT_FORMATS
def test_valid_values_match_in_short_sas_numbers(tmp_path, kind, length):
    values = [*range(100), *[999.9] * 20]
    with pytest.raises(InputError, match="'dose' has 999"):
        read_export(write_short_numbers(tmp_path, kind, "dose", values, length, ""))
    assert read_export(
        write_short_numbers(tmp_path, kind, "dose", values, length, "variables.dose.valid = [999.9]")
    )


def hash_column(directory, suffix, identifiers):
    path = write_frame(directory, suffix, {"mrn": identifiers, "age": 40}, 'patient_id = "mrn"')
    return hash_identifiers(open_source(path, DICTIONARY), b"").tolist()


def draw_identifiers(digit_count, row_count=30):
    generator = np.random.default_rng(digit_count)
    return np.unique(generator.integers(10 ** (digit_count - 1), 10**digit_count, row_count)).tolist()


@pytest.mark.parametrize("tool", ROUNDINGS)
def test_rounded_identifiers_are_refused(tmp_path, tool):
    with pytest.raises(InputError, match="column 'mrn': the patient identifiers may have lost digits"):
        hash_column(tmp_path, "csv", list(map(ROUNDINGS[tool], draw_identifiers(17))))


@pytest.mark.parametrize(
    ("suffix", "identifiers"),
    [
        ("csv", ["123456789012", "1.23457E+11"]),
        ("csv", ["1.23457e+06"]),
        ("csv", ["1.2345679E12"]),
        ("csv", np.array(draw_identifiers(9), np.float32).astype(int)),
        ("parquet", [float(LONG_CODE)]),
        ("dta", np.array([123456789], np.float32)),
    ],
)
def test_identifier_beyond_the_precision_of_its_notation_is_refused(tmp_path, suffix, identifiers):
    with pytest.raises(InputError, match="may have lost digits"):
        hash_column(tmp_path, suffix, identifiers)


def test_identifier_beyond_its_sas_length_is_refused(tmp_path):
    def hash_identifier(length):
        path = write_short_numbers(tmp_path, "sas7bdat", "mrn", [12345679], length, 'patient_id = "mrn"')
        return hash_identifiers(open_source(path, DICTIONARY), b"").tolist()

    assert hash_identifier(5) == hash_column(tmp_path, "csv", [12345679])
    with pytest.raises(InputError, match="exact only up to 2097152"):
        hash_identifier(4)


@pytest.mark.parametrize("digit_count", [6, 9, 12, 15])
def test_identifiers_that_a_float_holds_exactly_are_unchanged(tmp_path, digit_count):
    identifiers = draw_identifiers(digit_count, 300)
    floats, expected = np.array(identifiers, float), hash_column(tmp_path, "csv", identifiers)
    assert all(hash_column(tmp_path, suffix, floats) == expected for suffix in FORMATS)
    assert hash_column(tmp_path, "csv", pa.array(floats).cast(pa.string()).to_pylist()) == expected


@pytest.mark.parametrize(
    "identifiers",
    [
        draw_identifiers(18),
        [f"{number}{number}" for number in draw_identifiers(15)],
        list(range(10**8, 10**8 + 10**6, 1000)),
        list(range(10**17, 10**17 + 100)),
    ],
)
def test_long_and_round_identifiers_are_accepted(tmp_path, identifiers):
    assert len(hash_column(tmp_path, "csv", identifiers)) == len(identifiers)


@pytest.mark.parametrize("separator", [",", ".", " ", "\xa0", "'"])
def test_thousands_separators_change_no_identifier_and_no_long_code(tmp_path, separator):
    identifiers = [*draw_identifiers(5), LONG_CODE]
    texts = [f"{number:,}".replace(",", separator) for number in identifiers]
    assert hash_column(tmp_path, "csv", texts) == hash_column(tmp_path, "csv", identifiers)
    path = write_groups(tmp_path, "csv", [texts[-1], f"{LONG_CODE}.00"], LONG_CODE)
    assert read_export(path)["group"] == [1, 1]


def test_text_marker_of_a_spreadsheet_changes_no_identifier(tmp_path):
    assert hash_column(tmp_path, "csv", ['="0012"', "'34"]) == hash_column(tmp_path, "csv", [12, 34])


@pytest.mark.parametrize("text", ["E11\0\0", "\u200bE11", '="E11"', "'E11"])
def test_padded_code_is_not_read_as_the_catch_all(tmp_path, text):
    with pytest.raises(InputError, match="may be 'E11' with padding"):
        read_export(write_groups(tmp_path, "csv", [text], "E11"))


@pytest.mark.parametrize("content", [b"E11", "ödem".encode(), b""])
def test_undecoded_bytes_are_not_read_as_the_catch_all(tmp_path, content):
    """pandas writes them so after `read_sas` without an encoding."""
    with pytest.raises(InputError, match="undecoded bytes"):
        read_export(write_groups(tmp_path, "csv", [repr(content)], "E11"))
