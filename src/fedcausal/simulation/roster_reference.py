"""The reference for a published roster, whose sites can have additions, or have left since its plan."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from fedcausal.discovery.pipeline import build_graph, read_waiting_records
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.discovery.result import ProgressCallback
from fedcausal.evidence.releases import check_recomputable, describe_plan_release
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.mapping.mapping_file import get_mapping_path, read_mapping
from fedcausal.ingest.sources.files import is_ignored
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import CohortTable, ConcatenatedTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.epochs import EPOCHS_PER_YEAR
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.plans import (
    PlanSource,
    RoundContent,
    collect_cohorts,
    extend_plan,
    iterate_derivations,
)
from fedcausal.protocol.queries import CountQuery, Query
from fedcausal.protocol.roster import NoisePlan, PlanRound, Roster, RosterCohort
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_study import LocalStudy, derive_site_secret
from fedcausal.simulation.reference import ONE_OFF_NOISE_PLAN, PooledSites, ReferenceResult, open_tables
from fedcausal.site.lifecycle.exports import quote_first_export
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory


@dataclass(frozen=True)
class ExportFile:
    """A roster's cohorts can have different dictionaries, so each one reads the file with its own."""

    path: Path
    # Applies if `path` has no mapping file.
    default_mapping_path: Path

    def open_table(self, dictionary: Dictionary, variable_names: Sequence[str]) -> CohortTable:
        is_default = self.default_mapping_path.exists() and not get_mapping_path(self.path).exists()
        mapping = read_mapping(self.default_mapping_path, dictionary) if is_default else None
        return open_source(self.path, dictionary, mapping, variable_names)


Export = CohortTable | ExportFile


def open_exports(study: LocalStudy, roster: Roster, directory: Path | None) -> dict[str, list[ExportFile]]:
    """Return each site's file in `study`, and then its exports in `directory`/SITE/ by ascending name."""
    if missing_names := sorted({name for name, _ in collect_cohorts(roster)} - study.site_paths.keys()):
        raise InputError(f"the study has no file for sites {missing_names}")
    paths = {name: [path] for name, path in study.site_paths.items()}
    if directory and not directory.is_dir():
        raise InputError(f"--additions {directory} is not a directory")
    for site_directory in _list_entries(directory) if directory else ():
        if site_directory.name not in study.site_paths or not site_directory.is_dir():
            raise InputError(f"{site_directory} is not a directory with the name of a site of the study")
        paths[site_directory.name] += _list_entries(site_directory)
    return {name: [ExportFile(path, get_mapping_path(own[0])) for path in own] for name, own in paths.items()}


def _list_entries(directory: Path) -> list[Path]:
    return [path for path in sorted(directory.iterdir()) if not is_ignored(path.name, path.is_dir())]


def rebuild_sites(
    study: LocalStudy, published: GraphDocument, seed: int, thread_count: int | None
) -> PooledSites | None:
    """Return the sites that give the roster version of `published`, which states no noise plans.

    Each has the approval of `fedcausal run` or the default one. Return None if those give another version.
    """
    tables = open_tables(study, published.sites)
    record_counts = {site.name: site.noisy_record_count for site in published.site_records or ()}
    for noise_plans in _list_default_noise_plans(published):
        sites = PooledSites(study.dictionary, tables, seed, noise_plans, thread_count)
        # The counts reject other noise plans without a pass over the records.
        counts = {site.name: site.cohorts[0].noisy_record_count for site in sites.list_sites()[0]}
        if counts == record_counts and sites.build_roster()[0].version == published.roster_version:
            return sites
    return None


def _list_default_noise_plans(published: GraphDocument) -> list[dict[str, NoisePlan]]:
    """Return each site's plan for each quarter of the approvals, on which the number of periods depends."""
    candidates: list[dict[str, NoisePlan]] = []
    for epoch in range(EPOCHS_PER_YEAR):
        noise_plans = dict.fromkeys(published.sites, ONE_OFF_NOISE_PLAN)
        for site in published.site_records or ():
            if site.waiting.sealed_on:
                price = quote_first_export(BudgetOptions(), site.noisy_record_count, epoch)
                noise_plans[site.name] = NoisePlan(price.rho, floor_share=price.floor_share)
        if noise_plans not in candidates:
            candidates.append(noise_plans)
    return candidates


def run_roster_reference(
    roster: Roster,
    published: GraphDocument,
    exports: Mapping[str, Sequence[Export]],
    seed: int,
    settings: SearchSettings | None = None,
    report_progress: ProgressCallback | None = None,
    thread_count: int | None = None,
    stored_plan: PlanSource | None = None,
    published_answers: Iterable[tuple[AnswerKey, bytes]] = (),
) -> ReferenceResult:
    """Recompute every answer and plan round of `roster` from the records, and search it.

    The rounds that an earlier release derived come from `stored_plan`. Its answers stay in use after an
    upgrade, and the roster does not show that, so a differing graph is checked against `published_answers`.
    """
    check_recomputable(roster)
    source = _RosterInputs(roster, exports, seed, thread_count or count_usable_cores(), stored_plan)
    inspector = Inspector(roster, source, DecidedTests(), source.thread_count, cache=source.engines)
    settings, waiting = settings or published.settings, read_waiting_records(published)
    graph = build_graph(inspector, published.excluded_sites, settings, report_progress, waiting)
    if graph != published:
        source.check_answers(published_answers)
    return ReferenceResult(graph, inspector)


