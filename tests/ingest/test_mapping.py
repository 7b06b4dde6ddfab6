import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest.errors import CorruptCohortError, DataError
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MISSING_CODE, load_table
from fedcausal.ingest.validation.identifiers import (
    count_shared_identifiers,
    hash_identifiers,
    read_identifier_hashes,
    write_identifier_hashes,
)
from fedcausal.protocol.errors import InputError
from tests.support.export_samples import DICTIONARY, assert_same_columns, open_text

KEY = bytes(32)

LOCAL_CSV = """\
AGE_MONTHS;age;GLU;smoker;stage;RX
732;old;54;2;2;0
564;young;-99;1;1;A
-99,0;;112,5;9;3;S
960;old;<low;2;unknown;
"""

LOCAL_MAPPING = """
missing = [-99, "unknown"]
[variables.age]
column = "AGE_MONTHS"
scale = 0.08333333333333333
[variables.blood_glucose]
column = "GLU"
scale = 0.1
codes = { "<low" = 41.25 }
[variables.smoker]
codes = { 1 = 0, 2 = 1 }
missing = [9]
[variables.treatment]
column = "RX"
codes = { 0 = "None", A = "Drug A", S = "Résection" }
"""


def test_mapping_translates_names_units_and_codes(tmp_path):
    assert_same_columns(open_text(tmp_path, LOCAL_CSV, LOCAL_MAPPING))


def test_mapping_beside_the_export_applies(tmp_path):
    (tmp_path / "north.csv").write_text(LOCAL_CSV)
    (tmp_path / "north.mapping.toml").write_text(LOCAL_MAPPING)
    assert_same_columns(open_source(tmp_path / "north.csv", DICTIONARY))


@pytest.mark.parametrize(("section", "expected"), [("", [0, 2]), ("[variables.stage]", [0, MISSING_CODE])])
def test_only_a_variables_own_missing_code_hides_a_level(tmp_path, section, expected):
    source = open_text(tmp_path, "age,stage\n61,1\n47,3\n", f"{section}\nmissing = [3]")
    assert load_table(source).columns["stage"].tolist() == expected


def test_dictionary_level_is_not_accepted_beside_mapped_codes(tmp_path):
    with pytest.raises(DataError, match="'0' is not one of the mapping's codes"):
        load_table(open_text(tmp_path, "smoker\n0\n", "[variables.smoker]\ncodes = { 1 = 0, 2 = 1 }"))


@pytest.mark.parametrize(("mark", "expected"), [(".", 1234), (",", 1.234)])
def test_declared_decimal_mark_resolves_an_ambiguous_number(tmp_path, mark, expected):
    source = open_text(tmp_path, "age;blood_glucose\n61;1,234\n", f'decimal_mark = "{mark}"')
    assert load_table(source).columns["blood_glucose"][0] == np.float32(expected)


@pytest.mark.parametrize(("policy", "expected"), [("clip", [0, 61, 120]), ("missing", [np.nan, 61, np.nan])])
def test_out_of_bounds_policy(tmp_path, policy, expected):
    source = open_text(tmp_path, "age,stage\n-1,1\n61,1\n130,1\n", f'out_of_bounds = "{policy}"')
    np.testing.assert_array_equal(load_table(source).columns["age"], expected)


