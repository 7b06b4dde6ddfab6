"""`site snapshot` and `site check` with --omop and --sql."""

import shutil
import signal
import stat
import subprocess
import sys
from datetime import date

import numpy as np
import pyarrow.csv
import pytest
from msgspec.structs import asdict, replace

from fedcausal.api.bundle_signing import verify_cohort
from fedcausal.coordinator.searches.steps import SiteView, decide_step
from fedcausal.evidence.bundle.archive import CohortKey
from fedcausal.evidence.verification.signature_checks import check_cohorts
from fedcausal.ingest.omop.study_dictionary import load_dictionary
from fedcausal.ingest.sources.database import connect_database, find_dialect
from fedcausal.ingest.table import MemoryTable
from fedcausal.ingest.validation.repeats import check_repeated_records
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import Extraction
from fedcausal.protocol.roster import Roster, RosterCohort, RosterSite
from testbed import omop_tables
from testbed.coordinator_cluster import wait_until
from testbed.databases import PASSWORD, create_duckdb_file, execute_statements
from tests.site import test_steward_commands
from tests.site.test_steward_commands import write_export
from tests.support.commands import run_command

site = test_steward_commands.site
STUDY = """
cohort.index = { domain = "drug" }
variables.age = { aggregate = "age" }
variables.ulcer = { aggregate = "any", domain = "condition", concepts = [5], window = [-365, -1] }
"""


def generate_tables(count=6000):
    generator, ids, days = np.random.default_rng(301), np.arange(count), np.full(count, 19_000)
    return {
        **omop_tables.build_vocabulary({"Condition": {5: [6]}}),
        **omop_tables.build_persons(ids, generator.integers(1930, 2000, count), [omop_tables.MALE] * count),
        **omop_tables.build_periods(ids, days - 900, days + 900),
        **omop_tables.build_records("drug", ids, [1] * count, days),
        **omop_tables.build_records("condition", ids, [6] * count, days - generator.integers(1, 900, count)),
    }


@pytest.fixture
def study_path(tmp_path):
    (tmp_path / "study.toml").write_text(STUDY)
    return tmp_path / "study.toml"


@pytest.fixture
def freeze_study(site, study_path, tmp_path):
    url = create_duckdb_file(tmp_path / "omop.duckdb", generate_tables())
    arguments = ("site", "snapshot", site.path, study_path, "--omop", url, "--dictionary", study_path)
    return lambda *options: run_command(*arguments, *options)


def assert_refused(result, expected_message):
    assert result.exit_code == 2 and expected_message in " ".join(result.stderr.split()), result.stderr


def test_offer_signs_the_extraction_and_another_digest_excludes_the_site(
    site, coordinator, study_path, freeze_study
):
    assert freeze_study().exit_code == run_command("site", "approve", site.path, "--yes").exit_code == 0
    site.start()
    coordinator.wait_for_offer(lambda offer: offer.cohorts)
    offer, dictionary = coordinator.offer, load_dictionary(study_path)
    [cohort], signature = offer.cohorts, offer.cohort_signatures[offer.cohorts[0].cohort_id]
    extraction = Extraction(dictionary.study_digest, omop_tables.VOCABULARY_VERSION, omop_tables.RELEASE_DATE)
    assert cohort.extraction == extraction
    assert verify_cohort(offer.public_key, signature, "north", cohort, dictionary)
    for change in ({"study_digest": "0" * 64}, {"vocabulary_version": "x"}, {"cutoff_date": date.min}):
        altered = replace(cohort, extraction=replace(extraction, **change))
        assert not verify_cohort(offer.public_key, signature, "north", altered, dictionary)

    sites = {"north": SiteView(offer, {}, {cohort.cohort_id: ()}, {cohort.cohort_id: None})}
    for permissive in (dictionary, replace(dictionary, study_digest="")):
        assert not decide_step([], permissive, sites, date(2027, 1, 1)).exclusions
    study_path.write_text(STUDY.replace("-365", "-30"))
    other = load_dictionary(study_path)
    exclusion = decide_step([], other, sites, date(2027, 1, 1)).exclusions["north"]
    assert exclusion.reason == "other_study_file"
    assert dictionary.study_digest[:12] in exclusion.detail and other.study_digest[:12] in exclusion.detail

    # A bundle fails verification if its roster includes the site nevertheless.
    pinned = RosterCohort(**asdict(cohort), noisy_record_count=6000)
    keys = [CohortKey("north", cohort.cohort_id, offer.public_key, signature)]
    for required, expected_outcome in ((dictionary, "passed"), (other, "failed")):
        roster = Roster(required, (RosterSite("north", (pinned,)),))
        assert check_cohorts(keys, roster, needs_signatures=True).outcome == expected_outcome


