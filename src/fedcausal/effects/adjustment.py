"""Whether a graph identifies a total effect by adjustment, and a valid set that sites hold."""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from typing import Literal

import msgspec

from fedcausal.effects.adjustment_criterion import AdjustmentProblem, PossibleGraph, iterate_members
from fedcausal.effects.results import Effect
from fedcausal.graph.pairs import format_marks, isolate_name
from fedcausal.graph.phrases import format_count, join_names, join_some_names
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument, MarkName
from fedcausal.protocol.roster import Roster

AdjustmentStatus = Literal["identified", "no_effect", "not_identified", "not_held"]

_ASSUMPTIONS = "This assumes that the graph is right, and that selection into the data adds no bias."
_PC_ASSUMPTION = " The algorithm pc also assumes that no two variables have an unmeasured common cause."
_REFUSAL_PREFIX = "There is no estimate: "
_TIER_ASSUMPTION = (
    "This is assumed, not shown by the graph: every common cause of {cause} and {result} is among the "
    "variables that are known to precede {cause}."
)


class Adjustment(msgspec.Struct, frozen=True, kw_only=True):
    exposure: str
    outcome: str
    # "not_held": a valid set exists, but no site holds one together with the exposure and the outcome.
    status: AdjustmentStatus
    # A valid set, if the status is "identified" or "not_held".
    given: tuple[str, ...] = ()
    # The sites that hold the exposure, the outcome and the set. Empty if the roster is unknown.
    sites: tuple[str, ...] = ()
    sentences: tuple[str, ...]
    effects: tuple[Effect, ...] = ()
    # The set follows from the tiers under that assumption, and the graph does not identify the effect.
    assumes_no_hidden_confounding: bool = False

    @property
    def refusal_sentence(self) -> str:
        return next((item for item in self.sentences if item.startswith(_REFUSAL_PREFIX)), "")

    def add_refusal(self, cause: str) -> "Adjustment":
        return msgspec.structs.replace(self, sentences=(*self.sentences, f"{_REFUSAL_PREFIX}{cause}."))


def _build_refusal(exposure: str, outcome: str, reason: str) -> Adjustment:
    subject = f"The total effect of {isolate_name(exposure)} on {isolate_name(outcome)}"
    sentences = f"{subject} is not identified by adjustment.", reason
    return Adjustment(exposure=exposure, outcome=outcome, status="not_identified", sentences=sentences)


