"""Computes a roster's graphs in one process, from the exports and without any site's answers."""

import multiprocessing
import pickle
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, groupby
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from checker.exports import Exports, load_exports
from checker.observations import Observations
from checker.wire import Json
from fedcausal.discovery.pipeline import build_graph, read_waiting_records
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.plans import (
    PLAN_ROUND_COUNT,
    RoundContent,
    build_roster,
    collect_cohorts,
    extend_plan,
    iterate_derivations,
    start_plan,
)
from fedcausal.protocol.queries import CountQuery, Query
from fedcausal.protocol.roster import (
    TEST_CODE_VERSION,
    Cohort,
    Plan,
    PlanRound,
    Roster,
    RosterCohort,
    RosterSite,
)
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory


class _ExportInputs:
    """An `AnswerSource` and a `PlanSource`, whose noise comes from the sites' secrets for `seed`."""

    def __init__(
        self,
        dictionary: Dictionary,
        paths: dict[str, tuple[Path, ...]],
        seed: int,
        earlier_python: str | None = None,
        earlier_queries: Mapping[str, list[Json]] = {},
    ) -> None:
        """`earlier_python` answers `earlier_queries`, since a paid answer keeps its noise in an upgrade."""
        self._earlier_python, self._earlier_queries = earlier_python, earlier_queries
        self._dictionary, self._paths, self._seed = dictionary, paths, seed
        self._answerers: dict[str, CohortAnswerer] = {}
        self._bodies: dict[str, dict[Query, bytes]] = defaultdict(dict)
        # By the digest of a round's sources, and by that of its content.
        self._derived_contents: dict[str, RoundContent] = {}
        self._contents: dict[str, RoundContent] = {}

    def repeat_roster(self, published: Roster) -> Roster:
        """Return `published` with the noisy counts of this source, once its plan has been derived again."""
        for (site, _), (cohort, _) in collect_cohorts(published).items():
            self._add_cohort(site, cohort)
        for sources, plan_round in iterate_derivations(published):
            if not self._earlier_python or plan_round.test_code_version == TEST_CODE_VERSION:
                self._contents[plan_round.content_digest] = self._derive_round(sources)
            elif plan_round.content_digest not in self._contents:
                # The earlier release can read the sources of its own round.
                earlier_sources = msgspec.to_builtins(sources)
                content = _call_earlier_release(
                    self._earlier_python, "_derive_content", self._paths, self._seed, earlier_sources
                )
                self._contents[plan_round.content_digest] = msgspec.msgpack.decode(content, type=RoundContent)
        return replace(published, sites=self._count_sites(published.sites))

    def plan_roster(self, published: Roster) -> Roster:
        """Return the roster that the cohorts of `published` give if they are the only sources of its plan."""
        sites = self._count_sites(published.sites)
        plan = start_plan(self._dictionary, sites)
        for _ in range(PLAN_ROUND_COUNT):
            content = self._derive_round(sources := _build_complete_roster(self._dictionary, sites, plan))
            plan = extend_plan(sources, content)
            self._contents[plan.rounds[-1].content_digest] = content
        return _build_complete_roster(self._dictionary, sites, plan)

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        return self._contents[plan_round.content_digest]

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        for cohort_id, answerer in self._answerers.items():
            bodies = self._bodies[cohort_id]
            if queries := [
                key.query for key in keys if key.cohort_id == cohort_id and key.query not in bodies
            ]:
                bodies.update(answerer.compute_bodies(queries, bodies))
        return [decode_arrays(self._bodies[key.cohort_id][key.query]) for key in keys]

    def _derive_round(self, sources: Roster) -> RoundContent:
        if sources.version not in self._derived_contents:
            self._derived_contents[sources.version] = derive_plan_round(sources, self, 1)
        return self._derived_contents[sources.version]

    def _count_sites(self, sites: Sequence[RosterSite]) -> tuple[RosterSite, ...]:
        return tuple(
            replace(site, cohorts=tuple(self._add_cohort(site.name, cohort) for cohort in site.cohorts))
            for site in sites
        )

    def _add_cohort(self, site: str, item: RosterCohort) -> RosterCohort:
        if item.cohort_id not in self._answerers:
            table = load_exports(self._paths[item.cohort_id], self._dictionary)
            cohort = Cohort(item.cohort_id, table.variable_names, item.noise_plan)
            factory = create_keyed_factory(SiteKeys(derive_site_secret(self._seed, site)))
            self._answerers[item.cohort_id] = CohortAnswerer(table, self._dictionary, cohort, factory, 1)
            if self._earlier_python and (queries := self._earlier_queries.get(item.cohort_id)):
                study = msgspec.to_builtins((self._dictionary, item))
                arguments = self._paths, self._seed, *study, site, queries
                bodies = _call_earlier_release(self._earlier_python, "_compute_bodies", *arguments)
                self._bodies[item.cohort_id].update(
                    zip(msgspec.convert(queries, list[Query]), bodies, strict=True)
                )
        [count] = self.get_answers([AnswerKey(site, item.cohort_id, CountQuery())])
        names = self._answerers[item.cohort_id].cohort.variable_names
        return replace(item, variable_names=names, noisy_record_count=int(count["record_count"][0]))