def test_only_an_equal_extraction_keeps_the_cohort_id(site, coordinator, freeze_study):
    assert freeze_study().exit_code == run_command("site", "approve", site.path, "--yes").exit_code == 0
    site.start()
    coordinator.wait_for_offer(lambda offer: offer.cohorts)
    cohorts = site.directory.read_config().export.cohorts
    assert freeze_study().exit_code == 0
    config = site.directory.read_config()
    assert config.export.cohorts == cohorts and config.waiting_snapshot is None
    assert freeze_study("--cutoff-date", "2026-01-01").exit_code == 0
    config = site.directory.read_config()
    assert config.newest_snapshot.extraction.cutoff_date == date(2026, 1, 1)
    assert config.waiting_snapshot or config.export.cohorts[0].cohort_id != cohorts[0].cohort_id


def test_study_file_admits_no_other_source(site, study_path, freeze_study, tmp_path):
    export_path = tmp_path / "saved.parquet"
    assert freeze_study("--save-export", export_path).exit_code == 0
    snapshot = ("site", "snapshot", site.path)
    assert_refused(
        run_command(*snapshot, export_path, "--dictionary", study_path), "comes from no study file"
    )
    assert_refused(run_command(*snapshot, export_path, "--add"), "takes no additions")
    assert_refused(run_command(*snapshot, study_path, "--mapping", tmp_path / "saved.mapping.toml"), "--omop")
    (other_path := tmp_path / "other.toml").write_text(STUDY.replace("-365", "-30"))
    options = ("--omop", tmp_path / "omop.duckdb", "--dictionary", study_path)
    assert_refused(run_command(*snapshot, other_path, *options), "ask the operator for that file")
    assert_refused(freeze_study("--save-export", export_path), "a new .parquet file")
    (tmp_path / "study.mapping.toml").write_text('patient_id = "person_id"\nvariables.age.scale = 12')
    assert_refused(freeze_study(), "only missing, valid and out_of_bounds")


def test_heap_at_the_horizon_is_no_missing_value_code(site, study_path, tmp_path):
    tables, ids = generate_tables(), np.arange(6000)
    tables |= omop_tables.build_periods(ids, [18_000] * 6000, [20_500] * 6000)
    tables |= omop_tables.build_records("death", ids[:600], [0] * 600, 19_001 + ids[:600] % 90)
    definition = 'variables.death = { aggregate = "time_to_first", domain = "death", window = [1, 999] }'
    study_path.write_text(STUDY + definition)
    url = create_duckdb_file(tmp_path / "omop.duckdb", tables)
    result = run_command("site", "snapshot", site.path, study_path, "--omop", url, "--dictionary", study_path)
    assert result.exit_code == 0, result.stderr


@pytest.mark.parametrize("is_saved", [True, False])
def test_lost_records_return_from_the_saved_export_or_the_database(site, freeze_study, tmp_path, is_saved):
    assert freeze_study(*["--save-export", tmp_path / "saved.parquet"] * is_saved).exit_code == 0
    [entry] = site.directory.read_newest_snapshot().cohorts
    shutil.rmtree(site.directory.get_cohort_path(entry))
    result = run_command("site", "recover", site.path)
    if is_saved:
        assert result.exit_code == 0 and stat.S_IMODE((tmp_path / "saved.parquet").stat().st_mode) == 0o600
    else:
        assert_refused(result, "Run it on its database")
        assert freeze_study().exit_code == 0
    [recovered] = site.directory.read_newest_snapshot().cohorts
    assert recovered.content_digest == entry.content_digest
    assert site.directory.open_cohort(recovered).row_count == 6000


def test_saved_export_replaces_no_mapping_file(freeze_study, tmp_path):
    (path := tmp_path / "north.mapping.toml").write_text(text := "variables.age.scale = 2\n")
    assert_refused(freeze_study("--save-export", tmp_path / "north.parquet"), "belongs to another export")
    assert path.read_text() == text and not (tmp_path / "north.parquet").exists()


def test_patients_who_share_censoring_times_are_no_copies(site, study_path, tmp_path):
    generator, tables = np.random.default_rng(5), generate_tables(count := 5000)
    ids, days = np.arange(count), np.full(count, 19_000)
    tables |= omop_tables.build_periods(ids, days - 900, days + generator.integers(1, 1500, count))
    tables |= omop_tables.build_records(
        "condition", *generator.integers([[0], [5], [18_500]], [[count], [7], [20_500]], (3, count))
    )
    concepts = 'domain = "condition", descendants = false, concepts'
    study_path.write_text(
        'cohort.index = { domain = "drug" }\n'
        + "".join(
            f'variables.prior_{key} = {{ aggregate = "any", {concepts} = [{key}], window = [-365, -1] }}\n'
            f'variables.outcome_{key} = {{ aggregate = "time_to_first", '
            f"{concepts} = [{key}], window = [1, 1500] }}\n"
            for key in (5, 6)
        )
    )
    url = create_duckdb_file(tmp_path / "omop.duckdb", tables)
    result = run_command("site", "snapshot", site.path, study_path, "--omop", url, "--dictionary", study_path)
    assert result.exit_code == 0, result.stderr


