"""Drives a loopback cluster through a simulated calendar, and compares its graphs with two oracles.

The oracles are the true graph, and `fedcausal run` on the records that the cluster has in service.
Usage of every script: python SCRIPT FEDCAUSAL [--control] [--seed N] [--replicas N]
Exit status: 1 while the bug is present, 0 if the promise holds, 2 on a harness error.
"""

import argparse
import contextlib
import csv
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as parquet

_parser = argparse.ArgumentParser()
_parser.add_argument("executable")
_parser.add_argument("--control", action="store_true", help="leave the trigger out")
_parser.add_argument("--seed", type=int, default=1, help="the seed of the records and of the sites' secrets")
_parser.add_argument("--replicas", type=int, default=1)
_parser.add_argument("--variant", default="", help="another history, if the script's docstring lists one")
_parser.add_argument("--earlier", default="", help="the executable of release 0.10.0")
ARGUMENTS = _parser.parse_args()
EXECUTABLE = os.path.abspath(shutil.which(ARGUMENTS.executable) or ARGUMENTS.executable)
IS_CONTROL = ARGUMENTS.control
START_TIME = time.monotonic()
FIRST_PORT = int(os.environ.get("FIRST_PORT", 23000))
DICTIONARY_COLUMNS = ("name", "type", "levels", "tier", "cut_points")

# Sixteen variables that every study has beside those of its scenario, and that are independent of those.
BACKGROUND_NAMES = [f"lab_{number:02}" for number in range(16)]
BACKGROUND_EDGES = [
    (BACKGROUND_NAMES[cause], BACKGROUND_NAMES[effect])
    for cause, effect in [
        (0, 2),
        (1, 2),
        (2, 3),
        (3, 5),
        (4, 5),
        (5, 6),
        (7, 9),
        (8, 9),
        (9, 10),
        (10, 12),
        (11, 12),
        (12, 13),
        (6, 14),
        (13, 14),
        (14, 15),
    ]
]


def log_event(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def require_condition(value, description):
    if not value:
        raise RuntimeError(f"precondition failed: {description}")
    return value


def wait_until(predicate, timeout, interval=0.25):
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def find_free_port():
    for port in random.sample(range(FIRST_PORT, FIRST_PORT + 1000), 200):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise RuntimeError(f"no free port in {FIRST_PORT}-{FIRST_PORT + 999}")


def create_generator(*labels):
    return np.random.default_rng([ARGUMENTS.seed, zlib.crc32(repr(labels).encode())])


def derive_secret(name):
    """Return the secret that `reference --seed` gives the site."""
    encoded = json.dumps(["local site secret", str(ARGUMENTS.seed), name], separators=(",", ":"))
    return hashlib.sha256(encoded.encode()).hexdigest()


def define_variable(name, variable_type="continuous", levels=(), **columns):
    return {"name": name, "type": variable_type, "levels": "|".join(levels), **columns}


def list_edges(causes, effects):
    return [(cause, effect) for cause in causes for effect in effects]


def generate_background(generator, row_count):
    columns = {}
    for name in BACKGROUND_NAMES:
        causes = [columns[cause] for cause, effect in BACKGROUND_EDGES if effect == name]
        columns[name] = 0.4 * sum(causes) + generator.normal(size=row_count)
    return columns


def concatenate_records(*parts):
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def convert_day(text):
    return int(np.datetime64(text, "D").astype(int))


def write_dictionary(path, variables):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, DICTIONARY_COLUMNS)
        writer.writeheader()
        writer.writerows(variables)
        writer.writerows(
            define_variable(name)
            for name in BACKGROUND_NAMES
            if all(item["name"] != name for item in variables)
        )


def write_export(path, variables, records):
    """A discrete column of `records` holds level indices, and a date holds days since 1970."""
    definitions, arrays = {variable["name"]: variable for variable in variables}, {}
    for name, values in records.items():
        variable = definitions.get(name, define_variable(name))
        if name == "mrn":
            arrays[name] = pa.array(values)
        elif variable["type"] == "continuous":
            arrays[name] = pa.array(values.astype(np.float32), mask=np.isnan(values))
        elif variable["type"] == "date":
            arrays[name] = pa.array(values.astype(np.int32)).cast(pa.date32())
        elif variable["levels"]:
            arrays[name] = pa.array(np.array(variable["levels"].split("|"), object)[values.astype(int)])
        else:
            arrays[name] = pa.array(values.astype(np.int32))
    parquet.write_table(pa.table(arrays), path)


