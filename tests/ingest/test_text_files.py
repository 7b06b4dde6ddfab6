import bz2
import gzip
import io
import lzma
import re
import subprocess
import sys
import zipfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.sources.text_layout import TranslatedStream, find_layout
from fedcausal.ingest.table import BLOCK_ROW_COUNT, MISSING_CODE, load_table
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.dictionary_file import write_dictionary
from tests.support.export_samples import CLEAN_CSV, DICTIONARY, assert_same_columns, open_text

HEADER, BODY = CLEAN_CSV.split("\n", 1)


def add_notes(*notes):
    return f"{HEADER},note\n" + "".join(
        f"{row},{note}\n" for row, note in zip(BODY.splitlines(), notes, strict=True)
    )


R_TABLE = r""""age" "blood_glucose" "smoker" "stage" "treatment" "note"
"1" 61 5.4 TRUE 2 "None" "said \"no\" twice"
"2" 47 NA FALSE 1e+00 "Drug A" "5\""
"7" NA 11.25 NA 3 "Résection" ""
"9" 80 4.125 TRUE NA NA NA
"""
SQLCMD_FIXED_WIDTH = """\
Changed database context to 'registry'.
age         blood_glucose smoker stage treatment note
----------- ------------- ------ ----- --------- --------
         61           5.4      1     2 None      "a, b
         47          NULL      0     1 Drug A    NULL
       NULL         11.25   NULL     3 Résection x
         80         4.125      1  NULL NULL      NULL

(4 rows affected)

Completion time: 2026-03-01T10:15:00.1234567+01:00
"""

