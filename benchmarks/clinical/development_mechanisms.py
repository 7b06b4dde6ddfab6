"""The structural equations of the development registry: terms, link functions and their calibration."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from scipy.optimize import brentq
from scipy.special import ndtr

from benchmarks.clinical.truth import Node

Columns = Mapping[str, np.ndarray]
Family = Literal["binary", "normal", "lognormal", "count", "ordinal", "categorical", "age", "derived"]

# Functions of a standardized continuous parent.
CURVES: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "linear": lambda z: z,
    "accelerating": lambda z: np.exp(0.6 * z),
    "saturating": lambda z: np.tanh(z + 0.5),
    "peaked": lambda z: z - 0.45 * z * z,
    "j_shaped": lambda z: (z + 0.5) ** 2,
    "hinge": lambda z: np.maximum(z, 0),
    "threshold": lambda z: (z > 1).astype(np.float32),
}


def compute_logistic(predictor: np.ndarray) -> np.ndarray:
    return 1 / (1 + np.exp(-predictor))


# Inverse links, scaled so that a coefficient is roughly a log odds ratio.
INVERSE_LINKS: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "logit": compute_logistic,
    "probit": lambda predictor: ndtr(predictor / 2.1),
    "cloglog": lambda predictor: -np.expm1(-np.exp(np.minimum(predictor, 5))),
    "log": lambda predictor: np.exp(np.minimum(predictor, -0.1)),
}


@dataclass(frozen=True)
class Term:
    """One additive term of a linear predictor."""

    parent: str
    coefficient: float
    # For a discrete parent, the score of each level. Otherwise a key of CURVES.
    shape: tuple[float, ...] | str
    center: float = 0.0
    scale: float = 1.0
    # A binary parent whose level 1 multiplies the term by `modifier_factor`.
    modifier: str | None = None
    modifier_factor: float = 1.0

    def evaluate(self, columns: Columns) -> np.ndarray:
        """A parent that does not apply to a row contributes as at its center, or as at level 0."""
        values = columns[self.parent]
        if isinstance(self.shape, str):
            standardized = np.clip((values - self.center) / self.scale, -3.5, 3.5)
            standardized[np.isnan(standardized)] = 0
            scores = CURVES[self.shape](standardized)
        elif self.shape == (0, 1):
            scores = values == 1
        else:
            scores = np.array(self.shape, np.float32).take(values, mode="clip")
        result = scores * np.float32(self.coefficient)
        if self.modifier:
            result *= 1 + (columns[self.modifier] == 1) * np.float32(self.modifier_factor - 1)
        return result


@dataclass
class Equation:
    name: str
    family: Family
    tier: int
    terms: list[Term] = field(default_factory=list)
    # The prevalence of a binary variable, the mean of a count or a normal one, or a lognormal one's median.
    location: float = 0.0
    # The residual standard deviation, on the log scale if lognormal. Terms are in units of it.
    spread: float = 1.0
    decimal_count: int = 2
    link: str = "logit"
    level_shares: tuple[float, ...] = ()
    inputs: tuple[str, ...] = ()
    formula: Callable[..., np.ndarray] | None = None
    # The level of "sex" to which the variable applies.
    only_sex: int | None = None
    is_hidden: bool = False
    # Set by `calibrate`.
    intercept: float = 0.0
    cut_points: tuple[float, ...] = ()

    def build_node(self) -> Node:
        selector = None if self.only_sex is None else "sex"
        names = [
            *self.inputs,
            selector,
            *(name for term in self.terms for name in (term.parent, term.modifier)),
        ]
        return Node(
            self.name,
            self.family if self.family in ("binary", "ordinal", "categorical") else "continuous",
            tuple(dict.fromkeys(filter(None, names))),
            self.tier,
            self.is_hidden,
            self.family == "derived",
            selector,
        )

    def calibrate(self, pilot: Columns, row_count: int, generator: np.random.Generator) -> None:
        """Set `intercept` and `cut_points` so that the `pilot` rows have `location` or `level_shares`."""
        predictor = self._sum_terms(pilot, row_count, 0.0)
        if self.family == "binary":
            inverse_link = INVERSE_LINKS[self.link]
            self.intercept = brentq(
                lambda value: inverse_link(predictor + value).mean() - self.location, -30, 15, xtol=1e-3
            )
        elif self.family == "count":
            self.intercept = float(np.log(self.location / np.exp(predictor).mean()))
        else:
            self.intercept = -float(predictor.mean())
        if self.family == "ordinal":
            latent = predictor + self.intercept + generator.logistic(size=row_count)
            self.cut_points = tuple(np.quantile(latent, np.cumsum(self.level_shares)[:-1]))

    def draw_values(
        self,
        columns: Columns,
        row_count: int,
        generator: np.random.Generator,
        site_shift: float = 0.0,
        site_gain: float = 1.0,
    ) -> np.ndarray:
        """Return int8 level indices or float32 values, with -1 or NaN where the variable does not apply."""
        predictor = self._sum_terms(columns, row_count, self.intercept + site_shift)
        if self.family in ("binary", "ordinal", "categorical"):
            values = self._draw_levels(predictor, generator).astype(np.int8)
        else:
            values = self._draw_numbers(predictor, columns, generator) * site_gain
            values = values.round(self.decimal_count).astype(np.float32)
        if self.only_sex is not None:
            values[columns["sex"] != self.only_sex] = -1 if values.dtype == np.int8 else np.nan
        return values

    def _sum_terms(self, columns: Columns, row_count: int, intercept: float) -> np.ndarray:
        predictor = np.full(row_count, intercept, np.float32)
        for term in self.terms:
            predictor += term.evaluate(columns)
        return predictor

    def _draw_levels(self, predictor: np.ndarray, generator: np.random.Generator) -> np.ndarray:
        if self.family == "binary":
            return generator.random(len(predictor), np.float32) < INVERSE_LINKS[self.link](predictor)
        if self.family == "ordinal":
            return np.searchsorted(self.cut_points, predictor + generator.logistic(size=len(predictor)))
        # A multinomial logit whose loadings are not monotone in the level index.
        loadings = np.sin(2.0 * np.arange(len(self.level_shares), dtype=np.float32))
        weights = np.exp(np.outer(loadings, predictor)) * np.float32(self.level_shares)[:, None]
        cumulative = weights.cumsum(axis=0)
        return (cumulative[:-1] < generator.random(len(predictor), np.float32) * cumulative[-1]).sum(axis=0)

    def _draw_numbers(
        self, predictor: np.ndarray, columns: Columns, generator: np.random.Generator
    ) -> np.ndarray:
        row_count = len(predictor)
        if self.formula:
            return self.formula(*(columns[name] for name in self.inputs))
        if self.family == "age":
            return 18 + 80 * generator.beta(2.4 * np.exp(predictor), 2.4)
        if self.family == "count":
            rate = np.minimum(np.exp(predictor), 12 * self.location)
            return generator.poisson(rate * generator.gamma(3, 1 / 3, row_count))
        score = self.spread * (predictor + generator.standard_normal(row_count, np.float32))
        return self.location * np.exp(score) if self.family == "lognormal" else self.location + score


def compute_bmi(height: np.ndarray, weight: np.ndarray) -> np.ndarray:
    return weight / (height / 100) ** 2


def compute_egfr(creatinine: np.ndarray, age: np.ndarray, sex: np.ndarray) -> np.ndarray:
    """The CKD-EPI 2021 equation (Inker et al., NEJM 385:1737), with creatinine in mg/dL and male as 1."""
    is_male = sex == 1
    ratio = creatinine / np.where(is_male, 0.9, 0.7)
    exponent = np.where(ratio > 1, -1.2, np.where(is_male, -0.302, -0.241))
    return 142 * ratio**exponent * 0.9938**age * np.where(is_male, 1, 1.012)


def compute_risk_score(age: np.ndarray, *diagnoses: np.ndarray) -> np.ndarray:
    """A comorbidity index: one point for each diagnosis and for each decade of age from 50."""
    return np.clip(age // 10 - 4, 0, 4) + sum(diagnosis == 1 for diagnosis in diagnoses)
