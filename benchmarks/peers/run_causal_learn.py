# /// script
# dependencies = ["causal-learn==0.1.4.8", "pandas", "pyarrow"]
# ///
"""Times causal-learn's FCI with Fisher's z test on a study's pooled rows and prints JSON.

Usage: uv run benchmarks/peers/run_causal_learn.py STUDY [--alpha 0.01]
"""

import argparse
import contextlib
import sys
from pathlib import Path

import numpy as np
from causallearn.search.ConstraintBased.FCI import fci
from peer_io import print_report, read_pooled_frame, time_call


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--alpha", type=float, default=0.01)
    options = parser.parse_args()
    frame = read_pooled_frame(options.study)
    rows = frame.to_numpy()
    with contextlib.redirect_stdout(sys.stderr):
        (graph, _), timings = time_call(lambda: fci(rows, "fisherz", options.alpha, show_progress=False))
    pairs = [(frame.columns[x], frame.columns[y]) for x, y in np.argwhere(np.triu(graph.graph != 0, 1))]
    print_report("causal-learn", timings, pairs=pairs)


if __name__ == "__main__":
    main()
