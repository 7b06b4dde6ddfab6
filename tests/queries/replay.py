"""Answers two cohorts with the same noisy outputs, so that each stage computes the same function of both."""

import math
from typing import NamedTuple

import numpy as np

from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.queries.executor import compute_answers
from fedcausal.queries.registry import check_answer, get_query_price, get_query_purpose


class StageChange(NamedTuple):
    # Of the exact sums.
    difference: np.ndarray
    sensitivity: float
    deviation: float


def answer_summaries(table, dictionary, noise_plan=NoisePlan(), create_mechanism=None, thread_count=1):  # noqa: B008
    """Return the checked answers by round."""
    cohort = Cohort("", dictionary.select_definitions(table.variable_names).names, noise_plan)
    queries = list(SUMMARY_QUERIES.values())

    def create_query_mechanism(query):
        key = get_query_purpose(query).encode().ljust(32)
        mechanism = DiscreteGaussianMechanism(
            key, get_query_price(cohort, query), noise_plan.min_record_count
        )
        return create_mechanism(get_query_purpose(query), mechanism) if create_mechanism else mechanism

    answers = compute_answers(
        table, dictionary, cohort, queries, None, create_query_mechanism, thread_count=thread_count
    )
    for query, arrays in zip(queries, answers, strict=True):
        check_answer(cohort, dictionary, query, arrays)
    return dict(zip(map(get_query_purpose, queries), answers, strict=True))


def compare_stages(table, changed_table, dictionary, noise_plan=NoisePlan()):  # noqa: B008
    """Return the `StageChange` of each round and stage label."""
    stages, changes = {}, {}

    def wrap_mechanism(round_name, mechanism):
        def add_noise(label, exact_sums, **options):
            output = DiscreteGaussianMechanism.add_noise(mechanism, label, exact_sums, **options)
            first_sums, (noisy_sums, deviation) = stages.setdefault(
                (round_name, label), (exact_sums.copy(), output)
            )
            changes[round_name, label] = StageChange(
                exact_sums - first_sums, options["l2_sensitivity"], deviation
            )
            return noisy_sums.copy(), deviation

        mechanism.add_noise = add_noise
        return mechanism

    for records in (table, changed_table):
        answer_summaries(records, dictionary, noise_plan, wrap_mechanism)
    return changes


def measure_moment_information(answer, changed_answer):
    """Return the Fisher information about the change between two moment answers that have the same noise."""
    deviations = np.full(answer["gram"].size, answer["noise_deviation"][0])
    deviations[np.cumsum(np.arange(1, math.isqrt(2 * len(deviations)) + 1)) - 1] *= 10 / 7
    return np.square((changed_answer["gram"].astype(float) - answer["gram"]) / deviations).sum()
