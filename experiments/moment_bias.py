"""Compares ways to bound a record's features by the error of pooled partial correlations.

Usage: python -m experiments.moment_bias CASE... where CASE is a key of CASES or a study directory.
Each rule is applied in NumPy to the product's own features. See journal/unbiased-moments.md.
"""

import math
import sys
from pathlib import Path
from unittest import mock

import numpy as np

from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.queries import MarginalQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.features import FEATURE_UNIT, MISSING_MASK, build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.moment.gram import FeatureReader
from fedcausal.queries.moment.noisy_gram import _choose_summed_map
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import open_tables
from testbed.moment_studies import answer_queries, build_table, infer_dictionary

# Variable count, mean degree (0 for the collider with two children), site count, rows at each site.
CASES = {
    "collider-5k": (5, 0, 12, 5_000),
    "collider-50k": (5, 0, 4, 50_000),
    "collider-1m": (5, 0, 4, 1_000_000),
    "20x6-7k": (20, 6, 12, 7_000),
    "20x6-100k": (20, 6, 6, 100_000),
    "100x4-20k": (100, 4, 12, 20_000),
    "100x20-20k": (100, 20, 12, 20_000),
    "100x20-300k": (100, 20, 4, 300_000),
    "300x10-100k": (300, 10, 4, 100_000),
}
COMPUTE_SUMS = FeatureReader.compute_sums
NOISE_PER_SQUARED_NORM = 0.70711 / math.sqrt(2 * 0.92 * get_round_price(NoisePlan().price, "moments", 10).rho)


def draw_weights(rng, variable_count, degree):
    """Return weights[parent, child] and the error deviations of a linear graph with unit variances."""
    weights, errors = np.zeros((variable_count, variable_count)), np.ones(variable_count)
    if not degree:
        weights[0, 2] = weights[1, 2] = weights[2, 3] = weights[2, 4] = 1
        return weights, np.array([1, 1, 0.5, 0.5, 0.5])
    covariance = np.eye(variable_count)
    for child in range(1, variable_count):
        own = rng.uniform(0.15, 0.6, child) * rng.choice([-1, 1], child)
        own *= rng.random(child) < degree / (variable_count - 1)
        explained = own @ covariance[:child, :child] @ own
        # The error's variance shrinks with the parent count, to R^2 = 0.99.
        error = max(1 - explained, 0.01 * max(explained, 1))
        weights[:child, child] = own / math.sqrt(explained + error)
        errors[child] = math.sqrt(error / (explained + error))
        covariance[child, :child] = covariance[:child, :child] @ weights[:child, child]
        covariance[:child, child] = covariance[child, :child]
    return weights, errors


def sample_linear_site(rng, weights, errors, row_count):
    mixing = (errors[:, None] * np.linalg.inv(np.eye(len(errors)) - weights)).astype(np.float32)
    values = mixing.T @ rng.standard_normal((len(errors), row_count), np.float32)
    return {f"v{index:03d}": column for index, column in enumerate(values)}


def list_null_tests(rng, weights):
    """Return non-adjacent pairs, each given the parents of its later variable."""
    tests = [
        [x, y, *np.flatnonzero(weights[:, y])]
        for y in range(len(weights))
        for x in range(y)
        if not weights[x, y]
    ]
    return [tests[index] for index in rng.permutation(len(tests))[:600]]


def compute_partial_correlations(correlation, tests):
    precisions = (np.linalg.inv(correlation[np.ix_(test, test)]) for test in tests)
    return np.array([-item[0, 1] / math.sqrt(abs(item[0, 0] * item[1, 1])) for item in precisions]).clip(
        -1, 1
    )


class Site:
    """The primary feature and the observed indicator of each variable, and each record's squared norm."""

    def __init__(self, table, dictionary, seed):
        variables = [dictionary.get_variable(name) for name in table.variable_names]
        with mock.patch.object(FeatureReader, "compute_sums", autospec=True) as spy:
            spy.side_effect = COMPUTE_SUMS
            _, answers = answer_queries(table, dictionary, seed)
        self.threshold, self.bound = np.array(spy.call_args.args[1]) / FEATURE_UNIT**2
        marginal_answer = answers[MarginalQuery()]
        marginals = decode_marginals(variables, marginal_answer)
        maps = build_feature_maps(marginals, marginal_answer)
        maps = list(map(_choose_summed_map, maps, marginals))
        used = [index for index, item in enumerate(maps) if len(item.slots)]
        encoder = BlockEncoder(table, [variables[i] for i in used], [maps[i].grid for i in used])
        codes = np.hstack([encoder.encode_block(index) for index in range(table.block_count)])
        self.primary = np.zeros((len(dictionary.names), table.row_count), np.float32)
        self.observed, self.norms = self.primary.copy(), np.ones(table.row_count)
        self.max_norm, self.noise_floor = 1.0, 10 * max(1, *(m.count_unit / FEATURE_UNIT**2 for m in maps))
        for index, own_codes in zip(used, codes, strict=True):
            item, row = maps[index], dictionary.get_index(variables[index].name)
            features = item.table / FEATURE_UNIT
            self.primary[row], self.observed[row] = features[0, own_codes], 1
            if item.mask_kind:
                self.observed[row] = features[-1, own_codes] != (item.mask_kind == MISSING_MASK)
            self.norms += (features**2).sum(axis=0)[own_codes]
            self.max_norm += (features**2).sum(axis=0).max()

    def sum_products(self, record_weights):
        weighted, weights = (
            self.primary * record_weights.astype(np.float32),
            record_weights.astype(np.float32),
        )
        if self.observed.all():
            ones = np.ones((len(weighted), len(weighted)))
            return weighted @ self.primary.T, weighted.sum(1)[:, None] * ones, weights.sum() * ones
        return (
            weighted @ self.primary.T,
            weighted @ self.observed.T,
            (self.observed * weights) @ self.observed.T,
        )


