"""An offer within the limits on variables, names and populations must fit in one request."""

from datetime import date

from fedcausal.api import site_messages as messages
from fedcausal.protocol.dictionary import MAX_VARIABLE_COUNT, Variable, build_dictionary
from fedcausal.protocol.dictionary_file import MAX_NAME_LENGTH
from fedcausal.protocol.population import MAX_APPROVED_POPULATION_COUNT
from fedcausal.protocol.roster import Cohort, NoisePlan
from tests.support.open_bugs import check_promise, mark_open_bug


@mark_open_bug("each population repeats the definitions and names of all variables")
def test_offer_with_the_most_populations_and_the_longest_names_fits_in_a_request():
    names = (f"{index:04}".ljust(MAX_NAME_LENGTH, "\u75c5") for index in range(MAX_VARIABLE_COUNT))
    dictionary = build_dictionary([Variable(name, "continuous") for name in names])
    cohorts = (Cohort("cohort", dictionary.names, NoisePlan()),)
    population = messages.OfferedPopulation(messages.OfferedExport(cohorts, dictionary, date(2030, 1, 1)))
    offer = messages.Offer(
        public_key=bytes(32),
        status="approved",
        cohorts=cohorts,
        dictionary_digest=messages.compute_dictionary_digest(dictionary),
        allows_evidence_bundles=True,
        lifetime_rho=1.0,
        definitions=dictionary,
        populations=(population,) * MAX_APPROVED_POPULATION_COUNT,
    )
    byte_count = len(messages.encode_message(offer))
    check_promise(byte_count <= messages.MAX_OFFER_BYTES, f"the offer has {byte_count} bytes")
