"""The size of the replicated state after years of nightly searches, and the time to handle it.

Each of 40 sites adds a cohort every night and replaces its snapshot every 91 nights, so every search
has a new roster. Segment counts are those of a search over 40 sites and 300 variables.

python -m benchmarks.coordinator_state
"""

import secrets
import time

from fedcausal.api.endpoints import SearchProgress
from fedcausal.coordinator.maintenance import RETENTION
from fedcausal.coordinator.state.commands import administration, searches, sites
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_state
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.site_records import OfferState
from fedcausal.coordinator.storage import packing
from fedcausal.protocol.settings import SearchSettings

SITE_NAMES = [f"site_{index:02d}" for index in range(40)]
ANSWER_SEGMENTS_PER_COHORT = 4
TEST_SEGMENTS_PER_SEARCH = 150
TEST_SEGMENTS_PER_PACK = 50


def simulate_night(state, night):
    state.clock = night * 86400.0
    cohort_ranges = {}
    for name in SITE_NAMES:
        site, cohort_id = state.sites[name], secrets.token_hex(32)
        kept_ids = site.offer.cohort_ids if night % 91 else ()
        offer = OfferState(secrets.token_hex(32), "approved", (*kept_ids, cohort_id))
        sites.RecordOffer(name, name, bytes(32), offer).apply(state)
        for _ in range(ANSWER_SEGMENTS_PER_COHORT):
            sites.RecordAnswers(name, cohort_id, secrets.token_hex(32), 1000, 130_000).apply(state)
        cohort_ranges[name] = night - len(kept_ids), night
    search_id, version = f"nightly-{night}", secrets.token_hex(16)
    searches.SubmitSearch(search_id, SearchSettings(), "schedule:nightly").apply(state)
    searches.CommitRoster(search_id, version, secrets.token_hex(32), cohort_ranges, ()).apply(state)
    for _ in range(TEST_SEGMENTS_PER_SEARCH):
        searches.DecideTests(version, secrets.token_hex(32)).apply(state)
    searches.PublishGraph(search_id, version, secrets.token_hex(32), SearchProgress()).apply(state)


def pack_cold_segments(state):
    for version in packing.list_cold_rosters(state):
        roster = state.rosters[version]
        while digests := roster.test_segments[roster.pack_count :][:TEST_SEGMENTS_PER_PACK]:
            searches.PackTests(version, tuple(digests), secrets.token_hex(32)).apply(state)
    for name, site in state.sites.items():
        for cohort_id in packing.list_cold_cohorts(state, name):
            digests = tuple(site.cohorts[cohort_id].answer_segments)
            sites.PackAnswers(name, cohort_id, digests, secrets.token_hex(32)).apply(state)


def measure_milliseconds(function, *arguments):
    start = time.perf_counter()
    function(*arguments)
    return f"{1000 * (time.perf_counter() - start):.0f} ms"


def main():
    state = State("dictionary", identities={}, sites={}, replica_urls={})
    for name in SITE_NAMES:
        administration.InviteIdentity(name, "site", name).apply(state)
    for night in range(5 * 365):
        simulate_night(state, night)
        if night + 1 in (365, 2 * 365, 5 * 365):
            pack_cold_segments(state)
            machine, snapshot = CoordinatorStateMachine(), encode_state(state)
            print(f"{(night + 1) // 365} years: snapshot {len(snapshot) / 1e6:.1f} MB")
            print(f"  {len(state.collect_live_segments())} segments")
            print("  restore", measure_milliseconds(machine.restore_snapshot, snapshot))
            print("  encode", measure_milliseconds(machine.create_snapshot))
            print("  list live segments", measure_milliseconds(machine.get_live_segments))
            expiry = administration.ExpireUnusedData(RETENTION)
            print("  expire", measure_milliseconds(expiry.apply, machine.state))


if __name__ == "__main__":
    main()
