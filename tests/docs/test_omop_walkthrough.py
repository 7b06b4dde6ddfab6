"""Follows docs/omop.md on running processes, with PostgreSQL at two sites and DuckDB at the third."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.simulation.local_study import derive_site_secret
from testbed import omop_tables
from testbed.databases import PASSWORD, create_duckdb_file, start_postgresql
from tests.support.manual import Terminal, list_blocks, wait_until

PAGE = "docs/omop.md"
SITE_NAMES = ("north", "south", "west")
CELECOXIB, DICLOFENAC, ULCER, BLEEDING, HAEMOGLOBIN = 1118084, 1124300, 4027663, 192671, 3000963
# From the age of 65. Younger patients have the inverse.
HAZARD_RATIO = 0.5


def generate_tables(seed, uses_grams_per_litre, count=60_000):
    """Patients with an ulcer get celecoxib and bleed more often, which confounds the hazard ratio."""
    generator, ids = np.random.default_rng(seed), np.arange(count)
    index_days, ages = generator.integers(18_263, 18_627, count), generator.integers(30, 95, count)
    has_ulcer = generator.random(count) < 0.1 + 0.3 * ages / 100
    is_treated = generator.random(count) < np.where(has_ulcer, 0.75, 0.3)
    hazards = 0.0004 * np.where(has_ulcer, 3, 1) * HAZARD_RATIO ** (is_treated * np.where(ages >= 65, 1, -1))
    bleeding_days = index_days + np.ceil(generator.exponential(1 / hazards)).astype(int)
    genders = generator.choice([omop_tables.MALE, omop_tables.FEMALE], count)
    values = generator.normal(14.5 - 1.5 * (genders == omop_tables.FEMALE) - has_ulcer, 1.2).round(1)
    factor, unit_id = (10, 8636) if uses_grams_per_litre else (1, 8713)
    tables = {
        **omop_tables.build_vocabulary(
            {
                "Drug": {CELECOXIB: [CELECOXIB + 1], DICLOFENAC: [DICLOFENAC + 1]},
                "Condition": {ULCER: [ULCER + 1], BLEEDING: []},
                "Measurement": {HAEMOGLOBIN: []},
            }
        ),
        **omop_tables.build_persons(ids, 2020 - ages, genders),
        **omop_tables.build_periods(ids, index_days - 900, index_days + generator.integers(30, 700, count)),
        **omop_tables.build_records("drug", ids, np.where(is_treated, CELECOXIB, DICLOFENAC) + 1, index_days),
        **omop_tables.build_records(
            "condition",
            np.append(ids[has_ulcer], ids),
            np.repeat([ULCER + 1, BLEEDING], [has_ulcer.sum(), count]),
            np.append(index_days[has_ulcer] - 400, bleeding_days),
        ),
        **omop_tables.build_values(
            "measurement", ids, [HAEMOGLOBIN] * count, index_days - 9, values * factor, [unit_id] * count
        ),
    }
    return {("cdm", name): table for name, table in tables.items()}


def run_block(terminal, block):
    return [terminal.run_command(line) for line in block.replace("\\\n", "").splitlines()]


def test_three_databases_give_a_verified_graph_and_a_hazard_ratio_in_a_population(tmp_path, monkeypatch):
    [study_text] = list_blocks(PAGE, "toml")
    operator_block, population_block, steward_block, analyst_block = list_blocks(PAGE, "sh")
    (tmp_path / "study.toml").write_text(study_text)
    monkeypatch.setenv("PGPASSWORD", PASSWORD)
    with start_postgresql() as server, Terminal(tmp_path) as machines:
        addresses = {
            f"{host}.example.org": f"127.0.0.1:{reserve_port(machines)}:{reserve_port(machines)}"
            for host in "abc"
        }
        run_block(Terminal(tmp_path, addresses), operator_block)
        for number in (1, 2, 3):
            machines.start_service(
                f"fedcausal coordinator serve cluster/replicas/replica-{number} --threads 2"
            )
        shutil.copy(tmp_path / "cluster" / "credentials" / "alice.json", tmp_path)
        run_block(machines, population_block)

        def start_site(name):
            (directory := tmp_path / name).mkdir()
            shutil.copy(tmp_path / "study.toml", directory)
            shutil.copy(tmp_path / "cluster" / "credentials" / f"{name}.json", directory / "north.json")
            tables = generate_tables(list(name.encode()), uses_grams_per_litre=name == "south")
            if name == "west":
                url = create_duckdb_file(directory / "omop.duckdb", tables)
            else:
                url = server.create_database(tables).replace("admin@", "steward@")
            # The secret determines the noise. About 1 random draw in 75 moves the hazard ratio by 0.1.
            (directory / "secret").write_text(derive_site_secret(1, name).hex())
            replacements = {
                "/mnt/backup/": "",
                "postgresql://steward@db.example.org/cdm": url,
                "--checkpoint": "--secret secret --checkpoint",
            }
            outputs = run_block(machines.enter_context(Terminal(directory, replacements)), steward_block)
            assert "concept_ancestor" in outputs[2]
            return outputs[-2]

        with ThreadPoolExecutor() as pool:
            (tmp_path / "keys.txt").write_text("".join(pool.map(start_site, SITE_NAMES)))
        *_, verification, effect = run_block(machines, analyst_block)
        assert "VERIFIED" in verification
        assert "vocabulary 'v5.0 30-AUG-26', cut-off date 2026-06-30" in " ".join(verification.split())
        machines.run_command("fedcausal dossier celecoxib gi_bleed -g older")
        assert "cut-off date 2026-06-30" in (tmp_path / "dossier.html").read_text()
        ratio = re.search(r"Hazard ratio of gi_bleed for celecoxib[^:]*: ([0-9.]+)", effect)
        assert "age >= 65" in effect
        assert abs(float(ratio[1]) - HAZARD_RATIO) < 0.1, effect
        assert "celecoxib --> gi_bleed" in machines.run_command("fedcausal graph show older").replace(
            "o->", "-->"
        )

        (tmp_path / "study.toml").write_text(study_text.replace("[-inf, -1]", "[-365, -1]"))
        machines.run_command(
            "fedcausal cluster set-dictionary study.toml --credential cluster/credentials/admin.json"
        )
        wait_until(
            lambda: machines.run_command("fedcausal search sites --json").count("other_study_file") == 3
        )
