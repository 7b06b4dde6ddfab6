"""Exports that must be read exactly, or refused with the cause."""

import gzip
import hashlib
import lzma
import zipfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.ingest import blocks
from fedcausal.ingest.draft import draft_dictionary
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.ingest.validation.identifiers import hash_identifiers
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.repeats import check_repeated_records
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.protocol.dictionary import Subgroup, build_dictionary
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.errors import InputError
from tests.support.export_files import DICTIONARY, FORMATS, read_export, write_files, write_frame
from tests.support.sas_files import ASCII_CODE, WINDOWS_1252_CODE, encode_sas


def draw_ages(row_count=500):
    return np.random.default_rng(1).uniform(18, 90, row_count).round(1)


def test_sas_data_set_with_deleted_observations_is_refused(tmp_path):
    columns = {"age": [5.0, 61.0]}
    assert read_export(write_files(tmp_path, {"a.sas7bdat": encode_sas(columns)})) == {"age": [5, 61]}
    with pytest.raises(InputError, match="flagged as deleted"):
        read_export(write_files(tmp_path, {"b.sas7bdat": encode_sas(columns, has_deleted_rows=True)}))


def test_sas_texts_are_decoded_only_where_they_are_variables(tmp_path):
    cut = encode_sas({"age": [40.0], "surname": ["Lefebvré".encode()], "group": ["cœur".encode()]})
    windows = encode_sas({"age": [40.0], "group": ["cœur".encode("cp1252")]}, WINDOWS_1252_CODE)
    for content in (cut, windows):
        assert read_export(write_files(tmp_path, {"a.sas7bdat": content})) == {"age": [40], "group": [0]}
    plain = encode_sas({"group": [b"other"]}, ASCII_CODE)
    with zipfile.ZipFile(tmp_path / "b.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("b.sas7bdat", plain)
    assert read_export(tmp_path / "b.zip") == {"group": [2]}


def test_stata_columns_that_are_no_variables_are_not_converted(tmp_path):
    frame = pd.DataFrame({"seen": pd.to_datetime(["2020-01-01"] * 2), "age": [40.0, 50.0]})
    frame.to_stata(tmp_path / "a.dta", write_index=False, convert_dates={"seen": "td"})
    [rows] = open_source(tmp_path / "a.dta", DICTIONARY).parts[0].iterate_row_ranges([1])
    with pytest.raises(KeyError):
        rows.read_columns([0])


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({"a.csv": 'age,"Weight\n(kg)",dose\n40,80,1\n'}, {"age": [40], "dose": [1]}),
        ({"a.csv": 'age,note,dose\n40,"Takes:\na, b, c",1\n'}, {"age": [40], "dose": [1]}),
        ({"a/ward=E.R/p.csv": "age\n40\n", "a/ward=ICU/p.csv": "age\n50\n"}, {"age": [40, 50]}),
        ({"a/part-0.csv.gz": gzip.compress(b""), "a/000001_0": "", "a/000002_0": "age\n40\n"}, {"age": [40]}),
        ({"a.csv.xz": lzma.compress(b"age\n40\n") + bytes(8) + lzma.compress(b"50\n")}, {"age": [40, 50]}),
        ({"a/flag=1/p.csv": "age,x\r\r\n40,a\r\r\n,\r\r\n,b\r\r\n"}, {"age": [40, None], "flag": [1, 1]}),
        (
            {"a.csv": "group\nAML\nALL\n", "a.mapping.toml": 'variables.group.prefixes = { "" = "other" }'},
            {"group": [2, 2]},
        ),
        ({"a.csv": "joint,age\nTotal,40\nTotal,50\n"}, {"age": [40, 50]}),
        (
            {
                "a.csv": "age;dose\n40;9,999\n50;1,5\n",
                "a.mapping.toml": 'decimal_mark = ","\nmissing = ["9,999"]',
            },
            {"age": [40, 50], "dose": [None, 1.5]},
        ),
        (
            {"a.csv": "flag,grade\nN,9\nY,1\n", "a.mapping.toml": 'missing = ["N", 9.0]'},
            {"flag": [0, 1], "grade": [2, 0]},
        ),
        (
            {
                "a.csv": "dose\n<5\n7\n",
                "a.mapping.toml": 'variables.dose.codes = "limits.csv"',
                "limits.csv": "code,level\n<5,2.5\n",
            },
            {"dose": [2.5, 7]},
        ),
        (
            {
                "a.csv": "group\n412\n0412\n099\n",
                "a.mapping.toml": 'missing = [99]\n[variables.group]\ncodes = { 412 = "cœur" }\n'
                'prefixes = { 041 = "infection", 099 = "infection", "" = "other" }',
            },
            {"group": [0, 1, 1]},
        ),
    ],
)
def test_export_is_read_exactly(tmp_path, files, expected):
    assert read_export(write_files(tmp_path, files)) == expected


