"""If a plan source has left with --no-evidence, `test` on the bundle contradicts the graph and the cluster.

In the control, the site leaves with its evidence.
"""

import json

from cluster_setup import CURVED_DICTIONARY, generate_interaction_records, publish_without_plan_source
from harness import IS_CONTROL, Cluster, run_scenario


def check_offline_test():
    with Cluster(
        site_count=4, dictionary=CURVED_DICTIONARY, generate=generate_interaction_records
    ) as cluster:
        graph = publish_without_plan_source(cluster, is_withheld=not IS_CONTROL)
        separations = [item for item in graph["separated"] if (item["x"], item["y"]) == ("x", "y")]
        if not separations:
            raise RuntimeError(f"the graph does not separate x and y: {graph['edges']}")
        arguments = "test", "x", "y", "--given", ",".join(separations[0]["given"]), "--json", "--graph"
        expected = json.loads(cluster.run_command(*arguments, "second").stdout)
        result = cluster.run_command(*arguments, "./results", identity=None, check=False)
        if result.returncode == 2 and not IS_CONTROL:
            return False, f"the offline test is refused: {result.stderr.strip()}"
        actual = json.loads(result.stdout)
        cluster_text, offline_text = (
            f"{test['verdict']} (log p {test['log_p']:.1f}, {test['key'].get('method', 'moment')})"
            for test in (expected, actual)
        )
        return (
            actual["verdict"] != expected["verdict"],
            f"x and y are separated; cluster: {cluster_text}; bundle: {offline_text}; "
            f"stderr: {result.stderr!r}",
        )


run_scenario(check_offline_test)
