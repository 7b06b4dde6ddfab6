"""A row-level answer is exact, bounded in sensitivity, gated, and checked on arrival."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest

from fedcausal.protocol.dictionary import build_dictionary
from fedcausal.protocol.encoding import compute_digest, encode_arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries.executor import compute_answers
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.registry import check_answer, validate_query
from fedcausal.queries.regression.design import compute_signal_ratio, get_design_key
from fedcausal.queries.regression.stages import plan_regression
from fedcausal.queries.row_level.executor import compute_row_level_answers
from fedcausal.simulation.exact_mechanism import ExactMechanism
from testbed.row_level_harness import answer_queries, create_table, create_variable, draw_response

TYPES = {
    "a": "continuous",
    "b": "continuous",
    "c": "continuous",
    "d": "binary",
    "e": "binary",
    "f": "ordinal",
    "g": "categorical",
}
DICTIONARY = build_dictionary(
    [*map(create_variable, TYPES, TYPES.values()), create_variable("h", "categorical", 9)]
)
COHORT = Cohort("cohort", DICTIONARY.names, NoisePlan())
QUERIES = [
    RowLevelQuery("a", "b"),
    RowLevelQuery("a", "b", ("c", "d", "h")),
    RowLevelQuery("d", "e", ("a", "b")),
    RowLevelQuery("f", "g", ("a", "e")),
    RowLevelQuery("c", "h", ("f",)),
    RowLevelQuery("d", "g", ("e", "f")),
]


def generate_columns(row_count):
    """Uses no libm function whose result could differ under another NumPy dispatch target."""
    generator = np.random.default_rng(1)
    factor = generator.normal(size=row_count)
    columns = {name: draw_response(generator, kind, factor) for name, kind in TYPES.items()}
    columns["h"] = generator.integers(0, 9, row_count) * 1.0
    for name in "af":
        columns[name][generator.random(row_count) < 0.3] = np.nan
    return columns


def compute_answer_digest():
    answers = answer_queries(DICTIONARY, create_table(DICTIONARY, generate_columns(70_000)), QUERIES, 1)
    return compute_digest(b"".join(map(encode_arrays, answers)))


def test_answer_does_not_depend_on_row_order_threads_or_batch():
    columns = generate_columns(150_000)
    expected = answer_queries(DICTIONARY, create_table(DICTIONARY, columns), QUERIES, 1)
    order = np.random.default_rng(2).permutation(150_000)
    shuffled = create_table(DICTIONARY, {name: column[order] for name, column in columns.items()})
    for query, answer in zip(QUERIES, expected, strict=True):
        check_answer(COHORT, DICTIONARY, query, answer)
        assert answer.get("covariance", answer.get("counts")).any()
        (actual,) = answer_queries(DICTIONARY, shuffled, [query], 1, thread_count=4)
        assert encode_arrays(actual) == encode_arrays(answer)


def test_answer_does_not_depend_on_the_instruction_set(tmp_path):
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    code = "from tests.row_level.test_answers import compute_answer_digest as f; print(f())"
    output = subprocess.run(
        [sys.executable, "-c", code], env=environment, check=True, capture_output=True, text=True
    )
    assert output.stdout.strip() == compute_answer_digest()


class ScriptedMechanism:
    """Records each stage's exact sums, and replaces them by the sums of an earlier run if there is one."""

    rho, min_record_count = 0.01, 10

    def __init__(self, released, distortion):
        self.released, self.distortion, self.stages = released, distortion, {}

    def add_noise(self, label, exact_sums, *, l2_sensitivity, rho_share, count_unit=1.0):
        self.stages[label] = exact_sums.copy(), l2_sensitivity, rho_share
        noise = np.random.default_rng(4).normal(scale=self.distortion * count_unit, size=exact_sums.shape)
        return self.released.setdefault(label, exact_sums + noise.astype(np.int64)).copy(), 1.0

    def apply_count_gate(self, exact_counts, noisy_counts, noise_deviation):
        return np.ones(len(exact_counts), bool)


def measure_parts(marginals, label, changes):
    """Return the change in each part of a regression's stage, relative to that part's own sensitivity."""
    plan = plan_regression(get_design_key(marginals, compute_signal_ratio(marginals, ScriptedMechanism.rho)))
    release = {"moments": plan.moments, "step": plan.newton, "products": plan.products}.get(label.split()[0])
    if release is None:
        return []
    parts = np.split(changes.astype(float), release.entries.stops[:-1])
    return [
        np.linalg.norm(part) / (gain * math.sqrt(bound))
        for part, gain, bound in zip(parts, release.entries.gains, release.squared_sensitivities, strict=True)
        if gain
    ]


