"""Audits every executor as a black box, on cohorts that differ by one extreme record.

The second cohort is given the first cohort's noisy sums. If the executor is private, each exact sum then
moves by at most its declared sensitivity, and the answer, being post-processing, does not change at all.
"""

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing, build_family_query
from fedcausal.protocol.queries import SUMMARY_QUERIES, MomentQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory

ROW_COUNT = 12_000
FLOAT_MAX = np.finfo(np.float32).max


def create_levels(count):
    return tuple(map(str, range(count)))


DICTIONARY = build_dictionary(
    [
        *(
            Variable(name, "continuous")
            for name in ("normal", "skewed", "zeros", "constant", "sparse", "disjoint", "empty")
        ),
        Variable("bounded", "continuous", lower=-100, upper=100),
        *(Variable(name, "binary", create_levels(2)) for name in ("common", "other", "rare")),
        Variable("stage", "ordinal", create_levels(6)),
        Variable("blood", "categorical", create_levels(4)),
        Variable("ward", "categorical", create_levels(12)),
    ]
)


def generate_columns(generator):
    factor = generator.normal(size=ROW_COUNT)

    def draw_values():
        return factor + generator.normal(size=ROW_COUNT)

    def draw_levels(level_count):
        # The last level never occurs.
        return np.digitize(draw_values(), np.linspace(-1.5, 1.5, level_count - 2))

    columns = {
        "normal": draw_values(),
        "bounded": draw_values(),
        "skewed": np.exp(draw_values()),
        "zeros": np.maximum(draw_values() - 1, 0),
        "constant": np.full(ROW_COUNT, 3.0),
        "sparse": np.where(generator.random(ROW_COUNT) < 0.5, draw_values(), np.nan),
        "empty": np.full(ROW_COUNT, np.nan),
        "common": draw_values() > 0,
        "other": np.where(generator.random(ROW_COUNT) < 0.8, draw_values() > 1, MISSING_CODE),
        # One more record takes this level to the minimum record count.
        "rare": np.arange(ROW_COUNT) < 9,
        "stage": draw_levels(6),
        "blood": draw_levels(4),
        "ward": draw_levels(12),
    }
    # One more record takes this pair with "sparse" to the minimum record count.
    columns["disjoint"] = np.where(np.isnan(columns["sparse"]), draw_values(), np.nan)
    columns["disjoint"][np.flatnonzero(~np.isnan(columns["sparse"]))[:9]] = 1.0
    return {
        name: column.astype(np.uint8 if DICTIONARY.get_variable(name).is_discrete else np.float32)
        for name, column in columns.items()
    }


def draw_extreme_value(generator, variable, missing_probability):
    if generator.random() < missing_probability:
        return MISSING_CODE if variable.is_discrete else np.nan
    if variable.is_discrete:
        return generator.choice([0, len(variable.levels) - 1, generator.integers(len(variable.levels))])
    return generator.choice([FLOAT_MAX, -FLOAT_MAX, 1e-45, -0.0, 0.0, 4.0, -4.0, 90.0, -90.0])


def draw_feature(generator, name):
    if levels := DICTIONARY.get_variable(name).levels:
        return Levels(name, tuple(map(float, np.arange(len(levels)) >= generator.integers(1, len(levels)))))
    return Curve(name, tuple(generator.normal(size=generator.integers(1, 4)).tolist()))


def draw_family(generator, response_name, regressor_names):
    names = [name for name in regressor_names if name != response_name]
    features = [
        draw_feature(generator, name)
        for name in generator.permutation(names).tolist()[: generator.integers(1, 6)]
    ]
    terms = [(feature,) for feature in features] + [tuple(features[:2])] * (len(features) > 2)
    optional = (features[-1].variable,) * int(generator.integers(2))
    terms += [(Missing(name),) for name in optional]
    response = draw_feature(generator, response_name)
    link = generator.choice(["logit", "log"]).item() if isinstance(response, Levels) else "identity"
    coefficients = tuple(generator.normal(scale=0.3, size=1 + len(terms)).tolist())
    return Family(response, tuple(terms), link, coefficients, optional)


def draw_queries(generator, regressor_names, price):
    """Return the summaries, both rounds of a plan, and a fit of each variable at `price`."""

    def draw_families():
        return [draw_family(generator, name, regressor_names) for name in DICTIONARY.names]

    return [
        *SUMMARY_QUERIES.values(),
        *(build_family_query(draw_families(), round_name) for round_name in ("families", "follow_up")),
        *(build_family_query([family], "fit", price) for family in draw_families()),
    ]


def get_pair_index(*names):
    lower, upper = sorted(map(DICTIONARY.get_index, names))
    return upper * (upper + 1) // 2 + lower


