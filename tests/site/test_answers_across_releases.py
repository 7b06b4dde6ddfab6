"""A query of a cohort has one answer, whichever release of an answer version charged it."""

from dataclasses import replace

import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from tests.support.site_harness import DICTIONARY, SECRET, generate_columns

HAS_MORE_NOISE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="new tables of such a plan have more noise than those of 0.4.0"
)


@pytest.mark.parametrize(
    "plan",
    [
        NoisePlan(),
        pytest.param(NoisePlan(search_rho=0.25), marks=HAS_MORE_NOISE),
        pytest.param(NoisePlan(min_record_count=20), marks=HAS_MORE_NOISE),
    ],
)
def test_table_equals_one_that_an_earlier_release_charged(plan):
    keys, query = SiteKeys(SECRET), RowLevelQuery("diabetes", "event")
    cohort = keys.describe_cohort("digest", DICTIONARY, DICTIONARY.names, plan)
    answerer = CohortAnswerer(MemoryTable(generate_columns()), DICTIONARY, cohort, create_keyed_factory(keys))
    earlier_answerer = replace(answerer, uncapped_queries=frozenset([query]))
    assert answerer.compute_bodies([query], {})[query] == earlier_answerer.compute_bodies([query], {})[query]
