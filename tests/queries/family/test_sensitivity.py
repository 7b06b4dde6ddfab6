"""Neighboring cohorts, under honest and under arbitrary plans."""

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels, Missing, Spline
from fedcausal.queries.family.allocation import Tuning
from tests.queries.family.cohorts import (
    DICTIONARY,
    RHO,
    Site,
    compute_sums,
    create_binary_dictionary,
    create_table,
    get_default_site,
    record_stages,
)

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

DAYS = Spline("days", (0.0, 1825.0), (0.0, 1825.0))
# Clips most records, and lets each family spend all that remains.
TIGHT_TUNING = Tuning(information_ratio=1.0, headroom=0.3, max_spending_share=1.0, max_family_share=100.0)


def draw_feature(generator, name, scale):
    def draw_numbers(count):
        return tuple((scale * generator.uniform(-1, 1, count)).tolist())

    if levels := DICTIONARY.get_variable(name).levels:
        return Levels(name, draw_numbers(len(levels)))
    if generator.random() < 0.5:
        return Curve(name, draw_numbers(generator.integers(1, 9)))
    knots = tuple(np.cumsum(generator.exponential([1, 3, 10, 40])).tolist())
    return Spline(name, knots, draw_numbers(4), float(generator.choice([0, 7])))


def draw_family(generator):
    scale, coefficient_scale = generator.choice([1e-6, 1.0, 1.0, 1.0, 1e6], 2)
    response, *names = generator.permutation([name for name in DICTIONARY.names if name != "days"]).tolist()[
        :6
    ]
    terms = [
        tuple(draw_feature(generator, name, scale) for name in generator.permutation(names).tolist()[:size])
        for size in generator.integers(1, 3, generator.integers(1, 12))
    ]
    optional = terms[0][0].variable
    is_binary = DICTIONARY.get_variable(response).type == "binary"
    link = str(generator.choice(["identity", "logit", "log"])) if is_binary else "identity"
    return Family(
        draw_feature(generator, response, scale) if link == "identity" else Levels(response),
        (*terms, (Missing(optional),)),
        link,
        tuple((coefficient_scale * generator.uniform(-1, 1, len(terms) + 2)).tolist()),
        (optional,),
        DAYS if link == "log" else None,
        *generator.choice([0.001, 0.5, 1.0, 1.0], 3).tolist(),
    )


def draw_extreme_record(generator):
    values = [np.nan, 0.0, 1.0, 5.0, 60.0, 100.0, 1825.0, 3e38, -3e38, 3e38, -3e38]
    return {
        item.name: generator.choice(
            [*range(len(item.levels))] * 5 + [MISSING_CODE] if item.levels else values, 1
        )
        for item in DICTIONARY.variables
    }


@pytest.mark.parametrize(
    ("tuning", "max_cell_precision", "min_ratio"), [(Tuning(), 0.003, 0.3), (TIGHT_TUNING, 1e6, 0.95)]
)
def test_one_record_changes_no_stage_by_more_than_its_sensitivity(tuning, max_cell_precision, min_ratio):
    site, ratios = get_default_site(), []
    columns = {name: column[:700] for name, column in site.table.columns.items()}
    for seed in range(20):
        generator = np.random.default_rng(seed)
        families = [draw_family(generator) for _ in range(generator.choice([1, 3, 12]))]
        design = site.build_design(families, max_cell_precision=max_cell_precision, tuning=tuning)
        stages = record_stages(MemoryTable(columns), design)
        for _ in range(25):
            record = draw_extreme_record(generator)
            neighbor = create_table({name: np.append(record[name], columns[name]) for name in columns})
            for label, (sums, sensitivity) in record_stages(neighbor, design).items():
                ratio = np.linalg.norm(sums - stages[label][0]) / sensitivity
                assert ratio <= 1 and sensitivity == stages[label][1], (seed, label)
                ratios += [ratio] * (label == "sums")
    assert max(ratios) > min_ratio


@pytest.mark.parametrize("names", [("drug",), ("lab",), ("event",), ("male",), ("stroke", "days")])
def test_weights_do_not_depend_on_the_outcome_in_any_order_of_families(names):
    site, generator = get_default_site(), np.random.default_rng(0)
    age, drug, lab, event = (Curve("age"),), (Levels("drug"),), (Curve("lab"),), (Levels("event"),)
    families = [
        Family(Curve("psa"), (age, (Curve("days"),))),
        Family(Levels("drug"), (age, event), "logit", (0.0, 0.8, 0.5)),
        Family(Curve("lab"), (age, drug), "identity", (0.0, 0.4, 0.5)),
        Family(Levels("event"), (age, drug, lab), "logit", (0.0, 0.7, 0.9, 0.0), ("lab",)),
        Family(Levels("event"), (age,), "logit", (0.0, 0.7)),
        Family(Levels("male"), (age,), "logit"),
        Family(Levels("stroke"), (age, drug), "log", (0.0, 0.5, -0.3), exposure=DAYS),
    ]
    design = site.build_design(families, max_cell_precision=1e6, tuning=TIGHT_TUNING)
    columns = {name: column.copy() for name, column in site.table.columns.items()}
    for name in names:
        is_observed = (columns[name] == columns[name]) & (columns[name] != MISSING_CODE)
        columns[name][is_observed] = generator.permutation(columns[name][is_observed])
    versions = (
        compute_sums(site.table, design),
        compute_sums(MemoryTable(columns), design),
        site.compute_exact_sums(*families),
    )
    for family, original, permuted, unclipped in zip(families, *versions, strict=True):
        if family.response.variable == names[0]:
            assert original.record_count == permuted.record_count < 0.99 * unclipped.record_count


def test_heavy_clipping_does_not_correlate_independent_rare_variables():
    """Scaling each record by its total norm would give these 435 scores a negative mean."""
    generator, names = np.random.default_rng(0), [f"v{index:02}" for index in range(30)]
    site = Site({name: generator.random(200_000) < 0.03 for name in names}, create_binary_dictionary(names))
    families = [
        Family(Levels(name), tuple((Levels(other),) for other in names[:index]), "logit")
        for index, name in enumerate(names)
    ]
    design = site.build_design(
        families, max_cell_precision=1e6, tuning=Tuning(headroom=0.5, max_family_share=1.0)
    )
    sums = compute_sums(site.table, design)
    assert sums[-1].record_count < 0.8 * 200_000
    z_scores = np.concatenate([(item.scores / np.sqrt(item.information.diagonal()))[1:] for item in sums])
    assert abs(z_scores.mean()) < 0.1 and z_scores.std() < 1


def test_stated_deviations_are_those_of_the_noise():
    site = get_default_site()
    terms = ((Curve("age"),), (Levels("drug"),))
    design = site.build_design([Family(Curve("lab"), terms), Family(Levels("event"), terms, "logit")])
    expected, errors = compute_sums(site.table, design)[1], []
    for seed in range(150):
        noisy = compute_sums(
            site.table, design, DiscreteGaussianMechanism(bytes([seed]) * 32, Price(RHO, 1.0), 10)
        )[1]
        errors.append(
            [
                (noisy.record_count - expected.record_count) / noisy.record_count_deviation,
                (noisy.residual_square_sum - expected.residual_square_sum) / noisy.residual_square_deviation,
                *((noisy.scores - expected.scores) / noisy.score_deviations),
                *((noisy.information - expected.information) / noisy.information_deviations).ravel(),
            ]
        )
    assert np.abs(np.std(errors, axis=0) - 1).max() < 0.22 and np.abs(np.mean(errors, axis=0)).max() < 0.33
