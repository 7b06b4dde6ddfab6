"""An export of a population's graph says so."""

import pytest
from msgspec.structs import replace

from fedcausal.export.formats import export_graph
from fedcausal.protocol.population import Condition, Population
from tests.support.signed_search import run_small_search


@pytest.mark.parametrize("export_format", ["csv", "dot", "graphml", "svg"])
def test_export_names_the_population(export_format):
    graph = replace(run_small_search().graph, population=Population("women", (Condition("sex", ("1",)),)))
    assert "women (sex = 1)" in export_graph(graph, export_format)[0]
