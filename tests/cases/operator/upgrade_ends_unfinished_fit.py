"""An upgrade ends an unfinished fit without a result, and no repetition replaces that (F7, F8, O8).

Pass release 0.9.0 as --earlier. A fit waits for a stopped site during a rolling upgrade. Afterwards the
analyst runs a new search and repeats the fit on it. In the control the fit finishes before the upgrade.
"""

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

SITE = "site_03"
QUESTION = {"exposure": "condition_4", "outcome": "condition_6", "given": ["age", "sex"]}
FIT_ARGUMENTS = ("effect", "condition_4", "condition_6", "--given", "age,sex", "--fit", "--yes")


def check_fit():
    assert OPTIONS.earlier, "pass --earlier with the executable of release 0.9.0"
    with Cluster(executable=OPTIONS.earlier, row_count=150_000) as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("earlier")

        def get_fit():
            return cluster.get_resource("/v1/fits")[0]

        def get_spending():
            return {site["name"]: round(site["spent_rho"], 6) for site in cluster.get_resource("/v1/sites")}

        log_event("spending before the fit:", get_spending())
        if not OPTIONS.control:
            cluster.stop_node(SITE)
        status, content = cluster.call_api("POST", "/v1/graphs/earlier/fits", {"effects": [QUESTION]})
        assert status == 200, f"the submission of the fit returned {status}: {content}"
        if OPTIONS.control:
            assert wait_until(lambda: get_fit()["state"] == "finished", 120), "the fit is unfinished"
        cluster.upgrade_nodes()
        if not OPTIONS.control:
            cluster.start_node(SITE)
        assert wait_until(lambda: get_fit()["state"] == "finished", 120), "the fit is unfinished"
        log_event("detail of the fit:", get_fit()["detail"], "spending:", get_spending())
        assert cluster.wait_for_sites(), "not every site is online after the upgrade"
        cluster.publish_search("current")
        results = [
            cluster.log_command(*FIT_ARGUMENTS, *options)
            for options in ((), ("--share", "0.5"), ("--share", "1"))
        ]
        if any(result.returncode == 0 for result in results):
            return False, "the question has a fitted effect"
        return True, f"every repetition on the new graph fails: {results[0].stderr.strip()[-300:]}"


run_scenario(check_fit)
