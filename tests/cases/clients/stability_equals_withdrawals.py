"""`graph stability` names exactly the sites whose real withdrawal leaves an edge not `adjacent`.

Each of 5 sites withdraws in turn, and rejoins after a search without it. SCENARIO and SEED select the study.
"""

import json
import os
import shutil

from harness import Cluster, log_event, run_scenario, wait_until


def list_adjacent_pairs(cluster, search_id, expected_sites):
    cluster.call_api("PUT", f"/v1/searches/{search_id}", {})
    assert wait_until(lambda: cluster.get_json(f"/v1/searches/{search_id}")["state"] == "published", 600)
    graph = cluster.get_json(f"/v1/graphs/{search_id}")["graph"]
    assert set(graph["sites"]) == expected_sites, graph["sites"]
    # A required edge, such as one from the input of a derived variable, is not assessed.
    edges = [edge for edge in graph["edges"] if "required" not in edge.get("flags", ())]
    return {(edge["source"], edge["target"]) for edge in edges if edge["status"] == "adjacent"}


def check_stability():
    with Cluster(site_count=5, row_count=10) as cluster:
        options = "--scenario", os.environ.get("SCENARIO", "registry"), "--seed", os.environ.get("SEED", "1")
        cluster.run_command("simulate", "study", *options, "--sites", 5, "--rows", 600_000, "--variables", 40)
        shutil.copy(cluster.root / "study/variables.csv", cluster.root)
        paths = sorted((cluster.root / "study/sites").glob("*.parquet"))
        for name, path in zip(cluster.sites, paths, strict=True):
            shutil.copy(path, cluster.root / f"{name}.parquet")
        cluster.deploy_nodes()
        pairs = list_adjacent_pairs(cluster, "all", set(cluster.sites))
        result = cluster.run_command("graph", "stability", "all", "--json", timeout=600)
        entries = {(item["test"]["x"], item["test"]["y"]): item for item in json.loads(result.stdout)}
        assert entries.keys() == pairs, entries.keys() ^ pairs
        assert all(item["is_complete"] for item in entries.values())
        claimed = {(pair, name) for pair, item in entries.items() for name in item["critical_sites"]}
        actual = set()
        for name in cluster.sites:
            cluster.run_command("site", "withdraw", name)
            remaining = list_adjacent_pairs(cluster, f"without-{name}", set(cluster.sites) - {name})
            actual |= {(pair, name) for pair in pairs - remaining}
            cluster.run_command("site", "approve", name, "--yes")
            cluster.wait_for_sites()
        log_event("missed:", sorted(actual - claimed), "named wrongly:", sorted(claimed - actual))
        return claimed != actual, (
            f"{len(claimed ^ actual)} of {len(pairs) * len(cluster.sites)} verdicts differ; "
            f"the withdrawals lost an edge {len(actual)} times"
        )


run_scenario(check_stability)
