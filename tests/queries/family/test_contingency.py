"""The contingency tables of a family query: their counts, sensitivity, count gate, noise floor and checks."""

import math
import pickle
from dataclasses import dataclass, field
from itertools import combinations, pairwise, product

import msgspec
import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import (
    Curve,
    Family,
    Levels,
    Table,
    build_family_query,
    validate_family_query,
)
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.queries.family.contingency_answer import decode_table_answer
from fedcausal.queries.family.contingency_floor import TablePrecision
from fedcausal.queries.family.kind import FamilyKind
from fedcausal.queries.kind import Computation
from fedcausal.simulation.exact_mechanism import ExactMechanism
from tests.queries.family.cohorts import (
    DICTIONARY,
    FLOOR_SHARE,
    MAX_CELL_PRECISION,
    MIN_RECORD_COUNT,
    RHO,
    Site,
    create_binary_dictionary,
    create_table,
    generate_columns,
    get_default_site,
)

PRICE = Price(RHO, FLOOR_SHARE)
FAMILY = Family(Levels("event"), ((Curve("age"),),), "logit")
TABLES = (
    Table(("male", "region", "event"), (2, 3, 2)),
    Table(("drug", "event"), (2, 2)),
    Table(("drug",), (2,)),
)


@dataclass(frozen=True)
class StageMechanism(ExactMechanism):
    # By label: the exact sums, and the options of `add_noise`.
    stages: dict = field(default_factory=dict)

    def add_noise(self, label, exact_sums, **options):
        self.stages[label] = exact_sums.copy(), options
        return super().add_noise(label, exact_sums, **options)


def compute_answer(site, tables, mechanism, families=(), records=None, thread_count=1):
    query = build_family_query(families, tables=tables, table_share=0.4 if families else 1)
    validate_family_query(site.dictionary, query)
    answers = {
        CountQuery(): {"noise_deviation": np.ones(1)},
        MarginalQuery(): site.marginal_answer,
        MomentQuery(): site.moment_answer,
    }
    names = site.dictionary.select_definitions(site.table.variable_names).names
    cohort, kind = Cohort("", tuple(names), NoisePlan()), FamilyKind()
    computation = Computation(
        records or site.table, site.dictionary, cohort, answers.__getitem__, lambda _: mechanism, thread_count
    )
    [arrays] = kind.compute_answers(computation, [query])
    kind.check_answer(cohort, site.dictionary, query, arrays)
    return arrays


def compute_tables(site, tables, mechanism=None, **options):
    mechanism = mechanism or ExactMechanism(PRICE, MIN_RECORD_COUNT)
    return decode_table_answer(tables, compute_answer(site, tables, mechanism, **options))


def create_noisy_mechanism():
    return DiscreteGaussianMechanism(bytes(32), PRICE, MIN_RECORD_COUNT)


def test_table_counts_the_complete_records():
    columns = generate_columns()
    for table, answer in zip(TABLES, compute_tables(get_default_site(), TABLES, thread_count=2), strict=True):
        sample = np.column_stack([columns[name] for name in table.variables])
        expected, _ = np.histogramdd(sample, [np.arange(size + 1) - 0.5 for size in table.level_counts])
        np.testing.assert_array_equal(answer.counts, expected)


def test_table_with_a_subgroup_or_an_absent_variable_is_omitted():
    tables = (Table(("pregnant", "drug"), (2, 2)), Table(("unknown", "drug"), (2, 2)), TABLES[1])
    assert [item is None for item in compute_tables(get_default_site(), tables)] == [True, True, False]
    assert compute_tables(get_default_site(), tables[:2]) == [None, None]


def test_one_record_moves_the_cells_within_their_sensitivity():
    site, columns, tables = get_default_site(), generate_columns(), TABLES + TABLES[:1] * 300

    def get_stages(row_count):
        mechanism = StageMechanism(PRICE, MIN_RECORD_COUNT)
        records = create_table({name: values[:row_count] for name, values in columns.items()})
        compute_answer(site, tables, mechanism, records=records)
        return mechanism.stages

    ratios, stages = [], [get_stages(row_count) for row_count in range(3000, 3012)]
    for smaller, larger in pairwise(stages):
        for label, (sums, options) in smaller.items():
            assert larger[label][1] == options
            ratios.append(np.linalg.norm(larger[label][0] - sums) / options["l2_sensitivity"])
    assert 0.999 < max(ratios) <= 1


def test_families_and_tables_together_keep_the_price():
    mechanism = StageMechanism(PRICE, MIN_RECORD_COUNT)
    compute_answer(get_default_site(), TABLES, mechanism, [FAMILY])
    assert {"sums", "table cells"} <= mechanism.stages.keys()

    noisy_mechanism = create_noisy_mechanism()
    [answer] = compute_tables(get_default_site(), TABLES[1:2], noisy_mechanism, families=[FAMILY])
    assert math.fsum(noisy_mechanism._rho_shares.values()) <= 1 + 1e-12
    assert 1 / answer.deviation**2 <= 0.4 * min(MAX_CELL_PRECISION, 2 * RHO)


