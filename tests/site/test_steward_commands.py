import json
import os
import select
import shutil
import signal
import socket
import socketserver
import stat
import subprocess
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedcausal.api import site_messages as messages
from fedcausal.cli.site import site_app
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery
from fedcausal.site.lifecycle import enrolment
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import write_credential
from fedcausal.transport.credentials import compute_authority_fingerprint
from tests.support.fake_coordinator import WAIT_TIMEOUT, DroppedConnectionError
from tests.support.site_harness import SCREENING_QUERIES, Site, generate_columns


def run_command(*arguments, user_input=None):
    return CliRunner().invoke(site_app, list(map(str, arguments)), input=user_input, catch_exceptions=False)


def write_export(path, first_id=0, row_count=6000, has_identifiers=True, **extra_columns):
    columns = generate_columns(first_id, row_count)
    columns["grade"] = np.array(["low", "middle", "high"])[columns["grade"]]
    del columns["bmi"]
    columns |= {"mrn": np.arange(first_id, first_id + row_count), **extra_columns}
    pyarrow.csv.write_csv(
        pa.table({name: pa.array(values, from_pandas=True) for name, values in columns.items()}), path
    )
    path.with_suffix(".mapping.toml").write_text('patient_id = "mrn"\n' if has_identifiers else "")
    return path


@pytest.fixture
def site(coordinator, tmp_path, monkeypatch):
    write_credential(tmp_path / "invitation.json", coordinator.invitation)
    site = Site(tmp_path / "site")
    with monkeypatch.context() as patch:
        # The secret determines the noise. With --secret, the site would have to confirm its spending.
        patch.setattr(enrolment, "secrets", SimpleNamespace(token_bytes=np.random.default_rng(0).bytes))
        assert "Back up" in run_command("enrol", site.path, tmp_path / "invitation.json").output
    yield site
    site.stop()


@pytest.fixture
def approved_site(site, tmp_path):
    run_command("snapshot", site.path, write_export(tmp_path / "export.csv"))
    assert "Full exports: 5 at" in run_command("approve", site.path, "--yes").output
    return site


def test_ledger_shows_each_charge_with_epsilon_and_delta(approved_site, coordinator):
    approved_site.start()
    coordinator.request_answers(SCREENING_QUERIES)
    assert "1 count, 1 marginals, 1 moments" in run_command("ledger", approved_site.path).output
    report = json.loads(run_command("ledger", approved_site.path, "--json").output)
    assert report["spent_rho"] == coordinator.spent_rho
    assert 1 < report["epsilon"] < 3.2 and 1e-9 < report["delta"] < 2e-9
    cluster = compute_authority_fingerprint(SiteDirectory(approved_site.path).read_credential().authority_pem)
    expected = f"north {compute_digest(coordinator.offer.public_key)} cluster={cluster}\n"
    assert run_command("ledger", approved_site.path, "--fingerprint").output == expected
    run_command("withdraw", approved_site.path)
    coordinator.wait_for_offer(lambda offer: offer.status == "withdrawn")


def test_check_previews_the_release_and_sends_nothing(site, coordinator, tmp_path):
    export = write_export(
        tmp_path / "export.csv", event=(np.arange(6000) < 5).astype(int), name=["Ann"] * 6000
    )
    output = run_command("check", site.path, export).output
    assert "6,000 records" in output and "1: withheld" in output and "rho 0.125" in output
    assert "never released: name" in output and "without a column: bmi" in output
    assert {target for _, target, _ in coordinator.requests} == {messages.STUDY_PATH}
    assert site.directory.read_config().newest_snapshot is None and not list(site.path.glob("**/records.bin"))
    small_export = write_export(tmp_path / "small.csv", row_count=20)
    assert "too few records" in run_command("snapshot", site.path, small_export).output
    assert (
        json.loads(run_command("check", site.path, small_export, "--json").stdout)["noisy_record_count"]
        is None
    )


def test_json_is_utf_8_in_an_ascii_locale(site, tmp_path):
    (tmp_path / "variables.csv").write_text("name,type\nâge,continuous\n", "utf-8")
    (tmp_path / "export.csv").write_text("âge\n61\n47\n", "utf-8")
    command = [sys.executable, "-m", "fedcausal.cli.main", "site", "check", site.path, "export.csv", "--json"]
    output = subprocess.check_output(
        [*command, "--dictionary", "variables.csv"],
        cwd=tmp_path,
        env=os.environ | {"PYTHONIOENCODING": "ascii"},
    )
    assert json.loads(output)["variables"][0]["name"] == "âge"


