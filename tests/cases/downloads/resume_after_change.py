"""A download that is cut after a change of consent, fits or bundle key ends with the current bundle
(C2, E6, E8).

A proxy passes half of the bundle, holds the rest during the change, and then closes the connection.
"""

import asyncio
import io
import json
import subprocess
import zipfile
from pathlib import Path

from limits_harness import (
    EXECUTABLE,
    Cluster,
    Link,
    LinkProxy,
    log_event,
    require_condition,
    run_scenario,
    wait_until,
)

PROGRAM = (
    "from fedcausal.client import Client; Client('proxied.json').download_evidence('evidence.zip', 'first')"
)


class CuttingLink(Link):
    byte_limit, is_holding = None, False

    async def transmit_bytes(self, content):
        count = min(len(content), 16_384)
        if self.byte_limit and self.byte_count > self.byte_limit and count > 8000:
            self.is_holding = True
            while self.byte_limit:
                await asyncio.sleep(0.05)
            raise OSError("the link was cut")
        self.byte_count += count
        return count


def check_resumption():
    problems = []
    with Cluster() as cluster:
        cluster.simulate_study(site_count=3, row_count=150_000, variable_count=30, scenario="consortium")
        cluster.deploy_nodes()
        cluster.publish_search("first")
        proxy, link, urls = LinkProxy(None), CuttingLink(), []
        proxy.links["replicas"] = link
        for host, port, peer_port in cluster.addresses.values():
            proxy_port = min({26000, 26001, 26002} - {port, peer_port})
            proxy.add_listener("replicas", (host, proxy_port), (host, port), False)
            urls.append(f"https://{host}:{proxy_port}")
        credential = json.loads(cluster.get_credential_path("analyst").read_text())
        (cluster.root / "proxied.json").write_text(json.dumps(credential | {"urls": urls}))

        def read_bundle():
            status, content = cluster.call_api("GET", "/v1/graphs/first/evidence.zip", timeout=120)
            require_condition(status == 200, f"the bundle is served, not {status}")
            return content

        def run_fit():
            graph = json.loads(zipfile.ZipFile(io.BytesIO(read_bundle())).read("graph.json"))
            names = [item["name"] if isinstance(item, dict) else item for item in graph["variables"]]
            for name in names[1:6]:
                if not cluster.run_command(
                    "effect", names[0], name, "--given", names[7], "--fit", "--share", "0.5", check=False
                ).returncode:
                    return

        def remove_replica():
            name = next(name for name in cluster.replicas if name != cluster.get_leader())
            cluster.run_command("cluster", "remove-replica", name)
            cluster.stop_node(name)

        changes = {
            "none": None,
            "fit": run_fit,
            "withhold": lambda: cluster.run_command(
                "site", "approve", cluster.sites[0], "--yes", "--no-evidence"
            ),
            "consent": lambda: cluster.run_command(
                "site", "approve", cluster.sites[0], "--yes", "--evidence"
            ),
            "key": remove_replica,
        }
        for label, change in changes.items():
            before, path = read_bundle(), cluster.root / "evidence.zip"
            path.unlink(missing_ok=True)
            link.byte_count, link.byte_limit, link.is_holding = 0, len(before) // 2, False
            client = cluster.processes["client"] = subprocess.Popen(
                [Path(EXECUTABLE).with_name("python"), "-c", PROGRAM],
                cwd=cluster.root,
                env=cluster.environment,
            )
            require_condition(wait_until(lambda: link.is_holding, 90), "half of the bundle has passed")
            if change:
                change()
                require_condition(
                    wait_until(lambda before=before: read_bundle() != before, 60, 1),
                    f"{label} changes the bundle",
                )
            link.byte_limit = None
            is_current = client.wait(120) == 0 and path.read_bytes() == read_bundle()
            verification = cluster.run_command("verify", path, check=False)
            log_event(
                f"{label}: current={is_current}, sent {link.byte_count / len(read_bundle()):.2f} "
                f"bundles, verify exits {verification.returncode}"
            )
            if not is_current or verification.returncode not in (0, 7):
                problems.append(label)
    return bool(problems), f"changes with a wrong download: {problems}"


run_scenario(check_resumption)
