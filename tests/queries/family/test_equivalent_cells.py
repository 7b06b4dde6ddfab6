"""Plans that repeat one cell under other variables' names, against the best unbiased linear estimate."""

from itertools import combinations, product

import numpy as np
import pytest
from scipy.optimize import linprog

from fedcausal.ingest.table import MISSING_CODE
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing, Spline
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from tests.queries.family.cohorts import (
    MAX_CELL_PRECISION,
    RHO,
    Site,
    create_binary_dictionary,
    create_table,
    record_stages,
)

ROW_COUNT = 100_000
NAMES = [f"z{index}" for index in range(5)]
COMB_KNOTS = tuple(value + offset for value in range(20, 60) for offset in (-0.16, -0.15, 0.15, 0.16))


def measure_precision(design, records, is_in_cell):
    stages = [
        record_stages(create_table({name: np.array([value]) for name, value in item.items()}), design)
        for item in records
    ]
    contributions = np.array([np.divide(*stage["sums"]) for stage in stages]) * np.sqrt(
        2 * RHO * (1 - GATE_RHO_SHARE)
    )
    indicators = np.array([float(is_in_cell(record)) for record in records])
    weights = np.linalg.lstsq(contributions, indicators, rcond=1e-9)[0]
    # An estimate that is far from unbiased gives no count.
    return 1 / np.square(weights).sum() if np.abs(contributions @ weights - indicators).max() < 0.05 else 0.0


@pytest.mark.parametrize("shape", [((1e6, 1.1e6), (1.0, 0.0), 1e9), (COMB_KNOTS, (0.0, 1.0, 1.0, 0.0) * 40)])
def test_splines_that_are_constant_on_the_records_keep_the_floor(shape):
    generator = np.random.default_rng(0)
    columns = {name: generator.random(ROW_COUNT) < 0.02 for name in "ay"}
    columns |= {name: generator.integers(20, 60, ROW_COUNT).astype(float) for name in NAMES}
    variables = [*create_binary_dictionary("ay").variables, *(Variable(name, "continuous") for name in NAMES)]
    family = Family(Levels("y"), tuple((Levels("a"), Spline(name, *shape)) for name in NAMES))
    design = Site(columns, build_dictionary(variables), 1).build_design([family])
    records = [
        {"a": a, "y": y} | dict.fromkeys(NAMES, z) for a, y, z in product((0, 1), (0, 1), (30.0, 45.0))
    ]
    assert 0 < measure_precision(design, records, lambda item: item["a"] and item["y"]) <= MAX_CELL_PRECISION


def test_curves_that_are_constant_on_three_values_keep_the_floor():
    generator, values = np.random.default_rng(0), np.array([1.0, 2.0, 3.0])
    names = [f"z{index}" for index in range(60)]
    columns = {name: generator.random(ROW_COUNT) < 0.02 for name in "ay"}
    columns |= {name: generator.choice(values, ROW_COUNT) for name in names}
    variables = [*create_binary_dictionary("ay").variables, *(Variable(name, "continuous") for name in names)]
    site = Site(columns, build_dictionary(variables), 1)
    tables = site.build_design([Family(Levels("y"), ())]).tables

    def find_constant_curve(name):
        """Return the curve with the least range among those that are 1 on all `values`."""
        basis = [tables.get_table(Curve(name, (0.0,) * index + (1.0,))) for index in range(8)]
        curves = np.array([item.unit * item.integers for item in basis]).T
        ones, zeros = np.ones((len(curves), 1)), np.zeros((len(curves), 1))
        limits = np.block([[curves, -ones, zeros], [-curves, zeros, ones]])
        equalities = np.pad(curves[tables.get_grid(name).encode_values(values)], ((0, 0), (0, 2)))
        result = linprog(
            [0] * 8 + [1, -1], limits, np.zeros(len(limits)), equalities, np.ones(3), (None, None)
        )
        return Curve(name, tuple(result.x[:8].tolist()))

    design = site.build_design(
        [Family(Levels("y"), tuple((Levels("a"), find_constant_curve(name)) for name in names))]
    )
    records = [{"a": a, "y": y} | dict.fromkeys(names, z) for a, y, z in product((0, 1), (0, 1), values)]
    assert 0 < measure_precision(design, records, lambda item: item["a"] and item["y"]) <= MAX_CELL_PRECISION


@pytest.mark.parametrize("names", [NAMES[:1], NAMES[:3]])
def test_required_variables_and_their_missing_indicators_keep_the_floor(names):
    generator = np.random.default_rng(0)
    shares = np.where(generator.random(ROW_COUNT) < 0.06, 0.9, 0.02)
    columns = {
        name: np.where(
            generator.random(ROW_COUNT) < shares, generator.integers(2, size=ROW_COUNT), MISSING_CODE
        )
        for name in names
    }
    columns["y"] = generator.random(ROW_COUNT) < 0.01
    families = [
        Family(Levels("y"), tuple((Levels(name),) for name in names), term_weights=(0.001,) * len(names))
    ]
    for optional in (*combinations(names, 1), *combinations(names, 2)):
        weights = {(Levels(name),): 0.001 for name in names if name not in optional} | {
            tuple(map(Missing, optional)): 100.0
        }
        families.append(
            Family(
                Levels("y"),
                tuple(weights),
                optional=optional,
                term_weights=tuple(weights.values()),
                weight=0.01,
            )
        )
    design = Site(columns, create_binary_dictionary(columns), 1).build_design(families)
    records = [
        dict(zip(columns, values, strict=True))
        for values in product(*[(0, 1, MISSING_CODE)] * len(names), (0, 1))
    ]
    precision = measure_precision(
        design, records, lambda item: item["y"] and MISSING_CODE not in item.values()
    )
    assert 0 < precision <= MAX_CELL_PRECISION


@pytest.mark.parametrize("has_products", [False, True])
def test_copies_of_a_variable_keep_the_floor(has_products):
    exposed, events = np.random.default_rng(0).random((2, ROW_COUNT)) < 0.02
    columns = dict.fromkeys(NAMES, exposed) | {"y": events}
    features = list(map(Levels, NAMES))
    family = Family(Levels("y"), (*combinations(features, 1), *combinations(features * has_products, 2)))
    design = Site(columns, create_binary_dictionary(columns), 1).build_design([family])
    records = [dict.fromkeys(NAMES, z) | {"y": y} for z, y in product((0, 1), repeat=2)]
    assert 0 < measure_precision(design, records, lambda item: item["z0"] and item["y"]) <= MAX_CELL_PRECISION
