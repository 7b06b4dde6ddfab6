"""Downloads stay whole and current while consent and fits change, and replicas stop (E2, E6, E8, C2).

Usage: python SCRIPT FEDCAUSAL EARLIER_FEDCAUSAL [--mixed]
With --mixed, the earlier release deploys the cluster, and only the last replica is upgraded.
"""

import concurrent.futures
import hashlib
import io
import json
import signal
import subprocess
import sys
import time
import zipfile

import limits_harness
from limits_harness import (
    Cluster,
    log_event,
    require_condition,
    run_scenario,
    wait_until,
)

CURRENT, EARLIER, IS_MIXED = limits_harness.EXECUTABLE, sys.argv[2], "--mixed" in sys.argv
SEARCH_IDS = ["a", "b"] if IS_MIXED else ["a", "b", "c", "d", "e"]


def read_bundle(cluster, name, search_id):
    _, content = wait_until(
        lambda: (
            (item := cluster.send_request(name, "GET", f"/v1/graphs/{search_id}/evidence.zip", timeout=120))[
                0
            ]
            == 200
            and item
        ),
        60,
    )
    return content


def describe_bundle(content):
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        manifest = json.loads(archive.read("manifest.json"))
        fit_count = sum(name.startswith("fits/") for name in archive.namelist())
        return (
            hashlib.sha256(content).hexdigest()[:8],
            len(content),
            tuple(manifest["withheld_sites"]),
            fit_count,
            archive.testzip(),
        )


def check_downloads():
    problems = []
    limits_harness.EXECUTABLE = EARLIER if IS_MIXED else CURRENT
    with Cluster(has_links=True) as cluster, concurrent.futures.ThreadPoolExecutor(16) as executor:
        cluster.simulate_study(site_count=3, row_count=150_000, variable_count=60, scenario="consortium")
        cluster.deploy_nodes()
        for search_id in SEARCH_IDS:
            cluster.publish_search(search_id)
            read_bundle(cluster, "replica-1", search_id)
        if IS_MIXED:
            cluster.stop_node("replica-3")
            limits_harness.EXECUTABLE = CURRENT
            cluster.start_node("replica-3")
            limits_harness.EXECUTABLE = EARLIER
        size = len(read_bundle(cluster, "replica-3", "a"))
        links = [cluster.proxy.links[name] for name in cluster.replicas]

        def download_bundle(label, search_id, executable):
            started_at = time.monotonic()
            result = subprocess.run(
                [
                    executable,
                    "graph",
                    "download",
                    search_id,
                    "-o",
                    label,
                    "-c",
                    cluster.get_credential_path("analyst"),
                ],
                cwd=cluster.root,
                env=cluster.environment,
                capture_output=True,
                text=True,
                timeout=400,
                check=False,
            )
            if result.returncode:
                log_event(label, "exit", result.returncode, result.stderr[-300:])
                return None
            description = describe_bundle((cluster.root / label / "evidence.zip").read_bytes())
            log_event(label, f"{time.monotonic() - started_at:.0f} s", description)
            return description

        def run_step(label, requests, change=None, signal_number=None):
            """Apply `change` once bytes flow, then stop the replica that sent the most."""
            reference = next(name for name in cluster.replicas if name in cluster.processes)
            allowed = {item: {describe_bundle(read_bundle(cluster, reference, item))} for item, _ in requests}
            for link in links:
                link.set_conditions(bits_per_second=8 * size / (15 if change else 3), queue_seconds=0.1)
            results = [
                executor.submit(download_bundle, f"{label}-{index}", *item)
                for index, item in enumerate(requests)
            ]
            if change:
                require_condition(
                    wait_until(lambda: max(link.byte_count for link in links) > size / 3, 90), "bytes flow"
                )
                change()
                victim = max(cluster.replicas, key=lambda name: cluster.proxy.links[name].byte_count)
                log_event(label, "changed; stopping", victim)
                if signal_number == signal.SIGKILL:
                    cluster.stop_node(victim)
                    limits_harness.EXECUTABLE = CURRENT if victim == "replica-3" or not IS_MIXED else EARLIER
                    cluster.start_node(victim)
                else:
                    cluster.processes[victim].send_signal(signal.SIGSTOP)
                    time.sleep(8)
                    cluster.processes[victim].send_signal(signal.SIGCONT)
                for link in links:
                    link.bits_per_second *= 4
            results = [item.result() for item in results]
            log_event(
                label,
                f"sent {sum(link.byte_count for link in links) / size / len(requests):.2f} bundles "
                f"for each download",
            )
            for link in links:
                link.bits_per_second = None
            for search_id, descriptions in allowed.items():
                current = {
                    describe_bundle(read_bundle(cluster, name, search_id))
                    for name in cluster.replicas
                    if name in cluster.processes
                }
                log_event(label, search_id, "before:", descriptions, "after:", current)
                if len(current) > 1 and not IS_MIXED:
                    problems.append(f"{label}: replicas differ")
                descriptions |= current
            problems.extend(
                f"{label}: {item} got {result}"
                for item, result in zip(requests, results, strict=True)
                if result not in allowed[item[0]]
            )

        def change_consent(option):
            cluster.run_command("site", "approve", cluster.sites[0], "--yes", option)
            wait_until(
                lambda: (
                    bool(describe_bundle(read_bundle(cluster, "replica-1", "b"))[2])
                    == (option == "--no-evidence")
                ),
                30,
            )

        def run_fit():
            graph = json.loads(
                zipfile.ZipFile(io.BytesIO(read_bundle(cluster, "replica-1", "b"))).read("graph.json")
            )
            names = [item["name"] if isinstance(item, dict) else item for item in graph["variables"]]
            for name in names[1:6]:
                result = cluster.run_command(
                    "effect",
                    names[0],
                    name,
                    "--given",
                    names[7],
                    "--fit",
                    "--share",
                    "0.5",
                    "-g",
                    "a",
                    check=False,
                )
                log_event("fit:", result.returncode, result.stderr[-200:])
                if not result.returncode:
                    return

        triple = [("a", CURRENT)] * 3
        if IS_MIXED:
            for index in range(2):
                run_step(f"mixed-kill{index}", [*triple, ("a", EARLIER)], lambda: None, signal.SIGKILL)
            run_step("mixed-pause", triple, lambda: None)
        else:
            run_step("distinct", [(item, CURRENT) for item in SEARCH_IDS] * 2 + [("a", EARLIER)])
            run_step("fit", triple, run_fit, signal.SIGKILL)
            run_step("withhold", triple, lambda: change_consent("--no-evidence"))
            run_step("consent", triple, lambda: change_consent("--evidence"), signal.SIGKILL)
        for name in cluster.replicas:
            log_event(name, "tracebacks:", cluster.read_log(name).count("Traceback"))
    return bool(problems), str(problems)


run_scenario(check_downloads)
