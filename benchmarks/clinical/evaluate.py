"""Generates clinical studies, searches each with and without tiers, and prints one table of scores.

python -m benchmarks.clinical.evaluate WORK_DIRECTORY [--generator development] [--sizes small medium]
    [--seeds 1 2 3] [--command run|reference|quarterly] [--tiers without with] [--details] [ITS OPTIONS]

A size is a name in SIZES, or VARIABLES,SITES,ROWS. `run` and `reference` add the same privacy noise.
`quarterly` is the reference at the price of a quarterly export. Studies stay in WORK_DIRECTORY and are
reused, unless --delete-studies is given; searches are always repeated.
"""

import argparse
import importlib
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from benchmarks.clinical.scorer import format_errors, format_table, score_graph_file
from benchmarks.clinical.truth import TRUTH_FILE_NAME, list_tiers, read_truth
from fedcausal.protocol.dictionary import Tier
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference

# Variables, sites and rows.
SIZES = {
    "small": (40, 8, 200_000),
    "medium": (120, 12, 3_000_000),
    "large": (300, 40, 10_000_000),
    "full": (300, 40, 500_000_000),
}
# One of the 20 exports of five years, at the default lifetime budget.
QUARTERLY_NOISE_PLAN = NoisePlan(0.03125, floor_share=0.15625)


def parse_size(text: str) -> tuple[int, int, int]:
    variable_count, site_count, row_count = SIZES.get(text) or map(int, text.split(","))
    return variable_count, site_count, row_count


def add_tier_column(study_directory: Path, output_directory: Path) -> Path:
    """Return a study with the sites of `study_directory`, whose dictionary has the true tiers."""
    tiers = enumerate(list_tiers(read_truth(study_directory).nodes))
    items = tuple(Tier(*item) for item in sorted((name, number) for number, names in tiers for name in names))
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir()
    (output_directory / "sites").symlink_to(study_directory.resolve() / "sites")
    dictionary = replace(open_study(study_directory).dictionary, tiers=items)
    write_dictionary(output_directory / "variables.csv", dictionary)
    return output_directory


def search_at_quarterly_price(study_directory: Path, output_directory: Path, seed: int) -> Path:
    """Run the pooled reference in this process, and return the path of its graph."""
    study = open_study(study_directory)
    sites = PooledSites(study.dictionary, open_tables(study), seed, QUARTERLY_NOISE_PLAN)
    output_directory.mkdir(exist_ok=True)
    (output_directory / "graph.json").write_bytes(encode_graph(run_reference(sites).graph))
    return output_directory / "graph.json"


def search_study(
    command: str, study_directory: Path, output_directory: Path, arguments: Sequence[str]
) -> Path:
    """Run `fedcausal COMMAND` from this interpreter's environment, and return the path of its graph."""
    shutil.rmtree(output_directory, ignore_errors=True)
    executable = Path(sys.executable).with_name("fedcausal")
    process = subprocess.run(
        [executable, command, study_directory, "--output", output_directory, *arguments],
        capture_output=True,
        text=True,
    )
    if process.returncode:
        sys.exit(f"fedcausal {command} {study_directory} exited with {process.returncode}:\n{process.stderr}")
    return output_directory / "graph.json"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--generator", choices=["development", "held_out"], default="development")
    parser.add_argument("--sizes", nargs="+", type=parse_size, default=[SIZES["small"], SIZES["medium"]])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--command", choices=["run", "reference", "quarterly"], default="run")
    parser.add_argument("--tiers", nargs="+", choices=["without", "with"], default=["without", "with"])
    parser.add_argument("--details", action="store_true", help="list the false claims of each search")
    parser.add_argument("--delete-studies", action="store_true")
    options, command_arguments = parser.parse_known_args()
    generator = importlib.import_module(f"benchmarks.clinical.{options.generator}_generator")
    scores = defaultdict(list)
    for size in options.sizes:
        for seed in options.seeds:
            directory = options.work_directory / "-".join(map(str, (options.generator, *size, seed)))
            study_directory = directory / "study"
            if not (study_directory / TRUTH_FILE_NAME).exists():
                study_directory.mkdir(parents=True, exist_ok=True)
                generator.write_study(study_directory, seed, *size)
            for tiers in options.tiers:
                start_time = time.monotonic()
                output_directory, searched = directory / f"{options.command}-{tiers}-tiers", study_directory
                if tiers == "with":
                    searched = add_tier_column(study_directory, directory / "study-with-tiers")
                if options.command == "quarterly":
                    graph_path = search_at_quarterly_price(searched, output_directory, seed)
                else:
                    arguments = ["--seed", str(seed), *command_arguments]
                    graph_path = search_study(options.command, searched, output_directory, arguments)
                score = score_graph_file(read_truth(study_directory), graph_path)
                label = "{} variables, {} sites, {:,} rows, {} tiers".format(*size, tiers)
                scores[label].append(score)
                run_label = f"{label}, seed {seed}, {time.monotonic() - start_time:.0f} s"
                print(format_table({run_label: [score]}).splitlines()[-1], file=sys.stderr)
                if options.details:
                    print(format_errors(score), file=sys.stderr)
            if options.delete_studies:
                shutil.rmtree(study_directory)
    print(format_table(scores))


if __name__ == "__main__":
    main()
