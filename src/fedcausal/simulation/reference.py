"""The pooled reference: the same search in one process, with no network, ledger or log."""

import math
import os
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedcausal.discovery.availability import Availability
from fedcausal.discovery.pipeline import build_graph
from fedcausal.discovery.result import ProgressCallback
from fedcausal.discovery.validation import check_settings
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.sources.source import MappedSource, open_source
from fedcausal.ingest.table import CachedTable, CohortTable, MemoryTable
from fedcausal.ingest.validation.missing_codes import check_missing_codes
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.queries import CountQuery, Query
from fedcausal.protocol.roster import Cohort, ExcludedSite, NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.exact_mechanism import ExactMechanism
from fedcausal.simulation.local_study import LocalStudy, derive_site_secret
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory

# Tables are decoded once and kept in memory if they fit in this share of it.
_MEMORY_SHARE = 0.2


@dataclass(frozen=True)
class ReferenceResult:
    graph: GraphDocument
    inspector: Inspector


def _create_exact_mechanism(cohort: Cohort, query: Query, price: Price) -> ExactMechanism:
    return ExactMechanism(price, cohort.noise_plan.min_record_count)


class PooledSites:
    """An `AnswerSource` over tables. With `seed`, it gives the bytes that the sites of `run --seed` do."""

    def __init__(
        self,
        dictionary: Dictionary,
        tables: Mapping[str, CohortTable],
        seed: int | None = None,
        noise_plan: NoisePlan | Mapping[str, NoisePlan] = NoisePlan(),  # noqa: B008 (frozen)
        thread_count: int | None = None,
    ) -> None:
        self.dictionary = dictionary
        self.thread_count = thread_count or count_usable_cores()
        # Largest first, so that the longest pass does not start last.
        self._sizes = {name: table.row_count * len(table.variable_names) for name, table in tables.items()}
        self._names = sorted(tables, key=lambda name: -self._sizes[name])
        # By site: the encoded answers that have been computed.
        self.bodies: dict[str, dict[Query, bytes]] = {name: {} for name in tables}
        self._answerers: dict[str, CohortAnswerer] = {}
        site_plans = dict.fromkeys(tables, noise_plan) if isinstance(noise_plan, NoisePlan) else noise_plan
        self._visit_sites(lambda name: self._add_site(name, tables[name], seed, site_plans[name]))

    def build_roster(self) -> tuple[Roster, list[ExcludedSite]]:
        sites, excluded_sites = [], []
        for name, answerer in sorted(self._answerers.items()):
            try:
                self._compute_answers(name, [CountQuery()])
            except TooFewRecordsError:
                excluded_sites.append(ExcludedSite(name, "too_few_records"))
                continue
            count = int(decode_arrays(self.bodies[name][CountQuery()])["record_count"][0])
            cohort = answerer.cohort
            roster_cohort = RosterCohort(cohort.cohort_id, cohort.variable_names, cohort.noise_plan, count)
            sites.append(RosterSite(name, (roster_cohort,)))
        if not sites:
            raise InputError("every site has too few records to release an answer")
        return Roster(self.dictionary, tuple(sites)), excluded_sites

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        queries: dict[str, list[Query]] = {name: [] for name in self._names}
        for key in keys:
            if key.query not in self.bodies[key.site]:
                queries[key.site].append(key.query)
        if any(queries.values()):
            self._visit_sites(lambda name: self._compute_answers(name, queries[name]))
        return [decode_arrays(self.bodies[key.site][key.query]) for key in keys]

    def _add_site(self, name: str, table: CohortTable, seed: int | None, noise_plan: NoisePlan) -> None:
        share = self._sizes[name] / max(1, sum(self._sizes.values()))
        thread_count = min(self.thread_count, max(1, math.ceil(2 * share * self.thread_count)))
        memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        fits_in_memory = 4 * sum(self._sizes.values()) <= _MEMORY_SHARE * memory_size
        source = table
        if fits_in_memory and not isinstance(table, MemoryTable):
            table = CachedTable(table, thread_count)
        if isinstance(source, MappedSource):
            check_missing_codes(source, table)
            check_totals(source, table)
        keys = SiteKeys(derive_site_secret(seed or 0, name))
        digest = compute_content_digest(table, thread_count)
        cohort = keys.describe_cohort(digest, self.dictionary, table.variable_names, noise_plan)
        factory = _create_exact_mechanism if seed is None else create_keyed_factory(keys)
        self._answerers[name] = CohortAnswerer(table, self.dictionary, cohort, factory, thread_count)

    def _compute_answers(self, name: str, queries: Sequence[Query]) -> None:
        if queries:
            self.bodies[name].update(self._answerers[name].compute_bodies(queries, self.bodies[name]))

    def _visit_sites(self, visit_site: Callable[[str], None]) -> None:
        executor = ThreadPoolExecutor(self.thread_count)
        try:
            list(executor.map(visit_site, self._names))
        finally:
            executor.shutdown(wait=False, cancel_futures=True)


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
    availability: Availability | None = None,
) -> ReferenceResult:
    """Search all of `sites`. `excluded_sites` are other sites that the graph names."""
    check_settings(settings, sites.dictionary)
    roster, small_sites = sites.build_roster()
    inspector = Inspector(roster, sites, DecidedTests(), sites.thread_count)
    graph = build_graph(inspector, [*excluded_sites, *small_sites], settings, report_progress, availability)
    return ReferenceResult(graph, inspector)
