"""Shows the steward what a search would release from a cohort. Nothing is sent, stored or charged."""

import secrets
import tempfile

import msgspec

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT
from fedcausal.ingest.frozen.cohort import FrozenTable, write_records
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.summary import ColumnSummary, summarize_table
from fedcausal.ingest.table import CohortTable, ProjectedTable
from fedcausal.privacy.accounting import CONVERSION_DELTA, convert_rho_to_epsilon
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.privacy.prices import BudgetOptions, build_price_table, build_study_table
from fedcausal.privacy.reservations import sum_committed_rhos
from fedcausal.privacy.round_prices import ROUND_SHARES, get_round_price
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.epochs import Price, get_epoch
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.marginal.answer import MEDIAN_INDEX, QUANTILE_PROBABILITIES, Marginal, decode_marginals
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.site.calendar_report import Calendar, build_calendar
from fedcausal.site.lifecycle.calendar_updates import Forecast
from fedcausal.site.lifecycle.export_checks import check_frozen_records, check_one_row_per_patient
from fedcausal.site.lifecycle.state import list_columns
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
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
    calendar: Calendar


def preview_source(
    directory: SiteDirectory, source: MappedSource, dictionary: Dictionary, forecast: Forecast
) -> CohortPreview:
    """Read the files once, as a snapshot would, into a file without a name, which ends with the process."""
    directory.delete_check_directories()
    with tempfile.TemporaryFile(dir=directory.path) as file:
        write_records(file, source, DEFAULT_THREAD_COUNT)
        records = FrozenTable(file.fileno(), "the temporary copy of an export")
    check_frozen_records(directory, source, records)
    check_one_row_per_patient(source, records)
    return preview_cohort(records, dictionary, forecast)


def preview_cohort(table: CohortTable, dictionary: Dictionary, forecast: Forecast) -> CohortPreview:
    """Before the first approval, it assumes the default one."""
    approval, charges = forecast.config.approval, forecast.charges
    options = approval.options if approval else BudgetOptions()
    frozen_names = dictionary.select_definitions(table.variable_names).names
    names = tuple(name for name in frozen_names if not approval or name in approval.variable_names)
    study_table = forecast.site_table and build_study_table(
        forecast.site_table, forecast.config.study_name, options, None, get_epoch(forecast.today)
    )
    price_table = (
        forecast.config.table
        or study_table
        or build_price_table(
            options, sum_committed_rhos(charges, ()), table.row_count, get_epoch(forecast.today)
        )
    )
    calendar = build_calendar(price_table, charges, forecast.today, table.row_count, len(names))
    price, min_record_count = calendar.export_price, options.min_record_count
    noisy_record_count, marginals = None, dict[str, Marginal]()
    if price.rho:
        records = ProjectedTable(table, list_columns(dictionary, names))
        answerer = _create_answerer(records, dictionary, price, min_record_count)
        noisy_record_count, marginals = _draw_marginals(answerer)
    costs = [AnswerCost(name, 1, get_round_price(price, name, min_record_count).rho) for name in ROUND_SHARES]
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
        search_rho=price.rho,
        search_epsilon=convert_rho_to_epsilon(price.rho, CONVERSION_DELTA),
        calendar=calendar,
    )


def _create_answerer(
    table: CohortTable, dictionary: Dictionary, price: Price, min_record_count: int
) -> CohortAnswerer:
    # A key of its own, so that a preview is never a copy of an answer that has not been charged.
    keys = SiteKeys(secrets.token_bytes(SECRET_BYTE_COUNT))
    noise_plan = NoisePlan(price.rho, min_record_count, price.floor_share)
    cohort = keys.describe_cohort("preview", dictionary, table.variable_names, noise_plan)
    return CohortAnswerer(table, dictionary, cohort, create_keyed_factory(keys), count_usable_cores())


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
