"""Draws the DAG and the coefficients of the development registry, tier by tier.

Diagnoses, laboratory panels, drugs and outcomes belong to organ systems. Most edges stay within a system,
and common conditions have more children than rare ones.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.clinical.development_mechanisms import (
    Equation,
    Term,
    compute_bmi,
    compute_egfr,
    compute_risk_score,
)

MIN_VARIABLE_COUNT, MAX_VARIABLE_COUNT = 40, 1000
PILOT_ROW_COUNT = 50_000
BIRTH_TIER, LIFESTYLE_TIER, DIAGNOSIS_TIER, LABORATORY_TIER, TREATMENT_TIER, OUTCOME_TIER = range(6)
AGE_CURVES = ("linear", "accelerating", "saturating", "peaked", "hinge")
RISK_CURVES = ("linear", "linear", "hinge", "j_shaped", "saturating")
LINKS = ("logit", "logit", "logit", "probit", "cloglog", "log")
LIFESTYLE_NAMES = ("bmi", "bmi", "smoking", "smoking", "deprivation", "ethnicity")


@dataclass(frozen=True)
class Panel:
    """Variables that are recorded together, in the rows where the binary variable `order` is 1."""

    names: tuple[str, ...]
    order: Equation


def draw_structure(seed: int, variable_count: int) -> tuple[list[Equation], list[Panel]]:
    """Return calibrated equations in causal order, of which `variable_count` are observed."""
    if not MIN_VARIABLE_COUNT <= variable_count <= MAX_VARIABLE_COUNT:
        raise ValueError(
            f"variable_count must be from {MIN_VARIABLE_COUNT} to {MAX_VARIABLE_COUNT}, not {variable_count}"
        )
    builder = _StructureBuilder(seed, system_count=max(2, variable_count // 20))
    builder.add_demographics()
    builder.add_diagnoses(round(0.36 * (variable_count - 12)))
    builder.add_laboratory_panels(round(0.17 * (variable_count - 12)))
    builder.add_drugs(round(0.27 * (variable_count - 12)))
    builder.add_outcomes(variable_count - sum(not item.is_hidden for item in builder.equations.values()))
    return list(builder.equations.values()), builder.panels


class _StructureBuilder:
    def __init__(self, seed: int, system_count: int) -> None:
        self.equations: dict[str, Equation] = {}
        self.panels: list[Panel] = []
        self._random = np.random.default_rng([seed, 0])
        self._pilot_random = np.random.default_rng([seed, 1])
        self._pilot: dict[str, np.ndarray] = {}
        self._system_count = system_count
        # The (name, system index) of the variables of each kind.
        self._members: dict[str, list[tuple[str, int]]] = {}

    def add_demographics(self) -> None:
        add, term = self._add_equation, self._build_term
        add(Equation("age", "age", BIRTH_TIER, decimal_count=0))
        add(Equation("sex", "binary", BIRTH_TIER, location=0.48))
        add(Equation("ethnicity", "categorical", BIRTH_TIER, level_shares=(0.62, 0.17, 0.13, 0.08)))
        tier = LIFESTYLE_TIER
        add(Equation("deprivation", "ordinal", tier, [term("ethnicity", 0.4)], level_shares=(0.2,) * 5))
        terms = [term("age", -0.3, "j_shaped"), term("sex", 0.5), term("deprivation", 0.4)]
        add(Equation("smoking", "ordinal", tier, terms, level_shares=(0.55, 0.27, 0.18)))
        terms = [term("sex", 1.9), term("age", -0.25, "hinge"), term("ethnicity", 0.2)]
        add(Equation("height", "normal", tier, terms, 169, 6.8, decimal_count=0))
        terms = [term("height", 0.55), term("age", 0.25, "peaked"), term("deprivation", 0.15)]
        add(Equation("weight", "lognormal", tier, terms, 78, 0.18, decimal_count=1))
        add(
            Equation(
                "bmi", "derived", tier, decimal_count=1, inputs=("height", "weight"), formula=compute_bmi
            )
        )
        self._add_panel(("height", "weight", "bmi"), 0.88, [term("age", 0.3)])
        add(Equation("hidden_frailty", "normal", tier, [term("age", 0.6, "accelerating")], is_hidden=True))
        for system in range(0, self._system_count, 3):
            add(Equation(f"hidden_{system}", "normal", tier, is_hidden=True))

    def add_diagnoses(self, count: int) -> None:
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.35)):
            system = index % self._system_count
            only_sex = index // 20 % 2 if index % 20 == 7 else None
            terms = self._draw_hub_terms(0.75, 0.4 if only_sex is None else 0, 1.0)
            terms += self._draw_terms(self._draw_subset(LIFESTYLE_NAMES, 0.11), 0.12, 0.6, RISK_CURVES)
            terms += self._draw_terms(
                self._choose_parents("diagnosis", system, self._random.poisson(1.3)), 0.2, 1.6
            )
            terms += self._draw_hidden_terms(system, 0.7)
            equation = self._build_binary(f"dx_{index:03d}", DIAGNOSIS_TIER, terms, prevalence)
            self._add_equation(replace(equation, only_sex=only_sex), "diagnosis", system)
        for index in range(count // 35):
            inputs = ("age", *self._choose_parents("diagnosis", index, 4))
            name = f"risk_score_{index}"
            self._add_equation(
                Equation(name, "derived", DIAGNOSIS_TIER, inputs=inputs, formula=compute_risk_score)
            )

    def add_laboratory_panels(self, count: int) -> None:
        tier = LABORATORY_TIER
        for panel_index, indices in enumerate(np.array_split(np.arange(count), max(2, count // 4))):
            system = panel_index % self._system_count
            reasons = self._choose_parents("diagnosis", system, 2)
            names: list[str] = []
            for index in indices:
                causes = [*self._draw_subset(reasons, 0.45), *self._choose_parents("diagnosis", system, 1)]
                terms = self._draw_hub_terms(0.55, 0.45, 0.5) + self._draw_terms(causes, 0.2, 1.3)
                terms += self._draw_terms(self._draw_subset(LIFESTYLE_NAMES, 0.07), 0.06, 0.3)
                terms += self._draw_terms(self._draw_subset(names[-2:], 0.5), 0.2, 0.8)
                terms += self._draw_hidden_terms(system, 0.6)
                names.append(f"lab_{index:03d}" if index else "creatinine")
                equation = self._build_measurement(names[-1], tier, terms)
                if index == 0:
                    terms = [self._build_term("age", 0.4, "accelerating"), self._build_term("sex", 1.0)]
                    terms += [self._build_term(reason, 0.9) for reason in reasons]
                    equation = Equation("creatinine", "lognormal", tier, terms, 0.92, 0.2)
                self._add_equation(equation, "laboratory", system)
            if panel_index == 0:
                names.append("egfr")
                inputs = ("creatinine", "age", "sex")
                equation = Equation("egfr", "derived", tier, inputs=inputs, formula=compute_egfr)
                self._add_equation(equation, "laboratory", system)
            terms = [self._build_term(reason, self._random.uniform(1, 2.5)) for reason in reasons]
            order_share = 0.8 if panel_index == 0 else self._random.uniform(0.15, 0.75)
            self._add_panel(names, order_share, [*terms, self._build_term("age", 0.4)])
        self._add_equation(
            Equation("psa", "lognormal", tier, [self._build_term("age", 0.6)], 1.3, 0.6, only_sex=1)
        )
        self._add_panel(("psa",), 0.35, [self._build_term("age", 1.0, "saturating")])
        for system in range(0, self._system_count, 3):
            terms = self._draw_hub_terms(0.7, 0.2, 0.7) + self._draw_hidden_terms(system, 0.7)
            terms += self._draw_terms(self._choose_parents("diagnosis", system, 2), 0.5, 1.8)
            equation = Equation(
                f"severity_{system}", "ordinal", tier, terms, level_shares=(0.6, 0.25, 0.11, 0.04)
            )
            self._add_equation(equation, "laboratory", system)

    def add_drugs(self, count: int) -> None:
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.28)):
            system = index % self._system_count
            indication, *comorbidities = self._choose_parents(
                "diagnosis", system, 1 + self._random.poisson(0.7)
            )
            only_sex = self.equations[indication].only_sex
            terms = self._draw_hub_terms(0.45, 0.15 if only_sex is None else 0, 0.6)
            terms.append(self._build_term(indication, self._random.uniform(1.5, 4)))
            terms += self._draw_terms(comorbidities, 0.4, 1.8, negative_share=0.3)
            for name in self._draw_subset(self._choose_parents("laboratory", system, 1), 0.4):
                terms += self._draw_terms([name], 0.8, 2.0, ("threshold",))
            other_drugs = self._draw_subset(self._choose_parents("drug", system, 1), 0.4)
            terms += self._draw_terms(other_drugs, 0.3, 1.5, negative_share=0.4)
            prevalence = min(prevalence, 2 * self.equations[indication].location)
            equation = self._build_binary(f"rx_{index:03d}", TREATMENT_TIER, terms, prevalence)
            self._add_equation(replace(equation, only_sex=only_sex), "drug", system)

    def add_outcomes(self, count: int) -> None:
        """Add events, utilization counts, follow-up measurements and discharge categories."""
        tier = OUTCOME_TIER
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.12)):
            system = int(self._random.integers(self._system_count))
            drugs = self._choose_parents("drug", system, 1 + self._random.poisson(0.4))
            terms = self._draw_hub_terms(0.8, 0.3, 0.8) + self._draw_hidden_terms(system, 0.7)
            terms += self._draw_terms(
                self._choose_parents("diagnosis", system, 1 + self._random.poisson(1)), 0.25, 1.3
            )
            terms += self._draw_terms(drugs, 0.15, 0.9, negative_share=0.6)
            terms += self._draw_terms(self._choose_parents("laboratory", system, 1), 0.1, 0.6, RISK_CURVES)
            terms += self._draw_terms(
                self._draw_subset(self._choose_parents("event", system, 1), 0.4), 0.4, 1.4
            )
            if index % 4 == 1:
                terms = [replace(term, coefficient=term.coefficient / 2) for term in terms]
                self._add_equation(
                    Equation(f"count_{index:03d}", "count", tier, terms, self._random.uniform(0.4, 5))
                )
            elif index % 8 == 2:
                name = f"follow_up_{index:03d}"
                self._add_equation(self._build_measurement(name, tier, terms))
                self._add_panel((name,), self._random.uniform(0.2, 0.6), [self._build_term(drugs[0], 1.5)])
            elif index % 16 == 3:
                shares = (0.7, 0.15, 0.1, 0.05)
                self._add_equation(
                    Equation(f"discharge_{index:03d}", "categorical", tier, terms, level_shares=shares)
                )
            else:
                self._add_equation(
                    self._build_binary(f"event_{index:03d}", tier, terms, prevalence), "event", system
                )

    def _add_equation(self, equation: Equation, kind: str = "other", system: int = 0) -> None:
        equation.calibrate(self._pilot, PILOT_ROW_COUNT, self._pilot_random)
        self._pilot[equation.name] = equation.draw_values(self._pilot, PILOT_ROW_COUNT, self._pilot_random)
        self.equations[equation.name] = equation
        self._members.setdefault(kind, []).append((equation.name, system))

    def _add_panel(self, names: Sequence[str], order_share: float, terms: list[Term]) -> None:
        order = Equation(f"order_{names[0]}", "binary", LABORATORY_TIER, terms, order_share)
        order.calibrate(self._pilot, PILOT_ROW_COUNT, self._pilot_random)
        self.panels.append(Panel(tuple(names), order))

    def _build_binary(self, name: str, tier: int, terms: list[Term], prevalence: float) -> Equation:
        return Equation(name, "binary", tier, terms, prevalence, link=str(self._random.choice(LINKS)))

    def _build_measurement(self, name: str, tier: int, terms: list[Term]) -> Equation:
        location = float(10 ** self._random.uniform(0.7, 2.3))
        if self._random.random() < 0.5:
            return Equation(name, "normal", tier, terms, location, 0.07 * location)
        return Equation(name, "lognormal", tier, terms, location, self._random.uniform(0.15, 0.5))

    def _build_term(self, parent: str, coefficient: float, curve: str = "linear") -> Term:
        """`coefficient` is per level of a binary parent or a threshold, else per standard deviation."""
        equation, values = self.equations[parent], self._pilot[parent]
        if equation.family == "binary":
            return Term(parent, coefficient, (0, 1))
        if equation.level_shares:
            scores = np.arange(len(equation.level_shares))
            if equation.family == "categorical":
                scores = self._random.permutation(scores)
            term = Term(parent, 1.0, tuple(map(float, scores >= 2 if curve == "threshold" else scores)))
        else:
            term = Term(parent, 1.0, curve, float(np.nanmean(values)), float(np.nanstd(values)))
        deviation = 1.0 if curve == "threshold" else float(term.evaluate(self._pilot).std())
        return replace(term, coefficient=coefficient / deviation)

    def _draw_terms(
        self,
        parents: Sequence[str],
        lower: float,
        upper: float,
        curves: Sequence[str] = ("linear",),
        negative_share: float = 0.1,
    ) -> list[Term]:
        """Draw one term for each distinct parent, with a magnitude that is log-uniform in the bounds."""
        terms = []
        for parent in dict.fromkeys(parents):
            magnitude = lower * (upper / lower) ** self._random.random()
            sign = -1 if self._random.random() < negative_share else 1
            terms.append(self._build_term(parent, sign * magnitude, str(self._random.choice(curves))))
        return terms

    def _draw_hub_terms(self, age_probability: float, sex_probability: float, scale: float) -> list[Term]:
        terms = self._draw_terms(
            self._draw_subset(["age"], age_probability), 0.2 * scale, 1.2 * scale, AGE_CURVES
        )
        terms += self._draw_terms(self._draw_subset(["sex"], sex_probability), 0.15, 0.9, negative_share=0.5)
        if len(terms) == 2 and self._random.random() < 0.25:
            terms[0] = replace(terms[0], modifier="sex", modifier_factor=self._random.uniform(0.5, 1.5))
        return terms

    def _draw_hidden_terms(self, system: int, upper: float) -> list[Term]:
        parents = self._draw_subset(["hidden_frailty"], min(0.12, 0.45 / self._system_count))
        if f"hidden_{system}" in self.equations:
            parents += self._draw_subset([f"hidden_{system}"], 0.25)
        return self._draw_terms(parents, upper / 2, upper)

    def _draw_zipf_prevalences(self, count: int, largest: float) -> list[float]:
        """Common variables tend to come early in the causal order, with many exceptions."""
        ranks = np.argsort(np.arange(count) + self._random.normal(0, count / 2, count))
        return (largest * 2 / (ranks + 2)).tolist()

    def _choose_parents(self, kind: str, system: int, count: int) -> list[str]:
        """Choose up to `count` earlier variables of `kind`, about three quarters of them in `system`."""
        members = self._members.get(kind, [])
        if not members:
            return []
        weights = np.ones(len(members))
        for index, (name, member_system) in enumerate(members):
            if self.equations[name].family == "binary":
                weights[index] = self.equations[name].location ** 0.6
            if member_system == system:
                weights[index] *= 3 * (self._system_count - 1)
        indices = self._random.choice(len(members), min(count, len(members)), False, weights / weights.sum())
        return [members[index][0] for index in indices]

    def _draw_subset(self, names: Sequence[str], probability: float) -> list[str]:
        return [name for name in names if self._random.random() < probability]
