"""Rewrites `numerics/kernel_list.jsonl` with the kernels that a small clinical search compiles.

python -m benchmarks.list_kernels

It compiles every kernel on one core, which takes two minutes. Run it after a kernel's parameters change.
"""

import json
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import numba
from numba.core.dispatcher import Dispatcher

from benchmarks.clinical.development_generator import Registry
from fedcausal.coordinator.workers.warm_up import run_warm_up_search
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.validation.totals import check_totals
from fedcausal.numerics.kernel_list import LIST_PATH, decode_type, encode_type
from fedcausal.numerics.precompilation import disable_precompilation
from fedcausal.queries.family.sample import sample_records
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.web.report import render_report


def run_searches(directory):
    registry, tables = Registry(1, 80, 3, 1_000_000), {}
    for name in registry.tables:
        registry.write_site(directory, name)
        source = open_source(directory / "sites" / f"{name}.parquet", registry.dictionary)
        freeze_cohort(source, directory / name)
        tables[name] = open_cohort(directory / name)
        check_totals(source, tables[name])
        names = tables[name].variable_names
        sample_records(tables[name], names, 1, 2, 1, {}).read_block(0, names)
    result = run_reference(PooledSites(registry.dictionary, tables, seed=1))
    render_report(result.graph, result.inspector.roster, result.inspector)
    run_warm_up_search()


def list_compiled_kernels():
    """Yield the seconds that each signature of a cached kernel took to compile, and its entry."""
    for module in [module for name, module in sys.modules.items() if name.startswith("fedcausal.")]:
        for name, kernel in vars(module).items():
            is_own = isinstance(kernel, Dispatcher) and kernel.py_func.__module__ == module.__name__
            for signature in kernel.signatures if is_own and kernel.stats.cache_path else ():
                with suppress(ValueError):
                    encoded = json.loads(json.dumps(list(map(encode_type, signature))))
                    if tuple(map(decode_type, encoded)) == signature:
                        passes = kernel.get_metadata(signature)["pipeline_times"]["nopython"]
                        seconds = sum(timing.run for timing in passes.values())
                        yield seconds, json.dumps([f"{module.__name__}:{name}", encoded])


def main():
    disable_precompilation()
    with tempfile.TemporaryDirectory() as directory:
        numba.config.CACHE_DIR = directory
        run_searches(Path(directory))
    kernels = sorted(list_compiled_kernels(), reverse=True)
    LIST_PATH.write_text("".join(f"{entry}\n" for _, entry in kernels))
    print(f"{len(kernels)} signatures; the slowest takes {kernels[0][0]:.0f} s")


if __name__ == "__main__":
    main()
