"""The study file's validation, digest and dictionary."""

import pytest

from fedcausal.ingest.omop.study_dictionary import load_dictionary
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.errors import InputError

COHORT = '[cohort]\nindex = { domain = "drug", concepts = [1, 2] }\n[variables]\n'
ULCER = 'ulcer = { aggregate = "any", domain = "condition", concepts = [3, 4], window = [-inf, -1] }\n'
AGE = 'age = { aggregate = "age" }\n'


@pytest.fixture
def load_text(tmp_path):
    def write_and_load(text):
        (tmp_path / "study.toml").write_text(text)
        return load_dictionary(tmp_path / "study.toml")

    return write_and_load


def define_variable(name, aggregate, window, other=""):
    return f'{name} = {{ aggregate = "{aggregate}", domain = "drug", window = {window}{other} }}\n'


def test_windows_give_types_horizons_and_tiers(load_text):
    dictionary = load_text(
        COHORT
        + AGE
        + define_variable("old", "any", [-730, -366])
        + define_variable("recent", "count", [-365, -30])
        + define_variable("overlapping", "any", [-30, -1], ', description = "A drug", applies_if = "old=1"')
        + define_variable("last_week", "any", [-7, -1])
        + define_variable("treatment", "any", [0, 0])
        + define_variable("visits", "count", [1, 90])
        + define_variable("stroke", "time_to_first", [31, 365])
        + define_variable("cancer", "time_to_first", [0, 999], ", tiered = false")
    )
    assert dictionary.group_tiers() == {
        0: ["age"],
        1: ["old"],
        2: ["last_week", "overlapping", "recent"],
        3: ["treatment"],
        4: ["stroke", "visits"],
    }
    assert dictionary.follow_ups == (
        FollowUp("cancer", "cancer_days", 1000),
        FollowUp("stroke", "stroke_days", 335),
        FollowUp("visits", "visits_days", 90),
    )
    assert dictionary.counts == ("recent", "visits") and dictionary.subgroups[0].selector == "old"
    assert dictionary.get_annotation("overlapping").description == "A drug"
    assert dictionary.get_annotation("age").unit == "years"


def test_digest_changes_only_with_the_definitions(load_text):
    text = COHORT + ULCER + AGE
    digest = load_text(text).study_digest
    # Sites of different releases must agree, unless EXTRACTION_VERSION changes.
    assert digest == "cb7a5380ec67ba05cb6b322030f3b07234c1543a92b3c7e74f4744b81df4c094"
    respelled = ULCER.replace("[3, 4]", '[4, 3], descendants = true, description = "x", tiered = false')
    assert load_text(f"# A comment\n{COHORT}{AGE}{respelled}").study_digest == digest
    for old, new in [
        ("[3, 4]", "[3]"),
        ("[3, 4]", "[3, 4], descendants = false"),
        ("[3, 4]", "[3, 4], excluded_concepts = [5]"),
        ("-inf", "-365"),
        ('"any"', '"count"'),
        ('"condition"', '"observation"'),
        ("[1, 2]", "[1]"),
        ("[variables]", "prior_observation_days = 1\n[variables]"),
    ]:
        assert load_text(text.replace(old, new)).study_digest != digest, new


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (COHORT, "declares 0 variables"),
        ("[variables]\n" + AGE, "missing required field `cohort`"),
        ("[cohort]\n[variables]\n" + AGE, "either index or definition_id"),
        (COHORT + AGE + AGE, "invalid study file"),
        (COHORT + ULCER.replace("concepts", "concept"), r"\[variables.ulcer\].*unknown field `concept`"),
        (COHORT + ULCER.replace("[3, 4]", '["3) OR (1 = 1"]'), r"Expected `int`.*concepts"),
        (COHORT + ULCER.replace("[3, 4]", "[]"), "length >= 1.*concepts"),
        (COHORT + ULCER.replace('"any"', '"mean"'), "'mean'.*aggregate"),
        (COHORT + ULCER.replace('"condition"', '"person; --"'), "domain"),
        (COHORT + ULCER.replace('"condition"', '"death"'), "time_to_first"),
        (COHORT + ULCER.replace("-inf", "5"), "ends before it starts"),
        (COHORT + ULCER.replace("-1]", "inf]"), "window"),
        (COHORT + ULCER.replace('"any"', '"time_to_first"'), "from day 0 or later"),
        (COHORT + ULCER.replace('"any"', '"last_value"').replace("condition", "measurement"), "`unit`"),
        (COHORT + AGE.replace("age =", "Person_ID ="), "would be the same column"),
        (COHORT + AGE.replace("age =", '" age" ='), "starts or ends with a space"),
        (
            COHORT + AGE.replace("age =", "a_days =") + define_variable("a", "time_to_first", [1, 9]),
            "time of",
        ),
    ],
)
def test_invalid_file_is_refused_with_its_cause(load_text, text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        load_text(text)
