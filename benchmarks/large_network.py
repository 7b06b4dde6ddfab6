"""An epoch's first search in a network with Zipf site sizes, while some sites are down and others die.

    python -m benchmarks.large_network init DIRECTORY HOST... [--sites 200] [--variables 1000] [--rows N]
    python -m benchmarks.large_network sites DIRECTORY MACHINE_INDEX MACHINE_COUNT
    python -m benchmarks.large_network truth DIRECTORY
    python -m benchmarks.large_network check DIRECTORY BUNDLE

`init` writes a cluster with one replica for each HOST. Copy DIRECTORY to every machine. `sites` generates one
machine's share of the records, serves them, and kills its own sites when their faults are due. Then
`benchmarks.site_failures` runs the search and the leader's fault, and `benchmarks.analyst_load` the reads.

No machine holds all records, so the reference has two parts. `check` computes the bundle's answers of this
machine's sites again from their files, and `fedcausal verify` derives the plan and the graph from them.
"""

import argparse
import os
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.truth import write_truth
from benchmarks.site_failures import SEED, connect, follow_search, group_sites, is_site_due
from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.evidence.bundle.archive import BundleReader
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.local_study import derive_site_secret, open_study
from fedcausal.simulation.reference import open_tables
from fedcausal.simulation.synthetic.study import write_parquet
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory

PART_BLOCK_COUNT = 4
# A site's process costs a machine about as much as this share of the mean site's records.
SITE_OVERHEAD_SHARE = 0.6
# Of the records. The quorum can spare all failing sites if none of them is larger.
MAX_FAILING_SHARE = 0.02


class Network(msgspec.Struct, frozen=True):
    seed: int
    variables: int
    sites: int
    rows: int
    down_share: float
    dying_count: int


def read_network(directory):
    return msgspec.json.decode((directory / "network.json").read_bytes(), type=Network)


