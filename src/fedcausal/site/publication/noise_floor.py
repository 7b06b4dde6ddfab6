"""Keeps the noise on a count at `min_record_count` or more, however row-level answers are combined."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import combinations

from fedcausal.api.site_messages import SearchKind
from fedcausal.privacy.count_precision import CountPrecision, NoisyTable, select_excess_tables
from fedcausal.privacy.query_history import QueryHistory, RowLevelCharge
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, is_cell_query, is_table_query
from fedcausal.queries.marginal.answer import Marginal, decode_marginals, has_tied_median
from fedcausal.queries.regression.releases import MAX_PRODUCT_RHO_SHARE
from fedcausal.queries.row_level.contingency import CELL_RHO_SHARE
from fedcausal.site.publication.answering import CohortAnswerer

# Of the permitted precision. The rest stays available to official searches.
EXPLORATORY_SHARE = 0.4
# Averaging fewer tables than this does not reach the floor.
_MIN_AVERAGED_COUNT = 4
# Each cell of a dense set exceeds `min_record_count` by this many standard deviations of its noise.
_DENSE_MARGIN = 6
# On a regression's precision, for each tied response, whose magnitude feature gives the cell too.
_TIED_RESPONSE_GAIN = 1.5


def find_dense_sets(
    paid_tables: Mapping[RowLevelQuery, bytes], queries: Iterable[RowLevelQuery], min_record_count: int
) -> Iterator[tuple[str, ...]]:
    """Yield the sets of variables that many queries share and that have no small cell, most shared first."""

    def list_subsets(query: RowLevelQuery) -> list[tuple[str, ...]]:
        names = query.variable_names
        return [subset for size in range(2, len(names) + 1) for subset in combinations(names, size)]

    answers = {query: decode_arrays(body) for query, body in paid_tables.items()}
    descending = sorted(answers, key=lambda query: (-answers[query]["counts"].size, query.variable_names))
    smallest_tables = {subset: query for query in descending for subset in list_subsets(query)}
    frequencies = Counter(subset for query in (*descending, *queries) for subset in list_subsets(query))
    for subset, frequency in frequencies.most_common():
        if frequency >= _MIN_AVERAGED_COUNT and (table := smallest_tables.get(subset)):
            counts, deviation = answers[table]["counts"], answers[table]["noise_deviation"][0]
            axes = tuple(axis for axis, name in enumerate(table.variable_names) if name not in subset)
            cells = counts.sum(axes)
            if cells.min() >= min_record_count + _DENSE_MARGIN * deviation * math.sqrt(
                counts.size / cells.size
            ):
                yield subset


def _decode_cohort_marginals(answerer: CohortAnswerer, marginal_body: bytes) -> dict[str, Marginal]:
    variables = list(map(answerer.dictionary.get_variable, answerer.cohort.variable_names))
    return {item.variable.name: item for item in decode_marginals(variables, decode_arrays(marginal_body))}


def _has_dominant_value(marginal: Marginal) -> bool:
    """Return whether a continuous variable is mostly zero, or has a tied median."""
    if marginal.variable.is_discrete or not marginal.observed_count:
        return False
    return bool(marginal.zero_count) or has_tied_median(marginal.quantiles)


def _count_tied_responses(marginals: Mapping[str, Marginal], query: RowLevelQuery) -> int:
    """Return 0 unless each response is discrete or has a dominant value: their product then counts a cell."""
    responses = [marginals.get(name) for name in (query.x, query.y)]
    if all(item and (item.variable.is_discrete or _has_dominant_value(item)) for item in responses):
        return sum(bool(item and not item.variable.is_discrete) for item in responses)
    return 0


def select_counted_queries(
    answerer: CohortAnswerer, marginal_body: bytes, rhos: Mapping[RowLevelQuery, float]
) -> dict[RowLevelQuery, float]:
    """Return the part of `rhos` whose answers give a cell count."""
    marginals = _decode_cohort_marginals(answerer, marginal_body)
    return {
        query: rho
        for query, rho in rhos.items()
        if is_cell_query(answerer.dictionary, query) or _count_tied_responses(marginals, query)
    }


def select_excess_queries(
    answerer: CohortAnswerer,
    marginal_body: bytes,
    history: QueryHistory,
    frozen_ids: Iterable[str],
    dense_sets: Collection[tuple[str, ...]],
    paid_tables: Mapping[RowLevelQuery, bytes],
    kind: SearchKind,
    rhos: Mapping[RowLevelQuery, float],
) -> list[RowLevelQuery]:
    """Return those of the unpaid counted queries in `rhos` that would take a count's noise under the floor.

    `frozen_ids` are the members of the answerer's cohort. The result depends on the records only through
    `marginal_body`, `dense_sets` and the cohort's `paid_tables`, which must come from charged answers.
    """
    dictionary, cohort = answerer.dictionary, answerer.cohort
    marginals = _decode_cohort_marginals(answerer, marginal_body)
    level_counts = {name: marginal.level_counts for name, marginal in marginals.items()}
    gated_missing_names = {name for name, marginal in marginals.items() if not marginal.missing_count}
    max_precision = cohort.noise_plan.min_record_count**-2

    def describe_query(query: RowLevelQuery, rho: float, is_capped: bool = True) -> list[NoisyTable]:
        precision = 2 * rho * (answerer.cell_query_rho_share if is_capped else 1.0)
        # An earlier pool can have had a variable that the dictionary no longer has.
        if not set(query.variable_names).issubset(dictionary.names) or is_table_query(dictionary, query):
            return [NoisyTable(tuple(sorted(query.variable_names)), CELL_RHO_SHARE * precision)]
        if is_cell_query(dictionary, query):
            return [NoisyTable((query.x, query.y), MAX_PRODUCT_RHO_SHARE * precision, has_margins=False)]
        return []

    def compute_pair_precision(query: RowLevelQuery, rho: float) -> float:
        """Of the cell that a regression with a tied response gives. No table has that cell.

        Its noise is never capped, but it counts as if it were. Otherwise a site with a stricter plan would
        refuse most of them. See journal/bugs/floor-omits-small-groups.md.
        """
        response_count = _count_tied_responses(marginals, query)
        gain = _TIED_RESPONSE_GAIN**response_count if response_count else 0.0
        return gain * MAX_PRODUCT_RHO_SHARE * 2 * rho * answerer.cell_query_rho_share

    def remove_excess(charges: Iterable[RowLevelCharge], limit: float) -> list[RowLevelQuery]:
        tables, unknown_precision = list[NoisyTable](), 0.0
        pair_precisions = defaultdict[tuple[str, str], float](float)
        for charge in charges:
            if paid_query := history.get_query(charge.query_id):
                tables += describe_query(paid_query, charge.rho, charge.is_capped)
                pair_precisions[paid_query.x, paid_query.y] += compute_pair_precision(paid_query, charge.rho)
            else:
                unknown_precision += 2 * CELL_RHO_SHARE * charge.rho
        paid_count, cell_queries, regressions = len(tables), [], []
        for query in accepted:
            total = pair_precisions[query.x, query.y] + compute_pair_precision(query, rhos[query])
            if is_cell_query(dictionary, query):
                cell_queries.append(query)
            elif total <= limit:
                pair_precisions[query.x, query.y] = total
                regressions.append(query)
        tables += [table for query in cell_queries for table in describe_query(query, rhos[query])]
        precision = CountPrecision(tables, level_counts, unknown_precision, dense_sets, gated_missing_names)
        excess = set(select_excess_tables(precision, len(tables), paid_count, limit))
        return regressions + [
            query for index, query in enumerate(cell_queries, paid_count) if index not in excess
        ]

    # The count gate empties most tables of a small cohort. They give no count.
    empty_keys = {
        (cohort.cohort_id, compute_query_id(query))
        for query, body in paid_tables.items()
        if not decode_arrays(body)["counts"].any()
    }
    accepted = list(rhos)
    for charges in history.group_charges(frozen_ids, empty_keys):
        if kind == "exploratory":
            exploratory_charges = [charge for charge in charges if charge.kind == kind]
            accepted = remove_excess(exploratory_charges, EXPLORATORY_SHARE * max_precision)
        accepted = remove_excess(charges, max_precision)
    accepted_queries = set(accepted)
    return [query for query in rhos if query not in accepted_queries]