def map_groups(prefixes, text="group\nG58\n", codes=""):
    return {"a.csv": text, "a.mapping.toml": f"[variables.group]\nprefixes = {prefixes}\n{codes}"}


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        (
            {"a.csv": 'age,note\n40,"a\n50,b\n\n(2 rows affected)\n'},
            "line 2, column 'note': a quote is never",
        ),
        ({"a.csv": 'age,note\n40,"a\n50,b\nend'}, "line 2, column 'note': a quote is never"),
        ({"a.csv": 'age,note\n40,"a, b\n50,c\n60,"d"\n'}, "line 2, column 'note': a quote is never"),
        (
            {"a.csv": 'age,note,dose\n40,"a\nb,1\n50,c,2\n60,"d",3\n'},
            "line 2, column 'note': a quote is never",
        ),
        (
            {"a.csv": "flag\nY\nNULL\n", "a.mapping.toml": 'variables.flag.codes = { Y = 1, "" = 0 }'},
            "'NULL' is not",
        ),
        ({"a.csv": "dose\n1\nNA\n", "a.mapping.toml": 'variables.dose.codes = { "" = 0 }'}, "'NA' is not"),
        (
            {"a.csv": 'age,note,dose\n40,"a\nb,1\n\n50,c,2\n\n60,"d",3\n'},
            "line 2, column 'note': a quote is never",
        ),
        ({"a.tsv": 'ward\tage\nA\t30\n"\t40\n"\t50\n'}, "line 3, column 'ward': a quote is never"),
        ({"a.csv": '"id","age"\n"7","40","120"\n"8","50","130"\n"9","60","140"\n'}, "has 3 fields"),
        ({"a.csv": "id,age\n1,40\n2,50\nMean,45\n,\n\n"}, "line 4: the last row holds totals"),
        ({"a.csv": ",id,age\n0,1,40\n1,2,50\n2,Total patients,90\n"}, "the last row holds totals"),
        ({"a.csv.xz": lzma.compress(b"age\n40\n") + b"damaged stream"}, "cannot read"),
        ({"a/p.csv": "age\n40\n", "a/_temporary/0/q.csv": "age\n50\n"}, "running or was interrupted"),
        ({"a/p.csv": "age\n40\n", "a/_started_7": ""}, "running or was interrupted"),
        ({"a/p.csv": "age\n40\n", "a/p.mapping.toml": "variables.age.scale = 12"}, "would be ignored"),
        ({"a.csv": "dose\n10⁵\n"}, "is not a finite number"),
        ({"a.csv": "\ufeffage,dose\n1,2\n", "a.mapping.toml": 'encoding = "cp1252"'}, "byte order mark"),
        ({"a.csv": "age,dose\n" + "1.234,\n" * 1200 + '1.234,"5,4"\n'}, "set decimal_mark"),
        (map_groups('{ G5 = "cœur", g5 = "other" }'), "ignore letter case"),
        (map_groups('{ "Ö" = "cœur", "" = "other" }', "group\nÖdem\n".encode("cp1252")), "set `encoding`"),
        (map_groups('{ "" = "other" }', "group\n0412\n", 'codes = { 412 = "cœur" }'), "'0412' is not one of"),
    ],
)
def test_export_is_refused_with_the_cause(tmp_path, files, cause):
    with pytest.raises(InputError, match=cause):
        read_export(write_files(tmp_path, files))


@pytest.mark.parametrize("suffix", FORMATS)
def test_code_for_the_empty_text_applies_in_every_format(tmp_path, suffix):
    mapping_text = 'variables.flag.codes = { Y = 1, "" = 0 }\nvariables.dose.codes = { "" = 0 }'
    path = write_frame(
        tmp_path, suffix, {"age": [1, 2], "flag": ["Y", ""], "dose": [None, 5.0]}, mapping_text
    )
    assert read_export(path) == {"age": [1, 2], "dose": [0, 5], "flag": [1, 0]}


