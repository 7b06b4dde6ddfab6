"""`reference --roster-from` for a roster whose plan is older than its dictionary."""

import pyarrow as pa
import pytest
from pyarrow import parquet

from fedcausal.simulation.local_study import LocalStudy
from fedcausal.simulation.roster_reference import open_exports, run_roster_reference
from testbed.plan_history import PlanHistory
from tests.discovery.test_plan_histories import create_study, drop_columns


@pytest.mark.parametrize("is_current", [False, True])
def test_reference_reads_a_plan_source_with_a_dropped_variable(tmp_path, is_current):
    dictionary, tables = create_study(site_count=3)
    holder, *names = tables
    tables |= {name: drop_columns(tables[name], ["iron"]) for name in names}
    history = PlanHistory(dictionary, tables)
    history.collect_roster()
    history.dictionary = dictionary.select_variables(set(dictionary.names) - {"iron"})
    graph, paths = history.search_graph(), {name: tmp_path / f"{name}.parquet" for name in tables}
    for name, table in tables.items():
        parquet.write_table(pa.table(dict(table.columns)), paths[name])
    study = LocalStudy(tmp_path / "variables.csv", history.dictionary if is_current else dictionary, paths)

    exports = open_exports(study, history.roster, None)

    assert holder not in graph.sites
    assert run_roster_reference(history.roster, graph, exports, 1, thread_count=1).graph == graph
