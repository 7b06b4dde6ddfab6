from fedcausal.protocol.dictionary import Tier, Variable, build_dictionary
from fedcausal.protocol.roster import Roster
from fedcausal.web.provenance import build_provenance, create_provenance_sections
from testbed.graph_documents import build_document, build_edge


def test_search_section_states_the_tiers_of_the_dictionary():
    dictionary = build_dictionary([Variable(name, "continuous") for name in "ab"], tiers=[Tier("a", 3)])
    graph = build_document([build_edge("a", "o-o", "b")])
    html = str(create_provenance_sections(build_provenance(graph, Roster(dictionary, ()), None)))
    assert "Tier 3 of the dictionary" in html and "no background knowledge" not in html