@cache
def create_registry(network):
    """The sites are in descending order of size."""
    registry = Registry(network.seed, network.variables, network.sites, network.rows)
    weights = 1 / np.arange(1, network.sites + 1)
    row_counts = np.diff(np.round(np.cumsum([0, *weights]) / weights.sum() * network.rows)).astype(int)
    for table, row_count in zip(registry.tables.values(), map(int, row_counts), strict=True):
        table.row_count, table.block_count = row_count, -(-row_count // BLOCK_ROW_COUNT)
    return registry


def assign_sites(network, machine_count):
    """Return each machine's site names."""
    names, costs = [[] for _ in range(machine_count)], np.zeros(machine_count)
    for name, table in create_registry(network).tables.items():
        names[index := int(costs.argmin())].append(name)
        costs[index] += table.row_count + SITE_OVERHEAD_SHARE * network.rows / network.sites
    return names


def choose_faults(network):
    """Return the sites that are down, and the round in which each dying site is killed."""
    tables = create_registry(network).tables
    names = [name for name, table in tables.items() if table.row_count <= MAX_FAILING_SHARE * network.rows]
    # The largest ones owe their answers for longest.
    dying, others = names[: network.dying_count], names[network.dying_count :]
    down = random.Random(network.seed).sample(others, round(network.down_share * network.sites))
    return down, {name: (2 - index) % 3 for index, name in enumerate(dying)}


def write_part(network, study_directory, name, first_block_index):
    registry = create_registry(network)
    table, path = registry.tables[name], study_directory / "sites" / name / f"{first_block_index:05d}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    block_indices = range(table.block_count)[first_block_index:][:PART_BLOCK_COUNT]
    write_parquet(path, table, registry.dictionary, block_indices)


def write_sites(network, study_directory, names):
    registry = create_registry(network)
    with ProcessPoolExecutor(count_usable_cores()) as executor:
        futures = [
            executor.submit(write_part, network, study_directory, name, index)
            for name in names
            for index in range(0, registry.tables[name].block_count, PART_BLOCK_COUNT)
        ]
        for future in futures:
            future.result()
    for name in names:
        registry.write_mapping(study_directory, name)
    write_dictionary(study_directory / "variables.csv", registry.dictionary)


def initialize_network(options):
    network = Network(*(getattr(options, name) for name in Network.__struct_fields__))
    registry, ports = create_registry(network), iter(range(options.first_port, 65536))
    addresses = [ReplicaAddress(host, next(ports), next(ports)) for host in options.hosts]
    init_cluster(options.directory, registry.dictionary, addresses, list(registry.tables))
    (options.directory / "network.json").write_bytes(msgspec.json.encode(network))


def serve_sites(options):
    def report(text):
        print(f"{time.monotonic() - start_time:6.1f} {text}", flush=True)

    start_time, network = time.monotonic(), read_network(options.directory)
    names = assign_sites(network, options.machine_count)[options.machine_index]
    if not (options.directory / "study" / "variables.csv").exists():
        write_sites(network, options.directory / "study", names)
    report(f"wrote {len(names)} sites")
    study = open_study(options.directory / "study")
    cluster = LocalCluster(options.directory.resolve(), study, SEED)
    down, fault_rounds = choose_faults(network)
    cluster.replicas, dying = {}, set(names).intersection(fault_rounds)
    if options.processes:
        failing = {name: cluster.sites.pop(name) for name in dying.union(down).intersection(names)}
        os.environ["PYTHONPATH"] = f"{Path(__file__).parent.parent}:{os.environ.get('PYTHONPATH', '')}"
        group_sites(cluster, study, options.processes)
        cluster.sites |= failing
    with cluster, connect(cluster.read_credential("admin")) as connection:
        waiting = set(names)
        while waiting:
            cluster.check_nodes()
            time.sleep(2)
            sites = api.LIST_SITES.call(connection)
            waiting -= {site.name for site in sites if site.state == "online" and site.cohorts}
        for name in set(names).intersection(down):
            cluster.sites[name].kill()
        report("all sites have offered their cohorts")
        for status, round_index in follow_search(connection) if dying else ():
            for name in [
                name for name in dying if is_site_due(status, round_index, name, fault_rounds[name])
            ]:
                dying.remove(name)
                cluster.sites[name].kill()
                report(f"killed {name} in round {round_index}, {time.time() - status.submitted_at:.1f} s in")
            if not dying:
                break
        threading.Event().wait()


def write_network_truth(options):
    write_truth(options.directory, create_registry(read_network(options.directory)).measure_truth())


def check_answers(options):
    study, answers = open_study(options.directory / "study"), defaultdict(dict)
    with BundleReader(options.bundle) as bundle:
        cohorts = collect_cohorts(bundle.read_roster())
        for member in bundle.list_members("answers/"):
            for answer in bundle.read_answers(member):
                if answer.key.site in study.site_paths:
                    answers[answer.key.site, answer.key.cohort_id][answer.key.query] = answer.body
    assert set(answers) == {key for key in cohorts if key[0] in study.site_paths}
    for (name, cohort_id), bodies in answers.items():
        cohort, dictionary = cohorts[name, cohort_id]
        table, keys = open_tables(study, [name])[name], SiteKeys(derive_site_secret(SEED, name))
        digest = compute_content_digest(table)
        described = keys.describe_cohort(digest, dictionary, cohort.variable_names, cohort.noise_plan)
        assert described.cohort_id == cohort_id, f"the cohort id of {name} differs from the reference"
        answerer = CohortAnswerer(table, dictionary, cohort, create_keyed_factory(keys), count_usable_cores())
        assert answerer.compute_bodies(bodies, {}) == bodies, (
            f"the answers of {name} differ from the reference"
        )
    print(f"{sum(map(len, answers.values()))} answers of {len(answers)} cohorts equal the reference.")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    init, sites, truth, check = map(commands.add_parser, ("init", "sites", "truth", "check"))
    functions = {
        init: initialize_network,
        sites: serve_sites,
        truth: write_network_truth,
        check: check_answers,
    }
    for command, function in functions.items():
        command.add_argument("directory", type=Path)
        command.set_defaults(function=function)
    init.add_argument("hosts", nargs="+")
    defaults = {"seed": 611, "variables": 1000, "sites": 200, "rows": 10**8, "first-port": 7443}
    for name, default in (defaults | {"down-share": 0.08, "dying-count": 4}).items():
        init.add_argument(f"--{name}", type=type(default), default=default)
    sites.add_argument("machine_index", type=int)
    sites.add_argument("machine_count", type=int)
    sites.add_argument("--processes", type=int, help="the sites that do not fail share this many")
    check.add_argument("bundle", type=Path)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
