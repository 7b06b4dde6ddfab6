"""A population's plan across the sites' refreshes."""

from dataclasses import replace
from datetime import date

from msgspec import structs

from fedcausal.api.site_messages import OfferedPopulation
from fedcausal.protocol.population import Condition, Population
from tests.coordinator.test_steps import DICTIONARY, START_DATE, FakeConsortium, FakeSite

POPULATION = Population("adults", (Condition("x", lower=18.0),))


class PopulationSite(FakeSite):
    def build_view(self):
        """Return the view that a search in `POPULATION` has."""
        view = super().build_view()
        export = view.offer.exports[0]
        export = structs.replace(
            export, definitions=structs.replace(export.definitions, population=POPULATION)
        )
        offer = structs.replace(view.offer, populations=(OfferedPopulation(export),))
        return replace(view, offer=offer.select_population(POPULATION.name))


def test_refreshes_in_the_first_14_days_give_a_population_a_new_plan():
    consortium = FakeConsortium()
    consortium.sites = {name: PopulationSite(name).refresh(START_DATE) for name in "abcde"}
    consortium.dictionary = structs.replace(DICTIONARY, population=POPULATION)
    first_plan = consortium.collect_roster().plan
    for names, day in (("ab", 5), ("cde", 8)):
        consortium.refresh_sites(names, date(2027, 4, day))
        plan = consortium.collect_roster().plan
    assert plan != first_plan
