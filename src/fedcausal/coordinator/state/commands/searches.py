"""Commands that move a search through its life cycle."""

from typing import ClassVar

from msgspec import field
from msgspec.structs import replace

from fedcausal.api.endpoints import (
    CANCEL_SEARCH,
    LATEST,
    LIST_OFFICIAL_SETTINGS,
    Schedule,
    SearchProgress,
    SearchState,
    SearchStatus,
)
from fedcausal.coordinator.state.commands.base import Command, ConflictError
from fedcausal.coordinator.state.official_settings import (
    find_first_official_thresholds,
    find_previous_graph,
    find_previous_id,
    list_official_differences,
    record_fallback_settings,
    record_official_settings,
    restore_fallback_settings,
)
from fedcausal.coordinator.state.records import (
    PlanInputs,
    Publication,
    RosterState,
    ScheduleState,
    SearchRecord,
    State,
)
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import ExcludedSite, WaitingRecords
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.study_names import qualify_search_id

MAX_ACTIVE_SEARCH_COUNT = 100
MAX_SCHEDULE_COUNT = 100
# With the name of a schedule, the submitter of its searches.
SCHEDULE_PREFIX = "schedule:"


class SubmitSearch(Command, frozen=True):
    search_id: str
    settings: SearchSettings
    submitted_by: str
    name: str = ""
    changes_official: bool = False

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if self.search_id == LATEST:
            raise InputError(f"search id {LATEST!r} is reserved")
        demoted = (
            replace(self.settings, kind="exploratory") if self.settings.kind == "official" else self.settings
        )
        if self.search_id in state.searches:
            existing = state.searches[self.search_id].status
            if existing.settings not in (self.settings, demoted) or existing.name != self.name:
                raise InputError(f"search {self.search_id!r} already exists with other settings or name")
            is_new_change = self.changes_official and not state.searches[self.search_id].changes_official
            if is_new_change and (
                existing.settings != self.settings or list_official_differences(state, self.settings)
            ):
                raise InputError(
                    f"search {self.search_id!r} was submitted without --change-official (changes_official); "
                    "submit it under a new id to change the official settings"
                )
            return
        if self.search_id in state.retired_search_ids:
            raise InputError(
                f"search id {self.search_id!r} was in use before a restore or rollback, or its graph is "
                "archived; choose another"
            )
        may_differ = self.changes_official or state.format_version == 1
        settings = (
            self.settings if may_differ or not list_official_differences(state, self.settings) else demoted
        )
        kind = settings.kind
        active_count = sum(search.status.settings.kind == kind for search in state.iterate_active_searches())
        if active_count >= MAX_ACTIVE_SEARCH_COUNT:
            raise InputError(f"{active_count} {kind} searches are unfinished; cancel one or wait")
        status = SearchStatus(
            search_id=self.search_id,
            name=self.name,
            state="queued",
            settings=settings,
            submitted_by=self.submitted_by,
            submitted_at=state.clock,
        )
        baseline = {
            name: site.offer if site.offer and site.offer.status == "approved" else None
            for name, site in state.sites.items()
            if state.counts_in_quorum(name)
        }
        if state.format_version >= 4:
            # After a restore, the site's first confirmed offer counts as the submitted one.
            baseline |= {name: None for name in baseline if state.sites[name].is_offer_unconfirmed}
        search = SearchRecord(status, baseline)
        if self.changes_official:
            if state.format_version >= 4:
                search.changes_official = True
                record_fallback_settings(state, settings)
            record_official_settings(state, settings, self.submitted_by)
        state.searches[self.search_id] = search

    def list_affected_paths(self) -> tuple[str, ...]:
        return (LIST_OFFICIAL_SETTINGS.path,) if self.changes_official else ()


class ReportProgress(Command, frozen=True):
    search_id: str
    progress: SearchProgress

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        search_state: SearchState = "paused" if search.status.state == "paused" else "running"
        search.status = replace(search.status, state=search_state, progress=self.progress)


