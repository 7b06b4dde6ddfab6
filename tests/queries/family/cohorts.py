"""A small clinical cohort, and ways to get family sums from it with and without noise."""

from dataclasses import dataclass, field
from functools import cache

import numpy as np
from scipy.special import expit

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Subgroup, Variable, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import build_family_query, validate_family_query
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.queries.family.answer import check_family_answer, decode_family_answer
from fedcausal.queries.family.release import build_design, compute_family_answer, remove_clipping
from fedcausal.simulation.exact_mechanism import ExactMechanism
from fedcausal.simulation.reference import PooledSites

RHO, FLOOR_SHARE, MIN_RECORD_COUNT = 0.044, 0.315, 10
MAX_CELL_PRECISION = FLOOR_SHARE / MIN_RECORD_COUNT**2
DICTIONARY = build_dictionary(
    [
        *(Variable(name, "continuous") for name in ("age", "days", "lab", "psa", "visits")),
        *(Variable(name, "binary", ("0", "1")) for name in ("drug", "event", "male", "pregnant", "stroke")),
        Variable("region", "categorical", ("north", "south", "west")),
    ],
    subgroups=[Subgroup("pregnant", "male", ("0",)), Subgroup("psa", "male", ("1",))],
)


def create_table(columns):
    return MemoryTable(
        {
            name: np.asarray(values, np.float32 if values.dtype.kind == "f" else np.uint8)
            for name, values in columns.items()
        }
    )


def generate_columns(row_count=70_000, seed=0):
    generator = np.random.default_rng(seed)

    def draw_flags(log_odds):
        return generator.random(row_count) < expit(log_odds)

    score, male = generator.normal(size=row_count), draw_flags(0.0)
    drug = draw_flags(-2.5 + 0.8 * score)
    lab = 5 + 0.5 * score + 0.7 * drug + generator.normal(size=row_count)
    stroke_days = generator.exponential(10_000 / np.exp(0.5 * score + np.log(0.75) * drug))
    censoring_days = generator.uniform(0, np.where(drug, 700, 1825))
    return {
        "age": 60 + 12 * score,
        "male": np.where(draw_flags(-4.0), MISSING_CODE, male),
        "drug": drug,
        "lab": np.where(draw_flags(0.5 + score), lab, np.nan),
        "event": draw_flags(-3.5 + 0.7 * score + 0.9 * drug),
        "pregnant": draw_flags(-2.0 - score) & ~male,
        "psa": np.where(male, np.exp(0.3 * score + generator.normal(0, 0.5, row_count)), 0.0),
        "region": generator.choice(3, row_count, p=[0.6, 0.3, 0.1]),
        "visits": generator.poisson(0.3, row_count).astype(float),
        "stroke": stroke_days < censoring_days,
        "days": np.minimum(stroke_days, censoring_days),
    }


@dataclass(frozen=True)
class RecordingMechanism(ExactMechanism):
    # By label: the exact sums, and the stated sensitivity.
    stages: dict = field(default_factory=dict)

    def add_noise(self, label, exact_sums, **options):
        self.stages[label] = exact_sums.copy(), options["l2_sensitivity"]
        return super().add_noise(label, exact_sums, **options)


class Site:
    def __init__(self, columns, dictionary=DICTIONARY, seed=None):
        self.dictionary, self.table = dictionary, create_table(columns)
        sites = PooledSites(dictionary, {"site": self.table}, seed, thread_count=1)
        keys = [AnswerKey("site", "", query) for query in (MarginalQuery(), MomentQuery())]
        self.marginal_answer, self.moment_answer = sites.get_answers(keys)

    def build_design(self, families, rho=RHO, max_cell_precision=MAX_CELL_PRECISION, **options):
        price = Price(rho, 1.0) if any(item.filters or item.time_term_indices for item in families) else None
        query = build_family_query(families, "fit" if price else "families", price)
        validate_family_query(self.dictionary, query)
        names = self.dictionary.select_definitions(self.table.variable_names).names
        return build_design(
            self.dictionary,
            names,
            self.marginal_answer,
            query,
            rho,
            max_cell_precision,
            moment_answer=self.moment_answer,
            **options,
        )

    def compute_exact_sums(self, *families):
        return compute_sums(self.table, remove_clipping(self.build_design(families)))


@cache
def get_default_site():
    return Site(generate_columns())


def compute_sums(table, design, mechanism=None):
    arrays = compute_family_answer(
        table, design, mechanism or ExactMechanism(Price(RHO, 1.0), MIN_RECORD_COUNT)
    )
    check_family_answer(design.query, arrays)
    return decode_family_answer(design.query, arrays)


def record_stages(table, design):
    mechanism = RecordingMechanism(Price(RHO, 1.0), MIN_RECORD_COUNT)
    compute_family_answer(table, design, mechanism)
    return mechanism.stages


def create_binary_dictionary(names):
    return build_dictionary(Variable(name, "binary", ("0", "1")) for name in names)