def test_refused_export_leaves_the_snapshot_in_place(approved_site, tmp_path):
    snapshot = approved_site.directory.read_newest_snapshot()
    for columns, cause in (
        ({"grade": ["severe"] * 6000}, "'grade'.*severe"),
        ({"mrn": [7] * 6000}, "same patient"),
    ):
        for command in ("check", "snapshot"):
            with pytest.raises(InputError, match=cause):
                run_command(command, approved_site.path, write_export(tmp_path / "bad.csv", **columns))
    assert approved_site.directory.read_newest_snapshot() == snapshot
    assert len(list(approved_site.directory.cohorts_directory.iterdir())) == 1
    assert "6,000 records" in run_command("check", approved_site.path).output


@pytest.mark.parametrize("row_count", [0, 500])
def test_small_export_does_not_delete_the_snapshot(approved_site, tmp_path, row_count):
    export = write_export(tmp_path / "night.csv", first_id=6000, row_count=row_count)
    with pytest.raises(InputError, match=f"has {row_count} records and would replace a snapshot of 6,000"):
        run_command("snapshot", approved_site.path, export)
    assert "6,000 records" in run_command("check", approved_site.path).output
    assert (
        f"Frozen: {row_count} records"
        in run_command("snapshot", approved_site.path, export, "--replace").output
    )


def test_lost_cohort_does_not_block_a_snapshot(approved_site, tmp_path):
    shutil.rmtree(approved_site.directory.cohorts_directory)
    (tmp_path / "export.csv").unlink()
    export = write_export(tmp_path / "small.csv", row_count=500)
    assert "Frozen: 500 records" in run_command("snapshot", approved_site.path, export, "--replace").output
    assert not approved_site.directory.list_missing_cohorts(
        approved_site.directory.read_newest_snapshot().cohorts
    )


def test_renamed_export_is_not_read_without_its_mapping(approved_site, tmp_path):
    export = (tmp_path / "export.csv").rename(tmp_path / "2027.csv")
    for command in ("check", "snapshot"):
        with pytest.raises(InputError, match=r"read with the mapping file .*export\.mapping\.toml"):
            run_command(command, approved_site.path, export)
    misnamed_path = (tmp_path / "export.mapping.toml").rename(tmp_path / "2027.csv.mapping.toml")
    with pytest.raises(InputError, match=r"rename it to 2027\.mapping\.toml"):
        run_command("snapshot", approved_site.path, export)
    output = run_command("snapshot", approved_site.path, export, "--mapping", misnamed_path).output
    assert f"Mapping file: {misnamed_path}" in output


def test_added_cohort_needs_a_basis_for_being_disjoint(approved_site, tmp_path):
    def add_export(*options, **export):
        path = write_export(tmp_path / f"night-{export['first_id']}.csv", row_count=500, **export)
        return run_command("snapshot", approved_site.path, path, "--add", *options).output

    for options in ((), ("--assume-disjoint",)):
        with pytest.raises(InputError, match="1 of the cohort's patients"):
            add_export(*options, first_id=5999)
        with pytest.raises(InputError, match="--add needs identifiers"):
            add_export(*options, "--one-row-per-patient", first_id=7000, has_identifiers=False)
    for options in ((), ("--assume-disjoint",)):
        assert ("not added twice" in add_export(*options, first_id=6000)) == bool(options)
    add_export(first_id=7000)
    assert len(list(approved_site.directory.cohorts_directory.iterdir())) == 3


def select_rows(seed, row_indices):
    columns = generate_columns(seed, 6000)
    columns["grade"] = np.array(["low", "middle", "high"])[columns["grade"]]
    return {name: column[row_indices] for name, column in columns.items() if name != "bmi"}


def test_snapshot_needs_identifiers_or_a_statement(site, tmp_path):
    export = write_export(tmp_path / "export.csv", has_identifiers=False)
    with pytest.raises(InputError, match=r"patient_id = .*--one-row-per-patient"):
        run_command("snapshot", site.path, export)
    assert site.directory.read_config().newest_snapshot is None
    assert "6,000 records" in run_command("snapshot", site.path, export, "--one-row-per-patient").output


