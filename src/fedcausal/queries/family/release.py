"""Computes a cohort's answer to a family query: one pass, one noisy vector, and the count gate.

Sensitivity. Multiply each sum by the root of its precision. `kernel.py` shows that a record's exact
contribution to that vector has a squared norm of at most B, the sum of the allowances. B and the
precisions depend only on the query and on released answers. Three kinds of rounding add to the norm:

1. The kernel computes norms in float32, from sums of positive numbers. With at most 4,096 families of 67
   terms the relative error is under 4,300 * 2**-24, which `_FLOAT_MARGIN` covers.
2. It rounds w r and u to integers. `_bound_rounding_error` bounds the norm of the difference.
3. The scaled sums are rounded to integers. Between two cohorts that adds at most 1 to each difference, and
   float64 arithmetic less than another 1, since the scaled sums are under 2**50.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.queries.family.allocation import Allocation, Tuning, allocate_noise
from fedcausal.queries.family.answer import (
    FamilySums,
    encode_family_answer,
    get_triangle_indices,
    unpack_family,
)
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE, CompleteCases
from fedcausal.queries.family.features import MAX_INTEGER, FeatureTables, Floats, sum_in_order
from fedcausal.queries.family.kernel import LOW_RESIDUAL_DIVISOR
from fedcausal.queries.family.models import Model, assign_chains, build_models
from fedcausal.queries.family.noise_floor import Precisions, split_precisions
from fedcausal.queries.family.sums import compute_exact_sums
from fedcausal.queries.follow_up import TruncatedTable, shorten_horizons
from fedcausal.queries.marginal.answer import decode_marginals, decode_time_marginals
from fedcausal.queries.moment.copies import count_copies
from fedcausal.queries.subgroups import SubgroupTable, find_selectors

_SUM_RHO_SHARE = 1 - GATE_RHO_SHARE
_FLOAT_MARGIN = 1.001
# The integer that stands for sqrt(B).
_NORM_UNIT = 2.0**20


@dataclass(frozen=True)
class Design:
    """Everything about an answer that is fixed before a record is read."""

    query: FamilyQuery
    tables: FeatureTables
    models: list[Model]
    # None without models.
    allocation: Allocation | None


def build_design(
    dictionary: Dictionary,
    variable_names: Sequence[str],
    marginal_answer: Arrays,
    query: FamilyQuery,
    rho: float,
    max_cell_precision: float,
    tuning: Tuning = Tuning(),  # noqa: B008 (frozen)
    moment_answer: Arrays | None = None,
) -> Design:
    """`max_cell_precision` is the query's part of the noise floor: `floor_share / min_record_count**2`.

    A site passes its `moment_answer`. Without it, a query with copies of a variable gets too little noise.
    """
    used_names = {feature.variable for feature in query.features}
    copy_counts = count_copies(variable_names, moment_answer, used_names) if moment_answer else {}
    marginals = decode_marginals([dictionary.get_variable(name) for name in variable_names], marginal_answer)
    selectors = find_selectors(dictionary, variable_names)
    filters = [item for family in query.families for item in family.filters]
    times = decode_time_marginals(dictionary, variable_names, marginal_answer)
    # The moments have no column of times, so any two may be copies.
    if len(time_names := used_names.intersection(item.variable.name for item in times)) > 1:
        copy_counts |= dict.fromkeys(time_names, len(time_names))
    tables = FeatureTables(
        marginals,
        float(marginal_answer["noise_factor"][0]),
        selectors,
        times,
        filters,
        copy_counts,
        shorten_horizons(dictionary, times),
    )
    if not (models := build_models(query, tables)):
        return Design(query, tables, models, None)
    # A record that leaves a filter moves the sums with its variable and those without it: two cells' loads.
    regressor_names = {factor.variable for model in models for term in model.terms for factor in term.factors}
    max_cell_precision /= 2 ** len(regressor_names.intersection(tables.kept_levels))
    allocation = allocate_noise(
        models, assign_chains(models), _SUM_RHO_SHARE * rho, max_cell_precision, tuning
    )
    return Design(query, tables, models, allocation)


def remove_clipping(design: Design) -> Design:
    """For the pooled reference, whose mechanism adds no noise and so needs no bound."""
    if not design.allocation:
        return design
    return replace(design, allocation=replace(design.allocation, is_clipped=False))


def compute_family_answer(
    table: CohortTable, design: Design, mechanism: Mechanism, thread_count: int = 1
) -> Arrays:
    families: list[FamilySums | None] = [None] * len(design.query.families)
    if not (allocation := design.allocation):
        return encode_family_answer(design.query, families)
    models, cases = design.models, CompleteCases(design.models, design.tables)
    records = SubgroupTable(TruncatedTable(table, design.tables.follow_ups), design.tables.selectors)
    exact = compute_exact_sums(records, design.tables, models, allocation, cases, thread_count)

    precisions = split_precisions(models, allocation.precisions)
    norm_bound = math.sqrt(sum_in_order(allocation.allowances))
    scale = _NORM_UNIT / norm_bound
    multipliers = [scale * np.sqrt(pack_precisions(item)) for item in precisions]
    factors = np.concatenate(
        [list_units(model) * item for model, item in zip(models, multipliers, strict=True)]
    )
    sensitivity = _FLOAT_MARGIN * (norm_bound + _bound_rounding_error(models, precisions, norm_bound))
    noisy_sums, deviation = mechanism.add_noise(
        "sums",
        np.rint(exact.values * factors).astype(np.int64),
        l2_sensitivity=scale * sensitivity + 2 * math.sqrt(len(factors))
        if allocation.is_clipped
        else math.inf,
        rho_share=_SUM_RHO_SHARE,
        count_unit=scale * math.sqrt(allocation.max_cell_precision),
    )

    gates = cases.apply_gate(exact.group_counts, mechanism)
    parts = np.split(noisy_sums, np.cumsum([len(item) for item in multipliers])[:-1])
    for model, part, multiplier, own, flags in zip(
        models, parts, multipliers, precisions, gates, strict=True
    ):
        if flags[0]:
            terms = np.array([term.index for term in model.terms])
            deviations = _list_deviations(own, deviation / scale)
            families[model.index] = unpack_family(
                model.family.size, terms, part / multiplier, deviations, flags
            )
    return encode_family_answer(design.query, families)


def pack_precisions(own: Precisions) -> Floats:
    """Return the precision of each of one model's sums, in the order of `ExactSums.values`."""
    rows, columns = get_triangle_indices(len(own.scores))
    information = own.information[rows] * own.information[columns] / (1 + (rows == columns))
    return np.concatenate([own.record_counts, own.residual_squares, own.scores, information])