@dataclass
class Assessment:
    """A graph's claims against the true edges."""

    graph: dict
    false_edges: list
    separated_edges: list
    wrong_marks: list
    unconfirmed_edges: list
    confirmed_count: int

    @property
    def wrong_claim_count(self):
        return len(self.false_edges) + len(self.separated_edges) + len(self.wrong_marks)

    def format_counts(self):
        return (
            f"{len(self.false_edges)} false adjacent edges, {len(self.separated_edges)} separated true "
            "edges, "
            f"{len(self.wrong_marks)} wrong marks, {self.confirmed_count} true adjacent edges"
        )


def format_edge(edge):
    marks = {"arrow": "<", "tail": "-", "circle": "o"}[edge["source_mark"]] + "-"
    marks += {"arrow": ">", "tail": "-", "circle": "o"}[edge["target_mark"]]
    text = f"{edge['source']} {marks} {edge['target']}, {edge['status']}, support {edge.get('support')}"
    if test := edge.get("weakest_test"):
        text += (
            f", {test['key'].get('method', 'moment')} effect {test['effect']} given "
            f"{test['key'].get('given', [])}"
            f" at {test['site_count']} sites with {test['record_count']} records"
        )
    return f"{text}, flags {edge.get('flags', [])}"


def find_descendants(name, true_edges):
    descendants, pending = set(), [name]
    while pending:
        current = pending.pop()
        children = {effect for cause, effect in true_edges if cause == current} - descendants
        descendants |= children
        pending += children
    return descendants


def assess_graph(label, graph, true_edges):
    true_edges = [edge for edge in (*true_edges, *BACKGROUND_EDGES) if set(edge) <= set(graph["variables"])]
    true_pairs = set(map(frozenset, true_edges))
    edges = {frozenset((edge["source"], edge["target"])): edge for edge in graph["edges"]}
    adjacent = {pair for pair, edge in edges.items() if edge["status"] == "adjacent"}
    wrong_marks = [
        f"at {edge[end]} in {format_edge(edge)}"
        for edge in graph["edges"]
        for end, other in (("source", "target"), ("target", "source"))
        if edge[f"{end}_mark"]
        == ("arrow" if edge[other] in find_descendants(edge[end], true_edges) else "tail")
    ]
    assessment = Assessment(
        graph,
        sorted(format_edge(edges[pair]) for pair in adjacent - true_pairs),
        [json.dumps(item) for item in graph["separated"] if frozenset((item["x"], item["y"])) in true_pairs],
        wrong_marks,
        sorted(format_edge(edges[pair]) for pair in (true_pairs - adjacent) & edges.keys()),
        len(adjacent & true_pairs),
    )
    record_count = sum(site["noisy_record_count"] for site in graph["site_records"])
    log_event(
        f"{label}: {assessment.format_counts()}, {len(edges) - len(adjacent)} unresolved pairs;",
        f"{len(graph['sites'])} sites, {record_count} records, excluded "
        f"{[site['name'] for site in graph['excluded_sites']]},",
        f"outside_contributors {graph.get('outside_contributors')}, notes {graph['notes']}",
    )
    for kind in ("false_edges", "separated_edges", "wrong_marks", "unconfirmed_edges"):
        for text in getattr(assessment, kind)[:6]:
            print(f"           {kind}: {text}", flush=True)
    return assessment


