"""Deploys three replicas and one process for each site on loopback, with the product's commands.

Usage of a script: python SCRIPT FEDCAUSAL [--control] [--seed N]
Exit status: 1 while the bug is present, 0 if the promise holds, 2 on a harness error.
"""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np
import psutil

IS_CONTROL = "--control" in sys.argv[2:]
# It determines the sites' secrets, and so the privacy noise.
NOISE_SEED = sys.argv[sys.argv.index("--seed") + 1] if "--seed" in sys.argv else "1"
START_TIME = time.monotonic()
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
ENVIRONMENT |= {"OPENBLAS_NUM_THREADS": "1", "COLUMNS": "200"}


class HarnessError(Exception):
    """A precondition of the scenario does not hold."""


def log_event(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def require_condition(value, description):
    if not value:
        raise HarnessError(f"precondition failed: {description}")
    return value


def wait_until(predicate, timeout, interval=0.3):
    """Return the first true value of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)
    return None


def draw_binary(generator, log_odds):
    return (generator.random(len(log_odds)) < 1 / (1 + np.exp(-log_odds))).astype(np.int8)


def find_free_ports(host, count):
    ports = set()
    while len(ports) < count:
        port = random.randrange(25000, 26000)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host, port))
            ports.add(port)
    return list(ports)


class Cluster:
    def __init__(self, executable, root):
        self.executable, self.root = executable, Path(root)
        self.replicas, self.sites, self.processes = [f"replica-{number}" for number in (1, 2, 3)], [], {}
        self.credential_path = self.root / "cluster" / "credentials" / "admin.json"
        self.date_path = self.root / "date.txt"
        self.environment = ENVIRONMENT | {
            "FEDCAUSAL_CREDENTIAL": str(self.credential_path),
            "FEDCAUSAL_DATE_FILE": str(self.date_path),
        }

    def set_date(self, date):
        (temporary_path := self.root / "date.new").write_text(date)
        temporary_path.replace(self.date_path)

    def run_command(self, *arguments, check=True, timeout=300):
        result = subprocess.run(
            [self.executable, *map(str, arguments)],
            env=self.environment,
            cwd=self.root,
            stdin=subprocess.DEVNULL,
            text=True,
            capture_output=True,
            timeout=timeout,
        )
        if check and result.returncode:
            raise HarnessError(
                f"{arguments} exited with {result.returncode}: {result.stdout[-500:]} {result.stderr[-1500:]}"
            )
        return result

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def start_command(self, name, *arguments):
        """Start a command in the background, with its output in `name`.log."""
        with open(self.root / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.executable, *map(str, arguments)],
                env=self.environment,
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )
        return self.processes[name]

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text()

    def start_node(self, name):
        if name in self.replicas:
            return self.start_command(
                name, "coordinator", "serve", f"cluster/replicas/{name}", "--threads", 2
            )
        return self.start_command(name, "site", "serve", name, "--threads", 1)

    def stop_process(self, name):
        """Kill the process and its descendants."""
        process = self.processes.pop(name)
        if process.poll() is None:
            with contextlib.suppress(psutil.Error):
                for child in psutil.Process(process.pid).children(recursive=True):
                    with contextlib.suppress(psutil.Error):
                        child.kill()
            process.kill()
        process.wait()

    def stop_all_processes(self):
        for name in list(self.processes):
            self.stop_process(name)

    def freeze_export(self, site, frame, *options):
        path = self.root / f"{site}.parquet"
        frame.to_parquet(path)
        return self.run_command("site", "snapshot", site, path, "--one-row-per-patient", *options)

    def enrol_site(self, site, frame):
        (self.root / f"{site}.secret").write_text(hashlib.sha256(f"{NOISE_SEED} {site}".encode()).hexdigest())
        self.run_command(
            "site", "enrol", site, f"cluster/credentials/{site}.json", "--secret", f"{site}.secret"
        )
        self.freeze_export(site, frame)
        self.run_command("site", "approve", site, "--yes")
        self.start_node(site)

    def deploy_nodes(self, dictionary, frames, date="2027-02-01"):
        """`dictionary` is the text of variables.csv, and `frames` maps each site name to its export."""
        self.set_date(date)
        self.sites = list(frames)
        (self.root / "variables.csv").write_text(dictionary)
        # A random loopback address avoids a port collision with a concurrent run.
        host = f"127.{random.randrange(20, 90)}.{random.randrange(256)}.{random.randrange(1, 255)}"
        ports = find_free_ports(host, 6)
        self.addresses = [f"{host}:{ports[index]}:{ports[index + 3]}" for index in range(3)]
        options = [item for address in self.addresses for item in ("--replica", address)]
        options += [item for site in self.sites for item in ("--site", site)]
        self.run_command("cluster", "init", "cluster", "--dictionary", "variables.csv", *options)
        for name in self.replicas:
            self.start_node(name)

        def is_healthy():
            return self.run_command("cluster", "status", check=False).returncode == 0

        require_condition(wait_until(is_healthy, 120), "the cluster is healthy 120 s after its start")

        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda site: self.enrol_site(site, frames[site]), self.sites))
        log_event(f"deployed 3 replicas and {len(self.sites)} sites")

    def run_search(self, search_id, *options):
        self.run_command("search", "submit", "--id", search_id, "--site-timeout", 120, *options, timeout=600)
        log_event(f"search {search_id} is published")


def format_interval(interval):
    return f"{interval['estimate']:.4g} ({interval['lower']:.4g} to {interval['upper'] or float('inf'):.4g})"


def is_covered(interval, value):
    return interval["lower"] <= value <= (float("inf") if interval["upper"] is None else interval["upper"])


def run_scenario(scenario):
    """`scenario` takes a `Cluster` and returns the descriptions of the violations."""
    root = tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-")
    cluster = Cluster(os.path.abspath(shutil.which(sys.argv[1]) or sys.argv[1]), root)
    try:
        violations = scenario(cluster)
        status, verdict = (1, "VIOLATED: " + "; ".join(violations)) if violations else (0, "HOLDS")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"HARNESS ERROR: {error}"
    finally:
        cluster.stop_all_processes()
        shutil.rmtree(root, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(status)
