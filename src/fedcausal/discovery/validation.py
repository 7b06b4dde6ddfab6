"""Checks of search settings that need the dictionary."""

from collections.abc import Sequence

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import SearchSettings, match_knowledge_name
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT

# The limit of `graph.enumeration`, which is not imported here because it loads numba.
MAX_IOD_VARIABLE_COUNT = 6
_MAX_DEPTH = 2**63 - 1


def select_variables(settings: SearchSettings, variable_names: Sequence[str]) -> list[int]:
    """Return the ascending indices of the variables of the search."""
    if settings.variables is None:
        return list(range(len(variable_names)))
    selected_names = set(settings.variables)
    if unknown_names := sorted(selected_names.difference(variable_names)):
        raise InputError(f"variables names {unknown_names[0]!r}, which is not in the dictionary")
    return [index for index, name in enumerate(variable_names) if name in selected_names]


def get_max_depth(settings: SearchSettings) -> int:
    return MAX_GIVEN_COUNT if settings.max_depth is None else min(settings.max_depth, MAX_GIVEN_COUNT)


def check_settings(settings: SearchSettings, dictionary: Dictionary) -> None:
    """Raise InputError if no search can run with `settings`."""
    if (settings.max_depth or 0) > _MAX_DEPTH:
        raise InputError(f"max_depth exceeds {_MAX_DEPTH}; leave it unset for the default")
    variable_count = len(select_variables(settings, dictionary.names))
    if variable_count < 2:
        raise InputError(f"a search needs at least 2 different variables, not {variable_count}")
    if settings.algorithm == "iod" and dictionary.population:
        raise InputError("algorithm 'iod' assumes no selection, so it cannot search a population; use 'fci'")
    if settings.algorithm == "iod" and variable_count > MAX_IOD_VARIABLE_COUNT:
        raise InputError(
            f"algorithm 'iod' takes at most {MAX_IOD_VARIABLE_COUNT} variables, not {variable_count}: "
            "select fewer variables, or use algorithm 'fci'"
        )
    for name in settings.quorum.required_variables or ():
        if not match_knowledge_name(name, dictionary.names):
            raise InputError(f"quorum.required_variables names {name!r}, which is not in the dictionary")
    IndexedKnowledge(settings.knowledge, dictionary)
