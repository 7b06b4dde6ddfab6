"""Runs one history (--variant) on a cluster, and checks each graph against the true edges, `verify` and
`reference`.

Variants: upgrade (needs --earlier), three_plans, two_sites, withheld, faults, site_fault, dropped_variable.
"""

import json
import shutil
import time

import numpy as np
from nightly_harness import (
    ARGUMENTS,
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    assess_graph,
    convert_day,
    create_generator,
    define_variable,
    generate_background,
    list_edges,
    log_event,
    run_scenario,
    wait_until,
    write_dictionary,
)

CAUSES = {"age": "continuous", "female": "binary", "admitted": "date"}
EFFECTS, MARKERS = ("vitamin_d", "systolic_pressure", "potassium"), ("ferritin", "albumin", "urate")
VARIABLES = [define_variable(name, variable_type, tier=0) for name, variable_type in CAUSES.items()]
VARIABLES += [define_variable(name, tier=1) for name in (*EFFECTS, *MARKERS, "dose")]
VARIABLES += [define_variable("stroke", "binary", tier=2)]
TRUE_EDGES = list_edges(["admitted"], EFFECTS) + list_edges(CAUSES, MARKERS)
TRUE_EDGES += [("dose", "urate"), *list_edges(["age", "systolic_pressure"], ["stroke"])]
PROBLEMS = []


def generate_export(name, year, row_count=150_000, omitted=()):
    generator = create_generator(name, year)
    days = generator.integers(convert_day(f"{year - 6}-01-01"), convert_day(f"{year}-01-01"), row_count)
    age, dose = generator.normal(size=(2, row_count))
    female, season = generator.integers(0, 2, row_count), 0.5 * np.cos(2 * np.pi * days / 365.25)
    means = dict.fromkeys(EFFECTS, season) | dict.fromkeys(
        MARKERS, season + 0.4 * age + 0.3 * female + 0.45 * age * female
    )
    means["urate"] = means["urate"] + 0.4 * dose
    columns = {effect: mean + generator.normal(size=row_count) for effect, mean in means.items()}
    stroke = generator.logistic(size=row_count) < -1.5 + 0.5 * age + 0.4 * columns["systolic_pressure"]
    columns |= {"age": 55 + 10 * age, "female": female, "admitted": days, "dose": dose, "stroke": stroke}
    columns |= generate_background(generator, row_count)
    return {key: values for key, values in columns.items() if key not in omitted}


def report_problem(text):
    PROBLEMS.append(text)
    log_event("PROBLEM:", text)


def list_sites(count):
    return [f"site_{number}" for number in range(1, count + 1)]


