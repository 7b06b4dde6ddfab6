"""The time of an epoch's first search while three sites die in different rounds, and the leader loses power.

On one machine, with a relay that delays every connection, and a check of the graph against the reference:
    python -m benchmarks.site_failures local STUDY [--no-faults] [--slow-site NAME] [--site-timeout SECONDS]

On a deployed cluster whose sites have not answered yet, start one `inject` beside each victim, then `search`:
    python -m benchmarks.site_failures inject CREDENTIAL SITE ROUND -- COMMAND...
    python -m benchmarks.site_failures inject CREDENTIAL REPLICA_ID ROUND --if-leader -- COMMAND...
    python -m benchmarks.site_failures search CREDENTIAL
`inject` runs its command, such as `kill -STOP PID`, once the site owes an answer of the round: 0 for
the summaries, 1 for the families and 2 for the follow-up. With --if-leader it does so while the replica
derives the round that follows, or searches after round 2. Start that one beside every replica.
To signal a process group, use the shell's own `kill`: that of procps 4.0.2 reads -1717 as -1, every process.
"""

import argparse
import json
import os
import runpy
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from checker.injection import Impairment, ImpairmentMonitor
from checker.link_relay import install_link_relays
from fedcausal.api import endpoints as api
from fedcausal.protocol.errors import NotFoundError
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.settings import SearchSettings
from fedcausal.transport.connection import Connection, read_credential

MODULE_NAME = "benchmarks.site_failures"
SEARCH_ID = "site-failures"
SEED = 1
POLL_INTERVAL = 0.1
# Seconds into a derivation or the search. The leader then has work to lose.
LEADER_FAULT_DELAY = 2.0
MAX_VICTIM_SHARE = 0.05


def connect(credential, urls=None):
    return closing(Connection(replace(credential, urls=urls or credential.urls), retry_timeout=600))


def follow_search(connection):
    """Yield each status with the round that the sites are answering, or have answered last."""
    round_index, was_planning = 0, False
    while True:
        with suppress(NotFoundError):
            status = api.GET_SEARCH.call(connection, search_id=SEARCH_ID)
            phase = status.progress.phase
            round_index += was_planning and phase == "site_answers"
            was_planning = phase == "planning"
            yield status, min(round_index, 2)
            if status.state in api.FINAL_SEARCH_STATES:
                return
        time.sleep(POLL_INTERVAL)


def is_site_due(status, round_index, name, fault_round):
    is_asking = status.progress.phase in ("site_summaries", "site_answers")
    return round_index >= fault_round and is_asking and name in status.progress.pending_sites


def is_leader_due(status, round_index, fault_round):
    return round_index >= fault_round and (status.progress.phase == "planning" or bool(status.roster_version))


def time_search(connection, site_timeout):
    settings = SearchSettings(site_timeout=site_timeout or msgspec.UNSET)
    api.SUBMIT_SEARCH.call(connection, settings, search_id=SEARCH_ID)
    last_step = None
    for status, round_index in follow_search(connection):
        if (step := (status.state, status.progress.phase, round_index)) != last_step:
            print(f"{time.time() - status.submitted_at:6.1f}", *(last_step := step), file=sys.stderr)
    return {
        "state": status.state,
        "finished_at": round(status.finished_at, 1),
        "seconds": round(status.finished_at - status.submitted_at, 1),
        "phase_seconds": {name: round(value, 1) for name, value in status.progress.phase_seconds.items()},
        "excluded_sites": {site.name: site.detail for site in status.excluded_sites},
        "roster_count": len(status.roster_versions),
    }


def run_search(options):
    with connect(read_credential(options.credential)) as connection:
        print(json.dumps(time_search(connection, options.site_timeout)))


def inject_fault(options):
    with connect(read_credential(options.credential)) as connection:
        for status, round_index in follow_search(connection):
            if options.if_leader and is_leader_due(status, round_index, options.round):
                if api.GET_CLUSTER.call(connection).leader_id != options.name:
                    return
                time.sleep(LEADER_FAULT_DELAY)
            elif options.if_leader or not is_site_due(status, round_index, options.name, options.round):
                continue
            print(f"fault at {time.time() - status.submitted_at:.1f} s", flush=True)
            subprocess.run(options.command, check=True)
            return


