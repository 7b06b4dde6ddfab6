"""A population's plan across the sites' refreshes."""

from dataclasses import replace
from datetime import date

from msgspec import structs

from fedcausal.api.site_messages import OfferedPopulation
from fedcausal.protocol.population import Condition, Population
from tests.coordinator.test_steps import DICTIONARY, EXTENDED_DICTIONARY, START_DATE, FakeConsortium, FakeSite
from tests.support.open_bugs import check_promise, mark_open_bug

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


def create_consortium():
    consortium = FakeConsortium()
    consortium.sites = {name: PopulationSite(name).refresh(START_DATE) for name in "abcde"}
    consortium.dictionary = structs.replace(DICTIONARY, population=POPULATION)
    return consortium


def test_refreshes_in_the_first_14_days_give_a_population_a_new_plan():
    consortium = create_consortium()
    first_plan = consortium.collect_roster().plan
    for names, day in (("ab", 5), ("cde", 8)):
        consortium.refresh_sites(names, date(2027, 4, day))
        plan = consortium.collect_roster().plan
    assert plan != first_plan


@mark_open_bug("a population's offer has no previous export")
def test_site_that_has_moved_to_a_proposed_dictionary_stays_in_the_population():
    (consortium := create_consortium()).collect_roster()
    consortium.sites["a"].dictionaries.append(EXTENDED_DICTIONARY)
    consortium.sites["a"].refresh(date(2027, 4, 20), EXTENDED_DICTIONARY)
    check_promise(len(consortium.collect_roster().sites) == 5, "the population's graph lacks site a")
