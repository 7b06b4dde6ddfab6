"""The `QueryKind` of moment queries."""

import math
from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.features import MAX_BASIS_SIZE, NO_MASK, OBSERVED_MASK
from fedcausal.queries.kind import Computation, SummaryKind, list_variables
from fedcausal.queries.marginal.answer import get_noise_scales
from fedcausal.queries.moment.mask_floor import list_mask_groups
from fedcausal.queries.moment.noisy_gram import compute_moment_answer
from fedcausal.queries.sparse_codes import UNUSUAL_RECORD_DURATION
from fedcausal.queries.subgroups import find_selectors


class MomentKind(SummaryKind[MomentQuery]):
    query_type = MomentQuery
    round_name = "moments"
    prerequisites = (CountQuery(), MarginalQuery())
    sensitivity_argument = (
        "A record's features are scaled to a norm bound that comes from noisy counts, which bounds their "
        "outer product. See queries/moment/noisy_gram.py and pair_gate.py."
    )

    def bound_extra_duration(self, query: MomentQuery) -> float:
        """The passes skip each variable's most frequent code."""
        return UNUSUAL_RECORD_DURATION

    def compute_answers(
        self, computation: Computation[MomentQuery], queries: Sequence[MomentQuery]
    ) -> list[Arrays]:
        [query] = queries
        count_answer, mechanism = computation.get_answer(CountQuery()), computation.get_mechanism(query)
        features, names = computation.build_features(), computation.cohort.variable_names
        mask_groups = list_mask_groups(
            features.marginals,
            find_selectors(computation.dictionary, names),
            get_noise_scales(computation.get_answer(MarginalQuery())).noise_factor * math.sqrt(len(names)),
        )
        return [
            compute_moment_answer(features, mask_groups, count_answer, mechanism, computation.thread_count)
        ]

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: MomentQuery, arrays: Arrays
    ) -> None:
        variables = list_variables(cohort, dictionary)
        # A stored answer of version 4 lacks this array.
        arrays = {"mask_noise_ratios": np.ones(len(variables)), **arrays}
        check_layout(
            arrays,
            {
                "gram": (np.float32, None),
                "noise_deviation": (np.float64, (1,)),
                "feature_counts": (np.uint8, (len(variables),)),
                "slots": (np.uint8, None),
                "mask_kinds": (np.uint8, (len(variables),)),
                "gated_pairs": (np.uint8, (len(variables) * (len(variables) + 1) // 2,)),
                "copy_pairs": (np.uint8, ((math.comb(len(variables), 2) + 7) // 8,)),
                "feature_scales": (np.float64, (len(variables),)),
                "mask_noise_ratios": (np.float64, (len(variables),)),
            },
        )
        check_range(arrays, "gram", -MAX_MAGNITUDE, MAX_MAGNITUDE)
        check_range(arrays, "noise_deviation", 0, MAX_MAGNITUDE)
        check_range(arrays, "mask_kinds", NO_MASK, OBSERVED_MASK)
        check_range(arrays, "gated_pairs", 0, 1)
        check_range(arrays, "feature_scales", 1e-6, 1)
        check_range(arrays, "mask_noise_ratios", 1, 1e9)
        counts, slots, has_mask = (
            arrays["feature_counts"].tolist(),
            arrays["slots"].tolist(),
            arrays["mask_kinds"] > 0,
        )
        feature_count = 1 + sum(counts) + int(has_mask.sum())
        if len(slots) != sum(counts) or arrays["gram"].size != feature_count * (feature_count + 1) // 2:
            raise InputError(
                f"arrays 'slots' and 'gram' of the answer do not match its {feature_count} features"
            )
        start = 0
        for variable, count, is_masked in zip(variables, counts, has_mask, strict=True):
            own_slots, start = slots[start : start + count], start + count
            slot_count = len(variable.levels) - 1 if variable.is_discrete else MAX_BASIS_SIZE
            expected = sorted(set(own_slots)) if variable.type == "categorical" else list(range(count))
            if own_slots != expected or max(own_slots, default=-1) >= slot_count or (is_masked and not count):
                raise InputError(f"the answer has invalid features for variable {variable.name!r}")
