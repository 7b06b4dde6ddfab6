"""Shared code of the cluster scripts."""

import numpy as np
import pandas as pd

CURVED_DICTIONARY = "name,type,tier\n" + "".join(
    f"{name},continuous,{tier}\n" for name, tier in zip("uvxyw", "11223", strict=True)
)


def generate_interaction_records(seed, row_count=60_000):
    """x and y are independent given u and v, whose product causes both. x causes w."""
    generator = np.random.default_rng(seed)
    u, v, x_error, y_error, w_error = generator.normal(size=(5, row_count))
    shared = 0.4 * u + 0.4 * v + 0.4 * u * v
    x, y = shared + x_error, shared + y_error
    return pd.DataFrame({"u": u, "v": v, "x": x, "y": y, "w": 0.5 * x + w_error})


def publish_without_plan_source(cluster, is_withheld):
    """The site `west` contributes to the plan and withdraws. The search `second` is saved in results/."""
    cluster.deploy_nodes()
    cluster.run_command("search", "submit", "--id", "first")
    if is_withheld:
        cluster.run_command("site", "approve", "west", "--no-evidence", "--yes")
    cluster.run_command("site", "withdraw", "west")
    cluster.run_command("search", "submit", "--id", "second", "--output", "results")
    graph = cluster.get_json("/v1/graphs/second")["graph"]
    if graph["outside_contributors"] != ["west"]:
        raise RuntimeError(f"outside_contributors is {graph['outside_contributors']}; expected ['west']")
    return graph