class CommitRoster(Command, frozen=True):
    search_id: str
    roster_version: str
    digest: str
    cohort_ranges: dict[str, tuple[int, int]]
    excluded_sites: tuple[ExcludedSite, ...]
    waiting: dict[str, WaitingRecords] = field(default_factory=dict)
    plan_inputs: PlanInputs = field(default_factory=PlanInputs)

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        roster = RosterState(
            self.digest, state.retention_clock, cohort_ranges=self.cohort_ranges, plan_inputs=self.plan_inputs
        )
        roster.population_name = search.status.settings.population_name
        state.rosters.setdefault(self.roster_version, roster).used_at = state.retention_clock
        versions, search.waiting = search.status.roster_versions, self.waiting
        search.status = replace(
            search.status,
            state="running",
            roster_version=self.roster_version,
            roster_versions=versions if self.roster_version in versions else (*versions, self.roster_version),
            sites=tuple(self.cohort_ranges),
            excluded_sites=self.excluded_sites,
            pause_reason="",
        )
        if state.format_version == 4:
            search.previous = find_previous_graph(state, search.status)
        elif state.format_version == 3:
            search.previous_id = find_previous_id(state, search.status)


class PauseSearch(Command, frozen=True):
    search_id: str
    reason: str
    unavailable_sites: tuple[ExcludedSite, ...]

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        search.status = replace(
            search.status,
            state="paused",
            roster_version=None,
            sites=(),
            excluded_sites=self.unavailable_sites,
            pause_reason=self.reason,
        )


class ResumeSearch(Command, frozen=True):
    """Ends a pause before the search has a roster."""

    search_id: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        search.status = replace(search.status, state="running", excluded_sites=(), pause_reason="")


class DecideTests(Command, frozen=True):
    roster_version: str
    digest: str

    def apply(self, state: State) -> None:
        roster = state.get_roster(self.roster_version)
        roster.used_at = state.retention_clock
        if self.digest not in roster.test_segments:
            roster.test_segments.append(self.digest)


class PackTests(Command, frozen=True):
    """Replaces the test segments that follow a roster's last pack with one pack."""

    roster_version: str
    replaced_digests: tuple[str, ...]
    digest: str

    def apply(self, state: State) -> None:
        roster = state.get_roster(self.roster_version)
        start, stop = roster.pack_count, roster.pack_count + len(self.replaced_digests)
        if tuple(roster.test_segments[start:stop]) != self.replaced_digests:
            raise ConflictError(f"the test segments of roster {self.roster_version} have changed")
        if any(item.status.roster_version == self.roster_version for item in state.iterate_active_searches()):
            raise ConflictError(f"a search is running under roster {self.roster_version}")
        if stop > state.find_pack_limit(self.roster_version):
            raise ConflictError(f"a graph rests on only some of segments {start} to {stop - 1}")
        roster.test_segments[start:stop] = [self.digest]
        roster.pack_count += 1
        for search in state.searches.values():
            if search.publication and search.status.roster_version == self.roster_version:
                count = search.publication.test_segment_count
                if count >= stop:
                    search.publication = replace(
                        search.publication, test_segment_count=count - stop + start + 1
                    )


class PublishGraph(Command, frozen=True):
    search_id: str
    roster_version: str
    graph_digest: str
    progress: SearchProgress
    # In format 4: False if the search started anew, although it had a previous graph.
    has_baseline: bool = True

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        if search.status.roster_version != self.roster_version:
            raise ConflictError(
                f"search {self.search_id!r} is not running under roster {self.roster_version}"
            )
        baseline_sites = search.previous.sites if search.previous and self.has_baseline else ()
        if departed := sorted(filter(state.has_left, {*search.status.sites, *baseline_sites})):
            raise ConflictError(f"sites {departed} left before the graph was published")
        segment_count = len(state.rosters[self.roster_version].test_segments)
        search.publication = Publication(self.graph_digest, segment_count, baseline_sites, state.verifier)
        search.status = replace(search.status, progress=self.progress)
        state.unsealed_searches.add(qualify_search_id(state.study_name, self.search_id))
        _finish_search(state, search, "published")


class CancelSearch(Command, frozen=True):
    search_id: str
    cancelled_by: str = ""

    def apply(self, state: State) -> None:
        search = state.get_search(self.search_id)
        if search.is_active:
            if state.format_version > 1:
                search.status = replace(search.status, cancelled_by=self.cancelled_by)
            _finish_search(state, search, "cancelled")
            restore_fallback_settings(state, self.cancelled_by)


class FailSearch(Command, frozen=True):
    search_id: str
    error: str

    def apply(self, state: State) -> None:
        search = _get_active_search(state, self.search_id)
        search.status = replace(search.status, error=self.error)
        _finish_search(state, search, "failed")
        restore_fallback_settings(state, f"search:{self.search_id}")


