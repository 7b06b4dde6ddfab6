"""Every command in the manual that can run on one machine."""

import json
import shutil

import numpy as np
import pandas as pd
import pytest

from fedcausal.coordinator.sites.dispatch import PROGRESS_TIMEOUT, RESTART_GRACE_PERIOD
from fedcausal.ingest.mapping.mapping_file import read_mapping
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.simulation.local_cluster import reserve_port
from tests.support.drug_study import write_study
from tests.support.manual import PAGES, Terminal, list_blocks, list_commands, read_page, wait_until

TESTED_PAGES = {
    "README.md",
    "docs/access.md",
    "docs/analysts.md",
    "docs/api.md",
    "docs/audit.md",
    # By tests/system/test_compute_pool.py.
    "docs/compute.md",
    "docs/effects.md",
    "docs/evidence.md",
    "docs/local-runs.md",
    # By test_omop_walkthrough.py.
    "docs/omop.md",
    "docs/operators.md",
    # By tests/system/test_populations.py.
    "docs/populations.md",
    "docs/search.md",
    "docs/security.md",
    "docs/simulation.md",
    "docs/stewards.md",
    # By tests/system/test_studies.py.
    "docs/studies.md",
    "docs/tutorial.md",
}
DICTIONARY = """name,type,levels,lower,upper
age,continuous,,0,120
sex,binary,,,
bmi,continuous,,,
ldl,continuous,,,
diabetes,binary,,,
stroke,binary,,,
"""


def write_export(path, seed, row_count=30_000):
    generator = np.random.default_rng(seed)
    age, sex = generator.uniform(20, 90, row_count), generator.random(row_count) < 0.5
    bmi, ldl = generator.normal(20 + age / 10 + 2 * sex, 3), generator.normal(2 + age / 50, 0.5)
    diabetes, stroke = generator.logistic(bmi / 3) > 10, generator.logistic(ldl) > 4
    columns = {"age": age, "sex": sex, "bmi": bmi, "ldl": ldl, "diabetes": diabetes, "stroke": stroke}
    pd.DataFrame(columns).round(1).to_csv(path, index=False)


def test_every_page_with_commands_is_tested():
    pages = {page for page in PAGES if any(line.startswith("fedcausal ") for line in list_commands(page))}
    assert pages <= TESTED_PAGES


def test_readme_and_simulation(tmp_path):
    with Terminal(tmp_path) as terminal:
        assert "CONSISTENT" in terminal.run_page("README.md")
        terminal.run_page("docs/simulation.md")


def test_bill_of_materials(tmp_path):
    Terminal(tmp_path).run_page("docs/security.md")
    document = json.loads((tmp_path / "sbom.cdx.json").read_text())
    urls = {component["name"]: component["purl"] for component in document["components"]}
    assert urls["numpy"] == f"pkg:pypi/numpy@{np.__version__}" and urls["cytoscape"].startswith("pkg:npm/")
    dependencies = {item["ref"]: item["dependsOn"] for item in document["dependencies"]}
    assert "llvmlite" in dependencies["numba"] and "pytest" not in urls
    assert {name for names in dependencies.values() for name in names} == set(urls)


def test_tutorial_shows_what_its_commands_print(tmp_path):
    with Terminal(tmp_path) as terminal:
        output = terminal.run_page("docs/tutorial.md")
    lines = "".join(list_blocks("docs/tutorial.md", "text")).splitlines()
    assert len(lines) > 5 and [line for line in lines if line not in output] == []


def test_local_runs(tmp_path):
    with Terminal(tmp_path) as terminal:
        # An empty directory counts as a new one.
        (tmp_path / "cluster").mkdir()
        assert "0 pairs changed" in terminal.run_page("docs/local-runs.md")
        terminal.run_command("export FEDCAUSAL_CREDENTIAL=cluster/credentials/analyst.json")
        wait_until(lambda: terminal.try_command("fedcausal search sites").stdout.count("online") == 6)


def test_effects(tmp_path):
    write_study(tmp_path / "study", site_count=3)
    with Terminal(tmp_path) as terminal:
        terminal.run_command("fedcausal cluster up cluster --study study")
        terminal.run_command("export FEDCAUSAL_CREDENTIAL=cluster/credentials/analyst.json")
        wait_until(lambda: terminal.try_command("fedcausal search sites").stdout.count("online") == 3)
        terminal.run_command("fedcausal search submit")
        output = terminal.run_page("docs/effects.md")
    assert "Risk difference of injury" in output and "Calibrated by fracture" in output


def test_dictionary_and_mapping_examples(tmp_path):
    [dictionary_text], [mapping_text] = (list_blocks("docs/data.md", kind) for kind in ("csv", "toml"))
    (tmp_path / "variables.csv").write_text(dictionary_text)
    (tmp_path / "mapping.toml").write_text(mapping_text)
    dictionary = read_dictionary(tmp_path / "variables.csv")
    assert read_mapping(tmp_path / "mapping.toml", dictionary).patient_id == "MRN"


