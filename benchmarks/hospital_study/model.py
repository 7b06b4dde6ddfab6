"""The causal model that every site shares: variables, parents and coefficients."""

from dataclasses import dataclass, field

import numpy as np

HORIZON_DAYS = 1825
WARDS = ("medical", "surgical", "cardiac", "oncology", "intensive", "geriatric", "day_clinic")

# Prefix, type, share of the variables, and the range of the position in the causal order.
VARIABLE_GROUPS = (
    ("history", "binary", 0.10, (0.0, 0.3)),
    ("condition", "binary", 0.14, (0.1, 0.7)),
    ("diagnosis", "categorical", 0.04, (0.2, 0.7)),
    ("vital", "continuous", 0.10, (0.0, 0.8)),
    ("lab", "continuous", 0.36, (0.1, 0.9)),
    ("score", "ordinal", 0.08, (0.4, 1.0)),
    ("drug", "binary", 0.10, (0.5, 1.0)),
    ("visits", "count", 0.03, (1.1, 1.2)),
    ("outcome", "event", 0.05, (1.2, 1.3)),
)


@dataclass
class Variable:
    """One node. `coefficients` maps each parent to the effect of its standardized contribution."""

    name: str
    kind: str
    levels: tuple[str, ...] = ()
    coefficients: dict[str, float] = field(default_factory=dict)
    # For each categorical parent, the score of each of its levels.
    level_scores: dict[str, np.ndarray] = field(default_factory=dict)
    # A logit for a binary variable, and a log rate per horizon for an event or a count.
    intercept: float = 0.0
    # A positive value makes a measurement log-normal. Its children then respond to the logarithm.
    log_deviation: float = 0.0
    # Variables of one panel are recorded together. Every hospital has panel 0.
    panel: int = 0


def create_model(variable_count: int, random: np.random.Generator) -> dict[str, Variable]:
    """Return the variables in causal order. Events and counts have no children."""
    variables = [
        Variable("age", "continuous"),
        Variable("female", "binary"),
        Variable("admitted", "date"),
        Variable("ward", "categorical", WARDS, {"age": 0.5}),
    ]
    shares = np.cumsum([group[2] for group in VARIABLE_GROUPS])
    group_sizes = np.diff(np.round(shares * (variable_count - len(variables))), prepend=0).astype(int)
    positioned = [
        (random.uniform(*positions), create_variable(f"{prefix}_{index:02}", kind, random))
        for (prefix, kind, _, positions), size in zip(VARIABLE_GROUPS, group_sizes, strict=True)
        for index in range(size)
    ]
    for _, variable in sorted(positioned, key=lambda entry: entry[0]):
        variable.panel = 0 if random.random() < 0.25 else int(random.integers(1, 2 + variable_count // 10))
        add_parents(variable, variables, random)
        variables.append(variable)
    return {variable.name: variable for variable in variables}


def create_variable(name: str, kind: str, random: np.random.Generator) -> Variable:
    variable = Variable(name, kind)
    if kind in ("ordinal", "categorical"):
        variable.levels = tuple(f"level_{index}" for index in range(random.integers(3, 6)))
    elif kind == "binary":
        variable.intercept = random.uniform(-2.8, -0.2)
    elif kind == "event":
        variable.intercept = random.uniform(-2.2, -0.8)
    elif kind == "count":
        variable.intercept = random.uniform(0.5, 1.8)
    elif name.startswith("lab") and random.random() < 0.3:
        variable.log_deviation = random.uniform(0.2, 0.45)
    return variable


def add_parents(variable: Variable, earlier: list[Variable], random: np.random.Generator) -> None:
    """Draw parents among the four common causes and the earlier variables, preferring the same panel."""
    probabilities = (0.25, 0.12, 0.12, 0.15)
    parents = [cause for cause, p in zip(earlier, probabilities, strict=False) if random.random() < p]
    candidates = [other for other in earlier[4:] if other.kind not in ("event", "count")]
    if candidates:
        weights = np.array([4.0 if other.panel == variable.panel else 1.0 for other in candidates])
        count = min(len(candidates), int(random.integers(1, 4 if variable.kind == "event" else 3)))
        indices = random.choice(len(candidates), count, replace=False, p=weights / weights.sum())
        parents += [candidates[index] for index in indices]
    low, high = (0.15, 0.55) if variable.kind in ("continuous", "event", "count") else (0.3, 0.9)
    for parent in parents:
        variable.coefficients[parent.name] = random.uniform(low, high) * random.choice([1, 1, -1])
        if parent.kind == "categorical":
            scores = random.normal(size=len(parent.levels))
            variable.level_scores[parent.name] = (scores - scores.mean()) / scores.std()


def find_ancestors(model: dict[str, Variable]) -> dict[str, set[str]]:
    ancestors: dict[str, set[str]] = {}
    for name, variable in model.items():
        ancestors[name] = set(variable.coefficients).union(*(ancestors[p] for p in variable.coefficients))
    return ancestors


def get_time_column(variable: Variable) -> str:
    return f"{variable.name}_days"


def format_dictionary(model: dict[str, Variable]) -> str:
    lines = ["name,type,levels,lower,upper,time,horizon"]
    for name, variable in model.items():
        bounds = {"age": "0,110", "admitted": "2008-01-01,2026-01-01"}.get(name, ",")
        has_time = variable.kind in ("event", "count")
        follow_up = f"{get_time_column(variable)},{HORIZON_DAYS}" if has_time else ","
        lines.append(f"{name},{variable.kind},{'|'.join(variable.levels)},{bounds},{follow_up}")
    return "\n".join(lines) + "\n"
