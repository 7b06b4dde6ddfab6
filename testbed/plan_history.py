"""A consortium's exports over time, with the coordinator's steps and real answers, in one process."""

import dataclasses
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedcausal.api.site_messages import Offer, OfferedExport, OfferedPopulation, compute_dictionary_digest
from fedcausal.coordinator.searches.steps import SiteView, decide_step
from fedcausal.discovery.pipeline import run_analysis
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol import plans
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import PLAN_ROUNDS, SUMMARY_ROUNDS, get_epoch
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import Cohort, Plan, PlanRound, Roster
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference


@dataclass
class _Site:
    # The export in service, and then the previous one.
    exports: list[OfferedExport] = field(default_factory=list)
    # By cohort id and round.
    charged_ids: dict[tuple[str, str], str] = field(default_factory=dict)
    stored_ids: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))


class PlanHistory:
    """The `StoredInputs` of its rosters. Each steward approves every dictionary, and is due each January.

    If the dictionary has a population, the sites offer only that.
    """

    def __init__(
        self,
        dictionary: Dictionary,
        tables: Mapping[str, MemoryTable],
        seed: int = 1,
        today: date = date(2027, 1, 20),
    ) -> None:
        self.dictionary, self.today, self._seed = dictionary, today, seed
        self.plans, self.withdrawn_names = list[Plan](), set[str]()
        self._sites = defaultdict[str, _Site](_Site)
        # These three are by cohort id.
        self._tables, self._sources = dict[str, MemoryTable](), dict[str, PooledSites]()
        self._record_counts: dict[str, int] = {}
        self._contents, self._engines = dict[str, plans.RoundContent](), EngineCache()
        self._round_names: dict[str, str] = dict(zip(SUMMARY_QUERIES, SUMMARY_ROUNDS, strict=True))
        for name, table in tables.items():
            self.refresh_export(name, table)

    def refresh_export(self, name: str, table: MemoryTable) -> None:
        """A new `name` joins the study."""
        site, cohort = self._sites[name], self._freeze_cohort(name, table)
        export = OfferedExport(
            (cohort,), self.dictionary.select_definitions(cohort.variable_names), self.today
        )
        answered = [
            item for item in site.exports if (item.first_cohort_id, PLAN_ROUNDS[0]) in site.charged_ids
        ]
        site.exports = [export, *answered[:1]]

    def add_patients(self, name: str, table: MemoryTable) -> None:
        exports = self._sites[name].exports
        exports[0] = replace(exports[0], cohorts=(*exports[0].cohorts, self._freeze_cohort(name, table)))

    def retract_export(self, name: str) -> None:
        self._sites[name].exports = []

    def collect_roster(self, failed_names: Collection[str] = ()) -> Roster:
        """Let the other sites answer, and derive rounds, until the plan is complete."""
        while True:
            views = {
                name: self._build_view(site)
                for name, site in self._sites.items()
                if site.exports and name not in self.withdrawn_names
            }
            owing_names = decide_step(self.plans, self.dictionary, views, self.today).requests.keys()
            step = decide_step(
                self.plans, self.dictionary, views, self.today, owing_names & set(failed_names)
            )
            if names := sorted(step.requests.keys() - set(failed_names)):
                for name in names:
                    self._answer_requests(self._sites[name], step.requests[name])
            elif step.roster.plan and plans.is_complete(step.roster.plan):
                return step.roster
            else:
                self._commit_round(step.roster)

    def search_graph(self, failed_names: Collection[str] = (), **settings: Any) -> GraphDocument:
        self.roster = self.collect_roster(failed_names)
        return run_analysis(
            self.roster, (), SearchSettings(**settings), self, DecidedTests(), None, 1, cache=self._engines
        )

    def search_with_new_plan(self) -> GraphDocument:
        """Return the graph of `fedcausal run` on the records of the last search."""
        tables = {}
        for site in self.roster.sites:
            parts = [self._tables[cohort.cohort_id].columns for cohort in site.cohorts]
            tables[site.name] = MemoryTable(
                {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
            )
        sites = PooledSites(self.dictionary, tables, self._seed, thread_count=1)
        return run_reference(sites).graph

    def get_round_content(self, plan_round: PlanRound) -> plans.RoundContent:
        return self._contents[plan_round.content_digest]

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        return [self._sources[key.cohort_id].get_answers([key])[0] for key in keys]

    def _freeze_cohort(self, name: str, table: MemoryTable) -> Cohort:
        source = PooledSites(self.dictionary, {name: table}, self._seed, thread_count=1)
        [cohort] = source.list_sites()[0][0].cohorts
        self._tables[cohort.cohort_id], self._sources[cohort.cohort_id] = table, source
        self._record_counts[cohort.cohort_id] = cohort.noisy_record_count
        return Cohort(cohort.cohort_id, cohort.variable_names, cohort.noise_plan)

    def _build_view(self, site: _Site) -> SiteView:
        current, *previous = site.exports
        offer = Offer(
            bytes(32),
            "approved",
            current.cohorts,
            "",
            True,
            1.0,
            noisy_record_count=self._record_counts[current.first_cohort_id],
            definitions=current.definitions,
            sealed_on=current.sealed_on,
            previous_export=next(iter(previous), None),
            dictionary_digests=(compute_dictionary_digest(self.dictionary),),
            refresh_epoch=get_epoch(date(current.sealed_on.year + 1, 1, 1)),
            can_sample=True,
        )
        view = SiteView(offer, site.charged_ids, site.stored_ids, self._record_counts)
        if population := self.dictionary.population:
            offer = replace(offer, populations=(OfferedPopulation(current),)).select_population(
                population.name
            )
            return dataclasses.replace(view, offer=offer, omits_previous_export=bool(previous))
        return view

    def _answer_requests(self, site: _Site, batches: Mapping[str, Sequence[str]]) -> None:
        """A cohort answers one query in each round."""
        for cohort_id, query_ids in batches.items():
            for query_id in query_ids:
                assert (
                    site.charged_ids.setdefault((cohort_id, self._round_names[query_id]), query_id)
                    == query_id
                )
                site.stored_ids[cohort_id].add(query_id)

    def _commit_round(self, sources: Roster) -> None:
        content = derive_plan_round(sources, self, 1, self._engines)
        plan = plans.extend_plan(sources, content)
        self._contents[plan.rounds[-1].content_digest] = content
        self._round_names[plan.rounds[-1].query_id] = PLAN_ROUNDS[len(plan.rounds) - 1]
        self.plans = [*(item for item in self.plans if item != sources.plan), plan]