def run_node(impairments_path, name, endpoints, module, *arguments):
    replica_ids = {(host, port): replica_id for host, port, replica_id in json.loads(endpoints)}
    install_link_relays(ImpairmentMonitor(Path(impairments_path), name), replica_ids)
    sys.argv = [module, *arguments]
    runpy.run_module(module, run_name="__main__", alter_sys=True)


def run_sites(dictionary_path, *paths):
    """Serve several sites as threads, since 200 processes take 26 GB."""
    from fedcausal.site import launch
    from fedcausal.site.service.startup import serve_site

    sites, stop_event = list(zip(map(Path, paths[::2]), paths[1::2], strict=True)), threading.Event()
    launch.serve_until_signal = lambda *arguments: None
    for directory, data_path in sites:
        sys.argv = ["launch", str(directory), data_path, "--dictionary", dictionary_path]
        launch.main()
        threading.Thread(target=serve_site, args=(directory, stop_event), daemon=True).start()
    stop_event.wait()


def group_sites(cluster, study, process_count):
    from fedcausal.simulation.node import Node

    nodes, cluster.sites = list(cluster.sites.values()), {}
    for index, first in enumerate(nodes[:process_count]):
        paths = [
            path
            for node in nodes[index::process_count]
            for path in (node.directory, study.site_paths[node.name])
        ]
        arguments = [MODULE_NAME, "sites", study.dictionary_path, *paths]
        cluster.sites[first.name] = Node(first.name, first.directory, arguments, first.log_path)


def create_cluster(options, study, stack):
    """Replicas on distinct hosts follow the leader's work, as on separate machines."""
    from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
    from fedcausal.simulation.local_cluster import LocalCluster

    ports = iter(range(options.first_port, 65536))
    addresses = [ReplicaAddress(f"127.0.0.{11 + index}", next(ports), next(ports)) for index in range(3)]
    os.environ["no_proxy"] = ",".join(address.host for address in addresses)
    paths = str(Path(__file__).parent.parent), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    directory = options.cluster_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
    layout = init_cluster(directory, study.dictionary, addresses, list(study.site_paths))
    cluster = LocalCluster(directory.resolve(), study, SEED, options.threads)
    if options.site_processes:
        group_sites(cluster, study, options.site_processes)
    endpoints = [
        (address.host, port, replica_id)
        for replica_id, address in zip(layout.replica_urls, addresses, strict=True)
        for port in (address.api_port, address.peer_port)
    ]
    for node in cluster.nodes if options.round_trip_ms else ():
        wrapper = [MODULE_NAME, "node", str(cluster.directory / "links"), node.name, json.dumps(endpoints)]
        index = node._command.index("fedcausal.simulation.node_main") + 1
        node._command[index:index] = wrapper
    return cluster, layout.replica_urls


def choose_victims(tables, excluded_name):
    """Return the largest three sites that the quorum can spare, which owe their answers for longest."""
    counts = {name: table.row_count for name, table in tables.items()}
    names = [name for name, count in counts.items() if count <= MAX_VICTIM_SHARE * sum(counts.values())]
    return sorted(set(names) - {excluded_name}, key=lambda name: (counts[name], name))[-3:]