def test_printed_sql_runs_and_needs_no_site(create_database, study_path):
    url = create_database(generate_tables(50))
    result = run_command("site", "snapshot", "absent", study_path, "--omop", url, "--print-sql")
    assert "'ulcer'" in result.stdout and "2026-06-30" in result.stdout
    with connect_database(url) as database:
        rows = database.fetch_rows(database.select_single_statement(result.stdout, "the output"))
    assert sum(index == -1 for _, index, _ in rows) == 50


def test_sql_file_gives_the_snapshot_of_its_export_with_the_same_checks(site, create_database, tmp_path):
    export_path = write_export(tmp_path / "export.csv")
    assert run_command("site", "snapshot", site.path, export_path).exit_code == 0
    [expected] = site.directory.read_newest_snapshot().cohorts
    url = create_database({"patients": pyarrow.csv.read_csv(export_path)})
    execute_statements(url, "ALTER TABLE patients ALTER mrn TYPE NUMERIC(12, 0)")
    shutil.copy(tmp_path / "export.mapping.toml", tmp_path / "query.mapping.toml")

    def run_query(sql, *options, command="snapshot"):
        (tmp_path / "query.sql").write_text(sql)
        return run_command(
            "site", command, site.path, "--sql", tmp_path / "query.sql", "--database", url, *options
        )

    assert run_query("SELECT * FROM patients -- a;\n", command="check").exit_code == 0
    assert run_query("SELECT * FROM patients; -- all of them").exit_code == 0
    [entry] = site.directory.read_newest_snapshot().cohorts
    assert (entry.content_digest, entry.identifier_digest) == (
        expected.content_digest,
        expected.identifier_digest,
    )
    assert_refused(run_query("SELECT * FROM patients WHERE mrn < 900", "--add"), "already in the snapshot")
    for sql, expected_message in [
        ("SELECT * FROM patients UNION ALL SELECT * FROM patients WHERE mrn = 7", "the same patient"),
        ("SELECT * FROM patients WHERE false", "records"),
        ("SELECT 1; SELECT 2", "exactly one statement"),
        ("SELECT 'a", "unclosed quote"),
        ("SELECT * FROM absent", "the query failed"),
        ("DELETE FROM patients RETURNING *", "read-only"),
    ]:
        assert_refused(run_query(sql), expected_message)


@pytest.mark.parametrize(
    "url",
    [
        "postgresql://steward:hunter2@/cdm?host=/absent",
        "postgresql://a%40b:hunter2/#@/cdm?host=/absent",
        "postgresql:///cdm?host=/absent&password=hunter2",
        "postgresql:///cdm?host=/absent&ssl%70assword=hunter2",
        "host=/absent password=hunter2",
        "steward:hunter2@absent/cdm",
    ],
)
def test_password_in_the_url_is_refused_and_not_repeated(study_path, url):
    result = run_command("site", "check", "absent", study_path, "--omop", url, "--print-sql")
    assert_refused(result, "has a password" if not url.startswith("steward") else "neither a postgresql://")
    assert "hunter2" not in result.stdout + result.stderr


def test_password_comes_from_the_environment(postgresql_server, site, study_path, monkeypatch):
    url = postgresql_server.create_database(generate_tables()).replace("admin@", "steward@")
    arguments = ("site", "snapshot", site.path, study_path, "--omop", url, "--dictionary", study_path)
    monkeypatch.setenv("PGPASSWORD", "hunter2")
    assert_refused(result := run_command(*arguments), "password authentication failed")
    assert "hunter2" not in result.stderr
    monkeypatch.setenv("PGPASSWORD", PASSWORD)
    assert run_command(*arguments).exit_code == 0
    assert not any(PASSWORD.encode() in path.read_bytes() for path in site.path.rglob("*") if path.is_file())


def test_absent_driver_names_its_extra(freeze_study, monkeypatch):
    monkeypatch.setitem(sys.modules, "duckdb", None)
    assert_refused(freeze_study(), "pip install '.[duckdb]'")


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ([], "expected DATA"),
        (["export.csv", "--schema", "cdm"], "need --omop"),
        (["--sql", "query.sql"], "go together"),
        (["--omop", "omop.duckdb"], "needs the study file"),
        (["export.csv", "--save-export", "new.parquet"], "needs --omop or --sql"),
    ],
)
def test_incomplete_options_are_refused(options, expected_message):
    assert_refused(run_command("site", "snapshot", "absent", *options), expected_message)