class AdjustmentFinder:
    def __init__(self, graph: GraphDocument, roster: Roster | None = None) -> None:
        subgroups = roster.dictionary.subgroups if roster else ()
        tiers = list(roster.dictionary.group_tiers().values()) if roster else []
        self._graph = PossibleGraph(graph, roster.dictionary.names if roster else (), subgroups, tiers)
        self._selectors = {item.name: item.selector for item in subgroups}
        # The variables that have a selector.
        self._selected_nodes = sum(
            1 << self._graph.indices[n] for n in self._selectors.keys() & self._graph.indices.keys()
        )
        self._inputs = {item.name: item.inputs for item in roster.dictionary.derivations} if roster else {}
        self._assumptions = _ASSUMPTIONS + ("" if self._graph.allows_confounding else _PC_ASSUMPTION)
        indices, sites = self._graph.indices, roster.sites if roster else ()
        self._site_variables = {
            s.name: sum(1 << indices[n] for n in s.variable_names if n in indices) for s in sites
        }
        self._record_counts = {site.name: site.noisy_record_count for site in sites}
        # A second call for a pair, with preferred sets, often needs the same minimal set.
        self._minimal_sets: dict[tuple[int, int], int] = {}
        self._document, self._dictionary = graph, roster.dictionary if roster else None

    def find_adjustment(
        self, exposure: str, outcome: str, preferred_sets: Iterable[frozenset[str]] = ()
    ) -> Adjustment:
        """Return the first of `preferred_sets` that is valid, or else a minimal set."""
        x, y = self._graph.indices[exposure], self._graph.indices[outcome]
        pair = 1 << x | 1 << y
        problem = AdjustmentProblem(self._graph, x, y, self._find_selectors(pair))
        cause, result = isolate_name(exposure), isolate_name(outcome)
        subject = f"The total effect of {cause} on {result}"

        def build_result(status: AdjustmentStatus, *sentences: str, given: int = 0) -> Adjustment:
            sites = self._list_sites(given | pair) if status == "identified" else ()
            return Adjustment(
                exposure=exposure,
                outcome=outcome,
                status=status,
                given=self._list_names(given),
                sites=sites,
                sentences=sentences,
            )

        if reason := self._describe_records(problem, exposure, outcome):
            return _build_refusal(exposure, outcome, reason)
        if not problem.mediators:
            sentence = f"The graph shows no effect of {cause} on {result}: it has no possibly causal path."
            return build_result("no_effect", sentence, *self._describe_bounds(x, y), self._assumptions)
        permitted = self._find_permitted_covariates(problem.candidates, pair)
        if reason := (
            self._describe_obstacle(problem, x)
            or self._describe_selector(problem.candidates, exposure, outcome)
            or self._describe_selected_path(problem, permitted)
        ):
            return _build_refusal(exposure, outcome, reason)
        largest_sets = (*self._rank_held_sets(problem, pair), problem.candidates)
        usable_sets = (
            s for given in largest_sets for s in self._list_usable_sets(given & permitted, exposure)
        )
        valid_set = next((given for given in usable_sets if self._is_valid_set(problem, given, pair)), None)
        if valid_set is None:
            reason = f"Every valid set fixes {cause}, which the dictionary derives from variables of the set."
            return _build_refusal(exposure, outcome, reason)
        preferred = (
            given
            for given in map(self._find_nodes, preferred_sets)
            if given & permitted == given
            and self._list_usable_sets(given, exposure) == [given]
            and self._is_valid_set(problem, given, pair)
            and self._list_sites(given | pair)
        )
        if (given := next(preferred, None)) is None:
            if (x, y) not in self._minimal_sets:
                self._minimal_sets[x, y] = self._reduce_set(problem, valid_set, pair)
            given = self._minimal_sets[x, y]
        sentence = f"{subject} is identified " + (
            f"by adjusting for {join_some_names(self._list_names(given))}."
            if given
            else "without adjustment."
        )
        site_count = len(self._list_sites(given | pair))
        if not self._site_variables:
            return build_result("identified", sentence, self._assumptions, given=given)
        if not site_count:
            reason = f"But no site holds {join_names([exposure, outcome])} together with a valid set."
            return build_result("not_held", sentence, reason, given=given)
        holders = f"All these variables are held by {format_count(site_count, 'site')}."
        return build_result("identified", sentence, holders, self._assumptions, given=given)

    def assume_adjustment(self, exposure: str, outcome: str) -> Adjustment:
        """Adjust for each variable that precedes the exposure, and may cause it or the outcome directly.

        That set is valid if any set of preceding variables is (VanderWeele and Shpitser, Biometrics 2011).
        """
        graph = self._graph
        x, y = graph.indices[exposure], graph.indices[outcome]
        cause, result, pair = isolate_name(exposure), isolate_name(outcome), 1 << x | 1 << y
        if not graph.has_tier(x):
            raise InputError(
                f"the assumption of no hidden confounding needs a tier for {cause}, in the dictionary or in "
                "the search's knowledge"
            )
        preceding = graph.find_nondescendants(x)
        if preceding >> y & 1:
            return self.find_adjustment(exposure, outcome)
        problem = AdjustmentProblem(graph, x, y, self._find_selectors(pair))
        given = self._list_usable_sets(graph.find_possible_confounders(x, y, preceding), exposure)[0]
        # An estimate conditions on the selectors of all of its variables.
        unaffected = ~graph.find_possible_descendants(1 << x, ~preceding)
        reasons = (
            self._describe_selector(unaffected, exposure, name)
            for name in (outcome, *self._list_names(given))
        )
        if reason := self._describe_records(problem, exposure, outcome) or next(filter(None, reasons), ""):
            return _build_refusal(exposure, outcome, reason)
        names, sites = self._list_names(given), self._list_sites(given | pair)
        subject = f"Assuming no hidden confounding, the total effect of {cause} on {result} is identified"
        sentences = [
            f"{subject} by adjusting for {join_some_names(names)}."
            if given
            else f"{subject} without adjustment.",
            _TIER_ASSUMPTION.format(cause=cause, result=result),
        ]
        if untested := sorted(graph.untested_names.intersection(self._list_names(preceding))):
            listed = join_some_names(untested)
            sentences.append(f"It also assumes that no common cause is among {listed}, which no test has.")
        open_causes = graph.neighbors[x] & graph.find_possible_ancestors(1 << y) & ~preceding & ~pair
        if unordered := [node for node in iterate_members(open_causes) if not graph.arrows[node] >> x & 1]:
            listed = join_some_names([graph.names[node] for node in unordered])
            sentences.append(f"The set leaves out {listed}, which may either precede or follow {cause}.")
        is_held = bool(sites) or not self._site_variables
        if not is_held:
            sentences.append(f"But no site holds {join_names([exposure, outcome])} together with that set.")
        return Adjustment(
            exposure=exposure,
            outcome=outcome,
            status="identified" if is_held else "not_held",
            given=names,
            sites=sites,
            sentences=tuple(sentences),
            assumes_no_hidden_confounding=True,
        )

    def _find_nodes(self, names: Iterable[str]) -> int:
        """A name that is not in the graph makes the set invalid: it has a node beyond all others."""
        return sum({1 << self._graph.indices.get(name, len(self._graph.names)) for name in names})

    def _describe_bounds(self, x: int, y: int) -> list[str]:
        """A separation excludes only the effects above its bound, and so does the lack of a path."""
        graph = self._graph
        descendants, ancestors = (
            graph.find_possible_descendants(1 << x),
            graph.find_possible_ancestors(1 << y),
        )
        bounds = {
            "The pair's separation allows": graph.find_largest_bound(1 << x, 1 << y),
            "The separations that rule out a path allow": graph.find_largest_bound(descendants, ancestors),
        }
        return [
            f"{subject} a partial correlation of up to {math.ceil(1000 * bound) / 1000:g}."
            if bound < 1
            else f"{subject} an effect whose bound is concealed."
            for subject, bound in bounds.items()
            if bound is not None
        ]

    def _describe_obstacle(self, problem: AdjustmentProblem, x: int) -> str:
        if steps := problem.list_invisible_steps():
            if all(self._graph.is_visible(x, node, if_concealed=True) for node in steps):
                return (
                    f"Whether {self._format_path([x, steps[0]])} has an unmeasured common cause depends on "
                    "statistics that are concealed, because a site withholds its evidence."
                )
            step = max(steps, key=lambda node: self._graph.certain_neighbors[x] >> node & 1)
            return (
                f"A causal path may start with {self._format_path([x, step])}, and the graph does not show "
                "that this edge points away from the exposure and has no unmeasured common cause."
            )
        if path := problem.find_open_path(problem.candidates):
            return f"No permitted set is sure to block the non-causal path {self._format_path(path)}."
        return ""

    def _describe_records(self, problem: AdjustmentProblem, exposure: str, outcome: str) -> str:
        """Return why the study's records identify no effect, with or without hidden confounding."""
        if hidden_names := sorted(self._graph.hidden_names & {exposure, outcome}):
            return f"No test with enough power has {join_names(hidden_names)} together with another variable."
        if reason := self._describe_population(exposure):
            return reason
        edge = problem.find_undirected_edge()
        return f"The edge {self._format_path(list(edge))} shows selection bias." if edge else ""

    def _describe_population(self, exposure: str) -> str:
        """Return why selecting the population may condition on an effect of `exposure`."""
        population, dictionary = self._document.population, self._dictionary
        names = [name for name in (population.variable_names if population else ()) if name != exposure]
        if names and dictionary:
            # Imports numba, which the client and a replica do not need otherwise.
            from fedcausal.discovery.knowledge.constraints import IndexedKnowledge

            knowledge = IndexedKnowledge(self._document.settings.knowledge, dictionary)
            may_cause = (knowledge.may_precede & ~knowledge.is_forbidden)[dictionary.get_index(exposure)]
            names = [name for name in names if may_cause[dictionary.get_index(name)]]
        if not names:
            return ""
        return (
            f"The population is defined by {join_names(names)}, and no tier or forbidden edge rules out that "
            f"{isolate_name(exposure)} affects the selection."
        )

    def _describe_selector(self, candidates: int, exposure: str, selected_name: str) -> str:
        """Return why an estimate must not condition on the selectors of `selected_name`.

        `candidates` are the variables that it may condition on.
        """
        graph = self._graph
        earlier_names = [exposure, *self._list_selector_names(exposure)]
        for name in self._list_selector_names(selected_name):
            is_known = name in graph.indices and name not in graph.hidden_names
            if name not in earlier_names and not (is_known and candidates >> graph.indices[name] & 1):
                return (
                    f"{isolate_name(name)} decides where {isolate_name(selected_name)} applies, and the "
                    f"graph does not rule out that {isolate_name(exposure)} affects it."
                )
        return ""

    def _describe_selected_path(self, problem: AdjustmentProblem, permitted: int) -> str:
        if path := problem.find_open_path(permitted):
            return (
                f"A set that blocks the non-causal path {self._format_path(path)} needs a variable whose "
                "selector is no permitted covariate."
            )
        return ""

    def _is_valid_set(self, problem: AdjustmentProblem, given: int, pair: int) -> bool:
        return self._find_reached_nodes(problem, given, pair) is not None

    def _find_reached_nodes(self, problem: AdjustmentProblem, given: int, pair: int) -> int | None:
        """Return the variables that open walks from the exposure reach, or None if `given` is invalid.

        The exports decide whether an estimate conditions on the selectors, so both cases must be valid.
        """
        reached = 0
        for nodes in {given, given | self._find_selectors(given | pair) & problem.candidates}:
            path, own_reached = problem.search_walks(nodes)
            if path:
                return None
            reached |= own_reached
        return reached

    def _find_permitted_covariates(self, candidates: int, pair: int) -> int:
        permitted_names = set(self._list_names(candidates | pair))
        # The estimate conditions on these with any set.
        permitted_names.update(*map(self._list_selector_names, self._list_names(pair)))
        return sum(
            1 << node
            for node in iterate_members(candidates)
            if permitted_names.issuperset(self._list_selector_names(self._graph.names[node]))
        )

    def _find_selectors(self, nodes: int) -> int:
        names = {
            item
            for name in self._list_names(nodes & self._selected_nodes)
            for item in self._list_selector_names(name)
        }
        graph = self._graph
        return sum(1 << graph.indices[name] for name in (names - graph.hidden_names) & graph.indices.keys())

    def _list_selector_names(self, name: str) -> list[str]:
        """Return the variable's selector, that selector's own, and so on."""
        selector = self._selectors.get(name)
        return [selector, *self._list_selector_names(selector)] if selector else []

    def _list_usable_sets(self, given: int, exposure: str) -> list[int]:
        """Return the largest subsets of `given` under which a derived exposure still varies."""
        subsets = [given & ~chain for chain in self._list_input_chains(exposure)]
        return [given] if given in subsets else subsets

    def _list_input_chains(self, name: str) -> list[int]:
        """Return each chain of inputs down to an underived one. A set that meets them all fixes `name`."""
        if name not in self._inputs:
            return [0]
        indices = self._graph.indices
        return [
            chain | (1 << indices[item] if item in indices else 0)
            for item in self._inputs[name]
            for chain in self._list_input_chains(item)
        ]

    def _rank_held_sets(self, problem: AdjustmentProblem, pair: int) -> list[int]:
        """Return the candidates that each site holds. First come those that most records have."""
        record_counts: Counter[int] = Counter()
        for site in self._list_sites(pair):
            record_counts[self._site_variables[site] & problem.candidates] += self._record_counts[site]
        return [given for given, _ in record_counts.most_common()]

    def _reduce_set(self, problem: AdjustmentProblem, given: int, pair: int) -> int:
        """Drop each variable that the set does not need, starting with those that fewest records have."""

        sites = [(self._site_variables[site], self._record_counts[site]) for site in self._list_sites(pair)]

        def count_records(node: int) -> int:
            return sum([record_count for held, record_count in sites if held >> node & 1])

        reached = self._find_reached_nodes(problem, given, pair)
        assert reached is not None
        for node in sorted(iterate_members(given), key=count_records):
            smaller = given & ~(1 << node)
            # Dropping a variable that no walk reaches opens none, unless its selectors leave the set too.
            if not (reached | self._selected_nodes) >> node & 1:
                given = smaller
            elif (smaller_reached := self._find_reached_nodes(problem, smaller, pair)) is not None:
                given, reached = smaller, smaller_reached
        return given

    def _list_sites(self, nodes: int) -> tuple[str, ...]:
        return tuple(site for site, held in self._site_variables.items() if held & nodes == nodes)

    def _list_names(self, nodes: int) -> tuple[str, ...]:
        return tuple(self._graph.names[node] for node in iterate_members(nodes))

    def _format_path(self, path: list[int]) -> str:
        graph = self._graph

        def get_mark(node: int, other: int) -> MarkName:
            return (
                "arrow"
                if graph.arrows[node] >> other & 1
                else "tail"
                if graph.tails[node] >> other & 1
                else "circle"
            )

        parts = [isolate_name(graph.names[path[0]])]
        for a, b in pairwise(path):
            doubt = "" if graph.certain_neighbors[a] >> b & 1 else " (a possible edge)"
            parts += [format_marks(get_mark(a, b), get_mark(b, a)), isolate_name(graph.names[b]) + doubt]
        return " ".join(parts)
