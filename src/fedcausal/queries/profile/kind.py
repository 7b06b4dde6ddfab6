"""The `QueryKind` of profile queries."""

from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, ProfileQuery
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range
from fedcausal.queries.kind import Computation, SummaryKind
from fedcausal.queries.profile.answer import FREQUENCY_COUNTS, MAX_OWNER_COUNT
from fedcausal.queries.profile.release import compute_profile_answer
from fedcausal.queries.sparse_codes import UNUSUAL_RECORD_DURATION

# Keeps the int64 arithmetic of `decode_profiles` from overflowing.
_MAX_COEFFICIENT = 2.0**44


class ProfileKind(SummaryKind[ProfileQuery]):
    query_type = ProfileQuery
    round_name = "profiles"
    prerequisites = (CountQuery(), MarginalQuery(), MomentQuery())
    sensitivity_argument = (
        "A record's features are scaled to a norm bound that comes from the marginals, and enter one bin of "
        "each profile. See queries/profile/release.py."
    )

    def bound_extra_duration(self, query: ProfileQuery) -> float:
        """The pass skips each variable's most frequent code."""
        return UNUSUAL_RECORD_DURATION

    def compute_answers(
        self, computation: Computation[ProfileQuery], queries: Sequence[ProfileQuery]
    ) -> list[Arrays]:
        [query] = queries
        moment_answer = computation.get_answer(MomentQuery())
        features, mechanism = computation.build_features(), computation.get_mechanism(query)
        return [
            compute_profile_answer(
                features, computation.dictionary.dates, moment_answer, mechanism, computation.thread_count
            )
        ]

    def check_answer(
        self, cohort: Cohort, dictionary: Dictionary, query: ProfileQuery, arrays: Arrays
    ) -> None:
        variable_count = len(cohort.variable_names)
        owner_count = min(arrays["owners"].size, MAX_OWNER_COUNT) if "owners" in arrays else 0
        has_more_frequencies = np.shape(arrays.get("coefficients", ()))[1:2] == FREQUENCY_COUNTS[1:]
        layout = {
            "owners": (np.int64, (owner_count,)),
            "ranges": (np.float64, (owner_count, 2)),
            "coefficients": (
                np.float32,
                (owner_count, FREQUENCY_COUNTS[has_more_frequencies], variable_count),
            ),
            "observed_shares": (np.float64, (owner_count, variable_count)),
            "units": (np.float64, (variable_count,)),
            "noise_deviation": (np.float64, (1,)),
        }
        check_layout(arrays, layout)
        check_range(arrays, "owners", 0, variable_count - 1)
        check_range(arrays, "ranges", -1e43, 1e43)
        check_range(arrays, "coefficients", -_MAX_COEFFICIENT, _MAX_COEFFICIENT)
        check_range(arrays, "observed_shares", 0, 1)
        check_range(arrays, "units", 1e-9, MAX_MAGNITUDE)
        check_range(arrays, "noise_deviation", 0, MAX_MAGNITUDE)
        owners = arrays["owners"].tolist()
        continuous = [
            item for item in owners if not dictionary.get_variable(cohort.variable_names[item]).is_discrete
        ]
        if owners != sorted(set(continuous)) or (arrays["ranges"][:, 0] >= arrays["ranges"][:, 1]).any():
            raise InputError(
                "array 'owners' of the answer must list distinct continuous variables with positive ranges"
            )
