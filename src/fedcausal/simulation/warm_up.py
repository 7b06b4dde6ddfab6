"""Compiles the row-level and layout kernels while the nodes compile those that they need earlier.

numba compiles one kernel at a time in a process, so this runs in its own. See journal/end-to-end-speed.md.
"""

import numpy as np

from fedcausal.graph.formats.component_layout import draw_component
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.simulation.reference import PooledSites
from fedcausal.site.table import MemoryTable

_ROW_COUNT = 50_000
_NODE_COUNT = 100
_DICTIONARY = Dictionary(
    (Variable("a", "binary", ("0", "1")), Variable("b", "continuous"), Variable("c", "continuous"))
)


def answer_sample_query() -> None:
    values = np.random.default_rng(0).standard_normal((3, _ROW_COUNT), np.float32)
    table = MemoryTable({"a": (values[0] > 0).astype(np.uint8), "b": values[1], "c": values[2]})
    sites = PooledSites(_DICTIONARY, {"site": table}, thread_count=1)
    sites.get_answers([AnswerKey("site", "cohort", RowLevelQuery("a", "b", ("c",)))])


def draw_sample_graph() -> None:
    chain = np.eye(_NODE_COUNT, k=1, dtype=bool)
    draw_component(chain | chain.T, np.full((_NODE_COUNT, 2), 50.0))


if __name__ == "__main__":
    answer_sample_query()
    draw_sample_graph()