def test_copies_are_refused_if_only_their_times_tell_patients_apart():
    generator, count = np.random.default_rng(5), 10_000
    censoring_days = generator.integers(1, 1500, count)
    columns = {"age": generator.integers(40, 90, count).astype(np.float32)}
    for key in "abcd":
        days = generator.geometric(0.001, count)
        columns |= {
            key: (days <= censoring_days).astype(np.uint8),
            f"{key}_days": np.minimum(days, censoring_days).astype(np.float32),
        }
    time_names = [f"{key}_days" for key in "abcd"]
    check_repeated_records(MemoryTable(columns), (), time_names)
    with pytest.raises(InputError, match="repeat another record"):
        check_repeated_records(
            MemoryTable({name: np.tile(item, 2) for name, item in columns.items()}), (), time_names
        )


def test_saved_result_of_a_query_has_the_mapping_of_the_query(site, tmp_path):
    table = pyarrow.csv.read_csv(write_export(tmp_path / "export.csv"))
    url = create_duckdb_file(tmp_path / "warehouse.duckdb", {"patients": table})
    (tmp_path / "query.sql").write_text("SELECT * FROM patients")
    (tmp_path / "query.mapping.toml").write_text("variables.age.scale = 0.5\n")
    command = ("site", "check", site.path, "--json")
    query = (*command, "--sql", tmp_path / "query.sql", "--database", url, "--save-export")
    direct, saved = (
        [
            variable["exact"]
            for variable in run_command(*arguments, tmp_path / "a.parquet").decode_json()["variables"]
        ]
        for arguments in (query, command)
    )
    assert direct == saved
    (tmp_path / "b.mapping.toml").write_text("variables.age.scale = 2\n")
    assert_refused(run_command(*query, tmp_path / "b.parquet"), "belongs to another export")


@pytest.mark.parametrize("other_name", ["stroke_days", "discharge"])
def test_columns_that_follow_from_a_date_make_no_copies(other_name):
    generator, count = np.random.default_rng(6), 3000
    days = generator.integers(0, 1800, count)
    others = {
        "stroke_days": np.minimum(1800 - days, generator.geometric(1e-4, count)),
        "discharge": days + generator.geometric(0.4, count),
    }
    columns = {"entry": days.astype(np.float32), other_name: others[other_name].astype(np.float32)}
    columns |= {name: (generator.random(count) < 0.2).astype(np.uint8) for name in "abcd"}
    declarations = ["stroke_days"], ["entry", "discharge"]
    check_repeated_records(MemoryTable(columns), (), *declarations)
    columns["sbp"] = generator.normal(130, 15, count).round(1).astype(np.float32)
    copies = MemoryTable({name: np.tile(column, 2) for name, column in columns.items()})
    with pytest.raises(InputError, match="repeat another record"):
        check_repeated_records(copies, (), *declarations)


def test_follow_up_in_the_future_is_refused(site, study_path, freeze_study, tmp_path):
    assert freeze_study("--cutoff-date", "2262-06-30").exit_code == 0
    execute_statements(
        str(tmp_path / "omop.duckdb"),
        "UPDATE observation_period SET observation_period_end_date = '9999-12-31'",
    )
    assert_refused(freeze_study("--cutoff-date", "2262-06-30"), "6,000 observation periods are in the future")
    assert freeze_study().exit_code == 0


def test_at_sign_in_a_parameter_is_no_password():
    assert find_dialect("postgresql://db.example.org:5432/cdm?user=steward@server") == "postgres"


@pytest.mark.parametrize(("signal_number", "row_index"), [(signal.SIGTERM, 1), (signal.SIGINT, 2000)])
def test_signal_ends_a_stalled_query_and_leaves_no_file(
    postgresql_server, site, study_path, tmp_path, signal_number, row_index
):
    url, directory = postgresql_server.create_database({}), tmp_path / "exports"
    directory.mkdir()
    delay = f"pg_sleep(CASE WHEN i = {row_index} THEN 600 ELSE 0 END)"
    sql = f"SELECT i AS age, repeat('x', 20000) || {delay}::text FROM generate_series(1, 3000) AS i"
    (tmp_path / "query.sql").write_text(sql)
    options = ["--sql", tmp_path / "query.sql", "--database", url, "--save-export", directory / "a.parquet"]
    sleepers = "FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()"

    def is_stalled():
        with connect_database(url) as database:
            return database.fetch_rows(f"SELECT pid {sleepers}")

    command = [
        sys.executable,
        "-m",
        "fedcausal.cli.main",
        "site",
        "check",
        site.path,
        "--dictionary",
        study_path,
    ]
    process = subprocess.Popen(
        [*command, *options], preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL)
    )
    try:
        wait_until(is_stalled, 120)
        process.send_signal(signal_number)
        assert process.wait(60) != 0
    finally:
        process.kill()
        execute_statements(url, f"SELECT pg_terminate_backend(pid) {sleepers}")
    assert list(directory.iterdir()) == []
