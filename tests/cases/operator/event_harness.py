"""A study in which 3 of 5 sites record `stroke`, whose definition in the dictionary changes.

`distance` shortens the follow-up and has no effect on the hazard. After `set-dictionary`, the three stewards
freeze, approve and replace their exports. In the control the dictionary has the final row from the start.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
from tool_harness import OPTIONS, Cluster, log_event

ROW_COUNT, HOLDER_COUNT, HORIZON = 100_000, 3, 1000
DICTIONARY = """name,type,levels,lower,upper,time,horizon
age,continuous,,,,,
distance,continuous,,,,,
lab,continuous,,,,,
sex,binary,,,,,
"""
EVENT_ROW = f"stroke,event,,,,stroke_days,{HORIZON}\n"


def build_export(seed, has_stroke):
    generator = np.random.default_rng(seed)
    age = generator.normal(size=ROW_COUNT)
    distance = 0.6 * age + 0.8 * generator.normal(size=ROW_COUNT)
    sex = generator.integers(2, size=ROW_COUNT)
    lab = 0.5 * age + 0.5 * sex + generator.normal(size=ROW_COUNT)
    columns = {"age": age, "distance": distance, "lab": lab, "sex": sex}
    if has_stroke:
        event_days = generator.exponential(3000 * np.exp(-0.4 * age))
        censoring_days = np.minimum(generator.exponential(500 * np.exp(-0.7 * distance)), HORIZON)
        columns["stroke"] = (event_days < censoring_days).astype(int)
        columns["stroke_days"] = np.minimum(event_days, censoring_days)
    return pa.table(columns)


class EventCluster(Cluster):
    def __init__(self, initial_row):
        super().__init__(site_count=5)
        self.initial_row = initial_row

    def run_command(self, *arguments, **options):
        if arguments[0] != "simulate":
            return super().run_command(*arguments, **options)
        (self.root / "study/sites").mkdir(parents=True)
        (self.root / "study/variables.csv").write_text(DICTIONARY + self.initial_row)
        for index, name in enumerate(self.sites):
            parquet.write_table(
                build_export(index, index < HOLDER_COUNT), self.root / f"study/sites/{name}.parquet"
            )
        return None


def read_edges(cluster, search_id):
    graph = cluster.get_resource(f"/v1/graphs/{search_id}")["graph"]
    edges = {(edge["source"], edge["target"]): edge["status"] for edge in graph["edges"]}
    log_event(f"{search_id}: edges={edges} notes={graph.get('notes')}")
    return edges


def check_graph(initial_row):
    """`initial_row` defines `stroke` until `set-dictionary` replaces it by EVENT_ROW."""
    with EventCluster(EVENT_ROW if OPTIONS.control else initial_row) as cluster:

        def replace_export(name):
            if name in cluster.sites[:HOLDER_COUNT]:
                export_path = f"study/sites/{name}.parquet"
                cluster.run_command("site", "snapshot", name, export_path, "--one-row-per-patient")
                cluster.run_command("site", "approve", name, "--yes")
                cluster.run_command("site", "replace", name, "--yes")

        cluster.deploy_nodes()
        cluster.publish_search("before")
        read_edges(cluster, "before")
        if not OPTIONS.control:
            (cluster.root / "corrected.csv").write_text(DICTIONARY + EVENT_ROW)
            cluster.run_command("cluster", "set-dictionary", "corrected.csv")
            cluster.run_for_sites(replace_export)
        assert cluster.wait_for_sites(), "not every site is online under the corrected dictionary"
        status = cluster.publish_search("after")
        dictionary = cluster.get_resource(f"/v1/rosters/{status['roster_version']}")["dictionary"]
        assert dictionary["follow_ups"], "the graph's dictionary does not declare the event"
        edges = read_edges(cluster, "after")
        cluster.log_command("effect", "distance", "stroke", "--given", "age")
        pair_status = edges.get(("distance", "stroke"), "separated")
        return pair_status == "adjacent", f"distance and the event stroke are {pair_status}"
