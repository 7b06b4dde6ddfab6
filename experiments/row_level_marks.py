"""Would row-level tests correct the wrong marks? See journal/row-level-selection.md.

python -m experiments.row_level_marks SCENARIO SEED...

Repeats at row level the moment tests behind each wrong mark and behind a sample of the right ones.
"""

import random
import sys
from collections import Counter

from fedcausal.ingest.table import load_table
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_query_cost, is_within_limits
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from testbed.accuracy_harness import find_ancestors

RIGHT_MARK_COUNT = 10


def list_marks(graph, dag):
    """Yield whether each mark is right, with the moment tests behind it and behind its premises."""
    ends = {(edge.target, edge.source): (edge.source_mark, edge.source_reason) for edge in graph.edges}
    ends |= {(edge.source, edge.target): (edge.target_mark, edge.target_reason) for edge in graph.edges}

    def list_tests(end):
        reason = ends[end][1]
        own = {TestKey(key.x, key.y, key.given) for key in reason.tests if key.method == "moment"}
        return own.union(*map(list_tests, reason.premises))

    for (other, marked), (mark, _) in ends.items():
        if mark != "circle":
            yield (mark == "tail") == (marked in find_ancestors(dag, [other])), list_tests((other, marked))


def measure_study(name, seed):
    model = generate_model(get_scenario(name), seed)
    tables = {site: load_table(model.get_table(site)) for site in model.site_names}
    result = run_reference(PooledSites(model.dictionary, tables, seed, thread_count=1))
    marks = list(list_marks(result.graph, build_truth(model).dag_edges))
    queries = {key: RowLevelQuery(key.x, key.y, key.given) for _, keys in marks for key in keys}
    counts = Counter(
        marks=len(marks),
        variables=len(result.graph.variables),
        cost_of_all=sum(get_query_cost(model.dictionary, query) for query in queries.values()),
    )
    sample = random.Random(seed).sample([mark for mark in marks if mark[0]], RIGHT_MARK_COUNT)
    for is_right, keys in [*sample, *(mark for mark in marks if not mark[0])]:
        keys = [key for key in keys if is_within_limits(model.dictionary, queries[key])]
        repeats = [TestKey(key.x, key.y, key.given, method="row_level") for key in keys]
        tests = (
            result.inspector.decide_tests(part, result.graph.settings.thresholds) for part in (keys, repeats)
        )
        verdicts = [{test.summary.verdict for test in pair} for pair in zip(*tests, strict=True)]
        label = "right" if is_right else "wrong"
        counts[label] += 1
        counts[f"{label}_and_contradicted"] += {"dependent", "independent"} in verdicts
    return counts


if __name__ == "__main__":
    print(sys.argv[1], dict(sum((measure_study(sys.argv[1], int(seed)) for seed in sys.argv[2:]), Counter())))
