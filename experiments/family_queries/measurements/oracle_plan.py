"""A realistic plan from a generator's true graph, so that a release is measured apart from any search."""

import copy
from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec.structs import replace

from benchmarks.clinical.development_generator import Registry
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.family_queries import (
    Curve,
    Family,
    FamilyQuery,
    Feature,
    Levels,
    Missing,
    Term,
    build_family_query,
)
from fedcausal.queries.family.answer import FamilySums

CANDIDATE_COUNT = 3
_SECONDARY_WEIGHT = 0.5


def list_features(variable: Variable, degree: int) -> list[Feature]:
    if not variable.is_discrete:
        return [Curve(variable.name, (0.0,) * index + (1.0,)) for index in range(degree)]
    levels = range(len(variable.levels))
    compare = int.__eq__ if variable.type == "categorical" else int.__ge__
    return [
        Levels(variable.name, tuple(float(compare(level, cut)) for level in levels)) for cut in levels[1:]
    ]


def build_plan(registry: Registry, uses_logit: bool = True) -> FamilyQuery:
    """Give each variable its parents, age and sex with curves, two products, and optional false candidates.

    The candidates are the earlier non-parents that correlate most with the variable: the hardest nulls.
    """
    dictionary, nodes = registry.dictionary, [equation.build_node() for equation in registry.equations]
    hidden_names = {node.name for node in nodes if node.is_hidden}
    observed = [node for node in nodes if not node.is_hidden and not node.is_derived]
    table = copy.copy(next(iter(registry.tables.values())))
    table.variable_names = dictionary.names
    values, is_recorded = table.draw_rows(100_000, np.random.default_rng(0))
    correlations = np.abs(np.corrcoef([np.nan_to_num(values[node.name]).clip(0) for node in observed]))
    families = []
    for index, node in enumerate(observed):
        if node.name in ("age", "sex"):
            continue
        parents = [name for name in dict.fromkeys(("age", "sex", *node.parents)) if name not in hidden_names]
        ranked = [observed[other] for other in np.argsort(-correlations[index, :index])]
        candidates = [
            other.name
            for other in ranked
            if other.name not in parents and not other.selector and hidden_names.isdisjoint(other.parents)
        ][: CANDIDATE_COUNT * hidden_names.isdisjoint(node.parents)]
        features = [
            list_features(dictionary.get_variable(name), 5 if name == "age" else 3)
            for name in parents
            if name != node.selector
        ]
        weights: dict[Term, float] = {
            (item,): 1.0 if rank == 0 else _SECONDARY_WEIGHT
            for items in features
            for rank, item in enumerate(items)
        }
        weights |= {(features[0][0], items[0]): _SECONDARY_WEIGHT for items in features[1:3]}
        patterns = {is_recorded[name].tobytes() for name in (node.name, *parents)}
        for name in candidates:
            weights[list_features(dictionary.get_variable(name), 1)[0],] = 1.0
            # The variables of one panel have the same indicator, which would be collinear.
            if is_recorded[name].tobytes() not in patterns:
                patterns.add(is_recorded[name].tobytes())
                weights[Missing(name),] = _SECONDARY_WEIGHT
        variable = dictionary.get_variable(node.name)
        link: Literal["logit", "identity"] = "logit" if uses_logit and variable.is_discrete else "identity"
        response = list_features(variable, 1)[0]
        families.append(
            Family(
                response,
                tuple(weights),
                link,
                optional=tuple(candidates),
                term_weights=tuple(weights.values()),
            )
        )
    return build_family_query(tuple(families))


def eliminate_intercept(sums: FamilySums) -> tuple[np.ndarray, np.ndarray]:
    """Return the slopes' information and scores in a model with the site's own intercept."""
    means = sums.information[0, 1:] / max(sums.information[0, 0], 3 * sums.information_deviations[0, 0])
    return sums.information[1:, 1:] - np.outer(means, sums.information[0, 1:]), sums.scores[
        1:
    ] - means * sums.scores[0]


def take_newton_step(
    query: FamilyQuery, answers: Sequence[Sequence[FamilySums | None]], row_counts: Sequence[int]
) -> FamilyQuery:
    """Return `query` with the coefficients and hints that its exact `answers` give."""
    families = []
    for family, by_site in zip(query.families, zip(*answers, strict=True), strict=True):
        if released := [item for item in by_site if item]:
            information, scores = (
                sum(item.information for item in released),
                sum(item.scores for item in released),
            )
            step = np.linalg.solve(information + np.eye(family.size), scores)
            step /= max(1.0, np.abs(step).max()) if family.link == "logit" else 1.0
            coefficients = np.array(family.coefficients or np.zeros(family.size)) + step
            row_count = sum(count for count, item in zip(row_counts, by_site, strict=True) if item)
            deviation = family.residual_deviation
            if not family.coefficients and family.link == "identity":
                deviation = float(
                    np.sqrt(1 - step @ scores / sum(item.residual_square_sum for item in released))
                )
            share = max(sum(item.record_count for item in released) / row_count, 0.001)
            family = replace(
                family,
                coefficients=tuple(coefficients.tolist()),
                complete_share=min(share, 1.0),
                residual_deviation=deviation,
            )
        families.append(family)
    return replace(query, families=tuple(families))


def scale_coefficients(query: FamilyQuery, factor: float) -> FamilyQuery:
    """A factor of 0.85 stands for the errors of coefficients from round 1. 0 gives a plain Gram matrix."""
    families = [
        replace(
            family,
            coefficients=tuple(factor * value for value in family.coefficients),
            residual_deviation=family.residual_deviation if factor else 1.0,
        )
        for family in query.families
    ]
    return replace(query, families=tuple(families))
