"""A site that has moved to a proposed dictionary leaves the graphs of the dictionary in service.

Two of five stewards refresh under the proposal. Their previous exports must serve until it has a quorum.
Default: the proposal renames a variable, and they approve with `--variables all`. In the control, it only
adds the new name.
`--variant approval`: it drops one variable and redefines another, and they later repeat a plain `approve`.
`--variant retraction`: it redefines a variable, and they retract an addition of 300 patients.
The controls of these two omit that last command.
`--variant population`: it adds a variable, and the search is in a population. The control is of all records.
`--variant joiner`: it adds a variable, and a site with a third of the records joins instead. In the control,
that site joins before the proposal.
"""

import nightly_harness
from nightly_harness import (
    ARGUMENTS,
    IS_CONTROL,
    Cluster,
    create_generator,
    define_variable,
    generate_background,
    log_event,
    require_condition,
    run_scenario,
    wait_until,
)
from reserved_ports import use_reserved_ports

SITES = [f"site_{number}" for number in range(1, 6)]
DOSE, NEW_DOSE = define_variable("dose"), define_variable("daily_dose")
STAGE, NEW_STAGE = (define_variable("stage", "categorical", levels) for levels in ("abc", "abcd"))
PROPOSALS = {
    "": [STAGE, NEW_DOSE, *[DOSE] * IS_CONTROL],
    "approval": [NEW_STAGE],
    "retraction": [NEW_STAGE, DOSE],
    "population": [STAGE, NEW_DOSE, DOSE],
    "joiner": [STAGE, NEW_DOSE, DOSE],
}


def generate_records(variables, *labels, row_count=20_000):
    generator = create_generator(*labels)
    columns = {
        item["name"]: generator.integers(0, 3, row_count)
        if item["levels"]
        else generator.normal(size=row_count)
        for item in variables
    }
    return columns | generate_background(generator, row_count)


def move_site(cluster, name):
    cluster.freeze_export(name, generate_records(cluster.variables, name, 2028))
    has_new_variable = NEW_DOSE in cluster.variables
    cluster.run_command("site", "approve", name, "--yes", *["--variables", "all"] * has_new_variable)
    if ARGUMENTS.variant == "retraction":
        path = cluster._write_file(name, generate_records(cluster.variables, name, "added", row_count=300))
        cluster.run_command("site", "snapshot", name, path, "--add")
    if not (has_new_variable or IS_CONTROL):
        arguments = ("retract", name, path) if ARGUMENTS.variant == "retraction" else ("approve", name)
        log_event(cluster.run_command("site", *arguments, "--yes").output[-300:])


def join_site(cluster):
    cluster.join_site("site_6", generate_records([STAGE, DOSE], "site_6", row_count=50_000))


def check_scenario():
    with Cluster([STAGE, DOSE], "2027-01-20") as cluster:
        cluster.deploy_nodes({name: generate_records(cluster.variables, name) for name in SITES})
        cluster.assess_search([])
        settings = {"population": "early"} if ARGUMENTS.variant == "population" and not IS_CONTROL else {}
        if settings:
            cluster.run_command("population", "define", "early", "--where", "stage = a")
            options = "--yes", "--population", "early"
            cluster.run_for_sites(lambda name: cluster.run_command("site", "approve", name, *options), SITES)
            cluster.assess_search([], **settings)
        cluster.set_date("2028-01-20")
        if ARGUMENTS.variant == "joiner" and IS_CONTROL:
            join_site(cluster)
        result = cluster.set_dictionary(PROPOSALS[ARGUMENTS.variant])
        require_condition(result.returncode == 0, f"set-dictionary exits with 0: {result.output}")
        if ARGUMENTS.variant != "joiner":
            cluster.run_for_sites(lambda name: move_site(cluster, name), SITES[:2])
        elif not IS_CONTROL:
            join_site(cluster)
        cluster.set_date(cluster.today)
        path = f"/v1/searches/{cluster.submit_search(**settings)}"
        wait_until(lambda: cluster.call_api("GET", path)["state"] not in ("queued", "running"), 120)
        status = cluster.call_api("GET", path)
        log_event(cluster.run_command("site", "status", SITES[0], check=False).output[-700:])
        return status["sites"][
            :5
        ] != SITES, f"{status['state']} with {status['sites']} {status['pause_reason']}"


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
