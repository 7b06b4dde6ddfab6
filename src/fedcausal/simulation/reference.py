"""The pooled reference: the same search in one process, with no network, ledger or log."""

import math
import os
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from msgspec.structs import replace

from fedcausal.discovery.pipeline import NOTHING_WAITING, Waiting, build_graph
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.discovery.result import ProgressCallback
from fedcausal.discovery.validation import check_settings
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.sources.source import MappedSource, open_source
from fedcausal.ingest.table import CachedTable, CohortTable, MemoryTable
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol import plans
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, ONE_OFF_EXPORT_RHO, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.plans import RoundContent
from fedcausal.protocol.queries import CountQuery, Query
from fedcausal.protocol.roster import (
    Cohort,
    ExcludedSite,
    NoisePlan,
    PlanRound,
    Roster,
    RosterCohort,
    RosterSite,
)
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.exact_mechanism import ExactMechanism
from fedcausal.simulation.local_study import LocalStudy, derive_site_secret
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory

# Tables are decoded once and kept in memory if they fit in this share of it.
_MEMORY_SHARE = 0.2
# That of the sites of `fedcausal run`.
ONE_OFF_NOISE_PLAN = NoisePlan(ONE_OFF_EXPORT_RHO, floor_share=EPOCH_EXPORT_FLOOR_SHARE)


@dataclass(frozen=True)
class ReferenceResult:
    graph: GraphDocument
    inspector: Inspector


def _create_exact_mechanism(cohort: Cohort, query: Query, price: Price) -> ExactMechanism:
    return ExactMechanism(price, cohort.noise_plan.min_record_count)


