"""Keeps the noise on a count at `min_record_count` or more, however row-level answers are combined."""

from collections.abc import Iterable, Mapping

from fedcausal.answers.marginals import decode_marginals
from fedcausal.privacy.count_precision import CountPrecision, NoisyTable, select_excess_tables
from fedcausal.privacy.query_history import QueryHistory, RowLevelCharge
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, is_cell_query, is_table_query
from fedcausal.protocol.site_messages import SearchKind
from fedcausal.site.answering import CohortAnswerer
from fedcausal.site.queries.rowlevel.contingency import CELL_RHO_SHARE
from fedcausal.site.queries.rowlevel.releases import MAX_PRODUCT_RHO_SHARE

# Of the permitted precision. The rest stays available to official searches.
_EXPLORATORY_SHARE = 0.4


def select_excess_queries(
    answerer: CohortAnswerer,
    marginal_body: bytes,
    history: QueryHistory,
    frozen_ids: Iterable[str],
    kind: SearchKind,
    rhos: Mapping[RowLevelQuery, float],
) -> list[RowLevelQuery]:
    """Return those of the unpaid cell queries in `rhos` that would take a count's noise under the floor.

    `frozen_ids` are the members of the answerer's cohort. The result depends on the records only through
    `marginal_body`, which must be charged.
    """
    dictionary, cohort = answerer.dictionary, answerer.cohort
    variables = list(map(dictionary.get_variable, cohort.variable_names))
    marginals = decode_marginals(variables, decode_arrays(marginal_body))
    level_counts = {marginal.variable.name: marginal.level_counts for marginal in marginals}
    max_precision = cohort.noise_plan.min_record_count**-2

    def describe_query(query: RowLevelQuery, rho: float, is_capped: bool = True) -> list[NoisyTable]:
        precision = 2 * rho * (answerer.cell_query_rho_share if is_capped else 1.0)
        # An earlier pool can have had a variable that the dictionary no longer has.
        if not set(query.variable_names).issubset(dictionary.names) or is_table_query(dictionary, query):
            return [NoisyTable(tuple(sorted(query.variable_names)), CELL_RHO_SHARE * precision)]
        if is_cell_query(dictionary, query):
            return [NoisyTable((query.x, query.y), MAX_PRODUCT_RHO_SHARE * precision, has_margins=False)]
        return []

    def remove_excess(charges: Iterable[RowLevelCharge], limit: float) -> list[RowLevelQuery]:
        tables, unknown_precision = list[NoisyTable](), 0.0
        for charge in charges:
            if paid_query := history.get_query(charge.query_id):
                tables += describe_query(paid_query, charge.rho, charge.is_capped)
            else:
                unknown_precision += 2 * CELL_RHO_SHARE * charge.rho
        paid_count = len(tables)
        tables += [table for query in accepted for table in describe_query(query, rhos[query])]
        precision = CountPrecision(tables, level_counts, unknown_precision)
        excess = set(select_excess_tables(precision, len(tables), paid_count, limit))
        return [query for index, query in enumerate(accepted, paid_count) if index not in excess]

    accepted = list(rhos)
    for charges in history.group_charges(frozen_ids):
        if kind == "exploratory":
            exploratory_charges = [charge for charge in charges if charge.kind == kind]
            accepted = remove_excess(exploratory_charges, _EXPLORATORY_SHARE * max_precision)
        accepted = remove_excess(charges, max_precision)
    accepted_queries = set(accepted)
    return [query for query in rhos if query not in accepted_queries]
