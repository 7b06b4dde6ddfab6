import bz2
import gzip
import lzma
import zipfile

import numpy as np
import pyarrow as pa
import pytest

from fedcausal.site.data.digest import compute_content_digest
from fedcausal.site.data.errors import DataError
from fedcausal.site.data.source import open_source
from fedcausal.site.table import BLOCK_ROW_COUNT, MISSING_CODE, load_table
from tests.site.data.samples import CLEAN_CSV, DICTIONARY, assert_same_columns, open_text

HEADER, BODY = CLEAN_CSV.split("\n", 1)

EQUIVALENT_TEXTS = {
    "clean": CLEAN_CSV,
    "byte_order_mark": "\ufeff" + CLEAN_CSV,
    "crlf": CLEAN_CSV.replace("\n", "\r\n"),
    "cr": CLEAN_CSV.replace("\n", "\r"),
    "no_final_newline": CLEAN_CSV.rstrip(),
    "tabs": CLEAN_CSV.replace(",", "\t"),
    "pipes": CLEAN_CSV.replace(",", "|"),
    "semicolons": CLEAN_CSV.replace(",", ";"),
    "decimal_commas": CLEAN_CSV.replace(",", ";").replace(".", ","),
    "quoted_decimal_commas": CLEAN_CSV.replace("5.4", '"5,4"')
    .replace("11.25", '"11,25"')
    .replace("4.125", '"4,125"'),
    "stray_spaces": CLEAN_CSV.replace(",", " ,\xa0 "),
    "upper_case": CLEAN_CSV.upper(),
    "spaced_header": CLEAN_CSV.replace("blood_glucose", "Blood Glucose"),
    "title_rows": "sep=,\nExport of 2026\n\n" + CLEAN_CSV,
    "blank_rows": HEADER + "\n\n" + BODY.replace("\n", "\n  \n,,,,\n"),
    "missing_spellings": HEADER
    + "\n61,5.4,1,2,None\n47,NA,0,1,Drug A\nnull,11.25,n/a,3,Résection\n80,4.125,1,.,NaN",
    "other_spellings": HEADER
    + "\n+61,5.40,TRUE,2.0,None\n4.7e1,,no,01,Drug A\n,11.25,,3,Re\u0301section\n80,4.125,1.0,,",
    "extra_columns": f"mrn,{HEADER},note\n"
    + "".join(f'X{n},{row},"a,\nb"\n' for n, row in enumerate(BODY.splitlines())),
}


@pytest.mark.parametrize("name", EQUIVALENT_TEXTS)
def test_variant_gives_the_clean_columns(tmp_path, name):
    assert_same_columns(open_text(tmp_path, EQUIVALENT_TEXTS[name]))


@pytest.mark.parametrize("suffix", ["gz", "bz2", "xz", "zst", "zip"])
def test_compressed_file_gives_the_clean_columns(tmp_path, suffix):
    path, content = tmp_path / f"site.csv.{suffix}", CLEAN_CSV.encode()
    if suffix == "zip":
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("export.csv", content)
    elif suffix == "zst":
        path.write_bytes(pa.compress(content, "zstd", asbytes=True))
    else:
        path.write_bytes({"gz": gzip, "bz2": bz2, "xz": lzma}[suffix].compress(content))
    assert_same_columns(open_source(path, DICTIONARY))


def test_truncated_compressed_file_is_refused(tmp_path):
    ages = np.random.default_rng(0).uniform(0, 100, 200_000)
    content = gzip.compress(("age\n" + "\n".join(map(str, ages))).encode(), 1)
    (tmp_path / "site.csv.gz").write_bytes(content[:-1000])
    with pytest.raises(DataError, match="cannot read"):
        compute_content_digest(open_source(tmp_path / "site.csv.gz", DICTIONARY))


