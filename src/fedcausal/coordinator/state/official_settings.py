"""The settings of the official graph. A search with any others is exploratory, unless it changes them."""

from msgspec.structs import replace

from fedcausal.api.endpoints import OfficialSettings, SearchStatus
from fedcausal.coordinator.state.records import PreviousGraph, SearchRecord, State
from fedcausal.evidence.concealment import is_standard
from fedcausal.protocol.settings import SearchSettings, Thresholds

_FORMAT_1_DEFAULT_DEPTH = 6
_UPGRADE = "upgrade"


def get_official_settings(state: State) -> OfficialSettings | None:
    """Until settings are recorded, they are those of the first official search that has not failed."""
    if state.official_settings:
        return state.official_settings[-1]
    for search in state.searches.values():
        if search.replaces_official and (search.is_active or search.publication):
            return OfficialSettings(
                search.status.settings, search.status.submitted_by, search.status.submitted_at
            )
    return None


def list_official_differences(state: State, settings: SearchSettings) -> tuple[str, ...]:
    if official := get_official_settings(state):
        return _list_differences(official.settings, settings)
    return ("population",) if settings.population else ()


def find_first_official_thresholds(state: State) -> Thresholds | None:
    """Return the first nonstandard thresholds with which an official search got a roster."""
    started = (
        search.status.settings.thresholds
        for search in state.searches.values()
        if search.replaces_official and search.status.roster_versions
    )
    return state.first_official_thresholds or next((item for item in started if not is_standard(item)), None)


def find_previous_id(state: State, status: SearchStatus) -> str:
    """The rule of format 3, which ignores the sites of earlier baselines."""
    search = _find_previous_search(state, status)
    return "" if search is None or any(map(state.has_left, search.status.sites)) else search.status.search_id


def find_previous_graph(state: State, status: SearchStatus) -> PreviousGraph | None:
    """The rule of format 4, which uses no graph that descends from a site that has left."""
    search = _find_previous_search(state, status)
    if search is None or search.publication is None or search.status.roster_version is None:
        return None
    # A graph names its baseline by roster version, so every graph of that roster must be free of such a site.
    baseline_sites = (
        name
        for item in state.iterate_official_searches()
        if item.publication and item.status.roster_version == search.status.roster_version
        for name in item.publication.baseline_sites
    )
    sites = tuple(sorted({*search.status.sites, *baseline_sites}))
    if any(map(state.has_left, sites)):
        return None
    roster_digest = state.rosters[search.status.roster_version].digest
    return PreviousGraph(search.publication.graph_digest, roster_digest, sites)


def _find_previous_search(state: State, status: SearchStatus) -> SearchRecord | None:
    """Of the official searches with the same settings, one with the same roster comes first.

    A repeated search then gives the same graph.
    """
    searches = [
        search
        for search in state.iterate_official_searches()
        if not _list_differences(search.status.settings, status.settings)
    ]
    repeated = [item for item in searches if item.status.roster_version == status.roster_version]
    return next(iter(repeated or searches), None)


def record_fallback_settings(state: State, settings: SearchSettings) -> None:
    """Keep the official settings that a search is about to replace with `settings`."""
    current = get_official_settings(state)
    is_implicit = state.format_version >= 6 and not state.official_settings
    if current and is_implicit and not _has_official_graph(state, current.settings):
        # These settings are those of an unfinished first search, and end with it.
        state.fallback_settings.append(None)
    if current is None or _list_differences(current.settings, settings):
        if current and _has_official_graph(state, current.settings):
            state.fallback_settings.clear()
        state.fallback_settings.append(current.settings if current else None)


def restore_fallback_settings(state: State, changed_by: str) -> None:
    """Undo each change of the official settings that has no graph and no unfinished search."""

    def is_in_use(settings: SearchSettings) -> bool:
        if state.format_version >= 5:
            # Only the last submitted search will have the official graph.
            for search in reversed(state.searches.values()):
                if search.replaces_official and (search.is_active or search.publication):
                    differences = _list_differences(search.status.settings, settings)
                    return not (differences or search.precedes_scheduled_settings)
        return _has_official_graph(state, settings) or any(
            search.replaces_official and not _list_differences(search.status.settings, settings)
            for search in state.iterate_active_searches()
        )

    while state.fallback_settings and not is_in_use(state.official_settings[-1].settings):
        if (fallback := state.fallback_settings.pop()) is None:
            state.official_settings.clear()
        else:
            record_official_settings(state, fallback, changed_by)


def list_restorable_settings(state: State) -> list[SearchSettings]:
    """Return the settings that a cancellation could make official again."""
    if not state.official_settings or _has_official_graph(state, state.official_settings[-1].settings):
        return []
    return [settings for settings in state.fallback_settings if settings]


def _has_official_graph(state: State, settings: SearchSettings) -> bool:
    """A graph does not count if an unfinished search with other settings is about to replace it."""
    for search in reversed(state.searches.values()):
        if search.replaces_official and (search.is_active or search.publication):
            if search.precedes_scheduled_settings or _list_differences(search.status.settings, settings):
                return False
            if search.publication:
                return True
    return False


def record_official_settings(state: State, settings: SearchSettings, changed_by: str) -> None:
    """Schedules that ran the previous official settings follow the change."""
    previous = get_official_settings(state)
    if previous and not state.official_settings:
        state.official_settings.append(previous)
    if previous and not _list_differences(previous.settings, settings):
        return
    state.official_settings.append(OfficialSettings(settings, changed_by, state.clock))
    for entry in state.schedules.values():
        scheduled = entry.schedule.settings
        if previous and scheduled.kind == "official" and not _list_differences(previous.settings, scheduled):
            entry.schedule = replace(
                entry.schedule, settings=replace(settings, site_timeout=scheduled.site_timeout)
            )


def adopt_format_1_settings(state: State) -> None:
    """Record an official schedule's settings, or else the official graph's, with the new default depth."""

    def update_depth(settings: SearchSettings) -> SearchSettings:
        is_default = settings.max_depth == _FORMAT_1_DEFAULT_DEPTH
        return replace(settings, max_depth=SearchSettings().max_depth) if is_default else settings

    for entry in state.schedules.values():
        entry.schedule = replace(entry.schedule, settings=update_depth(entry.schedule.settings))
    candidates = [entry.schedule.settings for entry in state.schedules.values()]
    candidates += [update_depth(search.status.settings) for search in state.iterate_official_searches()]
    if settings := next((item for item in candidates if item.kind == "official"), None):
        state.official_settings.append(OfficialSettings(settings, _UPGRADE, state.clock))


def _list_differences(first: SearchSettings, second: SearchSettings) -> tuple[str, ...]:
    first, second = (
        replace(
            item, variables=item.variables and tuple(sorted(item.variables)), kind="official", site_timeout=1
        )
        for item in (first, second)
    )
    return tuple(
        name for name in SearchSettings.__struct_fields__ if getattr(first, name) != getattr(second, name)
    )
