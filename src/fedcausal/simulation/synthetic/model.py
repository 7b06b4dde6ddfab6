"""A structural causal model of a consortium, and tables that sample its sites block by block."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT, MISSING_CODE, Column
from fedcausal.protocol.dictionary import Derivation, Dictionary, Subgroup, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.simulation.synthetic.calibration import Calibrator, solve_cutpoint
from fedcausal.simulation.synthetic.derived import Formula, build_formula
from fedcausal.simulation.synthetic.mechanisms import (
    Codes,
    CumulativeLogitMechanism,
    Mechanism,
    Variation,
    round_to_grid,
)
from fedcausal.simulation.synthetic.sites import (
    SiteModel,
    add_measurement_errors,
    compute_recorded_values,
    draw_sites,
    reverse_signs,
)
from fedcausal.simulation.synthetic.spec import Scenario
from fedcausal.simulation.synthetic.structure import Structure, draw_structure
from fedcausal.simulation.synthetic.traits import Traits, draw_traits, select_share

_PANEL_SIZE = 4
# Identifiers of the random streams within a block.
_NODE_STREAM, _PANEL_STREAM, _MISSING_STREAM, _ERROR_STREAM = range(4)


@dataclass(frozen=True)
class Panel:
    """Variables that are recorded together or not at all. `mechanism` gives 1 where they are recorded."""

    nodes: list[int]
    parents: list[int]
    mechanism: CumulativeLogitMechanism
    site_shifts: list[float]


@dataclass(frozen=True)
class Model:
    """Nodes are indices into `structure.parents`, `traits` and `mechanisms`, not dictionary indices."""

    scenario: Scenario
    seed: int
    structure: Structure
    traits: list[Traits]
    mechanisms: list[Mechanism]
    # By derived node. Its formula takes the place of its mechanism.
    formulas: dict[int, Formula]
    sites: list[SiteModel]
    panels: list[Panel]
    weak_edges: list[tuple[int, int]]
    heterogeneous_edges: list[tuple[int, int]]
    site_specific_pairs: list[tuple[int, int, str]]

    @cached_property
    def node_names(self) -> list[str]:
        return [traits.variable.name for traits in self.traits]

    @cached_property
    def dictionary(self) -> Dictionary:
        names, structure = self.node_names, self.structure
        derivations = [
            Derivation(names[node], tuple(sorted(names[parent] for parent in inputs)))
            for node, inputs in structure.derived_inputs.items()
        ]
        return Dictionary(
            build_dictionary(self.traits[node].variable for node in structure.observed).variables,
            tuple(sorted(derivations, key=lambda derivation: derivation.name)),
            tuple(Subgroup(names[n], names[structure.hubs[1]], ("1",)) for n in structure.subgroup_nodes),
        )

    @property
    def site_names(self) -> list[str]:
        return [site.name for site in self.sites]

    def get_table(
        self, site_name: str, cohort_index: int = 0, row_count: int | None = None
    ) -> "SimulatedTable":
        """Each `cohort_index` gives other patients. `row_count` defaults to the site's size."""
        if site_name not in self.site_names:
            raise InputError(f"unknown site {site_name!r}; the sites are {', '.join(self.site_names)}")
        return SimulatedTable(self, self.site_names.index(site_name), cohort_index, row_count)