@pytest.mark.parametrize("suffix", FORMATS[1:])
def test_code_that_a_numeric_column_has_lost_is_refused(tmp_path, suffix):
    path = write_frame(tmp_path, suffix, {"dose": [None, 5.0]}, 'variables.dose.codes = { ".a" = 0 }')
    with pytest.raises(InputError, match="nulls cannot be told from the code"):
        read_export(path)
    mapping_text = 'variables.group.prefixes = { "250.0" = "cœur", "" = "other" }'
    with pytest.raises(InputError, match="those after a point"):
        read_export(write_frame(tmp_path, suffix, {"group": [250.0, 250.1]}, mapping_text))


@pytest.mark.parametrize("suffix", FORMATS)
def test_decimal_mark_of_other_texts_applies_in_every_format(tmp_path, suffix):
    with pytest.raises(InputError, match="set decimal_mark"):
        read_export(write_frame(tmp_path, suffix, {"age": ["1.234"], "dose": ["5,4"]}))


def test_scaled_values_are_equal_in_every_format(tmp_path):
    doses = (np.arange(1, 400) / 100).astype(np.float32)
    paths = [write_frame(tmp_path, s, {"dose": doses}, "variables.dose.scale = 88.4") for s in FORMATS]
    assert len({load_table(open_source(path, DICTIONARY)).columns["dose"].tobytes() for path in paths}) == 1


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("position", ["first", "last", "subtotals"])
def test_totals_are_found_by_their_values(tmp_path, suffix, position):
    ages = draw_ages()
    assert len(read_export(write_frame(tmp_path, suffix, {"age": ages}))["age"]) == len(ages)
    ages = {
        "first": np.r_[ages.sum(), ages],
        "last": np.r_[ages, ages.sum()],
        "subtotals": np.r_[ages[:200], ages[:200].sum(), ages[200:], ages[200:].sum()],
    }[position]
    with pytest.raises(InputError, match="is the sum of other rows"):
        read_export(write_frame(tmp_path, suffix, {"age": ages}))


def test_heavy_tails_are_no_totals(tmp_path):
    rng = np.random.default_rng(2)
    for _ in range(100):
        costs = np.exp(rng.normal(0, 3, 300)).round() * (rng.random(300) < rng.random())
        source = open_source(write_frame(tmp_path, "parquet", {"dose": costs}), DICTIONARY)
        check_totals(source, load_table(source))


@pytest.mark.parametrize("suffix", FORMATS)
def test_clipping_hides_no_code(tmp_path, suffix):
    pulses = np.r_[draw_ages() + 30, 15, 15, 260]
    values = read_export(write_frame(tmp_path, suffix, {"pulse": pulses}, 'out_of_bounds = "clip"'))["pulse"]
    assert values[-3:] == [20, 20, 250]
    with pytest.raises(InputError, match="'pulse' has -999 in"):
        read_export(
            write_frame(tmp_path, suffix, {"pulse": np.r_[pulses, [-999] * 50]}, 'out_of_bounds = "clip"')
        )


@pytest.mark.parametrize("ages", [[-999] * 200, [-1] * 200, [999], [40, 50, -99]])
def test_code_in_an_addition_is_compared_with_the_earlier_records(tmp_path, ages):
    earlier_records = MemoryTable({"age": draw_ages().astype(np.float32)})
    assert read_export(write_frame(tmp_path, "csv", {"age": [88, 99, 104]}), earlier_records)
    with pytest.raises(InputError, match=f"'age' has {ages[-1]} in"):
        read_export(write_frame(tmp_path, "csv", {"age": ages}), earlier_records)


@pytest.mark.parametrize(
    "doses",
    [
        [-999] * 100,
        [*range(200, 3000), *[999] * 60],
        [*np.random.default_rng(3).poisson(3, 2000), *[-1] * 200],
        [*(draw_ages() + 60), *[0] * 100],
    ],
)
def test_code_near_real_values_or_in_every_row_is_refused(tmp_path, doses):
    with pytest.raises(InputError, match=f"'dose' has {doses[-1]} in"):
        read_export(write_frame(tmp_path, "csv", {"dose": doses}))


