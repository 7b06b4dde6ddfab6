"""Creates the cluster and the sites of a serving run, with the commands of operators and stewards."""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from checker.serving.record import GUEST, MEMBER, POPULATIONS, SITES, STUDIES, USERS
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.transport.connection import read_credential

_ROW_COUNT = 60_000
_DICTIONARY = "name,type\nfemale,binary\ndrug,binary\n" + "".join(f"{name},continuous\n" for name in "abcde")


def run_command(directory: Path, *arguments: object, exit_codes: Sequence[int] = (0,)) -> str:
    """Run `fedcausal` in `directory`, and return its standard output."""
    command = [sys.executable, "-P", "-m", "fedcausal.cli.main", *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode not in exit_codes:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def run_admin_command(directory: Path, *arguments: object) -> str:
    return run_command(directory, *arguments, "-c", "credentials/admin.json")


def create_cluster(directory: Path, seed: int, replica_addresses: Sequence[str]) -> None:
    generator = np.random.default_rng(seed)
    for study, slope in zip(STUDIES, (0.4, -0.7), strict=True):
        (directory / study / "sites").mkdir(parents=True)
        (directory / study / "variables.csv").write_text(_DICTIONARY)
        for site in SITES:
            pq.write_table(_draw_export(generator, slope), directory / study / "sites" / f"{site}.parquet")
    options = [f"--replica={address}" for address in replica_addresses]
    options += [f"--site={site}" for site in SITES] + [f"--analyst={user}" for user in USERS]
    run_command(directory, "cluster", "init", ".", "--dictionary", "default/variables.csv", *options)


def create_studies(directory: Path) -> None:
    run_admin_command(directory, "study", "create", "renal", "renal/variables.csv")
    run_admin_command(directory, "study", "add", "renal", *SITES, MEMBER, GUEST)
    for name, definition in POPULATIONS.items():
        run_admin_command(directory, "population", "define", name, "--where", definition)


def prepare_site(directory: Path, seed: int, site: str) -> None:
    path, credential = directory / "sites" / site, read_credential(directory / "credentials" / f"{site}.json")
    enrol_site(path, credential, derive_site_secret(seed, site))
    for study, options in zip(STUDIES, (["--population", ",".join(POPULATIONS)], []), strict=True):
        export = f"{study}/sites/{site}.parquet"
        run_command(directory, "site", "snapshot", path, export, "--one-row-per-patient", "--study", study)
        run_command(directory, "site", "approve", path, "--yes", "--study", study, *options)


def _draw_export(generator: np.random.Generator, slope: float) -> pa.Table:
    female, (a, b, c, d, e) = generator.integers(2, size=_ROW_COUNT), generator.normal(size=(5, _ROW_COUNT))
    drug = (slope * a + generator.logistic(size=_ROW_COUNT) > 0).astype(int)
    b += slope * (a + female)
    c += slope * (b + drug + e)
    d += slope * c
    return pa.table({"female": female, "drug": drug, "a": a, "b": b, "c": c, "d": d, "e": e})
