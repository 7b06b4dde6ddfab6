"""Runs two studies and their populations under load and faults, records every request, and checks the record.

Usage: python study_campaign.py FEDCAUSAL HISTORY.jsonl SEED DURATION [SITE_FAULT,...]
No export changes, so no fault may change a graph of the same sites, or charge a round twice.
"""

import base64
import collections
import contextlib
import itertools
import json
import random
import shutil
import signal
import sys
import threading
import time
import traceback

import msgspec
from cluster_harness import FINAL_STATES, compute_hash, log_event, run_scenario, wait_until
from study_harness import StudyCluster

HISTORY_PATH, SEED, DURATION = sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
STUDIES = ("default", "renal")
SCOPES = list(itertools.product(STUDIES, ("", "first_sex")))
SITE_FAULTS = (
    sys.argv[5].split(",")
    if len(sys.argv) > 5
    else [
        *("kill", "lost_disk", "old_directory", "lost_disk_and_checkpoints", "lost_study_directory"),
        *("lost_checkpoints", "rotate", "remove_from_study", "withdraw", "lost_state", "revoke"),
    ]
)


class Campaign:
    def __init__(self, cluster):
        self.cluster, self.events, self.published = cluster, [], []
        self.is_stopped, self.are_faults_stopped = threading.Event(), threading.Event()
        self.numbers = collections.defaultdict(itertools.count)
        self.site_faults, self.thread_numbers = itertools.cycle(SITE_FAULTS), itertools.count()
        lines = (cluster.study / "variables.csv").read_text().splitlines()[1:]
        self.variables = [line.split(",")[0] for line in lines]

    def record_event(self, kind, **fields):
        self.events.append({"kind": kind, "end": time.time(), **fields})

    def send_request(self, kind, study, method, path, body=None, summarize=compute_hash, replica=None):
        replica, start = replica or random.choice(self.cluster.replicas), time.time()
        with self.cluster.select_study(study):
            status, content = self.cluster.send_request(replica, method, path, body, timeout=30)
        result = summarize(content) if status == 200 else str(content)[:300]
        fields = {"study": study, "path": path, "replica": replica, "status": status, "result": result}
        self.record_event(kind, start=start, **fields)
        return status, content

    def start_loop(self, step, mean_delay, stop_event):
        generator = random.Random(SEED * 1000 + next(self.thread_numbers))

        def run_loop():
            while not stop_event.wait(generator.expovariate(1 / mean_delay)):
                try:
                    step(generator)
                except Exception:
                    self.record_event("harness_error", detail=traceback.format_exc()[-1200:])
                    log_event(self.events[-1])

        (thread := threading.Thread(target=run_loop, daemon=True)).start()
        return thread

    def run_search(self, study, population, timeout=200):
        """Both studies use the same search ids."""
        search_id = f"{population or 'all'}-{next(self.numbers[study, population])}"
        path, settings = f"/v1/searches/{search_id}", {"population": population} if population else {}

        def summarize_search(status):
            return {key: status[key] for key in ("state", "roster_version", "error", "pause_reason")}

        def read_final_status():
            status, content = self.send_request("search", study, "GET", path, None, summarize_search)
            return status == 200 and content["state"] in FINAL_STATES and content

        def submit_search():
            return self.send_request("search", study, "PUT", path, settings, summarize_search)[0] == 200

        status = wait_until(submit_search, timeout, 0.3) and wait_until(read_final_status, timeout, 0.7)
        if status and status["state"] == "published":
            self.published.append((study, search_id, status["roster_version"]))
            self.read_graph(study, search_id)
        else:
            self.record_event("unpublished", study=study, path=path, status=status)
        return status

    def read_graph(self, study, search_id, replica=None):
        def summarize_graph(body):
            graph = body["graph"]
            return {
                "search_id": body["search_id"],
                "is_stale": body["possibly_not_latest"],
                "hash": compute_hash(graph),
                "edges": compute_hash([[e["source"], e["target"], e["status"]] for e in graph["edges"]]),
                "roster_version": graph["roster_version"],
                "sites": graph["sites"],
                "excluded": {site["name"]: site["reason"] for site in graph["excluded_sites"]},
                "is_renal": "The graph belongs to study renal." in graph["notes"],
                "is_concealed": "concealed" in json.dumps(graph["edges"]),
            }

        self.send_request("graph", study, "GET", f"/v1/graphs/{search_id}", None, summarize_graph, replica)

    def read_ledger(self, site):
        def summarize_ledger(page):
            entries = [msgspec.msgpack.decode(base64.b64decode(item["content"])) for item in page["entries"]]
            return [[item["spent_rho"], [charge[:6] for charge in item["charges"]]] for item in entries]

        def encode_ledger(page):
            return json.loads(json.dumps(summarize_ledger(page), default=repr))

        self.send_request("ledger", "default", "GET", f"/v1/sites/{site}/ledger", None, encode_ledger)

    def send_random_request(self, generator):
        if not self.published:
            return
        (study, search_id, version), draw = generator.choice(self.published), generator.random()
        if draw < 0.25:
            self.read_graph(study, "latest")
        elif draw < 0.5:
            self.read_graph(study, search_id)
        elif draw < 0.6:
            self.read_ledger(generator.choice(self.cluster.sites))
        elif draw < 0.95:
            names = [generator.sample(self.variables[:6], generator.randint(2, 3)) for _ in range(4)]
            keys = [{"x": min(item[:2]), "y": max(item[:2]), "given": item[2:]} for item in names]

            def summarize_tests(tests):
                return [
                    [compute_hash(key), test and compute_hash(test)]
                    for key, test in zip(keys, tests, strict=True)
                ]

            path = f"/v1/rosters/{version}/tests/{generator.choice(['decide', 'find', 'find'])}"
            self.send_request("tests", study, "POST", path, {"keys": keys}, summarize_tests)
        elif draw < 0.98:
            self.send_request("view", study, "GET", f"/v1/graphs/{search_id}/view")
        else:
            outcome = min(name for name in self.variables if name.startswith("lab"))
            body = {"effects": [{"exposure": "age", "outcome": outcome, "given": []}], "share": 0.24}
            self.send_request("fit", study, "POST", f"/v1/graphs/{search_id}/fits", body)

    def inject_replica_fault(self, generator):
        cluster = self.cluster
        if not cluster.wait_for_health(120):
            self.record_event("unhealthy", detail=str(cluster.get_leader_status()))
        name, kind = cluster.get_leader(), generator.choice(["kill", "pause", "empty_disk", "kill_majority"])
        names = [name, *[min(set(cluster.replicas) - {name})] * (kind == "kill_majority")]
        log_event("replica fault", kind, names)
        self.record_event("fault", name=kind, nodes=names)
        if kind == "pause":
            cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(5)
            cluster.signal_node(name, signal.SIGCONT)
            return
        for node in names:
            cluster.stop_node(node)
        if kind == "empty_disk":
            shutil.rmtree(cluster.get_data_directory(name))
        time.sleep(4)
        for node in names:
            cluster.start_node(node)

    def run_command(self, *arguments, **options):
        for _ in range(3):
            result = self.cluster.run_command(*arguments, check=False, **options)
            if result.returncode != 3:
                break
        output = " ".join((result.stdout + result.stderr).split())[-500:]
        self.record_event(
            "command", arguments=list(map(str, arguments)), code=result.returncode, output=output
        )
        if result.returncode:
            log_event("command failed", arguments, result.returncode, output)

    def inject_site_fault(self, generator):
        cluster, kind, name = self.cluster, next(self.site_faults), generator.choice(self.cluster.sites)
        directory, checkpoint = cluster.root / name, cluster.root / f"{name}.checkpoint"
        invitation, secret = cluster.get_credential_path(name), f"{name}.secret"
        log_event("site fault", kind, name)
        self.record_event("fault", name=kind, nodes=[name])
        if kind == "remove_from_study":
            self.run_command("study", "remove", "renal", name)
            time.sleep(4)
            self.run_command("study", "add", "renal", name)
        elif kind == "withdraw":
            self.run_command("site", "withdraw", name)
            time.sleep(4)
            self.run_command("site", "approve", name, "--yes")
        elif kind in ("rotate", "revoke"):
            if kind == "revoke":
                self.run_command("cluster", "revoke", name)
                time.sleep(4)
            self.run_command("cluster", "rotate", name, "-o", invitation)
            self.run_command("site", "enrol", name, invitation)
        else:
            cluster.stop_node(name)
            if "checkpoints" in kind:
                for path in cluster.root.glob(f"{name}.checkpoint*"):
                    path.unlink()
            if kind.startswith("lost_disk") or kind == "old_directory":
                shutil.rmtree(directory)
            if kind == "old_directory":
                shutil.copytree(cluster.root / f"{name}.old", directory)
            elif kind.startswith("lost_disk"):
                options = "--invitation", invitation, "--secret", secret, "--checkpoint", checkpoint
                self.run_command("site", "recover", name, *options, "--yes")
                if "checkpoints" in kind:
                    self.run_command("site", "confirm-spending", name, "--yes")
            elif kind == "lost_checkpoints":
                self.run_command("site", "enrol", name, invitation, "--checkpoint", checkpoint)
            elif kind in ("lost_study_directory", "lost_state"):
                shutil.rmtree(directory / ("state" if kind == "lost_state" else "further-studies"))
            cluster.start_node(name)
        time.sleep(8)
        self.check_sites([name], kind)

    def check_sites(self, names, cause):
        for study in STUDIES:
            with self.cluster.select_study(study):
                if not self.cluster.wait_for_sites(names, 60):
                    states = [(item["name"], item["state"]) for item in self.cluster.get_json("/v1/sites")]
                    self.record_event("site_not_online", study=study, cause=cause, states=states)
                    log_event(self.events[-1])

    def restore_backup(self):
        cluster = self.cluster
        self.record_event("restore")
        for name in cluster.replicas:
            cluster.stop_node(name)
        addresses = [cluster.addresses[name] for name in cluster.replicas]
        options = [f"--replica={':'.join(map(str, address))}" for address in addresses]
        cluster.run_command(
            "cluster", "restore", "backup", cluster.cluster_directory, "-o", "restored", *options
        )
        cluster.cluster_directory = cluster.root / "restored"
        cluster.replicas = sorted(path.name for path in (cluster.cluster_directory / "replicas").iterdir())
        cluster.addresses.update(zip(cluster.replicas, addresses, strict=True))
        cluster.admin_token = cluster.read_token("restore-admin")
        for name in cluster.replicas:
            cluster.start_node(name)
        cluster.wait_for_health(90)
        self.run_command("cluster", "reinstate", *cluster.sites, credential="restore-admin")

    def search_every_scope(self):
        self.check_sites(self.cluster.sites, "end of the faults")
        for scope in SCOPES:
            status = self.run_search(*scope, timeout=90)
            self.record_event("final_search", scope=scope, sites=status and status["sites"])
        for name in self.cluster.sites:
            self.read_ledger(name)
        for study in STUDIES:
            self.send_request("fits", study, "GET", "/v1/fits", None, lambda fits: [f["state"] for f in fits])

    def run_campaign(self):
        steps = [(lambda _, scope=scope: self.run_search(*scope), 12) for scope in SCOPES]
        steps += [(self.send_random_request, 0.3)] * 3
        threads = [self.start_loop(*step, self.is_stopped) for step in steps]
        faults = [(self.inject_replica_fault, 10), (self.inject_site_fault, 1)]
        fault_threads = [self.start_loop(*step, self.are_faults_stopped) for step in faults]
        time.sleep(DURATION)
        for event, group in ((self.are_faults_stopped, fault_threads), (self.is_stopped, threads)):
            event.set()
            for thread in group:
                thread.join()
        self.search_every_scope()
        self.cluster.run_command("cluster", "backup", "backup")
        self.restore_backup()
        self.search_every_scope()


