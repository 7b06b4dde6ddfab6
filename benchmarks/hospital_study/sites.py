"""One hospital's records. Sites change parameters and measurement, never the parents of a variable."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit

from .model import HORIZON_DAYS, Variable, get_time_column

FIRST_DAY, LAST_DAY = 13_880, 20_450  # 2008-01-02 and 2025-12-28, in days since 1970-01-01
YEAR_DAYS = 365.25
UNIT_FACTORS = (0.0555, 0.1, 10.0, 18.0, 88.4)
EFFECT_SAMPLE_SIZE = 20_000


@dataclass
class SiteSummary:
    """What the scoring needs: for each true edge, its partial correlation and its jointly recorded rows."""

    recorded: set[str]
    edge_effects: dict[tuple[str, str], tuple[float, float]]


class Hospital:
    """Draws one site. With `spread` 0, all sites have one distribution and record every variable."""

    def __init__(self, model: dict[str, Variable], row_count: int, seed: list[int], spread: float) -> None:
        self.model, self.row_count, self.spread = model, row_count, spread
        self.random = np.random.default_rng(seed)
        self.values: dict[str, np.ndarray] = {}  # before measurement
        self.signals: dict[str, np.ndarray] = {}  # what the children respond to
        self.times: dict[str, np.ndarray] = {}
        self.correlations: dict[tuple[str, str], float] = {}
        self.season_phase = np.pi * self.draw_trait(0.15) + self.draw_shift(0.4)
        self.draw_admissions()
        for variable in list(model.values())[3:]:
            self.draw_variable(variable)

    def draw_shift(self, deviation: float, size: int | None = None) -> np.ndarray:
        return self.spread * self.random.normal(0, deviation, size)

    def draw_trait(self, probability: float) -> bool:
        return bool(self.random.random() < probability * self.spread)

    def draw_admissions(self) -> None:
        """Draw age, sex, the date of admission, and the censoring time, which depends on date and age."""
        random, row_count = self.random, self.row_count
        mean_age = np.clip(0.55 + self.draw_shift(0.12), 0.2, 0.8)
        concentration = 8 * np.exp(self.draw_shift(0.4))
        age = 18 + 82 * random.beta(mean_age * concentration, (1 - mean_age) * concentration, row_count)
        female_share = random.choice([0.06, 0.95]) if self.draw_trait(0.12) else expit(self.draw_shift(0.25))
        female = random.random(row_count) < female_share

        span = (LAST_DAY - FIRST_DAY) * (1 - self.spread * random.uniform(0.05, 0.9))
        first_day = FIRST_DAY + int(random.uniform(0, LAST_DAY - FIRST_DAY - span))
        self.days = np.arange(first_day, first_day + int(span))
        self.position = np.linspace(-1, 1, len(self.days))
        self.season = np.cos(2 * np.pi * self.days / YEAR_DAYS + self.season_phase)
        volume = np.exp(self.draw_shift(0.8) * self.position + (0.2 + self.draw_shift(0.15)) * self.season)
        if self.draw_trait(0.25):  # a merger multiplies the admissions
            volume[self.position > random.uniform(-0.5, 0.7)] *= 4
        self.day_indices = random.choice(len(self.days), row_count, p=volume / volume.sum())
        admitted = self.days[self.day_indices]

        self.values |= {"age": age, "female": female, "admitted": admitted}
        self.signals |= {"age": (age - 63) / 15, "female": 2.0 * female - 1}
        loss_rate = np.exp(-1 + self.draw_shift(0.9) + self.draw_shift(0.3) * self.signals["age"])
        study_end = self.days[-1] + 365 * np.exp(self.draw_shift(0.9))
        longest = random.choice([365, 730, 1095]) if self.draw_trait(0.35) else HORIZON_DAYS
        lost = random.exponential(HORIZON_DAYS / loss_rate)
        self.censoring = np.minimum(np.minimum(lost, study_end - admitted), longest)
        self.follow_up = self.censoring

    def draw_contribution(self, variable: Variable, parent: str) -> np.ndarray:
        """Return the parent's term, before its coefficient. A date acts by season, trend and one step."""
        if parent == "admitted":
            curve = 1.2 * np.exp(self.draw_shift(0.4)) * self.season
            curve += (0.6 + self.draw_shift(0.6)) * self.position
            if self.draw_trait(0.3):  # a new analyzer or guideline
                curve += self.random.normal() * (self.position > self.random.uniform(-0.7, 0.7))
            return curve[self.day_indices]
        if parent in variable.level_scores:
            scores = variable.level_scores[parent]
            return (scores + self.draw_shift(0.3, len(scores)))[self.values[parent]]
        return self.signals[parent]

    def draw_variable(self, variable: Variable) -> None:
        random, row_count, name = self.random, self.row_count, variable.name
        terms = {
            parent: coefficient * np.exp(self.draw_shift(0.2)) * self.draw_contribution(variable, parent)
            for parent, coefficient in variable.coefficients.items()
        }
        predictor = sum(terms.values(), np.zeros(row_count))
        case_mix = self.draw_shift(0.5)
        total_variance = sum(coefficient**2 for coefficient in variable.coefficients.values())
        if variable.kind == "continuous":
            noise = np.exp(self.draw_shift(0.25)) * random.standard_normal(row_count)
            value = response = (predictor + case_mix + noise) / np.sqrt(1 + total_variance)
            self.signals[name] = value
        elif variable.kind == "binary":
            value = response = random.random(row_count) < expit(variable.intercept + case_mix + predictor)
            prevalence = expit(variable.intercept / np.sqrt(1 + 0.35 * total_variance))
            self.signals[name] = (value - prevalence) / max(0.35, np.sqrt(prevalence * (1 - prevalence)))
        elif variable.kind == "ordinal":
            level_count = len(variable.levels)
            cut_points = np.sort(np.linspace(-1, 2, level_count - 1) + self.draw_shift(0.25, level_count - 1))
            value = response = np.searchsorted(
                cut_points, predictor + case_mix + random.logistic(size=row_count)
            )
            self.signals[name] = (value - 0.4 * (level_count - 1)) / (0.38 * (level_count - 1))
        elif variable.kind == "categorical":
            loadings = np.linspace(-1, 1, len(variable.levels))
            offsets = self.draw_shift(0.8, len(loadings))
            if name == "ward":  # a hospital has at least two wards
                closed = [index for index in random.permutation(len(loadings))[2:] if self.draw_trait(0.45)]
                offsets[closed] = -np.inf
            utilities = (
                np.outer(predictor, loadings) + offsets + random.gumbel(size=(row_count, len(loadings)))
            )
            value = utilities.argmax(axis=1)
            response = loadings[value]
        else:
            value, response = self.draw_outcome(variable, predictor + case_mix)
        self.values[name] = value
        self.measure_effects(name, response, terms)

    def draw_outcome(self, variable: Variable, predictor: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return an event or a count, and its residual under a constant rate.

        The first event is death, which ends the follow-up of the later events.
        """
        rate = np.exp(variable.intercept + np.minimum(predictor, 4)) / HORIZON_DAYS
        if variable.kind == "count":
            time = self.censoring
            value = self.random.poisson(rate * time * self.random.gamma(4, 0.25, self.row_count))
        else:
            onset = self.random.exponential(1 / rate)
            value, time = onset < self.follow_up, np.minimum(onset, self.follow_up)
            if self.follow_up is self.censoring:
                self.follow_up = time
        self.times[variable.name] = time
        return value, value - time * value.sum() / time.sum()

    def measure_effects(self, name: str, response: np.ndarray, terms: dict[str, np.ndarray]) -> None:
        """Store the partial correlation of each parent's true term with the child, given the other terms."""
        if not terms:
            return
        columns = np.array([column[:EFFECT_SAMPLE_SIZE] for column in (response, *terms.values())], float)
        precision = np.linalg.inv(np.cov(columns) + 1e-9 * np.eye(len(columns)))
        for index, parent in enumerate(terms, 1):
            scale = np.sqrt(precision[0, 0] * precision[index, index])
            self.correlations[parent, name] = float(-precision[0, index] / scale)

    def measure_continuous(self, variable: Variable) -> np.ndarray:
        """Apply the site's calibration, detection limit, rounding and unit."""
        value = self.values[variable.name]
        if variable.name == "age":
            return np.floor(value)
        if self.draw_trait(0.08):
            value = np.maximum(value, np.quantile(value, self.random.uniform(0.02, 0.12)))
        step = 0.25 if self.draw_trait(0.15) else 0.02
        value = np.round(value / step) * step * np.exp(self.draw_shift(0.15)) + self.draw_shift(0.5)
        value = np.exp(variable.log_deviation * value) if variable.log_deviation else 12 + value
        return value * (self.random.choice(UNIT_FACTORS) if self.draw_trait(0.2) else 1)

    def choose_recorded_shares(self, panel_shares: np.ndarray) -> dict[str, float]:
        """Return the share of the rows with a value, for each variable that the site records."""
        is_laboratory = self.draw_trait(0.15)
        has_panel = [not self.draw_trait(1 - share) for share in panel_shares]
        shares = {"age": 1.0, "female": 1.0}
        for name, variable in list(self.model.items())[2:]:
            if not has_panel[variable.panel] or self.draw_trait(0.07):
                continue
            if is_laboratory and not name.startswith(("lab", "admitted")) and self.random.random() < 0.7:
                continue
            is_incomplete = variable.kind in ("continuous", "ordinal") and self.draw_trait(0.4)
            shares[name] = self.random.uniform(0.6, 0.98) if is_incomplete else 1.0
        return shares

    def create_table(self, recorded_shares: dict[str, float]) -> pa.Table:
        columns = {}
        for name, share in recorded_shares.items():
            variable, value = self.model[name], self.values[name]
            mask = self.random.random(self.row_count) > share if share < 1 else None
            if variable.kind == "continuous":
                columns[name] = pa.array(self.measure_continuous(variable).astype(np.float32), mask=mask)
            elif variable.kind == "date":
                columns[name] = pa.array(value.astype(np.int32), pa.date32())
            elif variable.levels:
                indices = pa.array(value.astype(np.int8), mask=mask)
                columns[name] = pa.DictionaryArray.from_arrays(indices, variable.levels)
            else:
                columns[name] = pa.array(value.astype(np.int32))
            if name in self.times:
                columns[get_time_column(variable)] = pa.array(np.ceil(self.times[name]).astype(np.int32))
        return pa.table(columns)


def write_site(
    path: Path,
    row_count: int,
    seed: list[int],
    model: dict[str, Variable],
    panel_shares: np.ndarray,
    spread: float,
) -> SiteSummary:
    hospital = Hospital(model, row_count, seed, spread)
    shares = hospital.choose_recorded_shares(panel_shares)
    pq.write_table(hospital.create_table(shares), path)
    edge_effects = {
        (parent, child): (correlation, row_count * shares[parent] * shares[child])
        for (parent, child), correlation in hospital.correlations.items()
        if parent in shares and child in shares
    }
    return SiteSummary(set(shares), edge_effects)
