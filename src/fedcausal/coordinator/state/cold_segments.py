"""Finds the segments that only earlier graphs need, which a replica may keep in an object store."""

from collections.abc import Iterator

from fedcausal.coordinator.state.records import RosterState, SearchRecord, State


def collect_cold_segments(state: State) -> set[str]:
    """An outage of the store must stop no official graph, running search or fit, and no next search."""
    needed, candidates = set(state.unsealed_segments), set[str]()
    for study in map(state.select_study, state.list_study_names()):
        for is_needed, digests in _classify_evidence(study):
            (needed if is_needed else candidates).update(digests)
    return candidates - needed


def _classify_evidence(study: State) -> Iterator[tuple[bool, list[str]]]:
    """Yield whether some answers, tests or results are needed, and their segments."""
    official = next(study.iterate_official_searches(), None)
    current = [*study.iterate_active_searches(), *([official] if official else [])]
    for search in study.searches.values():
        yield search is official, _list_results(search)

    versions = {search.status.roster_version for search in current}
    offered_numbers = {
        name: {site.cohorts[item].number for item in site.offer.cohort_ids if item in site.cohorts}
        for name, site in study.sites.items()
        if site.offer
    }
    # By population and site: the highest cohort number in any roster.
    used_numbers: dict[tuple[str, str], int] = {}
    for roster in study.rosters.values():
        for name, (_, last) in roster.cohort_ranges.items():
            key = roster.population_name, name
            used_numbers[key] = max(last, used_numbers.get(key, -1))
    newest_numbers = {name: max(numbers, default=-1) for name, numbers in offered_numbers.items()}

    def may_recur(roster: RosterState) -> bool:
        """A site numbers the cohorts of all populations in one sequence, so a later one can be another's."""
        return all(
            last >= newest_numbers.get(name, -1)
            or (last in offered_numbers[name] and last == used_numbers[roster.population_name, name])
            for name, (_, last) in roster.cohort_ranges.items()
        )

    range_maps = [plans.inputs.cohort_ranges for plans in study.list_plan_states()]
    for version, roster in study.rosters.items():
        is_needed = version in versions or may_recur(roster)
        yield is_needed, roster.test_segments
        if is_needed:
            range_maps += [roster.cohort_ranges, roster.plan_inputs.cohort_ranges]

    active_fits = [fit for fit in study.fits.values() if fit.is_active]
    for name, site in study.sites.items():
        ranges = {ranges[name] for ranges in range_maps if name in ranges}
        fit_cohort_ids = {item for fit in active_fits for item in fit.cohort_ids.get(name, ())}
        for cohort_id, cohort in site.cohorts.items():
            is_needed = (
                cohort.number in offered_numbers.get(name, ())
                or cohort_id in fit_cohort_ids
                or any(first <= cohort.number <= last for first, last in ranges)
            )
            yield is_needed, cohort.answer_segments


def _list_results(search: SearchRecord) -> list[str]:
    if search.publication is None:
        return []
    return [search.publication.graph_digest, *(item.digest for item in search.publication.explanations)]
