"""Background knowledge by variable index."""

from collections.abc import Iterable, Sequence
from graphlib import CycleError, TopologicalSorter

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import compute_closure, find_reachable, list_members, pack_rows
from fedcausal.independence.moment.subgroup_tests import list_subgroups
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge, match_knowledge_name

# These bound the time that one request takes.
MAX_PATTERN_COUNT = 1000
MAX_PATTERN_LENGTH = 256
# Of the pairs that the edges match, counted once for each edge. All pairs of 2,000 variables are 4 million.
MAX_MATCHED_PAIR_COUNT = 50_000_000


class _NameResolver:
    """Finds variables by name. In a name that no variable has, `*` stands for any text."""

    def __init__(self, variable_names: Sequence[str]) -> None:
        self._names = variable_names
        self._matches = {name: [index] for index, name in enumerate(variable_names)}

    def find_indices(self, name: str, parameter: str) -> list[int]:
        if name not in self._matches:
            if len(name) > MAX_PATTERN_LENGTH:
                raise InputError(f"{parameter} has a name of over {MAX_PATTERN_LENGTH} characters")
            if len(self._matches) >= len(self._names) + MAX_PATTERN_COUNT:
                raise InputError(f"{parameter} has more than {MAX_PATTERN_COUNT} different names with '*'")
            self._matches[name] = match_knowledge_name(name, self._names)
        if not self._matches[name]:
            raise InputError(f"{parameter} names {name!r}, which matches no variable of the dictionary")
        return self._matches[name]


