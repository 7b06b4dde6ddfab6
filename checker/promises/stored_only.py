"""P2 and P5 for stored-only searches: they use an official graph's cohorts, and wait for no site."""

from collections.abc import Iterator

from checker.observations import Observations


def check_stored_rosters(observations: Observations) -> Iterator[str]:
    """The source is an official graph that no later one was known to replace before the submission."""
    graphs = observations.graphs
    official_ids = [key for key, graph in graphs.items() if graph["settings"]["kind"] == "official"]
    official_ids.sort(key=observations.get_submission_interval)
    for search_id, graph in graphs.items():
        if graph["settings"]["kind"] != "stored_only":
            continue
        start = observations.attempt_times[search_id]
        known_indices = [
            index
            for index, key in enumerate(official_ids)
            if any(
                item.end < start and status["state"] == "published"
                for item, status in observations.statuses[key]
            )
        ]
        cohort_ids = set(observations.list_cohort_ids(graph["roster_version"]))
        left_names = {site["name"] for site in graph["excluded_sites"] if site["reason"] != "not_stored"}
        if not any(
            cohort_ids <= set(observations.list_cohort_ids(graphs[key]["roster_version"]))
            and set(graphs[key]["sites"]) - left_names == set(graph["sites"])
            for key in official_ids[max(known_indices, default=0) :]
        ):
            yield f"stored-only graph {search_id} does not have the cohorts of the official graph"


def check_stored_progress(observations: Observations) -> Iterator[str]:
    for search_id, reads in observations.statuses.items():
        for exchange, status in reads:
            is_waiting = status["progress"]["pending_sites"] or (
                status["state"] == "paused" and status["excluded_sites"]
            )
            if status["settings"]["kind"] == "stored_only" and is_waiting:
                yield f"stored-only search {search_id} waits for a site in {exchange}"
                break
