"""The ground truth of a simulated clinical study, in a format that does not depend on the generator.

A generator lists its `Node`s, draws one `Sample`, and stores `build_truth(...)` with `write_truth`. Edge
strengths are measured from the sample, not read from coefficients, so all generators share one scale.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from scipy.special import expit

TRUTH_FILE_NAME = "clinical_truth.json"
CLEAR_ODDS_RATIO = 1.3
CLEAR_PARTIAL_CORRELATION = 0.05
CLEAR_Z_SCORE = 10.0
# Sampling on the outcome leaves the slopes of a logistic regression unchanged, and bounds its cost.
MAX_ROWS_PER_OUTCOME_LEVEL = 60_000


class Node(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    # A count is "continuous".
    type: Literal["continuous", "binary", "ordinal", "categorical"]
    parents: tuple[str, ...] = ()
    # No node is an ancestor of a node with a smaller tier.
    tier: int = 0
    # No site exports a hidden node.
    is_hidden: bool = False
    # The dictionary declares the parents under `derived_from`.
    is_derived: bool = False
    # The parent that the dictionary declares under `applies_if`.
    selector: str | None = None

    @property
    def declared_parents(self) -> tuple[str, ...]:
        return tuple(parent for parent in self.parents if self.is_derived or parent == self.selector)


class EdgeStrength(msgspec.Struct, frozen=True):
    """The strength of a DAG edge within sites, given the other parents of `effect`, hidden ones included."""

    cause: str
    effect: str
    # Unsigned. It includes curvature in a continuous cause, and all levels of a discrete one.
    partial_correlation: float
    # At least 1; per standard deviation unless `cause` is binary. None unless `effect` is binary.
    odds_ratio: float | None
    # The expected number of the study's rows in which both variables are recorded.
    joint_row_count: float

    @property
    def z_score(self) -> float:
        return self.partial_correlation * self.joint_row_count**0.5

    @property
    def is_clear(self) -> bool:
        return self.z_score > CLEAR_Z_SCORE and (
            self.partial_correlation >= CLEAR_PARTIAL_CORRELATION
            or (self.odds_ratio or 1.0) >= CLEAR_ODDS_RATIO
        )


class Truth(msgspec.Struct, frozen=True):
    # Every parent precedes its children.
    nodes: tuple[Node, ...]
    # One for each DAG edge between observed nodes that the dictionary does not declare.
    strengths: tuple[EdgeStrength, ...]


@dataclass(frozen=True)
class Sample:
    """Rows from all sites, in proportion to their sizes. Use about a million, whatever the study's size."""

    # Every node, hidden ones too, before any value is removed. Discrete values are level indices. NaN, or a
    # negative level index, marks only the rows to which a node with a `selector` does not apply.
    values: Mapping[str, np.ndarray]
    # For each observed node, whether the row's site exports the variable and the value is not missing.
    is_recorded: Mapping[str, np.ndarray]
    site_indices: np.ndarray


def build_truth(nodes: Sequence[Node], sample: Sample, study_row_count: int) -> Truth:
    """Validate `nodes`, and measure each edge for a study with `study_row_count` rows over all sites."""
    tiers: dict[str, int] = {}
    for node in nodes:
        for parent in node.parents:
            if parent not in tiers or tiers[parent] > node.tier:
                raise ValueError(f"parent {parent!r} must precede {node.name!r} in `nodes` and in tier")
        if node.selector not in (None, *node.parents):
            raise ValueError(f"selector {node.selector!r} is not a parent of {node.name!r}")
        tiers[node.name] = node.tier
    return Truth(tuple(nodes), measure_edge_strengths(nodes, sample, study_row_count))


def write_truth(study_directory: Path, truth: Truth) -> None:
    (study_directory / TRUTH_FILE_NAME).write_bytes(msgspec.json.encode(truth))


def read_truth(study_directory: Path) -> Truth:
    return msgspec.json.decode((study_directory / TRUTH_FILE_NAME).read_bytes(), type=Truth)


def list_tiers(nodes: Sequence[Node]) -> list[list[str]]:
    """Return the names of the observed nodes by tier, as `Knowledge.tiers` expects them."""
    observed = [node for node in nodes if not node.is_hidden]
    tiers = sorted({node.tier for node in observed})
    return [[node.name for node in observed if node.tier == tier] for tier in tiers]


