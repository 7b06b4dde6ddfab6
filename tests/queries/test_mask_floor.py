"""The floor for variables that are missing together, and for the owners of profiles."""

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.profile.answer import COSINE_UNIT, FREQUENCY_COUNTS, get_cosine_basis
from tests.queries.replay import answer_summaries, compare_stages
from tests.support.open_bugs import check_promise, mark_open_bug

PLAN = NoisePlan(0.125, 10, 0.625)


def get_max_precision(round_name, plan=PLAN):
    return (
        get_round_price(plan.price, round_name, plan.min_record_count).floor_share / plan.min_record_count**2
    )


def build_panels(item_count, missing_count, is_declared, row_count=20_000):
    """Return two panels, each of which `missing_count` records lack. Five records lack both."""
    generator, rows, columns, subgroups = np.random.default_rng(0), np.arange(row_count), {}, []
    for panel, start in (("a", 0), ("b", missing_count - 5)):
        is_missing = (rows >= start) & (rows < start + missing_count)
        for index in range(item_count):
            values = generator.random(row_count) < 0.5
            columns[f"{panel}{index:03}"] = np.where(is_missing, MISSING_CODE, values).astype(np.uint8)
            subgroups += [Subgroup(f"{panel}{index:03}", f"has_{panel}", ("1",))] * is_declared
        if is_declared:
            columns[f"has_{panel}"] = (~is_missing).astype(np.uint8)
    variables = [Variable(name, "binary", ("0", "1")) for name in columns]
    return MemoryTable(columns), build_dictionary(variables, subgroups=subgroups)


@pytest.mark.parametrize("is_declared", [False, True], ids=["missing", "subgroups"])
def test_records_that_lack_two_panels_keep_the_floor(is_declared):
    """Each product of two panels' masks is that count, so their variance is that of the noise."""
    item_count = 50
    answer = answer_summaries(*build_panels(item_count, 1200, is_declared), PLAN)["moments"]
    masks = np.cumsum(answer["feature_counts"].astype(int) + (answer["mask_kinds"] > 0))
    first, second = masks[:item_count], masks[item_count : 2 * item_count, None]
    products = answer["gram"][second * (second + 1) // 2 + first]
    assert answer["mask_kinds"][: 2 * item_count].all()
    assert products.size / products.var() <= get_max_precision("moments")


@mark_open_bug("the marginals repeat a subgroup's count for each of its variables")
def test_records_between_two_nested_subgroups_keep_the_share_of_the_marginals():
    """The difference of the subgroups' mean missing counts estimates the 5 records of stage 1."""
    generator, item_count, row_count = np.random.default_rng(0), 30, 20_000
    stages = np.repeat(np.arange(3, dtype=np.uint8), [8000, 5, row_count - 8005])
    subgroups = [
        Subgroup(f"{prefix}{index:02}", "stage", levels)
        for prefix, levels in (("a", ("1", "2")), ("b", ("2",)))
        for index in range(item_count)
    ]
    columns = {item.name: (generator.random(row_count) < 0.5).astype(np.uint8) for item in subgroups}
    variables = [Variable(name, "binary", ("0", "1")) for name in columns]
    variables.append(Variable("stage", "categorical", ("0", "1", "2")))
    table = MemoryTable(columns | {"stage": stages})
    answer = answer_summaries(table, build_dictionary(variables, subgroups=subgroups), PLAN)["marginals"]
    missing_counts = answer["missing_counts"][: 2 * item_count].reshape(2, item_count)
    assert missing_counts.all()
    precision = item_count / missing_counts.var(axis=1, ddof=1).sum()
    assert precision <= 1 / PLAN.min_record_count**2
    ratio = precision / get_max_precision("marginals")
    check_promise(ratio <= 1, f"the count has {ratio:.1f} times the share of the marginals")


@pytest.mark.parametrize("owner_count", [1, 8])
def test_profiles_of_whole_numbers_keep_the_floor(owner_count):
    """The contrast exchanges the levels of two records whose owners are 1 apart, which is two bins."""
    generator = np.random.default_rng(0)
    ages = generator.integers(0, 70, 100_000).astype(np.float32)
    flags = (generator.random(len(ages)) < 0.03).astype(np.uint8)
    ages[:2], flags[:2] = (32, 33), (0, 1)
    changed_flags = np.concatenate([flags[1::-1], flags[2:]])
    owners = {f"age{index}": ages for index in range(owner_count)}
    dictionary = build_dictionary(
        [Variable("flag", "binary", ("0", "1")), *(Variable(name, "continuous") for name in owners)]
    )
    tables = [MemoryTable(owners | {"flag": values}) for values in (flags, changed_flags)]
    change = compare_stages(*tables, dictionary, PLAN)["profiles", "sums"]
    assert len(change.difference) == owner_count
    released = get_cosine_basis(FREQUENCY_COUNTS[0]) @ change.difference / COSINE_UNIT
    assert 0 < np.square(released / change.deviation).sum() <= get_max_precision("profiles")