class _RosterInputs:
    """An `AnswerSource` and a `PlanSource`. The roster only selects which exports form each cohort."""

    def __init__(
        self,
        roster: Roster,
        exports: Mapping[str, Sequence[Export]],
        seed: int,
        thread_count: int,
        stored_plan: PlanSource | None,
    ) -> None:
        self.thread_count, self.engines = thread_count, EngineCache()
        cohorts = collect_cohorts(roster)
        self._answerers: dict[tuple[str, str], CohortAnswerer] = {}
        for name in sorted({name for name, _ in cohorts}):
            own_cohorts = [item for (site, _), item in cohorts.items() if site == name]
            keys = SiteKeys(derive_site_secret(seed, name))
            for answerer in _match_cohorts(name, own_cohorts, exports[name], keys):
                self._answerers[name, answerer.cohort.cohort_id] = answerer
        self._bodies: dict[tuple[str, str], dict[Query, bytes]] = {key: {} for key in cohorts}
        self._contents: dict[str, RoundContent] = {}
        for sources, plan_round in iterate_derivations(roster):
            if not plan_round.is_derivable:
                if stored_plan is None:
                    raise InputError(describe_plan_release(plan_round))
                self._contents[plan_round.content_digest] = stored_plan.get_round_content(plan_round)
                continue
            content = self._contents[plan_round.content_digest] = derive_plan_round(
                sources, self, thread_count, self.engines
            )
            if extend_plan(sources, content).rounds[-1] != plan_round:
                raise InputError(f"the sites' exports do not give plan round {plan_round.content_digest}")

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        return self._contents[plan_round.content_digest]

    def check_answers(self, answers: Iterable[tuple[AnswerKey, bytes]]) -> None:
        """Raise InputError if one of `answers` was recomputed with another body."""
        for key, body in answers:
            if self._bodies.get((key.site, key.cohort_id), {}).get(key.query, body) != body:
                raise InputError(
                    f"this release computes other answers for site {key.site!r} than the bundle holds, so "
                    "the reference cannot equal the graph. A site keeps the answers of an earlier release "
                    "until its next changed export; until then, check the graph with `fedcausal verify`"
                )

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        def compute_bodies(cohort_key: tuple[str, str]) -> None:
            queries = [key.query for key in keys if (key.site, key.cohort_id) == cohort_key]
            bodies = self._bodies[cohort_key]
            bodies.update(self._answerers[cohort_key].compute_bodies(queries, bodies))

        with ThreadPoolExecutor(self.thread_count) as executor:
            list(executor.map(compute_bodies, {(key.site, key.cohort_id) for key in keys}))
        return [decode_arrays(self._bodies[key.site, key.cohort_id][key.query]) for key in keys]


def _match_cohorts(
    site: str,
    cohorts: Sequence[tuple[RosterCohort, Dictionary]],
    exports: Sequence[Export],
    keys: SiteKeys,
) -> Iterator[CohortAnswerer]:
    """A full export is matched by its id, which covers its content.

    The id of added records also covers the site's ledger, so they are matched by their count: to one of the
    remaining exports, or to the first few.
    """
    create_mechanism, additions, remaining = create_keyed_factory(keys), [], list(range(len(exports)))
    # By index of an export. One dictionary may refuse a file that was frozen under another.
    errors: dict[int, InputError] = {}

    @cache
    def read_export(
        index: int, dictionary: Dictionary, names: tuple[str, ...]
    ) -> tuple[CohortTable, str] | None:
        """Also return the digest of its content."""
        try:
            export = exports[index]
            table = export.open_table(dictionary, names) if isinstance(export, ExportFile) else export
            return table, compute_content_digest(table)
        except InputError as error:
            errors[index] = error
            return None

    for cohort, dictionary in cohorts:
        for index in range(len(exports)):
            if content := read_export(index, dictionary, cohort.variable_names):
                table, digest = content
                described = keys.describe_cohort(digest, dictionary, cohort.variable_names, cohort.noise_plan)
                if described.cohort_id == cohort.cohort_id:
                    remaining = [item for item in remaining if item != index]
                    yield CohortAnswerer(table, dictionary, cohort, create_mechanism)
                    break
        else:
            additions.append((cohort, dictionary))
    # The study's own file is a full export. A population's cohort has its source's id in place of a digest.
    remaining = [index for index in remaining if index or any(item.population for _, item in additions)]
    for cohort, dictionary in additions:
        tables = {
            index: content[0]
            for index in remaining
            if (content := read_export(index, dictionary, cohort.variable_names))
        }
        indices = list(tables)
        for group in [
            *([index] for index in indices),
            *(indices[:end] for end in range(2, len(indices) + 1)),
        ]:
            table = ConcatenatedTable([tables[index] for index in group], dictionary, cohort.variable_names)
            if _has_count(answerer := CohortAnswerer(table, dictionary, cohort, create_mechanism), cohort):
                remaining = [index for index in remaining if index not in group]
                yield answerer
                break
        else:
            raise InputError(
                f"no exports of site {site!r} give its cohort {cohort.cohort_id}, so the reference cannot "
                "equal the graph. Either the records or the seed differ, or --additions lacks the site's "
                "additions, in order, or an earlier export of the plan"
                + "".join(f". One export is unreadable: {error}" for error in errors.values())
            )


def _has_count(answerer: CohortAnswerer, cohort: RosterCohort) -> bool:
    try:
        body = answerer.compute_bodies([CountQuery()], {})[CountQuery()]
    except TooFewRecordsError:
        return False
    return int(decode_arrays(body)["record_count"][0]) == cohort.noisy_record_count
