"""The compiled kernel against plain computations on the pooled rows."""

import itertools

import numpy as np
import pytest
from scipy import stats

from fedcausal.independence.engine import TestEngine
from fedcausal.numerics.arithmetic import compute_logarithm, convert_chi_square_to_z
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import MarginalQuery
from fedcausal.protocol.test_keys import build_batch
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.features import build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from testbed.moment_studies import Study, declare_discrete, sample_fork

DECLARED = (declare_discrete("category", 4), declare_discrete("stage", 5, "ordinal"))


def sample_mixed(rng, row_count, slope):
    columns = sample_fork(rng, row_count, slope, effect=0.08)
    x, z = columns["x"], columns["z"]
    columns["flag"] = 0.5 * z + 0.2 * x + rng.logistic(size=row_count) > 1
    columns["stage"] = np.digitize(
        0.5 * z + 0.3 * columns["flag"] + rng.normal(size=row_count), [-1, -0.3, 0.4, 1.2]
    )
    scores = np.outer(0.4 * z + 0.15 * x + 0.2 * columns["flag"], [0, 1, -1, 0.5])
    columns["category"] = (scores + rng.gumbel(size=(row_count, 4))).argmax(axis=1)
    return columns


@pytest.fixture(scope="module")
def mixed_sites():
    rng = np.random.default_rng(1)
    return [
        sample_mixed(rng, row_count, slope)
        for row_count, slope in ((30_000, 0.4), (12_000, 0.6), (6000, 0.8))
    ]


@pytest.fixture(scope="module")
def exact_study(mixed_sites):
    return Study(mixed_sites, DECLARED, noise_seed=None)


def expand_features(study, site):
    """Return each variable's features on the site's rows."""
    table = study.tables[site]
    variables = [study.dictionary.get_variable(name) for name in table.variable_names]
    answer = study.answers[site][MarginalQuery()]
    feature_maps = build_feature_maps(decode_marginals(variables, answer), answer)
    encoder = BlockEncoder(table, variables, [feature_map.grid for feature_map in feature_maps])
    codes = np.hstack([encoder.encode_block(index) for index in range(table.block_count)])
    return {
        name: feature_map.table[:, row].T.astype(float)
        for name, feature_map, row in zip(table.variable_names, feature_maps, codes, strict=True)
    }


def standardize_residuals(targets, design):
    """Make the targets orthonormal, and then scale each one's residual by itself."""
    basis, triangle = np.linalg.qr(targets - targets.mean(axis=0))
    targets = basis * np.sign(np.diag(triangle))
    residuals = targets - design @ np.linalg.lstsq(design, targets, rcond=None)[0]
    return residuals / np.linalg.norm(residuals, axis=0)


@pytest.mark.parametrize(
    "key",
    [
        TestKey("x", "y"),
        TestKey("x", "y", ("z",)),
        TestKey("x", "y", ("category", "flag", "stage", "z")),
        TestKey("flag", "x", ("z",)),
        TestKey("flag", "stage", ("x", "z")),
        TestKey("category", "x", ("flag", "z")),
    ],
    ids=repr,
)
def test_common_effect_matches_least_squares_with_site_specific_coefficients(exact_study, key):
    correlations, precisions = [], []
    for site, table in enumerate(exact_study.tables):
        features = expand_features(exact_study, site)
        # A polynomial on which no other variable depends is no conditioner.
        counts = dict(
            zip(table.variable_names, np.diff(exact_study.engine.moments[site].starts), strict=True)
        )
        given = [features[name][:, : counts[name]] for name in key.given]
        design = np.column_stack([np.ones(table.row_count), *given])
        x, y = (
            standardize_residuals(features[name][:, : None if name == "category" else 1], design)
            for name in (key.x, key.y)
        )
        correlations.append((x.T @ y).ravel())
        precisions.append(table.row_count)
    means = np.average(correlations, axis=0, weights=precisions)
    chi_square, cell_count = sum(precisions) * (means**2).sum(), len(means)
    net_chi_square = chi_square - 0.25 * (cell_count - 1)

    record = exact_study.compute_record(key.x, key.y, *key.given)

    assert record["component"] == 0
    assert record["effect"] == pytest.approx(
        np.sqrt((net_chi_square - cell_count + 1) / sum(precisions)), rel=1e-4
    )
    assert record["z_score"] == pytest.approx(np.sqrt(net_chi_square), rel=0.05)
    assert (record["record_count"], record["site_count"], record["noise_share"]) == (48_000, 3, 0)