@pytest.mark.parametrize("has_identifiers", [True, False])
@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"Patient ID": np.arange(6000) % 3}, "column 'Patient ID' identify the same patient"),
        (select_rows(0, np.arange(6000) % 3), "about 5,997 of the export's 6,000 records repeat"),
        (select_rows(0, np.arange(6000) // 2), r"about [23],\d+ of the export's 6,000 records repeat"),
    ],
    ids=["undeclared identifier", "three patients", "every patient twice"],
)
def test_evident_repeats_are_refused(site, tmp_path, columns, expected_message, has_identifiers):
    export = write_export(tmp_path / "export.csv", has_identifiers=has_identifiers, **columns)
    for arguments in (("check",), ("snapshot", "--one-row-per-patient")):
        with pytest.raises(InputError, match=expected_message):
            run_command(*arguments, site.path, export)
    assert not list(site.path.glob("**/records.bin"))


@pytest.mark.parametrize(
    ("row_count", "expected_message"),
    [(6000, "records equal one of the snapshot"), (500, "records equal one of the snapshot")],
)
def test_renumbered_patients_are_not_added(approved_site, tmp_path, row_count, expected_message):
    columns = select_rows(0, np.arange(row_count)[::-1])
    export = write_export(tmp_path / "night.csv", first_id=10_000, row_count=row_count, **columns)
    with pytest.raises(InputError, match=expected_message):
        run_command("snapshot", approved_site.path, export, "--add")
    assert len(list(approved_site.directory.cohorts_directory.iterdir())) == 1


def test_change_in_an_excluded_variable_costs_nothing(approved_site, coordinator, tmp_path):
    run_command("approve", approved_site.path, "--exclude", "crp", "--yes")
    approved_site.start()
    expected, spent_rho = coordinator.request_answers(SCREENING_QUERIES), coordinator.spent_rho
    export = write_export(tmp_path / "new.csv", crp=generate_columns(1, 6000)["crp"])
    assert "at no cost" in run_command("snapshot", approved_site.path, export).output
    assert coordinator.request_answers(SCREENING_QUERIES) == expected and coordinator.spent_rho == spent_rho
    export = write_export(tmp_path / "new.csv", age=generate_columns(1, 6000)["age"])
    assert "NOT IN SERVICE" in run_command("snapshot", approved_site.path, export).output


def test_undeclared_code_stops_the_snapshot_until_it_is_mapped(site, tmp_path):
    ages = np.where(np.arange(6000) % 20, generate_columns(0, 6000)["age"], -999)
    export = write_export(tmp_path / "export.csv", age=ages)
    with pytest.raises(InputError, match="'age' has -999 in 5% of its values"):
        run_command("snapshot", site.path, export)
    (tmp_path / "export.mapping.toml").write_text('patient_id = "mrn"\nmissing = [-999]')
    assert "6,000 records" in run_command("snapshot", site.path, export).output


def test_approval_keeps_earlier_choices_and_omits_new_columns(approved_site, tmp_path):
    run_command(
        "approve", approved_site.path, "--exclude", "crp", "--min-record-count", 20, "--no-evidence", "-y"
    )
    export = write_export(tmp_path / "wider.csv", bmi=np.ones(6000))
    assert "Not approved: bmi, crp" in run_command("snapshot", approved_site.path, export).output
    assert run_command("approve", approved_site.path, "--variables", "all", user_input="n\n").exit_code == 1
    run_command("approve", approved_site.path, "--lifetime-rho", 0.5, user_input="y\n")
    approval = approved_site.directory.read_config().approval
    assert approval.variable_names == ("age", "diabetes", "event", "female", "grade")
    assert (approval.options.lifetime_rho, approval.options.min_record_count) == (0.5, 20)
    assert not approval.allows_evidence_bundles


@pytest.mark.parametrize(
    "options",
    [
        ("--min-record-count", 9),
        ("--search-rho", "inf"),
        ("--lifetime-rho", "nan"),
        ("--search-rho", 5),
        ("--years", 0),
        ("--refresh-interval", 3),
        ("--exclude", "CRP"),
        ("--variables", ""),
    ],
)
def test_unsafe_approval_is_refused(approved_site, options):
    config = approved_site.directory.read_config()
    with pytest.raises(InputError):
        run_command("approve", approved_site.path, "--yes", *options)
    assert approved_site.directory.read_config() == config


def test_edited_configuration_cannot_lower_the_minimum_record_count(approved_site):
    path = approved_site.directory.config_path
    path.write_text(path.read_text().replace('"min_record_count": 10', '"min_record_count": 1'))
    assert "min_record_count must be" in str(approved_site.start().wait_for_exit())