@pytest.mark.parametrize("query", [*QUERIES[1:], RowLevelQuery("a", "d", ("b", "c"))])
@pytest.mark.parametrize("distortion", [0, 300])
def test_one_record_moves_each_stage_by_at_most_its_sensitivity(query, distortion):
    """The distortion stands for noise that makes the coefficients absurd."""
    columns, generator, released = generate_columns(3000), np.random.default_rng(5), {}
    table = create_table(DICTIONARY, columns)
    marginals = compute_answers(
        table,
        DICTIONARY,
        COHORT,
        [CountQuery(), MarginalQuery()],
        None,
        lambda _: ExactMechanism(Price(1, 1.0), 10),
    )[1]

    def record_stages(table):
        mechanism = ScriptedMechanism(released, distortion)
        compute_row_level_answers(table, DICTIONARY.variables, marginals, [query], lambda _: mechanism)
        return mechanism.stages

    expected = record_stages(table)
    assert sum(share for _, _, share in expected.values()) == pytest.approx(1)
    ratios, decoded = [], decode_marginals(DICTIONARY.variables, marginals)
    selected = [decoded[DICTIONARY.get_index(name)] for name in query.variable_names]
    for _ in range(60):
        record = {
            variable.name: generator.integers(len(variable.levels))
            if variable.is_discrete
            else generator.choice([3e38, -3e38, 0, generator.normal(scale=3), generator.normal()])
            for variable in DICTIONARY.variables
        }
        stages = record_stages(
            create_table(DICTIONARY, {name: np.append(columns[name], record[name]) for name in record})
        )
        for label, (sums, bound, _) in expected.items():
            changes = stages[label][0] - sums
            ratios += [
                np.linalg.norm(changes.astype(float)) / bound,
                *measure_parts(selected, label, changes),
            ]
    assert 0.7 < max(ratios) <= 1 + 1e-12


@pytest.mark.parametrize("query", [RowLevelQuery("a", "b", ("c",)), RowLevelQuery("d", "e", ("g",))])
def test_fewer_than_ten_complete_records_release_nothing(query):
    columns = generate_columns(5000)
    columns[query.x][:9] = 1
    columns[query.x][2500:] = np.nan
    columns[query.y][9:2500] = np.nan
    (answer,) = answer_queries(DICTIONARY, create_table(DICTIONARY, columns), [query])
    assert not any(array.any() for array in answer.values())


def test_level_with_fewer_than_ten_complete_records_is_withheld():
    columns = generate_columns(20_000)
    columns["g"] = np.minimum(columns["g"], 1)
    columns["g"][:9] = 2
    queries = [RowLevelQuery("b", "g", ("c",)), RowLevelQuery("d", "e", ("g",))]
    regression, table = answer_queries(DICTIONARY, create_table(DICTIONARY, columns), queries)
    assert regression["covariance"][:4, :4].all() and not regression["covariance"][4].any()
    assert table["counts"][..., :2].all() and not table["counts"][..., 2].any()


@pytest.mark.parametrize(
    ("query", "message"),
    [
        (RowLevelQuery("b", "a"), "x < y"),
        (RowLevelQuery("a", "b", ("d", "c")), "ascending"),
        (RowLevelQuery("a", "b", ("a",)), "distinct"),
        (RowLevelQuery("a", "z"), "'z', which the cohort lacks"),
    ],
)
def test_query_that_is_not_canonical_is_refused(query, message):
    with pytest.raises(InputError, match=message):
        validate_query(COHORT, DICTIONARY, query)


def test_query_past_the_limits_is_refused():
    dictionary = build_dictionary(create_variable(name, "categorical", 60) for name in "abc")
    with pytest.raises(InputError, match="128 levels"):
        validate_query(Cohort("", dictionary.names, NoisePlan()), dictionary, RowLevelQuery("a", "b", ("c",)))


def test_malformed_answer_is_refused():
    (answer,) = answer_queries(DICTIONARY, create_table(DICTIONARY, generate_columns(5000)), QUERIES[:1])
    for covariance in (np.zeros((3, 3)), np.full((4, 4), np.nan)):
        with pytest.raises(InputError, match="covariance"):
            check_answer(COHORT, DICTIONARY, QUERIES[0], answer | {"covariance": covariance})