def test_site_effects_match_partial_correlations_of_the_raw_values(mixed_sites, exact_study):
    description = exact_study.engine.describe_test(TestKey("x", "y", ("z",)))

    for site, columns in zip(description.sites, mixed_sites, strict=True):
        precision = np.linalg.inv(np.cov([columns[name] for name in "xyz"]))
        assert site.effect == pytest.approx(
            -precision[0, 1] / np.sqrt(precision[0, 0] * precision[1, 1]), abs=1e-3
        )
        assert 0 <= site.misfit < 0.02
        assert site.effect_upper - site.effect - site.misfit == pytest.approx(
            1.96 / np.sqrt(len(columns["x"])), rel=0.01
        )
        assert site.record_count == len(columns["x"])
        assert 0 < site.effect_lower_without_site < 0.08 < site.effect_upper_without_site + 0.01


@pytest.mark.parametrize("missing_share", [0.0, 0.4])
def test_standard_error_covers_sampling_error_and_noise(missing_share):
    rng = np.random.default_rng(2)
    sites = [sample_fork(rng, 3000, slope=0.9) for _ in range(200)]
    for columns, name in itertools.product(sites, "xz"):
        columns[name][rng.random(3000) < missing_share] = np.nan

    effects = Study(sites).engine.describe_test(TestKey("x", "y", ("z",))).sites

    z_scores = np.array(
        [1.96 * site.effect / (site.effect_upper - site.effect - site.misfit) for site in effects]
    )
    assert len(z_scores) > 150
    assert abs(z_scores.mean()) < 0.3
    assert (0.5 if missing_share else 0.85) < z_scores.std() < 1.12


def test_record_depends_on_its_key_alone(mixed_sites):
    sites = [dict(columns) for columns in mixed_sites]
    sites[0]["x"] = np.where(sites[0]["z"] > 1, np.nan, sites[0]["x"])
    del sites[1]["stage"]
    study = Study(sites, DECLARED)
    names = study.dictionary.names
    keys = [
        TestKey(x, y, given)
        for x, y in itertools.combinations(names, 2)
        for size in range(4)
        for given in itertools.combinations([name for name in names if name not in (x, y)], size)
    ]
    expected = np.array([study.compute_record(key.x, key.y, *key.given) for key in keys])
    rows = np.random.default_rng(3).integers(len(keys), size=20_000)

    engine = TestEngine(study.roster, study, thread_count=3)
    records = engine.compute_records(build_batch(keys, study.dictionary).select_rows(rows))

    assert (expected["site_count"] > 0).all()
    assert records.tobytes() == expected[rows].tobytes()


def test_empty_batch_has_no_records(exact_study):
    assert (
        len(exact_study.create_verdict_rule().run_tests(build_batch([], exact_study.dictionary)).verdict) == 0
    )


@pytest.mark.parametrize("value", [1e-300, 0.3, 0.71, 1.0, 1.5, 1e9])
def test_logarithm_is_accurate(value):
    assert compute_logarithm(value) == pytest.approx(np.log(value), abs=1e-9)


@pytest.mark.parametrize("degrees_of_freedom", [1, 2.5, 10, 400])
@pytest.mark.parametrize("z_score", [1.0, 3.0, 6.0, 20.0])
def test_chi_square_conversion_matches_scipy(degrees_of_freedom, z_score):
    statistic = stats.chi2.isf(stats.norm.sf(z_score), degrees_of_freedom)

    assert convert_chi_square_to_z(statistic, float(degrees_of_freedom)) == pytest.approx(z_score, abs=0.03)


def test_noisy_rare_levels_do_not_inflate_an_effect():
    rng = np.random.default_rng(4)
    level = rng.choice(12, 300_000, p=[0.48, 0.48, *[0.004] * 10])
    columns = {"level": level, "y": (level == 0) + rng.normal(size=len(level))}
    expected = np.corrcoef(level == 0, columns["y"])[0, 1]

    study = Study([columns], [declare_discrete("level", 12)])

    summary = study.summarize_test("level", "y")
    assert summary.effect_lower < expected < summary.effect_upper
    assert study.engine.describe_test(summary.key).sites[0].effect == pytest.approx(expected, abs=0.01)
