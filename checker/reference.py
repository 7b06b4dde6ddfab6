"""Computes a roster's graphs in one process, from the exports and without any site's answers."""

import multiprocessing
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, groupby
from pathlib import Path

import msgspec
from msgspec.structs import replace

from checker.exports import Exports, load_exports
from checker.observations import Observations
from checker.wire import Json
from fedcausal.discovery.availability import Availability
from fedcausal.discovery.pipeline import build_graph
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.queries import CountQuery, Query
from fedcausal.protocol.roster import Cohort, Roster, RosterCohort
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory


class _ExportAnswers:
    """An `AnswerSource` whose noise comes from the sites' secrets for `seed`."""

    def __init__(self, roster: Roster, paths: dict[str, tuple[Path, ...]], seed: int) -> None:
        self._roster, self._paths, self._seed = roster, paths, seed
        self._answerers: dict[str, CohortAnswerer] = {}
        self._bodies: dict[str, dict[Query, bytes]] = defaultdict(dict)

    def build_roster(self) -> Roster:
        """Return the roster with the noisy counts of this source."""
        sites = [
            replace(site, cohorts=tuple(self._add_cohort(site.name, cohort) for cohort in site.cohorts))
            for site in self._roster.sites
        ]
        return replace(self._roster, sites=tuple(sites))

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        for cohort_id, answerer in self._answerers.items():
            bodies = self._bodies[cohort_id]
            if queries := [
                key.query for key in keys if key.cohort_id == cohort_id and key.query not in bodies
            ]:
                bodies.update(answerer.compute_bodies(queries, bodies))
        return [decode_arrays(self._bodies[key.cohort_id][key.query]) for key in keys]

    def _add_cohort(self, site: str, item: RosterCohort) -> RosterCohort:
        dictionary = self._roster.dictionary
        table = load_exports(self._paths[item.cohort_id], dictionary)
        cohort = Cohort(item.cohort_id, table.variable_names, item.noise_plan)
        factory = create_keyed_factory(SiteKeys(derive_site_secret(self._seed, site)))
        self._answerers[item.cohort_id] = CohortAnswerer(table, dictionary, cohort, factory, 1)
        [count] = self.get_answers([AnswerKey(site, item.cohort_id, CountQuery())])
        return replace(
            item, variable_names=table.variable_names, noisy_record_count=int(count["record_count"][0])
        )


def compute_references(
    observations: Observations, exports: Exports, graphs: dict[str, Json], seed: int, job_count: int = 1
) -> Iterator[tuple[str, Json]]:
    """Yield the id of each of `graphs`, and the graph that its roster and settings give under `seed`."""
    # A roster that no replica served violates P2.
    items = [item for item in graphs.items() if item[1]["roster_version"] in observations.rosters]
    items.sort(key=lambda item: item[1]["roster_version"])
    compute_graphs = partial(_compute_graphs, exports.paths, observations.rosters, seed)
    if job_count == 1:
        yield from compute_graphs(items)
        return
    size = len(items) // job_count + 1
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        chunks = [items[start : start + size] for start in range(0, len(items), size)]
        yield from chain.from_iterable(executor.map(compute_graphs, chunks))


def _compute_graphs(
    paths: dict[str, tuple[Path, ...]], rosters: dict[str, Json], seed: int, graphs: list[tuple[str, Json]]
) -> list[tuple[str, Json]]:
    results = []
    for version, group in groupby(graphs, key=lambda item: item[1]["roster_version"]):
        answers = _ExportAnswers(msgspec.convert(rosters[version], Roster), paths, seed)
        roster = answers.build_roster()
        for search_id, graph in group:
            document = msgspec.convert(graph, GraphDocument)
            inspector = Inspector(roster, answers, DecidedTests(), 1)
            expected = build_graph(
                inspector, document.excluded_sites, document.settings, None, Availability.from_graph(document)
            )
            results.append((search_id, msgspec.json.decode(msgspec.json.encode(expected))))
    return results