@pytest.mark.parametrize("kind", ["sha256", "wc"])
@pytest.mark.parametrize("text", ["age,dose\n40,1500\n", "age,dose\n40,1500\n50,17"])
def test_sidecar_exposes_a_text_file_that_is_cut_at_a_line_end_or_in_its_last_field(tmp_path, text, kind):
    """Without a sidecar, `text` is also a complete export of other records (journal/ambiguous-exports.md)."""
    original = "age,dose\n40,1500\n50,1750\n"
    statement = hashlib.sha256(original.encode()).hexdigest() if kind == "sha256" else 3
    path = write_files(tmp_path, {"a.csv": original, f"a.csv.{kind}": f"{statement}  a.csv\n"})
    assert read_export(path)["dose"] == [1500, 1750]
    path.write_text(text)
    assert pd.read_csv(path).to_csv(index=False).strip() == text.strip()
    with pytest.raises(InputError, match="truncated"):
        read_export(path)


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
def test_ragged_row_with_invalid_bytes_names_its_line(tmp_path):
    with pytest.raises(InputError, match="line 3: the row has 3 fields"):
        read_export(write_files(tmp_path, {"a.csv": b"age,note\n40,a\n50,\xe9,b\n"}))


def test_blocks_of_long_texts_have_fewer_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "_MAX_BLOCK_BYTE_COUNT", 5 << 20)
    path = write_files(tmp_path, {"a.csv": "age\n" + f"{40:.200f}\n" * 60_000})
    row_counts = [len(read()[0]) for read in open_source(path, DICTIONARY).iterate_block_readers()]
    assert sum(row_counts) == 60_000 and max(row_counts) < 25_000


def test_identifier_in_scientific_notation_is_the_same_patient(tmp_path):
    hashes = []
    for identifiers in (["100000", "12000000", "12e5"], ["1e+05", "1.2E+07", "12e5"]):
        path = write_frame(tmp_path, "csv", {"mrn": identifiers, "age": 40}, 'patient_id = "mrn"')
        hashes.append(hash_identifiers(open_source(path, DICTIONARY), bytes(32)).tolist())
    assert hashes[0] == hashes[1]


