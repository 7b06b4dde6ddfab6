"""The information about a cell of two panels, from the weights that a moment answer states."""

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.features import FEATURE_UNIT, build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from tests.queries.replay import answer_summaries
from tests.queries.test_mask_floor import get_max_precision

ROW_COUNT = 30_000


@pytest.mark.parametrize("seed", range(24))
def test_two_random_panels_and_their_selectors_keep_the_floor(seed):
    """Each side of the cell is a panel's masks with its selector, or a rare variable."""
    generator = np.random.default_rng(seed)
    plan = NoisePlan(generator.choice([0.03125, 0.125, 2.0]), int(generator.choice([10, 15, 20])), 0.625)
    columns, subgroups = {"rare": (generator.random(ROW_COUNT) < 0.05).astype(np.uint8)}, []
    for panel in "ab":
        is_missing = generator.random(ROW_COUNT) < generator.choice([0.012, 0.03, 0.1, 0.5, 0.8])
        columns[f"has_{panel}"], is_declared = (~is_missing).astype(np.uint8), generator.random() < 0.5
        for index in range(generator.choice([3, 20, 50])):
            name = f"{panel}{index:02}"
            if index % 2:
                columns[name] = np.where(is_missing, np.nan, generator.normal(size=ROW_COUNT)).astype(
                    np.float32
                )
            else:
                values = generator.random(ROW_COUNT) < 0.4
                columns[name] = np.where(is_missing, MISSING_CODE, values).astype(np.uint8)
            subgroups += [Subgroup(name, f"has_{panel}", ("1",))] * is_declared
    variables = [
        Variable(name, "binary", ("0", "1")) if values.dtype == np.uint8 else Variable(name, "continuous")
        for name, values in columns.items()
    ]
    dictionary = build_dictionary(variables, subgroups=subgroups)
    answers = answer_summaries(MemoryTable(columns), dictionary, plan)
    answer, marginals = answers["moments"], decode_marginals(dictionary.variables, answers["marginals"])
    squared_jumps = [item.count_unit for item in build_feature_maps(marginals, answers["marginals"])]
    squared_jumps *= np.square(answer["feature_scales"] / FEATURE_UNIT)
    weights = (answer["mask_kinds"] > 0) / np.square(answer["mask_noise_ratios"])
    loads = [squared_jumps[dictionary.get_index("rare")]] + [
        squared_jumps[dictionary.get_index(f"has_{panel}")]
        + weights[[name.startswith(panel) for name in dictionary.names]].sum()
        for panel in "ab"
    ]
    information = np.prod(sorted(loads)[1:]) / answer["noise_deviation"][0] ** 2
    assert 0 < information <= 1.0001 * get_max_precision("moments", plan)
