"""Site sizes, the variables that each site holds, and how the sites differ."""

from dataclasses import dataclass, field
from itertools import combinations

import numpy as np
from numpy.random import Generator

from fedcausal.simulation.synthetic.mechanisms import GRID_CENTER, Floats, Variation
from fedcausal.simulation.synthetic.spec import Scenario, ShiftSpec, SiteSpec
from fedcausal.simulation.synthetic.structure import Structure
from fedcausal.simulation.synthetic.traits import Traits

# Standard deviations of the errors, relative to that of the variable.
_ARTEFACT_ERROR = 0.6
_MISMEASUREMENT_ERROR = 1.0
_RARE_LEVEL_FREQUENCY = 0.01


@dataclass(frozen=True)
class MeasurementError:
    """One normal error for each record, added to the recorded values of `nodes` but not to their codes."""

    nodes: tuple[int, ...]
    standard_deviation: float


@dataclass(frozen=True)
class SiteModel:
    name: str
    row_count: int
    # The nodes that the site records.
    nodes: list[int]
    # The remaining lists have one entry for each node of the graph.
    variations: list[Variation]
    gains: list[float]
    offsets: list[float]
    random_missing_rates: list[float]
    measurement_errors: list[MeasurementError] = field(default_factory=list)


def draw_sites(
    scenario: Scenario, structure: Structure, traits: list[Traits], rng: Generator
) -> list[SiteModel]:
    row_counts = _draw_row_counts(scenario.sites, rng)
    modules = structure.optional_modules
    module_counts = rng.permutation(np.rint(np.linspace(len(modules), 0, len(row_counts))).astype(int))
    is_measured = np.arange(len(traits)) >= structure.hubs.stop
    sites = []
    for index, row_count in enumerate(row_counts):
        held_modules = sorted(rng.choice(len(modules), module_counts[index], replace=False))
        missing_rates = rng.uniform(0, scenario.missing.max_random_rate, len(traits))
        sites.append(
            SiteModel(
                name=f"site_{index + 1:0{max(2, len(str(len(row_counts))))}d}",
                row_count=row_count,
                nodes=[*structure.hubs, *structure.core, *(n for m in held_modules for n in modules[m])],
                variations=[
                    _draw_variation(scenario.shifts, node_traits, len(parents), rng)
                    for node_traits, parents in zip(traits, structure.parents, strict=True)
                ],
                gains=np.exp(is_measured * rng.normal(0, scenario.shifts.scale, len(traits))).tolist(),
                offsets=(is_measured * rng.normal(0, scenario.shifts.scale, len(traits))).tolist(),
                random_missing_rates=(is_measured * missing_rates).tolist(),
            )
        )
    return sites


def _draw_row_counts(spec: SiteSpec, rng: Generator) -> list[int]:
    """Return sizes that add up to `total_row_count`, largest first."""
    small = np.sort(np.exp(rng.uniform(np.log(200), np.log(5000), spec.small_site_count)))[::-1]
    small = np.minimum(small, spec.total_row_count // spec.site_count).astype(int)
    quantiles = np.linspace(1, 0, spec.site_count - spec.small_site_count)
    weights = spec.size_ratio ** (quantiles**spec.size_exponent)
    remaining_count = spec.total_row_count - small.sum()
    large = 1 + (weights / weights.sum() * (remaining_count - len(weights))).astype(int)
    large[0] += remaining_count - large.sum()
    return [*large.tolist(), *small.tolist()]


def _draw_variation(shifts: ShiftSpec, traits: Traits, parent_count: int, rng: Generator) -> Variation:
    slopes = np.exp(rng.normal(0, shifts.slope, parent_count)).astype(np.float32)
    if traits.variable.type == "continuous":
        return Variation(slopes, rng.normal(0, shifts.mean), float(np.exp(rng.normal(0, shifts.noise))))
    if traits.variable.type != "categorical":
        return Variation(slopes, rng.normal(0, shifts.prevalence))
    level_shifts = rng.normal(0, shifts.prevalence, len(traits.frequencies)).astype(np.float32)
    if traits.has_rare_levels:
        is_absent = (traits.frequencies < _RARE_LEVEL_FREQUENCY) & (rng.random(len(level_shifts)) < 0.5)
        # One site in five also lacks a common level, as when it does not offer a treatment.
        is_absent[rng.choice(len(level_shifts), p=traits.frequencies)] |= rng.random() < 0.2
        level_shifts[is_absent] = -np.inf
    return Variation(slopes, level_shifts=level_shifts)


def reverse_signs(
    edges: list[tuple[int, int]], structure: Structure, sites: list[SiteModel], rng: Generator
) -> list[tuple[int, int]]:
    """Reverse each (parent, child) effect at half of the sites that hold it; return the edges changed."""
    reversed_edges = []
    for parent, child in edges:
        holders = [site for site in sites if parent in site.nodes and child in site.nodes]
        for index in rng.choice(len(holders), len(holders) // 2, replace=False):
            holders[index].variations[child].slopes[structure.parents[child].index(parent)] *= -1
        if len(holders) > 1:
            reversed_edges.append((parent, child))
    return reversed_edges


def add_measurement_errors(
    shifts: ShiftSpec, structure: Structure, traits: list[Traits], sites: list[SiteModel], rng: Generator
) -> list[tuple[int, int, str]]:
    """Add errors to core variables at single sites; return the non-adjacent pairs aimed at, with the site."""
    available = [
        int(node) for node in rng.permutation(structure.core) if not traits[node].variable.is_discrete
    ]
    confounders = [node for node in available if len(structure.list_children(node)) > 1]
    errors = [
        MeasurementError((node,), _MISMEASUREMENT_ERROR) for node in confounders[: shifts.mismeasured_count]
    ]
    available = [node for node in available if node not in confounders[: shifts.mismeasured_count]]
    pairs = [
        pair
        for pair in zip(available[::2], available[1::2], strict=False)
        if not structure.are_adjacent(*pair)
    ]
    errors += [MeasurementError(pair, _ARTEFACT_ERROR) for pair in pairs[: shifts.artefact_count]]
    site_specific_pairs = []
    for error in errors:
        # Sites are ordered by size; an error at one of the smallest would go unnoticed.
        site = sites[rng.integers(-(-len(sites) // 2))]
        site.measurement_errors.append(error)
        affected = error.nodes if len(error.nodes) > 1 else structure.list_children(error.nodes[0])
        for first, second in combinations([node for node in affected if node in site.nodes], 2):
            if not structure.are_adjacent(first, second):
                site_specific_pairs.append((first, second, site.name))
    return site_specific_pairs


def compute_recorded_values(traits: Traits, gain: float, offset: float, resolution: int) -> Floats:
    """Return the value that a site records for each code, with as few decimals as keep the codes apart."""
    standardized = (np.arange(2 * GRID_CENTER + 1) - GRID_CENTER) / resolution + offset
    if traits.is_log_scale:
        values = gain * traits.location * np.exp(traits.spread * standardized.clip(-20, 20))
    else:
        values = gain * (traits.location + traits.spread * standardized)
    least_step = values[GRID_CENTER - 4 * resolution + 1] - values[GRID_CENTER - 4 * resolution]
    values = values.round(max(0, int(np.ceil(-np.log10(least_step) - 1e-6))))
    if traits.variable.lower is not None:
        values = values.clip(traits.variable.lower, traits.variable.upper)
    return values.astype(np.float32)