def list_violations(events, sites):
    violations, first_values, counts = [], {}, collections.Counter()

    def check_condition(promise, condition, evidence):
        counts[promise] += 1
        if not condition:
            violations.append((promise, json.dumps(evidence)[:600]))

    def check_constant(promise, key, value, event):
        first_value, first_end = first_values.setdefault((promise, *key), (value, event["end"]))
        is_earlier_miss = value is None and event["start"] < first_end
        check_condition(promise, first_value == value or is_earlier_miss, [key, first_value, value])

    ledgers, latest_graphs = {}, collections.defaultdict(list)
    for event in events:
        kind, result, study = event["kind"], event.get("result"), event.get("study")
        if kind in ("site_not_online", "unpublished", "unhealthy", "harness_error"):
            check_condition(kind, False, event)
        elif kind == "command":
            needs_confirmation = "restored without its checkpoint" in event["output"]
            check_condition("S18", event["code"] == 0 or needs_confirmation, event)
        elif kind == "final_search":
            check_condition("P5", event["sites"] == sites, event)
        elif "replica" in event and event["status"] != 200:
            has_graph = any(end < event["start"] for end, _ in latest_graphs[study])
            is_early = event["path"].endswith("latest") and event["status"] == 404 and not has_graph
            check_condition("C5", event["status"] in (0, 503) or kind == "fit" or is_early, event)
        elif kind == "graph":
            scope = study, result["search_id"].split("-")[0]
            check_condition("A10", result["is_renal"] == (study == "renal"), event)
            check_condition("R13", sorted([*result["sites"], *result["excluded"]]) == sites, event)
            check_constant("S18", (*scope, *result["sites"]), result["roster_version"], event)
            check_constant("P6", (result["roster_version"],), result["edges"], event)
            if not (result["is_stale"] or result["is_concealed"]):
                check_constant("P2", (study, result["search_id"]), result["hash"], event)
            if event["path"].endswith("latest") and not result["is_stale"]:
                number = int(result["search_id"].split("-")[1])
                earlier = [item for end, item in latest_graphs[study] if end < event["start"]]
                check_condition("C2", scope[1] == "all" and number >= max(earlier, default=0), event)
                latest_graphs[study].append((event["end"], number))
        elif kind == "tests":
            for key, digest in result:
                test_key = study, event["path"].split("/")[3], key
                if digest or ("P1", *test_key) in first_values:
                    check_constant("P1", test_key, digest, event)
        elif kind == "ledger":
            previous = ledgers.get(event["path"], [])
            length = min(len(previous), len(result))
            check_condition("R1", previous[:length] == result[:length], event["path"])
            ledgers[event["path"]] = max(previous, result, key=len)
        elif kind == "fits":
            check_condition("F8", set(result) <= {"finished"}, event)
    for path, entries in ledgers.items():
        charges = [charge for _, items in entries for charge in items]
        keys = collections.Counter((charge[0], charge[1]) for charge in charges)
        check_condition("P4", max(keys.values()) == 1, path)
        log_event(
            path, len(charges), "charges of", len({key[0] for key in keys}), "cohorts; rho", entries[-1][0]
        )
    log_event("comparisons:", dict(counts))
    return violations


def check_scenario():
    with StudyCluster(3, 5, 300_000, 10, data_seed=SEED) as cluster:
        cluster.deploy_nodes()
        for name in cluster.sites:
            shutil.copytree(cluster.root / name, cluster.root / f"{name}.old")
        cluster.create_study("renal")
        for study in STUDIES:
            cluster.run_command("population", "define", "first_sex", "--where", "sex = 1", "--study", study)
            cluster.approve_population("first_sex", "--study", study)
        campaign = Campaign(cluster)
        with contextlib.ExitStack() as stack:
            output = stack.enter_context(open(HISTORY_PATH, "w"))
            stack.callback(lambda: output.writelines(json.dumps(item) + "\n" for item in campaign.events))
            campaign.run_campaign()
        violations = list_violations(campaign.events, cluster.sites)
        for violation in list(dict.fromkeys(violations))[:40]:
            log_event(*violation)
        return bool(violations), f"{len(violations)} violations in {len(campaign.events)} events"


run_scenario(check_scenario)
