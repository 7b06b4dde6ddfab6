"""Runs the product's accuracy tests, unchanged, on the family skeleton.

    pytest -p experiments.family_method.accuracy_plugin --runxfail tests/accuracy

The graphs have no reasons of marks, support or grades, so the tests of those fail.
"""

from collections.abc import Sequence

import pytest

from experiments.family_method.graph import build_document
from experiments.family_method.marks import add_marks, orient_skeleton
from experiments.family_method.run import search_sites
from fedcausal.discovery.skeleton.statuses import decide_skeleton
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import ExcludedSite
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation import reference


def build_graph(
    inspector: Inspector, excluded_sites: Sequence[ExcludedSite], settings: SearchSettings, *_: object
) -> GraphDocument:
    assert isinstance(inspector.source, reference.PooledSites)
    skeleton = decide_skeleton(search_sites(inspector.source, settings.knowledge))
    graph = build_document(inspector.roster, settings, skeleton)
    return add_marks(graph, inspector.roster.dictionary.names, orient_skeleton(inspector, settings, skeleton))


@pytest.fixture(autouse=True, scope="session")
def replace_search() -> None:
    pytest.MonkeyPatch().setattr(reference, "build_graph", build_graph)
