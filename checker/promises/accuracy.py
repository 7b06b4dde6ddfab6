"""P6 and P7: each graph equals the pooled reference, and has no edge from differences between sites."""

import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, combinations, groupby
from pathlib import Path

import msgspec

from checker.exports import Exports
from checker.observations import Observations
from checker.study import LINKED_GROUPS, PLANTED_VARIABLES
from checker.wire import Json
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import ExcludedSite, Roster, RosterSite
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.site.data.source import Source, open_source

# A test at level alpha gives a false edge by chance too, but not one with an effect credibly above this.
# Pooling the sites gives the planted variables correlations of 0.4 or more.
MAX_CHANCE_EFFECT = 0.02


class _PooledCohorts(PooledSites):
    """The reference has one cohort for each site, so each added cohort is answered by one of its own."""

    def __init__(self, dictionary: Dictionary, paths: dict[str, Path], roster: Json, seed: int) -> None:
        def open_cohort(cohort: Json) -> Source:
            return open_source(paths[cohort["cohort_id"]], dictionary)

        tables = {site["name"]: open_cohort(site["cohorts"][0]) for site in roster["sites"]}
        super().__init__(dictionary, tables, seed, thread_count=1)
        self._additions = {
            cohort["cohort_id"]: PooledSites(
                dictionary, {site["name"]: open_cohort(cohort)}, seed, thread_count=1
            )
            for site in roster["sites"]
            for cohort in site["cohorts"][1:]
        }

    def build_roster(self) -> tuple[Roster, list[ExcludedSite]]:
        roster, excluded_sites = super().build_roster()
        cohorts = {site.name: site.cohorts for site in roster.sites}
        for addition in self._additions.values():
            [site] = addition.build_roster()[0].sites
            cohorts[site.name] += site.cohorts
        return Roster(roster.dictionary, tuple(RosterSite(*item) for item in cohorts.items())), excluded_sites

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        answers: dict[AnswerKey, Arrays] = {}
        for cohort_id, addition in self._additions.items():
            added_keys = [key for key in keys if key.cohort_id == cohort_id]
            answers.update(zip(added_keys, addition.get_answers(added_keys), strict=True))
        other_keys = [key for key in keys if key not in answers]
        answers.update(zip(other_keys, super().get_answers(other_keys), strict=True))
        return [answers[key] for key in keys]


def check_reference(observations: Observations, exports: Exports, job_count: int = 1) -> Iterator[str]:
    """The same as `fedcausal reference --seed N --roster-from GRAPH`, on the exports that the roster pins."""
    graphs = sorted(observations.graphs.items(), key=lambda item: item[1]["roster_version"])
    compare_graphs = partial(
        _compare_graphs, exports.dictionary, exports.paths, observations.rosters, observations.plan.seed
    )
    if job_count == 1:
        yield from compare_graphs(graphs)
        return
    size = len(graphs) // job_count + 1
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        chunks = [graphs[start : start + size] for start in range(0, len(graphs), size)]
        yield from chain.from_iterable(executor.map(compare_graphs, chunks))


def _compare_graphs(
    dictionary: Dictionary,
    paths: dict[str, Path],
    rosters: dict[str, Json],
    seed: int,
    graphs: list[tuple[str, Json]],
) -> list[str]:
    """`graphs` has search ids with their graphs, grouped by roster version."""
    violations = []
    for version, group in groupby(graphs, key=lambda item: item[1]["roster_version"]):
        # A roster that no replica served violates P2.
        if version not in rosters:
            continue
        sites = _PooledCohorts(dictionary, paths, rosters[version], seed)
        for search_id, graph in group:
            document = msgspec.convert(graph, GraphDocument)
            result = run_reference(sites, document.settings, document.excluded_sites)
            expected = msgspec.json.decode(msgspec.json.encode(result.graph))
            if fields := [name for name in expected | graph if expected.get(name) != graph.get(name)]:
                violations.append(f"graph {search_id} differs from the reference for {version} in {fields}")
    return violations


def check_site_differences(observations: Observations) -> Iterator[str]:
    for search_id, edge in list_false_edges(observations):
        if (effect := edge["weakest_test"]["effect_lower"]) > MAX_CHANCE_EFFECT:
            yield f"graph {search_id} has false edge {edge['source']} - {edge['target']} of effect {effect}"


def list_false_edges(observations: Observations) -> Iterator[tuple[str, Json]]:
    truth = msgspec.json.decode((observations.directory.study_directory / "truth.json").read_bytes())
    true_pairs = {frozenset((edge["source"], edge["target"])) for edge in truth["edges"]}
    for group in LINKED_GROUPS:
        true_pairs |= {frozenset((x.name, y.name)) for x, y in combinations(group, 2)}
    planted_names = {variable.name for variable in PLANTED_VARIABLES}
    for search_id, graph in observations.graphs.items():
        # Leaving out a variable adds true edges, and so can PC's assumption that none is latent.
        has_truth = graph["settings"]["variables"] is None and graph["settings"]["algorithm"] == "fci"
        for edge in graph["edges"]:
            pair = frozenset((edge["source"], edge["target"]))
            if (
                edge["status"] == "adjacent"
                and pair not in true_pairs
                and (has_truth or pair & planted_names)
            ):
                yield search_id, edge
