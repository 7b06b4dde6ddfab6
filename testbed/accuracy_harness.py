"""Runs a default search on hand-written generators and compares the graph with the generating DAG."""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import combinations

import numpy as np

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference


@dataclass(frozen=True)
class Case:
    """`generate(rng, row_count, site_index)` returns one site's columns; NaN is a missing value.

    `edges` lists the DAG as "cause>effect" words. A node that no site has a column for is latent.
    A boolean column is binary. `level_counts` declares the other discrete ones as (type, level count).
    """

    generate: Callable
    edges: str
    level_counts: dict = field(default_factory=dict)
    bounds: dict = field(default_factory=dict)
    derivations: tuple = ()
    subgroups: tuple = ()
    # The `time` of each is a column too, but no variable. An outcome that is not boolean is a count.
    follow_ups: tuple = ()
    dates: tuple = ()
    # The variables that are too sparse to release. Only these may be published as latent.
    unreleased_variables: tuple = ()

    def list_edges(self):
        return [tuple(word.split(">")) for word in self.edges.split()]


def build_study(case, row_counts, seed):
    """Return the dictionary, and the table of each site."""
    variables, tables = {}, {}
    for site_index, row_count in enumerate(row_counts):
        columns = case.generate(np.random.default_rng([seed, site_index]), row_count, site_index)
        for name, values in columns.items():
            variables[name] = _declare_variable(case, name, values)
        tables[f"site{site_index:02}"] = MemoryTable(
            {name: _encode_column(variables[name], values) for name, values in columns.items()}
        )
    times = {item.time for item in case.follow_ups}
    dictionary = build_dictionary(
        [item for item in variables.values() if item.name not in times],
        case.derivations,
        case.subgroups,
        follow_ups=case.follow_ups,
        counts=[item.name for item in case.follow_ups if not variables[item.name].is_discrete],
        dates=case.dates,
    )
    return dictionary, tables


def _declare_variable(case, name, values):
    if values.dtype == np.bool_:
        return Variable(name, "binary", ("0", "1"))
    if name in case.level_counts:
        variable_type, level_count = case.level_counts[name]
        return Variable(name, variable_type, tuple(map(str, range(level_count))))
    return Variable(name, "continuous", (), *case.bounds.get(name, (None, None)))


def _encode_column(variable, values):
    if not variable.is_discrete:
        return values.astype(np.float32)
    return np.nan_to_num(values.astype(np.float64), nan=MISSING_CODE).astype(np.uint8)


def search_case(case, row_counts, seed=1, has_noise=True, settings=SearchSettings()):  # noqa: B008 (frozen)
    dictionary, tables = build_study(case, row_counts, seed)
    sites = PooledSites(dictionary, tables, seed if has_noise else None, thread_count=1)
    return run_reference(sites, settings)


def find_ancestors(edges, nodes):
    """Return `nodes` and all their ancestors."""
    ancestors = set(nodes)
    while parents := {cause for cause, effect in edges if effect in ancestors} - ancestors:
        ancestors |= parents
    return ancestors


def is_separable(edges, x, y, observed):
    """Return whether the observed ancestors of x and y separate them in the moral graph of all ancestors."""
    ancestors = find_ancestors(edges, (x, y))
    families = [{node, *(cause for cause, effect in edges if effect == node)} for node in ancestors]
    reached, blocked = {x}, set(observed) - {x, y}
    while added := set().union(*(family for family in families if family & reached)) - blocked - reached:
        reached |= added
    return y not in reached


def list_held_pairs(case, site_names):
    """Return the sorted pairs of which one of `site_names`, from `build_study`, has values."""
    pairs = set()
    for site_index in (int(name.removeprefix("site")) for name in site_names):
        columns = case.generate(np.random.default_rng(site_index), 10_000, site_index)
        names = sorted(name for name, values in columns.items() if not np.isnan(values).all())
        pairs.update(combinations(names, 2))
    return pairs


def find_errors(case, graph):
    """Return the graph's disagreements with the DAG, as lists of text by kind.

    An `unresolved` pair makes no claim on adjacency, so it is listed apart and is never a false edge.
    A true edge that is `never_observed` is missed, unless no site has values of both of its variables.
    """
    dag = case.list_edges()
    latent_names = set(graph.latent_variables) & set(case.unreleased_variables)
    observed = [name for name in graph.variables if name not in latent_names]
    true_pairs = {pair for pair in combinations(observed, 2) if not is_separable(dag, *pair, observed)}
    errors = {"false": [], "missed": [], "wrong_marks": [], "unresolved": []}
    for edge in graph.edges:
        pair = tuple(sorted((edge.source, edge.target)))
        if edge.status == "unresolved":
            errors["unresolved"].append("-".join(pair) + ("" if pair in true_pairs else " (no edge)"))
        elif pair not in true_pairs:
            errors["false"].append("-".join(pair))
        for end, other, mark in (
            (edge.source, edge.target, edge.source_mark),
            (edge.target, edge.source, edge.target_mark),
        ):
            if mark != "circle" and (mark == "tail") != (end in find_ancestors(dag, [other])):
                errors["wrong_marks"].append(f"{mark} at {end} on {end}-{other}")
    errors["missed"] = [f"{test.x}-{test.y}" for test in graph.separated if (test.x, test.y) in true_pairs]
    if unobserved_pairs := true_pairs.intersection(graph.never_observed):
        held_pairs = unobserved_pairs & list_held_pairs(case, graph.sites)
        errors["missed"] += [f"{x}-{y} (never_observed)" for x, y in sorted(held_pairs)]
    return {kind: entries for kind, entries in errors.items() if entries}
