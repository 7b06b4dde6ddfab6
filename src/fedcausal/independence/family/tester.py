"""Runs tests by their keys, from the stored answers."""

from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np

from fedcausal.discovery.skeleton.families import build_family, list_responses
from fedcausal.discovery.skeleton.plan import Regression
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family import parameters
from fedcausal.independence.family.statistic import FamilyFit
from fedcausal.independence.family.verdicts import (
    Test,
    TestKey,
    compute_notable_effect,
    judge_estimate,
    judge_interval,
    select_deciding_test,
)
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_correlations, compute_shifts
from fedcausal.protocol.family_queries import FamilyQuery, build_family_query
from fedcausal.protocol.tester import NO_VARIABLE, Verdict, create_batch
from fedcausal.queries.family.answer import FamilySums

# Returns the answers to a query at a price of rho, by stratum and family.
AskSites = Callable[[FamilyQuery, float], Sequence[Sequence[FamilySums | None]]]

# About the squared sensitivity that one family of weight 1 adds to a round.
_SQUARED_NORM_PER_FAMILY = 70.0


class Tester:
    def __init__(self, engine: TestEngine, summary: Summary, ask_sites: AskSites) -> None:
        self.summary, self._engine, self._ask_sites = summary, engine, ask_sites
        # The plan so far, and for each regression the fit of each response.
        self.regressions: list[Regression] = []
        self.fits: list[list[FamilyFit]] = []
        self._tests: dict[TestKey, Test] = {}

    def ask_round(self, regressions: Sequence[Regression], rho: float) -> range:
        """Append `regressions` to the plan, store the sites' answers, and return the new indices."""
        summary, groups = self.summary, []
        expected_noise = float(np.sqrt(_SQUARED_NORM_PER_FAMILY * (len(regressions) + 5) / (2 * rho)))
        for regression in regressions:
            earlier = [
                fits
                for item, fits in zip(self.regressions, self.fits, strict=True)
                if item.child == regression.child
            ]
            groups.append(
                [
                    build_family(
                        summary,
                        regression,
                        response,
                        [fits[response.position] for fits in earlier],
                        expected_noise,
                    )
                    for response in list_responses(summary, regression.child)
                ]
            )
        if groups:
            query = build_family_query(
                tuple(family.query for family in chain(*groups)),
                "follow_up" if self.regressions else "families",
            )
            answers = zip(*self._ask_sites(query, rho), strict=True)
            self.fits += [[FamilyFit(summary, family, next(answers)) for family in group] for group in groups]
        self.regressions += regressions
        return range(len(self.regressions) - len(regressions), len(self.regressions))

    def run_tests(self, keys: Sequence[TestKey]) -> list[Test]:
        new_keys = [key for key in dict.fromkeys(keys) if key not in self._tests]
        if moment_keys := [key for key in new_keys if key.regression is None]:
            self._tests.update(zip(moment_keys, self._run_moment_tests(moment_keys), strict=True))
        self._tests.update(
            (key, self._run_family_test(key, key.regression))
            for key in new_keys
            if key.regression is not None
        )
        return [self._tests[key] for key in keys]

    def _run_family_test(self, key: TestKey, regression_index: int) -> Test:
        notable_effect = compute_notable_effect(self.summary, key.x, key.y)
        tests = [
            Test(
                key,
                judge_estimate(item, notable_effect),
                item.effect,
                item.error,
                item.noise_error,
                item.lack_of_fit,
                (item.position, position),
                item.slope_ratio,
            )
            for position, fit in enumerate(self.fits[regression_index])
            for item in fit.estimate_effects(key.x, key.given)
        ]
        return select_deciding_test(tests) if tests else Test(key, Verdict.UNTESTABLE)

    def _run_moment_tests(self, keys: Sequence[TestKey]) -> list[Test]:
        sets = np.full((len(keys), max(len(key.given) for key in keys)), NO_VARIABLE, np.int16)
        for row, key in zip(sets, keys, strict=True):
            row[: len(key.given)] = sorted(key.given)
        records = self._engine.compute_records(
            create_batch([key.x for key in keys], [key.y for key in keys], sets)
        )
        columns = records[
            ["effect", "z_score", "standard_error", "misfit", "noise_share", "site_count", "component"]
        ]
        return [
            self._convert_record(key, *values) for key, values in zip(keys, columns.tolist(), strict=True)
        ]

    def _convert_record(
        self,
        key: TestKey,
        effect: float,
        z_score: float,
        error: float,
        misfit: float,
        noise_share: float,
        site_count: int,
        component: int,
    ) -> Test:
        summary, (x, y, given, _) = self.summary, key
        # A derived `x` may cause `y`, so a set that fixes it shows nothing.
        if not site_count or (summary.is_fixed(x, given) and not summary.is_fixed(y, given)):
            return Test(key, Verdict.UNTESTABLE)
        # A statistic with several cells has a lower z-score than its effect over the error of one cell.
        error, positions = max(error, effect / max(z_score, 1), 1e-9), (0, 0)
        noise_error = error * max(noise_share, 0) ** 0.5
        if effect > parameters.INDEPENDENT_Z * error:
            correlations = compute_correlations(summary, x, y, given)
            positions = divmod(int(np.abs(correlations).argmax()), correlations.shape[1])
            shifts = compute_shifts(summary, x, y, given, positions)
            misfit += sum(abs(shifts[item]) * summary.unadjusted_shares[item] for item in sorted(given))
            effect = float(np.copysign(effect, correlations[positions]))
        verdict = judge_interval(effect, error, noise_error, misfit, compute_notable_effect(summary, x, y))
        is_biased = verdict == Verdict.DEPENDENT and abs(effect) < parameters.MOMENT_BIAS_RATIO * misfit
        if is_biased or (
            verdict == Verdict.INDEPENDENT
            and effect
            and summary.mean_shifts[x, y] > parameters.MAX_MEAN_SHIFT
        ):
            verdict = Verdict.INCONCLUSIVE
        return Test(key, verdict, effect, error, noise_error, misfit, positions, is_nonlinear=component >= 2)