class ReplayedMechanism:
    """Records the first cohort's stages in `stages`. For any later cohort, checks and replays them."""

    def __init__(self, mechanism, stages, ratios):
        self.rho, self.min_record_count = mechanism.rho, mechanism.min_record_count
        self.floor_share = mechanism.floor_share
        self.apply_count_gate = mechanism.apply_count_gate
        self._mechanism, self._stages, self._ratios = mechanism, stages, ratios

    def add_noise(self, label, exact_sums, **parameters):
        if self._ratios is None:
            self._stages[label] = (
                exact_sums.copy(),
                parameters,
                self._mechanism.add_noise(label, exact_sums, **parameters),
            )
        first_sums, first_parameters, (noisy_sums, deviation) = self._stages[label]
        assert (parameters, exact_sums.shape) == (first_parameters, first_sums.shape), label
        assert deviation >= self.min_record_count
        if self._ratios is not None:
            distance = np.linalg.norm((exact_sums - first_sums).astype(np.float64).ravel())
            self._ratios.append((distance / parameters["l2_sensitivity"], label))
        return noisy_sums.copy(), deviation


@pytest.mark.parametrize(("seed", "search_rho"), [(0, 0.125), (1, 5.0), (2, 500.0)])
def test_one_record_moves_each_sum_within_its_sensitivity_and_nothing_else(seed, search_rho):
    generator, keys = np.random.default_rng(seed), SiteKeys(bytes([seed]) * 32)
    cohort = keys.describe_cohort("digest", DICTIONARY, DICTIONARY.names, NoisePlan(search_rho))
    usable_names = [name for name in DICTIONARY.names if name not in ("empty", "constant", "rare")]
    columns, queries = (
        generate_columns(generator),
        draw_queries(generator, usable_names, Price(search_rho / 8, 1.0)),
    )
    stages = {query: {} for query in queries}

    def compute_bodies(table_columns, ratios):
        def create_mechanism(cohort, query, price):
            return ReplayedMechanism(create_keyed_factory(keys)(cohort, query, price), stages[query], ratios)

        answerer = CohortAnswerer(MemoryTable(table_columns, 5000), DICTIONARY, cohort, create_mechanism)
        return answerer.compute_bodies(queries, {})

    expected, ratios = compute_bodies(columns, None), []
    for missing_probability in (0, 0, 0, 0, 0, 0.2, 0.2, 1):
        index = generator.integers(ROW_COUNT)
        neighbour = {
            variable.name: np.insert(
                columns[variable.name], index, draw_extreme_value(generator, variable, missing_probability)
            )
            for variable in DICTIONARY.variables
        }
        bodies = compute_bodies(neighbour, ratios)
        assert [query for query in queries if bodies[query] != expected[query]] == []
    assert max(ratios)[0] <= 1, max(ratios)
    # A large rho raises the norm bound above every record, so only the default makes it tight.
    for stage in ("gram", "least pair counts") if search_rho < 1 else ("least pair counts",):
        assert max(ratio for ratio, label in ratios if label == stage) > 0.95, stage
    assert decode_arrays(expected[MomentQuery()])["gated_pairs"][get_pair_index("sparse", "disjoint")]
    # The records are extreme enough to come close to the bounds of sums other than counts.
    assert sum(0.7 < ratio < 1 for ratio, _ in ratios) > 10


def degrade_columns(generator, columns, variant):
    row_count = len(columns["normal"])
    if variant == 0:
        columns["normal"][:] = generator.choice([FLOAT_MAX, -FLOAT_MAX], row_count)
        columns["skewed"] *= np.float32(1e-42)
    elif variant == 1:
        columns["bounded"][:], columns["other"][:] = columns["normal"], columns["common"]
        columns["skewed"][:] = columns["common"]
    elif variant == 2:
        columns["normal"][:] = 10.0 ** generator.uniform(-44, 38, row_count) * generator.choice(
            [-1, 1], row_count
        )
        columns["zeros"][:], columns["ward"][:] = 0, MISSING_CODE
    else:
        columns["constant"][:] = FLOAT_MAX
        columns["other"][~np.isnan(columns["sparse"])] = MISSING_CODE


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("variant", range(4))
@pytest.mark.parametrize(
    ("row_count", "search_rho"), [(400, 0.125), (400, 1e6), (ROW_COUNT, 0.001), (ROW_COUNT, 10.0)]
)
def test_degenerate_records_never_make_a_query_fail(variant, row_count, search_rho):
    """A failure is reported without noise or charge, so it must not depend on the records."""
    generator, keys = np.random.default_rng(variant), SiteKeys(bytes(32))
    columns = {name: column[:row_count] for name, column in generate_columns(generator).items()}
    degrade_columns(generator, columns, variant)
    cohort = keys.describe_cohort("digest", DICTIONARY, DICTIONARY.names, NoisePlan(search_rho))
    queries = draw_queries(generator, DICTIONARY.names, Price(search_rho / 8, 1.0))
    answerer = CohortAnswerer(MemoryTable(columns), DICTIONARY, cohort, create_keyed_factory(keys))
    for query, body in answerer.compute_bodies(queries, {}).items():
        assert all(np.isfinite(array).all() for array in decode_arrays(body).values()), query
