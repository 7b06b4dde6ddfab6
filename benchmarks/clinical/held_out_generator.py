"""Write the held-out study: a simulated hospital registry with a known DAG.

    python -m benchmarks.clinical.held_out_generator DIRECTORY [--seed 1] [--variables 120] [--sites 8]

`--site INDEX` writes only that site's export, and `--metadata-only` only the dictionary and the truth, so
processes or machines can share a large study. Memory does not grow with `--rows`.

Do not read further, or read `held_out_model`, while you tune the method.
"""

import argparse
import csv
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.clinical.held_out_model import CORE_GROUP, Columns, Variable, build_registry
from benchmarks.clinical.truth import Sample, build_truth, write_truth

CHUNK_ROW_COUNT = 100_000
CALIBRATION_ROW_COUNT = 100_000
TRUTH_ROW_COUNT = 1_000_000
# Coefficients are log odds ratios. These noise scales give them a similar meaning under each link.
THRESHOLD_NOISE_SCALES = {"logistic": 1.0, "normal": 2.0, "gumbel": 1.1}
UNIT_VARIANCE_NOISE_SCALES = {"logistic": 0.55, "normal": 1.0, "gumbel": 0.78}


@dataclass(frozen=True)
class Site:
    index: int
    row_count: int
    exported_names: tuple[str, ...]
    # Population and practice: added to each variable's linear predictor.
    shifts: dict[str, float]
    # Equipment: multiplies the recorded value of a measurement, and has no effect on the patient.
    gains: dict[str, float]
    # Added to the log odds of ordering each panel.
    ordering_shifts: np.ndarray


