"""Input and output of the peer runners. They run in their own environments, so this avoids fedcausal."""

import json
import time
from importlib.metadata import version
from pathlib import Path

import pandas as pd


def read_site_frames(study: Path, columns=None) -> dict[str, pd.DataFrame]:
    """Read the Parquet files of a simulated study, for the sites that hold all of `columns`."""
    frames = {path.stem: pd.read_parquet(path) for path in sorted((study / "sites").iterdir())}
    if columns is None:
        return frames
    return {name: frame[columns] for name, frame in frames.items() if set(columns) <= set(frame.columns)}


def read_pooled_frame(study: Path) -> pd.DataFrame:
    """Stack the sites' complete rows over the variables that all of them hold, with levels as numbers."""
    frame = pd.concat(read_site_frames(study).values(), join="inner", ignore_index=True).dropna()
    for name in frame.select_dtypes(exclude="number"):
        frame[name] = frame[name].astype("category").cat.codes
    return frame.astype("float64")


def time_call(function):
    """Return the result of `function` and its wall and CPU seconds."""
    wall_start, cpu_start = time.perf_counter(), time.process_time()
    result = function()
    return result, {
        "wall_seconds": time.perf_counter() - wall_start,
        "cpu_seconds": time.process_time() - cpu_start,
    }


def print_report(distribution: str, timings: dict[str, float], **results) -> None:
    """Timings cover the peer's own call, without imports and file reading."""
    print(json.dumps({"peer": distribution, "version": version(distribution), **timings, **results}))