def measure_edge_strengths(
    nodes: Sequence[Node], sample: Sample, study_row_count: int
) -> tuple[EdgeStrength, ...]:
    nodes_by_name = {node.name: node for node in nodes}

    @lru_cache(maxsize=16)
    def encode_parent(name: str) -> np.ndarray:
        return _encode_features(nodes_by_name[name], sample.values[name], is_cause=True)

    strengths = []
    for node in nodes:
        causes = [
            name
            for name in node.parents
            if not nodes_by_name[name].is_hidden and name not in node.declared_parents
        ]
        if node.is_hidden or not causes:
            continue
        rows = _find_applicable_rows(node, sample.values[node.name]) if node.selector else slice(None)
        site_indices, values = sample.site_indices[rows], sample.values[node.name][rows]
        blocks = [encode_parent(name)[:, rows] for name in node.parents]
        owners = np.repeat(node.parents, [len(block) for block in blocks])
        features = np.vstack([*blocks, _encode_features(node, values, is_cause=False)], dtype=np.float64)
        site_sizes = np.maximum(np.bincount(site_indices), 1)
        for feature in features:
            feature -= (np.bincount(site_indices, feature) / site_sizes)[site_indices]
        covariance = features @ features.T / len(values)
        slopes = _fit_logistic_slopes(features[: len(owners)], values) if node.type == "binary" else None
        for cause in causes:
            own = np.flatnonzero(owners == cause)
            odds_ratio = None
            if slopes is not None:
                scale = np.eye(1) if nodes_by_name[cause].type == "binary" else covariance[np.ix_(own, own)]
                odds_ratio = float(np.exp(np.sqrt(max(slopes[own] @ scale @ slopes[own], 0.0))))
            correlation = _compute_partial_correlation(covariance, own, len(owners), len(values))
            joint_share = float(np.mean(sample.is_recorded[cause] & sample.is_recorded[node.name]))
            strengths.append(
                EdgeStrength(cause, node.name, correlation, odds_ratio, joint_share * study_row_count)
            )
    return tuple(strengths)


def _find_applicable_rows(node: Node, values: np.ndarray) -> np.ndarray:
    return np.isfinite(values) if node.type == "continuous" else values >= 0


def _encode_features(node: Node, values: np.ndarray, is_cause: bool) -> np.ndarray:
    """Return features by rows: level indicators, or the winsorized value and, for a cause, a linear spline.

    Where the node does not apply, each feature has its mean.
    """
    applies = _find_applicable_rows(node, values)
    if node.type == "binary":
        columns = [values == 1]
    elif node.type == "categorical" or (node.type == "ordinal" and is_cause):
        columns = [values == level for level in np.unique(values[applies])[1:]]
    else:
        lower, *knots, upper = np.quantile(values[applies], [0.0005, 0.25, 0.5, 0.75, 0.9995])
        clipped = np.clip(values, lower, upper)
        columns = [clipped]
        if is_cause:
            columns += [np.maximum(clipped, knot) for knot in np.unique(knots) if lower < knot < upper]
        columns = [column / (column[applies].std() or 1.0) for column in columns]
    features = np.array(columns, np.float32)
    if not applies.all():
        features[:, ~applies] = features[:, applies].mean(axis=1, keepdims=True, dtype=np.float64)
    return features


def _compute_partial_correlation(
    covariance: np.ndarray, cause_indices: np.ndarray, predictor_count: int, row_count: int
) -> float:
    """Return the root of Pillai's trace less its null expectation. The responses follow the predictors."""
    responses = np.arange(predictor_count, len(covariance))

    def compute_residual_covariance(given: np.ndarray) -> np.ndarray:
        cross = covariance[np.ix_(given, responses)]
        inverse = np.linalg.pinv(covariance[np.ix_(given, given)], 1e-10, hermitian=True)
        return covariance[np.ix_(responses, responses)] - cross.T @ inverse @ cross

    predictors = np.arange(predictor_count)
    reduced = compute_residual_covariance(np.setdiff1d(predictors, cause_indices))
    trace = np.trace(np.linalg.pinv(reduced) @ (reduced - compute_residual_covariance(predictors)))
    return float(np.sqrt(max(trace - len(cause_indices) * len(responses) / row_count, 0.0)))


def _fit_logistic_slopes(features: np.ndarray, outcome: np.ndarray) -> np.ndarray:
    """Fit by Newton's method. A normal prior with variance 4 keeps the slope of an empty cell finite."""
    generator = np.random.default_rng(0)
    levels = [np.flatnonzero(outcome == level) for level in (0, 1)]
    rows = np.concatenate(
        [generator.choice(level, min(len(level), MAX_ROWS_PER_OUTCOME_LEVEL), False) for level in levels]
    )
    rows.sort()
    design = np.vstack([np.ones(len(rows)), features[:, rows]])
    penalty = np.diag([1e-6] + [0.25] * len(features))
    coefficients = np.zeros(len(design))
    for _ in range(50):
        risk = expit(coefficients @ design)
        information = (design * (risk * (1 - risk))) @ design.T + penalty
        step = np.linalg.solve(information, design @ (outcome[rows] - risk) - penalty @ coefficients)
        step_size = np.abs(step).max()
        coefficients += step / max(1.0, step_size / 2)
        if step_size < 1e-3:
            break
    return coefficients[1:]
