"""Measures the noise and the bias that a design of the release leaves on pooled tested effects."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd

from benchmarks.clinical.development_generator import Registry
from experiments.family_queries.measurements.oracle_plan import (
    build_plan,
    eliminate_intercept,
    take_newton_step,
)
from fedcausal.ingest.table import load_table
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Family, FamilyQuery, Levels
from fedcausal.protocol.queries import MarginalQuery
from fedcausal.queries.family.allocation import Tuning
from fedcausal.queries.family.answer import FamilySums, decode_family_answer
from fedcausal.queries.family.release import Design, build_design, compute_family_answer, remove_clipping
from fedcausal.queries.subgroups import SubgroupTable, find_selectors
from fedcausal.simulation.exact_mechanism import ExactMechanism
from fedcausal.simulation.reference import PooledSites

Answers = list[list[FamilySums | None]]
MIN_RECORD_COUNT = 10
# A binary variable with a lower prevalence is rare.
RARE_PREVALENCE = 0.05


class Study:
    """A simulated consortium in memory, with its sites' noisy marginal answers."""

    def __init__(
        self, seed: int, variable_count: int, site_count: int, row_count: int, thread_count: int = 4
    ) -> None:
        self.registry, self.thread_count = Registry(seed, variable_count, site_count, row_count), thread_count
        self.dictionary = self.registry.dictionary
        tables = {name: load_table(table) for name, table in self.registry.tables.items()}
        masked = {
            name: SubgroupTable(table, find_selectors(self.dictionary, table.variable_names))
            for name, table in tables.items()
        }
        self.marginals = [
            PooledSites(self.dictionary, {name: table}, seed, thread_count=thread_count).get_answers(
                [AnswerKey(name, "", MarginalQuery())]
            )[0]
            for name, table in masked.items()
        ]
        self.tables = list(tables.values())
        self._rare_names = {
            item.name
            for item in self.registry.equations
            if item.family == "binary" and item.location < RARE_PREVALENCE
        }

    def fit_plan(self, uses_logit: bool = True) -> FamilyQuery:
        query = build_plan(self.registry, uses_logit)
        for _ in range(7 if uses_logit else 2):
            query = take_newton_step(
                query, self.compute_exact_answers(query), [table.row_count for table in self.tables]
            )
        return query

    def build_designs(
        self, query: FamilyQuery, rho: float, floor_share: float, tuning: Tuning
    ) -> list[Design]:
        return [
            build_design(
                self.dictionary,
                table.variable_names,
                marginals,
                query,
                rho,
                floor_share / MIN_RECORD_COUNT**2,
                tuning,
            )
            for table, marginals in zip(self.tables, self.marginals, strict=True)
        ]

    def compute_exact_answers(self, query: FamilyQuery) -> Answers:
        return self.compute_answers(list(map(remove_clipping, self.build_designs(query, 1.0, 1.0, Tuning()))))

    def compute_answers(self, designs: Sequence[Design], rho: float | None = None) -> Answers:
        """Without `rho`, the sums get no noise."""

        def answer_query(index: int) -> list[FamilySums | None]:
            # The design keeps the floor. A `min_record_count` of 1 lets one design go without it.
            key = bytes([index]) * 32
            mechanism = (
                DiscreteGaussianMechanism(key, Price(rho, 1.0), 1)
                if rho
                else ExactMechanism(Price(1.0, 1.0), MIN_RECORD_COUNT)
            )
            arrays = compute_family_answer(self.tables[index], designs[index], mechanism, 2)
            return decode_family_answer(designs[index].query, arrays)

        with ThreadPoolExecutor(self.thread_count) as executor:
            return list(executor.map(answer_query, range(len(designs))))

    def measure_effects(
        self,
        query: FamilyQuery,
        rho: float,
        floor_share: float,
        tuning: Tuning = Tuning(),  # noqa: B008 (frozen)
        change_design: Callable[[Design], Design] = lambda design: design,
    ) -> pd.DataFrame:
        """Return a row for each main effect. Errors are in standard errors of the exact pooled fit."""
        designs = list(map(change_design, self.build_designs(query, rho, floor_share, tuning)))
        versions = (
            self.compute_answers(list(map(remove_clipping, designs))),
            self.compute_answers(designs),
            self.compute_answers(designs, rho),
        )
        rows = []
        for index, family in enumerate(query.families):
            exact, clipped, noisy = ([answer[index] for answer in answers] for answers in versions)
            if any(noisy):
                rows += self._measure_family(family, exact, clipped, noisy)
        return pd.DataFrame(rows)

    def _measure_family(
        self, family: Family, *versions: Sequence[FamilySums | None]
    ) -> list[dict[str, object]]:
        exact = [item for item in versions[0] if item]
        clipped, noisy = (
            [item for item, gate in zip(items, versions[2], strict=True) if item and gate]
            for items in versions[1:]
        )
        record_count = sum(item.record_count for item in exact)
        dispersion = sum(item.residual_square_sum for item in exact) / sum(
            item.information[0, 0] for item in exact
        )
        tested = np.flatnonzero(np.array(family.term_weights) == 1)
        # A site's weight is the share of its scores' variance that comes from sampling.
        weights = np.array(
            [
                1
                / (
                    1
                    + np.median(
                        item.score_deviations[1 + tested] ** 2
                        / (dispersion * truth.information.diagonal()[1 + tested] + 1)
                    )
                )
                for item, truth in zip(noisy, clipped, strict=True)
            ]
        )
        exact_inverse, exact_step = _pool_sites(exact, np.ones(len(exact)))
        inverse, clipped_step = _pool_sites(clipped, weights)
        errors = np.sqrt(dispersion * np.abs(exact_inverse.diagonal()))
        steps = [np.append(item.scores[0] / item.information[0, 0], clipped_step) for item in clipped]
        variances = [
            item.score_deviations**2 + item.information_deviations**2 @ step**2
            for item, step in zip(noisy, steps, strict=True)
        ]
        information_noise = np.sqrt(
            weights**2 @ [item.information_deviations.diagonal()[1:] ** 2 for item in noisy]
        )
        estimates = np.array(family.coefficients or np.zeros(family.size))[1:] + exact_step
        columns = {
            "exact_z": estimates / errors,
            "exact_correlation": estimates / errors / np.sqrt(record_count),
            "noise": np.sqrt(inverse**2 @ (weights**2 @ variances)[1:]) / errors,
            "information_noise": information_noise * inverse.diagonal(),
            "clipping_shift": (_pool_sites(clipped, np.ones(len(clipped)))[1] - exact_step) / errors,
            "error": (_pool_sites(noisy, weights)[1] - exact_step) / errors,
        }
        kept_share = sum(item.information[0, 0] for item in clipped) / sum(
            item.information[0, 0] for item in exact
        )
        return [
            {
                "rare_count": sum(
                    isinstance(item, Levels) and item.variable in self._rare_names
                    for item in (family.response, family.terms[term][0])
                ),
                "response": family.response.variable,
                "term": family.terms[term][0].variable,
                "is_null": family.terms[term][0].variable in family.optional,
                "is_binary": isinstance(family.response, Levels),
                "kept_share": kept_share,
                "record_count": record_count,
                **{name: values[term] for name, values in columns.items()},
            }
            for term in tested
            if any(item.is_released[1 + term] for item in noisy)
        ]


