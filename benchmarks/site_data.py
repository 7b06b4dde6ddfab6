"""Times each step from simulation to frozen reads for one site, each in a fresh process.

Usage: python benchmarks/site_data.py SCRATCH_DIRECTORY [--rows N] [--variables N] [--threads N] [--csv]
"""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow.csv
import pyarrow.dataset

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.study import list_sites
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study

COLUMNS_PER_READ = 8


def simulate_site(directory, options):
    scenario = get_scenario(
        "consortium", site_count=1, variable_count=options.variables, total_row_count=options.rows
    )
    write_study(directory, generate_model(scenario, seed=11), process_count=options.threads)


def open_export(directory):
    return open_source(list_sites(directory)["site_01"], read_dictionary(directory / "variables.csv"))


def freeze_parquet(directory, options):
    return freeze_cohort(open_export(directory), directory / "cohort", options.threads)


def digest_frozen(directory, options):
    return compute_content_digest(open_cohort(directory / "cohort"), options.threads)


def read_table(table, thread_count):
    def read_block(block_index):
        for start in range(0, len(table.variable_names), COLUMNS_PER_READ):
            table.read_block(block_index, table.variable_names[start : start + COLUMNS_PER_READ])

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(read_block, range(table.block_count)))


def read_frozen(directory, options):
    read_table(open_cohort(directory / "cohort"), options.threads)


def read_parquet(directory, options):
    read_table(open_export(directory), options.threads)


def digest_csv(directory, options):
    source = open_source(directory / "export.csv", read_dictionary(directory / "variables.csv"))
    return compute_content_digest(source, options.threads)


def write_csv(directory):
    dataset = pyarrow.dataset.dataset(list_sites(directory)["site_01"])
    with pyarrow.csv.CSVWriter(directory / "export.csv", dataset.schema) as writer:
        for batch in dataset.to_batches(batch_readahead=1, fragment_readahead=1):
            writer.write(batch)


def measure_step(step):
    """Return wall seconds, CPU seconds with children, the largest process's peak bytes, and the digest."""
    wall_start, cpu_start = time.perf_counter(), sum(os.times()[:4])
    digest = step()
    peak_kib = max(
        resource.getrusage(who).ru_maxrss for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)
    )
    return time.perf_counter() - wall_start, sum(os.times()[:4]) - cpu_start, peak_kib * 1024, digest


def run_in_process(function, argument):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, argument).result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--rows", type=int, default=4_194_304)
    parser.add_argument("--variables", type=int, default=300)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--csv", action="store_true", help="also read the same records from a CSV file")
    options = parser.parse_args()
    steps = [simulate_site, freeze_parquet, digest_frozen, read_frozen, read_parquet]
    digests = set()
    with tempfile.TemporaryDirectory(dir=options.scratch_directory) as name:
        directory = Path(name)
        for step in [*steps, digest_csv] if options.csv else steps:
            if step is digest_csv:
                run_in_process(write_csv, directory)
            wall, cpu, peak_bytes, digest = run_in_process(measure_step, partial(step, directory, options))
            digests |= {digest} - {None}
            cost = cpu / options.rows / options.variables * 1e9
            print(
                f"{step.__name__:15} {wall:7.1f} s {cost:6.1f} CPU ns/value {peak_bytes / 1e9:5.2f} GB peak"
            )
        for part in ("sites", "cohort"):
            size = sum(path.stat().st_size for path in (directory / part).rglob("*"))
            print(f"{part:15} {size / options.rows:7.1f} bytes/row")
    if len(digests) != 1:
        raise SystemExit(f"the content digests differ: {digests}")


if __name__ == "__main__":
    main()
