"""Times the snapshot and each pass of the largest site of a clinical consortium.

python -m benchmarks.largest_site STUDY [--rows 50000000] [--variables 300] [--seed 301] [--unrounded]
    [--generate-only] [--evict]

The site's export is generated first unless STUDY exists. The plan is derived from this site alone. With
--evict, the frozen cohort is dropped from the page cache every second, as if it did not fit. Needs Linux.
"""

import argparse
import hashlib
import os
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import cache, partial
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.clinical.development_generator import Registry
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.ingest.frozen.cohort import RECORDS_FILE_NAME
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol import plans
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary_file import read_dictionary, write_dictionary
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation import reference
from fedcausal.simulation.synthetic.study import write_parquet
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import read_credential

SITE_NAME = "largest"
PART_BLOCK_COUNT = 8


def remove_rounding(registry, table):
    """Add 1% of noise to each measurement of `table`, so that nearly all its values are distinct."""
    measured = {item.name for item in registry.equations if item.family in ("normal", "lognormal")}
    read_rounded = table.read_block

    def read_unrounded(block_index, names):
        rng = np.random.default_rng([registry.seed, block_index])
        return [
            column + column * rng.standard_normal(len(column), np.float32) / 100
            if name in measured
            else column
            for name, column in zip(names, read_rounded(block_index, names), strict=True)
        ]

    table.read_block = read_unrounded


@cache
def build_site(seed, variable_count, row_count, is_unrounded):
    """Return a registry, and the name of its site with the most variables, which gets `row_count` rows."""
    registry = Registry(seed, variable_count, 40, 1_000_000)
    name, table = max(registry.tables.items(), key=lambda item: len(item[1].variable_names))
    table.row_count, table.block_count = row_count, -(-row_count // BLOCK_ROW_COUNT)
    if is_unrounded:
        remove_rounding(registry, table)
    return registry, name


def write_part(directory, shape, start):
    registry, name = build_site(*shape)
    blocks = range(start, min(start + PART_BLOCK_COUNT, registry.tables[name].block_count))
    write_parquet(directory / f"part-{start:04d}.parquet", registry.tables[name], registry.dictionary, blocks)


def generate_export(study, shape):
    registry, name = build_site(*shape)
    (directory := study / "sites" / SITE_NAME).mkdir(parents=True)
    write_dictionary(study / "variables.csv", registry.dictionary)
    with mock.patch("benchmarks.clinical.development_generator.write_parquet"):
        registry.write_site(study, name)
    (study / "sites" / f"{name}.mapping.toml").rename(study / "sites" / f"{SITE_NAME}.mapping.toml")
    starts = range(0, registry.tables[name].block_count, PART_BLOCK_COUNT)
    with ProcessPoolExecutor(count_usable_cores()) as pool:
        list(pool.map(partial(write_part, directory, shape), starts))


@contextmanager
def measure_stage(label):
    wall_start, cpu_start, notes = time.perf_counter(), time.process_time(), []
    yield notes
    seconds, cpu_seconds = time.perf_counter() - wall_start, time.process_time() - cpu_start
    print(f"{label}: {seconds:.1f} s, {cpu_seconds:.0f} CPU s", *notes, sep=", ", flush=True)


def evict_file(path):
    with path.open("rb") as file:
        while True:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(1)


def time_answer(sites, cohort_id, query, label):
    with measure_stage(label) as notes:
        sites.get_answers([AnswerKey(SITE_NAME, cohort_id, query)])
        body = sites.bodies[SITE_NAME][query]
        notes += [f"{len(body) / 1e6:.2f} MB", hashlib.sha256(body).hexdigest()[:6]]


def time_site(study, directory, should_evict):
    dictionary = read_dictionary(study / "variables.csv")
    # No replica is started: the cluster's directory only provides the site's invitation.
    init_cluster(directory / "cluster", dictionary, [ReplicaAddress("127.0.0.1", 16500, 16501)], [SITE_NAME])
    enrol_site(
        directory / "site", read_credential(directory / "cluster/credentials" / f"{SITE_NAME}.json"), None
    )
    site = SiteDirectory(directory / "site")
    with measure_stage("snapshot") as notes:
        source = open_source(study / "sites" / SITE_NAME, dictionary)
        entry = take_snapshot(site.path, source, dictionary, is_trial=False)
        path, table = site.get_cohort_path(entry) / RECORDS_FILE_NAME, site.open_cohort(entry)
        notes += [f"{table.row_count:,} x {len(table.variable_names)}", f"{path.stat().st_size / 1e9:.1f} GB"]
    with (
        mock.patch.object(reference, "_MEMORY_SHARE", 0),
        mock.patch.object(reference, "compute_content_digest", return_value=table.content_digest),
    ):
        sites = reference.PooledSites(dictionary, {SITE_NAME: table}, seed=1)
    if should_evict:
        threading.Thread(target=evict_file, args=[path], daemon=True).start()
    members = sites.list_sites()[0]
    cohort_id = members[0].cohorts[0].cohort_id
    for query in list(SUMMARY_QUERIES.values())[1:]:
        time_answer(sites, cohort_id, query, type(query).__name__)
    record_count = members[0].noisy_record_count
    if max_count := plans.choose_max_record_count(dictionary, [record_count]):
        with measure_stage("sample"):
            sites._answerers[SITE_NAME].prepare_sample(max_count, record_count)
    roster = plans.build_roster(dictionary, members, plans.start_plan(dictionary, members))
    for _ in range(plans.PLAN_ROUND_COUNT):
        content = derive_plan_round(roster, sites, sites.thread_count)
        roster = sites.commit_round(roster, content)
        if query := content.query:
            label = f"{len(query.families)} families of {sum(item.size for item in query.families)} terms"
            time_answer(sites, cohort_id, query, label)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    for name, default in {"rows": 50_000_000, "variables": 300, "seed": 301}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in ("unrounded", "generate-only", "evict"):
        parser.add_argument(f"--{name}", action="store_true")
    options = parser.parse_args()
    if not options.study.exists():
        generate_export(options.study, (options.seed, options.variables, options.rows, options.unrounded))
    if not options.generate_only:
        with tempfile.TemporaryDirectory(dir=options.study) as directory:
            time_site(options.study, Path(directory), options.evict)


if __name__ == "__main__":
    main()