def _pool_sites(sums: Sequence[FamilySums], weights: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the inverse information and the Newton step of common slopes, with site intercepts."""
    information, scores = (
        np.tensordot(weights, items, 1) for items in zip(*map(eliminate_intercept, sums), strict=True)
    )
    # A ridge of the size of the noise keeps the matrix positive definite.
    noise = np.sqrt(weights**2 @ [item.information_deviations.diagonal()[1:] ** 2 for item in sums])
    inverse = np.linalg.inv(
        information
        + np.diag(
            np.maximum(4 * noise - information.diagonal(), 1e-3 * np.abs(information.diagonal()) + 1e-3)
        )
    )
    return inverse, inverse @ scores


def summarize_effects(effects: pd.DataFrame) -> dict[str, float]:
    """Only weak effects count, because no error of this size changes the verdict on a strong one."""
    effects = effects[effects.exact_correlation.abs() < 0.1]
    noise, nulls = effects.groupby("rare_count").noise.median(), effects[effects.is_null]
    return {
        **{f"noise_{count}_rare": noise.get(count, np.nan) for count in range(3)},
        "information_noise": effects.information_noise.quantile(0.9),
        "kept": effects.kept_share.mean(),
        "kept_5%": effects.kept_share.quantile(0.05),
        "null_shift": nulls.clipping_shift.mean(),
        "null_shift_90%": nulls.clipping_shift.abs().quantile(0.9),
        "error_median": effects.error.abs().median(),
        "error_90%": effects.error.abs().quantile(0.9),
    }
