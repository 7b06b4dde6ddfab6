"""Neither the answers of a population nor any failure depend on which blocks hold its records."""

from contextlib import closing

import numpy as np
import pytest

from fedcausal.ingest.table import BLOCK_ROW_COUNT, MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Table, build_family_query
from fedcausal.protocol.population import Condition, Population
from fedcausal.protocol.population_definition import apply_population
from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from tests.site import test_neighbouring_cohorts as neighbours
from tests.site.test_population_privacy import start_site
from tests.support import site_harness
from tests.support.fake_coordinator import get_refusal_reason


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("layout", ["empty_first", "empty_last", "empty_middle", "one_record_first"])
def test_every_query_has_the_same_answer_with_empty_blocks(layout):
    generator, keys = np.random.default_rng(0), SiteKeys(bytes(32))
    dictionary = apply_population(neighbours.DICTIONARY, Population("p", (Condition("common", ("1",)),)))
    cohort = keys.describe_cohort("digest", dictionary, dictionary.names, NoisePlan(5.0))
    columns = neighbours.generate_columns(generator)
    queries = neighbours.draw_queries(generator, dictionary.names, Price(0.5, 1.0))
    family = neighbours.draw_family(generator, "normal", dictionary.names)
    queries.append(build_family_query([family], tables=[Table(("blood", "stage"), (4, 6))], table_share=0.2))

    def compute_bodies(rows):
        table = MemoryTable({name: column[rows] for name, column in columns.items()}, 1000)
        answerer = CohortAnswerer(table, dictionary, cohort, create_keyed_factory(keys), thread_count=2)
        return answerer.compute_bodies(queries, {})

    members, others = (np.flatnonzero(columns["common"] == level) for level in (1, 0))
    parts = {
        "empty_first": (others, members),
        "empty_last": (members, others),
        "empty_middle": (members[:1000], others, members[1000:]),
        "one_record_first": (members[:1], others, members[1:]),
    }
    assert compute_bodies(np.concatenate(parts[layout])) == compute_bodies(slice(None))


def observe_site(directory, first_value):
    """Only the first patient can be in the population among the first block's. Return what is not noise."""
    columns = site_harness.generate_columns(0, BLOCK_ROW_COUNT + 20_000)
    columns["diabetes"][:BLOCK_ROW_COUNT], columns["diabetes"][0] = 0, first_value
    directory.mkdir()
    with closing(site_harness.Network(directory)) as network:
        site, coordinator = site_harness.Site(directory / "north"), network.coordinator
        conditions = [Condition("diabetes", (level,)) for level in "01"]
        try:
            offer = start_site(site, coordinator, site_harness.DICTIONARY, MemoryTable(columns), conditions)
            outcomes = [
                coordinator.request_answers(site_harness.SEARCH_QUERIES, item.export.first_cohort_id)
                for item in offer.populations
            ]
        finally:
            site.stop()
        return list(map(get_refusal_reason, outcomes)), [charge.rho for charge in coordinator.all_charges]


def test_refusals_and_charges_do_not_show_one_patients_value(tmp_path):
    reasons, charges = observe_site(tmp_path / "without", 0)
    assert (reasons, charges) == observe_site(tmp_path / "with", 1) and reasons == [None, None]
