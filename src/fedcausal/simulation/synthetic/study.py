"""Writes a simulated consortium as a study directory, in bounded memory."""

import multiprocessing
import os
import shutil
import signal
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fedcausal.ingest.table import MISSING_CODE, CohortTable, Column
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import write_atomically
from fedcausal.simulation.synthetic.model import Model
from fedcausal.simulation.synthetic.truth import Truth, build_truth, read_truth

# A larger site is a directory of parts, which workers write independently.
_PART_BLOCK_COUNT = 16
# Below this many values, starting processes takes longer than it saves.
_MIN_VALUE_COUNT_FOR_PROCESSES = 100_000_000


def write_study(
    directory: Path,
    model: Model,
    *,
    site_names: Sequence[str] | None = None,
    thread_count: int = 3,
    process_count: int = 1,
    report_progress: Callable[[int], None] = lambda row_count: None,
) -> None:
    """Write variables.csv, truth.json and the records of `site_names`, by default of every site.

    `directory` must be empty or hold the same simulation. A site appears under sites/ only once it is
    complete. `report_progress` receives the row count of each part written. A `process_count` above 1
    writes a large study 4 times faster on 8 cores than threads do (journal/simulator.md); it is not the
    default because the calling script then needs a `__main__` guard.
    """
    tables = {name: model.get_table(name) for name in site_names or model.site_names}
    truth = build_truth(model)
    _check_directory(directory, truth)
    (directory / "sites").mkdir(parents=True, exist_ok=True)
    write_atomically(directory / "truth.json", msgspec.json.format(msgspec.json.encode(truth), indent=1))
    write_dictionary(directory / "variables.csv", model.dictionary)
    value_count = sum(table.row_count * len(table.variable_names) for table in tables.values())
    executor: Executor = ThreadPoolExecutor(thread_count)
    if process_count > 1 and value_count >= _MIN_VALUE_COUNT_FOR_PROCESSES:
        executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), _prepare_worker)
    try:
        pending = []
        for name, table in tables.items():
            parts = [
                range(start, min(start + _PART_BLOCK_COUNT, table.block_count))
                for start in range(0, table.block_count, _PART_BLOCK_COUNT)
            ]
            destination = directory / "sites" / (name if len(parts) > 1 else f"{name}.parquet")
            if destination.exists():
                report_progress(table.row_count)
                continue
            staging = directory / "sites" / f".{name}.incomplete"
            staging.mkdir(exist_ok=True)
            paths = [staging / f"part-{index:04d}.parquet" for index in range(len(parts))]
            futures = [
                executor.submit(write_parquet, path, table, model.dictionary, blocks)
                for path, blocks in zip(paths, parts, strict=True)
            ]
            pending.append((futures, staging, staging if len(parts) > 1 else paths[0], destination))
        for futures, staging, result, destination in pending:
            for future in futures:
                report_progress(future.result())
            result.rename(destination)
            shutil.rmtree(staging, ignore_errors=True)
    finally:
        executor.shutdown(cancel_futures=True)


def _prepare_worker() -> None:
    """Make the worker end silently on Ctrl-C, and when its parent is killed."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    # The executor of Python 3.11.2 never shuts down if its workers die, so there they finish their parts.
    signal.signal(signal.SIGINT, signal.SIG_DFL if sys.version_info >= (3, 11, 7) else signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()


def _check_directory(directory: Path, truth: Truth) -> None:
    if directory.exists() and not directory.is_dir():
        raise InputError(f"{directory} is not a directory")
    truth_path = directory / "truth.json"
    has_files = any(path.is_file() for path in directory.rglob("*"))
    # `edges` follows from `dag_edges`, in no defined order.
    if has_files and not (
        truth_path.is_file() and replace(read_truth(truth_path), edges=truth.edges) == truth
    ):
        raise InputError(f"{directory} holds files of another study; choose an empty or new directory")


def write_parquet(
    path: Path,
    table: CohortTable,
    dictionary: Dictionary,
    block_indices: range | None = None,
) -> int:
    """Write blocks of `table`, by default all, as the row groups of one file, and return the row count."""
    names = table.variable_names
    variables = [dictionary.get_variable(name) for name in names]
    types = {"continuous": pa.float32(), "binary": pa.uint8()}
    level_type = pa.dictionary(pa.uint8(), pa.string())
    schema = pa.schema([(variable.name, types.get(variable.type, level_type)) for variable in variables])
    row_count = 0
    with pq.ParquetWriter(path, schema, compression="zstd", write_statistics=False) as writer:
        for block_index in range(table.block_count) if block_indices is None else block_indices:
            columns = table.read_block(block_index, names)
            writer.write_batch(pa.record_batch(list(map(_convert_column, variables, columns)), schema=schema))
            row_count += len(columns[0])
    return row_count


def _convert_column(variable: Variable, column: Column) -> pa.Array:
    if not variable.is_discrete:
        return pa.array(column, from_pandas=True)
    is_missing = column == MISSING_CODE
    codes = pa.array(column, mask=is_missing if is_missing.any() else None)
    return codes if variable.type == "binary" else pa.DictionaryArray.from_arrays(codes, variable.levels)
