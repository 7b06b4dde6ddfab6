"""A steward who has retracted a wrong export can withhold its published answers (E8, S11).

The control withholds the evidence before the retraction.
"""

import io
import json
import zipfile

from tool_harness import OPTIONS, Cluster, run_scenario


def check_withholding():
    with Cluster(replica_count=1) as cluster:
        cluster.deploy_nodes()
        cluster.publish_search("wrong")
        commands = [("retract", "site_01"), ("approve", "site_01", "--no-evidence")]
        for arguments in reversed(commands) if OPTIONS.control else commands:
            cluster.log_command("site", *arguments, "--yes")
        with zipfile.ZipFile(io.BytesIO(cluster.download_bundle("wrong"))) as bundle:
            withheld_sites = json.loads(bundle.read("manifest.json")).get("withheld_sites", [])
        return withheld_sites != ["site_01"], f"the bundle withholds the answers of {withheld_sites}"


run_scenario(check_withholding)
