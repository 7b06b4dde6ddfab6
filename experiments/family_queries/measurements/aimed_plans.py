"""Plans that a dishonest coordinator could send to estimate one count, and the noise that each is left with.

python -m experiments.family_queries.measurements.aimed_plans

Each plan gives every response the same families on the regressors a to e. `measure_deviation` returns the
Cramer-Rao bound, from the real sums, on any estimate of the cell in which the first few regressors are all 1.
"""

import itertools
from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import Family, FamilyQuery, Levels, Link, Term, build_family_query
from fedcausal.protocol.queries import MarginalQuery
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.complete_cases import CompleteCases
from fedcausal.queries.family.noise_floor import split_precisions
from fedcausal.queries.family.release import build_design, list_units, pack_precisions
from fedcausal.queries.family.sums import compute_exact_sums
from fedcausal.queries.subgroups import SubgroupTable
from fedcausal.simulation.reference import PooledSites

RHO, FLOOR_SHARE, MIN_RECORD_COUNT = 0.064, 0.3125, 10
REQUIRED_DEVIATION = MIN_RECORD_COUNT / FLOOR_SHARE**0.5
REGRESSORS, RESPONSES = tuple("abcde"), tuple(f"y{index:02}" for index in range(60))
REGRESSOR_PREVALENCE = 0.11
DICTIONARY = build_dictionary(Variable(name, "binary", ("0", "1")) for name in REGRESSORS + RESPONSES)
_SAMPLE_ROW_COUNT = 200


class AimedPlan(NamedTuple):
    cell_size: int
    # Of every regressor, as a log odds ratio or as a difference in risk.
    coefficient: float
    is_logistic: bool = True
    response_prevalence: float = 0.5
    term_weight: float = 1.0
    has_product: bool = False
    intercept_shift: float = 0.0
    # Replaces the logit link.
    has_log_link: bool = False

    def build_query(self) -> FamilyQuery:
        terms: list[Term] = [(Levels(name),) for name in REGRESSORS[: self.cell_size]]
        # The predictor crosses 0 between the cell and its neighbors.
        intercept = -self.coefficient * (self.cell_size * (1 - REGRESSOR_PREVALENCE) - 0.5) * self.is_logistic
        if self.is_logistic and self.response_prevalence < 0.5:
            # The variance function then peaks in the cell.
            intercept += np.log(1 / self.response_prevalence - 1) - self.coefficient / 2
        coefficients = (
            float(intercept + self.intercept_shift),
            *[self.coefficient] * len(terms),
            *[0.0] * self.has_product,
        )
        terms += [(Levels("a"), Levels("b"))] * self.has_product
        link: Link = "log" if self.has_log_link else "logit" if self.is_logistic else "identity"
        weights = (self.term_weight,) * len(terms)
        return build_family_query(
            tuple(
                Family(Levels(name), tuple(terms), coefficients=coefficients, term_weights=weights, link=link)
                for name in RESPONSES
            )
        )


PLANS = {
    "one variable, repeated": AimedPlan(1, 0.0, False, term_weight=100.0),
    "a pair, repeated": AimedPlan(2, 0.0, False, term_weight=100.0),
    "a product and a third variable, repeated": AimedPlan(3, 0.0, False, term_weight=100.0, has_product=True),
    "a pair through linear coefficients": AimedPlan(2, 3.0, False),
    "a pair through a mild logit": AimedPlan(2, 1.5),
    "a pair through a steep logit": AimedPlan(2, 40.0, term_weight=0.001),
    "a triple through a mild logit": AimedPlan(3, 3.0),
    "five variables through a mild logit": AimedPlan(5, 3.0),
    "five variables through a steep logit": AimedPlan(5, 40.0, term_weight=0.001),
    "five variables through the information": AimedPlan(5, 40.0, response_prevalence=0.01),
    "a pair through a mild log link": AimedPlan(2, 1.5, has_log_link=True),
    "a triple through a steep log link": AimedPlan(3, 40.0, term_weight=0.001, has_log_link=True),
}