def _build_complete_roster(dictionary: Dictionary, sites: Sequence[RosterSite], plan: Plan) -> Roster:
    """Every cohort has answered every round of `plan`."""
    query_ids = tuple(item.query_id for item in plan.rounds if item.has_query)
    sites = [
        replace(site, cohorts=tuple(replace(cohort, query_ids=query_ids) for cohort in site.cohorts))
        for site in sites
    ]
    return build_roster(dictionary, sites, plan)


def compute_references(
    observations: Observations, exports: Exports, graphs: dict[str, Json], seed: int, job_count: int = 1
) -> Iterator[tuple[str, Json]]:
    """Yield the id of each of `graphs`, and the graph that its roster and settings give under `seed`.

    Under another seed than the run's, the plan is a new one too.
    """
    # A roster that no replica served violates P2.
    items = [item for item in graphs.items() if item[1]["roster_version"] in observations.rosters]
    items.sort(key=lambda item: item[1]["roster_version"])
    compute_graphs = partial(
        _compute_graphs,
        exports.paths,
        observations.rosters,
        seed,
        seed == observations.plan.seed,
        observations.plan.earlier_python,
        observations.earlier_queries if seed == observations.plan.seed else {},
    )
    if job_count == 1:
        yield from compute_graphs(items)
        return
    size = len(items) // job_count + 1
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        chunks = [items[start : start + size] for start in range(0, len(items), size)]
        yield from chain.from_iterable(executor.map(compute_graphs, chunks))


def compute_with_earlier_release(observations: Observations, exports: Exports, graph: Json) -> Json:
    """Return the reference of `graph`, by the release that published it."""
    plan, version = observations.plan, graph["roster_version"]
    rosters = {version: observations.rosters[version]}
    arguments: tuple[object, ...] = exports.paths, rosters, plan.seed, True, None, {}, [("", graph)]
    return dict(_call_earlier_release(str(plan.earlier_python), "_compute_graphs", *arguments))[""]


def _call_earlier_release(python: str, function_name: str, *arguments: object) -> Any:
    """Call a function of this module in the interpreter `python`. No value may have a type of the product."""
    request = pickle.dumps((function_name, arguments))
    root = Path(__file__).parent.parent
    return pickle.loads(subprocess.check_output([python, "-m", __name__], input=request, cwd=root))


def _compute_bodies(
    paths: dict[str, tuple[Path, ...]],
    seed: int,
    dictionary: Json,
    cohort: Json,
    site: str,
    queries: list[Json],
) -> list[bytes]:
    inputs = _ExportInputs(msgspec.convert(dictionary, Dictionary), paths, seed)
    cohort_id = inputs._add_cohort(site, msgspec.convert(cohort, RosterCohort)).cohort_id
    keys = [AnswerKey(site, cohort_id, query) for query in msgspec.convert(queries, list[Query])]
    inputs.get_answers(keys)
    return [inputs._bodies[cohort_id][key.query] for key in keys]


def _derive_content(paths: dict[str, tuple[Path, ...]], seed: int, sources: Json) -> bytes:
    roster = msgspec.convert(sources, Roster)
    inputs = _ExportInputs(roster.dictionary, paths, seed)
    roster = replace(inputs.repeat_roster(roster), test_code_version=TEST_CODE_VERSION)
    return msgspec.msgpack.encode(derive_plan_round(roster, inputs, 1))


def _compute_graphs(
    paths: dict[str, tuple[Path, ...]],
    rosters: dict[str, Json],
    seed: int,
    keeps_plan: bool,
    earlier_python: str | None,
    earlier_queries: dict[str, list[Json]],
    graphs: list[tuple[str, Json]],
) -> list[tuple[str, Json]]:
    results, inputs = [], None
    for version, group in groupby(graphs, key=lambda item: item[1]["roster_version"]):
        published = msgspec.convert(rosters[version], Roster)
        inputs = inputs or _ExportInputs(published.dictionary, paths, seed, earlier_python, earlier_queries)
        roster = inputs.repeat_roster(published) if keeps_plan else inputs.plan_roster(published)
        for search_id, graph in group:
            document = msgspec.convert(graph, GraphDocument)
            inspector = Inspector(roster, inputs, DecidedTests(), 1)
            waiting = read_waiting_records(document)
            expected = build_graph(inspector, document.excluded_sites, document.settings, None, waiting)
            results.append((search_id, msgspec.json.decode(msgspec.json.encode(expected))))
    return results


if __name__ == "__main__":
    _function_name, _arguments = pickle.load(sys.stdin.buffer)
    pickle.dump(globals()[_function_name](*_arguments), sys.stdout.buffer)
