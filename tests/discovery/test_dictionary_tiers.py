"""The dictionary's tier column: its file format, and its combination with a search's knowledge."""

import msgspec
import pytest

from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.protocol.dictionary import Dictionary, Tier
from fedcausal.protocol.dictionary_file import format_dictionary, read_dictionary
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge
from testbed.search.cases import create_dictionary, create_oracle, format_edges, run_search


def read_text(directory, text):
    (directory / "variables.csv").write_text(text)
    return read_dictionary(directory / "variables.csv")


def search_with_tiers(edges, tier_numbers, algorithm="fci", **knowledge):
    oracle, names = create_oracle(edges)
    tiers = tuple(Tier(*item) for item in sorted(tier_numbers.items()))
    dictionary = msgspec.structs.replace(create_dictionary(names), tiers=tiers)
    return run_search(oracle, dictionary=dictionary, algorithm=algorithm, knowledge=Knowledge(**knowledge))


def test_column_is_read_as_spreadsheets_save_it_and_survives_a_round_trip(tmp_path):
    text = "name;type;Tier\na;binary;10\nb;binary; 2.0\nc;binary;\nd;binary;NA\ne;binary;2,0\nf;binary;0\n"
    dictionary = read_text(tmp_path, text)
    assert list(dictionary.group_tiers().items()) == [(0, ["f"]), (2, ["b", "e"]), (10, ["a"])]
    assert read_text(tmp_path, format_dictionary(dictionary)) == dictionary


def test_tiers_change_neither_the_approved_digest_nor_a_dictionary_without_them(tmp_path):
    with_tiers, without_tiers = (
        read_text(tmp_path, f"name,type,tier\na,binary,{cell}\n") for cell in ("1", "")
    )
    assert compute_dictionary_digest(with_tiers) == compute_dictionary_digest(without_tiers)
    assert b"tier" not in encode_canonical(without_tiers)
    assert "tier" not in format_dictionary(without_tiers)


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        *(
            (f"a,binary,{cell}", f"line 2: 'a' has tier '{cell}'; expected an integer")
            for cell in ("early", "1.5", "-1", "T1", "1.000", "1000001")
        ),
        ("a,binary,2\nb,binary,,a\nc,binary,1,b", "'c' has tier 1, .* of 'a', which has the later tier 2"),
        ("a,binary,2\nb,binary,1,,a=1", "'b' has tier 1, but derived_from or applies_if"),
    ],
)
def test_invalid_tier_names_the_cause(tmp_path, rows, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_text(tmp_path, f"name,type,tier,derived_from,applies_if\n{rows}\n")


def test_misspelled_column_is_refused(tmp_path):
    with pytest.raises(InputError, match="column 'tiers' would be ignored"):
        read_text(tmp_path, "name,type,tiers\na,binary,1\n")


@pytest.mark.parametrize("tier", [{"name": "absent", "number": 1}, {"name": "a", "number": -1}])
def test_invalid_tier_is_not_decoded(tier):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(msgspec.to_builtins(create_dictionary("ab")) | {"tiers": [tier]}, Dictionary)


@pytest.mark.parametrize("algorithm", ["fci", "pc", "iod"])
def test_column_gives_the_graph_of_the_same_tiers_as_knowledge(algorithm):
    result = search_with_tiers("a>b b>c", {"a": 5, "b": 20}, algorithm)
    assert "b --> c" in format_edges(result.edges)
    assert result == search_with_tiers("a>b b>c", {}, algorithm, tiers=(("a",), ("b",)))


def test_knowledge_orders_variables_within_a_tier_of_the_dictionary():
    result = search_with_tiers("a>b b>c a>c", {"a": 7, "b": 8, "c": 8}, tiers=(("b",), ("c",)))
    assert format_edges(result.edges) == {"a o-> b", "a o-> c", "b o-> c"}


@pytest.mark.parametrize(
    ("knowledge", "expected_message"),
    [
        ({"tiers": (("b",), ("a",))}, "puts 'b' before 'a', but the dictionary gives them the tiers 2 and 1"),
        ({"required": (("b", "a"),)}, "'b' a cause of 'a', which the dictionary's tier column rules out"),
    ],
)
def test_knowledge_that_contradicts_the_column_is_refused(knowledge, expected_message):
    with pytest.raises(InputError, match=expected_message):
        search_with_tiers("a>b", {"a": 1, "b": 2}, **knowledge)
