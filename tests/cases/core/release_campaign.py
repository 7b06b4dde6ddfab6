"""Two studies and their populations under load, with faults or a rolling upgrade. Checks every response.

Usage: python release_campaign.py FEDCAUSAL HISTORY.jsonl SEED DURATION [--earlier FEDCAUSAL]
With --earlier, that release starts the cluster, and an upgrade replaces the random faults. Two sites are
paused meanwhile if SEED is even, so that the fits and searches stay unfinished until every replica is new.
"""

import base64
import collections
import itertools
import json
import os
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cluster_harness
import msgspec
from cluster_harness import FINAL_STATES, compute_hash, log_event, require_condition, run_scenario, wait_until
from study_harness import StudyCluster

HISTORY_PATH, SEED, DURATION = sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
EXECUTABLE = cluster_harness.EXECUTABLE
EARLIER = sys.argv[sys.argv.index("--earlier") + 1] if "--earlier" in sys.argv else None
STUDIES = ("default", "renal")
SCOPES = list(itertools.product(STUDIES, ("", "first_sex")))
FAULTS = (
    *("kill_leader", "pause_leader", "isolate_leader", "terminate_leader", "empty_disk", "kill_replicas"),
    *("cut_one_link", "kill_sites", "pause_site", "isolate_site"),
)


