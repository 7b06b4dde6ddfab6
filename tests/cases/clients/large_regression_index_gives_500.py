"""A test key whose `regression` exceeds 64 bits gets status 500 without a JSON detail.

The control uses 2**40, which is invalid too.
"""

from harness import IS_CONTROL, Cluster, run_scenario


def check_status():
    with Cluster(site_count=2) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("search", "submit", "--id", "first")
        version = cluster.get_json("/v1/graphs/first")["graph"]["roster_version"]
        key = {"x": "age", "y": "sbp", "method": "family", "regression": 2 ** (40 if IS_CONTROL else 64)}
        path = f"/v1/rosters/{version}/tests/decide"
        status, body = cluster.send_request("replica-1", "POST", path, {"keys": [key]})
        if status not in (400, 500):
            raise RuntimeError(f"POST {path} returned {status}: {body}")
        return status == 500, f"status {status}: {body}"


run_scenario(check_status)
