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
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.lifecycle.frozen_cohorts import compute_addition_digest

# By variable name, in ascending order. A level is its index, and a missing value is NaN.
Columns = dict[str, NDArray[np.float32]]


class Exports:
    def __init__(
        self,
        directory: RunDirectory,
        earlier_cohorts: Mapping[str, str] = {},
        pools: Mapping[str, Sequence[str]] = {},
    ) -> None:
        """Both mappings are as in `Observations`. P6 shows that a pool has the members that it states."""
        self.dictionary = read_dictionary(directory.dictionary_path)
        plan = directory.read_plan()
        paths = [(site, directory.get_export_path(site)) for site in plan.lifetime_rhos]
        paths.append((plan.refreshing_site, directory.refreshed_export_path))
        self._addition_paths = {
            path: site
            for site in plan.growing_sites
            for path in (
                *directory.get_addition_paths(site),
                *directory.get_night_paths(site, plan.night_count),
            )
        }
        paths += [(site, path) for path, site in self._addition_paths.items()]
        # By cohort id, the exports whose records it has.
        self.paths: dict[str, tuple[Path, ...]] = {
            self._compute_cohort_id(plan.seed, site, path): (path,) for site, path in paths
        }
        for first_id, (site, first_path) in zip(list(self.paths), paths, strict=True):
            for path, addition_site in self._addition_paths.items():
                if site == addition_site and first_path not in self._addition_paths:
                    self.paths[self._compute_cohort_id(plan.seed, site, path, first_id)] = (path,)
        self.paths |= {key: (directory.get_export_path(site),) for key, site in earlier_cohorts.items()}
        self.paths |= {
            key: tuple(self.paths[member][0] for member in members) for key, members in pools.items()
        }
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

    def _compute_cohort_id(self, seed: int, site: str, path: Path, first_id: str | None = None) -> str:
        """With `first_id`, return the id as an addition to that cohort. Earlier releases did not use it."""
        table = open_source(path, self.dictionary)
        keys, digest = SiteKeys(derive_site_secret(seed, site)), compute_content_digest(table)
        if first_id:
            digest = compute_addition_digest(first_id, digest, 0)
        return keys.describe_cohort(digest, self.dictionary, table.variable_names, NoisePlan()).cohort_id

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