def list_units(model: Model) -> Floats:
    """Return what the integer 1 stands for in each of one model's exact sums."""
    units, residual_unit = np.array([term.unit for term in model.terms]), model.max_residual / MAX_INTEGER
    rows, columns = get_triangle_indices(len(units))
    scalars = [1 / (MAX_INTEGER * MAX_INTEGER), residual_unit * residual_unit]
    scores = units * (residual_unit / LOW_RESIDUAL_DIVISOR)
    return np.concatenate([scalars, scores, units[rows] * units[columns] * model.max_variance])


def _bound_rounding_error(
    models: Sequence[Model], precisions: Sequence[Precisions], norm_bound: float
) -> float:
    """Return a bound on the norm by which integer rounding changes one record's contribution.

    Rounding adds to a family's u a vector of weighted length at most e. That changes its information by at
    most sqrt(2) |u| e + e**2 / sqrt(2). Over all families sum(|u|**4) <= 2 B, so by the Cauchy-Schwarz
    inequality the change is at most sqrt(2 sqrt(2 B E)) + sqrt(E / 2), with E = sum(e**4).
    """
    fourth_power_sum = residual_error = 0.0
    for model, own in zip(models, precisions, strict=True):
        squared_units = np.square([term.unit for term in model.terms])
        squared_length = sum_in_order(own.information * squared_units) * model.max_variance / 4
        fourth_power_sum += squared_length * squared_length
        # A term is at most MAX_INTEGER units, and w r is wrong by at most half a unit of its low part.
        score_error = model.max_residual / (2 * LOW_RESIDUAL_DIVISOR)
        residual_error += sum_in_order(own.scores * squared_units) * score_error * score_error
        square_error = model.max_residual * model.max_residual / (MAX_INTEGER - 1)
        residual_error += float(own.residual_squares[0]) * square_error * square_error
    information_error = math.sqrt(2 * norm_bound * math.sqrt(2 * fourth_power_sum)) + math.sqrt(
        fourth_power_sum / 2
    )
    return math.sqrt(information_error * information_error + residual_error)


def _list_deviations(own: Precisions, deviation: float) -> Floats:
    direct = deviation / np.sqrt(np.concatenate([own.record_counts, own.residual_squares, own.scores]))
    return np.concatenate([direct, np.sqrt(deviation / own.information)])
