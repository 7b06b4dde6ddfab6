"""Checks `fedcausal adjust` against the R package dagitty, and against the true DAG.

python -m benchmarks.adjustment_sets [--rscript PATH] [--graphs 200] [--variables 10] [--degree 3]

Every ordered pair of random PAGs with two latent variables is a question. dagitty reads the product's export.
Weakened graphs have circles for marks, and unresolved or never-observed pairs, which dagitty does not know.
"""

import argparse
import subprocess
import tempfile
from collections import Counter
from itertools import permutations
from pathlib import Path

import numpy as np

from fedcausal.effects.adjustment import AdjustmentFinder
from fedcausal.export.formats import export_graph
from testbed.adjustment_cases import draw_case, is_right_in_dag, weaken_document

# For each line of questions.tsv: whether the canonical set is valid, and whether the given set is.
R_PROGRAM = """
library(dagitty)
for (line in readLines("questions.tsv")) {
  fields <- strsplit(line, "\t")[[1]]
  graph <- dagitty(paste(readLines(fields[1]), collapse = "\n"))
  sets <- adjustmentSets(graph, fields[2], fields[3], type = "canonical")
  cat(length(sets) > 0, isAdjustmentSet(graph, fields[-(1:3)], fields[2], fields[3]), "\n")
}
"""


def ask_dagitty(rscript, questions):
    with tempfile.TemporaryDirectory() as directory:
        lines = []
        for index, (document, adjustment) in enumerate(questions):
            Path(directory, str(index)).write_text(export_graph(document, "dagitty").text)
            lines.append("\t".join([str(index), adjustment.exposure, adjustment.outcome, *adjustment.given]))
        Path(directory, "questions.tsv").write_text("\n".join(lines) + "\n")
        Path(directory, "check.R").write_text(R_PROGRAM)
        output = subprocess.check_output([rscript, "check.R"], cwd=directory, text=True)
    return [[word == "TRUE" for word in line.split()] for line in output.splitlines()]


def find_adjustments(document):
    finder = AdjustmentFinder(document)
    return [finder.find_adjustment(*pair) for pair in permutations(document.variables, 2)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rscript", default="Rscript")
    parser.add_argument("--graphs", type=int, default=200)
    parser.add_argument("--variables", type=int, default=10)
    parser.add_argument("--degree", type=float, default=3.0)
    arguments, rng = parser.parse_args(), np.random.default_rng(100)
    cases = [draw_case(rng, arguments.variables, 2, arguments.degree) for _ in range(arguments.graphs)]
    for share in (0, 0.05, 0.2):
        counts = Counter(
            adjustment.status
            if adjustment.status == "not_identified" or is_right_in_dag(dag, adjustment)
            else "WRONG"
            for dag, document in cases
            for adjustment in find_adjustments(weaken_document(rng, document, share))
        )
        print(f"{share:.0%} weakened, against the DAG: {dict(counts)}", flush=True)
    questions = [(d, a) for _, d in cases for a in find_adjustments(d) if a.status != "no_effect"]
    counts = Counter(
        f"identified, and dagitty calls the set {'valid' if is_valid else 'INVALID'}"
        if adjustment.status == "identified"
        else f"not identified, and dagitty finds {'A SET' if has_set else 'no set'}"
        for (_, adjustment), (has_set, is_valid) in zip(
            questions, ask_dagitty(arguments.rscript, questions), strict=True
        )
    )
    for outcome, count in counts.most_common():
        print(f"{count:>7} {outcome}")


if __name__ == "__main__":
    main()
