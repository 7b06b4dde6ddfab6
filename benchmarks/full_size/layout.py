"""A study's metadata, and the exports of the sites that each machine holds."""

import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import mock

import msgspec
import pyarrow.parquet as pq

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.truth import write_truth
from benchmarks.largest_site import PART_BLOCK_COUNT, remove_rounding
from fedcausal.coordinator.setup import init_cluster
from fedcausal.protocol.dictionary_file import read_dictionary, write_dictionary
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.synthetic.study import write_parquet

# The held-out generator is only run as a command, so the sites' sizes come from a study of this many rows.
PILOT_ROW_COUNT = 100_000
SAMPLED_ROW_COUNT = 12_000_000


class Layout(msgspec.Struct, frozen=True):
    generator: str
    seed: int
    variable_count: int
    site_count: int
    row_count: int
    # In the generator's order.
    row_counts: dict[str, int] = {}
    # The sites of each machine, largest first. Machine 0 has only the largest site.
    machines: list[list[str]] = []


def read_layout(directory):
    return msgspec.json.decode((directory / "layout.json").read_bytes(), type=Layout)


def run_held_out_generator(directory, layout, row_count, *arguments):
    size = ["--variables", layout.variable_count, "--sites", layout.site_count, "--rows", row_count]
    command = ["-m", "benchmarks.clinical.held_out_generator", directory, "--seed", layout.seed, *size]
    subprocess.run([sys.executable, *map(str, [*command, *arguments])], check=True)


@cache
def build_registry(seed, variable_count, site_count, row_count, is_unrounded=False):
    registry = Registry(seed, variable_count, site_count, row_count)
    for table in registry.tables.values() if is_unrounded else ():
        remove_rounding(registry, table)
    return registry


def get_shape(layout):
    return layout.seed, layout.variable_count, layout.site_count, layout.row_count


def write_metadata(directory, layout):
    """Write the dictionary and the truth, and return each site's row count."""
    if layout.generator == "development":
        registry = build_registry(*get_shape(layout))
        write_dictionary(directory / "variables.csv", registry.dictionary)
        write_truth(directory, registry.measure_truth())
        return {name: table.row_count for name, table in registry.tables.items()}
    run_held_out_generator(directory, layout, layout.row_count, "--metadata-only")
    with TemporaryDirectory() as pilot_directory:
        run_held_out_generator(pilot_directory, layout, PILOT_ROW_COUNT)
        return {
            path.stem: pq.read_metadata(path).num_rows * layout.row_count // PILOT_ROW_COUNT
            for path in sorted(Path(pilot_directory).glob("sites/*.parquet"))
        }


def assign_sites(row_counts, machine_count):
    """Balance the family rounds, which read every record but multiply only a sample."""
    largest, *others = sorted(row_counts, key=lambda name: -row_counts[name])
    costs = {name: min(count, SAMPLED_ROW_COUNT) + count / 10 for name, count in row_counts.items()}
    machines = [[] for _ in range(machine_count - 1)]
    for name in others:
        min(machines, key=lambda names: sum(costs[item] for item in names)).append(name)
    return [[largest], *machines]


def write_layout(directory, layout, machine_count, replicas):
    directory.mkdir(parents=True)
    row_counts = write_metadata(directory, layout)
    machines = assign_sites(row_counts, machine_count)
    layout = msgspec.structs.replace(layout, row_counts=row_counts, machines=machines)
    (directory / "layout.json").write_bytes(msgspec.json.encode(layout))
    init_cluster(directory / "cluster", read_dictionary(directory / "variables.csv"), replicas, [*row_counts])


def write_part(directory, shape, name, start):
    registry = build_registry(*shape)
    table = registry.tables[name]
    blocks = range(start, min(start + PART_BLOCK_COUNT, table.block_count))
    write_parquet(
        directory / "sites" / name / f"part-{start:04d}.parquet", table, registry.dictionary, blocks
    )


def write_exports(directory, layout, names, is_unrounded):
    """Write each export to `directory`/sites/, as NAME.parquet or as a directory of parts."""
    if layout.generator == "held_out":
        write_site = partial(run_held_out_generator, directory, layout, layout.row_count, "--site")
        with ThreadPoolExecutor(count_usable_cores()) as pool:
            list(pool.map(write_site, map(list(layout.row_counts).index, names)))
        return
    registry, parts = build_registry(*(shape := (*get_shape(layout), is_unrounded))), []
    for name in names:
        with mock.patch("benchmarks.clinical.development_generator.write_parquet"):
            registry.write_site(directory, name)
        (directory / "sites" / name).mkdir()
        parts += [(name, start) for start in range(0, registry.tables[name].block_count, PART_BLOCK_COUNT)]
    with ProcessPoolExecutor(count_usable_cores()) as pool:
        list(pool.map(partial(write_part, directory, shape), *zip(*parts, strict=True)))
    os.sync()
