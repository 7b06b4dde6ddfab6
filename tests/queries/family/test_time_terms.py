"""A fit's terms of the exposure's own variable: their sums, sensitivity, count gate and noise floor."""

from functools import cache
from itertools import combinations, product

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import (
    Curve,
    Family,
    Levels,
    Spline,
    build_family_query,
    validate_family_query,
)
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from tests.queries.family.cohorts import (
    DICTIONARY,
    MAX_CELL_PRECISION,
    Site,
    compute_sums,
    create_table,
    get_default_site,
    record_stages,
)
from tests.queries.family.test_sensitivity import DAYS, TIGHT_TUNING, draw_extreme_record

TIME_TERM = (Spline("days", (0.0, 500.0, 1825.0), (-1.0, 0.5, 2.0)),)
FAMILY = Family(Levels("stroke"), ((Levels("drug"),), (Curve("age"),), TIME_TERM), "log", exposure=DAYS)


def test_time_term_is_not_centered():
    site = get_default_site()
    [sums], columns = site.compute_exact_sums(FAMILY), site.table.columns
    values = np.interp(columns["days"], TIME_TERM[0].knots, TIME_TERM[0].values)
    actual = (sums.scores + sums.information[0])[3] / (sums.scores + sums.information[0])[0]
    assert actual == pytest.approx(values[columns["stroke"] == 1].mean(), abs=0.005)


def test_weight_of_a_record_does_not_depend_on_its_time():
    design, weights = (
        get_default_site().build_design([FAMILY], max_cell_precision=1e6, tuning=TIGHT_TUNING),
        set(),
    )
    for days in (0.0, 330.0, 1825.0):
        record = {"stroke": 1, "drug": 1, "age": 99.0, "days": days}
        [sums] = compute_sums(
            create_table({name: np.full(20, value) for name, value in record.items()}), design
        )
        weights.add(sums.record_count / 20)
    assert len(weights) == 1 and max(weights) < 0.9


@pytest.mark.parametrize(
    ("tuning", "max_cell_precision", "min_ratio"), [(Tuning(), 0.003, 0.1), (TIGHT_TUNING, 1e6, 0.9)]
)
def test_one_record_changes_no_stage_by_more_than_its_sensitivity(tuning, max_cell_precision, min_ratio):
    site, generator, ratios = get_default_site(), np.random.default_rng(0), []
    columns = {name: column[:700] for name, column in site.table.columns.items()}
    for scale, offset in product((1e-6, 1.0, 1e5), (0, 5)):
        time_terms = [
            (Spline("days", (0.0, 5.0, 60.0, 1825.0), tuple(scale * (offset + generator.uniform(-1, 1, 4)))),)
            for _ in range(generator.integers(1, 7))
        ]
        coefficients = (*generator.uniform(-2, 2, 3), *[0.0] * len(time_terms))
        family = replace(FAMILY, terms=(*FAMILY.terms[:2], *time_terms), coefficients=coefficients)
        design = site.build_design([family], max_cell_precision=max_cell_precision, tuning=tuning)
        stages = record_stages(MemoryTable(columns), design)
        for _ in range(25):
            record = draw_extreme_record(generator)
            neighbor = create_table({name: np.append(record[name], columns[name]) for name in columns})
            for label, (sums, sensitivity) in record_stages(neighbor, design).items():
                ratio = np.linalg.norm(sums - stages[label][0]) / sensitivity
                assert ratio <= 1 and sensitivity == stages[label][1]
                ratios.append(ratio * (label == "sums"))
    assert max(ratios) > min_ratio


def test_sums_over_too_few_records_with_a_time_are_withheld():
    site = get_default_site()
    columns = dict(site.table.columns)
    columns["days"] = np.where(np.arange(site.table.row_count) < 9, columns["days"], np.float32("nan"))
    assert compute_sums(MemoryTable(columns), site.build_design([FAMILY])) == [None]


@cache
def create_binary_site():
    """Each variable has two equally frequent values."""
    flags = np.random.default_rng(0).random((3, 100_000)) < 0.5
    variables = [Variable("days", "continuous"), *(Variable(name, "binary", ("0", "1")) for name in "xy")]
    return Site({"x": flags[0], "y": flags[1], "days": 10.0 + 10 * flags[2]}, build_dictionary(variables), 1)


@pytest.mark.parametrize("values", [(-1.0, 1.0), (0.0, 1.0), (1.0, 0.0), (1.0, 1.001)])
@pytest.mark.parametrize("term_count", [1, 40])
def test_no_cell_exceeds_the_floor(values, term_count):
    """A cell's contrast moves each of its variables between the two values, and averages over the others."""
    rho, records = 100.0, np.array(list(product((0, 1), repeat=3)))
    terms = ((Levels("x"),), *[(Spline("days", (14.0, 16.0), values),)] * term_count)
    for intercept, slope, short_exposure in product((-3.0, 0.0, 3.0), (0.0, 6.0), (0.0, 0.9)):
        exposure = Spline("days", (14.0, 16.0), (short_exposure, 1.0))
        family = Family(Levels("y"), terms, "log", (intercept, slope, *[0.0] * term_count), exposure=exposure)
        design = create_binary_site().build_design([family], rho)
        tables = (create_table({"x": x, "y": y, "days": 10.0 + 10 * t}) for x, y, t in records[:, :, None])
        sums = np.array([np.divide(*record_stages(table, design)["sums"]) for table in tables])
        for cell in (list(items) for size in range(4) for items in combinations(range(3), size)):
            change = (1 - 2 * records[:, cell]).prod(axis=1) @ sums / 2 ** (3 - len(cell))
            assert np.square(change).sum() * 2 * rho * (1 - GATE_RHO_SHARE) <= MAX_CELL_PRECISION, cell


@pytest.mark.parametrize(
    ("changes", "price", "message"),
    [
        ({}, None, "needs a query of round 'fit' with one family"),
        ({"coefficients": (0.0, 0.0, 0.0, 0.1)}, Price(0.01, 0.1), "a coefficient of 0"),
        ({"terms": ((Curve("days"),),)}, Price(0.01, 0.1), "expected a Spline"),
        ({"terms": ((replace(DAYS, period=7.0),),)}, Price(0.01, 0.1), "without a period"),
        ({"optional": ("days",)}, Price(0.01, 0.1), "an empty `optional`"),
        ({"terms": ((DAYS, Levels("drug")),)}, Price(0.01, 0.1), "distinct regressors"),
    ],
)
def test_other_terms_of_the_time_are_refused(changes, price, message):
    query = build_family_query([replace(FAMILY, **changes)], "fit" if price else "families", price)
    with pytest.raises(InputError, match=message):
        validate_family_query(DICTIONARY, query)
