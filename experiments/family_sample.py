"""Compares graphs when the large sites answer the family rounds from a sample. See journal/site-passes.md.

python -m experiments.family_sample DIRECTORY [--size 120,40,40000000] [--seed 1] [--limits 1 0.024]
    [--noise-rows 500000000] [--prices quarterly one-off]

A limit is the most records that a site uses, as a share of the study's: 0.024 is 12 million of 500 million.
With --noise-rows, the privacy noise is as large relative to the sampling error as with that many rows.
The simulated records are independent, so a site's first records stand for its sample. The summaries use all
records. DIRECTORY holds the frozen cohorts.
"""

import argparse
import math
from dataclasses import replace
from pathlib import Path
from unittest import mock

from msgspec.structs import astuple

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.evaluate import QUARTERLY_NOISE_PLAN, parse_size
from benchmarks.clinical.scorer import format_table, score_pairs
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.family import kind
from fedcausal.simulation import reference

PLANS = {"quarterly": QUARTERLY_NOISE_PLAN, "one-off": reference.ONE_OFF_NOISE_PLAN}


class LeadingRecords:
    def __init__(self, table, max_row_count):
        self._table, self.variable_names = table, table.variable_names
        self.row_count = min(table.row_count, max_row_count)
        self.block_count = math.ceil(self.row_count / BLOCK_ROW_COUNT)

    def read_block(self, block_index, names):
        stop = self.row_count - block_index * BLOCK_ROW_COUNT
        return [column[:stop] for column in self._table.read_block(block_index, names)]


def search_sample(sites, max_row_count):
    compute_answer = kind._compute_answer

    def compute_sample_answer(computation, query):
        return compute_answer(
            replace(computation, table=LeadingRecords(computation.table, max_row_count)), query
        )

    sites._roster, sites.engines = None, reference.EngineCache()
    for bodies in sites.bodies.values():
        for query in [query for query in bodies if isinstance(query, FamilyQuery)]:
            del bodies[query]
    with mock.patch.object(kind, "_compute_answer", compute_sample_answer):
        return reference.run_reference(sites).graph


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", type=parse_size, default=(120, 40, 40_000_000))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--limits", type=float, nargs="+", default=[1, 0.024])
    parser.add_argument("--noise-rows", type=int)
    parser.add_argument("--prices", nargs="+", choices=PLANS, default=list(PLANS))
    options = parser.parse_args()
    registry, tables = Registry(options.seed, *options.size), {}
    for name, table in registry.tables.items():
        if not (options.directory / name).exists():
            freeze_cohort(table, options.directory / name)
        tables[name] = open_cohort(options.directory / name)
    truth, total_count = registry.measure_truth(400_000), options.size[2]
    ratio = (options.noise_rows or total_count) / total_count
    for price in options.prices:
        rho, min_count, floor_share = astuple(PLANS[price])
        plan = NoisePlan(rho * ratio, round(min_count / math.sqrt(ratio)), floor_share)
        with mock.patch.object(reference, "_MEMORY_SHARE", 0):
            sites = reference.PooledSites(registry.dictionary, tables, options.seed, plan)
        for limit in options.limits:
            graph = search_sample(sites, max_count := int(limit * total_count))
            share = sum(min(table.row_count, max_count) for table in tables.values()) / total_count
            score = score_pairs(truth, graph.edges, graph.never_observed)
            print(format_table({f"{price}, {share:.0%} of the rows": [score]}).splitlines()[-1], flush=True)


if __name__ == "__main__":
    main()
