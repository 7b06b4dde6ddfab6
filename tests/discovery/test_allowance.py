"""The row-level queries that searches ask of a site."""

import pytest

from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_allowance, get_query_cost
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from tests.accuracy.test_known_errors import mark_open


@pytest.mark.parametrize(
    "night_count", [1, pytest.param(3, marks=mark_open("each search selects its queries from its own draft"))]
)
def test_searches_together_ask_for_at_most_one_allowance(night_count):
    model = generate_model(
        get_scenario("registry", site_count=1, variable_count=20, total_row_count=150_000), 1
    )
    (name,), queries = model.site_names, set()
    for night in range(night_count):
        sites = PooledSites(model.dictionary, {name: model.get_table(name, night)}, night, thread_count=1)
        run_reference(sites)
        queries.update(query for query in sites.bodies[name] if isinstance(query, RowLevelQuery))
    assert 0 < sum(get_query_cost(model.dictionary, query) for query in queries) <= get_allowance(20)