class Study:
    """The registry at `site_count` sites. Each chunk of rows has its own random stream."""

    def __init__(self, seed: int, variable_count: int, site_count: int, row_count: int) -> None:
        if site_count < 1 or row_count < 100 * site_count:
            raise ValueError(
                f"site_count={site_count} must be between 1 and row_count / 100 = {row_count // 100}"
            )
        self.seed = seed
        self.registry = build_registry(seed, variable_count)
        # The first draw, from a population without site differences, sets the thresholds and the z-scores.
        self._constants: dict[tuple[str, str], np.ndarray] = {}
        self._draw_values(np.random.default_rng([seed, 1]), CALIBRATION_ROW_COUNT, {}, {})
        self.sites = self._draw_sites(site_count, row_count)

    def _draw_sites(self, site_count: int, row_count: int) -> list[Site]:
        generator, variables = np.random.default_rng([self.seed, 2]), self.registry.variables
        weights = np.exp(np.clip(generator.normal(0, 1, site_count), -1.9, 1.9))
        boundaries = np.round(row_count * np.cumsum(weights) / weights.sum()).astype(int)
        exporters = {CORE_GROUP: np.arange(site_count)}
        for group in sorted({variable.group for variable in variables.values()} - {CORE_GROUP}):
            exporter_count = max(2, round(generator.uniform(0.45, 1) * site_count))
            exporters[group] = generator.permutation(site_count)[:exporter_count]
        instruments = [
            "creatinine",
            "systolic_pressure",
            *(n for p in self.registry.panels for n in p.members),
        ]
        return [
            Site(
                index,
                int(site_row_count),
                tuple(
                    name
                    for name, v in variables.items()
                    if index in exporters[v.group] and not v.node.is_hidden
                ),
                {name: generator.normal(0, variable.site_spread) for name, variable in variables.items()},
                {name: generator.lognormal(0, 0.3 * variables[name].spread) for name in instruments},
                generator.normal(0, 0.5, len(self.registry.panels)),
            )
            for index, site_row_count in enumerate(np.diff(boundaries, prepend=0))
        ]

    def draw_chunks(self, site: Site, row_count: int, stream: int) -> Iterator[tuple[Columns, Columns]]:
        """Yield the complete values of all variables, and whether `site` records each value."""
        for start in range(0, row_count, CHUNK_ROW_COUNT):
            generator = np.random.default_rng([self.seed, 3, stream, site.index, start])
            size = min(CHUNK_ROW_COUNT, row_count - start)
            values = self._draw_values(generator, size, site.shifts, site.gains)
            is_recorded = {name: np.full(size, name in site.exported_names) for name in values}
            for name, variable in self.registry.variables.items():
                if variable.node.selector:
                    is_recorded[name] &= values[variable.node.selector] == variable.selector_level
            for panel, shift in zip(self.registry.panels, site.ordering_shifts, strict=True):
                has_reason = np.any([values[reason] == 1 for reason in panel.reasons], axis=0)
                log_odds = panel.base_log_odds + shift + panel.reason_log_odds * has_reason
                is_ordered = _draw_noise(generator, "logistic", size) < log_odds
                for name in panel.members:
                    is_recorded[name] &= is_ordered
            yield values, is_recorded

    def _draw_values(
        self, generator: np.random.Generator, size: int, shifts: dict[str, float], gains: dict[str, float]
    ) -> Columns:
        values: dict[str, np.ndarray] = {}
        signals: dict[str, np.ndarray] = {}
        for name, variable in self.registry.variables.items():
            gain = gains.get(name, 1.0) if variable.mechanism == "measurement" else 1.0
            if variable.formula:
                value = variable.formula(values).astype(np.float32)
            else:
                predictor = np.full(size, shifts.get(name, 0.0), np.float32)
                for term in variable.terms:
                    predictor += term(signals)
                value = self._draw_variable(generator, variable, predictor, gain)
            # Children depend on the rounded value, so rounding is not a hidden measurement error.
            signal = self._compute_signal(variable, value, gain)
            if variable.node.selector:
                applies = values[variable.node.selector] == variable.selector_level
                signal = signal * applies
                value = np.where(applies, value, np.nan if variable.node.type == "continuous" else -1)
            values[name], signals[name] = value, signal
        return values

    def _draw_variable(
        self, generator: np.random.Generator, variable: Variable, predictor: np.ndarray, gain: float
    ) -> np.ndarray:
        size, key = len(predictor), (variable.node.name, "mechanism")
        match variable.mechanism:
            case "age":
                return np.floor(18 + 82 * generator.beta(2.6 * np.exp(predictor), 2.6)).astype(np.float32)
            case "threshold":
                latent = predictor + THRESHOLD_NOISE_SCALES[variable.noise] * _draw_noise(
                    generator, variable.noise, size
                )
                if key not in self._constants:
                    self._constants[key] = np.quantile(latent, np.cumsum(variable.level_shares)[:-1])
                return (latent > self._constants[key][:, None]).sum(axis=0, dtype=np.int8)
            case "multinomial":
                level_count = len(variable.level_shares)
                loadings = np.array([0.0, 1.0, -0.7, 0.5])[:level_count, None]
                utilities = np.log(variable.level_shares)[:, None] + loadings * predictor
                return (utilities + generator.gumbel(size=utilities.shape)).argmax(axis=0).astype(np.int8)
            case "count":
                rate = np.exp(3 * np.tanh(predictor / 3))
                rate *= variable.typical_value / self._constants.setdefault(key, rate.mean())
                frailty = generator.gamma(1 / variable.spread, variable.spread, size)
                return generator.poisson(rate * frailty).astype(np.float32)
        latent = predictor + UNIT_VARIANCE_NOISE_SCALES[variable.noise] * _draw_noise(
            generator, variable.noise, size
        )
        # The hyperbolic tangent bounds the tails at 8 standard deviations, which keeps values positive.
        deviation = variable.spread * 8 * np.tanh(self._standardize(key, latent) / 8)
        value = (
            gain * variable.typical_value * (np.exp(deviation) if variable.is_log_normal else 1 + deviation)
        )
        decimals = int(np.ceil(-np.log10(variable.typical_value * variable.spread / 20)))
        return np.maximum(np.round(value, decimals), 10.0**-decimals).astype(np.float32)

    def _compute_signal(self, variable: Variable, value: np.ndarray, gain: float) -> np.ndarray:
        if variable.node.type != "continuous":
            return value
        if variable.mechanism == "count":
            return np.log1p(value)
        is_skewed = variable.is_log_normal and variable.node.name not in ("age", "egfr")
        return self._standardize(
            (variable.node.name, "signal"), np.log(value / gain) if is_skewed else value / gain
        )

    def _standardize(self, key: tuple[str, str], values: np.ndarray) -> np.ndarray:
        if key not in self._constants:
            self._constants[key] = np.array([values.mean(), values.std()], np.float32)
        mean, standard_deviation = self._constants[key]
        return (values - mean) / standard_deviation


