"""The tests of one search, by the indices of its own variables."""

from collections.abc import Callable, Generator, Mapping, Sequence
from itertools import islice
from statistics import NormalDist
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.terms import FeatureId, Term
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_adjustments
from fedcausal.independence.parameters import REPLICATE_COUNT
from fedcausal.independence.records import Records, compute_errors
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestBatch, Verdict, create_batch

# Rounding removes any difference between the platforms' logarithms.
_ERROR_QUANTILES = [
    round(NormalDist().inv_cdf((index + 0.5) / REPLICATE_COUNT), 4) for index in range(REPLICATE_COUNT)
]
_VERDICTS = tuple(Verdict)

Result = TypeVar("Result")
# A computation that yields the keys that it needs, and is sent their tests.
TestSteps = Generator[list[TestKey], list[Test], Result]


class Tester:
    """Variable i of the search is `variables[i]` of the dictionary. The other variables count as hidden."""

    def __init__(
        self,
        summary: Summary,
        variables: Sequence[int],
        rounds: Sequence[Sequence[Regression]],
        get_effects: Callable[[int], Mapping[Term, float]],
        rule: VerdictRule,
        max_depth: int = MAX_GIVEN_COUNT,
    ) -> None:
        """`summary` and `rounds` span the dictionary. `get_effects` returns the `term_effects` of a
        regression of the plan, and `rule` reads the records.
        """
        self.summary, self.variables = summary.select_variables(variables), np.array(variables, np.int64)
        self.max_depth, self._get_effects, self._rule = max_depth, get_effects, rule
        positions, start = {variable: position for position, variable in enumerate(variables)}, 0
        # The regressions that have no hidden member by their index in the plan, and each round's indices.
        self.regressions: dict[int, Regression] = {}
        self.rounds: list[list[int]] = []
        for regressions in rounds:
            converted = enumerate((item.convert_indices(positions) for item in regressions), start)
            usable = {index: item for index, item in converted if item}
            self.regressions |= usable
            self.rounds.append(list(usable))
            start += len(regressions)
        self.has_tables = any(item.is_table for item in self.regressions.values())
        self.min_effect = rule.limits.min_effect
        self._tests: dict[TestKey, Test] = {}

    def run_tests(self, keys: Sequence[TestKey]) -> list[Test]:
        """A set of more than `max_depth` variables gets the moment test of its most relevant members."""
        requests = {key: self._limit_depth(key) for key in keys if key not in self._tests}
        for method in (Method.MOMENT, Method.FAMILY):
            new_keys = [key for key in dict.fromkeys(requests.values()) if _get_method(key) == method]
            if new_keys:
                records = self._rule.get_records(self.build_batch(new_keys, method))
                self._tests.update(zip(new_keys, self._convert_records(new_keys, records), strict=True))
        for key, limited in requests.items():
            if key != limited:
                test = self._tests[limited]
                is_truncated = test.verdict != Verdict.INDEPENDENT
                self._tests[key] = (
                    test._replace(verdict=Verdict.INCONCLUSIVE, is_truncated=True) if is_truncated else test
                )
        return [self._tests[key] for key in keys]

    def run_steps(self, runs: Mapping[int, TestSteps[Result]]) -> dict[int, Result]:
        """Advance independent `runs` in lockstep, so that their tests form one batch. The order is kept."""
        results: dict[int, Result] = {}
        pending: dict[int, Any] = dict.fromkeys(runs)
        while pending:
            requests = {}
            for name, tests in pending.items():
                try:
                    requests[name] = runs[name].send(tests)
                except StopIteration as stop:
                    results[name] = stop.value
            answers = iter(self.run_tests([key for keys in requests.values() for key in keys]))
            pending = {name: list(islice(answers, len(keys))) for name, keys in requests.items()}
        return {name: results[name] for name in runs}

    def is_table_test(self, key: TestKey) -> bool:
        return key.regression is not None and self.regressions[key.regression].is_table

    def get_term_effects(self, regression_index: int) -> dict[Term, float]:
        """Return the `term_effects` of the regression's first family, without those of hidden variables."""
        positions = {variable: position for position, variable in enumerate(self.variables.tolist())}
        return {
            tuple(FeatureId(positions[variable], position) for variable, position in term): effect
            for term, effect in self._get_effects(regression_index).items()
            if all(variable in positions for variable, _ in term)
        }

    def replicate_verdicts(self, tests: Sequence[Test]) -> NDArray[np.uint8]:
        """Return [test, replicate]: the verdict if the effect moves by each of equally likely errors."""
        verdicts = np.zeros((len(tests), REPLICATE_COUNT), np.uint8)
        for rows, batch in self.split_by_method([test.key for test in tests]):
            records = self._rule.get_records(batch)
            shifts = np.outer(compute_errors(records), _ERROR_QUANTILES)
            replicated = self._rule.judge_records(records.repeat(REPLICATE_COUNT), shifts.ravel()).verdict
            # The search can withhold a verdict that the test's own record gives.
            is_withheld = self._rule.judge_records(records).verdict != [tests[row].verdict for row in rows]
            verdicts[rows] = np.where(
                is_withheld[:, None], Verdict.INCONCLUSIVE, replicated.reshape(shifts.shape)
            )
        return verdicts

    def build_batch(self, keys: Sequence[TestKey], method: Method) -> TestBatch:
        """Return `keys`, which all have `method`, by the indices of the dictionary."""
        sets = np.full((len(keys), max((len(key.given) for key in keys), default=0)), NO_VARIABLE, np.int16)
        for row, key in zip(sets, keys, strict=True):
            row[: len(key.given)] = sorted(key.given)
        indices = np.append(self.variables, NO_VARIABLE).astype(np.int16)
        x, y = indices[[key.x for key in keys]], indices[[key.y for key in keys]]
        if method == Method.MOMENT:
            return create_batch(x, y, indices[sets])
        regressions = np.array([key.regression for key in keys], np.int16).reshape(len(keys), 1)
        return create_batch(x, y, indices[sets], regressions, method)

    def split_by_method(self, keys: Sequence[TestKey]) -> list[tuple[list[int], TestBatch]]:
        """Return one batch for each method in `keys`, with the indices in `keys` of its tests."""
        batches = []
        for method in (Method.MOMENT, Method.FAMILY):
            if rows := [row for row, key in enumerate(keys) if _get_method(key) == method]:
                batches.append((rows, self.build_batch([keys[row] for row in rows], method)))
        return batches

    def _limit_depth(self, key: TestKey) -> TestKey:
        if len(key.given) <= self.max_depth:
            return key
        members = sorted(key.given)
        ranks = np.argsort(-measure_adjustments(self.summary, key.y, members)[:, key.x], kind="stable")
        return TestKey(key.x, key.y, frozenset(members[rank] for rank in ranks[: self.max_depth]))

    def _convert_records(self, keys: Sequence[TestKey], records: Records) -> list[Test]:
        summary, outcomes, errors = self.summary, self._rule.judge_records(records), compute_errors(records)
        sizes, tests = np.diff(summary.correlations.starts).tolist(), []
        columns = (
            outcomes.verdict,
            np.where(records["is_negative"], -records["effect"], records["effect"]),
            errors,
            outcomes.noise_error,
            records["misfit"] + records["path_misfit"],
            records[["x_position", "y_position"]],
            records["slope_ratio"],
            outcomes.is_nonlinear,
            outcomes.site_specific,
        )
        for key, (verdict, *figures, positions, slope_ratio, is_nonlinear, is_site_specific) in zip(
            keys, zip(*(column.tolist() for column in columns), strict=True), strict=True
        ):
            x, y, given, regression = key
            # A derived `x` may cause `y`, so a moment test given a set that fixes it shows nothing.
            is_fixed = regression is None and summary.is_fixed(x, given) and not summary.is_fixed(y, given)
            if verdict == Verdict.UNTESTABLE or is_fixed:
                tests.append(Test(key, Verdict.UNTESTABLE))
                continue
            x_position, y_position = positions if x < y else positions[::-1]
            effect, error, noise_error, misfit = figures
            tests.append(
                Test(
                    key,
                    _VERDICTS[verdict],
                    effect,
                    error,
                    noise_error,
                    misfit,
                    # The plan's summary can have more directions of the child than that of this roster.
                    (x_position, min(y_position, sizes[y] - 1)),
                    slope_ratio,
                    is_nonlinear,
                    is_site_specific=is_site_specific,
                    is_learned_shape=regression is not None
                    and summary.has_shapes(x)
                    and 0 < x_position < summary.bases[x].main_count,
                )
            )
        return tests


def _get_method(key: TestKey) -> Method:
    return Method.MOMENT if key.regression is None else Method.FAMILY
