"""Turns the rows of the compiled query into one row for each patient, in bounded memory."""

from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedcausal.ingest.omop.query import COHORT_INDEX
from fedcausal.ingest.omop.study_dictionary import PATIENT_ID_COLUMN
from fedcausal.ingest.omop.study_file import (
    Age,
    AnyRecord,
    Definition,
    Demographic,
    IndexDate,
    LastValue,
    RecordCount,
    Study,
    TimeToFirst,
    get_time_name,
    has_follow_up_time,
)
from fedcausal.ingest.table import BLOCK_ROW_COUNT

# Of the float64 matrix of one batch of patients.
_MAX_CELL_COUNT = 1 << 23

# The columns `person_id`, `variable_index` and `value`, with NaN for NULL.
_Rows = list[NDArray]
_Values = NDArray[np.float64]


class Pivot:
    def __init__(self, study: Study) -> None:
        self._study = study
        self._max_patient_count = min(BLOCK_ROW_COUNT, _MAX_CELL_COUNT // len(study.variables))
        # By variable index: the patients with a row in the query's result, and those whose value is NULL.
        self.matched_counts = np.zeros(len(study.variables), np.int64)
        self.null_counts = np.zeros(len(study.variables), np.int64)
        self.schema = self._build_batch([np.empty(0, np.int64)] * 3).schema

    def iterate_batches(self, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        """`batches` are ordered by `person_id`. A patient's rows can be in several of them."""
        pieces: list[_Rows] = []
        patient_count = 0
        for batch in batches:
            pieces.append([column.to_numpy(zero_copy_only=False) for column in batch.columns])
            patient_count += int(np.count_nonzero(pieces[-1][1] == COHORT_INDEX))
            while patient_count > self._max_patient_count:
                rows = _concatenate_rows(pieces)
                next_person_id = rows[0][rows[1] == COHORT_INDEX][self._max_patient_count]
                end = np.searchsorted(rows[0], next_person_id)
                yield self._build_batch([column[:end] for column in rows])
                pieces = [[column[end:] for column in rows]]
                patient_count -= self._max_patient_count
        if patient_count:
            yield self._build_batch(_concatenate_rows(pieces))

    def _build_batch(self, rows: _Rows) -> pa.RecordBatch:
        person_ids, variable_indices, values = rows
        is_patient_row, variable_count = variable_indices == COHORT_INDEX, len(self._study.variables)
        patient_indices = np.cumsum(np.diff(person_ids, prepend=person_ids[:1]) != 0)
        # COHORT_INDEX selects the additional, last row.
        matrix = np.full((variable_count + 1, np.count_nonzero(is_patient_row)), np.nan)
        matrix[variable_indices, patient_indices] = values
        self.matched_counts += np.bincount(variable_indices[~is_patient_row], minlength=variable_count)
        self.null_counts += np.bincount(variable_indices[np.isnan(values)], minlength=variable_count)
        columns = {PATIENT_ID_COLUMN: pa.array(person_ids[is_patient_row])}
        for (name, definition), results in zip(self._study.variables.items(), matrix, strict=False):
            columns |= _build_columns(name, definition, results, matrix[COHORT_INDEX])
        return pa.record_batch(columns)


def _concatenate_rows(pieces: list[_Rows]) -> _Rows:
    return pieces[0] if len(pieces) == 1 else [np.concatenate(item) for item in zip(*pieces, strict=True)]


def _build_columns(
    name: str, definition: Definition, results: _Values, observed_days: _Values
) -> dict[str, pa.Array]:
    """Return the variable's column, and that of its follow-up time. `results` has NaN without a record."""
    is_absent = np.isnan(results)
    if isinstance(definition, LastValue):
        return {name: pa.array(results.copy(), mask=is_absent)}
    integers = np.where(is_absent, 0, results).astype(np.int32)
    if isinstance(definition, Age | IndexDate | Demographic):
        column = pa.array(integers, mask=is_absent)
        return {name: column.cast(pa.date32()) if isinstance(definition, IndexDate) else column}
    first_day, last_day = definition.window
    values = integers if isinstance(definition, RecordCount) else (~is_absent).astype(np.int8)
    if isinstance(definition, AnyRecord) or not has_follow_up_time(definition):
        # Otherwise the value would depend on every cause of censoring.
        return {name: pa.array(values, mask=observed_days < last_day)}
    end_days = np.minimum(observed_days, last_day)
    if isinstance(definition, TimeToFirst):
        end_days = np.fmin(end_days, results)
    times = (end_days - first_day + 1).astype(np.int32)
    return {name: pa.array(values, mask=times < 0), get_time_name(name): pa.array(times, mask=times < 0)}
