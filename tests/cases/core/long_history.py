"""Random nights of steward commands, dictionary changes and crashes, checked against the true graph.

Each night's graph must have no wrong claim, and count the expected records. Its bundle must verify, its reads
must succeed, and no earlier graph may change. `--variant` is the duration in seconds.
"""

import json
import random
import time
from datetime import date, timedelta

import nightly_harness
import numpy as np
from nightly_harness import (
    ARGUMENTS,
    Cluster,
    assess_graph,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    log_event,
    run_scenario,
    wait_until,
)
from reserved_ports import use_reserved_ports

SITES = [f"site_{number}" for number in range(1, 6)]
CAUSES = {"age": "continuous", "female": "binary", "admitted": "date"}
MARKERS = ("ferritin", "albumin", "urate")
FIXED_VARIABLES = [
    define_variable(name, variable_type, tier=0, cut_points="55" if name == "age" else "")
    for name, variable_type in CAUSES.items()
]
FIXED_VARIABLES += [define_variable(name, tier=1) for name in MARKERS]
FIXED_VARIABLES += [define_variable("stroke", "binary", tier=2)]
TRUE_EDGES = [*list_edges(CAUSES, MARKERS), ("dose", "urate"), ("stage", "albumin"), ("intake", "ferritin")]
TRUE_EDGES += list_edges(["age", "urate"], ["stroke"])
BUDGET_OPTIONS = ("--lifetime-rho", 4, "--refresh-interval", 1)


def build_variables(has_dose, has_intake, level_count):
    optional = [define_variable("dose")] * has_dose + [define_variable("intake")] * has_intake
    return [*FIXED_VARIABLES, *optional, define_variable("stage", "categorical", "abcd"[:level_count])]


