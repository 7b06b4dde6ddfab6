"""If a plan source has left with --no-evidence, `graph stability` on the bundle silently omits edges.

In the control, the site leaves with its evidence.
"""

import json

from cluster_setup import publish_without_plan_source
from harness import IS_CONTROL, Cluster, run_scenario


def check_stability():
    with Cluster(site_count=4) as cluster:
        graph = publish_without_plan_source(cluster, is_withheld=not IS_CONTROL)
        edge_count = sum(edge["status"] == "adjacent" for edge in graph["edges"])
        if not edge_count:
            raise RuntimeError("the graph has no adjacent pair")
        arguments = "graph", "stability", "./results"
        result = cluster.run_command(*arguments, identity=None, check=False)
        if result.returncode == 2 and not IS_CONTROL:
            return False, f"the command is refused: {result.stderr.strip()}"
        entry_count = len(json.loads(cluster.run_command(*arguments, "--json", identity=None).stdout))
        return (
            entry_count < edge_count and "not assessed" not in result.stderr,
            f"{edge_count} adjacent pairs; output: {result.stdout.splitlines()[0]!r}; "
            f"stderr: {result.stderr!r}",
        )


run_scenario(check_stability)
