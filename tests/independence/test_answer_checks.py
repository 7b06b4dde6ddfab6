import numpy as np
import pytest

from fedcausal.independence.engine import TestEngine
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.queries.registry import check_answer
from testbed.moment_studies import Study, declare_discrete, sample_fork


@pytest.fixture
def study():
    rng = np.random.default_rng(1)
    columns = {**sample_fork(rng, 5000), "level": rng.integers(3, size=5000)}
    columns["x"][:2000] = np.nan
    return Study([columns], [declare_discrete("level", 3)])


@pytest.mark.parametrize(
    ("query", "name", "corrupt", "message"),
    [
        (CountQuery(), "record_count", np.negative, "record_count"),
        (CountQuery(), "record_count", lambda array: array * 1.0, "expected int64"),
        (MarginalQuery(), "level_counts", lambda array: array[1:], "level_counts"),
        (MarginalQuery(), "quantiles", lambda array: array * np.nan, "quantiles"),
        (MarginalQuery(), "zero_counts", lambda array: array + 10_000, "zero_counts"),
        (MomentQuery(), "gram", lambda array: array[1:], "do not match"),
        (MomentQuery(), "gram", lambda array: array[None], "gram"),
        (MomentQuery(), "gram", lambda array: array * np.inf, "gram"),
        (MomentQuery(), "slots", lambda array: array + 1, "invalid features"),
        (MomentQuery(), "slots", np.zeros_like, "invalid features"),
        (MomentQuery(), "mask_kinds", lambda array: array * 3, "mask_kinds"),
        (MomentQuery(), "noise_deviation", np.negative, "noise_deviation"),
    ],
)
def test_malformed_array_is_refused(study, query, name, corrupt, message):
    answer = study.answers[0][query]

    with pytest.raises(InputError, match=message):
        check_answer(
            study.roster.sites[0].cohorts[0], study.dictionary, query, {**answer, name: corrupt(answer[name])}
        )


def test_answer_to_another_query_is_refused(study):
    with pytest.raises(InputError, match="has the arrays"):
        check_answer(
            study.roster.sites[0].cohorts[0], study.dictionary, MomentQuery(), study.answers[0][CountQuery()]
        )


def test_well_formed_but_arbitrary_sums_give_finite_records(study):
    rng = np.random.default_rng(2)
    answer = study.answers[0][MomentQuery()]
    original = answer["gram"]
    for trial in range(300):
        is_replaced = rng.random(original.size) < 0.1
        values = rng.normal(size=original.size) * 10.0 ** rng.integers(-3, 14) * (trial % 5 > 0)
        answer["gram"] = np.where(is_replaced, values, original).astype(np.float32)
        study.engine = TestEngine(study.roster, study, thread_count=1)

        for key in (("x", "y"), ("x", "y", "level", "z"), ("level", "y", "x")):
            assert np.isfinite(study.compute_record(*key).tolist()).all()
        assert all(isinstance(note, str) for note in study.engine.notes)
