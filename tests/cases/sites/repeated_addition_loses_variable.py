"""S16: an addition that is repeated for a later waiting export keeps lacking a redefined variable.

The operator redefines `female`. North freezes a waiting export and adds patients, who lack `female` in the
export in service. It freezes the waiting export again with --replace, and repeats the addition.
Control: the addition is made only once, after the second waiting export.
"""

import json

from site_harness import DICTIONARY, IS_CONTROL, Cluster, run_scenario


def check_addition():
    with Cluster(["north"]) as cluster:
        cluster.deploy_nodes()
        cluster.publish_graph()
        (cluster.root / "next.csv").write_text(
            DICTIONARY.replace("female,binary,,", "female,categorical,1|0,")
        )
        cluster.run_command("cluster set-dictionary next.csv")
        cluster.run_command("site snapshot north north.csv")
        cluster.run_command("site approve north --yes")
        command = f"site snapshot north {cluster.write_export('added', 10_000)} --add"
        if not IS_CONTROL:
            cluster.run_command(command)
        cluster.run_command(f"site snapshot north {cluster.write_export('corrected', 20_000)} --replace")
        cluster.run_command(command, is_logged=True)
        cluster.run_command("site replace north --yes", is_logged=True)
        cluster.publish_graph()
        summaries = json.loads(cluster.run_command("describe --json").stdout)["summaries"]
        counts = {item["variable"]: round(item["count"]["value"]) for item in summaries}
        return counts["female"] < 28_000, f"the graph's counts are {counts}; expected about 30000 each"


run_scenario(check_addition)
