"""The table of where a trial's time went, from the spans and counters of all machines."""

import numpy as np
from msgspec.json import Decoder

from benchmarks.full_size.layout import SAMPLED_ROW_COUNT
from benchmarks.full_size.timeline import COUNTERS_NAME, read_spans

PHASE_TITLES = {
    "snapshot": "`site snapshot`, each site with a whole machine",
    "summaries": "Summaries on approval",
    "preparation": "The same, until the site is idle",
    "round_0": "Releasing the summaries",
    "plan_0": "First plan",
    "round_1": "First family round",
    "plan_1": "Second plan",
    "round_2": "Second family round",
    "search": "Search",
    "published": "**Submit to published**",
    "report": "Report and bundle",
    "verify": "`verify`",
}
HEADER = "Phase | Half | 90% | Last | Limit | Sites' machines | Busiest replica | The last one"
# Estimates for 300 variables and machines of 8 cores. docs/performance.md has their derivation.
CORE_COUNT = 8
CORE_SECONDS_PER_ROW = {"snapshot": 1.28e-6, "summaries": 0.51e-6, "round_1": 0.8e-6, "round_2": 0.4e-6}
FIXED_LIMITS = {"round_0": 0.7, "plan_0": 2.0, "plan_1": 0.5, "search": 1.0, "report": 7.0, "verify": 4.0}
SEARCH_PHASES = "round_0", "plan_0", "round_1", "plan_1", "round_2", "search"
WHOLE_JOB_PHASES = "snapshot", "preparation", "published", "report"


def estimate_limits(layout):
    counts, core_count = layout.row_counts.values(), CORE_COUNT * len(layout.machines)
    sampled_count = sum(min(count, SAMPLED_ROW_COUNT) for count in counts)
    rows_per_core = {"snapshot": max(counts) / CORE_COUNT, "summaries": sum(counts) / core_count}
    limits = FIXED_LIMITS | {
        phase: seconds * rows_per_core.get(phase, sampled_count / core_count)
        for phase, seconds in CORE_SECONDS_PER_ROW.items()
    }
    return limits | {"preparation": limits["summaries"], "published": sum(map(limits.get, SEARCH_PHASES))}


def measure_shares(counters, started_at, finished_at, link_bytes_per_second):
    """Return the cores' shares that computed and that waited for a disk, and the link's busier direction."""
    _, busy, disk, ticks, *byte_counts = (
        np.diff(np.interp([started_at, finished_at], counters[:, 0], column))[0] for column in counters.T
    )
    # A tunnel's bytes also pass the interface under it, so the busiest interface counts.
    link_share = max(byte_counts) / (finished_at - started_at) / link_bytes_per_second
    return np.array([busy / max(ticks, 1), disk / max(ticks, 1), link_share])


def format_shares(shares):
    return "{:.0%} computing, {:.0%} on disk, {:.0%} of the link".format(*shares)


def describe_last(layout, span, counters, link_bytes_per_second):
    [names] = [names for names in layout.machines if span.node in names]
    share = measure_shares(counters[span.node], span.started_at, span.finished_at, link_bytes_per_second)[0]
    row_count = layout.row_counts[span.node]
    return f"{row_count / 1e6:.0f} million rows; its machine has {len(names)} sites, and was {share:.0%} busy"


def format_table(layout, trial_directories, link_megabits):
    """The machines' shares are measured up to the time at which 90% of the sites had finished."""
    spans, counters = [], {}
    for directory in trial_directories:
        spans += (own_spans := read_spans(directory))
        samples = np.array(Decoder().decode_lines((directory / COUNTERS_NAME).read_bytes()))
        counters |= {span.node: samples for span in own_spans if span.phase in ("summaries", "replica")}
    replicas = [samples for name, samples in counters.items() if name not in layout.row_counts]
    limits, rate = estimate_limits(layout), link_megabits * 125_000
    lines, totals = [HEADER, " | ".join(["---"] * (HEADER.count("|") + 1))], {}
    for phase, title in PHASE_TITLES.items():
        if not (phase_spans := [span for span in spans if span.phase == phase]):
            continue
        site_spans = [span for span in phase_spans if span.node]
        last = max(site_spans or phase_spans, key=lambda span: span.finished_at - span.started_at)
        durations = [span.finished_at - span.started_at for span in site_spans or phase_spans]
        half, most = np.quantile(durations, [0.5, 0.9]) if site_spans else (None, sum(durations))
        totals[phase] = max(durations) if site_spans else most
        window = last.started_at, last.started_at + most, rate
        # The snapshots of one machine follow each other, so the window fits only the slowest one's machine.
        names = [last.node] if phase == "snapshot" else [names[0] for names in layout.machines]
        starts = dict.fromkeys(names, last.started_at) | {span.node: span.started_at for span in site_spans}
        site_shares = [
            measure_shares(counters[name], starts[name], starts[name] + most, rate) for name in names
        ]
        cells = [
            title,
            *((f"{half:.1f}", f"{most:.1f}") if site_spans else ("", "")),
            f"{totals[phase]:.1f}",
            f"{limits[phase]:.1f}",
            format_shares(np.mean(site_shares, axis=0)),
            format_shares(np.max([measure_shares(samples, *window) for samples in replicas], axis=0)),
            describe_last(layout, last, counters, rate) if site_spans else "",
        ]
        lines.append(" | ".join(cells))
    if totals.keys() >= set(WHOLE_JOB_PHASES):
        total, limit = (sum(map(values.get, WHOLE_JOB_PHASES)) for values in (totals, limits))
        lines.append(f"**From the exports to the report** | | | {total:.0f} | {limit:.0f} | | |")
    return "\n".join(f"| {line} |" for line in lines)
