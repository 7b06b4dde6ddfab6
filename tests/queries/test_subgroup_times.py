"""A follow-up time exists only in the subgroups of its outcomes."""

import numpy as np

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import FollowUp, Subgroup, Variable, build_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.executor import apply_declarations
from fedcausal.queries.marginal.answer import decode_time_marginals
from tests.queries.replay import answer_summaries


def read_times(selectors):
    """Return the column `days`, whose outcomes are the keys of `selectors`. None stands for no subgroup."""
    columns = {"cancer": np.uint8([1, 0, 0, 1]), "stroke": np.uint8([0, 1, 0, 1])}
    columns |= dict.fromkeys(selectors, np.zeros(4, np.uint8))
    dictionary = build_dictionary(
        [Variable(name, "binary", ("0", "1")) for name in columns],
        subgroups=[Subgroup(name, selector, ("1",)) for name, selector in selectors.items() if selector],
        follow_ups=[FollowUp(name, "days", 100.0) for name in selectors],
    )
    table = MemoryTable(columns | {"days": np.float32([10, 20, 0, 40])})
    [times] = apply_declarations(table, dictionary, dictionary.names).read_block(0, ["days"])
    return times


def test_time_outside_the_subgroups_of_all_its_outcomes_is_missing():
    np.testing.assert_array_equal(read_times({"relapse": "cancer"}), [10, np.nan, np.nan, 40])
    np.testing.assert_array_equal(read_times({"relapse": "cancer", "fall": "stroke"}), [10, 20, np.nan, 40])


def test_time_of_an_outcome_without_a_subgroup_is_kept():
    np.testing.assert_array_equal(read_times({"relapse": "cancer", "death": None}), [10, 20, 0, 40])


def test_marginal_of_a_time_describes_only_the_subgroup():
    """The marginals read packed blocks, which bypass `read_block` for the columns without a transform."""
    generator = np.random.default_rng(0)
    has_cancer, has_relapse = (generator.random((2, 40_000)) < 0.25).astype(np.uint8)
    days = np.float32(has_cancer * generator.uniform(50, 90, len(has_cancer)))
    dictionary = build_dictionary(
        [Variable(name, "binary", ("0", "1")) for name in ("cancer", "relapse")],
        subgroups=[Subgroup("relapse", "cancer", ("1",))],
        follow_ups=[FollowUp("relapse", "days", 100.0)],
    )
    table = MemoryTable({"cancer": has_cancer, "relapse": has_relapse, "days": days})
    answer = answer_summaries(table, dictionary, NoisePlan())["marginals"]
    [marginal] = decode_time_marginals(dictionary, dictionary.names, answer)
    assert marginal.zero_count == 0 and abs(marginal.observed_count - int(has_cancer.sum())) < 500