def test_enrolling_again_keeps_the_secret_and_the_identity(site, coordinator, tmp_path):
    secret = site.directory.secret_path.read_bytes()
    run_command("enrol", site.path, tmp_path / "invitation.json")
    (tmp_path / "other-secret").write_text("ab" * 32)
    with pytest.raises(InputError, match="another secret"):
        run_command("enrol", site.path, tmp_path / "invitation.json", "--secret", tmp_path / "other-secret")
    for invitation in (
        replace(coordinator.invitation, name="south"),
        replace(coordinator.invitation, role="admin"),
    ):
        write_credential(tmp_path / "other.json", invitation)
        with pytest.raises(InputError):
            run_command("enrol", site.path, tmp_path / "other.json")
    assert site.directory.secret_path.read_bytes() == secret
    assert stat.S_IMODE(site.directory.secret_path.stat().st_mode) == 0o600
    run_command(
        "enrol", tmp_path / "restored", tmp_path / "invitation.json", "--secret", site.directory.secret_path
    )
    assert SiteDirectory(tmp_path / "restored").secret_path.read_bytes() == secret


def test_site_connects_through_an_http_proxy(approved_site, coordinator, monkeypatch):
    targets = []

    class ProxyHandler(socketserver.StreamRequestHandler):
        def handle(self):
            targets.append(self.rfile.readline().split()[:2])
            while self.rfile.readline().strip():
                pass
            with socket.create_connection(("127.0.0.1", coordinator.port)) as upstream:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                peers = {self.connection: upstream, upstream: self.connection}
                while content := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                    peers[source].sendall(content)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{proxy.server_address[1]}")
        approved_site.start()
        assert len(coordinator.request_answers([CountQuery()])) == 1
        approved_site.stop()
        proxy.shutdown()
    assert targets[0] == [b"CONNECT", f"127.0.0.1:{coordinator.port}".encode()]


def start_process(site, export):
    command = [sys.executable, "-m", "fedcausal.site.launch", site.path, export]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def test_process_killed_after_the_replicas_commit_is_not_charged_again(site, coordinator, tmp_path):
    def kill_after_commit(stage, method, path):
        if (stage, method, path) == ("after", "POST", messages.LEDGER_PATH) and coordinator.charges:
            first.kill()
            raise DroppedConnectionError

    export, coordinator.hook = write_export(tmp_path / "export.csv"), kill_after_commit
    with start_process(site, export) as first:
        batch_id = coordinator.issue_batch([CountQuery()])
        assert first.wait(WAIT_TIMEOUT) == -signal.SIGKILL
    with start_process(site, export) as second:
        try:
            assert len(coordinator.wait_for_outcome(batch_id)) == len(coordinator.charges) == 1
        finally:
            second.terminate()
        events = [
            json.loads(line)["event"] for line in second.communicate(timeout=WAIT_TIMEOUT)[1].splitlines()
        ]
    assert second.returncode == 0 and events[:2] == ["site_started", "offer_published"]


def test_process_stops_if_another_thread_receives_the_signal(site, coordinator, tmp_path):
    with start_process(site, write_export(tmp_path / "export.csv")) as process:
        try:
            coordinator.request_answers([CountQuery()])
            # Linux delivers a process's signal to the thread whose id was given.
            thread_ids = set(map(int, os.listdir(f"/proc/{process.pid}/task"))) - {process.pid}
            os.kill(min(thread_ids), signal.SIGTERM)
            process.communicate(timeout=WAIT_TIMEOUT)
        finally:
            process.kill()
    assert process.returncode == 0


def test_data_error_is_shown_at_the_site_and_ends_the_process(site, coordinator, tmp_path):
    process = start_process(site, write_export(tmp_path / "export.csv", age=["forty-two"] * 6000))
    error_output = process.communicate(timeout=WAIT_TIMEOUT)[1]
    assert process.returncode == InputError.exit_code
    assert "'age'" in error_output and "forty-two" in error_output and "Traceback" not in error_output
    assert [content for _, _, content in coordinator.requests] == [b""]


def test_first_approval_under_a_new_secret_shows_the_earlier_spending(approved_site, coordinator, tmp_path):
    approved_site.start()
    coordinator.request_answers(SCREENING_QUERIES)
    approved_site.stop()
    run_command("enrol", tmp_path / "new", tmp_path / "invitation.json")
    run_command("snapshot", tmp_path / "new", tmp_path / "export.csv")
    output = " ".join(run_command("approve", tmp_path / "new", "--yes").output.split())
    assert "Spent or reserved 0.1250" in output and "as a correction" in output