class History(Cluster):
    def __init__(self):
        self.options = {"has_dose": True, "has_intake": False, "level_count": 3}
        super().__init__(build_variables(**self.options), "2027-01-20")
        self.random, self.problems, self.graphs = random.Random(ARGUMENTS.seed), [], {}
        self.withdrawn_names, self.withheld_names, self.outdated_names = set(), set(), set()
        self.addition_paths, self.export_count = {}, 0

    def generate_records(self, row_count):
        self.export_count += 1
        generator = create_generator(self.export_count)
        days = generator.integers(18600, 20800, row_count)
        age, dose, intake = generator.normal(size=(3, row_count))
        female, stage = generator.integers(0, 2, row_count), generator.integers(0, 3, row_count)
        mean = 0.5 * np.cos(2 * np.pi * days / 365.25) + 0.4 * age + 0.3 * female + 0.45 * age * female
        terms = {"ferritin": 0.4 * intake, "albumin": 0.4 * stage, "urate": 0.4 * dose}
        records = {name: mean + term + generator.normal(size=row_count) for name, term in terms.items()}
        records["stroke"] = generator.logistic(size=row_count) < -1.5 + 0.5 * age + 0.4 * records["urate"]
        records |= {"age": 55 + 10 * age, "female": female, "admitted": days, "stage": stage}
        return records | {"dose": dose, "intake": intake} | generate_background(generator, row_count)

    def report_problem(self, text):
        self.problems.append(text[:200])
        log_event("PROBLEM:", text)

    def log_command(self, *arguments, expected=(0,), is_quiet=False):
        result = self.run_command(*arguments, check=False)
        text = f"{' '.join(map(str, arguments))}: exit {result.returncode}: "
        if result.returncode not in expected or "Traceback" in result.output:
            self.report_problem(text + result.output[-1500:])
        elif not is_quiet:
            log_event(text, " ".join(result.output.split())[-260:])
        return result

    def refresh_export(self, name):
        path = self._write_file(name, self.generate_records(self.random.randrange(50_000, 70_000)))
        self.log_command("site", "snapshot", name, path, "--replace", "--allow-absent-variables")
        self.export_paths[name] = path
        self.addition_paths.pop(name, None)
        if name in self.outdated_names:
            self.outdated_names.discard(name)
            self.approve_study(name, "--variables", "all")

    def approve_study(self, name, *options):
        self.withdrawn_names.discard(name)
        self.log_command("site", "approve", name, "--yes", *options)

    def add_records(self, name):
        path = self._write_file(name, self.generate_records(self.random.choice([300, 5000, 20_000])))
        self.log_command("site", "snapshot", name, path, "--add")
        self.addition_paths[name] = path

    def retract_addition(self, name):
        if path := self.addition_paths.pop(name, None):
            self.log_command("site", "retract", name, path, "--yes")

    def correct_export(self, name):
        self.log_command("site", "retract", name, self.export_paths[name], "--yes")
        self.refresh_export(name)
        self.log_command("site", "replace", name, "--yes", expected=(0, 2))

    def toggle_withdrawal(self, name):
        if self.withdrawn_names:
            return self.approve_study(min(self.withdrawn_names))
        self.withdrawn_names.add(name)
        return self.log_command("site", "withdraw", name)

    def toggle_evidence(self, name):
        name = min(self.withheld_names, default=name)
        self.approve_study(name, "--evidence" if self.withheld_names else "--no-evidence")
        self.withheld_names ^= {name}

    def change_dictionary(self, _):
        key = self.random.choice(sorted(self.options))
        self.options[key] = 7 - self.options[key] if key == "level_count" else not self.options[key]
        log_event("dictionary", self.options, self.set_dictionary(build_variables(**self.options)).output)
        self.outdated_names = set(SITES)

    def refresh_sites(self, _):
        for name in self.random.sample(sorted(self.outdated_names) or SITES, 1) + self.random.sample(
            SITES, 2
        ):
            self.refresh_export(name)

    def search_night(self, settings):
        search_id = self.submit_search(**settings)
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, 2.5))
            self.stop_process(name := self.random.choice(sorted(self.processes)))
            log_event("killed", name)
            time.sleep(self.random.choice([0, 6]))
            self.start_process(name)
        path = f"/v1/searches/{search_id}"
        wait_until(lambda: self.call_api("GET", path)["state"] not in ("queued", "running"), 90)
        if (status := self.call_api("GET", path))["state"] != "published":
            is_expected = status["state"] == "paused"
            (log_event if is_expected else self.report_problem)(f"UNPUBLISHED {json.dumps(status)[-1800:]}")
            self.call_api("POST", f"{path}/cancel")
            return
        graph = self.wait_for_graph(search_id)
        cohorts = {
            site["name"]: [
                [item["noisy_record_count"] // 1000, *(key[:3] for key in item.get("query_ids", ()))]
                for item in site["cohorts"]
            ]
            for site in self.roster["sites"]
        }
        label = f"{search_id} {settings} plan {self.get_plan_id()} {cohorts}"
        log_event("excluded", graph["excluded_sites"])
        if (assessment := assess_graph(label, graph, TRUE_EDGES)).wrong_claim_count:
            self.report_problem(f"{search_id}: {assessment.format_counts()}")
        if self.withdrawn_names & set(graph["sites"]):
            self.report_problem(f"{search_id} has a withdrawn site")
        self.check_reads(search_id, graph)

    def check_reads(self, search_id, graph):
        if not self.withheld_names:
            self.graphs[search_id] = graph
            for key, earlier in self.graphs.items():
                if self.call_api("GET", f"/v1/graphs/{key}")["graph"] != earlier:
                    self.report_problem(f"graph {key} has changed")
        self.log_command("graph", "download", search_id, "--output", search_id, is_quiet=True)
        # `effect` exits with 2 if a site withholds the regressions.
        expected = (0, 2, 7) if self.withheld_names else (0,)
        commands = [
            ("verify", search_id),
            ("dossier", "stroke", "urate", "-g", search_id, "--output", f"{search_id}.html"),
            ("effect", "stage", "albumin", "--given", "age", "-g", search_id),
            ("graph", "stability", search_id),
        ]
        for command in (commands[0], self.random.choice(commands[1:])):
            self.log_command(*command, expected=expected, is_quiet=True)

    def run_nights(self, deadline):
        self.deploy_nodes(
            {name: self.generate_records(60_000) for name in SITES}, dict.fromkeys(SITES, BUDGET_OPTIONS)
        )
        self.log_command("population", "define", "older", "--where", "age >= 55")
        self.run_for_sites(lambda name: self.approve_study(name, "--population", "older"), SITES)
        actions = [self.refresh_export, self.add_records, self.add_records, self.retract_addition]
        actions += [self.correct_export, self.toggle_withdrawal, self.toggle_evidence]
        actions += [self.change_dictionary, self.refresh_sites, self.refresh_sites]
        while time.monotonic() < deadline:
            self.search_night({})
            if self.random.random() < 0.4:
                self.search_night(self.random.choice([{"population": "older"}, {"kind": "stored_only"}]))
            today = date.fromisoformat(self.today) + timedelta(days=self.random.choice([3, 20, 45, 80]))
            self.set_date(str(today))
            log_event("date", today)
            for action in self.random.sample(actions, 3):
                action(self.random.choice(SITES))
        for path in self.root.glob("*.log"):
            if "Traceback" in (text := path.read_text()):
                self.report_problem(f"{path.name}: {text[text.index('Traceback') :][:3000]}")


def check_scenario():
    with History() as history:
        history.run_nights(time.monotonic() + float(ARGUMENTS.variant or 600))
    return bool(history.problems), history.problems


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
