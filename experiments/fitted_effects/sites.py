"""A site in memory that answers one round of a fit with the real family release and mechanism."""

import hashlib
from dataclasses import dataclass

from experiments.fitted_effects.newton_step import predict_scales
from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Family, build_family_query, validate_family_query
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.answer import FamilySums, Floats, decode_family_answer
from fedcausal.queries.family.release import build_design, compute_family_answer

MIN_RECORD_COUNT = 10


@dataclass(frozen=True)
class RoundAnswer:
    sums: FamilySums
    # From `predict_scales`. A coordinator can derive them from the stored marginal answer.
    scales: Floats
    response_deviation: float


@dataclass(frozen=True)
class FitSite:
    dictionary: Dictionary
    table: CohortTable
    marginal_answer: Arrays
    secret: bytes

    def answer_round(self, family: Family, price: Price, tuning: Tuning) -> RoundAnswer | None:
        """Return None if a term is constant at the site, or if a count gate withholds any sum."""
        query = build_family_query((family,))
        validate_family_query(self.dictionary, query)
        names, precision = self.table.variable_names, price.floor_share / MIN_RECORD_COUNT**2
        design = build_design(
            self.dictionary, names, self.marginal_answer, query, price.rho, precision, tuning
        )
        noise_key = hashlib.sha256(self.secret + repr((query, price, tuning)).encode()).digest()
        mechanism = DiscreteGaussianMechanism(noise_key, price, MIN_RECORD_COUNT)
        [sums] = decode_family_answer(query, compute_family_answer(self.table, design, mechanism))
        if not sums or not sums.is_pair_released.all():
            return None
        [model], marginal = design.models, design.tables.marginals[family.response.variable]
        scales = predict_scales(model, marginal.observed_count + marginal.missing_count)
        return RoundAnswer(sums, scales, model.response.deviation)
