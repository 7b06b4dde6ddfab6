"""The false findings and the detection rates of `describe --check`, and the errors of `describe`.

python -m benchmarks.site_differences --seeds 301 399
"""

import argparse
from collections import Counter, defaultdict

import numpy as np

from fedcausal.ingest.table import MISSING_CODE
from testbed.site_populations import ERRORS, create_sites, describe_sites, draw_columns, plant_error

SITE_COUNT = 5
ORDINARY_SHIFT = 0.25


def draw_study(seed, shift):
    """The sites have 10,000 to 100,000 records."""
    generator = np.random.default_rng(seed)
    row_counts = (10_000 * 10 ** generator.random(SITE_COUNT)).astype(int)
    return {f"h{index}": draw_columns(generator, count, shift) for index, count in enumerate(row_counts)}


def count_false_findings(seeds, shift):
    findings, cell_count = Counter(), 0
    for seed in seeds:
        description = describe_sites(create_sites(draw_study(seed, shift), seed), by_site=True)
        findings.update((item.variable, item.kind) for item in description.differences)
        cell_count += len(description.summaries)
    print(f"Shift {shift}: {findings.total()} false findings in {cell_count} site variables {dict(findings)}")


def count_detections(seeds):
    """Errors of different variables share a study."""
    rounds, hits, blamed_count = defaultdict(dict), Counter(), 0
    for error_name, (variable, *_) in ERRORS.items():
        next(rounds[index] for index in range(len(ERRORS)) if variable not in rounds[index])[variable] = (
            error_name
        )
    for seed in seeds:
        study = draw_study(seed, ORDINARY_SHIFT)
        for errors in rounds.values():
            columns = study["h0"]
            for error_name in errors.values():
                columns = plant_error(columns, error_name)
            for item in describe_sites(create_sites(study | {"h0": columns}, seed)).differences:
                if item.variable in errors:
                    hits[errors[item.variable]] += item.site == "h0"
                    blamed_count += item.site != "h0"
    for error_name in ERRORS:
        print(f"{error_name}: found in {hits[error_name]} of {len(seeds)}")
    print(f"Findings that name a correct site instead: {blamed_count}")


def compute_truth(columns, summary, statistic, level, by):
    values = columns[summary.variable]
    values = values[columns[by] == int(summary.group)] if by else values
    observed = values[values != MISSING_CODE if values.dtype == np.uint8 else ~np.isnan(values)]
    if statistic == "level_share":
        return np.mean(observed == list(summary.level_shares).index(level)), 1.0
    if statistic in ("count", "missing_share"):
        return (
            (len(observed), len(values)) if statistic == "count" else (1 - len(observed) / len(values), 1.0)
        )
    probability = {"lower_quartile": 0.25, "median": 0.5, "upper_quartile": 0.75}.get(statistic)
    return np.quantile(observed, probability) if probability else observed.mean(), observed.std()


def measure_errors(seeds):
    errors = defaultdict(list)
    for seed in seeds:
        study = draw_study(seed, ORDINARY_SHIFT)
        sites = create_sites(study, seed)
        pooled = {name: np.concatenate([item[name] for item in study.values()]) for name in study["h0"]}
        for label, request in (
            ("overall", {}),
            ("by site", {"by_site": True}),
            ("by diabetes", {"by": "diabetes"}),
        ):
            for summary in describe_sites(sites, **request).summaries:
                columns = study[summary.group] if label == "by site" and summary.group else pooled
                for statistic, level, estimate in summary.iterate_statistics():
                    if summary.variable in ("ethnicity", "stage") and level and len(summary.level_shares) < 4:
                        continue
                    truth, scale = compute_truth(columns, summary, statistic, level, request.get("by"))
                    error = truth - np.clip(truth, estimate.value, estimate.value + estimate.max_suppressed)
                    kind = "quartile" if statistic.endswith(("quartile", "median")) else statistic
                    kind += " of a count" * (
                        summary.variable in ("admissions", "drugs", "visits") and kind in ("quartile", "mean")
                    )
                    errors[label, kind].append((abs(error) / scale, abs(error) <= 2 * estimate.noise))
    print(
        "Errors are in standard deviations for quartiles and means, and otherwise in shares of the records."
    )
    for (label, kind), items in sorted(errors.items()):
        sizes, is_covered = np.array(items).T
        print(
            f"{label}, {kind}: median error {np.median(sizes):.4f}, 95th percentile "
            f"{np.quantile(sizes, 0.95):.4f}, {is_covered.mean():.0%} within twice the noise"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(301, 399), metavar=("FIRST", "LAST"))
    first, last = parser.parse_args().seeds
    seeds = range(first, last + 1)
    for shift in (0.0, ORDINARY_SHIFT, 0.5):
        count_false_findings(seeds, shift)
    count_detections(seeds)
    measure_errors(seeds[:10])


if __name__ == "__main__":
    main()
