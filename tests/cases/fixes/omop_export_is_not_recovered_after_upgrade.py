"""After the upgrade, a site cannot recover an OMOP export of 0.10.0 from its unchanged database (S18, S8).

Usage: python SCRIPT FEDCAUSAL --earlier FEDCAUSAL_0_10_0 [--control]
The site freezes a study file without --save-export, and loses its records after the upgrade.
docs/omop.md says
that they return at no charge if `site snapshot` gets the same rows. With --control, no release changes.
"""

import shutil
import sys
import time

import duckdb
import harness
from database_harness import OMOP_SCHEMA
from harness import IS_CONTROL, Cluster, log_event, run_scenario, wait_until

STUDY = """
cohort.index = { domain = "drug", concepts = [100] }
variables.age = { aggregate = "age" }
variables.female = { aggregate = "demographic", domain = "gender", concepts = [8532] }
variables.shock = { aggregate = "any", domain = "condition", concepts = [220], window = [0, 0] }
"""
RECORDS = """
CREATE TABLE ids AS SELECT range AS id FROM range(30000);
INSERT INTO person SELECT id, IF(hash(id, {0}) % 2 = 0, 8507, 8532), 1935 + hash(id + 1, {0}) % 55, 0, 0
FROM ids;
INSERT INTO observation_period SELECT id, DATE '2020-01-01', DATE '2025-01-01' FROM ids;
INSERT INTO drug_exposure SELECT id, 100, DATE '2022-03-10' FROM ids;
INSERT INTO condition_occurrence SELECT id, 220, DATE '2022-03-10' FROM ids WHERE hash(id + 2, {0}) % 3 = 0
"""


def log_command(cluster, *arguments, identity="alice"):
    result = cluster.run_command(*arguments, identity=identity, check=False)
    log_event(
        "$ fedcausal", *arguments, f"-> exit {result.returncode}\n" + (result.stdout + result.stderr)[-700:]
    )
    return result


def list_snapshot_arguments(name):
    return "site", "snapshot", name, "study.toml", "--omop", f"{name}.duckdb"


def get_north(cluster):
    return next(site for site in cluster.get_json("/v1/sites", "admin") if site["name"] == "north")


def check_recovery():
    later_executable = harness.EXECUTABLE
    if not IS_CONTROL:
        harness.EXECUTABLE = sys.argv[sys.argv.index("--earlier") + 1]
    with Cluster(site_count=2, row_count=10) as cluster:
        (cluster.root / "study.toml").write_text(STUDY)
        cluster.ports["replica-1"] = port = harness.find_free_port()
        options = [
            "--replica",
            f"127.0.0.1:{port}:{harness.find_free_port()}",
            "--site",
            "north",
            "--site",
            "south",
        ]
        cluster.run_command(
            "cluster", "init", "cluster", "--dictionary", "study.toml", "--analyst", "alice", *options
        )
        cluster.start_replica("replica-1")
        assert wait_until(cluster.find_leader, 90)
        for index, name in enumerate(cluster.sites):
            with duckdb.connect(cluster.root / f"{name}.duckdb") as connection:
                connection.execute(f"{OMOP_SCHEMA}; {RECORDS.format(index)}")
            cluster.run_command("site", "enrol", name, cluster.get_credential_path(name))
            cluster.run_command(*list_snapshot_arguments(name))
            cluster.run_command("site", "approve", name, "--yes")
            cluster.start_process(name, "site", "serve", name, "--threads", "1")
        cluster.wait_for_sites()
        cluster.run_command("search", "submit", "--id", "first")

        for name in list(cluster.processes):
            cluster.kill_process(name)
        for path in (cluster.root / "north/cohorts").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        harness.EXECUTABLE = later_executable
        cluster.start_replica("replica-1")
        for name in cluster.sites:
            cluster.start_process(name, "site", "serve", name, "--threads", "1")
        assert wait_until(lambda: get_north(cluster)["state"] == "needs_recovery", 90), get_north(cluster)
        result = log_command(cluster, *list_snapshot_arguments("north"))
        if wait_until(lambda: get_north(cluster)["state"] == "online", 15):
            return False, "north has recovered its records"

        # The error names this remedy.
        log_command(cluster, "cluster", "set-dictionary", "study.toml", identity="admin")
        log_command(cluster, *list_snapshot_arguments("north"))
        time.sleep(8)
        log_command(cluster, "cluster", "status", identity="admin")
        log_command(cluster, "search", "submit", "--id", "second", "--no-wait")
        time.sleep(8)
        status = cluster.get_json("/v1/searches/second")
        log_event(status["state"], status["pause_reason"], status["excluded_sites"])
        return (
            True,
            f"`site snapshot` of the same rows exits with {result.returncode}, and north needs a recovery",
        )


run_scenario(check_recovery)
