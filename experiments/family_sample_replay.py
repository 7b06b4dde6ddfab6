"""Emulates the sample of large cohorts on the answers of a bundle without one, and scores the graph.

python -m experiments.family_sample_replay STUDY BUNDLE LIMIT,NOISE_RATIO,SEED...

Each family sum of a cohort above LIMIT records is scaled to the sample. Its scores get the sample's further
sampling error, and every sum gets privacy noise up to NOISE_RATIO times the bundle's. A quarterly export has
a ratio of 2. The plan and the summaries stay. See journal/site-passes.md.
"""

import math
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.clinical.scorer import format_table, score_pairs
from benchmarks.clinical.truth import read_truth
from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, BundleReader
from fedcausal.evidence.bundle.stored_answers import StoredAnswers
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.queries.family.answer import decode_family_answer, encode_family_answer
from fedcausal.runtime.cores import count_usable_cores


def thin_sums(sums, is_linear, share, noise_ratio, generator):
    def add_noise(values, deviations):
        draws = generator.standard_normal(np.shape(values))
        draws = np.tril(draws) + np.tril(draws, -1).T if draws.ndim == 2 else draws
        return share * values + math.sqrt(noise_ratio**2 - share**2) * deviations * draws

    dispersion = max(sums.residual_square_sum, 0) / max(sums.record_count, 1) if is_linear else 1
    scales = np.sqrt(np.abs(sums.information.diagonal()) + 1e-9)
    values, vectors = np.linalg.eigh(sums.information / np.outer(scales, scales))
    errors = scales * (vectors @ (np.sqrt(values.clip(0)) * generator.standard_normal(len(values))))
    return replace(
        sums,
        record_count=add_noise(sums.record_count, sums.record_count_deviation),
        residual_square_sum=add_noise(sums.residual_square_sum, sums.residual_square_deviation),
        scores=add_noise(sums.scores, sums.score_deviations)
        + math.sqrt(share * (1 - share) * dispersion) * errors,
        information=add_noise(sums.information, sums.information_deviations),
        record_count_deviation=noise_ratio * sums.record_count_deviation,
        residual_square_deviation=noise_ratio * sums.residual_square_deviation,
        score_deviations=noise_ratio * sums.score_deviations,
        information_factors=math.sqrt(noise_ratio) * sums.information_factors,
    )


class ThinnedAnswers:
    def __init__(self, source, shares, noise_ratio, seed):
        self._source, self._shares, self._noise_ratio, self._seed = source, shares, noise_ratio, seed
        self.get_round_content = source.get_round_content

    def get_answers(self, keys):
        return list(map(self._thin_answer, keys, self._source.get_answers(keys)))

    def _thin_answer(self, key, arrays):
        share = self._shares[key.cohort_id]
        if not isinstance(key.query, FamilyQuery) or share == self._noise_ratio:
            return arrays
        generator = np.random.default_rng([self._seed, *f"{key.site} {key.query.round}".encode()])
        thinned = [
            sums and thin_sums(sums, family.link == "identity", share, self._noise_ratio, generator)
            for family, sums in zip(key.query.families, decode_family_answer(key.query, arrays), strict=True)
        ]
        return {**arrays, **encode_family_answer(key.query, thinned)}


def main():
    truth = read_truth(Path(sys.argv[1]))
    with BundleReader(Path(sys.argv[2])) as bundle:
        roster, settings = bundle.read_roster(), bundle.read_graph().settings
        answers = (item for name in bundle.list_members(ANSWER_PREFIX) for item in bundle.read_answers(name))
        source = StoredAnswers({item.key: item.body for item in answers}, bundle.read_plan_contents())
    counts = {item.cohort_id: item.noisy_record_count for site in roster.sites for item in site.cohorts}
    for argument in sys.argv[3:]:
        limit, noise_ratio, seed = map(float, argument.split(","))
        shares = {key: min(1.0, limit / count) for key, count in counts.items()}
        thinned = ThinnedAnswers(source, shares, noise_ratio, int(seed))
        inspector = Inspector(roster, thinned, DecidedTests(), count_usable_cores(), cache=EngineCache())
        graph = build_graph(inspector, (), settings)
        share = sum(min(limit, count) for count in counts.values()) / sum(counts.values())
        score = score_pairs(truth, graph.edges, graph.never_observed)
        print(format_table({f"{argument}: {share:.0%} of the rows": [score]}).splitlines()[-1], flush=True)


if __name__ == "__main__":
    main()
