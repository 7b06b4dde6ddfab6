"""Shows the steward what a search would release from a cohort. Nothing is sent, stored or charged."""

import secrets
import tempfile

import msgspec

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT
from fedcausal.ingest.frozen.cohort import FrozenTable, write_records
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.summary import ColumnSummary, summarize_table
from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.accounting import CONVERSION_DELTA, convert_rho_to_epsilon
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.rowlevel_queries import ROW_LEVEL_RHO_SHARE, get_allowance
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.marginal.answer import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal, decode_marginals
from fedcausal.queries.registry import get_query_rho
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.site.lifecycle.snapshots import check_frozen_records, check_one_row_per_patient
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.site.publication.offer import ApprovedTable
from fedcausal.site.reports import QUERY_NAMES
from fedcausal.site.storage.directory import SiteDirectory


class VariablePreview(msgspec.Struct, frozen=True):
    name: str
    # Exact, so it never leaves the site.
    exact: ColumnSummary
    is_approved: bool
    # The rest is one draw of the noisy marginal answer. 0 means that the variable is withheld.
    noisy_observed_count: int = 0
    noisy_median: float | None = None
    noisy_level_counts: dict[str, int] = {}
    withheld_levels: tuple[str, ...] = ()


class AnswerCost(msgspec.Struct, frozen=True):
    name: str
    max_answer_count: int
    total_rho: float


class CohortPreview(msgspec.Struct, frozen=True):
    record_count: int
    # None if the cohort would be refused as too_few_records.
    noisy_record_count: int | None
    variables: tuple[VariablePreview, ...]
    # Dictionary variables that the cohort has no column for.
    absent_variables: tuple[str, ...]
    costs: tuple[AnswerCost, ...]
    search_rho: float
    search_epsilon: float


def preview_source(
    directory: SiteDirectory, source: MappedSource, dictionary: Dictionary, approval: Approval
) -> CohortPreview:
    """Read the files once, as a snapshot would, into a file without a name, which ends with the process."""
    directory.delete_check_directories()
    with tempfile.TemporaryFile(dir=directory.path) as file:
        write_records(file, source, DEFAULT_THREAD_COUNT)
        records = FrozenTable(file.fileno(), "the temporary copy of an export")
    check_frozen_records(directory, source, records)
    check_one_row_per_patient(source, records)
    return preview_cohort(records, dictionary, approval)


def preview_cohort(table: CohortTable, dictionary: Dictionary, approval: Approval) -> CohortPreview:
    answerer = _create_answerer(table, dictionary, approval)
    cohort, names = answerer.cohort, answerer.cohort.variable_names
    noisy_record_count, marginals = _draw_marginals(answerer)
    costs = [
        AnswerCost(name, 1, get_query_rho(cohort, dictionary, query)) for query, name in QUERY_NAMES.items()
    ]
    row_level_rho = ROW_LEVEL_RHO_SHARE * cohort.noise_plan.search_rho
    costs.append(AnswerCost("row_level", get_allowance(len(names)), row_level_rho))
    search_rho = sum(cost.total_rho for cost in costs)
    return CohortPreview(
        record_count=table.row_count,
        noisy_record_count=noisy_record_count,
        variables=tuple(
            _add_marginal(
                VariablePreview(column.name, column, column.name in names), marginals.get(column.name)
            )
            for column in summarize_table(table, dictionary).columns
        ),
        absent_variables=tuple(sorted(set(dictionary.names) - set(table.variable_names))),
        costs=tuple(costs),
        search_rho=search_rho,
        search_epsilon=convert_rho_to_epsilon(search_rho, CONVERSION_DELTA),
    )


def passes_count_gate(table: CohortTable, dictionary: Dictionary, approval: Approval) -> bool:
    """Return one draw of the gate. Near the threshold, the real draw may differ."""
    try:
        _create_answerer(table, dictionary, approval).compute_bodies([CountQuery()], {})
    except TooFewRecordsError:
        return False
    return True


def _create_answerer(table: CohortTable, dictionary: Dictionary, approval: Approval) -> CohortAnswerer:
    # A key of its own, so that a preview is never a copy of an answer that has not been charged.
    keys = SiteKeys(secrets.token_bytes(SECRET_BYTE_COUNT))
    names = sorted(set(table.variable_names) & set(approval.variable_names))
    cohort = keys.describe_cohort("preview", dictionary, names, approval.noise_plan)
    approved_table = ApprovedTable(table, cohort.variable_names, lambda: None)
    return CohortAnswerer(
        approved_table, dictionary, cohort, create_keyed_factory(keys), count_usable_cores()
    )


def _draw_marginals(answerer: CohortAnswerer) -> tuple[int | None, dict[str, Marginal]]:
    try:
        bodies = answerer.compute_bodies([MarginalQuery()], {})
    except TooFewRecordsError:
        return None, {}
    names = answerer.cohort.variable_names
    variables = [answerer.dictionary.get_variable(name) for name in names]
    marginals = decode_marginals(variables, decode_arrays(bodies[MarginalQuery()]))
    return int(decode_arrays(bodies[CountQuery()])["record_count"][0]), dict(
        zip(names, marginals, strict=True)
    )


def _add_marginal(preview: VariablePreview, marginal: Marginal | None) -> VariablePreview:
    if marginal is None or not marginal.observed_count:
        return preview
    preview = msgspec.structs.replace(preview, noisy_observed_count=int(marginal.observed_count))
    if not marginal.variable.is_discrete:
        median = marginal.get_quantiles(QUANTILE_PROBABILITIES)[MEDIAN_INDEX]
        return msgspec.structs.replace(preview, noisy_median=float(median))
    counts = dict(zip(marginal.variable.levels, marginal.level_counts.tolist(), strict=True))
    return msgspec.structs.replace(
        preview,
        noisy_level_counts={level: count for level, count in counts.items() if count},
        withheld_levels=tuple(level for level, count in counts.items() if not count),
    )