class CheckedCluster(Cluster):
    def refresh_sites(self, names, year, **options):
        self.run_for_sites(
            lambda name: self.freeze_export(name, generate_export(name, year, **options)), names
        )

    def check_night(self, search_id=None, **settings):
        graph = self.wait_for_graph(search_id or self.submit_search(**settings))
        answered = {
            site["name"]: [[key[:4] for key in cohort.get("query_ids", [])] for cohort in site["cohorts"]]
            for site in self.roster["sites"]
        }
        label = f"{self.today} {settings} plan {self.get_plan_id()} "
        label += f"+{len(self.roster.get('earlier_plans', []))} {answered}"
        self.assessment = assess_graph(label, graph, TRUE_EDGES)
        for edge in [edge for edge in graph["edges"] if edge["status"] != "adjacent"][:4]:
            print("           reason:", edge["source"], edge["target"], edge.get("status_reason"), flush=True)
        if self.assessment.wrong_claim_count:
            report_problem(f"{self.search_id}: {self.assessment.format_counts()}")
        for edge in graph["edges"]:
            if (
                edge["status"] == "adjacent"
                and (edge.get("weakest_test") or {}).get("verdict") == "independent"
            ):
                report_problem(f"{self.search_id}: adjacent edge with an independent test: {edge}")

    def check_command(self, *arguments, expected=0):
        result = self.run_command(*arguments, check=False)
        if result.returncode != expected:
            report_problem(f"{arguments} exits with {result.returncode}: {result.output[-1800:]}")
        return result

    def check_bundle(self, expected=0, search_id=None):
        search_id = search_id or self.search_id
        self.check_command("graph", "download", search_id, "--output", search_id)
        result = self.check_command("verify", search_id, expected=expected)
        log_event("verify", search_id, result.returncode, result.output[-1500:] if result.returncode else "")

    def check_reference(self):
        study = self.root / f"study-{self.search_id}"
        (study / "sites").mkdir(parents=True)
        shutil.copy(self.root / "variables.csv", study)
        for name, current in self.export_paths.items():
            shutil.copy(current, study / "sites" / f"{name}.parquet")
            shutil.copy(current.with_suffix(".mapping.toml"), study / "sites" / f"{name}.mapping.toml")
            for path in set(self.root.glob(f"{name}-*.parquet")) - {current}:
                (study / "earlier" / name).mkdir(parents=True, exist_ok=True)
                shutil.copy(path, study / "earlier" / name)
        options = ["--additions", study / "earlier"] if (study / "earlier").exists() else []
        result = self.check_command(
            "reference",
            study,
            "--output",
            study / "output",
            "--seed",
            ARGUMENTS.seed,
            "--no-report",
            "--roster-from",
            f"{self.search_id}/graph.json",
            *options,
        )
        if not result.returncode:
            graphs = [
                json.loads(path.read_text())
                for path in (study / "output/graph.json", self.root / self.search_id / "graph.json")
            ]
            keys = [key for key in graphs[0] | graphs[1] if graphs[0].get(key) != graphs[1].get(key)]
            (report_problem if keys else log_event)(f"the reference of {self.search_id} differs in {keys}")

    def check_reads(self):
        self.check_command("explain", "urate", "age")
        self.check_command("dossier", "stroke", "age", "--output", f"{self.search_id}.html")
        self.check_command("effect", "systolic_pressure", "stroke")
        self.check_command("graph", "stability")

    def read_ledgers(self):
        return {
            name: json.loads(self.run_command("site", "ledger", name, "--json").stdout)
            for name in self.export_paths
        }

    def __exit__(self, *arguments):
        for path in self.root.glob("*.log"):
            if "Traceback" in (text := path.read_text()):
                report_problem(f"{path.name}: {text[text.index('Traceback') :][:3500]}")
        super().__exit__(*arguments)


def deploy_sites(cluster, count, **options):
    cluster.deploy_nodes({name: generate_export(name, 2027, **options) for name in list_sites(count)})
    return list_sites(count)


def run_upgrade(cluster):
    cluster.executable = ARGUMENTS.earlier
    sites = deploy_sites(cluster, 4)
    cluster.check_night()
    cluster.set_date("2028-01-20")
    cluster.refresh_sites(sites[:2], 2028)
    cluster.check_night()
    cluster.check_bundle()
    old_id, ledgers = cluster.search_id, cluster.read_ledgers()
    cluster.executable = EXECUTABLE
    for name in list(cluster.processes):
        if name != sites[-1]:
            cluster.stop_process(name)
            cluster.start_process(name)
    cluster.wait_for_sites(sites)
    cluster.check_night()
    for name, ledger in cluster.read_ledgers().items():
        if keys := [key for key in ledger if key in ledgers[name] and ledger[key] != ledgers[name][key]]:
            report_problem(f"the ledger of {name} changed in {keys}")
    log_event("old bundle", cluster.check_command("verify", old_id, expected=7).output[-1200:])
    shutil.rmtree(cluster.root / old_id)
    cluster.check_bundle(7, old_id)
    cluster.check_bundle(7)
    cluster.check_reference()
    cluster.stop_process(sites[-1])
    cluster.start_process(sites[-1])
    cluster.wait_for_sites(sites)
    cluster.refresh_sites(sites[2:], 2028)
    cluster.check_night()
    cluster.check_bundle(7)
    cluster.check_reference()


def run_three_plans(cluster):
    sites = deploy_sites(cluster, 5)
    cluster.check_night()
    cluster.set_date("2028-01-20")
    cluster.refresh_sites(sites[:3], 2028)
    cluster.check_night()
    cluster.run_command("site", "retract", sites[0], "--yes")
    cluster.freeze_export(sites[0], generate_export("corrected", 2028))
    log_event(cluster.run_command("site", "replace", sites[0], "--yes", check=False).output[-300:])
    time.sleep(4)
    cluster.check_night()
    cluster.check_bundle()
    cluster.check_reference()
    cluster.check_reads()
    cluster.check_night(
        kind="exploratory", variables=["age", "female", "admitted", *MARKERS, *EFFECTS, "stroke"]
    )
    cluster.check_bundle()