@pytest.mark.parametrize(
    ("mapping_text", "expected_message"),
    [
        ("[variables.weight]", "variable 'weight' is not in the dictionary"),
        ("[variables.age]\ncolum = 'x'", r"\[variables.age\].*unknown field `colum`"),
        ("[variables.age]\nscale = 0", "scale must be finite and not 0"),
        ("[variables.stage]\nscale = 2", "scale and offset do not apply"),
        ("[variables.stage]\ncodes = { a = 7 }", r"code 'a' maps to 7; the levels are 1\|2\|3"),
        ("[variables.age]\ncolumn = 'years'", "no column 'years', which the mapping file expects"),
        ("[variables.age]\ncolumn = 'x'\n[variables.stage]\ncolumn = 'x'", "matches both 'age' and 'stage'"),
        ("[variables.stage]\nprefixes = { a = 7 }", "code 'a' maps to 7"),
        ("[variables.age]\nprefixes = { a = 7 }", "prefixes apply only to discrete"),
        ("[variables.stage]\ncodes = 'absent.csv'", r"cannot read .*absent\.csv"),
        ("[variables.stage]\ncodes = 'site.csv'", "expected the columns code, level"),
        ("patient_id = 'mrn'", "0 columns named 'mrn'"),
        ("encoding = 'klingon'", "unknown encoding"),
        ("decimal_mark = ", "invalid mapping file"),
    ],
)
def test_invalid_mapping_names_the_cause(tmp_path, mapping_text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        open_text(tmp_path, "age,stage,smoker,x\n61,1,0,1\n", mapping_text)


def hash_text_identifiers(directory, text, key=KEY):
    return hash_identifiers(open_text(directory, text, "patient_id = 'mrn'"), key)


def test_overlap_is_found_across_spellings_of_an_identifier(tmp_path):
    first = hash_text_identifiers(tmp_path, "mrn,age\n007,61\nab1,47\n,\n9,50\n")
    second = hash_text_identifiers(tmp_path, "MRN,age\n7.0,62\n AB1,48\n10,51\n11,30\n")
    assert (len(first), count_shared_identifiers(first, second)) == (3, 2)
    assert count_shared_identifiers(first, first[:0]) == 0
    with_other_key = hash_text_identifiers(tmp_path, "mrn,age\n007,61\n", b"k" * 32)
    assert count_shared_identifiers(first, with_other_key) == 0


@pytest.mark.parametrize(
    "identifiers",
    [
        pa.array([7, 0, 120]),
        pa.array([7.0, 0.0, 120.0]),
        pa.array(["007", "000", ' "120.00"']).dictionary_encode(),
        pa.array([b"7", b"0", b"0120"]),
    ],
)
def test_identifier_hashes_do_not_depend_on_the_column_type(tmp_path, identifiers):
    expected = hash_text_identifiers(tmp_path, "mrn,age\n7,61\n0,47\n120,50\n")
    pq.write_table(pa.table({"mrn": identifiers, "age": [61, 47, 50]}), tmp_path / "typed.parquet")
    (tmp_path / "typed.mapping.toml").write_text("patient_id = 'mrn'")
    source = open_source(tmp_path / "typed.parquet", DICTIONARY)
    np.testing.assert_array_equal(hash_identifiers(source, KEY), expected)


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (
            "mrn,age\nX1,61\nX2,47\nx1,62\n",
            "line 2, column 'mrn' and .*line 4, column 'mrn' identify the same patient",
        ),
        ("mrn,age\nX1,61\n,47\n", "line 3, column 'mrn': the patient identifier is missing"),
    ],
)
def test_repeated_or_missing_identifier_is_refused(tmp_path, text, expected_message):
    with pytest.raises(DataError, match=expected_message):
        hash_text_identifiers(tmp_path, text)


def test_stored_identifier_hashes_are_verified(tmp_path):
    hashes, path = hash_text_identifiers(tmp_path, "mrn,age\n1,61\n2,47\n"), tmp_path / "identifiers.bin"
    write_identifier_hashes(path, hashes)
    np.testing.assert_array_equal(read_identifier_hashes(path), hashes)
    path.chmod(0o600)
    path.write_bytes(path.read_bytes()[:-8])
    with pytest.raises(CorruptCohortError):
        read_identifier_hashes(path)


def test_binary_identifiers_stay_distinct_and_match_their_uuid(tmp_path):
    def hash_array(array):
        pq.write_table(pa.table({"mrn": array, "age": [61] * len(array)}), tmp_path / "typed.parquet")
        return hash_identifiers(open_source(tmp_path / "typed.parquet", DICTIONARY), KEY)

    (tmp_path / "typed.mapping.toml").write_text("patient_id = 'mrn'")
    for data_type in (pa.binary(), pa.binary(4)):
        for count in (128, 1000):
            assert len(hash_array(pa.array([n.to_bytes(4) for n in range(count)], data_type))) == count
    identifiers = [uuid.UUID(int=n << 120 | 255) for n in range(256)]
    expected = hash_array(pa.array([str(identifier).upper() for identifier in identifiers]))
    for data_type in (pa.binary(), pa.binary(16), pa.uuid()):
        array = pa.array([identifier.bytes for identifier in identifiers], data_type)
        np.testing.assert_array_equal(hash_array(array), expected)


@pytest.mark.parametrize("prefixes", ['{ "" = 1, 03 = 2, v = 2, "250.1" = 3 }', '"groups.csv"'])
def test_codes_are_rolled_up_by_their_longest_prefix(tmp_path, prefixes):
    (tmp_path / "groups.csv").write_text("Code;Level;Title\n;1;other\n03;2;\nv;2;\n250.1;3;\n")
    mapping_text = f"[variables.stage]\nprefixes = {prefixes}\ncodes = {{ V57 = 3 }}\nmissing = ['V99']"
    codes = ["038.9", "38.9", "V58.61", "V57", "250.13", "250.01", "V99", "?"]
    source = open_text(tmp_path, "age,stage\n" + "".join(f"61,{code}\n" for code in codes), mapping_text)
    assert load_table(source).columns["stage"].tolist() == [1, 0, 1, 2, 2, 0, MISSING_CODE, MISSING_CODE]
    pq.write_table(pa.table({"stage": [38.9]}), tmp_path / "mapping.parquet")
    (tmp_path / "mapping.toml").rename(tmp_path / "mapping.mapping.toml")
    with pytest.raises(DataError, match="lost the leading zeros"):
        load_table(open_source(tmp_path / "mapping.parquet", DICTIONARY))