def _find_later_pairs(tiers: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return [a, b]: both variables have a tier, which -1 denies, and that of a is later."""
    return np.asarray((tiers[:, np.newaxis] > tiers) & (tiers >= 0))


class IndexedKnowledge:
    """Matrices are indexed [cause, effect]. Raises InputError if the knowledge contradicts itself.

    The dictionary's declarations are required edges: from each input to its derived variable, and from a
    selector to the variable that exists only for some of its levels. The tiers of the dictionary and those
    of `knowledge` are two separate orderings, and both apply.
    """

    def __init__(self, knowledge: Knowledge, dictionary: Dictionary) -> None:
        self._names = dictionary.names
        self._resolver = _NameResolver(self._names)
        tiers = self._assign_tiers(knowledge)
        self._dictionary_tiers = np.full(len(self._names), -1)
        for tier in dictionary.tiers:
            self._dictionary_tiers[dictionary.get_index(tier.name)] = tier.number
        self.may_precede = ~(_find_later_pairs(tiers) | _find_later_pairs(self._dictionary_tiers))
        self._check_tier_agreement(tiers)
        is_closed = np.isin(tiers, knowledge.forbidden_within_tiers)
        self.is_forbidden = self._create_matrix(knowledge.forbidden, "knowledge.forbidden")
        self.is_forbidden |= (tiers[:, np.newaxis] == tiers) & is_closed & ~np.eye(len(tiers), dtype=np.bool_)
        self.is_required = self._create_matrix(knowledge.required, "knowledge.required")
        # For each derived variable.
        self.inputs = {
            dictionary.get_index(item.name): np.array(list(map(dictionary.get_index, item.inputs)))
            for item in dictionary.derivations
        }
        self.is_declared = is_declared = np.zeros_like(self.is_required)
        for variable, inputs in self.inputs.items():
            is_declared[inputs, variable] = True
        for subgroup in dictionary.subgroups:
            is_declared[dictionary.get_index(subgroup.selector), dictionary.get_index(subgroup.name)] = True
        # A variable that the population fixes is constant, so it is neither a cause nor an effect.
        is_constant = np.isin(
            self._names, dictionary.population.constant_names if dictionary.population else ()
        )
        is_declared[is_constant] = is_declared[:, is_constant] = False
        self.is_required |= is_declared
        self.subgroups = list_subgroups(dictionary)
        self._check_required_edges(
            "knowledge.required" + " with the dictionary's declarations" * bool(is_declared.any())
        )
        self.must_precede = self.is_required | ~self.may_precede.T
        # The variables that define the population.
        names = dictionary.population.variable_names if dictionary.population else ()
        self.population_variables = [dictionary.get_index(name) for name in names]

    @property
    def may_cause_selection(self) -> NDArray[np.bool_]:
        """By variable: it is, or may be a cause of, a variable that defines the population."""
        return np.asarray((self.may_precede & ~self.is_forbidden)[:, self.population_variables].any(axis=1))

    def select_variables(self, variables: Sequence[int], dictionary: Dictionary) -> "IndexedKnowledge":
        """Return the knowledge about the ascending `variables`. `dictionary` has only those."""
        selected, cells = IndexedKnowledge(Knowledge(), dictionary), np.ix_(variables, variables)
        selected.may_precede, selected.is_forbidden = self.may_precede[cells], self.is_forbidden[cells]
        selected.is_required, selected.is_declared = self.is_required[cells], self.is_declared[cells]
        # A chain through other variables orders its ends too.
        selected.must_precede = compute_closure(self.must_precede)[cells] & ~np.eye(
            len(variables), dtype=np.bool_
        )
        return selected

    def _assign_tiers(self, knowledge: Knowledge) -> np.ndarray:
        """Return each variable's tier, or -1."""
        tiers = np.full(len(self._names), -1)
        for tier, names in enumerate(knowledge.tiers):
            for index in (
                index
                for name in dict.fromkeys(names)
                for index in self._resolver.find_indices(name, "knowledge.tiers")
            ):
                if tiers[index] not in (-1, tier):
                    raise InputError(
                        f"knowledge.tiers has {self._names[index]!r} in tiers {tiers[index] + 1} and "
                        f"{tier + 1}, counted from 1"
                    )
                tiers[index] = tier
        for tier in knowledge.forbidden_within_tiers:
            if not 0 <= tier < len(knowledge.tiers):
                raise InputError(
                    f"knowledge.forbidden_within_tiers has index {tier}, "
                    f"but there are {len(knowledge.tiers)} tiers"
                )
        return tiers

    def _check_tier_agreement(self, tiers: NDArray[np.int64]) -> None:
        """Two orderings by tier form a cycle only if they order some pair oppositely."""
        numbers = self._dictionary_tiers
        for first, second in np.argwhere(_find_later_pairs(tiers).T & _find_later_pairs(numbers))[:1]:
            raise InputError(
                f"knowledge.tiers puts {self._names[first]!r} before {self._names[second]!r}, but the "
                f"dictionary gives them the tiers {numbers[first]} and {numbers[second]}"
            )

    def _create_matrix(self, pairs: Iterable[tuple[str, str]], parameter: str) -> np.ndarray:
        matrix = np.zeros((len(self._names), len(self._names)), np.bool_)
        pair_count = 0
        for pair in dict.fromkeys(pairs):
            causes, effects = (self._resolver.find_indices(name, parameter) for name in pair)
            if causes == effects and len(causes) == 1:
                raise InputError(f"{parameter} has an edge from {pair[0]!r} to itself")
            pair_count += len(causes) * len(effects)
            if pair_count > MAX_MATCHED_PAIR_COUNT:
                raise InputError(f"the edges of {parameter} match more than {MAX_MATCHED_PAIR_COUNT} pairs")
            matrix[np.ix_(causes, effects)] = True
        np.fill_diagonal(matrix, False)
        return matrix

    def _check_required_edges(self, parameter: str) -> None:
        children = pack_rows(self.is_required)
        try:
            TopologicalSorter(
                {cause: list_members(effects) for cause, effects in enumerate(children)}
            ).prepare()
        except CycleError as error:
            cycle = " -> ".join(self._names[index] for index in reversed(error.args[1]))
            raise InputError(f"{parameter} has a cycle: {cycle}") from None
        for cause, forbidden in enumerate(pack_rows(self.is_forbidden | ~self.may_precede)):
            for effect in list_members(find_reachable(children, children[cause]) & forbidden):
                source = "a forbidden edge or tier" if self.may_precede[cause, effect] else "knowledge.tiers"
                if self._dictionary_tiers[cause] > self._dictionary_tiers[effect] >= 0:
                    source = "the dictionary's tier column"
                raise InputError(
                    f"{parameter} makes {self._names[cause]!r} a cause of {self._names[effect]!r}, "
                    f"which {source} rules out"
                )
