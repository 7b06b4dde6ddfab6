"""Plans that read one cell through an exposure, a column of times or a spline that acts as the intercept."""

from itertools import product

import numpy as np
import pytest

from fedcausal.protocol.dictionary import FollowUp, Variable, build_dictionary
from fedcausal.protocol.family_queries import Family, Levels, Spline
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from tests.queries.family.cohorts import MAX_CELL_PRECISION, RHO, Site, create_table, record_stages

ROW_COUNT = 100_000
RESPONSES = [f"y{index:02}" for index in range(40)]


def create_site(columns, follow_ups=()):
    """Add `RESPONSES`, each of which is 1 in half of the records."""
    flags = np.random.default_rng(1).random((len(RESPONSES), ROW_COUNT)) < 0.5
    columns = columns | dict(zip(RESPONSES, flags, strict=True))
    variables = [
        Variable(name, "continuous") if values.dtype.kind == "f" else Variable(name, "binary", ("0", "1"))
        for name, values in columns.items()
        if name not in {item.time for item in follow_ups}
    ]
    return Site(columns, build_dictionary(variables, follow_ups=follow_ups), 1)


def measure_floor_ratio(design, contrast, constants=None):
    """Return the Fisher information about a contrast, relative to the query's limit.

    The keys of `contrast` are tuples of variables that are equal, and its values their two levels.
    """
    change = 0.0
    for indices in product((0, 1), repeat=len(contrast)):
        record = {
            name: levels[index]
            for (names, levels), index in zip(contrast.items(), indices, strict=True)
            for name in names
        }
        columns = {name: np.full(2, value) for name, value in (record | (constants or {})).items()}
        table = create_table(dict.fromkeys(RESPONSES, np.arange(2)) | columns)
        change += (-1) ** sum(indices) * np.divide(*record_stages(table, design)["sums"]) / 2
    return np.square(change).sum() * 2 * RHO * (1 - GATE_RHO_SHARE) / MAX_CELL_PRECISION


@pytest.mark.parametrize("long_share", [0.03, 0.5, 0.97])
@pytest.mark.parametrize("is_pair", [False, True])
def test_exposure_that_many_families_share_keeps_the_floor(long_share, is_pair):
    """The intercept makes the fitted value at the longest exposure equal to the mean response."""
    generator = np.random.default_rng(0)
    days = np.where(generator.random(ROW_COUNT) < long_share, 20.0, 10.0)
    site = create_site({"a": generator.random(ROW_COUNT) < 0.02, "days": days})
    exposure = Spline("days", (14.0, 16.0), (0.0, 1.0))
    share = site.build_design([Family(Levels("y00"), (), "log", exposure=exposure)]).models[0].exposure.mean
    design = site.build_design(
        [
            Family(Levels(name), ((Levels("a"),),), "log", (np.log(share), 0.0), exposure=exposure)
            for name in RESPONSES
        ]
    )
    if is_pair:
        assert 0 < measure_floor_ratio(design, {("a",): (0, 1), ("days",): (10.0, 20.0)}) <= 1
    else:
        assert (
            0 < measure_floor_ratio(design, {("a",): (0, 1)}, {"days": 10.0 + 10 * (long_share > 0.5)}) <= 1
        )


@pytest.mark.parametrize("link", ["identity", "logit", "log"])
def test_spline_that_acts_as_the_intercept_keeps_the_floor(link):
    """Each spline is 1 on whole numbers and 0 elsewhere, so the marginals give it a mean near 0."""
    generator, names = np.random.default_rng(0), [f"z{index:02}" for index in range(len(RESPONSES))]
    columns = {name: generator.integers(20, 90, ROW_COUNT).astype(float) for name in names}
    site = create_site(columns | {name: generator.random(ROW_COUNT) < 0.02 for name in "ab"})
    coefficients = (0.0, 0.0, 0.0, 30.0) if link == "identity" else (-30.0, 0.0, 6.0, 27.0)
    design = site.build_design(
        [
            Family(
                Levels(response),
                ((Levels("a"),), (Levels("b"),), (Spline(name, (0.0006, 0.0009), (1.0, 0.0), 1.0),)),
                link,
                coefficients,
                term_weights=(1.0, 0.001, 0.001),
            )
            for response, name in zip(RESPONSES, names, strict=True)
        ]
    )
    contrast, constants = {("a",): (0, 1), ("b",): (0, 1)}, dict.fromkeys(names, 50.0)
    if link == "identity":
        constants["b"] = contrast.pop(("b",))[0]
    assert 0 < measure_floor_ratio(design, contrast, constants) <= 1