def inject_local_faults(connection, site_faults, leader, leader_round):
    """SIGSTOP closes no connection, like a loss of power."""
    leader_fault_at = float("inf")
    for status, round_index in follow_search(connection):
        due = [item for item in site_faults if is_site_due(status, round_index, *item[:2])]
        site_faults = [item for item in site_faults if item not in due]
        if leader and is_leader_due(status, round_index, leader_round):
            leader_fault_at = min(leader_fault_at, time.monotonic() + LEADER_FAULT_DELAY)
        if leader and time.monotonic() >= leader_fault_at:
            due, leader = [*due, (leader.name, leader_round, "power loss", leader.pause)], None
        for name, _, kind, apply_fault in due:
            apply_fault()
            print(f"{time.time() - status.submitted_at:6.1f} {kind} of {name}", file=sys.stderr)


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def run_locally(options):
    from fedcausal.simulation.local_study import open_study
    from fedcausal.simulation.reference import open_tables
    from fedcausal.simulation.roster_reference import run_roster_reference

    study = open_study(options.study)
    tables = open_tables(study)
    with ExitStack() as stack:
        cluster, urls = create_cluster(options, study, stack)
        # A connection has the delays of both ends, in both directions.
        links = {node.name: Impairment(link_delay=options.round_trip_ms / 4000) for node in cluster.nodes}

        def impair_link(name, **fields):
            links[name] = replace(links[name], **fields)
            write_atomically(cluster.directory / "links", msgspec.json.encode(links))

        impair_link(
            options.slow_site or cluster.nodes[0].name,
            link_bytes_per_second=125_000 * bool(options.slow_site),
        )
        executor = stack.enter_context(ThreadPoolExecutor(1))
        stack.enter_context(cluster)
        credential = cluster.read_credential("admin")
        connection = stack.enter_context(connect(credential))
        while not all(site.state == "online" and site.cohorts for site in api.LIST_SITES.call(connection)):
            cluster.check_nodes()
            time.sleep(1)
        time.sleep(options.idle_seconds)
        leader = cluster.replicas[api.GET_CLUSTER.call(connection).leader_id]
        follower_urls = tuple(url for name, url in urls.items() if name != leader.name)
        if not options.no_faults:
            first, second, third = choose_victims(tables, options.slow_site)
            faults = [
                (first, 0, "SIGKILL", cluster.sites[first].kill),
                (second, 1, "SIGSTOP", cluster.sites[second].pause),
                (third, 2, "partition", partial(impair_link, third, is_partitioned=True)),
            ]
            observer = stack.enter_context(connect(credential, follower_urls))
            executor.submit(inject_local_faults, observer, faults, leader, options.leader_round)
        connection, cpu_seconds = (
            stack.enter_context(connect(credential, follower_urls)),
            read_cpu_seconds(leader.get_pid()),
        )
        result = time_search(connection, options.site_timeout)
        result["leader_cpu_seconds"] = round(read_cpu_seconds(leader.get_pid()) - cpu_seconds, 1)
        result["max_ledger_entry_count"] = max(
            site.ledger_entry_count for site in api.LIST_SITES.call(connection)
        )
        graph = api.GET_GRAPH.call(connection, search_id=SEARCH_ID).graph
        roster = api.GET_ROSTER.call(connection, roster_version=graph.roster_version)
    print(json.dumps(result), flush=True)
    exports = {name: [table] for name, table in tables.items()}
    if not options.no_reference:
        expected = run_roster_reference(roster, graph, exports, SEED).graph
        names = [name for name in graph.__struct_fields__ if getattr(graph, name) != getattr(expected, name)]
        if names and options.cluster_directory:
            for name, item in (("graph", graph), ("reference", expected), ("roster", roster)):
                (options.cluster_directory / f"{name}.json").write_bytes(msgspec.json.encode(item))
        assert not names, f"the graph differs from the reference in {names}"
        print("The graph equals the reference for its roster.")


def main():
    if sys.argv[1:2] in (["node"], ["sites"]):
        return {"node": run_node, "sites": run_sites}[sys.argv[1]](*sys.argv[2:])
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    local, search, inject = map(commands.add_parser, ("local", "search", "inject"))
    local.add_argument("study", type=Path)
    local.add_argument("--no-faults", action="store_true")
    local.add_argument("--site-processes", type=int, help="with --no-faults: the sites share this many")
    local.add_argument("--no-reference", action="store_true")
    local.add_argument("--slow-site", help="this site has a link of 1 Mbit/s")
    local.add_argument("--leader-round", type=int, default=1, help="the leader fails after this round")
    local.add_argument(
        "--round-trip-ms", type=float, default=40.0, help="0 uses no relay, and so no partition"
    )
    local.add_argument("--idle-seconds", type=float, default=10.0, help="from the last offer to the search")
    local.add_argument("--threads", type=int, default=8)
    local.add_argument("--first-port", type=int, default=16000)
    local.add_argument("--cluster-directory", type=Path, help="keep the nodes' state and logs here")
    for command in (search, inject):
        command.add_argument("credential", type=Path)
    for command in (local, search):
        command.add_argument("--site-timeout", type=float)
    inject.add_argument("name")
    inject.add_argument("round", type=int, choices=range(3))
    inject.add_argument("--if-leader", action="store_true")
    inject.add_argument("command", nargs="+")
    for command, function in ((local, run_locally), (search, run_search), (inject, inject_fault)):
        command.set_defaults(function=function)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
