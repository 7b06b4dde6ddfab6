# /// script
# requires-python = "==3.12.*"
# dependencies = ["python-fedci==0.2.4", "pandas", "polars", "pyarrow"]
# ///
"""Times one python-fedci test over a study's sites, with its recommended site intercepts, and prints JSON.

The sites are objects in one process, so the time is summed over them and includes no network.
Usage: uv run benchmarks/peers/run_fedci.py STUDY X Y [GIVEN...]
"""

import argparse
from pathlib import Path

import polars as pl
from fedci import Client, HeterogenietyType, Server
from peer_io import print_report, read_site_frames, time_call


def convert_frame(frame):
    """fedci takes types from columns and fails on missing values and on Float32."""
    return pl.from_pandas(frame.dropna()).cast(
        {pl.Float32: pl.Float64, pl.UInt8: pl.Boolean, pl.Categorical: pl.String}
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("x")
    parser.add_argument("y")
    parser.add_argument("given", nargs="*")
    options = parser.parse_args()
    frames = read_site_frames(options.study, [options.x, options.y, *options.given])
    clients = [Client(name, convert_frame(frame)) for name, frame in frames.items()]
    server = Server(clients, heterogeniety=HeterogenietyType.GLOBAL, local_ridge_coefficient=1.0)
    result, timings = time_call(lambda: server.test(options.x, options.y, set(options.given)))
    print_report(
        "python-fedci",
        timings,
        p_value=float(result.p_value),
        row_count=int(result.n_samples),
        site_count=len(clients),
    )


if __name__ == "__main__":
    main()
