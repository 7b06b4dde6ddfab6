"""A search of a few dozen tests, which loads the kernels, or compiles them on a new machine."""

from collections.abc import Sequence

import numpy as np

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays, decode_arrays, encode_arrays
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.plans import RoundContent
from fedcausal.protocol.queries import MarginalQuery, ProfileQuery, Query
from fedcausal.protocol.roster import NoisePlan, PlanRound, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.marginal.answer import Marginal, NoiseScales, encode_marginals
from fedcausal.queries.moment.copies import encode_copies
from fedcausal.queries.profile.answer import FREQUENCY_COUNTS
from fedcausal.queries.registry import check_answer

_RECORD_COUNT = 1_000_000
_DICTIONARY = Dictionary(tuple(Variable(name, "binary", ("0", "1")) for name in "abcd"))
_COHORT = RosterCohort("cohort", _DICTIONARY.names, NoisePlan(), _RECORD_COUNT)
# The covariances of the model a -> c <- b, c -> d.
_COVARIANCES = np.array([[1, 0, 0.4, 0.2], [0, 1, 0.4, 0.2], [0.4, 0.4, 1, 0.5], [0.2, 0.2, 0.5, 1]])


class _ModelAnswers:
    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        # Decoded arrays are read-only, and numba compiles a kernel for each kind of array.
        answers: list[Arrays] = [decode_arrays(encode_arrays(_build_answer(key.query))) for key in keys]
        for key, answer in zip(keys, answers, strict=True):
            check_answer(_COHORT, _DICTIONARY, key.query, answer)
        return answers

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        raise AssertionError("the roster has no plan, so the kernels of family tests are loaded by name")


def run_warm_up_search() -> GraphDocument:
    roster = Roster(_DICTIONARY, (RosterSite("site", (_COHORT,)),))
    graph = run_analysis(roster, (), SearchSettings(), _ModelAnswers(), DecidedTests(), thread_count=1)
    for kernel in read_kernel_list("fedcausal.independence.family.", "fedcausal.numerics.conditioning:"):
        compile_listed_kernel(kernel)
    return graph


def _build_answer(query: Query) -> Arrays:
    count = len(_COVARIANCES)
    if isinstance(query, ProfileQuery):
        return {
            "owners": np.zeros(0, np.int64),
            "ranges": np.zeros((0, 2)),
            "coefficients": np.zeros((0, FREQUENCY_COUNTS[0], count), np.float32),
            "observed_shares": np.zeros((0, count)),
            "units": np.ones(count),
            "noise_deviation": np.ones(1),
        }
    if isinstance(query, MarginalQuery):
        level_counts = np.full(2, _RECORD_COUNT // 2)
        marginals = [
            Marginal(item, _RECORD_COUNT, 0, level_counts, 0, np.empty(0)) for item in _DICTIONARY.variables
        ]
        return encode_marginals(marginals, NoiseScales(1.0, 1.0, 1.0))
    moments = np.eye(1 + count)
    moments[1:, 1:] = _COVARIANCES
    return {
        "gram": (_RECORD_COUNT * moments[np.tril_indices(1 + count)]).astype(np.float32),
        "noise_deviation": np.ones(1),
        "feature_counts": np.ones(count, np.uint8),
        "slots": np.zeros(count, np.uint8),
        "mask_kinds": np.zeros(count, np.uint8),
        "gated_pairs": np.zeros(count * (count + 1) // 2, np.uint8),
        "copy_pairs": encode_copies(np.zeros((count, count), np.bool_)),
        "feature_scales": np.ones(count),
        "mask_noise_ratios": np.ones(count),
    }
