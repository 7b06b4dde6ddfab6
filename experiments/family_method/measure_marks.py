"""Measures the marks, and their churn, on the product's skeleton and on that of the family method.

python -m experiments.family_method.measure_marks STUDY... [--seeds 1 2 3] [--size medium] [--processes 6]

A STUDY is a study directory or a clinical generator ("development" or "held_out"). Churn is the share of the
ends with a mark in either of two graphs whose mark differs, without declared edges. A refresh keeps 98% of
the rows of the median site, which also draws that site's noise again.
"""

import argparse
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.clinical import scorer
from benchmarks.clinical import truth as clinical
from benchmarks.clinical.evaluate import SIZES, parse_size
from benchmarks.scoring import get_marks
from experiments.family_method.__main__ import load_study
from experiments.family_method.graph import build_document
from experiments.family_method.marks import add_marks, orient_skeleton
from experiments.family_method.run import search_sites
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.skeleton.statuses import decide_skeleton
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference

_KEPT_ROW_SHARE = 0.98


class Churn(NamedTuple):
    marked_count: int
    changed_count: int
    reversed_count: int


def search_with_families(sites: PooledSites, settings: SearchSettings) -> GraphDocument:
    roster, skeleton = sites.build_roster()[0], decide_skeleton(search_sites(sites, settings.knowledge))
    marks = orient_skeleton(Inspector(roster, sites, DecidedTests(), sites.thread_count), settings, skeleton)
    return add_marks(build_document(roster, settings, skeleton), roster.dictionary.names, marks)


def search_with_product(sites: PooledSites, settings: SearchSettings) -> GraphDocument:
    return run_reference(sites, settings).graph


SEARCHES = {"product": search_with_product, "families": search_with_families}


def measure_churn(dictionary: Dictionary, first_graph: GraphDocument, second_graph: GraphDocument) -> Churn:
    is_declared = IndexedKnowledge(Knowledge(), dictionary).is_declared
    declared = {
        (dictionary.names[a], dictionary.names[b]) for a, b in np.argwhere(is_declared | is_declared.T)
    }
    first, second = (
        {
            end: mark
            for end, mark in get_marks(graph.edges).items()
            if mark != "circle" and end not in declared
        }
        for graph in (first_graph, second_graph)
    )
    changed = {end for end, _ in first.items() ^ second.items()}
    return Churn(len(first | second), len(changed), len(changed & first.keys() & second.keys()))


def measure_study(
    options: argparse.Namespace, name: str, seed: int
) -> dict[str, tuple[scorer.Score | None, list[Churn]]]:
    """Return by label: the score, and the churn of a refresh and of another noise draw."""
    with tempfile.TemporaryDirectory() as work_directory:
        dictionary, sources, truth = load_study(name, seed, options.size, Path(work_directory))
        tables = {site: load_table(source) for site, source in sources.items()}
    median_site = sorted(tables, key=lambda site: tables[site].row_count)[len(tables) // 2]
    row_count = int(_KEPT_ROW_SHARE * tables[median_site].row_count)
    refreshed = MemoryTable({key: column[:row_count] for key, column in tables[median_site].columns.items()})
    conditions = [(tables, seed), (tables | {median_site: refreshed}, seed), (tables, seed + 1000)]
    clinical_truth, results = truth if isinstance(truth, clinical.Truth) else None, {}
    for skeleton, tiers in product(options.skeletons, options.tiers):
        names = clinical.list_tiers(clinical_truth.nodes) if clinical_truth and tiers == "with" else []
        settings = SearchSettings(knowledge=Knowledge(tuple(map(tuple, names))))
        graph, *others = (
            SEARCHES[skeleton](
                PooledSites(dictionary, site_tables, noise_seed, thread_count=options.threads), settings
            )
            for site_tables, noise_seed in (conditions if tiers in options.churn else conditions[:1])
        )
        score = (
            scorer.score_pairs(clinical_truth, graph.edges, graph.never_observed) if clinical_truth else None
        )
        label, churns = (
            f"{name}, {skeleton}, {tiers} tiers",
            [measure_churn(dictionary, graph, other) for other in others],
        )
        results[label] = score, churns
        row = scorer.format_table({label: [score]}).splitlines()[-1] if score else label
        print(f"seed {seed}", row, *churns, file=sys.stderr)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("studies", nargs="+", metavar="STUDY")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--size", type=parse_size, default=SIZES["medium"])
    parser.add_argument("--skeletons", nargs="+", choices=SEARCHES, default=list(SEARCHES))
    parser.add_argument("--tiers", nargs="+", choices=["without", "with"], default=["without", "with"])
    parser.add_argument(
        "--churn", nargs="*", default=["without"], help="the values of --tiers that measure churn"
    )
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1)
    options, scores, churns = parser.parse_args(), defaultdict(list), defaultdict(list)
    with ProcessPoolExecutor(options.processes) as executor:
        arguments = zip(*product(options.studies, options.seeds), strict=True)
        for results in executor.map(partial(measure_study, options), *arguments):
            for label, (score, study_churns) in results.items():
                if score:
                    scores[label].append(score)
                if study_churns:
                    churns[label].append(study_churns)
    print(scorer.format_table(scores))
    for label, rows in churns.items():
        for change, counts in zip(("a refresh", "another noise draw"), np.sum(rows, axis=0), strict=True):
            total = Churn(*counts)
            share = total.changed_count / max(total.marked_count, 1)
            print(f"{label}: {change} changes {share:.1%} of the marks, and reverses {total.reversed_count}")


if __name__ == "__main__":
    main()
