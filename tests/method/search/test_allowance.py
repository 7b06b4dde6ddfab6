"""The row-level queries that searches ask of a site."""

from msgspec.structs import replace

from fedcausal.method.availability import Availability
from fedcausal.method.baseline import select_baseline
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_allowance, get_query_cost
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario


def test_continued_searches_together_ask_for_at_most_one_allowance():
    """Each search has other patients, so a new one would select other queries."""
    model = generate_model(
        get_scenario("registry", site_count=1, variable_count=20, total_row_count=150_000), 1
    )
    (name,), queries, previous = model.site_names, set(), None
    for night in range(3):
        sites = PooledSites(model.dictionary, {name: model.get_table(name, night)}, night, thread_count=1)
        roster, _ = sites.build_roster()
        (site,) = roster.sites
        with_additions = replace(roster, sites=(replace(site, cohorts=site.cohorts * 2),))
        baseline = select_baseline(with_additions, *previous) if previous else None
        graph = run_reference(sites, availability=Availability(baseline=baseline)).graph
        assert bool(graph.baseline) == bool(night)
        queries.update(query for query in sites.bodies[name] if isinstance(query, RowLevelQuery))
        previous = roster, graph
    assert 0 < len(queries) <= len(graph.search_state.tables) + len(graph.search_state.regressions)
    assert sum(get_query_cost(model.dictionary, query) for query in queries) <= get_allowance(20)