class PooledSites:
    """The `StoredInputs` of tables. With `seed`, it gives the bytes that the sites of `run --seed` do."""

    def __init__(
        self,
        dictionary: Dictionary,
        tables: Mapping[str, CohortTable],
        seed: int | None = None,
        noise_plan: NoisePlan | Mapping[str, NoisePlan] = ONE_OFF_NOISE_PLAN,
        thread_count: int | None = None,
    ) -> None:
        self.dictionary, self._seed, self.engines = dictionary, seed, EngineCache()
        self.thread_count = thread_count or count_usable_cores()
        # These four are by label: the site's name for its first cohort, and the cohort id for any other.
        self._sizes = {name: table.row_count * len(table.variable_names) for name, table in tables.items()}
        self._site_names = {name: name for name in tables}
        self._answerers: dict[str, CohortAnswerer] = {}
        # The encoded answers that have been computed.
        self.bodies: dict[str, dict[Query, bytes]] = {name: {} for name in tables}
        # By content digest.
        self._round_contents: dict[str, RoundContent] = {}
        self._roster: Roster | None = None
        site_plans = dict.fromkeys(tables, noise_plan) if isinstance(noise_plan, NoisePlan) else noise_plan

        def add_site(name: str) -> None:
            self._answerers[name] = self._create_answerer(name, tables[name], site_plans[name])

        self._visit_cohorts(add_site)

    def add_cohort(self, site_name: str, table: CohortTable) -> None:
        """Give a site a further cohort of other patients. It has the noise plan of the first."""
        answerer = self._create_answerer(site_name, table, self._answerers[site_name].cohort.noise_plan)
        label, self._roster = answerer.cohort.cohort_id, None
        self._answerers[label], self._site_names[label], self.bodies[label] = answerer, site_name, {}
        self._sizes[label] = table.row_count * len(table.variable_names)

    def list_sites(self) -> tuple[list[RosterSite], list[ExcludedSite]]:
        """Return the sites before any round of a plan, and those without a cohort above the count gate."""
        cohorts: dict[str, list[RosterCohort]] = {name: [] for name in sorted(self._site_names.values())}
        for label, site_name in self._site_names.items():
            try:
                self._compute_answers(label, [CountQuery()])
            except TooFewRecordsError:
                continue
            count = int(decode_arrays(self.bodies[label][CountQuery()])["record_count"][0])
            cohort = self._answerers[label].cohort
            cohorts[site_name].append(
                RosterCohort(cohort.cohort_id, cohort.variable_names, cohort.noise_plan, count)
            )
        if not any(cohorts.values()):
            raise InputError("every site has too few records to release an answer")
        return (
            [RosterSite(name, tuple(items)) for name, items in cohorts.items() if items],
            [ExcludedSite(name, "too_few_records") for name, items in cohorts.items() if not items],
        )

    def build_summary_roster(self) -> Roster:
        """Return a roster without a plan, which suffices for moment tests."""
        return Roster(self.dictionary, tuple(self.list_sites()[0]))

    def build_roster(self) -> tuple[Roster, list[ExcludedSite]]:
        """Derive a plan from all sites, as a cluster does for its first search."""
        sites, excluded_sites = self.list_sites()
        self._roster = self._roster or self.derive_roster(sites)
        return self._roster, excluded_sites

    def derive_roster(self, sites: Sequence[RosterSite]) -> Roster:
        """Return the roster in which some of `list_sites` have answered a plan that they alone give."""
        roster = plans.build_roster(self.dictionary, sites, plans.start_plan(self.dictionary, sites))
        for _ in range(plans.PLAN_ROUND_COUNT):
            roster = self.commit_round(
                roster, derive_plan_round(roster, self, self.thread_count, self.engines)
            )
        return roster

    def commit_round(self, roster: Roster, content: RoundContent) -> Roster:
        """Return `roster` with the next round of its plan, which all its cohorts answer."""
        plan, sites = plans.extend_plan(roster, content), roster.sites
        self._round_contents[plan.rounds[-1].content_digest] = content
        if content.query is not None:
            sites = tuple(_add_query_id(site, plan.rounds[-1].query_id) for site in sites)
        return plans.build_roster(self.dictionary, sites, plan)

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        return self._round_contents[plan_round.content_digest]

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        labels = [key.cohort_id if key.cohort_id in self._answerers else key.site for key in keys]
        queries: dict[str, list[Query]] = {label: [] for label in self._answerers}
        for label, key in zip(labels, keys, strict=True):
            if key.query not in self.bodies[label]:
                queries[label].append(key.query)
        if any(queries.values()):
            self._visit_cohorts(lambda label: self._compute_answers(label, queries[label]))
        return [decode_arrays(self.bodies[label][key.query]) for label, key in zip(labels, keys, strict=True)]

    def _create_answerer(self, name: str, table: CohortTable, noise_plan: NoisePlan) -> CohortAnswerer:
        share = table.row_count * len(table.variable_names) / max(1, sum(self._sizes.values()))
        thread_count = min(self.thread_count, max(1, math.ceil(2 * share * self.thread_count)))
        memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        fits_in_memory = 4 * sum(self._sizes.values()) <= _MEMORY_SHARE * memory_size
        source = table
        if fits_in_memory and not isinstance(table, MemoryTable):
            table = CachedTable(table, thread_count)
        if isinstance(source, MappedSource):
            check_missing_codes(source, table)
            check_totals(source, table)
        keys = SiteKeys(derive_site_secret(self._seed or 0, name))
        digest = compute_content_digest(table, thread_count)
        cohort = keys.describe_cohort(digest, self.dictionary, table.variable_names, noise_plan)
        factory = _create_exact_mechanism if self._seed is None else create_keyed_factory(keys)
        return CohortAnswerer(table, self.dictionary, cohort, factory, thread_count)

    def _compute_answers(self, label: str, queries: Sequence[Query]) -> None:
        if queries:
            self.bodies[label].update(self._answerers[label].compute_bodies(queries, self.bodies[label]))

    def _visit_cohorts(self, visit_cohort: Callable[[str], None]) -> None:
        """The largest comes first, so that the longest pass does not start last."""
        executor = ThreadPoolExecutor(self.thread_count)
        try:
            list(executor.map(visit_cohort, sorted(self._sizes, key=lambda label: -self._sizes[label])))
        finally:
            executor.shutdown(wait=False, cancel_futures=True)


def _add_query_id(site: RosterSite, query_id: str) -> RosterSite:
    cohorts = (replace(cohort, query_ids=(*cohort.query_ids, query_id)) for cohort in site.cohorts)
    return RosterSite(site.name, tuple(cohorts))


def open_tables(study: LocalStudy, site_names: Sequence[str] | None = None) -> dict[str, CohortTable]:
    names = list(study.site_paths) if site_names is None else site_names
    if missing_names := sorted(set(names) - set(study.site_paths)):
        raise InputError(f"the study has no file for sites {missing_names}")
    return {name: open_source(study.site_paths[name], study.dictionary) for name in names}


def run_reference(
    sites: PooledSites,
    settings: SearchSettings = SearchSettings(),  # noqa: B008 (frozen)
    excluded_sites: Sequence[ExcludedSite] = (),
    report_progress: ProgressCallback | None = None,
    waiting: Waiting = NOTHING_WAITING,
) -> ReferenceResult:
    """Search all of `sites`. `excluded_sites` are other sites that the graph names."""
    check_settings(settings, sites.dictionary)
    roster, small_sites = sites.build_roster()
    inspector = Inspector(roster, sites, DecidedTests(), sites.thread_count, cache=sites.engines)
    graph = build_graph(inspector, [*excluded_sites, *small_sites], settings, report_progress, waiting)
    return ReferenceResult(graph, inspector)
