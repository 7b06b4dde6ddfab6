"""Compares the graphs of random two-year histories with the true graph, and with new plans on their records.

python -m checker.plan_histories [--seeds 1 2 3] [--size 40,8,800000] [--processes 4]

The oracle shares no plan with the study. Each study joins a clinical one with an independent block whose
measurements share a product and a season. The coordinator's steps and the sites' answers run in one process.
Every third seed is the history of a population, whose plans are renewed by other rules.
The exit status is 1 if the histories have more wrong claims than chance allows, or confirm too few edges.
"""

import argparse
import importlib
import math
import tempfile
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from datetime import date, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks.clinical.evaluate import parse_size
from benchmarks.clinical.scorer import score_pairs
from benchmarks.clinical.truth import list_tiers, read_truth
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.protocol.dictionary import Dictionary, Tier, Variable, build_dictionary
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.population import Condition, Population
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import open_tables
from testbed.plan_history import PlanHistory

START_DATE = date(2027, 1, 20)
# Of the confirmed edges of the new plans: over all histories, and in each.
MIN_CONFIRMED_SHARE, MIN_HISTORY_SHARE = 0.9, 0.8
WRONG_KINDS = ("false_adjacent", "separated", "wrong_marks")
# Only two sites hold the first own cause, and only the late site holds the second.
OWN_CAUSES = {f"zz_effect_{index}": f"zz_cause_{index}" for index in range(4)}
REMOVED_CAUSE, LATE_CAUSE, *_ = OWN_CAUSES.values()
COMMON_CAUSES = ("zz_age", "zz_female", "zz_admitted")
BLOCK_EDGES = {(cause, effect) for effect, own in OWN_CAUSES.items() for cause in (*COMMON_CAUSES, own)}
BLOCK_NAMES = {name for edge in BLOCK_EDGES for name in edge}
# Its variable has no cause, so the selection leaves the true graph as it is.
POPULATION = Population("older", (Condition("zz_age", lower=-0.5),))

# The numbers of variables, sites and rows.
Size = tuple[int, int, int]
# The days since the start, a method of `Study`, and a site's name.
Event = tuple[int, Callable[[str], None], str]
# The claims of a history's graphs, and those of new plans.
Comparison = tuple[Counter[str], Counter[str]]


