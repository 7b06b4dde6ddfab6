"""The sites' exports, as ground truth for the checks."""

from functools import cache
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from checker.plan import RunDirectory
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.data.digest import compute_content_digest
from fedcausal.site.data.source import open_source

# By variable name, in ascending order. A level is its index, and a missing value is NaN.
Columns = dict[str, NDArray[np.float32]]


class Exports:
    def __init__(self, directory: RunDirectory) -> None:
        self.dictionary = read_dictionary(directory.dictionary_path)
        plan = directory.read_plan()
        paths = [(site, directory.get_export_path(site)) for site in plan.lifetime_rhos]
        paths.append((plan.refreshing_site, directory.refreshed_export_path))
        self._addition_paths = {
            path: site for site in plan.growing_sites for path in directory.get_addition_paths(site)
        }
        paths += [(site, path) for path, site in self._addition_paths.items()]
        # By cohort id.
        self.paths = {self._compute_cohort_id(plan.seed, site, path): path for site, path in paths}
        self.read_columns = cache(self._read_columns)

    def get_patient_group(self, cohort_id: str) -> str:
        """Two cohorts of a site share patients if and only if their groups are equal."""
        path = self.paths.get(cohort_id)
        return path.stem if path in self._addition_paths else "first export"

    def count_records(self, path: Path) -> int:
        return len(next(iter(self.read_columns(path).values())))

    def _compute_cohort_id(self, seed: int, site: str, path: Path) -> str:
        table = open_source(path, self.dictionary)
        keys, digest = SiteKeys(derive_site_secret(seed, site)), compute_content_digest(table)
        return keys.describe_cohort(digest, self.dictionary, table.variable_names, NoisePlan()).cohort_id

    def _read_columns(self, path: Path) -> Columns:
        table, columns = pq.read_table(path), {}
        for variable in self.dictionary.variables:
            if variable.name in table.column_names:
                column = table[variable.name]
                if variable.levels:
                    column = pc.index_in(column.cast(pa.string()), pa.array(variable.levels))
                columns[variable.name] = column.cast(pa.float32()).to_numpy()
        return columns