def test_documented_defaults():
    defaults = SearchSettings()
    for option, value in {
        "alpha": defaults.thresholds.alpha,
        "min-effect": defaults.thresholds.min_effect,
    }.items():
        assert f"| `--{option}` | {value:g} |" in read_page("docs/analysts.md")
    assert not defaults.site_timeout
    assert (
        f"offline for {RESTART_GRACE_PERIOD:g} s, or connected without progress for {PROGRESS_TIMEOUT:g} s"
        in read_page("docs/analysts.md")
    )
    assert defaults.max_depth is None
    assert f"| `--max-depth` | {MAX_GIVEN_COUNT} |" in read_page("docs/analysts.md")


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="docs/api.md uses curl and jq")
def test_deployment_from_operator_to_regulator(tmp_path):
    (tmp_path / "variables.csv").write_text(DICTIONARY)
    with Terminal(tmp_path) as machines:
        addresses = {
            f"{host}.example.org": f"127.0.0.1:{reserve_port(machines)}:{reserve_port(machines)}"
            for host in "abcd"
        }
        operator = machines.enter_context(Terminal(tmp_path, addresses | {"/mnt/": "mnt/"}))
        (tmp_path / "mnt" / "backup").mkdir(parents=True)

        replicas = {}

        def stop_replica(number):
            replicas[number].terminate()
            replicas[number].wait()

        def start_replicas(*numbers, directory="cluster"):
            for number in numbers:
                replicas[number] = operator.start_service(
                    f"fedcausal coordinator serve {directory}/replicas/replica-{number} --threads 2"
                )

        def start_cluster():
            start_replicas(1, 2, 3)
            status_command = "fedcausal cluster status --credential cluster/credentials/admin.json"
            wait_until(lambda: operator.try_command(status_command).returncode == 0)

        def use_cluster():
            fingerprints = [start_site(machines, tmp_path, name) for name in ("north", "south")]
            run_analyst_pages(tmp_path)
            (tmp_path / "analyst" / "results" / "keys.txt").write_text("".join(fingerprints))
            assert "VERIFIED" in Terminal(tmp_path / "analyst" / "results").run_page("docs/evidence.md")
            assert "regulator" in operator.run_page("docs/access.md")
            assert "evidence.zip" in operator.run_page("docs/audit.md")

        def copy_disks(source_name, target_name):
            for number in (1, 2, 3):
                stop_replica(number)
            for directory in tmp_path.glob("restored/replicas/*"):
                shutil.rmtree(directory / target_name, ignore_errors=True)
                shutil.copytree(directory / source_name, directory / target_name)
            start_replicas(1, 2, 3, directory="restored")

        def lose_write():
            copy_disks("data", "old")
            operator.run_command("fedcausal cluster revoke alice")
            copy_disks("old", "data")
            wait_until(lambda: "accept-rollback" in operator.try_command("fedcausal cluster status").stdout)

        actions = {
            "sudo systemctl enable": start_cluster,
            "fedcausal cluster status": use_cluster,
            "# Copy cluster/replicas/replica-4": lambda: start_replicas(4),
            "# Stop replica-2": lambda: stop_replica(2),
            "# Stop every replica": lambda: [stop_replica(number) for number in replicas],
            "# Deploy the restored": lambda: start_replicas(1, 2, 3, directory="restored"),
            "# Only after `cluster status`": lose_write,
        }
        operator.run_page("docs/operators.md", actions)
    assert len(list((tmp_path / "restored" / "replicas").iterdir())) == 3


def start_site(machines, root, name):
    """Follow the stewards' page, and return the line for the regulator's trusted keys."""
    directory = root / name
    directory.mkdir()
    shutil.copy(root / "cluster" / "credentials" / f"{name}.json", directory / "north.json")
    write_export(directory / "export.csv", seed=list(name.encode()))
    steward = machines.enter_context(Terminal(directory, {"/mnt/backup/": ""}))

    def lose_disk():
        steward.close()
        shutil.copy(directory / "site" / "secret", directory)
        shutil.rmtree(directory / "site")

    steward.run_page("docs/stewards.md", {"fedcausal site recover site /archive": lose_disk})
    return steward.run_command("fedcausal site ledger site --fingerprint")


def run_analyst_pages(root):
    directory = root / "analyst"
    directory.mkdir()
    for name in ("analyst.json", "alice.json"):
        shutil.copy(root / "cluster" / "credentials" / "alice.json", directory / name)
    analyst = Terminal(directory, {"/searches/first": "/searches/second"})
    assert "Consistent graph 1:" in analyst.run_page("docs/analysts.md")
    assert "published" in analyst.run_page("docs/search.md")
    responses = analyst.run_page("docs/api.md")
    assert '"search_id":"second"' in responses and '"edges":' in responses and '{"detail"' not in responses
    assert json.loads((root / "north" / "checkpoint.json").read_text())["sequence_number"] > 0