def run_two_sites(cluster):
    sites = deploy_sites(cluster, 2, row_count=300_000)
    cluster.check_night()
    for year in (2028, 2029):
        for day, name in zip((20, 25), sites, strict=True):
            cluster.set_date(f"{year}-01-{day}")
            cluster.refresh_sites([name], year, row_count=300_000)
            if not IS_CONTROL or name == sites[-1]:
                cluster.check_night()
    cluster.check_bundle()
    cluster.check_reference()
    cluster.assess_fresh_run(TRUE_EDGES)


def run_withheld(cluster):
    sites = deploy_sites(cluster, 4)
    cluster.check_night()
    cluster.set_date("2028-01-20")
    cluster.refresh_sites(sites[:2], 2028)
    cluster.run_command("site", "approve", sites[3], "--no-evidence", "--yes")
    cluster.check_night()
    cluster.check_bundle(7)
    cluster.check_reads()
    cluster.run_command("site", "withdraw", sites[3], check=False)
    cluster.check_night()
    cluster.check_bundle(7)
    cluster.refresh_sites(sites[2:3], 2028)
    cluster.check_night()
    cluster.check_bundle(7)


def run_dropped_variable(cluster):
    sites = deploy_sites(cluster, 3)
    cluster.join_site("site_4", generate_export("site_4", 2027, omitted=["dose"]))
    cluster.join_site("site_5", generate_export("site_5", 2027, omitted=["dose"]))
    cluster.check_night()
    cluster.set_date("2028-01-20")
    log_event(cluster.set_dictionary([item for item in VARIABLES if item["name"] != "dose"]).output[-600:])
    cluster.check_night()
    cluster.check_bundle()
    for name in list_sites(5):
        if name in sites:
            cluster.freeze_export(name, generate_export(name, 2028, omitted=["dose"]))
        log_event(cluster.run_command("site", "approve", name, "--yes", check=False).output[-200:])
    time.sleep(4)
    cluster.check_night()
    cluster.check_bundle()
    cluster.check_reads()
    if IS_CONTROL:
        # `reference` reads every export with the study's variables.csv, and so needs the dropped variable
        # in it.
        write_dictionary(cluster.root / "variables.csv", VARIABLES)
    cluster.check_reference()


def interrupt_renewal(cluster, batch_count, victims):
    """Kill `victims` once site_3, the only site that answers the new plan, has released `batch_count`
    batches."""
    sites = deploy_sites(cluster, 6)
    cluster.check_night()
    cluster.set_date("2028-01-20")
    cluster.refresh_sites(sites[:2], 2028)
    cluster.check_night()
    cluster.refresh_sites(["site_3"], 2028)

    def count_batches():
        return (cluster.root / "site_3.log").read_text().count("answers_released")

    initial_count, search_id = count_batches(), cluster.submit_search()
    wait_until(lambda: count_batches() >= initial_count + batch_count, 60, 0.002)
    for name in victims:
        cluster.processes[name].kill()
    log_event(f"killed {victims} after {count_batches() - initial_count} batches")
    for name in victims:
        cluster.stop_process(name)
        if name != "site_3":
            cluster.start_process(name)
    cluster.check_night(search_id)
    cluster.check_bundle()
    cluster.refresh_sites(sites[3:5], 2028)
    cluster.check_night()
    cluster.start_process("site_3")
    cluster.wait_for_sites(sites)
    cluster.check_night()
    cluster.check_bundle()
    cluster.check_reference()


def run_faults(cluster):
    interrupt_renewal(
        cluster, 3, ["site_3", *(f"replica-{number + 1}" for number in range(ARGUMENTS.replicas))]
    )


def run_site_fault(cluster):
    interrupt_renewal(cluster, 2, ["site_3"])


def check_scenario():
    with CheckedCluster(VARIABLES, "2027-01-20") as cluster:
        globals()[f"run_{ARGUMENTS.variant}"](cluster)
    return bool(PROBLEMS), [text[:150] for text in PROBLEMS]


if __name__ == "__main__":
    run_scenario(check_scenario)
