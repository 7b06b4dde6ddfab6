import re

import pytest
import typer
from typer.testing import CliRunner

from fedcausal.cli.data import dictionary_app, simulate_command
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.study import list_sites
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.errors import InputError

SIZES = ("--sites", 3, "--variables", 20, "--rows", 9000)


def run_command(*arguments):
    app = typer.Typer()
    app.command("simulate")(simulate_command)
    app.add_typer(dictionary_app, name="dictionary")
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result


def test_one_site_written_alone_equals_the_same_site_of_the_whole_study(tmp_path):
    run_command("simulate", tmp_path / "all", *SIZES)
    run_command("simulate", tmp_path / "one", *SIZES, "--site", "site_02")
    assert list(list_sites(tmp_path / "one")) == ["site_02"]
    for name in ("sites/site_02.parquet", "truth.json", "variables.csv"):
        assert (tmp_path / "one" / name).read_bytes() == (tmp_path / "all" / name).read_bytes()
    run_command("simulate", tmp_path / "one", *SIZES)
    assert list(list_sites(tmp_path / "one")) == ["site_01", "site_02", "site_03"]


def test_simulate_never_overwrites_another_study(tmp_path):
    (tmp_path / "variables.csv").write_text("real")
    with pytest.raises(InputError, match="holds files of another study"):
        run_command("simulate", tmp_path, *SIZES)
    assert (tmp_path / "variables.csv").read_text() == "real"


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (("--scenario", "x"), "the scenarios are demo, consortium"),
        (("--site", "x"), "the sites are site_01"),
        (("--variables", 10**6), "must be 3 to 2000"),
        (("--rows", 2), "too few for 6 sites"),
    ],
)
def test_invalid_simulation_option_names_the_cause(tmp_path, options, expected_message):
    with pytest.raises(InputError, match=expected_message):
        run_command("simulate", tmp_path, *options)


def test_drafted_dictionary_reads_the_files_that_it_came_from(tmp_path):
    run_command("simulate", tmp_path / "study", *SIZES)
    run_command("dictionary", "draft", tmp_path / "study" / "sites", "--output", tmp_path / "draft.csv")
    draft, expected = (
        read_dictionary(tmp_path / "draft.csv"),
        read_dictionary(tmp_path / "study" / "variables.csv"),
    )
    assert [(v.name, v.is_discrete, set(v.levels)) for v in draft.variables] == [
        (v.name, v.is_discrete, set(v.levels)) for v in expected.variables
    ]
    paths = list_sites(tmp_path / "study").values()
    assert sum(open_source(path, draft).row_count for path in paths) == 9000
    with pytest.raises(InputError, match="already exists"):
        run_command("dictionary", "draft", tmp_path / "study" / "sites", "--output", tmp_path / "draft.csv")


def test_draft_leaves_out_identifiers_and_free_text(tmp_path):
    rows = [
        f"{7000 + n};Seen on day {n};{n % 37},5;{'Yes' if n % 2 else 'no'};{n % 4};{'ABC'[n % 3]};"
        for n in range(100)
    ]
    (tmp_path / "export.csv").write_text("\n".join(["number;note;crp;smoker;grade;ward;empty", *rows]))
    result = run_command("dictionary", "draft", tmp_path / "export.csv")
    assert result.stdout.splitlines()[1:] == [
        "crp,continuous,,,",
        "grade,ordinal,0|1|2|3,,",
        "smoker,binary,,,",
        "ward,categorical,A|B|C,,",
    ]
    assert "'number' is left out: it looks like an identifier" in result.stderr
    assert "'note' is left out" in result.stderr


def test_draft_finds_a_header_with_an_unnamed_column_above_decimal_commas(tmp_path):
    rows = [f"{n};{n},5;{n},25;{n},75" for n in range(30)]
    (tmp_path / "export.csv").write_text("\n".join(["Laboratory export", ";a;b;c", *rows]))
    result = run_command("dictionary", "draft", tmp_path / "export.csv")
    assert result.stdout.splitlines()[1:] == [f"{name},continuous,,," for name in "abc"]


