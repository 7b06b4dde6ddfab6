"""Times a family answer on a frozen cohort, beside its roofline.

python -m experiments.family_queries.measurements.throughput [--rows 50000000] [--threads 8] [--term-copies 1]

The cohort has every variable of the study. Its blocks are read repeatedly to reach the number of rows.
"""

import argparse
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.clinical.development_generator import Registry
from experiments.family_queries.measurements.oracle_plan import build_plan
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.table import BLOCK_ROW_COUNT, ConcatenatedTable, load_table
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import compute_digest, encode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.queries import MarginalQuery
from fedcausal.queries.family.release import build_design, compute_family_answer
from fedcausal.simulation.reference import PooledSites

_DISTINCT_ROW_COUNT = 32 * BLOCK_ROW_COUNT
_RHO, _MAX_CELL_PRECISION = 0.011, 0.00055


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=50_000_000)
    parser.add_argument("--variables", type=int, default=300)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--term-copies", type=int, default=1, help="repeats each family's terms, up to 64")
    options = parser.parse_args()
    registry = Registry(1, options.variables, 1, _DISTINCT_ROW_COUNT)
    query = build_plan(registry)
    families = [
        replace(item, terms=(item.terms * options.term_copies)[:64], term_weights=())
        for item in query.families
    ]
    query = replace(query, families=tuple(families))
    with tempfile.TemporaryDirectory() as directory:
        freeze_cohort(load_table(*registry.tables.values()), Path(directory) / "cohort")
        frozen = open_cohort(Path(directory) / "cohort")
    sites = PooledSites(registry.dictionary, {"site": frozen}, 1)
    [marginals] = sites.get_answers([AnswerKey("site", "", MarginalQuery())])
    table = ConcatenatedTable([frozen] * -(-options.rows // frozen.row_count), registry.dictionary)
    for source in [frozen] + [table] * options.repeats:
        start, cpu_start = time.perf_counter(), time.process_time()
        design = build_design(
            registry.dictionary, frozen.variable_names, marginals, query, _RHO, _MAX_CELL_PRECISION
        )
        design_seconds = time.perf_counter() - start
        mechanism = DiscreteGaussianMechanism(bytes(32), Price(_RHO, 1.0), 10)
        body = encode_arrays(compute_family_answer(source, design, mechanism, options.threads))
        seconds, cpu_seconds = time.perf_counter() - start, time.process_time() - cpu_start
        print(
            f"{source.row_count:,} rows: {seconds:.1f} s, of which {design_seconds:.2f} s before the pass; "
            f"{source.row_count / seconds:,.0f} rows/s; "
            f"{1e9 * cpu_seconds / source.row_count:.0f} CPU ns/row; "
            f"{len(body):,} bytes, digest {compute_digest(body)[:12]}"
        )
    sizes = [len(model.terms) for model in design.models]
    features = {feature for family in query.families for feature in family.features}
    print(
        f"{len(sizes)} families, {sum(sizes)} terms, {len(features)} features, "
        f"{sum(size * (size + 5) // 2 + 2 for size in sizes):,} multiply-adds a row"
    )


if __name__ == "__main__":
    main()
