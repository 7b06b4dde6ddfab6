"""A repeated --where or --required-variables keeps only its last value, and exits with 0.

The control gives both values in one option.
"""

from harness import IS_CONTROL, Cluster, run_scenario


def build_options(name, values, separator):
    return (
        [name, separator.join(values)] if IS_CONTROL else [item for value in values for item in (name, value)]
    )


def check_repeated_options():
    with Cluster(site_count=2, row_count=1000) as cluster:
        cluster.deploy_replicas()
        violations = []
        options = build_options("--where", ["female = 1", "age >= 65"], " and ")
        result = cluster.run_command("population", "define", "older_women", *options, check=IS_CONTROL)
        if result.returncode == 0:
            definition = cluster.get_json("/v1/populations/older_women")["where"]
            if "female" not in definition:
                violations.append(f"older_women is permanently defined as {definition!r}")
        options = build_options("--required-variables", ["stroke", "ldl"], ",")
        result = cluster.run_command("search", "submit", "--id", "a", "--no-wait", *options, check=IS_CONTROL)
        if result.returncode == 0:
            names = cluster.get_json("/v1/searches/a")["settings"]["quorum"]["required_variables"]
            if "stroke" not in names:
                violations.append(f"required_variables is {names}")
        return bool(violations), "; ".join(violations) or "no value is dropped"


run_scenario(check_repeated_options)
