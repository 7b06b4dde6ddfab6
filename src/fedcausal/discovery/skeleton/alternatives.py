"""Finds the conditioning sets that are most likely to separate a pair that is dependent given the parents."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.omitted_terms import OmittedTerms
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances, compute_shifts
from fedcausal.numerics.linear_algebra import multiply, solve

# A set differs from the parents by some of this many variables, each of which removes this share of the
# effect.
_MAX_TOGGLE_COUNT, _MIN_SHIFT = 6, 0.05
# Sets rank by the share of the effect that they leave, plus this for each variable by which they differ.
_TOGGLE_COST = 0.1
# A variable that correlates this much with one end may replace it without a link to the other.
_MIN_COPY_CORRELATION = 0.6
# The pooled matrix mispredicts the paths through a variable with this `unadjusted_shares`.
_MIN_UNADJUSTED_SHARE = 0.3
# A path is imprecise if its error is this many times that of the pair's test.
_MIN_PATH_ERROR_RATIO = 2.0


class Neighbourhoods(NamedTuple):
    # Symmetric: the parents do not separate the pair, or some sampled graphs have its edge.
    is_linked: NDArray[np.bool_]
    # [a, b], by the background knowledge alone: a is an ancestor of b; a is none.
    is_ancestor: NDArray[np.bool_]
    is_excluded: NDArray[np.bool_]


def list_alternative_sets(
    summary: Summary,
    test: Test,
    neighbourhoods: Neighbourhoods,
    orders: Orders,
    omitted_terms: OmittedTerms,
    reduce_set: Callable[[frozenset[int]], frozenset[int]],
) -> list[frozenset[int]]:
    """Return the sets that could be the ancestors of the pair of `test`, and may separate it.

    `reduce_set` removes the members that other tests refute.
    """
    x, y, given, _ = test.key
    is_linked, is_ancestor, is_excluded = neighbourhoods
    starts, matrix, errors = summary.correlations
    is_similar: NDArray[np.bool_] = np.asarray(
        (np.abs(matrix[np.ix_(starts[[x, y]], starts[:-1])]) > _MIN_COPY_CORRELATION).any(axis=0)
    )
    # A derived variable is only as close to a third variable as its inputs are.
    is_similar[list(summary.inputs)] = False
    is_joined = is_linked[x] & is_linked[y] | _find_imprecise_paths(summary, test, is_linked)
    is_added = (is_joined | is_similar) & ~(is_excluded[:, x] & is_excluded[:, y])
    is_added[[item for item in summary.list_block_rivals(y) if not is_excluded[item, x]]] = True
    optional = [item for item in np.flatnonzero(is_added).tolist() if item not in given | {x, y}]
    optional += [item for item in sorted(given) if not (is_ancestor[item, x] or is_ancestor[item, y])]
    sampled = [
        item
        for item, count in Counter(orders.list_separating_sets(x, y)).most_common(
            parameters.MAX_SAMPLED_SET_COUNT
        )
        if count > parameters.MIN_PLAUSIBLE_SHARE * len(orders.positions)
        or not _is_determined(summary, x, item)
    ]
    # The pooled matrix cannot predict the path through a variable that shares a product with one end.
    biased = [
        extended
        for item, factors in omitted_terms.list_fellow_effects(x, y).items()
        if is_added[item]
        and item not in given
        and omitted_terms.predict_bias(x, y, extended := given | factors | {item})
        > parameters.SHIFT_TOLERANCE * abs(test.effect)
    ]
    # It mispredicts the path through a selectively recorded parent too, but has the unadjusted correlation.
    is_null = abs(matrix[starts[x], starts[y]]) < parameters.INDEPENDENT_Z * errors[starts[x], starts[y]]
    if (
        is_null
        and not test.positions[0]
        and (summary.unadjusted_shares[sorted(given)] > _MIN_UNADJUSTED_SHARE).any()
    ):
        biased.append(given.difference(optional))
    sets = [
        summary.add_selectors(item) - {x, y}
        for item in biased + _search_subsets(summary, test, optional, sampled)
    ]
    sets = [reduce_set(item) for item in sets if not _is_determined(summary, y, item)]
    sets = [item for item in dict.fromkeys(sets) if item != given][: parameters.MAX_ALTERNATIVE_COUNT]
    block_sets = [*map(reduce_set, _list_block_sets(summary, test, neighbourhoods))]
    block_sets += _list_effect_sets(summary, test, neighbourhoods, orders)
    return [item for item in dict.fromkeys([*block_sets, *sets]) if item != given]


def _list_effect_sets(
    summary: Summary, test: Test, neighbourhoods: Neighbourhoods, orders: Orders
) -> Iterator[frozenset[int]]:
    """Yield the sets that separate `x` from a main input `y`, if it is an effect of the derived variable."""
    x, y, given, _ = test.key
    for derived, inputs in summary.inputs.items():
        if (
            y == summary.main_inputs[derived]
            and x not in inputs
            and not neighbourhoods.is_excluded[derived, x]
        ):
            causes = np.flatnonzero(orders.is_parent[:, x].mean(axis=0) > 0.5).tolist()
            yield summary.add_selectors(given.union(causes) - inputs | {derived}) - {x, y}


def _list_block_sets(
    summary: Summary, test: Test, neighbourhoods: Neighbourhoods
) -> Iterator[frozenset[int]]:
    """Yield the sets in which a derived variable and its inputs replace each other, if `x` is one of them."""
    x, y, given, _ = test.key
    for derived, inputs in summary.inputs.items():
        main_input = summary.main_inputs[derived]
        others = (inputs | {derived}) - {x}
        if (
            x in (derived, main_input)
            and given & others
            and y not in others
            and not summary.is_binary(derived)
        ):
            yield given | others
        if y in inputs or y == derived or neighbourhoods.is_excluded[derived, y]:
            continue
        elif x == derived:
            yield from (given | {item} for item in sorted(inputs - given))
            yield from (given | {item, main_input} for item in sorted(inputs - given) if len(inputs) > 2)
        elif x == main_input and derived not in given:
            yield given | {derived}
        elif x in inputs and derived in given:
            # A derived variable is a common effect of its inputs, so it joins `x` to the others' effects.
            yield (given | inputs) - {x, derived}
        elif x in inputs and x != main_input and main_input in given:
            yield given - {main_input} | {derived}
        elif (
            x in inputs and derived not in given and neighbourhoods.is_linked[y, [derived, main_input]].any()
        ):
            yield given | {derived}


def _search_subsets(
    summary: Summary, test: Test, optional: Iterable[int], sampled: Iterable[frozenset[int]]
) -> list[frozenset[int]]:
    """Return the sets that differ from that of `test` by some of `optional`, and whose predicted effect
    may be 0.
    """
    (x, y, given, _), starts = test.key, summary.correlations.starts
    matrix, sizes = summary.get_matrix(y, x), np.diff(starts)
    positions = test.positions if test.positions[0] < sizes[x] else (0, test.positions[1])
    rows, effect = (starts[[x, y]] + positions).tolist(), test.effect or 1e-9
    base = compute_covariances(matrix, rows, summary.list_rows(sorted(given)))
    # A shift of -1 removes the effect.
    shifts = compute_shifts(summary, x, y, given, positions) / effect
    toggles = sorted(
        (item for item in optional if shifts[item] < -_MIN_SHIFT), key=lambda item: shifts[item]
    )[:_MAX_TOGGLE_COUNT]
    kept = given.difference(toggles)
    covariances = compute_covariances(
        matrix, [*summary.list_rows(toggles), *rows], summary.list_rows(sorted(kept))
    )
    path_variances, costs = _estimate_path_variances(summary, rows), {}
    blocks = {
        kept | included: block
        for included, block in _enumerate_subsets(covariances, toggles, sizes[toggles].tolist())
    }
    blocks |= {item: compute_covariances(matrix, rows, summary.list_rows(sorted(item))) for item in sampled}
    for item, block in blocks.items():
        shift = (block[0, 1] - base[0, 1]) / (effect * np.sqrt(base[0, 0] * base[1, 1]))
        # Selectively missing values can shrink a variable's correlations, and so its predicted path.
        understated = summary.unadjusted_shares[list(item - given)].max(initial=0) * (shift > -1)
        error = np.sqrt(test.error**2 + path_variances[sorted(item - given)].sum())
        margin = min(parameters.INDEPENDENT_Z * error / abs(effect), 0.7)
        if abs(1 + shift) < (parameters.SHIFT_TOLERANCE + understated) * max(-shift, 0) + margin:
            costs[item] = abs(1 + shift) + _TOGGLE_COST * min(len(item ^ given), 3)
    return sorted(costs, key=costs.__getitem__)


def _find_imprecise_paths(summary: Summary, test: Test, is_linked: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which neighbours of one end have too few records to confirm or exclude a link to the other."""
    (x, y, _, _), (starts, matrix, errors) = test.key, summary.correlations
    rows = starts[[x, y]].tolist()
    is_suspected = (np.abs(matrix[rows]) > parameters.PRECISION_Z * errors[rows]).all(axis=0)[starts[:-1]]
    is_imprecise = _estimate_path_variances(summary, rows) > (_MIN_PATH_ERROR_RATIO * test.error) ** 2
    return np.asarray(is_suspected & is_imprecise & (is_linked[x] | is_linked[y]))


