import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable, load_table
from fedcausal.protocol.dictionary_file import format_dictionary, read_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population_definition import apply_population, parse_population
from fedcausal.queries.executor import apply_declarations

DICTIONARY_TEXT = """name,type,levels,applies_if,time,horizon,cut_points
age,continuous,,,,,65|0.1|50
bmi,continuous,,,,,
entry,date,,,,,2020-01-01
female,binary,,,,,
pregnant,binary,,female=1,,,
home region,categorical,"north|it's|and|a ""b"" c",,,,
stage,ordinal,I|II|III|IV,,,,
stroke,event,,,years,5,
"""


def read_text(directory, text):
    (path := directory / "variables.csv").write_text(text)
    return read_dictionary(path)


@pytest.fixture
def dictionary(tmp_path):
    return read_text(tmp_path, DICTIONARY_TEXT)


def test_cut_points_are_written_back_and_change_no_cohort_id(dictionary, tmp_path):
    assert dictionary.get_cut_points("age") == (0.1, 50, 65)
    assert read_text(tmp_path, format_dictionary(dictionary)) == dictionary
    assert not dictionary.select_definitions(dictionary.names).cut_points


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("age,continuous,0,120,old", "line 2: the cut point 'old' of 'age'"),
        ("age,continuous,0,120,65|65", "distinct cut points"),
        ("age,continuous,0,120,130", "not above its upper bound"),
        ("age,binary,,,1", "cannot have cut points"),
        ("entry,date,,,2020", "YYYY-MM-DD"),
    ],
)
def test_invalid_cut_points_are_refused(tmp_path, row, message):
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, f"name,type,lower,upper,cut_points\n{row}\n")


@pytest.mark.parametrize(
    ("definition", "expected"),
    [
        ("female==1 AND age>=65.0", "age >= 65 and female = 1"),
        ("age < 65 and age >= 0.1 and age >= 50", "age >= 50 and age < 65"),
        ("stage > I and stage != III", "stage in (II, IV)"),
        ("stage not in (IV, I)", "stage in (II, III)"),
        ("entry < 2020-01-01", "entry < 2020-01-01"),
        ("'home region' <> north", '"home region" in ("it\'s", "and", "a ""b"" c")'),
    ],
)
def test_definition_has_one_canonical_text(dictionary, definition, expected):
    population = parse_population("name", definition, dictionary)
    assert population.format_definition() == expected
    assert parse_population("name", expected, dictionary) == population


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        ("", "expected a variable in the definition, but found its end"),
        ("female = 1 or age >= 65", "expected 'and' in the definition, but found 'or'"),
        ("female = 'open", "expected a value"),
        ("stage in (I", "expected ',' or"),
        ("sex = 1", "'sex' is not in the dictionary"),
        ("female = 2", "'2' is not a level of 'female'"),
        ("age >= 66", r"not a declared cut point of 'age' \(0.1\|50\|65\)"),
        ("age >= nan", "not a declared cut point"),
        ("age > 65", "takes '>=' or '<'"),
        ("bmi >= 30", "has no cut points"),
        ("'home region' < and", "have no order"),
        ("stage < I", "no level of 'stage'"),
        ("age >= 65 and age < 50", "no value of 'age'"),
        ("female in (0, 1)", "holds for all of its levels"),
        ("stroke = 1", "follow-up time"),
    ],
)
def test_invalid_definition_names_its_cause(dictionary, definition, message):
    with pytest.raises(InputError, match=message):
        parse_population("name", definition, dictionary)


def test_selected_records_follow_the_definition_and_are_disjoint_if_it_says_so(dictionary):
    generator, row_count = np.random.default_rng(0), 1000
    age = generator.choice([0, 0.1, 49.99, 50, 65, 80, np.nan], row_count).astype(np.float32)
    female, pregnant = generator.choice([0, 1, MISSING_CODE], (2, row_count)).astype(np.uint8)
    columns = {
        "age": age,
        "bmi": np.arange(row_count, dtype=np.float32),
        "female": female,
        "pregnant": pregnant,
    }
    expected_masks = {
        "age >= 0.1": age > 0.05,
        "age < 50": age < 50,
        "age >= 50 and age < 65": age == 50,
        "age >= 65 and female != 1": (age >= 65) & (female == 0),
        "female = 1": female == 1,
        "pregnant = 0": (pregnant == 0) & (female == 1),
    }
    populations = {text: parse_population("name", text, dictionary) for text in expected_masks}
    for text, population in populations.items():
        table = apply_declarations(
            MemoryTable(columns, 7), apply_population(dictionary, population), list(columns)
        )
        assert table.row_count == expected_masks[text].sum()
        assert load_table(table).columns["bmi"].tolist() == np.flatnonzero(expected_masks[text]).tolist()
    disjoint_pairs = [
        (a, b) for a in populations for b in populations if populations[a].is_disjoint(populations[b])
    ]
    assert len(disjoint_pairs) == 8
    assert not any((expected_masks[a] & expected_masks[b]).any() for a, b in disjoint_pairs)
