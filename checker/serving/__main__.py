"""Records and checks a run with two studies and two populations. See docs/guarantees.md."""

import contextlib
import json
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from checker.serving import promises, setup
from checker.serving.load import Load
from checker.serving.record import POPULATIONS, SEARCH_ID, SITES, STUDIES, Interval, ServingRecord
from checker.wire import Json
from fedcausal.client import Client
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import PLAN_ROUNDS
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.node import Node

_READER_COUNT = 12
_MAX_LISTED_COUNT = 20
_SEARCH_TIMEOUT = 400.0
# The prices of a yearly export, and of an export of a further study or a population.
_YEARLY_RHO, _FURTHER_RHO = 0.125, 0.03
_SEARCHES = [(study, SEARCH_ID) for study in STUDIES] + [("default", name) for name in POPULATIONS]

app = typer.Typer(help=__doc__, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


@app.command("prepare")
def prepare_directory(
    directory: Path,
    replicas: Annotated[list[str], typer.Option("--replica", help="HOST[:API_PORT[:PEER_PORT]]")],
    seed: int = 0,
) -> None:
    """Write the exports, and a directory for each replica."""
    setup.create_cluster(directory.resolve(), seed, replicas)


@app.command("run")
def run_and_check(
    directory: Path,
    seed: Annotated[int, typer.Option(help="That of `prepare`.")] = 0,
    duration: Annotated[float, typer.Option(help="Seconds of reads.")] = 120,
    has_remote_replicas: Annotated[bool, typer.Option(help="Neither start replicas nor fault them.")] = False,
) -> None:
    """Act as the sites, the stewards, the operator and the analysts."""
    directory, record = directory.resolve(), ServingRecord()
    cluster = LocalCluster(directory, thread_count=4)
    if has_remote_replicas:
        cluster.replicas.clear()
    faults = _Faults(cluster, random.Random(seed), record)
    with cluster, ThreadPoolExecutor(_READER_COUNT + 4) as executor:
        setup.create_studies(directory)
        list(executor.map(lambda site: setup.prepare_site(directory, seed, site), SITES))
        for site in SITES:
            arguments = ["fedcausal.cli.main", "site", "serve", directory / "sites" / site, "--threads", 1]
            cluster.sites[site] = Node(site, directory / "sites" / site, arguments, directory / "logs" / site)
            cluster.sites[site].start()
        searches = [executor.submit(_run_search, directory, *item) for item in _SEARCHES]
        while not all(search.done() for search in searches):
            faults.inject_fault(should_fault_sites=True)
        for search in searches:
            search.result()
        load, deadline = Load(directory, seed, record), time.time() + duration
        actors = [executor.submit(load.read_resources, index) for index in range(_READER_COUNT)]
        actors += [executor.submit(load.toggle_evidence, study) for study in STUDIES]
        actors.append(executor.submit(load.toggle_membership))
        try:
            while time.time() < deadline:
                faults.inject_fault(should_fault_sites=False)
        finally:
            load.stop_event.set()
        for actor in actors:
            actor.result()
        (directory / "record.msgpack").write_bytes(msgspec.msgpack.encode(record))
        violations = list(_check_run(directory, seed, record))
    counts = Counter(f"status {read.status}{' stale' * read.is_stale}" for read in record.reads)
    print(dict(counts + Counter(item.kind for item in record.intervals)))
    print(f"{len(violations)} violations", *violations[:_MAX_LISTED_COUNT], sep="\n")
    raise typer.Exit(int(bool(violations)))


def _run_search(directory: Path, study: str, search_id: str) -> None:
    """The quorum is every site, so that each site pays every price."""
    settings: Json = {"population": search_id} if search_id in POPULATIONS else {}
    with contextlib.closing(Client(directory / "credentials" / "admin.json", study=study)) as client:
        client.submit_search(search_id=search_id, quorum={"site_fraction": 1.0}, **settings)
        deadline = time.time() + _SEARCH_TIMEOUT
        while (status := client.get_search(search_id)).state != "published":
            if time.time() > deadline:
                raise TimeoutError(f"search {search_id} of study {study} is not published: {status}")
            time.sleep(0.5)


def _compute_planned_rho(directory: Path, study: str, search_id: str) -> float:
    """Return the export's price, less each round that has no query. A population has no schedule."""
    with contextlib.closing(Client(directory / "credentials" / "admin.json", study=study)) as client:
        roster = client.get_roster(search_id)
    noise_plan = roster.sites[0].cohorts[0].noise_plan
    rounds = zip(PLAN_ROUNDS, roster.plan.rounds if roster.plan else (), strict=True)
    unpaid_rounds = [name for name, item in rounds if not item.has_query]
    if search_id in POPULATIONS:
        unpaid_rounds.append("schedule")
    rho = _YEARLY_RHO if (study, search_id) == ("default", SEARCH_ID) else _FURTHER_RHO
    prices = (get_round_price(noise_plan.price, name, noise_plan.min_record_count) for name in unpaid_rounds)
    return rho - sum(price.rho for price in prices)


def _check_run(directory: Path, seed: int, record: ServingRecord) -> Iterator[str]:
    yield from promises.check_access(record)
    yield from promises.check_responses(record)
    trail = setup.run_command(
        directory, "cluster", "audit", "--json", "-c", "credentials/admin.json", exit_codes=(0, 1)
    )
    (directory / "audit.json").write_text(trail)
    yield from promises.check_audit_trail(record, json.loads(trail))
    # Both strata together cost one price.
    expected_rho = sum(_compute_planned_rho(directory, study, SEARCH_ID) for study in STUDIES)
    expected_rho += max(_compute_planned_rho(directory, "default", name) for name in POPULATIONS)
    with contextlib.closing(Client(directory / "credentials" / "admin.json")) as client:
        yield from promises.check_spending(msgspec.to_builtins(client.list_sites()), expected_rho)
    for study, search_id in _SEARCHES:
        output = directory / "results" / f"{study}-{search_id}"
        options = ["--roster-from", output, "--seed", seed, "--no-report", "-o", output / "reference"]
        try:
            setup.run_admin_command(directory, "graph", "download", search_id, "--study", study, "-o", output)
            setup.run_command(directory, "verify", output)
            settings = json.loads((output / "graph.json").read_bytes())["settings"]
            (output / "settings.json").write_text(json.dumps(settings))
            setup.run_command(directory, "reference", study, *options, "--settings", output / "settings.json")
        except RuntimeError as error:
            yield str(error)
        else:
            if (output / "graph.json").read_bytes() != (output / "reference" / "graph.json").read_bytes():
                yield f"the graph in {output} differs from its reference"


class _Faults:
    """One at a time, so a majority of the replicas is down only on purpose."""

    def __init__(self, cluster: LocalCluster, generator: random.Random, record: ServingRecord) -> None:
        self._cluster, self._random, self._record = cluster, generator, record

    def inject_fault(self, should_fault_sites: bool) -> None:
        time.sleep(self._random.uniform(4, 10))
        if should_fault_sites and self._random.random() < 0.5:
            self._restart_node(self._random.choice([*self._cluster.sites.values()]))
        elif replicas := [*self._cluster.replicas.values()]:
            node = self._random.choice([self._cluster.find_leader(), None]) or self._random.choice(replicas)
            self._random.choice([self._restart_node, self._isolate_replica, self._kill_workers])(node)

    def _restart_node(self, node: Node) -> None:
        start = time.time()
        node.kill()
        self._record.intervals.append(Interval("crash", node.name, start, time.time()))
        time.sleep(self._random.uniform(0, 5))
        node.start()

    def _isolate_replica(self, node: Node) -> None:
        others = [item for item in self._cluster.replicas.values() if item is not node]
        for item in others:
            item.pause()
        time.sleep(0.1)
        start = time.time()
        time.sleep(self._random.uniform(4, 7))
        self._record.intervals.append(Interval("no_quorum", node.name, start, time.time()))
        for item in others:
            item.resume()

    def _kill_workers(self, node: Node) -> None:
        """Kill about half of the replica's workers and forked readers, which are its process group."""
        leader_id = node.get_pid()
        for process_id in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(ProcessLookupError):
                if process_id != leader_id == os.getpgid(process_id) and self._random.random() < 0.5:
                    os.kill(process_id, signal.SIGKILL)


if __name__ == "__main__":
    app()
