"""The first search in a population publishes while a site with 70% of the offered records is down.

`--variant restriction`: its steward also withholds the evidence meanwhile, which empties its offer.
In the control, the same search is of all records.
"""

import nightly_harness
from nightly_harness import (
    ARGUMENTS,
    IS_CONTROL,
    Cluster,
    create_generator,
    define_variable,
    generate_background,
    run_scenario,
    wait_until,
)
from reserved_ports import use_reserved_ports

ROW_COUNTS = {"site_1": 200_000} | {f"site_{number}": 20_000 for number in range(2, 6)}


def generate_records(name):
    generator, row_count = create_generator(name), ROW_COUNTS[name]
    return {"female": generator.integers(0, 2, row_count)} | generate_background(generator, row_count)


def check_scenario():
    with Cluster([define_variable("female", "binary")], "2027-01-20") as cluster:
        cluster.deploy_nodes({name: generate_records(name) for name in ROW_COUNTS})
        cluster.run_command("population", "define", "women", "--where", "female = 1")
        options = "--yes", "--population", "women"
        cluster.run_for_sites(lambda name: cluster.run_command("site", "approve", name, *options), ROW_COUNTS)
        if ARGUMENTS.variant == "restriction":
            cluster.assess_search([])
        cluster.stop_process("site_1")
        if ARGUMENTS.variant == "restriction":
            cluster.run_command("site", "approve", "site_1", "--yes", "--no-evidence")
        path = f"/v1/searches/{cluster.submit_search(**({} if IS_CONTROL else {'population': 'women'}))}"
        wait_until(lambda: cluster.call_api("GET", path)["state"] not in ("queued", "running"), 120)
        status = cluster.call_api("GET", path)
        return status[
            "state"
        ] != "paused", f"{status['state']} with {status['sites']} {status['pause_reason']}"


use_reserved_ports(nightly_harness)
run_scenario(check_scenario)