def generate_model(scenario: Scenario, seed: int) -> Model:
    """The graph and the mechanisms depend on the seed, and not on the number or sizes of the sites."""
    graph_rng, site_rng = np.random.default_rng(seed).spawn(2)
    structure = draw_structure(scenario.graph, graph_rng)
    traits = draw_traits(scenario, structure, graph_rng)
    edges = [
        (p, child)
        for child, parents in enumerate(structure.parents)
        for p in parents
        if p in structure.observed
    ]
    weak_candidates = [edge for edge in edges if not traits[edge[1]].variable.is_discrete]
    weak_edges = _select_edges(weak_candidates, scenario.effects.weak_share, graph_rng)
    calibrator = Calibrator(scenario, structure, traits, set(weak_edges), graph_rng)
    mechanisms = calibrator.draw_mechanisms()
    panels = _draw_panels(scenario, structure, traits, calibrator, site_rng)
    sites = draw_sites(scenario, structure, traits, site_rng)
    strong_edges = [edge for edge in edges if edge not in weak_edges]
    reversal_candidates = _select_edges(strong_edges, scenario.shifts.sign_reversal_share, site_rng)
    return Model(
        scenario=scenario,
        seed=seed,
        structure=structure,
        traits=traits,
        mechanisms=mechanisms,
        formulas={
            node: build_formula([traits[parent] for parent in inputs])
            for node, inputs in structure.derived_inputs.items()
        },
        sites=sites,
        panels=panels,
        weak_edges=weak_edges,
        heterogeneous_edges=reverse_signs(reversal_candidates, structure, sites, site_rng),
        site_specific_pairs=add_measurement_errors(scenario.shifts, structure, traits, sites, site_rng),
    )


def _select_edges(edges: list[tuple[int, int]], share: float, rng: Generator) -> list[tuple[int, int]]:
    return [edges[index] for index in np.flatnonzero(select_share(len(edges), share, rng))]


def _draw_panels(
    scenario: Scenario, structure: Structure, traits: list[Traits], calibrator: Calibrator, rng: Generator
) -> list[Panel]:
    """Group causally neighbouring variables into panels, ordered according to earlier core variables."""
    excluded = {*structure.hubs, *structure.derived_inputs}.union(*structure.blocks)
    continuous = [n for n in structure.observed if n not in excluded and not traits[n].variable.is_discrete]
    is_selected = select_share(len(continuous), scenario.missing.panel_share, rng)
    members = [continuous[index] for index in np.flatnonzero(is_selected)]
    groups = [members[start : start + _PANEL_SIZE] for start in range(0, len(members), _PANEL_SIZE)]
    is_selected = select_share(len(structure.blocks), scenario.missing.panel_share, rng)
    groups += [list(structure.blocks[index]) for index in np.flatnonzero(is_selected)]
    incomplete = {*structure.derived_inputs, *structure.subgroup_nodes}.union(*groups)
    panels = []
    for nodes in groups:
        candidates = [n for n in (*structure.hubs, *structure.core) if n < nodes[0] and n not in incomplete]
        parents = rng.permutation(np.array(candidates, int))[:2].tolist()
        effects = tuple(
            calibrator.draw_unit_effect(node) * np.float32(rng.uniform(0.6, 1.2)) for node in parents
        )
        log_odds = sum(
            (effect[calibrator.pilot[node]] for node, effect in zip(parents, effects, strict=True)),
            np.zeros(1, np.float32),
        )
        rate = rng.uniform(*scenario.missing.panel_rate_range)
        cutpoints = np.array([solve_cutpoint(log_odds, rate)], np.float32)
        site_shifts = rng.normal(0, 0.4, scenario.sites.site_count).tolist()
        panels.append(Panel(nodes, parents, CumulativeLogitMechanism(effects, cutpoints), site_shifts))
    return panels


