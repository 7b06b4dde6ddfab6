"""The moments for tests between two variables of one subgroup.

Over all records, both residuals keep the product of the selector and each common cause. Within the subgroup
they do not.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import select_cells
from fedcausal.independence.moment.moments import ABSENT, Moments
from fedcausal.protocol.dictionary import Dictionary


def list_subgroups(dictionary: Dictionary) -> list[tuple[int, NDArray[np.bool_]]]:
    """Return each distinct `applies_if` condition's selector, and which variables have that condition."""
    groups: dict[tuple[int, frozenset[str]], NDArray[np.bool_]] = {}
    for subgroup in dictionary.subgroups:
        key = dictionary.get_index(subgroup.selector), frozenset(subgroup.levels)
        is_member = groups.setdefault(key, np.zeros(len(dictionary.names), np.bool_))
        is_member[dictionary.get_index(subgroup.name)] = True
    return [(selector, is_member) for (selector, _), is_member in groups.items()]


def select_variables(moments: Moments, is_selected: NDArray[np.bool_]) -> Moments:
    """Return the moments of some variables of the dictionary. Their tests keep their bits."""
    variables = np.flatnonzero(is_selected & (moments.positions != ABSENT))
    selected, sizes = moments.positions[variables], np.diff(moments.starts)
    positions, starts = np.full_like(moments.positions, ABSENT), np.append(0, sizes[selected].cumsum())
    positions[variables] = np.arange(len(variables))
    features = np.arange(starts[-1]) + (moments.starts[selected] - starts[:-1]).repeat(sizes[selected])
    return moments._replace(
        positions=positions,
        starts=starts,
        matrix=select_cells(moments.matrix, features),
        slots=moments.slots[features],
        noise_gains=moments.noise_gains[features],
        tail_weights=moments.tail_weights[features],
        curvatures=moments.curvatures[selected],
        inverse_counts=select_cells(moments.inverse_counts, selected),
        pair_noises=select_cells(moments.pair_noises, selected),
        pair_shifts=select_cells(moments.pair_shifts, selected),
        pair_shares=select_cells(moments.pair_shares, selected),
    )


def restrict_moments(moments: Moments, is_member: NDArray[np.bool_]) -> Moments:
    """Undo `extend_subgroups` for the members. Other variables keep their covariances over all records."""
    members, shares = moments.positions[is_member & (moments.positions != ABSENT)], moments.pair_shares
    own_shares, owners = shares.diagonal(), np.repeat(np.arange(len(shares)), np.diff(moments.starts))
    factors, member_shares = np.ones_like(shares), np.ones_like(own_shares)
    factors[members], member_shares[members] = np.sqrt(own_shares / shares[members]), own_shares[members]
    factors[:, members] = factors[members].T
    count_ratios = np.minimum.outer(member_shares, member_shares)
    pair_shares = shares.copy()
    pair_shares[np.ix_(members, members)] = 1
    return moments._replace(
        matrix=moments.matrix * select_cells(factors, owners),
        noise_gains=moments.noise_gains * member_shares[owners],
        inverse_counts=(moments.inverse_counts / count_ratios).astype(np.float32),
        pair_noises=(moments.pair_noises / count_ratios).astype(np.float32),
        pair_shifts=(moments.pair_shifts / np.sqrt(count_ratios)).astype(np.float32),
        pair_shares=pair_shares,
    )
