import pytest

from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.coordinator.searches.stored_roster import is_equivalent
from fedcausal.protocol.dictionary import Annotation
from fedcausal.protocol.dictionary_file import read_dictionary, write_dictionary
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.errors import InputError

ANNOTATED = 'name,type,unit,description\nldl,continuous,mmol/L,"=LDL,\n fasting"\nsex,binary,NA,\n'


def parse_dictionary(directory, text):
    (directory / "variables.csv").write_text(text)
    return read_dictionary(directory / "variables.csv")


def test_units_and_descriptions_survive_a_round_trip(tmp_path):
    dictionary = parse_dictionary(tmp_path, ANNOTATED)
    assert dictionary.annotations == (Annotation("ldl", "mmol/L", "=LDL, fasting"),)
    assert dictionary.get_annotation("sex") == Annotation("sex")
    write_dictionary(tmp_path / "copy.csv", dictionary)
    assert "'=LDL" in (tmp_path / "copy.csv").read_text()
    assert read_dictionary(tmp_path / "copy.csv") == dictionary
    assert dictionary.select_variables(["ldl"]).annotations == dictionary.annotations


def test_annotations_change_no_approval_or_cohort_definition(tmp_path):
    plain = parse_dictionary(tmp_path, "name,type\nldl,continuous\nsex,binary\n")
    annotated = parse_dictionary(tmp_path, ANNOTATED)
    assert b"annotations" not in encode_canonical(plain)
    assert compute_dictionary_digest(plain) == compute_dictionary_digest(annotated)
    assert annotated.select_definitions(annotated.names) == plain
    assert is_equivalent(plain, annotated)


def test_an_oversized_unit_is_refused(tmp_path):
    with pytest.raises(InputError, match="the unit of 'ldl' has 201 characters; the limit is 200"):
        parse_dictionary(tmp_path, f"name,type,unit\nldl,continuous,{'g' * 201}\n")
