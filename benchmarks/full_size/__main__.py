"""Times and scores an epoch's first search of a clinical consortium on several machines. Needs Linux.

    python -m benchmarks.full_size init STUDY --replica HOST:7443:7444 (three times)
Copy STUDY to every machine. On each machine with sites, numbered from 0:
    python -m benchmarks.full_size generate STUDY WORK MACHINE
Then for each trial, with a new directory TRIAL on the file system of WORK:
    python -m benchmarks.full_size replica STUDY TRIAL REPLICA_ID [--faults]
    python -m benchmarks.full_size snapshots STUDY WORK MACHINE TRIAL
    python -m benchmarks.full_size sites STUDY WORK MACHINE TRIAL [--faults] [--price run|epoch]
    python -m benchmarks.full_size search STUDY TRIAL [--tiers]
    python -m benchmarks.full_size downloads STUDY TRIAL SEARCH_ID [--count 20]
    python -m benchmarks.full_size check STUDY WORK MACHINE TRIAL
    python -m benchmarks.full_size stop TRIAL
With a copy of every machine's TRIAL/*.jsonl, each in its own directory:
    python -m benchmarks.full_size table STUDY DIRECTORY... [--link-megabits 100]

All programs have their default settings. A trial without `snapshots` uses those of the last one. `sites`
returns once its sites are idle. For a first run after the installation, set NUMBA_CACHE_DIR to an empty
directory. With --faults, three sites die in different rounds while they owe an answer, and the leader stops
during a derivation. `check` recomputes the published answers from the records.
"""

import argparse
import time
from pathlib import Path

from benchmarks.full_size import analyst, layout, machine, table, timeline
from fedcausal.coordinator.setup import ReplicaAddress

MODULE_NAME = "benchmarks.full_size"


def parse_address(text):
    host, api_port, peer_port = text.split(":")
    return ReplicaAddress(host, int(api_port), int(peer_port))


def run_init(options):
    shape = layout.Layout(options.generator, options.seed, options.variables, options.sites, options.rows)
    layout.write_layout(options.study, shape, options.machines, options.replica)


def run_generate(options):
    study_layout = layout.read_layout(options.study)
    layout.write_exports(
        options.work, study_layout, study_layout.machines[options.machine], options.unrounded
    )


def start_injector(options, name):
    arguments = "inject", options.study, options.trial, name, "--leader-round", options.leader_round
    machine.start_process(options.trial, f"inject-{name}", MODULE_NAME, *arguments)


def start_sampler(options):
    options.trial.mkdir(parents=True, exist_ok=True)
    if not (options.trial / "sampler.pid").exists():
        machine.start_process(options.trial, "sampler", MODULE_NAME, "sample", options.trial)


def run_sample(options):
    timeline.sample_counters(options.trial)


def run_replica(options):
    start_sampler(options)
    timeline.write_span(options.trial, timeline.Span("replica", options.name, time.time(), time.time()))
    machine.start_replica(options.study, options.trial, options.name)
    if options.faults:
        start_injector(options, options.name)


def run_snapshots(options):
    start_sampler(options)
    machine.freeze_sites(options.study, options.work, options.trial, options.machine)


def run_sites(options):
    start_sampler(options)
    study_layout = layout.read_layout(options.study)
    victims = analyst.choose_victims(study_layout) if options.faults else ()
    for name in set(victims) & set(study_layout.machines[options.machine]):
        start_injector(options, name)
    machine.start_sites(options.study, options.work, options.trial, options.machine, options.price)


def run_inject(options):
    analyst.inject_fault(options.study, options.trial, options.name, options.leader_round)


def run_search(options):
    start_sampler(options)
    analyst.measure_search(options.study, options.trial, options.tiers)


def run_downloads(options):
    start_sampler(options)
    analyst.measure_downloads(options.study, options.trial, options.name, options.count)


def run_table(options):
    print(table.format_table(layout.read_layout(options.study), options.directories, options.link_megabits))


def run_check(options):
    with analyst.Client(options.study / "cluster/credentials/admin.json") as client:
        client.download_evidence(bundle_path := options.trial / "evidence.zip", analyst.SEARCH_ID)
    machine.check_answers(options.study, options.work, options.machine, bundle_path)


def run_stop(options):
    machine.stop_processes(options.trial)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    subparsers = parser.add_subparsers(required=True)

    def add_command(function, *positional_names):
        command = subparsers.add_parser(function.__name__.removeprefix("run_"))
        command.set_defaults(function=function)
        for name in positional_names:
            command.add_argument(name, type={"machine": int, "name": str}.get(name, Path))
        return command

    init = add_command(run_init, "study")
    init.add_argument("--replica", type=parse_address, action="append", required=True)
    init.add_argument("--generator", choices=["development", "held_out"], default="development")
    for name, default in {
        "seed": 1,
        "variables": 300,
        "sites": 40,
        "rows": 500_000_000,
        "machines": 8,
    }.items():
        init.add_argument(f"--{name}", type=int, default=default)
    add_command(run_generate, "study", "work", "machine").add_argument("--unrounded", action="store_true")
    replica = add_command(run_replica, "study", "trial", "name")
    sites = add_command(run_sites, "study", "work", "machine", "trial")
    sites.add_argument("--price", choices=list(machine.BUDGETS), default="run")
    for command in (replica, sites):
        command.add_argument("--faults", action="store_true")
    for command in (replica, sites, add_command(run_inject, "study", "trial", "name")):
        command.add_argument("--leader-round", type=int, default=1, help="the leader fails after this round")
    add_command(run_search, "study", "trial").add_argument("--tiers", action="store_true")
    add_command(run_downloads, "study", "trial", "name").add_argument("--count", type=int, default=20)
    add_command(run_check, "study", "work", "machine", "trial")
    add_command(run_snapshots, "study", "work", "machine", "trial")
    add_command(run_stop, "trial")
    add_command(run_sample, "trial")
    table_command = add_command(run_table, "study")
    table_command.add_argument("directories", type=Path, nargs="+")
    table_command.add_argument("--link-megabits", type=float, default=100.0)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
