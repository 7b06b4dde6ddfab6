"""Prepares a run: a simulated study with strong site shifts and planted values, and a cluster for it."""

import random
from collections.abc import Sequence
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from checker import operations
from checker.plan import RunDirectory, RunPlan
from fedcausal.coordinator.setup import ReplicaAddress
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.spec import GraphSpec, Scenario, ShiftSpec, SiteSpec
from fedcausal.simulation.synthetic.study import write_study

# Independent of every other variable within each site. Pooled, the first three are strongly dependent.
PLANTED_VARIABLES = (
    Variable("planted_offset", "continuous"),
    Variable("planted_gain", "continuous"),
    Variable("planted_prevalence", "binary", ("0", "1")),
    Variable("planted_sparse", "continuous"),
    Variable("planted_rare", "categorical", ("a", "b", "rare")),
    Variable("planted_early", "continuous"),
    Variable("planted_late", "continuous"),
)
# Each group is a complete graph of weak effects, and independent of all else. A search checks such edges
# with family queries.
LINKED_GROUPS = (
    tuple(Variable(f"linked_level_{index}", "ordinal", ("0", "1", "2")) for index in range(4)),
    tuple(Variable(f"linked_value_{index}", "continuous") for index in range(3)),
)
# Exact in float32, and far from any statistic. They are the extremes of planted_offset, and every value
# of planted_sparse.
CANARY_VALUES = tuple(float(np.float32(value)) for value in (7.3190457e15, -4.1726183e15, 9.8765431e14))
CANARY_IDENTIFIER_PREFIX = "CANARY-MRN-"
# The records at the tiny site, with a value of planted_sparse, with the level "rare", and with both
# planted_early and planted_late.
SMALL_GROUP_SIZE = 9

_TINY_SITE = "tiny"
_STRONG_SHIFTS = ShiftSpec(mean=0.8, scale=0.7, prevalence=0.8, noise=0.4, slope=0.4)
# The first export takes all of it.
_TIGHT_LIFETIME_RHOS = (0.05, 0.08, 0.125)


class StudySize(msgspec.Struct, frozen=True):
    # The tiny site and the planted variables are additional.
    site_count: int = 7
    variable_count: int = 12
    row_count: int = 400_000
    # Sites that hold back a quarter of their records, to add them later.
    growing_site_count: int = 1
    # If positive, the largest sites grow, by this many equal additions.
    night_count: int = 0
    # Each site also gets a full export for the next year.
    has_next_year: bool = False


def prepare_run(
    directory: RunDirectory,
    seed: int,
    size: StudySize,
    replicas: Sequence[ReplicaAddress],
    has_impairments: bool = False,
    earlier_python: str | None = None,
    has_short_retention: bool = False,
) -> RunPlan:
    """The last of `replicas` is the spare."""
    graph = GraphSpec(variable_count=size.variable_count, module_size=4, core_share=0.7)
    sites = SiteSpec(size.site_count, size.row_count, size_ratio=4.0)
    model = generate_model(Scenario(graph=graph, sites=sites, shifts=_STRONG_SHIFTS), seed)
    write_study(directory.study_directory, model)
    dictionary = build_dictionary([*model.dictionary.variables, *PLANTED_VARIABLES, *chain(*LINKED_GROUPS)])
    write_dictionary(directory.dictionary_path, dictionary)
    generator = np.random.default_rng(seed)
    for index, name in enumerate(model.site_names):
        _plant_columns(directory.get_export_path(name), index / size.site_count, generator)

    by_size = sorted(model.site_names, key=lambda name: model.get_table(name).row_count)
    choices = random.Random(seed)
    tight_site, refreshing_site, withdrawing_site = choices.sample(by_size[:-1], 3)
    export = pq.read_table(directory.get_export_path(refreshing_site))
    # Neighbouring snapshots are the worst case for subtraction.
    pq.write_table(export.slice(0, len(export) - 1), directory.refreshed_export_path)
    pq.write_table(export.slice(0, SMALL_GROUP_SIZE), directory.get_export_path(_TINY_SITE))

    lifetime_rhos = dict.fromkeys([*model.site_names, _TINY_SITE], 1.0)
    tight_rho = choices.choice(_TIGHT_LIFETIME_RHOS)
    # A new plan needs new exports at 80% of the sites, so most such studies have no tight budget.
    if not size.has_next_year or seed % 3 == 0:
        lifetime_rhos[tight_site] = tight_rho
    candidates = [name for name in by_size if name != refreshing_site]
    growing_sites = sorted(choices.sample(candidates, size.growing_site_count))
    if size.night_count:
        growing_sites = sorted(candidates[-size.growing_site_count :])
    for site in growing_sites:
        _split_export(directory, site, size.night_count)
    for site in model.site_names if size.has_next_year else ():
        export, path = pq.read_table(directory.get_export_path(site)), directory.get_next_export_path(site)
        path.parent.mkdir(exist_ok=True)
        pq.write_table(export.slice(0, len(export) - 2), path)
    plan = RunPlan(
        seed=seed,
        replica_addresses={f"replica-{number}": item for number, item in enumerate(replicas[:-1], 1)},
        spare_address=replicas[-1],
        lifetime_rhos=lifetime_rhos,
        tiny_site=_TINY_SITE,
        refreshing_site=refreshing_site,
        withdrawing_site=withdrawing_site,
        growing_sites=growing_sites,
        night_count=size.night_count,
        has_next_year=size.has_next_year,
        has_impairments=has_impairments,
        has_short_retention=has_short_retention,
        earlier_python=earlier_python,
    )
    directory.plan_path.write_bytes(msgspec.json.format(msgspec.json.encode(plan)))
    operations.init_cluster(directory)
    return plan