class SimulatedTable:
    """A `CohortTable` that samples each block when it is read; `load_table` keeps the result in memory.

    A value depends only on the seed, the site, the cohort, the block and the variable.
    """

    def __init__(self, model: Model, site_index: int, cohort_index: int, row_count: int | None) -> None:
        # A table is sent to a worker process with each part, so it keeps no other site's parameters.
        self._model = replace(model, sites=[])
        self._site_index = site_index
        self._cohort_key = (cohort_index,) if cohort_index else ()
        self._site = site = model.sites[site_index]
        self._nodes = {model.node_names[node]: node for node in site.nodes}
        self._panel_indices = {
            node: index for index, panel in enumerate(model.panels) for node in panel.nodes
        }
        self._recorded_values = {
            node: compute_recorded_values(
                model.traits[node], site.gains[node], site.offsets[node], model.scenario.variables.resolution
            )
            for node in site.nodes
            if not model.traits[node].variable.is_discrete
        }
        self.variable_names = tuple(sorted(self._nodes))
        self.row_count = site.row_count if row_count is None else row_count
        self.block_count = -(-self.row_count // BLOCK_ROW_COUNT)

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        nodes = [self._nodes[name] for name in variable_names]
        inputs = self._model.structure.derived_inputs
        measured = sorted({source for node in nodes for source in inputs.get(node, [node])})
        columns = dict(zip(measured, self._sample_columns(block_index, measured), strict=True))
        for node in inputs.keys() & nodes:
            columns[node] = self._model.formulas[node].compute_values([columns[n] for n in inputs[node]])
        for column in columns.values():
            column.flags.writeable = False
        return [columns[node] for node in nodes]

    def _sample_columns(self, block_index: int, nodes: list[int]) -> list[Column]:
        model = self._model
        row_count = min(BLOCK_ROW_COUNT, self.row_count - block_index * BLOCK_ROW_COUNT)
        panel_indices = {self._panel_indices[node] for node in nodes if node in self._panel_indices}
        panel_parents = [parent for index in panel_indices for parent in model.panels[index].parents]
        codes: dict[int, Codes] = {}
        for node in sorted(model.structure.find_ancestors(nodes + panel_parents)):
            rng = self._create_rng(block_index, _NODE_STREAM, node)
            parents = [codes[parent] for parent in model.structure.parents[node]]
            codes[node] = model.mechanisms[node].sample(rng, parents, self._site.variations[node], row_count)
        is_panel_absent = {
            index: self._sample_absence(block_index, index, codes, row_count) for index in panel_indices
        }
        columns = []
        for node in nodes:
            column = self._record_column(block_index, node, codes[node])
            missing_value = np.nan if node in self._recorded_values else MISSING_CODE
            if node in self._panel_indices:
                np.putmask(column, is_panel_absent[self._panel_indices[node]], missing_value)
            if rate := self._site.random_missing_rates[node]:
                draws = self._create_rng(block_index, _MISSING_STREAM, node).random(row_count, np.float32)
                np.putmask(column, draws < rate, missing_value)
            if node in model.structure.subgroup_nodes:
                np.putmask(column, codes[model.structure.hubs[1]] != 1, missing_value)
            columns.append(column)
        return columns

    def _create_rng(self, block_index: int, stream: int, index: int) -> Generator:
        spawn_key = (self._site_index, block_index, stream, index, *self._cohort_key)
        return Generator(np.random.SFC64(np.random.SeedSequence(self._model.seed, spawn_key=spawn_key)))

    def _sample_absence(
        self, block_index: int, panel_index: int, codes: dict[int, Codes], row_count: int
    ) -> NDArray[np.bool_]:
        panel = self._model.panels[panel_index]
        variation = Variation(np.ones(len(panel.parents), np.float32), panel.site_shifts[self._site_index])
        rng = self._create_rng(block_index, _PANEL_STREAM, panel_index)
        return panel.mechanism.sample(rng, [codes[node] for node in panel.parents], variation, row_count) == 0

    def _record_column(self, block_index: int, node: int, codes: Codes) -> Column:
        if node not in self._recorded_values:
            return codes.astype(np.uint8)
        for index, error in enumerate(self._site.measurement_errors):
            if node in error.nodes:
                noise = self._create_rng(block_index, _ERROR_STREAM, index).standard_normal(
                    len(codes), np.float32
                )
                scale = np.float32(error.standard_deviation * self._model.scenario.variables.resolution)
                codes = round_to_grid(codes + noise * scale)
        return self._recorded_values[node].take(codes, mode="clip")
