"""The web app offers bob Cancel on alice's scheduled search. In the control she submits it herself.

It needs the repository's root in PYTHONPATH, for tests/support/browser.py.
"""

import datetime
import json

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

from tests.support.browser import launch_browser, open_page, trust_authority


def count_cancel_buttons(browser, cluster, identity):
    path = cluster.get_credential_path(identity)
    urls = json.loads(path.read_text())["urls"]
    with open_page(browser, urls[0], urls) as page:
        page.get_by_label("Credential file").set_input_files(path)
        page.locator("body[data-role]").wait_for()
        page.get_by_role("navigation").get_by_role("link", name="searches").click()
        page.get_by_text("Showing 1 of 1").wait_for()
        return page.get_by_role("button", name="Cancel").count()


def check_buttons():
    with Cluster(site_count=1, row_count=1000) as cluster:
        cluster.deploy_replicas()
        due = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=70)
        arguments = ["submit", "--no-wait"] if IS_CONTROL else ["schedule", "nightly", "--at", f"{due:%H:%M}"]
        cluster.run_command("search", *arguments)
        if not wait_until(lambda: cluster.get_json("/v1/searches"), 120):
            raise RuntimeError("no search was submitted within 120 s")
        trust_authority(
            cluster.root, json.loads(cluster.get_credential_path("bob").read_text())["authority_pem"]
        )
        with launch_browser(cluster.root) as browser:
            counts = {name: count_cancel_buttons(browser, cluster, name) for name in ("alice", "bob")}
        return counts != {"alice": 1, "bob": 0}, f"Cancel buttons: {counts}"


run_scenario(check_buttons)
