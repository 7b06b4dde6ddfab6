"""Finds the conditioning sets that are most likely to separate a pair that is dependent given the parents."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import chain, compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.omitted_terms import OmittedTerms
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances, compute_shifts, predict_subsets

# A set differs from the parents by some of this many variables, each of which removes this share of the
# effect.
_MAX_TOGGLE_COUNT, _MIN_SHIFT = 6, 0.05
# [index of a set, toggle], as in `predict_subsets`.
_IS_TOGGLED = np.arange(1 << _MAX_TOGGLE_COUNT)[:, None] >> np.arange(_MAX_TOGGLE_COUNT) & 1 > 0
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
    is_similar = _find_similar_variables(summary, x) | _find_similar_variables(summary, y)
    is_joined = is_linked[x] & is_linked[y] | _find_imprecise_paths(summary, test, is_linked)
    # A parent of most sampled graphs is missing from `given` if no site holds it with all the others.
    is_joined |= orders.parent_shares[y] > 0.5
    for derived, main_input in summary.main_inputs.items():
        # A wrong order puts the effects of a derived variable before its main input, and links them to it.
        ends = [item for item in (x, y) if item not in summary.inputs[derived]]
        is_joined[derived] |= bool(ends) and all(
            _may_be_effect(item, main_input, is_linked, orders) for item in ends
        )
    is_added = (is_joined | is_similar) & ~(is_excluded[:, x] & is_excluded[:, y])
    is_added[[item for item in summary.list_block_rivals(y) if not is_excluded[item, x]]] = True
    optional = [
        item for item in np.flatnonzero(is_added).tolist() if item not in given and item != x and item != y
    ]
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
    sets: list[frozenset[int]] = []
    for item in chain(biased, _search_subsets(summary, test, optional, sampled)):
        item = summary.add_selectors(item) - {x, y}
        if not _is_determined(summary, y, item) and (item := reduce_set(item)) not in (given, *sets):
            sets.append(item)
        if len(sets) == parameters.MAX_ALTERNATIVE_COUNT:
            break
    block_sets = [*map(reduce_set, _list_block_sets(summary, test, neighbourhoods))]
    block_sets += _list_effect_sets(summary, test, neighbourhoods, orders)
    return [item for item in dict.fromkeys([*block_sets, *sets]) if item != given]


@cache_results
def _find_similar_variables(summary: Summary, variable: int) -> NDArray[np.bool_]:
    starts, matrix, _ = summary.correlations
    is_similar = np.abs(matrix[starts[variable], starts[:-1]]) > _MIN_COPY_CORRELATION
    # A derived variable is only as close to a third variable as its inputs are.
    is_similar[list(summary.inputs)] = False
    return is_similar


def _may_be_effect(variable: int, main_input: int, is_linked: NDArray[np.bool_], orders: Orders) -> bool:
    """Return whether `variable` precedes `main_input`, but may be an effect of its derived variable."""
    get_position = orders.consensus.index
    return bool(is_linked[variable, main_input]) and get_position(variable) < get_position(main_input)


def _list_effect_sets(
    summary: Summary, test: Test, neighbourhoods: Neighbourhoods, orders: Orders
) -> Iterator[frozenset[int]]:
    """Yield the sets that separate `x` from an input `y`, if it is an effect of the derived variable."""
    x, y, given, _ = test.key
    for derived, inputs in summary.inputs.items():
        if y not in inputs or x in inputs or neighbourhoods.is_excluded[derived, x]:
            continue
        main_input = summary.main_inputs[derived]
        if y == main_input or _may_be_effect(x, main_input, neighbourhoods.is_linked, orders):
            causes = np.flatnonzero(orders.parent_shares[x] > 0.5).tolist()
            yield summary.add_selectors(given.union(causes) - inputs | {derived}) - {x, y}


def _list_block_sets(
    summary: Summary, test: Test, neighbourhoods: Neighbourhoods
) -> Iterator[frozenset[int]]:
    """Yield the sets in which a derived variable and its inputs replace each other, if `x` is one of them."""
    x, y, given, _ = test.key
    for derived, inputs in summary.inputs.items():
        if x != derived and x not in inputs:
            continue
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
    summary: Summary, test: Test, optional: list[int], sampled: Sequence[frozenset[int]]
) -> Iterator[frozenset[int]]:
    """Yield the sets that differ from that of `test` by some of `optional`, and whose predicted effect
    may be 0. The best comes first.
    """
    (x, y, given, _), starts = test.key, summary.correlations.starts
    positions = test.positions if test.positions[0] < starts[x + 1] - starts[x] else (0, test.positions[1])
    effect = test.effect or 1e-9
    # A shift of -1 removes the effect.
    shifts = (compute_shifts(summary, x, y, given, optional, positions) / effect).tolist()
    ranks = sorted((rank for rank, shift in enumerate(shifts) if shift < -_MIN_SHIFT), key=shifts.__getitem__)
    toggles = tuple(optional[rank] for rank in ranks[:_MAX_TOGGLE_COUNT])
    predictions = _predict_sets(summary, x, y, given, toggles, tuple(sampled), positions)
    changes, understated, path_variances, toggle_costs = predictions
    set_shifts = changes / effect
    margins = np.minimum(
        parameters.INDEPENDENT_Z * np.sqrt(test.error**2 + path_variances) / abs(effect), 0.7
    )
    # Selectively missing values can shrink a variable's correlations, and so its predicted path.
    tolerances = (parameters.SHIFT_TOLERANCE + understated * (set_shifts > -1)) * np.maximum(-set_shifts, 0)
    remainders = np.abs(1 + set_shifts)
    [indices] = (remainders < tolerances + margins).nonzero()
    for index in indices[(remainders + toggle_costs)[indices].argsort(kind="stable")].tolist():
        if index < 1 << len(toggles):
            yield given.symmetric_difference(compress(toggles, _IS_TOGGLED[index].tolist()))
        else:
            yield sampled[index - (1 << len(toggles))]


@cache_results
def _predict_sets(
    summary: Summary,
    x: int,
    y: int,
    given: frozenset[int],
    toggles: tuple[int, ...],
    sampled: Sequence[frozenset[int]],
    positions: tuple[int, int],
) -> Floats:
    """Return one column for each set of `predict_subsets`, and then for each of `sampled`.

    The rows have the change of the effect, the largest of `unadjusted_shares` and the sum of the path
    variances of the added members, and the cost of the difference from `given`.
    """
    starts, shares = summary.correlations.starts, summary.unadjusted_shares
    rows = [int(starts[x]) + positions[0], int(starts[y]) + positions[1]]
    variances = _estimate_path_variances(summary, *rows)
    covariances, first, second = predict_subsets(summary, x, y, given, toggles, positions)
    is_toggled, members = _IS_TOGGLED[: len(covariances), : len(toggles)], list(toggles)
    is_added = is_toggled & np.array([item not in given for item in toggles], np.bool_)
    figures = np.empty((4, len(covariances) + len(sampled)))
    figures[:, : len(covariances)] = (
        covariances,
        (is_added * shares[members]).max(axis=1, initial=0),
        (is_added * variances[members]).sum(axis=1),
        is_toggled.sum(axis=1),
    )
    for column, item in enumerate(sampled, len(covariances)):
        block = compute_covariances(summary.get_matrix(y, x), rows, summary.list_rows(sorted(item)))
        added = sorted(item - given)
        figures[:, column] = (
            block[0, 1],
            shares[added].max(initial=0),
            variances[added].sum(),
            len(item ^ given),
        )
    figures[0] = (figures[0] - covariances[0]) / np.sqrt(first[0] * second[0])
    figures[3] = _TOGGLE_COST * np.minimum(figures[3], 3)
    return figures


def _find_imprecise_paths(summary: Summary, test: Test, is_linked: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which neighbours of one end have too few records to confirm or exclude a link to the other."""
    (x, y, _, _), starts = test.key, summary.correlations.starts
    rows = int(starts[x]), int(starts[y])
    is_suspected = _read_feature(summary, rows[0])[2] & _read_feature(summary, rows[1])[2]
    is_imprecise = _estimate_path_variances(summary, *rows) > (_MIN_PATH_ERROR_RATIO * test.error) ** 2
    return np.asarray(is_suspected & is_imprecise & (is_linked[x] | is_linked[y]))


def _estimate_path_variances(summary: Summary, first: int, second: int) -> Floats:
    """Return, by variable, the error variance of the product of its correlations with two features.

    It exceeds that of the pair's own test if only a small site has the variable.
    """
    first_values, first_errors, _ = _read_feature(summary, first)
    second_values, second_errors, _ = _read_feature(summary, second)
    return (first_errors * second_values) ** 2 + (second_errors * first_values) ** 2


@cache_results
def _read_feature(summary: Summary, row: int) -> tuple[Floats, Floats, NDArray[np.bool_]]:
    """Return by variable the correlation of its first feature, its error, and whether it may be real."""
    starts, matrix, errors = summary.correlations
    values, own_errors = matrix[row, starts[:-1]], errors[row, starts[:-1]]
    # An unobserved pair has an infinite error.
    return values, np.minimum(own_errors, 1), np.abs(values) > parameters.PRECISION_Z * own_errors


def _is_determined(summary: Summary, variable: int, given: frozenset[int]) -> bool:
    return any(
        (variable == derived or variable in inputs)
        and (inputs | {derived}) - {variable} <= given
        and (variable == derived or not summary.is_binary(derived))
        for derived, inputs in summary.inputs.items()
    )