class Cluster:
    """The replicas and the sites are separate processes of the unchanged executable."""

    def __init__(self, variables, today):
        self.root = Path(tempfile.mkdtemp(prefix="nightly-"))
        self.variables, self.processes, self.executable = variables, {}, EXECUTABLE
        # By site: the records of its newest export and of that export's additions.
        self.current_records, self.export_paths = {}, {}
        self._ports = [(find_free_port(), find_free_port()) for _ in range(ARGUMENTS.replicas)]
        self._environment = {
            key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")
        }
        self._environment.pop("PYTHONDONTWRITEBYTECODE", None)
        self._environment.setdefault("PYTHONPYCACHEPREFIX", str(self.root / "bytecode"))
        self._environment |= {
            "COLUMNS": "300",
            "OPENBLAS_NUM_THREADS": "1",
            "FEDCAUSAL_DATE_FILE": str(self.root / "date"),
            "FEDCAUSAL_CREDENTIAL": str(self.root / "cluster/credentials/admin.json"),
        }
        self._file_numbers, self._search_count = iter(range(1, 10_000)), 0
        self.set_date(today, delay=0)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop_process(name)
        shutil.rmtree(self.root, ignore_errors=True)

    def set_date(self, today, delay=4):
        """A running site reads the date between two polls."""
        (self.root / "date.next").write_text(today)
        (self.root / "date.next").replace(self.root / "date")
        self.today = today
        time.sleep(delay)

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.executable, *map(str, arguments)],
            env=self._environment,
            cwd=self.root,
            text=True,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            timeout=600,
        )
        result.output = (result.stdout + result.stderr).strip()
        require_condition(
            not (check and result.returncode), f"{arguments} exits with 0: {result.output[-1500:]}"
        )
        return result

    def start_process(self, name):
        arguments = (
            ["coordinator", "serve", f"cluster/replicas/{name}"]
            if name.startswith("replica-")
            else ["site", "serve", name]
        )
        with open(self.root / f"{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.executable, *arguments, "--threads", "1"],
                cwd=self.root,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def stop_process(self, name):
        process, children = self.processes.pop(name), []
        with contextlib.suppress(psutil.Error):
            children = psutil.Process(process.pid).children(recursive=True)
        for item in (process, *children):
            with contextlib.suppress(psutil.Error, OSError):
                item.kill()
        process.wait()

    def call_api(self, method, path, body=None):
        def send_request():
            for port, _ in self._ports:
                connection = http.client.HTTPSConnection(
                    "127.0.0.1", port, context=self._tls_context, timeout=60
                )
                with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                    connection.request(
                        method,
                        path,
                        None if body is None else json.dumps(body),
                        {"Authorization": f"Bearer {self._token}"},
                    )
                    if (response := connection.getresponse()).status < 500:
                        return response.status, response.read()
            return None

        status, content = require_condition(wait_until(send_request, 180), f"{method} {path} is served")
        require_condition(status == 200, f"{method} {path} returns 200, not {status}: {content}")
        return json.loads(content)

    def wait_for_sites(self, names):
        def are_online():
            return set(names) <= {
                site["name"] for site in self.call_api("GET", "/v1/sites") if site["state"] == "online"
            }

        require_condition(wait_until(are_online, 120), f"{names} are online")

    def run_for_sites(self, action, names):
        with ThreadPoolExecutor(3) as executor:
            return list(executor.map(action, names))

    def deploy_nodes(self, records_by_site, approval_options=None):
        """`approval_options` maps a site's name to further options of `site approve`."""
        write_dictionary(self.root / "variables.csv", self.variables)
        options = [item for api, peer in self._ports for item in ("--replica", f"127.0.0.1:{api}:{peer}")]
        options += [item for name in records_by_site for item in ("--site", name)]
        self.run_command("cluster", "init", "cluster", "--dictionary", "variables.csv", *options)
        credential = json.loads((self.root / "cluster/credentials/admin.json").read_text())
        self._token, self._tls_context = (
            credential["token"],
            ssl.create_default_context(cadata=credential["authority_pem"]),
        )
        self._tls_context.check_hostname = False
        for number in range(1, len(self._ports) + 1):
            self.start_process(f"replica-{number}")
        self.call_api("GET", "/v1/sites")
        self.run_for_sites(
            lambda name: self._start_site(
                name, records_by_site[name], (approval_options or {}).get(name, ())
            ),
            records_by_site,
        )
        self.wait_for_sites(list(records_by_site))
        log_event(f"deployed {len(self._ports)} replicas and {len(records_by_site)} sites on {self.today}")

    def _start_site(self, name, records, approval_options):
        (self.root / f"{name}.secret").write_text(derive_secret(name))
        self.run_command(
            "site",
            "enrol",
            name,
            f"cluster/credentials/{name}.json",
            "--secret",
            f"{name}.secret",
            "--checkpoint",
            self.root / f"{name}.checkpoint",
        )
        self.freeze_export(name, records)
        self.run_command("site", "approve", name, "--yes", *approval_options)
        self.start_process(name)

    def join_site(self, name, records, approval_options=()):
        self.run_command(
            "cluster", "invite", name, "--role", "site", "--output", f"cluster/credentials/{name}.json"
        )
        self._start_site(name, records, approval_options)
        self.wait_for_sites([name])

    def _write_file(self, name, records):
        """Records without the column `mrn` get new identifiers."""
        number = next(self._file_numbers)
        row_count = len(next(iter(records.values())))
        path = self.root / f"{name}-{number}.parquet"
        write_export(path, self.variables, {"mrn": number * 10_000_000 + np.arange(row_count)} | records)
        path.with_suffix(".mapping.toml").write_text('patient_id = "mrn"\n')
        return path

    def freeze_export(self, name, records, *options):
        self.export_paths[name], self.current_records[name] = self._write_file(name, records), records
        return self.run_command("site", "snapshot", name, self.export_paths[name], *options)

    def add_patients(self, name, records):
        self.current_records[name] = concatenate_records(self.current_records[name], records)
        return self.run_command("site", "snapshot", name, self._write_file(name, records), "--add")

    def set_dictionary(self, variables):
        self.variables = variables
        write_dictionary(self.root / "variables.csv", variables)
        return self.run_command("cluster", "set-dictionary", "variables.csv", check=False)

    def submit_search(self, **settings):
        self._search_count += 1
        search_id = f"night-{self.today}-{self._search_count}"
        self.call_api("PUT", f"/v1/searches/{search_id}", settings)
        return search_id

    def wait_for_graph(self, search_id):
        path = f"/v1/searches/{search_id}"
        wait_until(lambda: self.call_api("GET", path)["state"] in ("published", "failed", "cancelled"), 400)
        status = self.call_api("GET", path)
        require_condition(status["state"] == "published", f"{search_id} is published: {status}")
        self.roster = self.call_api("GET", f"/v1/graphs/{search_id}/roster")
        self.search_id = search_id
        return self.call_api("GET", f"/v1/graphs/{search_id}")["graph"]

    def assess_search(self, true_edges, **settings):
        """Publish a search, and compare its graph with `true_edges`."""
        graph = self.wait_for_graph(self.submit_search(**settings))
        label = f"cluster on {self.today} (plan {self.get_plan_id()}, "
        label += f"{self.count_current_sources()} of its sources in service)"
        return assess_graph(label, graph, true_edges)

    def get_plan_id(self):
        return self.roster["plan"]["rounds"][0]["query_id"][:8]

    def count_current_sources(self):
        """Return how many of the cohorts that the plan's first round was derived from are in the last
        roster."""

        def list_cohorts(sites):
            return {(site["name"], cohort["cohort_id"]) for site in sites for cohort in site["cohorts"]}

        return len(
            list_cohorts(self.roster["sites"]) & list_cohorts(self.roster["plan"]["rounds"][0]["sources"])
        )

    def assess_fresh_run(self, true_edges, *options):
        """Stop the cluster, and compare `fedcausal run` on the last roster's current records with
        `true_edges`."""
        for name in list(self.processes):
            self.stop_process(name)
        study = Path(tempfile.mkdtemp(dir=self.root))
        (study / "sites").mkdir()
        write_dictionary(study / "variables.csv", self.variables)
        for site in self.roster["sites"]:
            records = {
                name: values for name, values in self.current_records[site["name"]].items() if name != "mrn"
            }
            write_export(study / "sites" / f"{site['name']}.parquet", self.variables, records)
        self.run_command("run", study, "--output", study / "output", "--seed", ARGUMENTS.seed, *options)
        return assess_graph(
            "fresh run on the same records", json.loads((study / "output/graph.json").read_text()), true_edges
        )


def compare_with_fresh_run(cluster, official, true_edges):
    """The bug is present if the official graph has a wrong claim, and a fresh run on its records has none."""
    if not official.wrong_claim_count:
        return False, f"the official graph has {official.format_counts()}"
    fresh = cluster.assess_fresh_run(true_edges)
    require_condition(not fresh.wrong_claim_count, "a fresh run on the same records has no wrong claim")
    return True, (
        f"the official graph has {official.format_counts()}, and the notes {official.graph['notes']}; "
        f"a fresh run on the same records has {fresh.format_counts()}"
    )


def run_scenario(scenario):
    """`scenario` returns whether the bug is present, and the finding."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        is_present, finding = scenario()
    except BaseException:
        traceback.print_exc()
        print("HARNESS ERROR", flush=True)
        sys.exit(2)
    print("BUG:" if is_present else "HELD:", finding, flush=True)
    sys.exit(1 if is_present else 0)
