"""A program can use the client in an `atexit` handler, as with release 0.10.0.

Run with the Python of the release under test. With --control, the program registers its handler after it
has created the client.
"""

import subprocess
import sys

from limits_harness import IS_CONTROL, Cluster, run_scenario

PROGRAM = """
import atexit, sys
import fedcausal

def cancel_search():
    client.cancel_search("nightly")

if sys.argv[2] == "before":
    atexit.register(cancel_search)
client = fedcausal.Client(sys.argv[1])
if sys.argv[2] == "after":
    atexit.register(cancel_search)
"""


def check_exit_handler():
    with Cluster() as cluster:
        cluster.simulate_study(site_count=2, row_count=2_000, variable_count=8)
        cluster.start_replicas()
        cluster.submit_search("nightly", credential="analyst")
        arguments = [cluster.get_credential_path("analyst"), "after" if IS_CONTROL else "before"]
        result = subprocess.run(
            [sys.executable, "-c", PROGRAM, *arguments], capture_output=True, text=True, check=False
        )
        state = cluster.get_json("/v1/searches/nightly")["state"]
        return state != "cancelled", f"the search is {state}. {result.stderr[-300:]}"


run_scenario(check_exit_handler)
