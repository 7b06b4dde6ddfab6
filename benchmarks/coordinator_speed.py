"""Times the coordinator alone: both rounds of the plan, the search, and a search with other settings.

usage: python benchmarks/coordinator_speed.py STUDY [--threads N] [--answers FILE]

The sites' answers are computed in an untimed first pass. With --answers they are kept for later runs.
"""

import argparse
import hashlib
import pickle
import resource
import time
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.discovery.precomputation import precompute_next_stage
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.protocol import plans
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import RosterSite
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_study import LocalStudy, open_study
from fedcausal.simulation.reference import PooledSites, open_tables

SEED = 1


class StoredSites(PooledSites):
    """Opens the records only for an answer that is not stored."""

    def __init__(self, study: LocalStudy, path: Path | None) -> None:
        self.dictionary, self._study, self._round_contents = study.dictionary, study, {}
        self.stored: dict[Any, Any] = pickle.loads(path.read_bytes()) if path and path.exists() else {}

    @cached_property
    def records(self) -> PooledSites:
        return PooledSites(self.dictionary, open_tables(self._study), SEED)

    def list_roster_sites(self) -> list[RosterSite]:
        if "sites" not in self.stored:
            self.stored["sites"] = self.records.list_sites()[0]
        return list(self.stored["sites"])

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        queries = {id(key.query): key.query for key in keys}
        query_ids = {name: compute_query_id(query) for name, query in queries.items()}
        names = [(key.site, query_ids[id(key.query)]) for key in keys]
        if any(name not in self.stored for name in names):
            self.records.get_answers(keys)
            self.stored |= {
                name: self.records.bodies[key.site][key.query] for name, key in zip(names, keys, strict=True)
            }
        return [decode_arrays(self.stored[name]) for name in names]


def run_stages(sites: StoredSites, thread_count: int) -> list[str]:
    """Return one line for each stage, with the digest of its result, and then the total."""
    lines, seconds, cache = [], [], EngineCache()

    def time_stage(name: str, run_stage: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        start, cpu_start = time.perf_counter(), time.process_time()
        result = run_stage(*arguments, thread_count=thread_count, **options)
        seconds.append(time.perf_counter() - start)
        cpu_seconds = time.process_time() - cpu_start
        digest = hashlib.sha256(msgspec.msgpack.encode(result)).hexdigest()[:8]
        lines.append(f"{name}: {seconds[-1]:.1f} s, {cpu_seconds:.0f} CPU s, {digest}")
        return result

    members = sites.list_roster_sites()
    roster = plans.build_roster(sites.dictionary, members, plans.start_plan(sites.dictionary, members))
    for index in range(plans.PLAN_ROUND_COUNT):
        content = time_stage(f"round {index + 1}", derive_plan_round, roster, sites, cache=cache)
        sources, roster = roster, sites.commit_round(roster, content)
        # A worker does this while the sites compute the round, so the total omits it.
        start = time.perf_counter()
        waiting = msgspec.structs.replace(roster, sites=sources.sites)
        precompute_next_stage(cache.load_engine(waiting, sites, thread_count), SearchSettings())
        lines.append(f"while the sites answer: {time.perf_counter() - start:.1f} s")
    time_stage("search", run_analysis, roster, (), SearchSettings(), sites, DecidedTests(), cache=cache)
    total, settings = sum(seconds), SearchSettings(thresholds=Thresholds(min_effect=0.01))
    del cache
    time_stage("other settings, without a cache", run_analysis, roster, (), settings, sites, DecidedTests())
    return [*lines, f"plan and search: {total:.1f} s"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--threads", type=int, default=count_usable_cores())
    parser.add_argument("--answers", type=Path)
    options = parser.parse_args()
    sites = StoredSites(open_study(options.study), options.answers)
    lines = run_stages(sites, options.threads)
    if "records" in vars(sites):
        if options.answers:
            options.answers.write_bytes(pickle.dumps(sites.stored))
        del sites.records
        lines = run_stages(sites, options.threads)
    else:
        lines.append(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MB")
    print("\n".join(lines))


if __name__ == "__main__":
    main()
