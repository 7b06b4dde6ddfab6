"""A search of a few dozen tests, which loads the kernels, or compiles them on a new machine."""

from collections.abc import Sequence

import numpy as np

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.family.damping import Pool, residualize, solve_filtered, take_remaining_steps
from fedcausal.independence.family.scores import SITE_VALUE_COUNT, Refits, SiteSums, evaluate_scores
from fedcausal.numerics import conditioning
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
        raise AssertionError(
            "the roster has no plan, so `load_family_kernels` calls the kernels of family tests"
        )


def load_family_kernels() -> None:
    """Evaluate the test of one term beside the intercept, at one site."""
    ones, rows, terms = np.ones(2), np.ones((1, 2)), np.zeros(1, np.int64)
    pool, information = Pool(np.eye(2), ones, ones, ones, ones), np.array([[1, 0, 1]], np.float32)
    sums = SiteSums(terms, information, ones[:1], rows, rows, rows, rows, ones[:1], ones[:1])
    refits = Refits(terms, np.arange(2), ones[:1], ones[:1])
    # Python calls these too, so each has its own entry in the kernel cache.
    solve_filtered(pool.information, ones, 1.0, terms, np.ones((1, 2)))
    take_remaining_steps(pool, terms, residualize(pool, 1.0, ones, terms + 1, terms)[0])
    evaluate_scores(
        pool, sums, terms, ones, terms + 1, refits, np.zeros((1, 2)), np.zeros((1, SITE_VALUE_COUNT, 1))
    )


def load_conditioning_kernels() -> None:
    conditioning.condition_features(np.eye(2), np.arange(2), 1)
    conditioning.regress_features(np.eye(2), np.arange(2), 1)
    conditioning.measure_shifts(np.eye(2), np.arange(3), np.arange(2))
    conditioning.condition_subsets(np.eye(3), np.ones(1, np.int64), np.ones(1, np.bool_))


def run_warm_up_search() -> GraphDocument:
    roster = Roster(_DICTIONARY, (RosterSite("site", (_COHORT,)),))
    graph = run_analysis(roster, (), SearchSettings(), _ModelAnswers(), DecidedTests(), thread_count=1)
    load_conditioning_kernels()
    load_family_kernels()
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
    }