def scale_records(site, bound):
    bound = min(bound, site.max_norm)
    return np.minimum(1, bound / site.norms), bound


def project_tail(site, share):
    """Give every record in the tail the tail's mean squared norm, which keeps the trace."""
    is_tail = site.norms > np.quantile(site.norms, 1 - share)
    bound = site.norms[is_tail].mean() if is_tail.any() else site.norms.max()
    return np.where(is_tail, bound / site.norms, 1), bound


RULES = {
    "per-feature bounds": lambda site: scale_records(site, math.inf),
    "product": lambda site: (np.where(site.norms > site.threshold, site.bound / site.norms, 1), site.bound),
    "same bound, clipped": lambda site: scale_records(site, site.bound),
    **{
        f"quantile {level}": lambda site, level=level: scale_records(site, np.quantile(site.norms, level))
        for level in (0.5, 0.9, 0.99, 0.999, 1)
    },
    **{
        f"tail mean {share}": lambda site, share=share: project_tail(site, share)
        for share in (0.3, 0.1, 0.02)
    },
}


def pool_correlations(site_sums, deviations, rng):
    """Pool the sites' pairwise covariances. With `rng`, add each site's noise to its products."""
    total = count = 0
    for (products, sums, counts), deviation in zip(site_sums, deviations, strict=True):
        noise = np.tril(rng.normal(size=products.shape)) * deviation if rng else np.zeros(products.shape)
        noise = noise + noise.T - np.diag(noise.diagonal()) * (2 - 10 / 7)
        total = total + (products + noise * (counts > 10) - sums * sums.T / np.maximum(counts, 1))
        count = count + counts
    covariance = total / np.maximum(count, 1)
    scales = np.sqrt(np.abs(covariance.diagonal()) + 1e-12)
    return covariance / scales / scales[:, None], count


def list_real_tests(rng, correlation, counts):
    """Return pairs, each given up to three of the variables that correlate most with them."""
    tests = []
    while len(tests) < 600:
        x, y = rng.choice(len(counts), 2, replace=False)
        strengths = np.abs(correlation[[x, y]]).max(axis=0) * rng.random(len(counts))
        test = [x, y, *[z for z in np.argsort(-strengths) if z not in (x, y)][: rng.integers(4)]]
        block = np.ix_(test, test)
        if counts[block].min() > 10_000 and np.linalg.eigvalsh(correlation[block])[0] > 0.1:
            tests.append(test)
    return tests


def compare_rules(case):
    rng, tests = np.random.default_rng(1), None
    if case in CASES:
        variable_count, degree, site_count, row_count = CASES[case]
        weights, errors = draw_weights(rng, variable_count, degree)
        tests, sites = list_null_tests(rng, weights), []
        for seed in range(site_count):
            columns = sample_linear_site(rng, weights, errors, row_count)
            dictionary = infer_dictionary([columns])
            sites.append(Site(build_table(columns, dictionary, 65_536), dictionary, seed))
    else:
        study = open_study(Path(case))
        sites = [Site(table, study.dictionary, name) for name, table in open_tables(study).items()]
    print(f"{case}: mean squared norm {np.mean([site.norms.mean() for site in sites]):.0f}")
    expected = None
    for name, rule in RULES.items():
        record_weights, bounds = zip(*map(rule, sites), strict=True)
        sums = [site.sum_products(own) for site, own in zip(sites, record_weights, strict=True)]
        deviations = [
            max(NOISE_PER_SQUARED_NORM * bound, site.noise_floor)
            for site, bound in zip(sites, bounds, strict=True)
        ]
        correlation, counts = pool_correlations(sums, deviations, None)
        tests = tests or list_real_tests(rng, correlation, counts)
        actual = compute_partial_correlations(correlation, tests)
        expected = actual if expected is None else expected
        noise_rng = np.random.default_rng(2)
        errors = [
            compute_partial_correlations(pool_correlations(sums, deviations, noise_rng)[0], tests) - expected
            for _ in range(max(3, 600 // len(tests)))
        ]
        bias = np.abs(actual - expected)
        print(
            f"  {name:20} bound {np.mean(bounds):6.0f}  bias rms {np.sqrt(np.mean(bias**2)):.4f} "
            f"max {bias.max():.4f}  error median {np.median(np.abs(errors)):.4f} "
            f"rms {np.sqrt(np.mean(np.square(errors))):.4f}",
            flush=True,
        )


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        compare_rules(argument)
