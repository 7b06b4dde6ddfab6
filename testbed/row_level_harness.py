"""Runs row-level queries on columns in memory, and simulates pairs with a known dependence."""

import hashlib

import numpy as np
from fedcausal.independence.row_level.engine import combine_answers

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries.executor import compute_answers
from fedcausal.queries.registry import get_query_rho
from fedcausal.simulation.exact_mechanism import ExactMechanism

LEVEL_COUNTS = {"continuous": 0, "binary": 2, "ordinal": 4, "categorical": 3}
# Row-level queries get the default budget of a cohort with this many variables.
_BUDGET_COHORT = Cohort("", tuple(map(str, range(60))), NoisePlan())


def create_variable(name, variable_type, level_count=None):
    return Variable(name, variable_type, tuple(map(str, range(level_count or LEVEL_COUNTS[variable_type]))))


def create_table(dictionary, columns):
    """NaN is a missing value in every column."""
    return MemoryTable(
        {
            variable.name: np.nan_to_num(columns[variable.name] * 1.0, nan=MISSING_CODE).astype(np.uint8)
            if variable.is_discrete
            else columns[variable.name].astype(np.float32)
            for variable in dictionary.variables
        }
    )


def create_mechanism_factory(dictionary, noise_seed):
    """The mechanisms add no noise if `noise_seed` is None."""

    def create_mechanism(query):
        rho = get_query_rho(_BUDGET_COHORT, dictionary, query)
        if noise_seed is None:
            return ExactMechanism(Price(rho, 1.0), 10)
        return DiscreteGaussianMechanism(hashlib.sha256(f"{noise_seed}{query}".encode()).digest(), rho, 10)

    return create_mechanism


def answer_queries(dictionary, table, queries, noise_seed=None, thread_count=1):
    cohort, factory = (
        Cohort("cohort", dictionary.names, NoisePlan()),
        create_mechanism_factory(dictionary, noise_seed),
    )
    queries = [CountQuery(), MarginalQuery(), *queries]
    return compute_answers(table, dictionary, cohort, queries, None, factory, thread_count=thread_count)[2:]


def run_test(dictionary, sites, query, noise_seed=None):
    """Return the record of `query` over `sites`, each a mapping of columns."""
    answers = [
        answer_queries(
            dictionary, create_table(dictionary, columns), [query], noise_seed and (noise_seed, index)
        )[0]
        for index, columns in enumerate(sites)
    ]
    key = TestKey(query.x, query.y, query.given)
    return next(combine_answers(dictionary, query, answers, range(len(sites)), [key])).record


def draw_response(generator, variable_type, predictor):
    """Draw from a linear, logistic, proportional-odds or multinomial model."""
    size = len(predictor)
    if variable_type == "continuous":
        return predictor + generator.normal(size=size)
    if variable_type == "categorical":
        return np.argmax(np.outer(predictor, [0, 1, -0.5]) + generator.gumbel(size=(size, 3)), axis=1) * 1.0
    cutpoints = [0.5] if variable_type == "binary" else [-1, 0, 1.5]
    return np.digitize(predictor + generator.logistic(size=size), cutpoints) * 1.0


PAIR_QUERY = RowLevelQuery("x", "y", ("z1", "z2"))
SHAPES = ("linear", "interaction", "threshold", "skewed", "heteroscedastic", "missing", "rare", "discrete")


def simulate_pair(seed, types, shape, site_count, row_count, slope=0.0):
    """Return a dictionary and sites in which y depends on x given z1 and z2 only through `slope`.

    Every site has its own intercepts and its own effects of the conditioners.
    """
    generator = np.random.default_rng(seed)
    z_type = "categorical" if shape == "discrete" else "continuous"
    variables = zip(PAIR_QUERY.variable_names, (*types, z_type, z_type), strict=True)
    sites = [_simulate_site(generator, types, shape, row_count, slope) for _ in range(site_count)]
    return build_dictionary(create_variable(*variable) for variable in variables), sites


def _simulate_site(generator, types, shape, row_count, slope):
    z1 = generator.normal(size=row_count)
    z2 = 0.4 * z1 + 0.9 * generator.normal(size=row_count)
    if shape == "discrete":
        z1, z2 = np.digitize(z1, [-0.4, 0.6]), np.digitize(z2, [-0.6, 0.4])

    def draw_variable(variable_type, offset):
        first, second = generator.uniform(0.3, 0.7, 2)
        if shape == "discrete":
            predictor = generator.normal(size=(3, 3))[z1, z2]
        elif shape == "threshold":
            predictor = 2 * first * (z1 > 0.5) + second * (np.abs(z2) - 0.8)
        else:
            predictor = first * z1 + second * z2 + 0.4 * z1 * z2 * (shape == "interaction")
        predictor = predictor + offset + generator.normal(scale=0.3) - 4 * (shape == "rare")
        values = draw_response(generator, variable_type, predictor)
        if variable_type == "continuous" and shape == "heteroscedastic":
            return predictor + (values - predictor) * np.exp(0.3 * z1)
        return values

    x = draw_variable(types[0], 0)
    columns = {"x": x, "y": draw_variable(types[1], slope * x), "z1": z1, "z2": z2}
    if shape == "skewed":
        continuous = [name for name, kind in zip("xy", types, strict=True) if kind == "continuous"]
        columns |= {name: np.exp(0.7 * columns[name]) for name in (*continuous, "z1")}
    if shape == "missing":
        # z1 is recorded for a third of the patients, depending on z2 and x.
        is_recorded = z2 + 0.5 * x + generator.logistic(size=row_count) > 1
        columns["z1"] = np.where(is_recorded, z1, np.nan)
    return columns
