"""Searches studies with the pooled reference, and scores the graphs, also without each check.

python -m experiments.family_method STUDY... [--seeds 1 2 3] [--size medium] [--tiers] [--ablate] [--details]

A STUDY is a study directory, a clinical generator ("development" or "held_out"), or a scenario of `fedcausal
simulate`. A seed selects the noise and, unless STUDY is a directory, the study.
"""

import argparse
import ast
import importlib
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Mapping
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

from benchmarks.clinical import scorer
from benchmarks.clinical import truth as clinical
from benchmarks.clinical.evaluate import SIZES, parse_size
from benchmarks.scoring import format_score
from fedcausal.discovery import engine, pipeline
from fedcausal.discovery.skeleton.statuses import ALL_CHECKS, decide_skeleton
from fedcausal.independence.family import parameters
from fedcausal.ingest.table import CohortTable
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import Truth, build_truth, read_truth

Study = tuple[Dictionary, Mapping[str, CohortTable], clinical.Truth | Truth | None]


def load_study(name: str, seed: int, size: tuple[int, int, int], work_directory: Path) -> Study:
    """`size` has the counts of variables, sites and rows. A generator writes to `work_directory`."""
    if name in SCENARIOS:
        model = generate_model(
            get_scenario(name, variable_count=size[0], site_count=size[1], total_row_count=size[2]), seed
        )
        return (
            model.dictionary,
            {site: model.get_table(site) for site in model.site_names},
            build_truth(model),
        )
    directory = Path(name)
    if name in ("development", "held_out"):
        directory = work_directory
        importlib.import_module(f"benchmarks.clinical.{name}_generator").write_study(directory, seed, *size)
    study, truth = open_study(directory), None
    if (directory / clinical.TRUTH_FILE_NAME).exists():
        truth = clinical.read_truth(directory)
    elif (directory / "truth.json").exists():
        truth = read_truth(directory / "truth.json")
    return study.dictionary, open_tables(study), truth


def measure_study(name: str, seed: int, options: argparse.Namespace) -> dict[str, scorer.Score]:
    """Search one study and print a line. Return its clinical scores, by the label of the table's row."""
    with tempfile.TemporaryDirectory() as work_directory:
        dictionary, tables, truth = load_study(name, seed, options.size, Path(work_directory))
        noise_plan = NoisePlan(search_rho=options.rho, floor_share=options.floor_share)
        sites = PooledSites(
            dictionary, tables, None if options.no_noise else seed, noise_plan, options.threads
        )
        tiers = (
            clinical.list_tiers(truth.nodes) if options.tiers and isinstance(truth, clinical.Truth) else []
        )
        settings, start_time = (
            SearchSettings(knowledge=Knowledge(tiers=tuple(map(tuple, tiers)))),
            time.monotonic(),
        )
        result = run_reference(sites, settings)
    graph = result.graph
    if options.output:
        options.output.write_bytes(encode_graph(graph))
    counts = Counter(edge.status_reason[:22] or edge.status for edge in graph.edges)
    print(
        f"{name}, seed {seed}, {time.monotonic() - start_time:.0f} s: {dict(counts.most_common(7))}",
        file=sys.stderr,
    )
    if isinstance(truth, Truth):
        print(f"{name}, seed {seed}: {format_score(graph.edges, truth)}")
    if not isinstance(truth, clinical.Truth):
        return {}
    print(
        "  {} of {} separated true edges exceed their bound".format(
            *scorer.count_exceeded_bounds(truth, graph.separated)
        ),
        file=sys.stderr,
    )
    graphs = {name: graph}
    for omitted in ALL_CHECKS[2:] if options.ablate else ():
        checks = [check for check in ALL_CHECKS if check is not omitted]
        with patch.object(engine, "decide_skeleton", partial(decide_skeleton, checks=checks)):
            graphs[f"{name} without {omitted.__name__}"] = pipeline.build_graph(
                result.inspector, (), settings
            )
    scores = {
        label: scorer.score_pairs(truth, item.edges, item.never_observed) for label, item in graphs.items()
    }
    if options.details:
        print(scorer.format_errors(scores[name]), file=sys.stderr)
    return scores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("studies", nargs="+", metavar="STUDY")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument(
        "--size", type=parse_size, default=SIZES["medium"], help=f"{', '.join(SIZES)} or VARIABLES,SITES,ROWS"
    )
    parser.add_argument("--rho", type=float, default=NoisePlan().search_rho, help="of all rounds")
    parser.add_argument(
        "--floor-share", type=float, default=NoisePlan().price.floor_share, help="of all rounds"
    )
    parser.add_argument("--no-noise", action="store_true")
    parser.add_argument("--tiers", action="store_true", help="use the tiers of a clinical truth")
    parser.add_argument("--ablate", action="store_true", help="also score the skeleton without each check")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="change parameters.py")
    parser.add_argument("--details", action="store_true", help="list the false claims")
    parser.add_argument("--threads", type=int)
    parser.add_argument("--output", type=Path, help="write the last graph to this JSON file")
    options, scores = parser.parse_args(), defaultdict(list)
    for name, _, value in (item.partition("=") for item in options.set):
        if not hasattr(parameters, name):
            parser.error(f"--set names {name!r}, which is not in parameters.py")
        setattr(parameters, name, ast.literal_eval(value))
    for name, seed in product(options.studies, options.seeds):
        for label, score in measure_study(name, seed, options).items():
            scores[label].append(score)
    if scores:
        print(scorer.format_table(scores))


if __name__ == "__main__":
    main()
