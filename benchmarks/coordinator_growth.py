"""What each nightly search adds to a replica's disk when every site adds a cohort every night.

The cohorts repeat rows of the study's files, which changes no size.

fedcausal simulate STUDY --scenario consortium --sites 40 --variables 300 --rows 4000000
python -m benchmarks.coordinator_growth STUDY
"""

import argparse
import time
from collections import Counter
from contextlib import closing
from itertools import pairwise
from pathlib import Path

from benchmarks.coordinator import submit_search, wait_for_status
from fedcausal.api import endpoints as api
from fedcausal.coordinator.state.machine import decode_state
from fedcausal.coordinator.storage.segment_packs import encode_pack
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.site.lifecycle.snapshots import add_cohort
from fedcausal.transport.connection import Connection


def add_cohorts(cluster, study, connection, nights, row_count):
    for name, path in study.site_paths.items():
        table = load_table(open_source(path, study.dictionary))
        for night in nights:
            cohort = {key: column[night : night + row_count] for key, column in table.columns.items()}
            add_cohort(cluster.sites[name].directory, MemoryTable(cohort), is_known_disjoint=True)
    while any(len(site.cohorts) <= nights[-1] for site in api.LIST_SITES.call(connection)):
        time.sleep(0.2)


def list_segments(state):
    """Return the kind of each segment that is kept for as long as the graphs are."""
    kinds = {}
    for site in state.sites.values():
        kinds |= {segment.digest: "ledgers" for segment in site.ledger_segments}
        kinds |= {digest: "answers" for cohort in site.cohorts.values() for digest in cohort.answer_segments}
    for roster in state.rosters.values():
        kinds |= {roster.digest: "roster", **dict.fromkeys(roster.test_segments, "tests")}
    return kinds | {search.publication.graph_digest: "graph" for search in state.searches.values()}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("study", type=Path)
    parser.add_argument("--nights", type=int, nargs="+", default=[1, 2, 3], help="those with a search")
    parser.add_argument("--cohort-rows", type=int, default=5000)
    parser.add_argument("--threads", type=int, default=8)
    options = parser.parse_args()
    study, known_digests = open_study(options.study), set()
    with (
        create_local_cluster(study, 1, replica_count=1, thread_count=options.threads) as cluster,
        cluster,
        closing(Connection(cluster.read_credential("admin"), retry_timeout=120)) as connection,
    ):
        for previous_night, night in pairwise([0, 0, *options.nights]):
            if night:
                add_cohorts(
                    cluster, study, connection, range(previous_night + 1, night + 1), options.cohort_rows
                )
            search_id = submit_search(connection, SearchSettings())
            status = wait_for_status(connection, search_id, lambda status: status.state == "published")
            byte_counts, segment_count = Counter(), 0
            for digest, kind in list_segments(decode_state(api.GET_STATE.call(connection))).items():
                if digest not in known_digests:
                    known_digests.add(digest)
                    content = api.GET_SEGMENT.call(connection, digest=digest)
                    byte_counts[kind] += len(content)
                    byte_counts["tests once packed"] += len(encode_pack([content])) if kind == "tests" else 0
                    segment_count += 1
            sizes = ", ".join(f"{kind} {count / 1e6:.2f}" for kind, count in sorted(byte_counts.items()))
            seconds = status.finished_at - status.submitted_at
            print(f"night {night}: {status.progress.test_count} tests in {seconds:.0f} s")
            print(f"  {segment_count} new segments, in MB: {sizes}", flush=True)


if __name__ == "__main__":
    main()
