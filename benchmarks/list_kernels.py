"""Rewrites `numerics/kernel_list.jsonl` with the kernels that the commands use for a small clinical study.

python -m benchmarks.list_kernels

It compiles every kernel twice, which takes a few minutes. Run it after a kernel's parameters change.
"""

import json
import os
import pickle
import pkgutil
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import numba
import pyarrow as pa

from benchmarks.clinical.development_generator import Registry
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.validation.keyed_hashes import hash_texts
from fedcausal.ingest.validation.repeats import check_repeated_records
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.kernel_list import (
    LIST_PATH,
    ListedKernel,
    compile_listed_kernel,
    decode_type,
    encode_type,
)
from fedcausal.numerics.precompilation import disable_precompilation
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.queries.family.sample import sample_records
from fedcausal.runtime.installation import PACKAGE_DIRECTORY
from fedcausal.simulation.reference import PooledSites, run_reference


def write_study(directory):
    registry = Registry(1, 80, 3, 1_000_000)
    for name in registry.tables:
        registry.write_site(directory, name)
    write_dictionary(directory / "variables.csv", registry.dictionary)
    return registry.dictionary


def call_site_kernels(study, dictionary, output_directory):
    """Call the kernels that `run` does not need for a small study without identifiers."""
    path = min(study.glob("sites/*.parquet"))
    freeze_cohort(source := open_source(path, dictionary), output_directory / "cohort")
    table = open_cohort(output_directory / "cohort")
    check_totals(source, table)
    check_repeated_records(table)
    hash_texts(pa.array(["1"]), bytes(32))
    sample_records(table, table.variable_names, 1, 2, 1, {}).read_block(0, table.variable_names)
    run_reference(PooledSites(dictionary, {path.stem: table}, seed=1))


def run_commands(study, dictionary, output_directory):
    output_directory.mkdir()
    with ProcessPoolExecutor(1) as pool:
        future = pool.submit(call_site_kernels, study, dictionary, output_directory)
        results = output_directory / "results"
        for arguments in (("run", study, "--output", results, "--seed", "1"), ("verify", results)):
            command = [sys.executable, "-m", "fedcausal.cli.main", *arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        future.result()


def list_used_kernels(cache_directory, started_at):
    """Forks and further processes load kernels too. Each load touches the lock of its cache entry."""
    for index_path in cache_directory.glob("*/*/*/*/*.nbi"):
        if (index_path.parents[1] / "lock").stat().st_mtime < started_at:
            continue
        stem, name = index_path.name.partition("-")[0].split(".")
        [path] = [
            path for path in PACKAGE_DIRECTORY.rglob(f"{stem}.py") if f"def {name}(" in path.read_text()
        ]
        module_name = ".".join(path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts)
        with index_path.open("rb") as file:
            _, (_, overloads) = pickle.load(file), pickle.load(file)
        for signature, *_ in overloads:
            with suppress(ValueError):
                encoded = json.loads(json.dumps(list(map(encode_type, signature))))
                if tuple(map(decode_type, encoded)) == tuple(signature):
                    yield ListedKernel(f"{module_name}:{name}", encoded)


def time_compilation(kernel):
    pkgutil.resolve_name(kernel.name)
    started_at = time.process_time()
    assert compile_listed_kernel(kernel), kernel.name
    return time.process_time() - started_at


def main():
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        os.environ["NUMBA_CACHE_DIR"] = numba.config.CACHE_DIR = str(cache_directory := directory / "cache")
        dictionary = write_study(study := directory / "study")
        # The first pass also compiles the outdated entries of the present list.
        run_commands(study, dictionary, directory / "first")
        started_at = time.time()
        run_commands(study, dictionary, directory / "second")
        kernels = list(list_used_kernels(cache_directory, started_at))
        shutil.rmtree(cache_directory)
        disable_precompilation()
        compute_logarithm(1.0)
        with ProcessPoolExecutor() as pool:
            entries = sorted(zip(pool.map(time_compilation, kernels), map(json.dumps, kernels), strict=True))
    LIST_PATH.write_text("".join(f"{entry}\n" for _, entry in reversed(entries)))
    total = sum(seconds for seconds, _ in entries)
    print(f"{len(entries)} signatures take {total:.0f} CPU s, and the slowest {entries[-1][0]:.0f} s")


if __name__ == "__main__":
    main()