class DeleteSearch(Command, frozen=True):
    """What only this search rests on is left to ExpireUnusedData."""

    search_id: str

    def apply(self, state: State) -> None:
        search = state.searches.get(self.search_id)
        if search is None:
            return
        check_deletable(state, search)
        if state.format_version >= 7:
            state.first_official_thresholds = find_first_official_thresholds(state)
        del state.searches[self.search_id]
        state.unsealed_searches.discard(qualify_search_id(state.study_name, self.search_id))
        if search.publication and state.format_version >= 7:
            state.retired_search_ids.append(self.search_id)

    def list_affected_paths(self) -> tuple[str, ...]:
        """A delayed cancellation must not end the next search with this id."""
        return (CANCEL_SEARCH.path.format(search_id=self.search_id),)


class SetSchedule(Command, frozen=True):
    name: str
    # None deletes the schedule.
    schedule: Schedule | None
    set_by: str = ""
    changes_official: bool = False

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        previous = state.schedules.get(self.name)
        if self.schedule is None:
            state.schedules.pop(self.name, None)
        elif previous is None and len(state.schedules) >= MAX_SCHEDULE_COUNT:
            raise InputError(f"the cluster already has {MAX_SCHEDULE_COUNT} schedules")
        else:
            is_changed = previous is None or previous.schedule != self.schedule
            if self.schedule.settings.kind == "official" and state.format_version > 1:
                self._record_settings(state, self.schedule.settings)
                # A schedule follows a search's change of the settings, so editing it confirms nothing.
                is_new = previous is None or previous.schedule.settings.kind != "official"
                if is_new or self.changes_official or state.format_version < 5:
                    state.fallback_settings.clear()
                    for search in state.searches.values():
                        search.precedes_scheduled_settings = state.format_version >= 5
            if is_changed:
                state.schedules[self.name] = ScheduleState(self.schedule, state.clock, self.set_by)

    def list_affected_paths(self) -> tuple[str, ...]:
        return (LIST_OFFICIAL_SETTINGS.path,) if self.changes_official else ()

    def _record_settings(self, state: State, settings: SearchSettings) -> None:
        if not self.changes_official and (differences := list_official_differences(state, settings)):
            raise InputError(
                f"the schedule differs from the official settings in {', '.join(differences)}; make it "
                "exploratory, or change the official settings with --change-official (changes_official)"
            )
        record_official_settings(state, settings, self.set_by)


class RewindSchedule(Command, frozen=True):
    """Resumes a schedule that a wrong clock has advanced into the future."""

    name: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if entry := state.schedules.get(self.name):
            entry.handled_until = min(entry.handled_until, state.clock)


class SubmitScheduledSearch(Command, frozen=True):
    """Also cancels the schedule's previous search if it is paused, so that searches do not accumulate."""

    name: str
    search_id: str
    due_at: float

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        entry = state.schedules.get(self.name)
        if entry is None or entry.handled_until >= self.due_at:
            raise ConflictError(f"schedule {self.name!r} is not due")
        submitted_by = SCHEDULE_PREFIX + self.name
        SubmitSearch(self.search_id, entry.schedule.settings, submitted_by).apply(state)
        entry.handled_until = self.due_at
        if state.format_version >= 4:
            state.searches[self.search_id].scheduled_by = entry.set_by
        for search in state.iterate_active_searches():
            is_own = search.status.submitted_by == submitted_by and search.scheduled_by in ("", entry.set_by)
            if is_own and search.status.state == "paused":
                CancelSearch(search.status.search_id, submitted_by).apply(state)


def check_deletable(state: State, search: SearchRecord) -> None:
    if search.is_active or search is next(state.iterate_official_searches(), None):
        raise InputError(f"search {search.status.search_id!r} is unfinished or has the latest official graph")
    version = search.status.roster_version
    others = (item for item in state.searches.values() if item is not search and item.publication)
    if (
        state.format_version >= 11
        and version in state.rosters
        and all(item.status.roster_version != version for item in others)
    ):
        for fit in state.fits.values():
            if fit.is_active and fit.roster_digest == state.rosters[version].digest:
                raise InputError(
                    f"search {search.status.search_id!r} has the only graph of the unfinished fit "
                    f"{fit.status.fit_id}; archive it once that fit has ended"
                )


def _get_active_search(state: State, search_id: str) -> SearchRecord:
    search = state.get_search(search_id)
    if not search.is_active:
        raise ConflictError(f"search {search_id!r} is already {search.status.state}")
    return search


def _finish_search(state: State, search: SearchRecord, search_state: SearchState) -> None:
    progress = replace(search.status.progress, pending_sites=())
    search.status = replace(
        search.status, state=search_state, finished_at=state.clock, progress=progress, pause_reason=""
    )
    search.baseline, search.waiting, search.used_at = {}, {}, state.retention_clock
    search.previous = None
