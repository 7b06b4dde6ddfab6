"""Measures the adjacency F1 of the default search in each simulated scenario, beside two common baselines.

python -m benchmarks.accuracy [--scenarios NAME...] [--seeds 201 202] [--baselines] [--cache DIRECTORY]

The baselines see exact data, with no noise:
- "Pooled" is causal-learn's adjacency search (Fisher's z, alpha 0.01, depth 3) on the stacked rows of the
  variables that every site holds, with missing values replaced by the mean. It is scored on those variables.
- "Fisher" combines each site's Fisher z p-value, from pairwise-complete correlations, by Fisher's method,
  inside the same adjacency search. A test that no site can run counts as dependent.
"""

import argparse
import contextlib
import io
import itertools
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from causallearn.graph.GraphNode import GraphNode
from causallearn.utils.cit import CIT, CIT_Base
from causallearn.utils.FAS import fas
from scipy.special import chdtrc, log_ndtr
from threadpoolctl import threadpool_limits

from benchmarks.answer_cache import add_search_options, search_tables
from fedcausal.ingest.table import find_missing
from fedcausal.simulation.accuracy import score_adjacencies, score_edges
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

DEFAULT_SCENARIOS = [
    name for name in SCENARIOS if name not in ("demo", "consortium", "registry", "linear_gaussian")
]
BASELINE_ALPHA, BASELINE_DEPTH = 0.01, 3


def sum_pairwise_moments(table, names):
    """Return, over the rows that have both variables: counts, sums, sums of squares and sums of products."""
    indices = [names.index(name) for name in table.variable_names]
    moments = np.zeros((4, len(names), len(names)))
    for block_index in range(table.block_count):
        columns = table.read_block(block_index, table.variable_names)
        is_observed = ~np.array([find_missing(column) for column in columns])
        masks, values = is_observed * 1.0, np.where(is_observed, np.array(columns, np.float64), 0)
        for moment, (left, right) in zip(
            moments, ((masks, masks), (values, masks), (values**2, masks), (values, values)), strict=True
        ):
            moment[np.ix_(indices, indices)] += left @ right.T
    return moments


class FisherCombinationTest(CIT_Base):
    method = "fisher_combination"

    def __init__(self, site_moments):
        self._counts, sums, squares, products = np.stack(site_moments, axis=1)
        counts = np.maximum(self._counts, 1)
        variances = np.maximum(squares - sums**2 / counts, 1e-9)
        covariances = products - sums * sums.swapaxes(1, 2) / counts
        self._correlations = covariances / np.sqrt(variances * variances.swapaxes(1, 2))
        self._site_variables = np.diagonal(self._counts, axis1=1, axis2=2) > 10

    def __call__(self, x, y, given=()):
        variables = [x, y, *given]
        sites = np.flatnonzero(self._site_variables[:, variables].all(axis=1))
        if not len(sites):
            return 0.0
        cells = np.ix_(sites, variables, variables)
        precisions = np.linalg.inv(self._correlations[cells] + 1e-9 * np.eye(len(variables)))
        diagonal = np.abs(precisions[:, 0, 0] * precisions[:, 1, 1])
        correlations = np.minimum(np.abs(precisions[:, 0, 1]) / np.sqrt(diagonal), 0.999)
        freedom = np.maximum(self._counts[cells].min(axis=(1, 2)) - len(given) - 3, 1)
        log_p_values = np.log(2) + log_ndtr(-np.arctanh(correlations) * np.sqrt(freedom))
        return chdtrc(2 * len(sites), -2 * log_p_values.sum())


def score_adjacency_search(test, names, truth):
    nodes = list(map(GraphNode, names))
    with contextlib.redirect_stdout(io.StringIO()):
        graph, *_ = fas(
            np.zeros((1, len(names))), nodes, test, BASELINE_ALPHA, depth=BASELINE_DEPTH, show_progress=False
        )
    pairs = [(names[x], names[y]) for x, y in np.argwhere(graph.graph != 0)]
    return score_adjacencies(pairs, truth, variable_names=names).f1


def score_pooled_search(site_moments, names, truth, row_count):
    shared = np.flatnonzero(np.all([np.diag(moments[0]) > 0 for moments in site_moments], axis=0))
    counts, sums, _, products = sum(site_moments)[:, shared[:, None], shared]
    means = np.diag(sums) / np.diag(counts)
    covariances = products - sums * means - (sums * means).T + counts * np.outer(means, means)
    # causal-learn's test reads only these two statistics of the rows, so it is not given 10 million of them.
    placeholder = np.random.default_rng(0).normal(size=(100, len(shared)))
    test = CIT(placeholder, "fisherz")
    test.correlation_matrix = covariances / np.sqrt(np.outer(np.diag(covariances), np.diag(covariances)))
    test.sample_size = row_count
    return score_adjacency_search(test, [names[index] for index in shared], truth)


def score_baselines(tables, names, truth):
    site_moments = [sum_pairwise_moments(table, names) for table in tables.values()]
    row_count = sum(table.row_count for table in tables.values())
    return (
        score_pooled_search(site_moments, names, truth, row_count),
        score_adjacency_search(FisherCombinationTest(site_moments), names, truth),
    )


def measure_scenario(options, name, seed):
    """Return the default search's score and the baselines' F1."""
    threadpool_limits(1)
    model = generate_model(get_scenario(name), seed)
    truth, tables = build_truth(model), {site: model.get_table(site) for site in model.site_names}
    graph = search_tables(model.dictionary, tables, seed, options.threads, options.cache).graph
    baseline_scores = score_baselines(tables, model.dictionary.names, truth) if options.baselines else ()
    return score_edges(graph.edges, truth).adjacency, baseline_scores


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--scenarios", nargs="+", choices=SCENARIOS, default=DEFAULT_SCENARIOS, metavar="NAME"
    )
    add_search_options(parser, [201, 202])
    parser.add_argument("--baselines", action="store_true")
    parser.add_argument("--processes", type=int, default=3, help="each needs about 3 GB of memory")
    parser.set_defaults(threads=2)
    options = parser.parse_args()
    columns = ["Scenario", "F1", "Worst seed", "False", "Missed", *["Pooled", "Fisher"] * options.baselines]
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    start_time = time.monotonic()
    with ProcessPoolExecutor(options.processes) as executor:
        results = executor.map(
            partial(measure_scenario, options),
            *zip(*itertools.product(options.scenarios, options.seeds), strict=True),
        )
        for name in options.scenarios:
            scores, other_scores = zip(*itertools.islice(results, len(options.seeds)), strict=True)
            cells = [
                name,
                f"{np.mean([score.f1 for score in scores]):.3f}",
                f"{min(score.f1 for score in scores):.3f}",
                f"{np.mean([len(score.false_pairs) for score in scores]):.1f}",
                f"{np.mean([len(score.missed_pairs) for score in scores]):.1f}",
                *(f"{f1:.3f}" for f1 in np.mean(other_scores, axis=0)),
            ]
            print(f"| {' | '.join(cells)} |", flush=True)
    print(f"Means over seeds {options.seeds}; {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