def test_columns_that_determine_each_other_are_no_copies():
    ages = draw_ages(20_000).round().astype(np.float32)
    check_repeated_records(MemoryTable({"age": ages, "birth_year": 2026 - ages}))


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('name,type,note\nage,continuous,"years\nsex,binary,\n', "line 2: a quote is never closed"),
        ('name,type,note\nage,continuous,"years\nsex,binary,\nbmi,continuous,"x', "line 2: a quote is never"),
        ("name,type,uper\nage,continuous,120\n", "'uper' would be ignored"),
        ("name,type,applies_when\nage,continuous,\n", "rename it to 'applies_if'"),
    ],
)
def test_dictionary_is_refused_with_the_cause(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        read_dictionary(write_files(tmp_path, {"variables.csv": text}))


def test_dictionary_with_other_columns_and_a_variable_named_na(tmp_path):
    text = 'name,type,label,unit,notes,derived_from\nage,continuous,"a\nb",,,NA\nNa,continuous,,,,NA'
    dictionary = read_dictionary(write_files(tmp_path, {"variables.csv": text}))
    assert dictionary.names == ("Na", "age") and not dictionary.derivations


def test_draft_names_no_rare_value_and_no_date(tmp_path):
    stages = pa.DictionaryArray.from_arrays(
        [0, 1] * 49 + [0, 2], ["I", "II", "see letter", "X"], ordered=True
    )
    columns = {"parity": [0, 1, 2] * 33 + [17], "stage": stages}
    spellings = "0{}JAN2026", "January {}, 2026", "0{}JAN26:08:00:00"
    columns |= {
        f"seen_{i}": [text.format(1 + day % 5) for day in range(100)] for i, text in enumerate(spellings)
    }
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    draft = draft_dictionary([tmp_path / "a.parquet"])
    levels = {variable.name: variable.levels for variable in draft.dictionary.variables}
    assert levels == {"parity": ("0", "1", "2"), "stage": ("I", "II")}


@pytest.mark.parametrize("position", [0, 5])
def test_draft_takes_no_patient_for_the_header(tmp_path, position):
    lines = ["M,4.1,70", "F,5.2,60"] * 20
    lines.insert(position, "X" * bool(position) + "M,haemolysed,refused")
    with pytest.raises(InputError, match="no header row"):
        draft_dictionary([write_files(tmp_path, {"a.csv": "\n".join(lines)})])


def test_draft_refuses_a_repeated_parquet_column(tmp_path):
    pq.write_table(pa.table([[1], [2]], names=["age", "age"]), tmp_path / "a.parquet")
    with pytest.raises(InputError, match="several columns named 'age'"):
        draft_dictionary([tmp_path / "a.parquet"])


def test_cut_note_that_the_next_row_closes_is_refused(tmp_path):
    with pytest.raises(InputError, match="a quote is never"):
        read_export(write_files(tmp_path, {"a.csv": 'age,note,dose\n40,"a\nb,1\n60,"d",3\n'}))


def test_note_of_several_lines_that_ends_with_a_quotation_is_accepted(tmp_path):
    text = 'age,note,dose\n40,"a\nb, c\nsaid, ""no""",3\n'
    assert read_export(write_files(tmp_path, {"a.csv": text})) == {"age": [40], "dose": [3]}


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("scale", [1, 0.05])
@pytest.mark.parametrize(
    ("values", "codes"),
    [
        (range(8), [-1]),
        (range(8), [-3, -1]),
        (range(8), [-2, -1]),
        (range(56, 186), range(-999, -993)),
        (range(56, 186), range(-8, 0)),
        (range(56, 186), range(9994, 10_000)),
        (range(90, 186), [0]),
    ],
)
def test_every_code_is_reported_at_any_scale(tmp_path, suffix, scale, values, codes):
    doses = np.r_[np.resize(values, 2000), np.repeat(codes, 60)]
    with pytest.raises(InputError, match=f"'dose' has {', '.join(map(str, codes))} in"):
        read_export(write_frame(tmp_path, suffix, {"dose": doses}, f"variables.dose.scale = {scale}"))
    for key in ("missing", "valid"):
        mapping_text = f"[variables.dose]\nscale = {scale}\n{key} = {list(codes)}"
        assert read_export(write_frame(tmp_path, suffix, {"dose": doses}, mapping_text))


def test_real_zeros_and_signed_scores_are_accepted(tmp_path):
    rng = np.random.default_rng(4)
    for doses in (
        rng.lognormal(5, 0.7, 3000).round() * (rng.random(3000) < 0.1),
        rng.gamma(3, 5, 3000).round() * (rng.random(3000) < 0.8),
        rng.choice([0, 75, 81, 100, 150], 3000),
        rng.integers(-5, 6, 3000),
        rng.normal(2, 2, 3000).round(),
    ):
        assert read_export(write_frame(tmp_path, "csv", {"dose": doses})) == {"dose": doses.tolist()}


def test_zero_outside_a_subgroup_is_accepted(tmp_path):
    dictionary = build_dictionary(DICTIONARY.variables, (), [Subgroup("dose", "flag", ("1",))])
    flags = np.arange(500) % 2
    source = open_source(
        write_frame(tmp_path, "csv", {"flag": flags, "dose": flags * (draw_ages() + 60)}), dictionary
    )
    check_missing_codes(source, source)
    assert source.row_count == 500


def test_frequent_value_of_the_earlier_records_is_no_code_in_an_addition(tmp_path):
    doses = np.r_[np.repeat(range(12), 30), [30] * 20]
    path = write_frame(tmp_path, "csv", {"dose": doses})
    earlier_doses = np.r_[np.tile(doses, 10), np.repeat(range(12, 30), 10)]
    assert read_export(path, MemoryTable({"dose": earlier_doses.astype(np.float32)}))
    with pytest.raises(InputError, match="'dose' has 30 in"):
        read_export(path, MemoryTable({"dose": np.tile(doses, 10).astype(np.float32)}))


def test_fields_keep_their_invalid_bytes(tmp_path):
    fields = [b"\xe9", b"\xe8", "\ufdd0e9".encode(), "é".encode(), None]
    path = write_files(
        tmp_path, {"a.csv": b"age,id\n" + b"".join(b"4,%s\n" % (field or b"") for field in fields)}
    )
    [rows] = open_source(path, DICTIONARY).parts[0].iterate_row_ranges([1])
    assert rows.read_columns([1])[0].to_pylist()[: len(fields)] == fields


def test_nul_fields_beside_long_texts_are_read(tmp_path):
    """The parser of pyarrow 25 and earlier misses the delimiters after a NUL."""
    text = "age,dose,note\n" + "".join(f"40,\0,{'x' * (30 + index % 170)}\n" for index in range(100_000))
    assert open_source(write_files(tmp_path, {"a.csv": text}), DICTIONARY).row_count == 100_000


@pytest.mark.parametrize("footer", ["Mean,45\nSD,7\n", "mean,45\n\nstd,7\nmin,40\n50%,45\nmax,50\n"])
def test_footer_of_several_statistics_is_refused(tmp_path, footer):
    assert read_export(write_files(tmp_path, {"a.csv": "state,age\nNY,40\nSD,50\n"})) == {"age": [40, 50]}
    with pytest.raises(InputError, match=r"line 4: the last \d rows hold summary statistics"):
        read_export(write_files(tmp_path, {"a.csv": "id,age\n1,40\n2,50\n" + footer}))


def test_part_that_databricks_has_overwritten_is_refused(tmp_path):
    marker = '{"added":["q.csv"],"removed":["p.csv"]}'
    path = write_files(tmp_path, {"a/p.csv": "age\n40\n", "a/q.csv": "age\n50\n", "a/_committed_2": marker})
    with pytest.raises(InputError, match=r"lists p\.csv as removed"):
        read_export(path)
    (path / "p.csv").unlink()
    assert read_export(path) == {"age": [50]}


def test_refusal_of_a_fully_quoted_extra_field_names_row_names(tmp_path):
    with pytest.raises(InputError, match=r"row\.names = FALSE"):
        read_export(write_files(tmp_path, {"a.csv": '"flag","grade"\n"1","0","2"\n"2","1","9"\n'}))


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("row_count", [1, 1500])
@pytest.mark.parametrize("texts", [("1.234", "54,5"), ("54,5", "1.234")])
def test_both_decimal_marks_in_one_column_are_refused(tmp_path, suffix, row_count, texts):
    with pytest.raises(InputError, match="set decimal_mark"):
        read_export(write_frame(tmp_path, suffix, {"dose": [texts[0]] * row_count + [texts[1]]}))


def test_dictionary_columns_that_are_unrelated_words_are_ignored(tmp_path):
    text = "name,type,owner,user,labels,\nage,continuous,a,b,c,\n"
    assert read_dictionary(write_files(tmp_path, {"variables.csv": text})).names == ("age",)


def write_trial_export(directory, kind, row_count, zero_row_count=0):
    generator = np.random.default_rng(0)
    frame = pd.DataFrame({"age": generator.exponential(5, row_count), "flag": 0.0})
    frame.iloc[row_count - zero_row_count :] = 0.0
    if kind == "sas7bdat":
        return write_files(directory, {"a.sas7bdat": encode_sas(frame.to_dict("list"))})
    if kind == "csv":
        return write_files(directory, {"a.csv": frame.assign(note="x" * 100).to_csv(index=False)})
    frame.to_stata(
        directory / "a.dta", write_index=False, version=kind, time_stamp=pd.Timestamp("2026-01-01")
    )
    return directory / "a.dta"


@pytest.mark.parametrize(
    ("kind", "row_count", "zero_count"),
    [(118, 3000, 100), (117, 3000, 9000), (114, 3000, 9000), ("sas7bdat", 250, 2000), ("csv", 3000, 50)],
)
def test_file_whose_end_is_filled_with_zeros_is_refused(tmp_path, kind, row_count, zero_count):
    path = write_trial_export(tmp_path, kind, row_count)
    assert len(read_export(path)["age"]) == row_count
    path.write_bytes(path.read_bytes()[:-zero_count] + bytes(zero_count))
    with pytest.raises(InputError, match="incomplete copy"):
        read_export(path)


@pytest.mark.parametrize(("kind", "zero_row_count"), [(114, 20), ("sas7bdat", 3)])
def test_checksum_exposes_a_few_zero_filled_rows(tmp_path, kind, zero_row_count):
    """Without a checksum, the copy equals an export whose last patients have only zeros."""
    path = write_trial_export(tmp_path, kind, 250, zero_row_count)
    valid_content = path.read_bytes()
    assert read_export(path)["age"].count(0) == zero_row_count
    content = write_trial_export(tmp_path, kind, 250).read_bytes()
    write_files(tmp_path, {"MD5SUMS": f"{hashlib.md5(content).hexdigest()}  {path.name}\n"})
    assert 0 not in read_export(path)["age"]
    # A row has 16 bytes, of which the last 8 are zeros already.
    start = len(content.rstrip(b"\0")) + 8 - 16 * zero_row_count
    path.write_bytes(content[:start].ljust(len(content), b"\0"))
    assert path.read_bytes() == valid_content
    with pytest.raises(InputError, match="incomplete copy"):
        read_export(path)


@pytest.mark.parametrize("date_format", ["", "DATE", "DATETIME"])
def test_sas_file_of_sorted_flags_with_a_date_is_read(tmp_path, date_format):
    columns = {"flag": [1.0] * 500 + [0.0] * 2500, "admitted": [22_000.0] * 3000}
    path = write_files(tmp_path, {"a.sas7bdat": encode_sas(columns, formats=["", date_format])})
    assert read_export(path) == {"flag": columns["flag"]}
    columns["admitted"][-100:] = [0.0] * 100
    with pytest.raises(InputError, match="incomplete copy"):
        read_export(write_files(tmp_path, {"a.sas7bdat": encode_sas(columns, formats=["", date_format])}))


@pytest.mark.parametrize("kind", [114, "sas7bdat"])
def test_checksum_shows_that_many_final_zeros_are_real(tmp_path, kind):
    path = write_trial_export(tmp_path, kind, 3000, 2000)
    with pytest.raises(InputError, match="checksum"):
        read_export(path)
    write_files(tmp_path, {"a.md5": hashlib.md5(path.read_bytes()).hexdigest()})
    assert read_export(path)["age"].count(0) == 2000


def test_text_file_with_a_block_of_zeros_is_refused(tmp_path):
    path = write_trial_export(tmp_path, "csv", 3000)
    content = path.read_bytes()
    start, stop = (content.index(b"x" * 100, offset) for offset in (100_000, 110_000))
    path.write_bytes(content[:start] + bytes(stop - start) + content[stop:])
    with pytest.raises(InputError, match="incomplete copy"):
        read_export(path)


@pytest.mark.parametrize("version", [114, 118])
def test_stata_file_may_end_with_empty_texts_and_zeros(tmp_path, version):
    notes = {f"note{index}": ["x" * 240, *[""] * 19] for index in range(30)}
    frame = pd.DataFrame({"age": np.arange(20.0, 40), "flag": 0} | notes)
    frame.to_stata(tmp_path / "a.dta", write_index=False, version=version)
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.write(tmp_path / "a.dta", "a.dta")
    assert (
        read_export(tmp_path / "a.dta")["age"] == read_export(tmp_path / "a.zip")["age"] == [*range(20, 40)]
    )


@pytest.mark.parametrize(("delimiter", "remedy"), [(" ", "write.csv"), ("\t", "row.names = FALSE")])
def test_refusal_of_an_unquoted_table_of_r_names_the_remedy(tmp_path, delimiter, remedy):
    text = "age flag\n1 40 0\n2 50 1\n".replace(" ", delimiter)
    with pytest.raises(InputError, match=remedy):
        read_export(write_files(tmp_path, {"a.txt": text}))


def test_sas_file_of_rare_conditions_may_end_with_zeros(tmp_path):
    flags = [*[0.0] * 9, 1.0] * 20 + [0.0] * 30
    assert read_export(write_files(tmp_path, {"a.sas7bdat": encode_sas({"flag": flags})}))["flag"] == flags


def test_text_file_that_is_cut_at_a_block_boundary_in_its_last_field_is_refused(tmp_path):
    text = "age,dose\n" + "".join(f"{index % 50 + 20},{1000 + index}\n" for index in range(2000))
    assert text[:8192].endswith(",2022") and read_export(write_files(tmp_path, {"a.csv": text[:-1]}))
    assert read_export(write_files(tmp_path, {"a.csv": text[:8191] + "\n"}))
    with pytest.raises(InputError, match="truncated"):
        read_export(write_files(tmp_path, {"a.csv": text[:8192]}))