def _estimate_path_variances(summary: Summary, rows: list[int]) -> Floats:
    """Return, by variable, the error variance of the product of its correlations with the two `rows`.

    It exceeds that of the pair's own test if only a small site has the variable.
    """
    starts, matrix, errors = summary.correlations
    # An unobserved pair has an infinite error.
    products = np.minimum(errors[rows][:, starts[:-1]], 1) * matrix[rows[::-1]][:, starts[:-1]]
    return np.asarray((products**2).sum(axis=0))


def _is_determined(summary: Summary, variable: int, given: frozenset[int]) -> bool:
    return any(
        variable in (block := inputs | {derived})
        and block - {variable} <= given
        and (variable == derived or not summary.is_binary(derived))
        for derived, inputs in summary.inputs.items()
    )


def _enumerate_subsets(
    covariances: Floats, variables: Sequence[int], sizes: Sequence[int]
) -> Iterator[tuple[frozenset[int], Floats]]:
    """Yield each subset of `variables`, whose features come first, and the other features' covariances
    given it.
    """
    if not variables:
        yield frozenset(), covariances
        return
    size = sizes[0]
    rest, cross = covariances[size:, size:], covariances[:size, size:]
    yield from _enumerate_subsets(rest, variables[1:], sizes[1:])
    slopes = cross / covariances[0, 0] if size == 1 else solve(covariances[:size, :size], cross)
    for subset, block in _enumerate_subsets(rest - multiply(cross.T, slopes), variables[1:], sizes[1:]):
        yield subset | {variables[0]}, block
