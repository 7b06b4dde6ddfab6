"""Commands of a site with a third of the records, while a dictionary that renames a variable is proposed.

Default: an addition is exported again under the proposal, and retracted. The next graph must lack it.
In the control, the steward does not add it again, and retracts the first file.
`--variant shared`: an addition that both exports hold is retracted. The next graph must have the full export.
`--variant unanswered`: the site joins just before the proposal, and moves before any search has asked it.
`--variant rejoin`: the site has retracted its export and withdrawn, and rejoins with a new export.
`--variant readded`: all sites move, and the dropped name returns with another type. They approve that.
The controls of these four omit the retraction, the site's move, its return, and the use of that name.
"""

import nightly_harness
from nightly_harness import (
    ARGUMENTS,
    IS_CONTROL,
    Cluster,
    create_generator,
    define_variable,
    generate_background,
    require_condition,
    run_scenario,
    wait_until,
)
from reserved_ports import use_reserved_ports

SITE, ADDED_COUNT = "site_5", 8000
ROW_COUNTS = {f"site_{number}": 20_000 for number in range(1, 5)} | {SITE: 40_000}
DOSE, NEW_DOSE = define_variable("dose"), define_variable("daily_dose")


def generate_records(cluster, *labels, row_count=None):
    generator, row_count = create_generator(*labels), row_count or ROW_COUNTS[labels[0]]
    dose = {cluster.variables[0]["name"]: generator.normal(size=row_count)}
    return dose | generate_background(generator, row_count)


def propose_dictionary(cluster, variables):
    result = cluster.set_dictionary(variables)
    require_condition(result.returncode == 0, f"set-dictionary exits with 0: {result.output}")


def move_site(cluster, name, *options):
    cluster.freeze_export(name, generate_records(cluster, name, 2028), *options)
    cluster.run_command("site", "approve", name, "--yes", "--variables", "all")


def add_patients(cluster):
    """Write the same patients to the same path, under the newest dictionary."""
    records = generate_records(cluster, "added", row_count=ADDED_COUNT) | {"mrn": range(ADDED_COUNT)}
    written_path, path = cluster._write_file(SITE, records), cluster.root / "added.parquet"
    written_path.with_suffix(".mapping.toml").replace(path.with_suffix(".mapping.toml"))
    cluster.run_command("site", "snapshot", SITE, written_path.replace(path), "--add")
    cluster.assess_search([])


def run_search(cluster, **settings):
    path = f"/v1/searches/{cluster.submit_search(**settings)}"
    wait_until(lambda: cluster.call_api("GET", path)["state"] not in ("queued", "running"), 120)
    status = cluster.call_api("GET", path)
    return status, f"{status['state']} with {status['sites']} {status['pause_reason']}"


def check_retraction(cluster):
    is_shared = ARGUMENTS.variant == "shared"
    if not is_shared:
        add_patients(cluster)
        cluster.set_date("2028-01-20")
    propose_dictionary(cluster, [NEW_DOSE])
    move_site(cluster, SITE, *["--replace"] * (not is_shared))
    if is_shared or not IS_CONTROL:
        add_patients(cluster)
    cluster.set_date("2028-01-20")
    if is_retracted := not (is_shared and IS_CONTROL):
        cluster.run_command("site", "retract", SITE, cluster.root / "added.parquet", "--yes")
    status, finding = run_search(cluster)
    if SITE not in status["sites"]:
        return is_shared, finding
    cohorts = cluster.call_api("GET", f"/v1/graphs/{status['search_id']}/roster")["sites"][-1]["cohorts"]
    counts = [cohort["noisy_record_count"] for cohort in cohorts]
    return len(counts) != 2 - is_retracted, f"{finding}; the cohorts of {SITE} have {counts} records"


def check_new_site(cluster):
    if ARGUMENTS.variant == "rejoin":
        cluster.run_command("site", "retract", SITE, "--yes")
        cluster.run_command("site", "withdraw", SITE)
        cluster.assess_search([])
    else:
        cluster.join_site(SITE, generate_records(cluster, SITE))
    cluster.set_date("2028-01-20")
    propose_dictionary(cluster, [NEW_DOSE])
    if not IS_CONTROL:
        move_site(cluster, SITE)
    status, finding = run_search(cluster)
    return status["state"] != "published", finding


def check_readded_variable(cluster):
    cluster.set_date("2028-01-20")
    propose_dictionary(cluster, [NEW_DOSE])
    cluster.run_for_sites(lambda name: move_site(cluster, name), ROW_COUNTS)
    cluster.assess_search([])
    propose_dictionary(cluster, [NEW_DOSE, define_variable("treated" if IS_CONTROL else "dose", "binary")])
    cluster.run_for_sites(lambda name: cluster.run_command("site", "approve", name, "--yes"), ROW_COUNTS)
    states = [site["state"] for site in cluster.call_api("GET", "/v1/sites")]
    return "not_approved" in states, f"the sites are {states}"


def check_scenario():
    with Cluster([DOSE], "2027-01-20") as cluster:
        names = [name for name in ROW_COUNTS if name != SITE or ARGUMENTS.variant != "unanswered"]
        cluster.deploy_nodes({name: generate_records(cluster, name) for name in names})
        cluster.assess_search([])
        checks = {"unanswered": check_new_site, "rejoin": check_new_site, "readded": check_readded_variable}
        return checks.get(ARGUMENTS.variant, check_retraction)(cluster)


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