class Study:
    """Its events are methods that take a site's name."""

    def __init__(self, size: Size, generator_name: str, seed: int) -> None:
        generator = importlib.import_module(f"benchmarks.clinical.{generator_name}_generator")
        with tempfile.TemporaryDirectory() as directory:
            generator.write_study(Path(directory), seed, *size)
            study, self.truth = open_study(Path(directory)), read_truth(Path(directory))
            self._tables = {name: load_table(table) for name, table in open_tables(study).items()}
        self.rng = np.random.default_rng(seed)
        *self.founders, self.late_name = self.rng.permutation(sorted(self._tables)).tolist()
        # By site: the clinical rows that are not in its export.
        self._spare_rows: dict[str, NDArray[np.int64]] = {}
        dictionary = replace(_add_block(study.dictionary), population=None if seed % 3 else POPULATION)
        self.history = PlanHistory(dictionary, {}, seed, START_DATE)
        for name in self.founders:
            self.refresh_export(name)

    def refresh_export(self, name: str, is_swapped: bool = False) -> None:
        rows = self.rng.permutation(self._tables[name].row_count)
        rows, self._spare_rows[name] = np.split(rows, [len(rows) * 4 // 5])
        columns = self._generate_columns(name, rows, 6 * 365)
        if is_swapped:
            effect = list(OWN_CAUSES)[-1]
            columns["zz_age"], columns[effect] = columns[effect], columns["zz_age"]
        self.history.refresh_export(name, MemoryTable(columns))

    def add_patients(self, name: str) -> None:
        if (rows := self._spare_rows.pop(name, None)) is not None:
            self.history.add_patients(name, MemoryTable(self._generate_columns(name, rows, 180)))

    def correct_export(self, name: str) -> None:
        """A wrong export takes part in one search, and is then retracted."""
        self.refresh_export(name, is_swapped=True)
        self.history.collect_roster()
        self.history.retract_export(name)
        self.refresh_export(name)

    def plan_from_wrong_export(self, remedy_index: int) -> None:
        """The largest site's wrong export is a source of the first plan, and then leaves the roster."""
        name = max(self.founders, key=lambda item: self._tables[item].row_count)
        self.refresh_export(name, is_swapped=True)
        self.history.collect_roster()
        del self._spare_rows[name]
        remedies = (self.refresh_export, self.history.retract_export, self.toggle_consent)
        remedies[remedy_index % len(remedies)](name)

    def toggle_consent(self, name: str) -> None:
        self.history.withdrawn_names ^= {name}

    def add_tiers(self, _: str) -> None:
        tiers = [*list_tiers(self.truth.nodes)]
        tiers[0] = [*tiers[0], *BLOCK_NAMES - OWN_CAUSES.keys()]
        tiers += [[name] for name in self.rng.permutation(list(OWN_CAUSES)).tolist()]
        names = self.history.dictionary.names
        items = sorted((name, number) for number, own in enumerate(tiers) for name in own if name in names)
        self.history.dictionary = replace(self.history.dictionary, tiers=tuple(Tier(*item) for item in items))

    def remove_variable(self, _: str) -> None:
        dictionary = self.history.dictionary
        remaining = dictionary.select_variables(set(dictionary.names) - {REMOVED_CAUSE})
        self.history.dictionary = replace(remaining, population=dictionary.population)
        for name in self.founders[:2]:
            self.refresh_export(name)

    def count_claims(self, graph: GraphDocument) -> Counter[str]:
        own = [edge for edge in graph.edges if BLOCK_NAMES & {edge.source, edge.target}]
        unobserved = [pair for pair in graph.never_observed if BLOCK_NAMES.isdisjoint(pair)]
        score = score_pairs(self.truth, [edge for edge in graph.edges if edge not in own], unobserved)
        true_pairs = set(map(frozenset, BLOCK_EDGES))
        adjacent = {frozenset((edge.source, edge.target)) for edge in own if edge.status == "adjacent"}
        marks = [
            ((end, other), mark)
            for edge in own
            for end, other, mark in (
                (edge.source, edge.target, edge.source_mark),
                (edge.target, edge.source, edge.target_mark),
            )
            if mark != "circle"
        ]
        return Counter(
            confirmed=len(score.adjacent) - len(score.false_adjacent) + len(adjacent & true_pairs),
            false_adjacent=len(score.false_adjacent) + len(adjacent - true_pairs),
            separated=len(score.clear_separated)
            + sum(frozenset((item.x, item.y)) in true_pairs for item in graph.separated),
            marks=len(score.marks) + len(marks),
            wrong_marks=len(score.wrong_marks)
            + sum((mark == "tail") != (ends in BLOCK_EDGES) for ends, mark in marks),
            unresolved=sum(edge.status == "unresolved" for edge in graph.edges),
        )

    def _generate_columns(self, name: str, rows: NDArray[np.int64], day_count: int) -> dict[str, Any]:
        rng, last_day = self.rng, (self.history.today - date(1970, 1, 1)).days
        days = rng.integers(last_day - day_count, last_day, len(rows))
        age, female = rng.normal(size=len(rows)), rng.integers(0, 2, len(rows))
        mean = 0.5 * np.cos(2 * np.pi * days / 365.25) + 0.4 * age + 0.3 * female + 0.45 * age * female
        block: dict[str, Any] = {"zz_age": age, "zz_admitted": days}
        for effect, cause in OWN_CAUSES.items():
            block[cause] = rng.normal(size=len(rows))
            block[effect] = mean + 0.5 * block[cause] + rng.normal(size=len(rows))
        if name not in self.founders[:2] or REMOVED_CAUSE not in self.history.dictionary.names:
            del block[REMOVED_CAUSE]
        if name != self.late_name:
            del block[LATE_CAUSE]
        columns = {key: column[rows] for key, column in self._tables[name].columns.items()}
        columns |= {key: values.astype(np.float32) for key, values in block.items()}
        return columns | {"zz_female": female.astype(np.uint8)}


def _add_block(dictionary: Dictionary) -> Dictionary:
    variables = [Variable(name, "continuous") for name in BLOCK_NAMES - {"zz_female"}]
    return build_dictionary(
        [*dictionary.variables, *variables, Variable("zz_female", "binary", ("0", "1"))],
        dictionary.derivations,
        dictionary.subgroups,
        follow_ups=dictionary.follow_ups,
        counts=dictionary.counts,
        dates=(*dictionary.dates, "zz_admitted"),
    )


def draw_events(study: Study) -> list[Event]:
    """Return the events in order. A year's refreshes spread over 10 to 330 days."""
    rng, spread = study.rng, study.rng.choice([10, 40, 330])
    events: list[Event] = [
        (int(start + rng.integers(spread)), study.refresh_export, name)
        for start in (347, 712)
        for name in study.founders
        if rng.random() < 0.9
    ]
    join_day, leaver = int(rng.integers(1, 500)), rng.choice([study.late_name, *study.founders]).item()
    leave_day = int(rng.integers(join_day + 1, 700))
    optional: list[Event] = [(leave_day + int(rng.integers(1, 400)), study.toggle_consent, leaver)]
    for event in (study.correct_export, study.add_tiers, study.remove_variable, *[study.add_patients] * 4):
        optional.append((int(rng.integers(1, 730)), event, rng.choice(study.founders).item()))
    events += [(join_day, study.refresh_export, study.late_name), (leave_day, study.toggle_consent, leaver)]
    events += [item for item in optional if rng.random() < 0.6]
    return sorted((item for item in events if item[0] < 760), key=lambda item: item[0])


def compare_history(size: Size, generator_name: str, night_count: int, seed: int) -> Comparison:
    """Sum the claims of the sampled nights. A site can be down in any night.

    An even seed starts with a wrong export, and samples the night after its removal too.
    """
    study = Study(size, generator_name, seed)
    history, rng, events = study.history, study.rng, draw_events(study)
    sampled = {*rng.choice(len(events) - 1, night_count - 1, replace=False).tolist(), len(events) - 1}
    totals = Counter[str](), Counter[str]()

    def compare_night() -> None:
        graphs = history.search_graph(), history.search_with_new_plan()
        for total, graph in zip(totals, graphs, strict=True):
            total.update(study.count_claims(graph))

    if seed % 2 == 0:
        study.plan_from_wrong_export(seed // 2)
        compare_night()
    history.collect_roster([name for name in study.founders[-1:] if rng.random() < 0.5])
    for index, (day, event, name) in enumerate(events):
        history.today = START_DATE + timedelta(day)
        event(name)
        history.collect_roster(rng.choice(study.founders, int(rng.random() < 0.2)).tolist())
        if index in sampled:
            compare_night()
    return totals


def find_violations(results: Sequence[Comparison], night_count: int) -> list[str]:
    """`results` are from `compare_history`. Fewer claims of one kind excuse no excess of another."""
    violations = []
    for label, kinds in {"wrong": WRONG_KINDS, **{kind: (kind,) for kind in WRONG_KINDS}}.items():
        differences = [sum(own[kind] - new[kind] for kind in kinds) for own, new in results]
        # Histories are independent. Within one, a wrong claim can recur in each sampled night.
        error = math.sqrt(sum(abs(item) * min(abs(item), night_count) for item in differences))
        if sum(differences) > 2 * error:
            violations.append(
                f"{sum(differences)} more {label} claims than new plans, with an error of {error:.1f}"
            )
    own_count, new_count = (
        sum(item["confirmed"] for item in column) for column in zip(*results, strict=True)
    )
    if own_count < MIN_CONFIRMED_SHARE * new_count:
        violations.append(f"{own_count} confirmed edges, against {new_count} with new plans")
    for index, (own, new) in enumerate(results):
        if (excess := own["false_adjacent"] - new["false_adjacent"]) > night_count:
            violations.append(f"history {index} has {excess} more false edges than its new plans")
        if own["confirmed"] < MIN_HISTORY_SHARE * new["confirmed"]:
            violations.append(
                f"history {index} confirms {own['confirmed']} edges, against {new['confirmed']}"
            )
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(1, 21))
    parser.add_argument("--size", type=parse_size, default=(40, 8, 800_000))
    parser.add_argument("--generator", choices=["development", "held_out"], default="development")
    parser.add_argument("--nights", type=int, default=3, help="the sampled nights of each history")
    parser.add_argument("--processes", type=int, default=1)
    options, results = parser.parse_args(), []
    compare = partial(compare_history, options.size, options.generator, options.nights)
    with ProcessPoolExecutor(options.processes) as executor:
        for seed, result in zip(options.seeds, executor.map(compare, options.seeds), strict=True):
            results.append(result)
            print(
                f"seed {seed}:",
                *(f"{key} {result[0][key]}/{result[1][key]}" for key in result[0]),
                flush=True,
            )
    for label, column in zip(("Histories", "New plans"), zip(*results, strict=True), strict=True):
        print(f"{label}:", *(f"{key} {sum(item[key] for item in column)}" for key in column[0]))
    if violations := find_violations(results, options.nights):
        raise SystemExit("; ".join(violations))


if __name__ == "__main__":
    main()
