"""P6 and P7: each graph equals the pooled reference, and has no edge from differences between sites."""

from collections.abc import Iterator, Sequence
from itertools import combinations

import msgspec

from checker.exports import Exports
from checker.observations import Observations
from checker.study import LINKED_GROUPS, PLANTED_VARIABLES
from checker.wire import Json
from fedcausal.protocol.answers import AnswerKey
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

    def __init__(self, exports: Exports, roster: Json, seed: int) -> None:
        def open_cohort(cohort: Json) -> Source:
            return open_source(exports.paths[cohort["cohort_id"]], exports.dictionary)

        tables = {site["name"]: open_cohort(site["cohorts"][0]) for site in roster["sites"]}
        super().__init__(exports.dictionary, tables, seed, thread_count=1)
        self._additions = {
            cohort["cohort_id"]: PooledSites(
                exports.dictionary, {site["name"]: open_cohort(cohort)}, seed, thread_count=1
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


def check_reference(observations: Observations, exports: Exports) -> Iterator[str]:
    """The same as `fedcausal reference --seed N --roster-from GRAPH`, on the exports that the roster pins."""
    for version, roster in observations.rosters.items():
        graphs = {
            key: graph for key, graph in observations.graphs.items() if graph["roster_version"] == version
        }
        if not graphs:
            continue
        sites = _PooledCohorts(exports, roster, observations.plan.seed)
        for search_id, graph in graphs.items():
            document = msgspec.convert(graph, GraphDocument)
            result = run_reference(sites, document.settings, document.excluded_sites)
            expected = msgspec.json.decode(msgspec.json.encode(result.graph))
            if fields := [name for name in expected | graph if expected.get(name) != graph.get(name)]:
                yield f"graph {search_id} differs from the reference for roster {version} in {fields}"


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