def _draw_noise(generator: np.random.Generator, distribution: str, size: int) -> np.ndarray:
    if distribution == "normal":
        return generator.standard_normal(size, np.float32)
    uniform = np.maximum(generator.random(size, np.float32), 2.0**-25)
    return np.log(uniform / (1 - uniform)) if distribution == "logistic" else -np.log(-np.log(uniform))


def write_site(study_directory: Path, study: Study, site_index: int) -> None:
    if not 0 <= site_index < len(study.sites):
        raise ValueError(f"site_index must be between 0 and {len(study.sites) - 1}, not {site_index}")
    site, variables = study.sites[site_index], study.registry.variables
    path = study_directory / "sites" / f"hospital-{site_index:03d}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    schema = pa.schema(
        (name, pa.float32() if variables[name].node.type == "continuous" else pa.int8())
        for name in site.exported_names
    )
    with pq.ParquetWriter(path, schema, compression="zstd") as writer:
        for values, is_recorded in study.draw_chunks(site, site.row_count, stream=0):
            columns = [pa.array(values[name], mask=~is_recorded[name]) for name in site.exported_names]
            writer.write_table(pa.table(columns, schema=schema))


def write_dictionary(study_directory: Path, study: Study) -> None:
    """Write the variables in alphabetical order, which is not a causal order."""
    study_directory.mkdir(parents=True, exist_ok=True)
    with (study_directory / "variables.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(["name", "type", "levels", "lower", "upper", "derived_from", "applies_if"])
        for name, variable in sorted(study.registry.variables.items()):
            node = variable.node
            if not node.is_hidden:
                levels = (
                    "" if node.type == "binary" else "|".join(map(str, range(len(variable.level_shares))))
                )
                bounds = (0, 120) if name == "age" else ("", "")
                derived_from = "|".join(node.parents) if node.is_derived else ""
                applies_if = f"{node.selector}={variable.selector_level}" if node.selector else ""
                writer.writerow([name, node.type, levels, *bounds, derived_from, applies_if])


def draw_sample(study: Study, row_count: int) -> Sample:
    """Draw about `row_count` rows that are independent of the exports, from all sites in proportion."""
    fraction = row_count / sum(site.row_count for site in study.sites)
    sizes = [max(1, round(fraction * site.row_count)) for site in study.sites]
    chunks = [chunk for site in study.sites for chunk in study.draw_chunks(site, sizes[site.index], stream=1)]
    names = study.registry.variables
    return Sample(
        {name: np.concatenate([values[name] for values, _ in chunks]) for name in names},
        {name: np.concatenate([is_recorded[name] for _, is_recorded in chunks]) for name in names},
        np.repeat(np.arange(len(sizes)), sizes),
    )


def write_metadata(study_directory: Path, study: Study, sample_row_count: int = TRUTH_ROW_COUNT) -> None:
    write_dictionary(study_directory, study)
    nodes = [variable.node for variable in study.registry.variables.values()]
    row_count = sum(site.row_count for site in study.sites)
    write_truth(study_directory, build_truth(nodes, draw_sample(study, sample_row_count), row_count))


def write_study(
    study_directory: Path, seed: int, variable_count: int, site_count: int, row_count: int
) -> None:
    study = Study(seed, variable_count, site_count, row_count)
    for site_index in range(site_count):
        write_site(study_directory, study, site_index)
    write_metadata(study_directory, study)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--variables", type=int, default=120)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--rows", type=int, default=2_000_000, help="over all sites")
    part = parser.add_mutually_exclusive_group()
    part.add_argument("--site", type=int)
    part.add_argument("--metadata-only", action="store_true")
    options = parser.parse_args()
    parameters = (options.seed, options.variables, options.sites, options.rows)
    if options.site is not None:
        write_site(options.study_directory, Study(*parameters), options.site)
    elif options.metadata_only:
        write_metadata(options.study_directory, Study(*parameters))
    else:
        write_study(options.study_directory, *parameters)


if __name__ == "__main__":
    main()
