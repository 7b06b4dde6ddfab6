"""The sites' exports, as ground truth for the checks."""

from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from checker.plan import RunDirectory
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_file import read_dictionary

# By variable name, in ascending order. A level is its index, and a missing value is NaN.
Columns = dict[str, NDArray[np.float32]]


class Exports:
    def __init__(
        self,
        directory: RunDirectory,
        earlier_cohorts: Mapping[str, str] = {},
        manifests: Mapping[tuple[str, str], Sequence[str]] = {},
    ) -> None:
        """Both mappings are as in `Observations`."""
        self.dictionary = read_dictionary(directory.dictionary_path)
        plan = directory.read_plan()
        paths = [(site, directory.get_export_path(site)) for site in plan.lifetime_rhos]
        paths.append((plan.refreshing_site, directory.refreshed_export_path))
        if plan.has_next_year:
            paths += [(site, directory.get_next_export_path(site)) for site in plan.eligible_sites]
        self._addition_paths = {
            path: site
            for site in plan.growing_sites
            for path in (
                *directory.get_addition_paths(site),
                *directory.get_night_paths(site, plan.night_count),
            )
        }
        paths += [(site, path) for path, site in self._addition_paths.items()]
        known_paths = {
            (site, compute_content_digest(open_source(path, self.dictionary))): path for site, path in paths
        }
        # By cohort id, the exports whose records it has.
        self.paths = {
            cohort_id: tuple(known_paths[site, digest] for digest in digests)
            for (site, cohort_id), digests in manifests.items()
        }
        self.paths |= {key: (directory.get_export_path(site),) for key, site in earlier_cohorts.items()}
        self.read_columns = cache(self._read_columns)
        self.count_complete_records = cache(self._count_complete_records)

    def list_patient_groups(self, cohort_id: str) -> set[str]:
        """Two cohorts of a site share patients if and only if they share a group."""
        paths = self.paths.get(cohort_id, (Path(),))
        return {path.stem if path in self._addition_paths else "first export" for path in paths}

    def count_records(self, *paths: Path) -> int:
        return sum(len(next(iter(self.read_columns(path).values()))) for path in paths)

    def _count_complete_records(self, cohort_id: str, *names: str) -> int:
        columns = self.read_columns(*self.paths[cohort_id])
        if not columns.keys() >= set(names):
            return 0
        return int(np.count_nonzero(~np.isnan([columns[name] for name in names]).any(axis=0)))

    def _read_columns(self, *paths: Path) -> Columns:
        table, columns = pa.concat_tables(map(pq.read_table, paths)), {}
        for variable in self.dictionary.variables:
            if variable.name in table.column_names:
                column = table[variable.name]
                if variable.levels:
                    column = pc.index_in(column.cast(pa.string()), pa.array(variable.levels))
                columns[variable.name] = column.cast(pa.float32()).to_numpy()
        return columns


def load_exports(paths: Sequence[Path], dictionary: Dictionary) -> MemoryTable:
    """Return the records of all `paths`, which have the same variables, as the product reads them."""
    tables = [load_table(open_source(path, dictionary)) for path in paths]
    names = tables[0].variable_names
    blocks = [table.read_block(index, names) for table in tables for index in range(table.block_count)]
    return MemoryTable(dict(zip(names, map(np.concatenate, zip(*blocks, strict=True)), strict=True)))