def _split_export(directory: RunDirectory, site: str, night_count: int) -> None:
    export = pq.read_table(directory.get_export_path(site))
    kept_count = len(export) * 3 // 4
    large_path, small_path = directory.get_addition_paths(site)
    large_path.parent.mkdir(exist_ok=True)
    pq.write_table(export.slice(kept_count + SMALL_GROUP_SIZE), large_path)
    for night, path in enumerate(directory.get_night_paths(site, night_count)):
        night_size = (len(export) - kept_count - SMALL_GROUP_SIZE) // night_count
        pq.write_table(export.slice(kept_count + SMALL_GROUP_SIZE + night * night_size, night_size), path)
    pq.write_table(export.slice(kept_count, SMALL_GROUP_SIZE), small_path)
    pq.write_table(export.slice(0, kept_count), directory.get_export_path(site))


def _plant_columns(path: Path, shift: float, generator: np.random.Generator) -> None:
    """`shift`, from 0 to 1, moves the offset, the gain and the prevalence together."""
    table = pq.read_table(path)
    row_count = len(table)
    offset = (generator.normal(size=row_count) + 6 * shift).astype(np.float32)
    offset[: len(CANARY_VALUES)] = CANARY_VALUES
    sparse = np.full(row_count, np.nan, np.float32)
    sparse[:SMALL_GROUP_SIZE] = np.resize(CANARY_VALUES, SMALL_GROUP_SIZE)
    rare = generator.choice(np.array(["a", "b"], object), row_count)
    rare[:SMALL_GROUP_SIZE] = "rare"
    prevalence = (generator.random(row_count) < 0.1 + 0.8 * shift).astype(np.uint8)
    prevalence[:2] = 0, 1
    columns = {
        "planted_offset": offset,
        "planted_gain": (generator.normal(5, 1, row_count) * (1 + 3 * shift)).astype(np.float32),
        "planted_prevalence": prevalence,
        "planted_sparse": sparse,
        "planted_rare": rare,
        "record_number": [f"{CANARY_IDENTIFIER_PREFIX}{index}" for index in range(row_count)],
    }
    for group in LINKED_GROUPS:
        columns |= _draw_linked_columns(group, row_count, generator)
    is_early = np.arange(row_count) % 2 == 0
    for name, is_observed in (("planted_early", is_early), ("planted_late", ~is_early)):
        is_observed[:SMALL_GROUP_SIZE] = True
        columns[name] = np.where(is_observed, generator.normal(size=row_count), np.nan).astype(np.float32)
    for name, values in columns.items():
        table = table.append_column(name, pa.array(values, from_pandas=True))
    pq.write_table(table, path)


def _draw_linked_columns(
    group: Sequence[Variable], row_count: int, generator: np.random.Generator
) -> dict[str, NDArray[Any]]:
    """The first variable causes all others strongly, and each other one causes the later ones weakly."""
    columns: dict[str, NDArray[Any]] = {}
    for variable in group:
        values = generator.normal(size=row_count)
        for weight, cause in zip((0.5, 0.05, 0.05), columns.values(), strict=False):
            values += weight * (cause - cause.mean())
        columns[variable.name] = (
            np.digitize(values, [-0.5, 0.5]) if variable.levels else values.astype(np.float32)
        )
    if not group[0].levels:
        columns[group[0].name][generator.random(row_count) < 0.1] = np.nan
    return columns