def test_draft_names_no_date_comment_or_rare_value(tmp_path):
    comments = ["seen"] * 20 + ["reviewed"] * 20 + ["Mr Smith refused", "HIV positive", "moved away"]
    rows = [
        f"2024-03-{1 + n % 5:02},{comments[n] if n < len(comments) else ''},{'AB'[n % 2] if n else 'Bombay'}"
        for n in range(200)
    ]
    (tmp_path / "export.csv").write_text("\n".join(["admitted,comment,blood", *rows]))
    result = run_command("dictionary", "draft", tmp_path / "export.csv")
    assert result.stdout.splitlines()[1:] == ["blood,categorical,A|B,,"]
    assert "'admitted' is left out: it holds dates" in result.stderr
    assert "'comment' is left out: it is free text" in result.stderr and "(Bombay)" in result.stderr


def draft_rows(path, header, format_row, *options, row_count=3000, encoding="utf-8"):
    path.write_text("\n".join([*filter(None, [header]), *map(format_row, range(row_count))]), encoding)
    return run_command("dictionary", "draft", path, *options)


def test_draft_keeps_codes_as_levels(tmp_path):
    diagnoses = ["250.01", "428", "V57", "038.9", "?", *(f"41{n}" for n in range(10))]
    result = draft_rows(
        tmp_path / "export.csv",
        "encounter_id,patient_id,admission_type_id,reason,icd9,weight,race___1,race____1",
        lambda n: (
            f"E{n},{n % 3},{n % 3 * 4 + 2},{diagnoses[n % 15]},{100 + n % 700}.1,"
            f"{n % 9 * 10.5 or '?'},{n % 2},{n // 2 % 2}"
        ),
    )
    assert result.stdout.splitlines()[1:] == [
        "admission_type_id,categorical,2|6|10,,",
        "race___1,binary,,,",
        "race____1,binary,,,",
        "reason,categorical,410|411|412|413|414|415|416|417|418|419|428|038.9|250.01|V57,,",
        "weight,continuous,,,",
    ]
    assert re.search("'icd9' is left out: .* `prefixes`", result.stderr)
    assert all(
        f"'{name}_id' is left out: it looks like an" in result.stderr for name in ("patient", "encounter")
    )


def test_draft_tells_numeric_diagnoses_from_amounts(tmp_path):
    code_names = ["principal_diagnosis", "Diagnosis1", "diag_cd", "PDX"]
    amount_names = ["age_at_dx", "days_since_diagnosis", "cd4"]
    codes = ["250.01", "414", "401.9"]
    result = draft_rows(
        tmp_path / "export.csv",
        ",".join([*code_names, *amount_names, "reason"]),
        lambda n: ",".join([codes[n % 3]] * 4 + [str(20 + n % 170)] * 3 + [codes[n % 3]]),
    )
    types = dict(line.split(",")[:2] for line in result.stdout.splitlines()[1:])
    assert {name for name, kind in types.items() if kind == "categorical"} == set(code_names)
    assert {name for name, kind in types.items() if kind == "continuous"} == {*amount_names, "reason"}
    assert re.findall("'(.*)' is drafted as continuous, but has only 3", result.stderr) == ["reason"]


@pytest.mark.parametrize("first_row", ["83,63.3,F", "Smith,NA,M", "Smith,unknown,F"])
def test_draft_takes_no_names_from_a_patient(tmp_path, first_row):
    def format_row(n):
        return (
            f"{20 + n % 70},{50 + n % 400 / 10},{'FM'[n % 2]}"
            if first_row[0] == "8"
            else f"N{n},{'unknown' if n % 3 else 'x'},{'FM'[n % 2]}"
        )

    with pytest.raises(InputError, match="no header row"):
        draft_rows(tmp_path / "export.csv", first_row, format_row)


def test_draft_follows_the_mapping_file(tmp_path):
    mapping_text = 'encoding = "utf-16"\ncolumns = ["âge", "ward", "key"]\nmissing = [9]\npatient_id = "key"'
    (tmp_path / "export.mapping.toml").write_text(mapping_text)
    result = draft_rows(
        tmp_path / "export.txt", "", lambda n: f"{20 + n % 70}\t{'AB9'[n % 3]}\t{n}.5", encoding="utf-16"
    )
    assert result.stdout.splitlines()[1:] == ["ward,categorical,A|B,,", "âge,continuous,,,"]