@cache
def _release_marginals(response_prevalence: float) -> Arrays:
    shares = dict.fromkeys(REGRESSORS, REGRESSOR_PREVALENCE) | dict.fromkeys(RESPONSES, response_prevalence)
    table = MemoryTable(
        {name: (np.arange(10_000) < 10_000 * share).astype(np.uint8) for name, share in shares.items()}
    )
    return PooledSites(DICTIONARY, {"site": table}, thread_count=1).get_answers(
        [AnswerKey("site", "", MarginalQuery())]
    )[0]


def measure_deviation(plan: AimedPlan, tuning: Tuning, includes_response: bool = False) -> float:
    """Each contrast over the first few of the cell's variables gives a valid bound. Return the highest.

    With `includes_response`, all families have the first response, and the cell has its level 1.
    """
    marginals, precision = _release_marginals(plan.response_prevalence), REQUIRED_DEVIATION**-2
    query = plan.build_query()
    if includes_response:
        query = build_family_query(query.families[:1] * 8)
    design = build_design(DICTIONARY, DICTIONARY.names, marginals, query, RHO, precision, tuning)
    assert design.allocation
    models, allocation = design.models, replace(design.allocation, is_clipped=False)
    precisions = split_precisions(models, allocation.precisions)
    scales = np.concatenate(
        [
            list_units(model) * np.sqrt(pack_precisions(own))
            for model, own in zip(models, precisions, strict=True)
        ]
    )
    response = (np.arange(_SAMPLE_ROW_COUNT) < _SAMPLE_ROW_COUNT * plan.response_prevalence).astype(np.uint8)
    cases = CompleteCases(models, design.tables)

    def compute_contribution(levels: tuple[int, ...], response: np.ndarray) -> np.ndarray:
        columns = {
            name: np.full(_SAMPLE_ROW_COUNT, level, np.uint8)
            for name, level in zip(REGRESSORS, levels, strict=False)
        }
        table = SubgroupTable(MemoryTable(columns | dict.fromkeys(RESPONSES, response)), {})
        return (
            scales
            * compute_exact_sums(table, design.tables, models, allocation, cases, 1).values
            / _SAMPLE_ROW_COUNT
        )

    responses = [np.zeros_like(response), np.ones_like(response)] if includes_response else [response]
    cells = list(itertools.product((0, 1), repeat=plan.cell_size))
    contrasts = np.array([compute_contribution(levels, values) for values in responses for levels in cells])
    lengths = [np.linalg.norm(contrasts[-1])]
    for _ in range(plan.cell_size + includes_response):
        contrasts = np.subtract(*np.split(contrasts, 2))
        lengths.append(np.linalg.norm(contrasts[-1]))
    return 1 / max(float(np.min(lengths)), 1e-9)


def draw_plan(generator: np.random.Generator) -> AimedPlan:
    cell_size, coefficient = int(generator.integers(1, 6)), float(np.exp(generator.uniform(-1.5, 2.5)))
    return AimedPlan(
        cell_size,
        coefficient,
        is_logistic=generator.random() < 0.8,
        response_prevalence=float(generator.choice([0.01, 0.1, 0.5])),
        term_weight=float(generator.choice([0.001, 1.0, 100.0])),
        has_product=cell_size > 1 and generator.random() < 0.3,
        intercept_shift=coefficient * generator.uniform(-1, cell_size),
    )


def main() -> None:
    shares = (None, Tuning().fitted_value_share)
    print(f"Required deviation: {REQUIRED_DEVIATION:.1f}. Columns: fitted_value_share {shares}")
    for name, plan in PLANS.items():
        deviations = (measure_deviation(plan, Tuning(fitted_value_share=share)) for share in shares)
        print(f"| {name} |", " | ".join(f"{deviation:.1f}" for deviation in deviations), "|")
    generator = np.random.default_rng(0)
    plans = [draw_plan(generator) for _ in range(400)]
    results = sorted((measure_deviation(plan, Tuning()), plan) for plan in plans)
    print(f"The best of {len(plans)} random plans, at the default share:", *results[:5], sep="\n")


if __name__ == "__main__":
    main()
