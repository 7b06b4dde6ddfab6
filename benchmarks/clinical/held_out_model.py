"""The structural causal model of the held-out hospital registry.

Do not read this file while you tune the method: its results are a fair check only as long as no design
decision depends on it. `held_out_generator` turns the model into sites and files.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np

from benchmarks.clinical.truth import Node

Columns = Mapping[str, np.ndarray]
Term = Callable[[Columns], np.ndarray]
CORE_GROUP = "core"


class Tier(IntEnum):
    BIRTH = 0
    LIFESTYLE = 1
    HISTORY = 2
    ADMISSION = 3
    TREATMENT = 4
    OUTCOME = 5


@dataclass
class Variable:
    """A node and its mechanism: the value is a function of `sum(terms) + site shift + noise`.

    Terms read the signals of the parents: a level index, `log1p` of a count, or a z-score.
    """

    node: Node
    # "threshold" (binary and ordinal), "multinomial", "count", "measurement", "formula" or "age".
    mechanism: str
    terms: list[Term] = field(default_factory=list)
    # With a threshold, "logistic", "normal" and "gumbel" give the logit, probit and cloglog links.
    noise: str = "normal"
    # The marginal distribution of a discrete variable in the reference population.
    level_shares: Sequence[float] = ()
    # The median of a measurement, or the mean of a count.
    typical_value: float = 1.0
    # A measurement's standard deviation relative to `typical_value`, or a count's overdispersion.
    spread: float = 0.1
    is_log_normal: bool = True
    # Reads the parents' values, not their signals.
    formula: Term | None = None
    selector_level: int = 0
    # A site exports all variables of a group or none.
    group: str = CORE_GROUP
    specialty: int = -1
    # The standard deviation of the sites' shifts.
    site_spread: float = 0.2


@dataclass(frozen=True)
class Panel:
    """Laboratory values that are ordered together, more often if one of the binary `reasons` is 1."""

    members: tuple[str, ...]
    reasons: tuple[str, ...]
    base_log_odds: float
    reason_log_odds: float


@dataclass(frozen=True)
class Registry:
    # In topological order.
    variables: Mapping[str, Variable]
    panels: tuple[Panel, ...]


def build_registry(seed: int, variable_count: int) -> Registry:
    """Return a model with `variable_count` observed variables."""
    if not 40 <= variable_count <= 1000:
        raise ValueError(f"variable_count must be between 40 and 1000, not {variable_count}")
    builder = _RegistryBuilder(np.random.default_rng([seed, 0]), max(2, variable_count // 25))
    builder.add_demographics()
    builder.add_hidden_causes(2 + variable_count // 60)
    builder.add_diagnoses(round(0.38 * (variable_count - 20)))
    builder.add_one_sex_variables(2 + variable_count // 80)
    builder.add_admission()
    builder.add_panels(round(0.19 * (variable_count - 20)))
    builder.add_drugs(round(0.27 * (variable_count - 20)))
    builder.add_outcomes(variable_count - sum(not v.node.is_hidden for v in builder.variables.values()))
    return Registry(builder.variables, tuple(builder.panels))


def compute_egfr(values: Columns) -> np.ndarray:
    """Return the CKD-EPI 2021 estimate, for creatinine in mg/dL and `sex` 1 for male."""
    is_male = values["sex"] == 1
    ratio = values["creatinine"] / np.where(is_male, 0.9, 0.7)
    exponent = np.where(ratio > 1, -1.2, np.where(is_male, -0.302, -0.241))
    return 142 * ratio**exponent * 0.9938 ** values["age"] * np.where(is_male, 1.0, 1.012)


class _RegistryBuilder:
    def __init__(self, generator: np.random.Generator, specialty_count: int) -> None:
        self.generator = generator
        self.specialty_count = specialty_count
        self.variables: dict[str, Variable] = {}
        self.panels: list[Panel] = []
        # One entry for each child that a hidden cause has yet to get.
        self.unassigned_hidden_edges: list[str] = []

    def add_demographics(self) -> None:
        self._add(Variable(Node("age", "continuous"), "age", site_spread=0.25))
        self._add(Variable(Node("sex", "binary"), "threshold", level_shares=(0.52, 0.48), site_spread=0.08))
        shares = (0.6, 0.2, 0.13, 0.07)
        self._add(
            Variable(Node("ethnicity", "categorical"), "multinomial", [], "gumbel", shares, site_spread=0.6)
        )
        tier = Tier.LIFESTYLE
        self._add_discrete("deprivation", tier, {"ethnicity": 0.5}, [0.2] * 5)
        effects = {"age": 0.35, "sex": 0.45, "deprivation": 0.4}
        self._add_discrete("smoking", tier, effects, (0.55, 0.27, 0.18))
        self._add_measurement("height", tier, {"sex": 1.8, "age": -0.2}, 169, 0.055, is_log_normal=False)
        self._add_measurement("weight", tier, {"height": 0.55, "age": 0.2, "deprivation": 0.12}, 78, 0.2)
        self._add_formula("bmi", ("height", "weight"), lambda v: v["weight"] / (v["height"] / 100) ** 2)

    def add_hidden_causes(self, count: int) -> None:
        for index in range(count):
            node = Node(f"hidden_{index}", "continuous", (), Tier.BIRTH, is_hidden=True)
            self._add(Variable(node, "measurement"))
            self.unassigned_hidden_edges += [node.name] * int(self.generator.integers(2, 5))
        self.generator.shuffle(self.unassigned_hidden_edges)

    def add_diagnoses(self, count: int) -> None:
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.34)):
            specialty = index % self.specialty_count
            effects = self._draw_background_effects(age=0.75, sex=0.4, bmi=0.15, smoking=0.15, ethnicity=0.06)
            for parent in self._choose_parents(Tier.HISTORY, specialty, self.generator.poisson(1.1)):
                effects[parent] = self._draw_coefficient(0.75, positive_share=0.92)
            self._add_binary(f"diagnosis_{index}", Tier.HISTORY, effects, prevalence, specialty)

    def add_one_sex_variables(self, count: int) -> None:
        for index in range(count):
            specialty = index % self.specialty_count
            effects = {"age": 0.6 if index % 2 else -0.6}
            for parent in self._choose_parents(Tier.HISTORY, specialty, 1):
                if self.variables[parent].node.selector is None:
                    effects[parent] = self._draw_coefficient(0.5)
            is_marker = index % 4 == 1
            name = f"{'male' if index % 2 else 'female'}_{'marker' if is_marker else 'diagnosis'}_{index}"
            parents = (*effects, "sex")
            node = Node(name, "continuous" if is_marker else "binary", parents, Tier.HISTORY, selector="sex")
            terms = self._build_terms(effects)
            variable = (
                Variable(node, "measurement", terms, typical_value=1.4, spread=0.7)
                if is_marker
                else Variable(node, "threshold", terms, "logistic", (0.92, 0.08))
            )
            variable.selector_level, variable.specialty = index % 2, specialty
            self._add(variable)

    def add_admission(self) -> None:
        tier = Tier.ADMISSION
        first, second = self._choose_parents(Tier.HISTORY, 0, 2)
        self._add_discrete("admission_type", tier, {"age": 0.3, second: 0.7}, (0.55, 0.35, 0.1), False)
        self._add_measurement("systolic_pressure", tier, {"age": 0.4, "bmi": 0.22, first: 0.5}, 130, 0.14)
        self.variables["systolic_pressure"].specialty = 0
        renal = dict.fromkeys(self._choose_parents(Tier.HISTORY, 1, 2), 0.7)
        self._add_measurement(
            "creatinine", tier, {"age": 0.35, "sex": 0.8} | renal, 0.92, 0.3, noise="gumbel"
        )
        self._add_formula("egfr", ("age", "sex", "creatinine"), compute_egfr).specialty = 1
        effects = {"admission_type": 0.7, "systolic_pressure": -0.3, "age": 0.3}
        self._add_discrete("triage_level", tier, effects, (0.35, 0.4, 0.2, 0.05))

    def add_panels(self, variable_count: int) -> None:
        while variable_count > 0:
            member_count = min(variable_count, int(self.generator.integers(3, 8)))
            self._add_panel(f"panel_{len(self.panels)}", member_count)
            variable_count -= member_count

    def _add_panel(self, group: str, member_count: int) -> None:
        generator, specialty = self.generator, len(self.panels) % self.specialty_count
        members: list[str] = []
        for index in range(min(member_count, 6)):
            background = self._draw_background_effects(age=0.55, sex=0.4, bmi=0.15, egfr=0.12, smoking=0.08)
            effects = {parent: 0.55 * coefficient for parent, coefficient in background.items()}
            for parent in self._choose_parents(Tier.HISTORY, specialty, generator.poisson(0.9)):
                effects[parent] = self._draw_coefficient(0.55)
            if members and generator.random() < 0.7:
                effects[str(generator.choice(members))] = self._draw_coefficient(0.45)
            is_log_normal = generator.random() < 0.6
            variable = self._add_measurement(
                f"{group}_test_{index}",
                Tier.ADMISSION,
                effects,
                typical_value=10 ** generator.uniform(0, 2.2),
                spread=generator.uniform(0.2, 0.8) if is_log_normal else generator.uniform(0.03, 0.1),
                is_log_normal=is_log_normal,
                noise=str(generator.choice(["normal", "normal", "logistic"])),
            )
            variable.group, variable.specialty = group, specialty
            members.append(variable.node.name)
        if member_count == 7:
            top, bottom = members[:2]
            ratio = self._add_formula(f"{group}_ratio", (top, bottom), lambda v: v[top] / v[bottom])
            ratio.group, ratio.specialty = group, specialty
            members.append(ratio.node.name)
        reasons = self._choose_parents(Tier.HISTORY, specialty, generator.integers(1, 3), only_binary=True)
        self.panels.append(
            Panel(tuple(members), tuple(reasons), generator.uniform(-1.5, 2), generator.uniform(1, 2.5))
        )

    def add_drugs(self, count: int) -> None:
        generator = self.generator
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.3)):
            specialty = index % self.specialty_count
            effects = self._draw_background_effects(age=0.4, sex=0.12, deprivation=0.05, admission_type=0.06)
            for indication in self._choose_parents(Tier.HISTORY, specialty, 1 + (generator.random() < 0.35)):
                effects[indication] = generator.uniform(1.2, 3.2) / (1 if self._is_binary(indication) else 3)
            for other_drug in self._choose_parents(Tier.TREATMENT, specialty, generator.random() < 0.35):
                effects[other_drug] = self._draw_coefficient(0.9, positive_share=0.6)
            # A guideline starts treatment above a cutoff; low renal function is a contraindication.
            steps = {
                name: _build_step_term(name, generator.uniform(0.5, 1.5), generator.uniform(1, 2.5))
                for name in self._choose_parents(Tier.ADMISSION, specialty, generator.random() < 0.45)
            }
            if generator.random() < 0.1:
                steps["egfr"] = _build_step_term("egfr", -1.5, 1.5)
            self._add_binary(f"drug_{index}", Tier.TREATMENT, effects | steps, prevalence, specialty)

    def add_outcomes(self, count: int) -> None:
        generator = self.generator
        for index, prevalence in enumerate(self._draw_zipf_prevalences(count, 0.14)):
            specialty = index % self.specialty_count
            effects = self._draw_background_effects(age=0.8, sex=0.25, triage_level=0.3, smoking=0.1)
            for tier in (Tier.HISTORY, Tier.ADMISSION, Tier.TREATMENT, Tier.OUTCOME):
                is_treatment = tier == Tier.TREATMENT
                for parent in self._choose_parents(tier, specialty, is_treatment + generator.poisson(0.6)):
                    median = 0.55 if self._is_binary(parent) else 0.3
                    effects[parent] = self._draw_coefficient(median, 0.4 if is_treatment else 0.85)
            halved = {parent: coefficient / 2 for parent, coefficient in effects.items()}
            if index % 4 == 1:
                node = Node(f"event_count_{index}", "continuous", tuple(effects), Tier.OUTCOME)
                variable = self._add(Variable(node, "count", self._build_terms(halved), specialty=specialty))
                variable.typical_value, variable.spread = (
                    generator.uniform(0.5, 6),
                    generator.uniform(0.2, 0.9),
                )
            elif index % 12 == 3:
                self._add_discrete(f"severity_{index}", Tier.OUTCOME, effects, (0.6, 0.25, 0.11, 0.04))
            elif index % 12 == 6:
                self._add_discrete(
                    f"destination_{index}", Tier.OUTCOME, effects, (0.7, 0.15, 0.1, 0.05), False
                )
            elif index % 12 == 7:
                self._add_measurement(f"follow_up_test_{index}", Tier.OUTCOME, halved, 40, 0.3)
            else:
                self._add_binary(f"outcome_{index}", Tier.OUTCOME, effects, prevalence, specialty)

    def _add(self, variable: Variable) -> Variable:
        self.variables[variable.node.name] = variable
        return variable

    def _is_binary(self, name: str) -> bool:
        return self.variables[name].node.type == "binary"

    def _add_binary(
        self, name: str, tier: Tier, effects: Mapping[str, float | Term], prevalence: float, specialty: int
    ) -> None:
        variable = self._add_discrete(name, tier, effects, (1 - prevalence, prevalence))
        variable.noise = str(self.generator.choice(["logistic", "normal", "gumbel"], p=[0.5, 0.25, 0.25]))
        variable.specialty, variable.site_spread = specialty, 0.3
        if prevalence < 0.1 and self.generator.random() < 0.6:
            variable.group = f"specialty_{specialty}_{tier.name}"
        if len(effects) >= 2 and self.generator.random() < 0.15:
            first, second = variable.terms[0], variable.terms[-1]
            modification = self.generator.uniform(-0.4, 0.4)
            variable.terms.append(lambda signals: modification * np.tanh(first(signals)) * second(signals))

    def _add_discrete(
        self,
        name: str,
        tier: Tier,
        effects: Mapping[str, float | Term],
        level_shares: Sequence[float],
        is_ordered: bool = True,
    ) -> Variable:
        if not is_ordered:
            node = Node(name, "categorical", tuple(effects), tier)
            return self._add(
                Variable(node, "multinomial", self._build_terms(effects), "gumbel", level_shares)
            )
        node = Node(name, "binary" if len(level_shares) == 2 else "ordinal", tuple(effects), tier)
        return self._add(Variable(node, "threshold", self._build_terms(effects), "logistic", level_shares))

    def _add_measurement(
        self,
        name: str,
        tier: Tier,
        effects: Mapping[str, float],
        typical_value: float,
        spread: float,
        is_log_normal: bool = True,
        noise: str = "normal",
    ) -> Variable:
        node, terms = Node(name, "continuous", tuple(effects), tier), self._build_terms(effects)
        return self._add(
            Variable(node, "measurement", terms, noise, (), typical_value, spread, is_log_normal)
        )

    def _add_formula(self, name: str, parents: tuple[str, ...], formula: Term) -> Variable:
        tier = max(self.variables[parent].node.tier for parent in parents)
        return self._add(
            Variable(Node(name, "continuous", parents, tier, is_derived=True), "formula", formula=formula)
        )

    def _draw_zipf_prevalences(self, count: int, largest: float) -> np.ndarray:
        """Return `largest / rank**0.9` for each rank, with common conditions mostly first."""
        ranks = np.arange(1, count + 1)
        return largest / ranks[np.argsort(np.log(ranks) + self.generator.normal(0, 0.8, count))] ** 0.9

    def _draw_coefficient(self, median: float, positive_share: float = 0.7) -> float:
        size = median * min(self.generator.lognormal(0, 0.45), 2.5)
        return size if self.generator.random() < positive_share else -size

    def _draw_background_effects(self, **probabilities: float) -> dict[str, float]:
        """Include each named parent with its probability, and sometimes a hidden cause."""
        effects = {
            name: self._draw_coefficient(
                0.5 if name in ("age", "sex") else 0.3, 0.5 if name == "sex" else 0.85
            )
            for name, probability in probabilities.items()
            if self.generator.random() < probability
        }
        if self.unassigned_hidden_edges and self.generator.random() < 0.06 + 0.5 / self.specialty_count:
            effects[self.unassigned_hidden_edges.pop()] = self.generator.uniform(0.6, 1.1)
        return effects

    def _choose_parents(self, tier: Tier, specialty: int, count: int, only_binary: bool = False) -> list[str]:
        """Draw up to `count` variables of `tier`, preferring common ones of the same `specialty`."""
        weights = {
            name: (3.0 * self.specialty_count if variable.specialty == specialty else 1.0)
            * (variable.level_shares[-1] if variable.level_shares else 0.1) ** 0.6
            for name, variable in self.variables.items()
            if variable.node.tier == tier
            and variable.specialty >= 0
            and (self._is_binary(name) or not only_binary)
        }
        if not weights:
            return []
        probabilities = np.array(list(weights.values())) / sum(weights.values())
        return self.generator.choice(
            list(weights), min(int(count), len(weights)), False, probabilities
        ).tolist()

    def _build_terms(self, effects: Mapping[str, float | Term]) -> list[Term]:
        return [
            effect if callable(effect) else self._build_term(name, effect) for name, effect in effects.items()
        ]

    def _build_term(self, name: str, coefficient: float) -> Term:
        parent, generator = self.variables[name], self.generator
        if parent.node.type == "binary":
            return lambda signals: np.float32(coefficient) * signals[name]
        if parent.node.type != "continuous":
            level_count = len(parent.level_shares)
            is_ordinal = parent.node.type == "ordinal"
            scores = (
                np.cumsum(generator.uniform(0.3, 1, level_count))
                if is_ordinal
                else generator.normal(size=level_count)
            )
            scores = (coefficient * (scores - scores.mean()) / scores.std()).astype(np.float32)
            return lambda signals: scores[signals[name]]
        curved_share = 0.8 if name == "age" else 0.3
        if generator.random() >= curved_share:
            return lambda signals: coefficient * signals[name]
        knot = generator.uniform(-0.8, 0.8)
        curves: list[Callable[[np.ndarray], np.ndarray]] = [
            lambda z: 1.6 * np.maximum(z - knot, 0),
            lambda z: 1.5 * np.tanh(z - knot),
            lambda z: z + 0.3 * knot * np.minimum(z * z, 9),
            lambda z: 1.6 * np.sqrt(0.5 + (z - knot) ** 2) - 1.9,
        ]
        curve = curves[generator.choice(4, p=[0.3, 0.3, 0.28, 0.12])]
        return lambda signals: coefficient * curve(signals[name])


def _build_step_term(name: str, cutoff: float, coefficient: float) -> Term:
    return lambda signals: np.float32(coefficient) * (signals[name] > cutoff)