EQUIVALENT_TEXTS = {
    "r_write_table": R_TABLE,
    "r_write_table_with_tabs": re.sub(r" (?=[^Ant\\])", "\t", R_TABLE),
    "spark_escapes": add_notes(r'"said \"no\", then left"', "C:\\temp\\", r'"5\""', r'"[\"a\",\"b\"]"'),
    "literal_backslashes": add_notes(r'"C:\temp\"', r'"a\""b"', r'"a\"""', r"\N").replace(",,", r",\N,"),
    "sqlcmd": f"{HEADER}\n---,-------------,------,-----,---------\n{BODY}\n(4 rows affected)\n",
    "sqlcmd_fixed_width": SQLCMD_FIXED_WIDTH.replace("\n", "\r\n"),
    "sas_and_stata_missing": HEADER
    + "\n61,5.4,1,2,None\n47,.A,0,1,Drug A\n._,11.25,.z,3,Résection\n80,4.125,1,?,.",
    "redcap_labels": CLEAN_CSV.replace(",1,2,", ",Checked,2,").replace(",0,1,", ",Unchecked,1,"),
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
        ("age,stage\n---,-----\n61,2\n\n(57 rows affected)\n", "its footer states 57", "57"),
        ('"age","stage"\n"61",2,\n"47",1,\n', "line 2: the row has 3 fields", "61"),
        ("mrn,age\n1,61,5\n2,47,5\n", "line 2: the row has 3 fields", "61"),
        (SQLCMD_FIXED_WIDTH.replace("x\n", "x\nJones\n"), "line 7: the row has 1 fields", "Jones"),
        ('age,note\n61,"{\\"a\\",1}"\n', "line 2.*set `backslash_escapes`", "61"),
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


@pytest.mark.parametrize(("note", "setting"), [(r'"{\"a\",1}\\"', "true"), (r'"a\"",b"', "false")])
def test_mapping_settles_an_ambiguous_backslash(tmp_path, note, setting):
    assert_same_columns(open_text(tmp_path, add_notes(note, "", "", ""), f"backslash_escapes = {setting}"))


@pytest.mark.parametrize("read_size", [1, 7, 64])
def test_translation_does_not_depend_on_the_read_size(read_size):
    text = EQUIVALENT_TEXTS["spark_escapes"].rstrip()
    layout = find_layout(Path("site.csv"), text.splitlines(keepends=True), SiteMapping(), DICTIONARY.names)
    stream = TranslatedStream(io.BytesIO(text.encode()), layout)
    assert b"".join(iter(lambda: stream.read(read_size), b"")).decode() == text.replace('\\"', '""')


def test_parts_without_a_header_are_read_under_the_mappings_columns(tmp_path):
    rows = BODY.splitlines(keepends=True)
    parts = {
        "part-00000-c000.csv": rows[0],
        "part-00001-c000.csv": "",
        "part-00002-c000.csv": f"{HEADER}\n{rows[1]}",
        "part-00003": rows[2],
        "table.dat": rows[3].replace(",", "\t").replace("\n", "\0\n"),
        "_SUCCESS": "",
        "_committed_123": "{}",
        "export.sas": "proc export;",
    }
    for name, text in parts.items():
        (tmp_path / name).write_text(text)
    assert_same_columns(
        open_source(tmp_path, DICTIONARY, SiteMapping(decimal_mark=".", columns=DICTIONARY.names))
    )
    with pytest.raises(DataError, match="list the `columns`"):
        open_source(tmp_path, DICTIONARY)
    with pytest.raises(DataError, match="does not have the 4 `columns`"):
        open_source(tmp_path, DICTIONARY, SiteMapping(columns=DICTIONARY.names[:4]))


def test_redcap_choices_of_opposite_sign_are_different_columns(tmp_path):
    dictionary = build_dictionary(Variable(name, "binary", ("0", "1")) for name in ("race___1", "sex"))
    (tmp_path / "site.csv").write_text("sex,race____1\n1,0\n")
    assert open_source(tmp_path / "site.csv", dictionary).variable_names == ("sex",)


def test_numeric_level_matches_in_any_spelling(tmp_path):
    levels = ("0.5", "100000", "900000000000207008")
    dictionary = build_dictionary([Variable("dose", "categorical", levels)])
    (tmp_path / "site.csv").write_text(
        'dose\n.5\n0.500\n"0,50"\n5E-1\n1e+05\n100000.000\n0900000000000207008\n'
    )
    assert load_table(open_source(tmp_path / "site.csv", dictionary)).columns["dose"].tolist() == [
        0,
        0,
        0,
        0,
        1,
        1,
        2,
    ]
    (tmp_path / "site.csv").write_text("dose\n900000000000207009\n")
    with pytest.raises(DataError, match="not a declared level"):
        load_table(open_source(tmp_path / "site.csv", dictionary))


@pytest.mark.parametrize("invalid_row", ["1,2,3", "old,2"])
def test_process_exits_cleanly_while_the_parser_reads_ahead(tmp_path, invalid_row):
    (tmp_path / "sites").mkdir()
    write_dictionary(tmp_path / "variables.csv", DICTIONARY)
    rows = gzip.compress(b"61,2\n" * 1_000_000, 1)
    (tmp_path / "sites" / "a.csv.gz").write_bytes(
        gzip.compress(f"age,stage\n{invalid_row}\n".encode()) + rows * 100
    )
    command = [sys.executable, "-m", "fedcausal.cli.main", "reference", tmp_path, "-o", tmp_path / "results"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert result.returncode == 2 and "line 2" in result.stderr, result.stderr


@pytest.mark.parametrize("line_end", ["\r\n", "\r\r\n", "\n", "\r"])
@pytest.mark.parametrize("note", ["", '"a\nb ""c""\r\nd"'])
def test_rows_do_not_depend_on_the_boundaries_of_blocks(tmp_path, monkeypatch, line_end, note):
    text = line_end.join(["age,note", *(f"{age},{note * (age % 2)}" for age in range(1, 100)), ""])
    for block_size in range(64, 104):
        monkeypatch.setattr("fedcausal.ingest.sources.csv_batches._BLOCK_SIZE", block_size)
        assert load_table(open_text(tmp_path, text)).columns["age"].tolist() == list(range(1, 100))


def test_quote_that_stays_open_over_several_blocks_is_located(tmp_path, monkeypatch):
    monkeypatch.setattr("fedcausal.ingest.sources.csv_batches._BLOCK_SIZE", 64)
    with pytest.raises(DataError, match="line 3: a quote is never closed, or the row is longer"):
        load_table(open_text(tmp_path, 'age,note\n40,a\n50,"b\n' + "60,c\n" * 100))