def test_equal_columns_of_follow_up_time_keep_the_floor():
    """The moments have no column of times, so they cannot show that these are copies."""
    generator, names = np.random.default_rng(0), [f"days{index}" for index in range(8)]
    days = np.where(generator.random(ROW_COUNT) < 0.03, 10.0, 20.0)
    follow_ups = [FollowUp(response, name, 30.0) for response, name in zip(RESPONSES, names, strict=False)]
    site = create_site({"a": generator.random(ROW_COUNT) < 0.02} | dict.fromkeys(names, days), follow_ups)
    terms = tuple((Spline(name, (14.0, 16.0), (1.0, 0.0)),) for name in names)
    design = site.build_design([Family(Levels("a"), terms)])
    assert 0 < measure_floor_ratio(design, {("a",): (0, 1), tuple(names): (10.0, 20.0)}) <= 1


def test_coefficients_on_copies_of_a_variable_keep_the_floor():
    """Each family's score of `a` has the cell of `a` and one copy, times that copy's coefficient."""
    names = [f"z{index:02}" for index in range(12)]
    exposed, copied = np.random.default_rng(0).random((2, ROW_COUNT)) < 0.03
    site = create_site({"a": exposed} | dict.fromkeys(names, copied))
    design = site.build_design(
        [
            Family(
                Levels(response),
                ((Levels("a"),), (Levels(name),)),
                coefficients=(0.0, 0.0, 3.0),
                term_weights=(1.0, 0.001),
            )
            for response, name in zip(RESPONSES, names, strict=False)
        ]
    )
    assert 0 < measure_floor_ratio(design, {("a",): (0, 1), tuple(names): (0, 1)}) <= 1


def test_kernel_gets_no_subnormal_coefficient():
    """Some processors multiply those slowly, so a term that is 0 outside one cell would time that cell."""
    site = create_site({"a": np.random.default_rng(0).random(ROW_COUNT) < 0.02})
    family = Family(Levels("y00"), ((Levels("a"),),) * 3, coefficients=(0.0, 1e-36, -1e-40, 1e-6))
    [model] = site.build_design([family]).models
    assert [term.coefficient for term in model.terms] == [0.0, 0.0, 0.0, 1e-6]


def test_constant_response_and_an_intercept_together_keep_the_floor():
    """Both move the score of `a`: the response as a feature, and the intercept as a fitted value."""
    generator, names = np.random.default_rng(0), [f"z{index:02}" for index in range(24)]
    columns = {name: generator.integers(20, 90, ROW_COUNT).astype(float) for name in names}
    site = create_site(columns | {"a": generator.random(ROW_COUNT) < 0.05})
    responses = (Spline(name, (0.0006, 0.0009), (1.0, 0.0), 1.0) for name in names)
    design = site.build_design(
        [
            Family(item, ((Levels("a"),),), coefficients=(-0.6, 0.0), term_weights=(100.0,))
            for item in responses
        ]
    )
    assert measure_floor_ratio(design, {("a",): (0, 1)}, dict.fromkeys(names, 50.0)) <= 1


@pytest.mark.parametrize(("prevalence", "intercept"), [(0.03, 0.8), (0.2, 1.5)])
def test_intercept_that_raises_the_variance_function_keeps_the_floor(prevalence, intercept):
    """The mean variance and its excess both move the information entry of `a` and `b`."""
    flags = np.random.default_rng(0).random((2 + len(RESPONSES), ROW_COUNT)) < prevalence
    columns = dict(zip(["a", "b", *RESPONSES], flags, strict=True))
    site = Site(columns, build_dictionary(Variable(name, "binary", ("0", "1")) for name in columns), 1)
    terms, coefficients = ((Levels("a"),), (Levels("b"),)), (intercept, 0.0, 0.0)
    design = site.build_design(
        [
            Family(Levels(name), terms, "logit", coefficients, term_weights=(100.0, 100.0))
            for name in RESPONSES
        ]
    )
    contrast = {("a",): (0, 1), ("b",): (0, 1)}
    assert 0 < measure_floor_ratio(design, contrast, dict.fromkeys(RESPONSES, 0)) <= 1