class Campaign:
    def __init__(self, cluster):
        self.cluster, self.events, self.published = cluster, [], []
        self.random, self.numbers, self.is_stopped = random.Random(SEED), itertools.count(), threading.Event()
        lines = (cluster.study / "variables.csv").read_text().splitlines()[1:]
        self.variables = [line.split(",")[0] for line in lines]
        self.outcomes = [name for name in self.variables if name.startswith("lab")]
        self.fit_requests = []

    def record_event(self, kind, **fields):
        self.events.append({"kind": kind, "end": time.time(), **fields})

    def send_request(self, kind, study, method, path, body=None, summarize=lambda value: value, replica=None):
        """Return the summary of a successful response, and otherwise None."""
        replica, start = replica or random.choice(self.cluster.replicas), time.time()
        with self.cluster.select_study(study):
            status, content = self.cluster.send_request(replica, method, path, body, timeout=20)
        result = summarize(content) if status in (200, 204) else str(content)[:300]
        fields = {"study": study, "path": path, "body": body, "replica": replica, "status": status}
        self.record_event(kind, start=start, result=result, **fields)
        return result if status in (200, 204) else None

    def run_search(self, study, population):
        search_id = f"{population or 'all'}-{next(self.numbers)}"
        path, settings = f"/v1/searches/{search_id}", {"population": population} if population else {}

        def summarize_search(status):
            return {key: status[key] for key in ("state", "roster_version", "sites", "error", "pause_reason")}

        def request_search(method, body=None):
            return self.send_request("search", study, method, path, body, summarize_search)

        def read_final_status():
            return (status := request_search("GET")) and status["state"] in FINAL_STATES and status

        status = wait_until(lambda: request_search("PUT", settings), 300, 0.5)
        status = status and wait_until(read_final_status, 300, 0.5)
        self.record_event("search_end", study=study, path=path, result=status)
        if status and status["state"] == "published":
            self.published.append((study, search_id, status["roster_version"]))
            self.read_graph(study, search_id)
        return search_id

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
                "excluded": [site["name"] for site in graph["excluded_sites"]],
                "is_renal": "The graph belongs to study renal." in graph["notes"],
            }

        self.send_request("graph", study, "GET", f"/v1/graphs/{search_id}", None, summarize_graph, replica)

    def request_tests(self, study, version, action, keys, replica=None):
        def summarize_tests(tests):
            return [test and compute_hash(test["record"]) for test in tests]

        path = f"/v1/rosters/{version}/tests/{action}"
        return self.send_request("tests", study, "POST", path, {"keys": keys}, summarize_tests, replica)

    def read_ledger(self, site, replica=None):
        def summarize_ledger(page):
            entries = [msgspec.msgpack.decode(base64.b64decode(item["content"])) for item in page["entries"]]
            return [[item["spent_rho"], [[*c[:3], c[5]] for c in item["charges"]]] for item in entries]

        path = f"/v1/sites/{site}/ledger"
        return self.send_request("ledger", "default", "GET", path, None, summarize_ledger, replica)

    def submit_fit(self, study, search_id, outcome, share):
        effect = {"exposure": "age", "outcome": outcome, "given": []}
        path, body = f"/v1/graphs/{search_id}/fits", {"effects": [effect], "share": share}
        if wait_until(lambda: self.send_request("fit", study, "POST", path, body), 30, 0.5):
            self.fit_requests.append((study, search_id, effect))
        else:
            log_event("refused fit:", [item for item in self.events if item["kind"] == "fit"][-1])

    def list_fits(self, study, replica=None):
        def summarize_fits(fits):
            return {item["fit_id"]: [item["state"], item["detail"]] for item in fits}

        return self.send_request("fits", study, "GET", "/v1/fits", None, summarize_fits, replica)

    def wait_for_fits(self):
        def have_ended(study):
            fits = self.list_fits(study)
            return fits is not None and all(state in ("finished", "failed") for state, _ in fits.values())

        wait_until(lambda: all(map(have_ended, STUDIES)), 120, 0.5)
        for study in STUDIES:
            self.record_event("final_fits", study=study, result=self.list_fits(study))
            log_event(self.events[-1])

    def list_identities(self, replica=None):
        def list_names(items):
            return [item["name"] for item in items]

        self.send_request("identities", "default", "GET", "/v1/identities", None, list_names, replica)

    def send_random_request(self):
        (study, search_id, version), draw = random.choice(self.published), random.random()
        if draw < 0.4:
            self.read_graph(study, random.choice(["latest", search_id]))
        elif draw < 0.5:
            self.read_ledger(random.choice(self.cluster.sites))
        elif draw < 0.55:
            self.list_fits(study)
        elif draw < 0.6:
            self.list_identities()
        elif draw < 0.7:
            body = {"token_hash": os.urandom(32).hex(), "role": "viewer"}
            path = f"/v1/identities/user{next(self.numbers)}"
            self.send_request("invitation", "default", "PUT", path, body, compute_hash)
        else:
            names = [random.sample(self.variables, random.randint(2, 4)) for _ in range(4)]
            keys = [{"x": min(item[:2]), "y": max(item[:2]), "given": sorted(item[2:])} for item in names]
            self.request_tests(study, version, random.choice(["decide", "find"]), keys)

    def repeat_step(self, step, mean_delay):
        while not self.is_stopped.wait(random.expovariate(1 / mean_delay)):
            step()

    def inject_fault(self, kind):
        cluster, start = self.cluster, time.time()
        leader, duration = cluster.get_leader(), self.random.uniform(2, 9)
        follower = self.random.choice(sorted(set(cluster.replicas) - {leader}))
        sites = self.random.sample(cluster.sites, 2)
        names = {"kill_replicas": cluster.replicas, "kill_sites": sites}.get(kind, [leader])
        if kind.endswith("_site"):
            # Longer than the grace period, so that a search can exclude the site.
            names, duration = sites[:1], self.random.choice([duration, 26])
        log_event("fault", kind, names, round(duration))
        if kind.startswith("pause"):
            cluster.signal_node(names[0], signal.SIGSTOP)
            time.sleep(duration)
            cluster.signal_node(names[0], signal.SIGCONT)
        elif kind.startswith(("isolate", "cut")):
            peers = [follower] if kind == "cut_one_link" else {*cluster.replicas, *cluster.sites} - {names[0]}
            cluster.blocked_links = {frozenset((names[0], peer)) for peer in peers}
            time.sleep(duration)
            cluster.blocked_links = set()
        else:
            for name in names:
                cluster.stop_node(name, signal.SIGTERM if kind == "terminate_leader" else signal.SIGKILL)
            if kind == "empty_disk":
                shutil.rmtree(cluster.get_data_directory(leader))
            time.sleep(duration / 2)
            for name in names:
                cluster.start_node(name)
        self.record_event("health", result=bool(cluster.wait_for_health(120)))
        self.record_event("fault", name=kind, nodes=list(names), start=start)

    def inject_faults(self):
        kinds, deadline = self.random.sample(FAULTS, len(FAULTS)), time.time() + DURATION
        for index, kind in enumerate(itertools.cycle(kinds)):
            if time.time() > deadline:
                return
            if index in (1, 3, 5, 7):
                study = STUDIES[index // 4]
                self.submit_fit(study, self.first_ids[study], self.outcomes[1 + index // 2 % 2], 0.15)
            self.inject_fault(kind)
            time.sleep(self.random.uniform(0, 2))

    def upgrade_nodes(self):
        cluster = self.cluster
        time.sleep(DURATION)
        paused_sites = cluster.sites[:2] if SEED % 2 == 0 else []
        leader = cluster.get_leader()
        order = self.random.sample(cluster.replicas, 3) if paused_sites else [leader]
        for name in paused_sites:
            cluster.signal_node(name, signal.SIGSTOP)
        for study in STUDIES:
            self.submit_fit(study, self.first_ids[study], self.outcomes[1], 0.2)
        log_event("fits at the start of the upgrade:", [self.list_fits(study) for study in STUDIES])
        cluster_harness.EXECUTABLE = EXECUTABLE
        for name in dict.fromkeys([*order, *cluster.replicas]):

            def has_caught_up(name=name):
                status, health = cluster.send_request(name, "GET", "/health")
                return status == 200 and health["has_quorum"] and health["role"] in ("leader", "follower")

            start = time.time()
            log_event("upgrading", name, "while the leader is", cluster.get_leader())
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name)
            self.record_event("health", result=bool(wait_until(has_caught_up, 120)))
            self.record_event("fault", name="upgrade", nodes=[name], start=start)
            time.sleep(self.random.uniform(3, 10))
        for name in paused_sites:
            cluster.signal_node(name, signal.SIGCONT)
        for name in self.random.sample(cluster.sites, len(cluster.sites)):
            time.sleep(self.random.uniform(1, 5))
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name)
        time.sleep(DURATION)

    def read_everything(self):
        """Read each confirmed write again from every replica."""
        keys = collections.defaultdict(dict)
        for event in list(self.events):
            if event["kind"] == "tests" and event["status"] == 200:
                scope = event["study"], event["path"].split("/")[3]
                keys[scope].update({compute_hash(key): key for key in event["body"]["keys"]})
        for replica in self.cluster.replicas:
            self.list_identities(replica)
            for study, search_id, _ in self.published:
                self.read_graph(study, search_id, replica)
            for (study, version), items in keys.items():
                self.request_tests(study, version, "find", list(items.values()), replica)
            for site in self.cluster.sites:
                self.read_ledger(site, replica)

    def run_command(self, *arguments):
        result = self.cluster.run_command(*arguments, check=False)
        output = " ".join((result.stdout + result.stderr).split())
        self.record_event(
            "command", arguments=list(map(str, arguments)), code=result.returncode, output=output
        )
        log_event(arguments, result.returncode, output[:700] if result.returncode else output[:200])
        return result.returncode

    def verify_graph(self, study, search_id):
        self.run_command("graph", "download", search_id, "--study", study, "-o", search_id)
        self.run_command("verify", search_id)
        if study == "default" and not EARLIER:
            output = f"reference-{search_id}"
            options = "--seed", cluster_harness.NOISE_SEED, "--roster-from", search_id, "--no-report"
            if not self.run_command("reference", self.cluster.study, "-o", output, *options):
                paths = (self.cluster.root / name / "graph.json" for name in (search_id, output))
                self.record_event("reference", result=[compute_hash(path.read_bytes()) for path in paths])

    def run_campaign(self):
        first_searches = [(study, self.run_search(study, population)) for study, population in SCOPES]
        self.first_ids = {study: name for study, name in first_searches if name.startswith("all")}
        self.submit_fit("default", self.first_ids["default"], self.outcomes[0], 0.2)
        self.wait_for_fits()
        steps = [(lambda scope=scope: self.run_search(*scope), 8) for scope in SCOPES]
        steps += [(self.send_random_request, 0.1)] * 6
        with ThreadPoolExecutor(len(steps)) as pool:
            tasks = [pool.submit(self.repeat_step, *step) for step in steps]
            try:
                self.upgrade_nodes() if EARLIER else self.inject_faults()
            finally:
                self.is_stopped.set()
            for task in tasks:
                task.result()
        for study in STUDIES:
            with self.cluster.select_study(study):
                self.record_event("health", result=bool(self.cluster.wait_for_sites(self.cluster.sites)))
        self.wait_for_fits()
        last_searches = [(study, self.run_search(study, population)) for study, population in SCOPES]
        for study, search_id, effect in self.fit_requests:
            options = "--study", study, "-g", search_id, "--fit", "--share", 0.15
            if EARLIER:
                options = "--study", study, "-g", dict(last_searches[::2])[study], *options[4:]
            self.run_command("effect", effect["exposure"], effect["outcome"], *options)
        self.read_everything()
        for search in [*first_searches, *last_searches]:
            self.verify_graph(*search)
        self.run_command("cluster", "status")
        self.record_event(
            "audit",
            result=json.loads(self.cluster.run_command("cluster", "audit", "--json").stdout)["records"],
        )


def list_violations(events, sites):
    violations, counts, first_values = [], collections.Counter(), {}
    faults = [event for event in events if event["kind"] == "fault"]
    # For each collection: when each of its items was first confirmed.
    confirmations, latest_graphs, ledgers = collections.defaultdict(dict), collections.defaultdict(list), {}

    def check_condition(promise, condition, evidence):
        counts[promise] += 1
        if not condition:
            violations.append((promise, json.dumps(evidence)[:700]))

    def check_constant(promise, key, value):
        first_value = first_values.setdefault((promise, *key), value)
        check_condition(promise, first_value == value, [key, first_value, value])

    def check_presence(promise, collection, names, event):
        lost = {name for name, end in confirmations[collection].items() if end < event["start"]} - set(names)
        check_condition(promise, not lost, [collection, sorted(lost)])

    for event in sorted(events, key=lambda item: item["end"]):
        kind, result, study, path = (event.get(key) for key in ("kind", "result", "study", "path"))
        if "replica" in event and event["status"] not in (200, 204):
            is_refusal = EARLIER and path.endswith("decide") and "test code version" in result
            is_refusal = is_refusal or (kind == "fit" and event["status"] == 400)
            check_condition("C5", event["status"] in (0, 503) or is_refusal, event)
            if path.endswith("latest"):
                is_down = any(
                    event["replica"] in fault["nodes"]
                    and not fault["name"].startswith(("isolate", "cut"))
                    and fault["start"] < event["end"]
                    and event["start"] < fault["end"]
                    for fault in faults
                )
                check_condition("P5", is_down, event)
        elif kind == "health":
            check_condition("R2", result, event)
        elif kind == "search_end":
            check_condition("P5", result and result["state"] == "published", event)
        elif kind == "graph":
            check_condition("A10", result["is_renal"] == (study == "renal"), event)
            check_condition("R13", sorted(result["sites"] + result["excluded"]) == sites, event)
            check_condition("R14", len(result["sites"]) >= 0.8 * len(sites), event)
            check_constant("P6", (study, result["roster_version"]), [result["edges"], result["sites"]])
            if not result["is_stale"]:
                check_constant("P2", (study, result["search_id"]), result["hash"])
                population, number = result["search_id"].split("-")
                if path.endswith("latest"):
                    earlier = [item for end, item in latest_graphs[study] if end < event["start"]]
                    check_condition(
                        "C2", population == "all" and int(number) >= max(earlier, default=0), event
                    )
                if population == "all":
                    latest_graphs[study].append((event["end"], int(number)))
        elif kind == "tests":
            for key, digest in zip(event["body"]["keys"], result, strict=True):
                test_key = study, path.split("/")[3], compute_hash(key)
                if digest:
                    check_constant("P1", test_key, digest)
                    confirmations["tests"].setdefault(test_key, event["end"])
                else:
                    end = confirmations["tests"].get(test_key, float("inf"))
                    check_condition("P1", event["start"] < end, [test_key, event])
        elif kind == "invitation":
            confirmations["identities"][path.split("/")[-1]] = event["end"]
        elif kind == "identities":
            check_presence("R1", "identities", result, event)
        elif kind == "fit":
            for item in result["fits"]:
                confirmations[study].setdefault(item["fit_id"], event["end"])
        elif kind == "fits":
            check_presence("F7", study, result, event)
        elif kind == "final_fits":
            check_condition("F8", all(item == ["finished", ""] for item in result.values()), event)
        elif kind == "ledger":
            check_presence("P4", path, range(len(result)), event)
            for index, entry in enumerate(result):
                check_constant("P4", (path, index), entry)
                confirmations[path].setdefault(index, event["end"])
            ledgers[path] = max(ledgers.get(path, []), result, key=len)
        elif kind == "command":
            is_incomplete = EARLIER and event["arguments"][0] == "verify" and event["code"] == 7
            check_condition("E1", event["code"] == 0 or is_incomplete, event)
        elif kind == "reference":
            check_condition("B13", result[0] == result[1], event)
        elif kind == "audit":
            applied = {item["path"].split("/")[-1] for item in result if item["outcome"] == "applied"}
            check_presence("A7", "identities", applied, {"start": event["end"]})
    for path, entries in ledgers.items():
        charges = [charge for _, items in entries for charge in items]
        keys = collections.Counter((cohort_id, query_id) for cohort_id, query_id, *_ in charges)
        check_condition("P4", max(keys.values()) == 1 and entries[-1][0] <= 1, path)
        # No export changes, so each scope pays for one first round.
        check_condition("S7", sum(charge[3] == "marginals" for charge in charges) == len(SCOPES), path)
        log_event(path, dict(collections.Counter(charge[3] for charge in charges)), "rho", entries[-1][0])
    log_event("comparisons:", dict(counts))
    return violations


def check_scenario():
    cluster_harness.EXECUTABLE = EARLIER or EXECUTABLE
    with StudyCluster(3, 5, 400_000, 10, use_proxies=not EARLIER, data_seed=SEED) as cluster:
        cluster.deploy_nodes()
        cluster.create_study("renal")
        for study in STUDIES:
            cluster.run_command("population", "define", "first_sex", "--where", "sex = 1", "--study", study)
            cluster.approve_population("first_sex", "--study", study)
        campaign = Campaign(cluster)
        require_condition(len(campaign.outcomes) >= 3, "the study has 3 continuous outcomes")
        try:
            campaign.run_campaign()
        finally:
            with open(HISTORY_PATH, "w") as output:
                output.writelines(json.dumps(item) + "\n" for item in campaign.events)
        violations = list_violations(campaign.events, cluster.sites)
        for violation in list(dict.fromkeys(violations))[:40]:
            log_event(*violation)
        return bool(violations), f"{len(violations)} violations in {len(campaign.events)} events"


if __name__ == "__main__":
    run_scenario(check_scenario)
