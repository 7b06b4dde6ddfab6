"""The pooled reference for a roster whose sites have additions, pools or merges."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.mapping.mapping_file import get_mapping_path
from fedcausal.ingest.sources.files import is_ignored
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import ExcludedSite, NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.simulation.local_study import LocalStudy, derive_site_secret
from fedcausal.simulation.reference import PooledSites
from fedcausal.site.lifecycle.frozen_cohorts import PlannedCohort, describe_addition
from fedcausal.site.publication.answering import CohortAnswerer
from fedcausal.site.publication.release_plan import combine_cohorts


def open_additions(study: LocalStudy, directory: Path) -> dict[str, list[CohortTable]]:
    """Return the exports in `directory`/SITE/ by ascending name. The site's mapping file is their default."""
    if not directory.is_dir():
        raise InputError(f"--additions {directory} is not a directory")
    additions: dict[str, list[CohortTable]] = {}
    for site_directory in _list_entries(directory):
        if site_directory.name not in study.site_paths or not site_directory.is_dir():
            raise InputError(f"{site_directory} is not a directory with the name of a site of the study")
        mapping = open_source(study.site_paths[site_directory.name], study.dictionary).mapping
        additions[site_directory.name] = [
            open_source(path, study.dictionary, None if get_mapping_path(path).exists() else mapping)
            for path in _list_entries(site_directory)
        ]
    return additions


def _list_entries(directory: Path) -> list[Path]:
    return [path for path in sorted(directory.iterdir()) if not is_ignored(path.name, path.is_dir())]


class PooledCohorts(PooledSites):
    """Keyed by cohort id where `PooledSites` is keyed by site.

    `roster` only selects which exports form each cohort. Every id and count is recomputed from the records.
    """

    def __init__(
        self,
        dictionary: Dictionary,
        tables: Mapping[str, CohortTable],
        additions: Mapping[str, Sequence[CohortTable]],
        roster: Roster,
        seed: int,
        thread_count: int | None = None,
    ) -> None:
        super().__init__(dictionary, tables, seed, thread_count=thread_count)
        self._roster, first_answerers, self._answerers = roster, self._answerers, {}
        for site in roster.sites:
            first, keys = first_answerers[site.name], SiteKeys(derive_site_secret(seed, site.name))
            planned = PlannedCohort(first.cohort, first.table)
            for item in _match_exports(site, planned, additions.get(site.name, ()), dictionary, keys):
                self._answerers[item.cohort.cohort_id] = CohortAnswerer(
                    item.table,
                    dictionary,
                    item.cohort,
                    first.create_mechanism,
                    first.thread_count,
                    NoisePlan(),
                )
        self._names = list(self._answerers)
        self.bodies = {cohort_id: {} for cohort_id in self._answerers}

    def build_roster(self) -> tuple[Roster, list[ExcludedSite]]:
        def count_records(site: RosterSite, cohort: RosterCohort) -> RosterCohort:
            [answer] = self.get_answers([AnswerKey(site.name, cohort.cohort_id, CountQuery())])
            return replace(cohort, noisy_record_count=int(answer["record_count"][0]))

        sites = (
            RosterSite(site.name, tuple(count_records(site, cohort) for cohort in site.cohorts))
            for site in self._roster.sites
        )
        return Roster(self.dictionary, tuple(sites)), []

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        return super().get_answers([AnswerKey(key.cohort_id, key.cohort_id, key.query) for key in keys])


def _match_exports(
    site: RosterSite,
    first: PlannedCohort,
    tables: Sequence[CohortTable],
    dictionary: Dictionary,
    keys: SiteKeys,
) -> list[PlannedCohort]:
    """The oldest additions can be from release 0.3.0, which derived their ids from the content alone."""
    digests = list(map(compute_content_digest, tables))
    unsalted = [
        PlannedCohort(keys.describe_cohort(digest, dictionary, table.variable_names, NoisePlan()), table)
        for table, digest in zip(tables, digests, strict=True)
    ]
    errors = []
    for unsalted_count in range(len(tables) + 1):
        frozen, equal_counts = [first, *unsalted[:unsalted_count]], Counter[str]()
        for item, digest in zip(unsalted[unsalted_count:], digests[unsalted_count:], strict=True):
            frozen.append(
                describe_addition(keys, dictionary, first.cohort, item, digest, equal_counts[digest])
            )
            equal_counts[digest] += 1
        try:
            return list(_match_cohorts(site, frozen, dictionary, keys))
        except InputError as error:
            errors.append(error)
    raise errors[0]


def _match_cohorts(
    site: RosterSite, frozen: Sequence[PlannedCohort], dictionary: Dictionary, keys: SiteKeys
) -> Iterator[PlannedCohort]:
    """A pool or merge consists of the next of the frozen cohorts that are not released alone."""
    roster_ids = {cohort.cohort_id for cohort in site.cohorts}
    singles = {item.cohort.cohort_id: item for item in frozen if item.cohort.cohort_id in roster_ids}
    remaining = [item for item in frozen if item.cohort.cohort_id not in singles]
    for cohort in site.cohorts:
        pools = (
            combine_cohorts(remaining[: count + 1], dictionary, keys, cohort.noise_plan)
            for count in range(len(remaining))
        )
        matches = (pool for pool in pools if pool.cohort.cohort_id == cohort.cohort_id)
        if not (match := singles.get(cohort.cohort_id) or next(matches, None)):
            raise InputError(
                f"no exports of site {site.name!r} give its cohort {cohort.cohort_id}. The records, "
                "dictionary, seed, approval or release differ, or additions are absent or in another order"
            )
        remaining = remaining[len(match.member_ids) :]
        yield match
