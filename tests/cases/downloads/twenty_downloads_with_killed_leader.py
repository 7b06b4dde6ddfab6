"""Twenty downloads at 10 Mbit/s during a search, with the leader killed halfway, must all succeed.

They take at most 1.3 times their bytes, twice the links' time, and three bundles of temporary space on a
replica. Only the kill causes an election, no site is recorded as offline, and within 10 s of the last
download a write is as fast as before. With --control, no replica is killed, and with --follower a follower.

With --first-search the study has 200 variables and the links 20 Mbit/s. The number of sites doubles before
the search, which therefore collects their summaries and derives a new plan.
"""

import concurrent.futures
import contextlib
import os
import statistics
import sys
import time
import zlib

from limits_harness import IS_CONTROL, Cluster, describe_search, log_event, require_condition, run_scenario

DOWNLOAD_COUNT = 20
IS_FIRST_SEARCH, KILLS_FOLLOWER = "--first-search" in sys.argv, "--follower" in sys.argv
BITS_PER_SECOND = 20e6 if IS_FIRST_SEARCH else 10e6


def measure_unlinked_bytes(cluster, name):
    sizes = {}
    for entry in os.scandir(f"/proc/{cluster.processes[name].pid}/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(entry.path).endswith("(deleted)"):
                sizes[os.stat(entry.path).st_ino] = os.stat(entry.path).st_size
    return sum(sizes.values())


def time_writes(cluster):
    """Return the median seconds of a write without an effect."""
    leader, durations = cluster.get_leader(), []
    for _ in range(9):
        started_at = time.monotonic()
        cluster.send_request(leader, "DELETE", "/v1/schedules/absent")
        durations.append(time.monotonic() - started_at)
    return statistics.median(durations)


def deploy_cluster(cluster):
    """Publish the search `first`. With --first-search, half of the sites are enrolled only afterwards."""
    site_count, row_count, variable_count = (12, 600_000, 200) if IS_FIRST_SEARCH else (6, 300_000, 120)
    cluster.simulate_study(site_count, row_count, variable_count, scenario="consortium")
    later_paths = sorted((cluster.study / "sites").glob("*.parquet"))[1::2] if IS_FIRST_SEARCH else []
    for path in later_paths:
        path.rename(path.with_suffix(".later"))
    cluster.deploy_nodes()
    cluster.publish_search("first")

    def add_site(path):
        path.with_suffix(".later").rename(path)
        cluster.run_command("cluster", "invite", path.stem, "-o", cluster.get_credential_path(path.stem))
        cluster.enrol_site(path.stem)

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(add_site, later_paths))


def check_downloads():
    with Cluster(has_links=True) as cluster:
        deploy_cluster(cluster)
        links = [cluster.proxy.links[name] for name in cluster.replicas]

        def download_results(index):
            output = f"results-{index}"
            arguments = "graph", "download", "first", "-o", output
            result = cluster.run_command(*arguments, check=False, credential="analyst")
            return not result.returncode and (cluster.root / output / "evidence.zip").read_bytes()

        def count_bytes():
            return sum(link.byte_count for link in links)

        def count_events(text):
            return sum(cluster.read_log(name).count(text) for name in cluster.replicas)

        for link in links:
            link.set_conditions(bits_per_second=BITS_PER_SECOND, queue_seconds=0.5)
        cluster.proxy.links["clients"].delay_seconds = 0.02
        require_condition(expected := download_results("expected"), "a single download succeeds")
        # The graph and the report are sent compressed.
        paths = (cluster.root / "results-expected" / name for name in ("graph.json", "report.html"))
        size = len(expected) + sum(len(zlib.compress(path.read_bytes(), 3)) for path in paths)
        write_seconds, victim = time_writes(cluster), None if IS_CONTROL else cluster.get_leader()
        victim = min(set(cluster.replicas) - {victim}) if KILLS_FOLLOWER else victim
        start_bytes, start_terms, start_offline = (
            count_bytes(),
            count_events("leadership started"),
            count_events('": false'),
        )
        started_at, temporary_bytes = time.monotonic(), 0
        settings = {} if IS_FIRST_SEARCH else {"kind": "exploratory", "thresholds": {"alpha": 0.001}}
        cluster.submit_search("second", **settings)
        with concurrent.futures.ThreadPoolExecutor(DOWNLOAD_COUNT) as executor:
            downloads = [executor.submit(download_results, index) for index in range(DOWNLOAD_COUNT)]
            while concurrent.futures.wait(downloads, 0.2).not_done:
                running = set(cluster.replicas).intersection(cluster.processes)
                temporary_bytes = max(temporary_bytes, *(measure_unlinked_bytes(cluster, n) for n in running))
                if victim in running and count_bytes() - start_bytes > DOWNLOAD_COUNT * len(expected) / 2:
                    cluster.stop_node(victim)
                    log_event(f"killed {victim};", describe_search(cluster.get_json("/v1/searches/second")))
        ended_at, byte_count = time.monotonic(), count_bytes() - start_bytes
        while time_writes(cluster) > 2 * write_seconds and time.monotonic() < ended_at + 20:
            pass
        recovery_seconds = time.monotonic() - ended_at
        # Three links carry the first half, and two the second.
        link_seconds = DOWNLOAD_COUNT * size * 8 / BITS_PER_SECOND * (1 / 3 if IS_CONTROL else 1 / 6 + 1 / 4)
        figures = {
            "failed downloads": (sum(item.result() != expected for item in downloads), 0),
            "bytes sent per byte": (byte_count / (DOWNLOAD_COUNT * size), 1.3),
            "time per link time": ((ended_at - started_at) / link_seconds, 2),
            "temporary bundles": (temporary_bytes / len(expected), 3),
            "elections": (
                count_events("leadership started") - start_terms,
                0 if IS_CONTROL or KILLS_FOLLOWER else 1,
            ),
            "offline records": (count_events('": false') - start_offline, 0),
            "seconds to recover": (recovery_seconds, 10),
            "unpublished searches": (cluster.wait_for_search("second")["state"] != "published", 0),
        }
        log_event(f"{len(expected)} bytes of bundle, {size} of results, {ended_at - started_at:.0f} s")
        return any(value > limit for value, limit in figures.values()), "; ".join(
            f"{name} {value:.3g} (limit {limit})" for name, (value, limit) in figures.items()
        )


run_scenario(check_downloads)
