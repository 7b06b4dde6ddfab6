"""Times a first and a repeated search on a running cluster whose sites hold a simulated study.

Usage: python benchmarks/deployed_search.py CREDENTIAL TRUTH [--site-timeout SECONDS]
docs/performance.md says how to start the cluster.
"""

import argparse
import json
import sys
import time
from pathlib import Path

from fedcausal import Client
from fedcausal.api.endpoints import SearchStatus
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.accuracy import score_graph
from fedcausal.simulation.synthetic.truth import Truth, read_truth


def time_search(client: Client, settings: SearchSettings, truth: Truth) -> dict[str, object]:
    """Report the time from submission until the graph is at the client."""
    spent_before = {site.name: site.spent_rho for site in client.list_sites()}
    summary_seconds: dict[str, float] = {}
    last_step = None
    start_time = time.monotonic()

    def record_status(status: SearchStatus) -> None:
        nonlocal last_step
        progress, elapsed = status.progress, round(time.monotonic() - start_time, 1)
        if progress.phase == "site_summaries":
            summary_seconds.update(dict.fromkeys(progress.pending_sites, elapsed))
        step = (status.state, progress.phase, len(progress.pending_sites))
        if step != last_step:
            last_step = step
            print(elapsed, *step, *progress.pending_sites[:3], file=sys.stderr, flush=True)

    status = client.wait_for_search(client.submit_search(settings).search_id, record_status)
    graph = client.get_graph(status.search_id).document
    seconds = time.monotonic() - start_time
    accuracy = score_graph(graph, truth)
    sites = client.list_sites()
    return {
        "seconds": round(seconds, 1),
        "phase_seconds": {name: round(value, 1) for name, value in status.progress.phase_seconds.items()},
        "adjacency_f1": round(accuracy.adjacency.f1, 4),
        "false_edge_count": len(accuracy.adjacency.false_pairs),
        "missed_edge_count": len(accuracy.adjacency.missed_pairs),
        "arrowhead_agreement": accuracy.marks.arrowhead_agreement,
        "tail_agreement": accuracy.marks.tail_agreement,
        "test_count": graph.test_count,
        "site_count": len(graph.sites),
        "roster_versions": status.roster_versions,
        "noisy_record_count": sum(site.noisy_record_count or 0 for site in sites),
        "max_charged_rho": max(site.spent_rho - spent_before[site.name] for site in sites),
        "site_summary_seconds": summary_seconds,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("credential", type=Path)
    parser.add_argument("truth", type=Path, help="the study's truth.json")
    parser.add_argument("--site-timeout", type=float, default=SearchSettings().site_timeout)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    settings, truth = SearchSettings(site_timeout=arguments.site_timeout), read_truth(arguments.truth)
    with Client(arguments.credential, retry_timeout=300) as client:
        for name in ["first", *["repeat"] * arguments.repeats]:
            print(json.dumps({"search": name, **time_search(client, settings, truth)}), flush=True)


if __name__ == "__main__":
    main()