@pytest.mark.parametrize(
    ("text", "expected_message", "secret"),
    [
        (
            "age,stage\n61,2\n47,77\n",
            r"line 3, column 'stage': '77' is not a declared level \(1\|2\|3\)",
            "77",
        ),
        ("age,smoker\n61,1\n\n \n47,27\n", "line 5, column 'smoker': '27' is not a declared level", "27"),
        (
            "Title\nAGE\n61\nold\n",
            r"line 4, column 'AGE' \(variable 'age'\): 'old' is not a finite number",
            "old",
        ),
        ("age\n61\n999\n", "line 3, column 'age': '999' is above the upper bound 120", "999"),
        ("age\n-17\n", "line 2, column 'age': '-17' is below the lower bound 0", "17"),
        ("blood_glucose\n-inf\n", "line 2.*'-inf' is not a finite number", "-inf"),
        ("blood_glucose\n1\n7e45\n", "line 3.*'7e45' is infinite or beyond", "7e45"),
        ("blood_glucose\n<57\n", "line 2.*'<57' is not a finite number", "57"),
        ('age,blood_glucose\n61,5.5\n47,"1,234"\n', "line 3.*'1,234' is ambiguous.*decimal_mark", "234"),
        ("age;blood_glucose\n61;1,234\n", "line 2.*'1,234' is ambiguous", "234"),
        ("age;blood_glucose\n61;5,5\n47;1.234\n", "line 3.*'1.234' is ambiguous", "234"),
        ("age,smoker\n61,None\n", "'None' is not a declared level", "None"),
        ("age,stage\n61,2\n47,1,85\n", "line 3: the row has 3 fields and the header has 2", "85"),
        ("age,stage\n61,2\n47\n", "line 3: the row has 1 fields", "47"),
        ('age,note\n61,"Jones\n47,b\n50,c\n', "line 2, column 'note': a quote is never closed", "Jones"),
        (
            'age,note,stage\n61,"Jones,1\n47,b,2\n50,5 ft 2",1\n',
            "line 2, column 'note': a quote is never",
            "Jones",
        ),
        ("age,stage,Age\n61,2,62\n", r"columns 1 \('age'\) and 3 \('Age'\) both hold variable 'age'", "62"),
        ("mrn,blood_glucose\nA,40\nB,45\nTotal,85\n", "line 4: the last row holds totals", "85"),
        ("61,2\n47,1\n", "no header row that names a variable", "61"),
        ("", "is empty", "site.csv"),
    ],
)
def test_invalid_file_names_the_cause_and_has_a_data_free_message(tmp_path, text, expected_message, secret):
    with pytest.raises(DataError, match=expected_message) as raised:
        compute_content_digest(open_text(tmp_path, text))
    assert secret not in raised.value.public_message
    assert "line" not in raised.value.public_message
    assert str(tmp_path) not in raised.value.public_message


def test_line_number_is_right_beyond_the_first_block(tmp_path):
    text = "age,stage\n" + "61,2\n" * (3 * BLOCK_ROW_COUNT) + "47,9\n"
    with pytest.raises(DataError, match=f"line {3 * BLOCK_ROW_COUNT + 2},"):
        compute_content_digest(open_text(tmp_path, text))


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_is_refused_until_the_mapping_declares_it(tmp_path, encoding):
    with pytest.raises(DataError, match="set `encoding`"):
        compute_content_digest(open_text(tmp_path, CLEAN_CSV, encoding=encoding))
    assert_same_columns(open_text(tmp_path, CLEAN_CSV, f'encoding = "{encoding}"', encoding))


def test_unambiguous_thousands_separators_are_read(tmp_path):
    source = open_text(tmp_path, "age;blood_glucose\n1;1.234,5\n2;1 234\n3;1.234.567\n4;0,125\n")
    assert load_table(source).columns["blood_glucose"].tolist() == [1234.5, 1234, 1234567, 0.125]


@pytest.mark.parametrize("text", ["age,stage\n", "age,stage", "age,stage\n,\n\n"])
def test_file_without_records_has_no_rows(tmp_path, text):
    source = open_text(tmp_path, text)
    assert (source.variable_names, source.row_count, source.block_count) == (("age", "stage"), 0, 0)


def test_empty_columns_are_all_missing(tmp_path):
    table = load_table(open_text(tmp_path, "age,blood_glucose,stage\n61,,\n47,NA,\n"))
    assert np.isnan(table.columns["blood_glucose"]).all()
    assert table.columns["stage"].tolist() == [MISSING_CODE] * 2


def test_columns_outside_the_approved_variables_are_not_read(tmp_path):
    (tmp_path / "site.csv").write_text("mrn,age,stage\nA1,61,invalid\n")
    source = open_source(tmp_path / "site.csv", DICTIONARY, variable_names=["age"])
    assert (source.variable_names, source.ignored_columns, source.row_count) == (
        ("age",),
        ("mrn", "stage"),
        1,
    )