def compute_best_precision(tables, deviations, level_counts):
    """Return the highest precision of any cell's least-squares estimate, from the joint table's design."""
    joint = np.array(list(product(*map(range, level_counts))))

    def list_cells(variables):
        cells = np.array(list(product(*(range(level_counts[item]) for item in variables))))
        return (joint[:, list(variables)][None] == cells[:, None]).all(axis=2).astype(float)

    design = np.vstack(
        [list_cells(table) / deviation for table, deviation in zip(tables, deviations, strict=True)]
    )
    covariances = np.linalg.pinv(design.T @ design, hermitian=True, rcond=1e-10)
    subsets = {
        item for table in tables for size in range(len(table) + 1) for item in combinations(table, size)
    }
    return max(1 / np.diag(list_cells(item) @ covariances @ list_cells(item).T).min() for item in subsets)


@pytest.mark.parametrize("seed", range(4))
def test_floor_formula_equals_the_best_linear_estimate(seed):
    rng, level_counts = np.random.default_rng(seed), (2, 3, 2, 4, 2)
    tables = [sorted(rng.choice(5, rng.integers(1, 5), replace=False).tolist()) for _ in range(8)]
    deviations = rng.uniform(1, 3, len(tables))

    maxima = TablePrecision(tables, dict(enumerate(level_counts))).compute_maxima(1 / deviations**2)
    assert maxima.max() == pytest.approx(compute_best_precision(tables, deviations, level_counts))


@pytest.mark.parametrize("is_copy", [False, True])
def test_tables_that_aim_at_one_cell_keep_the_floor(is_copy):
    rng, names = np.random.default_rng(1), [f"v{index}" for index in range(6)]
    columns = {name: rng.random(50_000) < 0.4 for name in names}
    if is_copy:
        columns |= dict.fromkeys(names[2:], columns["v2"])
    site = Site(columns, create_binary_dictionary(names), seed=1)
    indices = [(0, 1, index) for index in range(2, 6)] * 10 + [(0, index) for index in range(2, 6)] * 5
    tables = [Table(tuple(names[index] for index in item), (2,) * len(item)) for item in indices]

    deviations = [item.deviation for item in compute_tables(site, tables, create_noisy_mechanism())]
    merged = [tuple(min(index, 2) if is_copy else index for index in item) for item in indices]
    assert 0.35 < compute_best_precision(merged, deviations, (2,) * 6) / MAX_CELL_PRECISION <= 0.5


def test_count_gate_withholds_a_table_of_few_records_and_a_rare_level():
    columns = generate_columns()
    rows = np.arange(len(columns["drug"]))
    columns["drug"] = np.where(rows < 30_005, columns["drug"], MISSING_CODE)
    columns["stroke"] = np.where(rows >= 30_000, columns["stroke"], MISSING_CODE)
    columns["region"] = np.where(rows < 5, 2, columns["region"] % 2)
    site, tables = Site(columns), (Table(("drug", "stroke"), (2, 2)), Table(("region",), (3,)))

    for mechanism in (None, create_noisy_mechanism()):
        assert [item is None for item in compute_tables(site, tables, mechanism)] == [True, False]
    assert compute_tables(site, tables)[1].counts[2] == 0


@pytest.mark.parametrize(
    ("tables", "families", "table_share", "message"),
    [
        ([Table(("drug", "drug"), (2, 2))], [], 1, "expected distinct variables"),
        ([Table((), ())], [], 1, "expected distinct variables"),
        ([Table(("drug", "other"), (2, -2))], [], 1, "a count of at least 2"),
        ([Table(("region",), (2,))], [], 1, "has 2 levels of 'region'; expected 3"),
        ([Table(("age",), (2,))], [], 1, "has 2 levels of 'age'; expected 0"),
        ([Table(("drug", "other"), (2, 4000))], [], 1, "has 8000 cells"),
        ([Table(("other",), (4000,))] * 251, [], 1, "has 1004000 cells"),
        (TABLES, [FAMILY], 1, "table_share has the value 1"),
        (TABLES, [], 0.5, "table_share has the value 0.5"),
        (TABLES, [FAMILY], math.nan, "table_share has the value nan"),
        ([], [FAMILY], 0.5, "table_share has the value 0.5"),
    ],
)
def test_malformed_tables_are_refused(tables, families, table_share, message):
    with pytest.raises(InputError, match=message):
        validate_family_query(
            DICTIONARY, build_family_query(families, tables=tables, table_share=table_share)
        )


def test_fit_has_no_tables():
    with pytest.raises(InputError, match="cannot have `tables`"):
        validate_family_query(DICTIONARY, build_family_query([FAMILY], "fit", PRICE, TABLES, 0.5))


def test_query_without_tables_does_not_name_them():
    assert b"table" not in encode_canonical(build_family_query([FAMILY]))


@pytest.mark.parametrize(
    "change",
    [
        {"table_counts": np.zeros(3, np.float32)},
        {"table_flags": np.array([2, 1, 1], np.uint8)},
        {"table_deviations": np.full(3, np.nan, np.float32)},
        {"sums": np.zeros(1, np.float32)},
    ],
)
def test_malformed_answer_is_refused(change):
    arrays = compute_answer(get_default_site(), TABLES, create_noisy_mechanism())
    query = build_family_query([], tables=TABLES, table_share=1)
    with pytest.raises(InputError, match="answer"):
        FamilyKind().check_answer(Cohort("", (), NoisePlan()), DICTIONARY, query, {**arrays, **change})


def test_query_without_tables_has_only_the_fields_of_earlier_releases():
    # A new object, unlike a literal.
    query = build_family_query([FAMILY], table_share=float("0"))
    for item in (query, pickle.loads(pickle.dumps(query))):
        assert b"table" not in msgspec.msgpack.encode(item) + encode_canonical(item)
