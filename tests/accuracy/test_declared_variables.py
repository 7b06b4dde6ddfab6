"""Small studies, with privacy noise, of derived variables, subgroups and shared risk scores."""

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Derivation, Subgroup
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise, create_random_network, hide_values
from testbed.accuracy_harness import Case, build_study, find_errors, search_case
from tests.accuracy.test_clinical_shapes import SITES, draw_binary, get_status


@pytest.mark.parametrize(
    ("kind", "seed", "row_counts", "pair"),
    [
        ("mixed", 7005, (100_000, 20_000, 50_000), ("v06", "v08")),
        ("linear", 7017, (30_000, 20_000, 25_000), ("v01", "v07")),
        ("mixed", 7012, (100_000, 20_000, 50_000), ("v09", "v10")),
    ],
)
def test_imprecise_separator_is_replaced_by_a_tighter_one(kind, seed, row_counts, pair):
    case = create_random_network(kind, 15, seed)
    sites = PooledSites(*build_study(case, row_counts, seed=1), seed=0, thread_count=1)

    assert get_status(run_reference(sites).graph, *pair) == "separated"


def test_threshold_flag_separates_its_input_from_its_effect():
    def generate_columns(rng, row_count, site_index):
        value = rng.normal(size=row_count)
        return {"value": value, "flag": value > 1, "dose": add_noise(rng, 0.5 * (value > 1))}

    case = Case(generate_columns, "", derivations=(Derivation("flag", ("value",)),))
    graph = search_case(case, SITES[:2]).graph

    assert (get_status(graph, "value", "dose"), get_status(graph, "flag", "dose")) == (
        "separated",
        "adjacent",
    )


def test_treatment_of_one_sex_is_not_adjacent_to_the_variables_of_a_subgroup():
    members, drugs = [f"member{index}" for index in range(5)], [f"drug{index}" for index in range(5)]

    def generate_columns(rng, row_count, site_index):
        is_female, has_diabetes = rng.random(row_count) < 0.5, rng.random(row_count) < 0.2
        columns = {name: hide_values(add_noise(rng, 0.8 * is_female), ~has_diabetes) for name in members}
        columns |= {name: is_female & draw_binary(rng, 2.5 * has_diabetes - 2.5) for name in drugs}
        return columns | {"female": is_female, "diabetes": has_diabetes}

    edges = " ".join(f"{cause}>{name}" for cause in ("female", "diabetes") for name in members + drugs)
    case = Case(
        generate_columns, edges, subgroups=tuple(Subgroup(name, "diabetes", ("1",)) for name in members)
    )

    assert "false" not in find_errors(case, search_case(case, SITES[:2]).graph)


@pytest.mark.parametrize("is_binary", [False, True])
def test_effects_of_one_risk_score_are_not_adjacent(is_binary):
    causes = [f"cause{index:02}" for index in range(12)]

    def generate_columns(rng, row_count, site_index):
        values = rng.normal(size=(len(causes), row_count))
        score = values.sum(axis=0) / np.sqrt(len(causes))
        rate = draw_binary(rng, 1.3 * score - 2) if is_binary else add_noise(rng, 0.8 * score)
        return dict(zip(causes, values, strict=True), death=draw_binary(rng, 1.3 * score - 2.7), rate=rate)

    case = Case(generate_columns, " ".join(f"{cause}>death {cause}>rate" for cause in causes))

    assert "false" not in find_errors(case, search_case(case, (200_000,) * 3).graph)


def test_derived_variable_and_one_input_do_not_cause_the_effects_of_an_omitted_input():
    effects = [f"effect{index}" for index in range(4)]

    def generate_columns(rng, row_count, site_index):
        age, sex, diet = rng.normal(size=(3, row_count))
        creatinine = add_noise(rng, 0.5 * sex + 0.5 * diet)
        columns = {"age": age, "sex": sex, "diet": diet, "creatinine": creatinine, "egfr": -creatinine - age}
        return columns | {name: add_noise(rng, 0.6 * age) for name in effects}

    edges = "sex>creatinine diet>creatinine creatinine>egfr age>egfr " + " ".join(
        f"age>{name}" for name in effects
    )
    case = Case(generate_columns, edges, derivations=(Derivation("egfr", ("age", "creatinine")),))
    settings = SearchSettings(variables=("sex", "diet", "creatinine", "egfr", *effects))

    errors = find_errors(case, search_case(case, SITES[:2], settings=settings).graph)

    assert not errors.keys() & {"false", "wrong_marks"}


@pytest.mark.parametrize(
    ("treatment_count", "is_binary", "seed"), [(1, False, 4), (3, True, 43)], ids=["one_end", "both_ends"]
)
def test_treatment_of_one_sex_is_not_adjacent_to_other_effects_of_its_indication(
    treatment_count, is_binary, seed
):
    treatments, others = (
        [f"t{index}" for index in range(treatment_count)],
        [f"u{index}" for index in range(8)],
    )

    def generate_columns(rng, row_count, site_index):
        is_female, age = rng.random(row_count) < 0.5, rng.normal(size=row_count)
        has_disease = draw_binary(rng, -2 + 0.5 * age - 0.6 * is_female)
        log_odds = 3.2 * has_disease + 0.5 * age
        columns = {name: is_female & draw_binary(rng, log_odds - 2) for name in treatments}
        for name in others:
            columns[name] = (
                draw_binary(rng, log_odds - 4 + 0.8 * is_female)
                if is_binary
                else add_noise(rng, 0.96 * has_disease + 0.8 * is_female + 0.3 * age)
            )
        return columns | {"f": is_female, "age": age, "d": has_disease}

    edges = " ".join(f"{cause}>{name}" for cause in ("f", "d", "age") for name in treatments + others)
    case = Case(generate_columns, f"f>d age>d {edges}")

    assert "false" not in find_errors(case, search_case(case, (300_000,) * 3, seed).graph)


@pytest.mark.parametrize("derive", [np.subtract, np.divide])
@pytest.mark.parametrize(
    ("slopes", "expected"),
    [
        ((0.3, 0.1, 0), ["unresolved"] * 3),
        ((0.1, 0.3, 0), ["unresolved"] * 3),
        ((0.3, 0, 0), ["adjacent", "separated", "separated"]),
        ((0, 0, 0.3), ["separated", "separated", "adjacent"]),
    ],
)
def test_derived_variable_does_not_replace_two_inputs_that_both_have_an_effect(derive, slopes, expected):
    def generate_columns(rng, row_count, site_index):
        first, second, other = rng.normal(size=(3, row_count))
        sbp, dbp = 130 + 18 * first, 80 + 11 * (0.7 * first + 0.71 * second)
        columns = {"sbp": sbp, "dbp": dbp, "pressure": derive(sbp, dbp)}
        mean = np.dot(slopes, [values / values.std() for values in columns.values()]) + 0.4 * other
        return columns | {"other": other, "outcome": add_noise(rng, mean)}

    case = Case(generate_columns, "", derivations=(Derivation("pressure", ("dbp", "sbp")),))
    graph = search_case(case, (150_000,) * 3).graph

    assert [get_status(graph, name, "outcome") for name in ("sbp", "dbp", "pressure")] == expected


@pytest.mark.parametrize("seed", [3, 8])
def test_derived_cause_is_not_separated_by_the_inputs_that_fix_it(seed):
    def generate_columns(rng, row_count, site_index):
        sbp, dbp, other, error = rng.normal(size=(4, row_count))
        is_treated = (sbp > 0.55) | (dbp > 0.9)
        outcome = 0.3 * sbp + 0.3 * dbp - 0.5 * is_treated + 0.4 * other + error
        return {"sbp": sbp, "dbp": dbp, "treated": is_treated, "other": other, "outcome": outcome}

    case = Case(generate_columns, "", derivations=(Derivation("treated", ("dbp", "sbp")),))
    graph = search_case(case, (3000,) * 4, seed).graph

    assert [item for item in graph.separated if item.effect_upper == 0] == []


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("log_odds_ratio", [0.04, 0.06, 0.08])
def test_derived_variable_is_separated_from_the_cause_of_its_inputs(log_odds_ratio):
    def generate_columns(rng, row_count, site_index):
        cause = rng.random(row_count) < 0.5
        first, second = draw_binary(rng, log_odds_ratio * cause), draw_binary(rng, 1.5 * cause - 1)
        return {"cause": cause, "first": first, "second": second, "both": first & second}

    case = Case(generate_columns, "", derivations=(Derivation("both", ("first", "second")),))
    settings = SearchSettings(knowledge=Knowledge(tiers=(("cause",), ("first", "second", "both"))))
    graph = search_case(case, (300_000,) * 2, settings=settings).graph

    assert get_status(graph, "both", "cause") == "separated"


@pytest.mark.parametrize("seed", [77, 70, 323, 354])
def test_weighted_mean_does_not_replace_inputs_whose_effects_are_nearly_proportional_to_its_weights(seed):
    def generate_columns(rng, row_count, site_index):
        first, second, other, error = rng.normal(size=(4, row_count))
        a, b = 130 + 18 * first, 80 + 11 * second
        outcome = 0.3 * first + 0.3 * second + 0.4 * other + error
        return {"a": a, "b": b, "d": (a + 2 * b) / 3, "o": other, "y": outcome}

    case = Case(generate_columns, "", derivations=(Derivation("d", ("a", "b")),))

    graph = search_case(case, (10_000,) * 3, seed).graph

    assert get_status(graph, "d", "y") != "adjacent"
    assert {get_status(graph, name, "y") for name in "ab"} <= {"adjacent", "unresolved"}


def create_count_case(slopes, declaration):
    """`declaration` has the type of the input c, which is continuous by default."""

    def generate_columns(rng, row_count, site_index):
        a, b, c, other = rng.normal(size=(4, row_count))
        columns = {"a": a > 0.4, "b": 0.7 * a + 0.71 * b > 0.4, "c": c > 0.4}
        columns["d"] = sum(values.astype(float) for values in columns.values())
        mean = np.dot(slopes, [values / values.std() for values in columns.values()]) + 0.4 * other
        return columns | {"c": columns["c"].astype(float), "o": other, "y": add_noise(rng, mean)}

    level_counts = {"d": ("ordinal", 4)} | declaration
    return Case(generate_columns, "", level_counts, derivations=(Derivation("d", ("a", "b", "c")),))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("slopes", "expected"), [((0.32, 0.25, -0.17, 0), "unresolved"), ((0, 0, 0, 0.3), "adjacent")]
)
def test_ordinal_count_does_not_replace_the_conditions_that_it_counts(slopes, expected, seed):
    case = create_count_case(slopes, {"c": ("binary", 2)})

    assert get_status(search_case(case, (200_000,) * 3, seed).graph, "d", "y") == expected


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("declaration", [{}, {"c": ("ordinal", 4)}], ids=["continuous", "unused_levels"])
def test_ordinal_count_does_not_replace_its_inputs_with_any_declaration(declaration, seed):
    case = create_count_case((0.32, 0.25, -0.17, 0), declaration)

    assert get_status(search_case(case, (200_000,) * 3, seed).graph, "d", "y") == "unresolved"


@pytest.mark.parametrize("seed", [8, 10])
def test_flag_of_two_conditions_does_not_replace_the_one_with_the_weaker_effect(seed):
    def generate_columns(rng, row_count, site_index):
        first, second, other = rng.normal(size=(3, row_count))
        a, b = first > 0.6, 0.7 * first + 0.71 * second > 0.6
        return {"a": a, "b": b, "d": a | b, "o": other, "y": add_noise(rng, 0.7 * a + 0.2 * b + 0.4 * other)}

    case = Case(generate_columns, "", derivations=(Derivation("d", ("a", "b")),))

    assert get_status(search_case(case, (30_000,) * 3, seed).graph, "d", "y") != "adjacent"


@pytest.mark.parametrize(
    ("slopes", "is_adjacent", "seed"),
    [
        *(((0, 0.2), True, seed) for seed in range(3)),
        *(((0.05, 0), False, seed) for seed in range(3)),
    ],
)
def test_weak_effect_of_a_threshold_flag_is_adjacent_if_its_input_cannot_explain_it(
    slopes, is_adjacent, seed
):
    def generate_columns(rng, row_count, site_index):
        value = rng.normal(size=row_count)
        return {"value": value, "flag": value > 1, "dose": add_noise(rng, np.dot(slopes, [value, value > 1]))}

    case = Case(generate_columns, "", derivations=(Derivation("flag", ("value",)),))
    graph = search_case(case, (100_000,) * 3, seed).graph

    assert (get_status(graph, "flag", "dose") == "adjacent") == is_adjacent


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("age_slope", "odds_ratio", "is_separated"),
    [
        (0.9, 1, True),
        (1.2, 1, True),
        *((slope, ratio, False) for slope in (0.9, 1.2) for ratio in (1.3, 0.77)),
    ],
)
def test_subgroup_condition_is_separated_by_its_only_common_cause(age_slope, odds_ratio, is_separated, seed):
    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        is_admitted = draw_binary(rng, age_slope * age - 0.4)
        is_ventilated = draw_binary(rng, 0.5 * age - 1.8)
        log_odds = age - 1.7 + np.log(odds_ratio) * (is_admitted & is_ventilated)
        ventilation = hide_values(is_ventilated.astype(float), ~is_admitted)
        return {"age": age, "icu": is_admitted, "ventilation": ventilation, "y": draw_binary(rng, log_odds)}

    subgroups = (Subgroup("ventilation", "icu", ("1",)),)
    case = Case(generate_columns, "", {"ventilation": ("binary", 2)}, subgroups=subgroups)
    graph = search_case(case, (300_000,) * 3, seed).graph

    assert (get_status(graph, "ventilation", "y") == "separated") == is_separated


@pytest.mark.parametrize("seed", range(4))
def test_flag_does_not_replace_an_input_whose_effect_starts_near_its_threshold(seed):
    def generate_columns(rng, row_count, site_index):
        value = rng.normal(size=row_count)
        return {"value": value, "flag": value > 2, "y": add_noise(rng, 0.5 * np.maximum(value - 1.6, 0))}

    case = Case(generate_columns, "", derivations=(Derivation("flag", ("value",)),))

    assert get_status(search_case(case, (60_000,) * 3, seed).graph, "flag", "y") != "adjacent"


def test_cause_of_a_main_input_is_not_adjacent_to_the_derived_variable():
    def generate_columns(rng, row_count, site_index):
        age, height, error = rng.normal(size=(3, row_count))
        education = add_noise(rng, 0.3 * age)
        weight = 78 * np.exp(0.09 * height + 0.03 * age - 0.02 * education + 0.17 * error)
        height = 1.7 + 0.08 * height
        return {
            "age": age,
            "education": education,
            "height": height,
            "weight": weight,
            "bmi": weight / height**2,
        }

    case = Case(generate_columns, "", derivations=(Derivation("bmi", ("height", "weight")),))
    for seed in range(1, 7):
        graph = search_case(case, (20_000,) * 3, seed).graph
        assert get_status(graph, "bmi", "education") != "adjacent"
        assert get_status(graph, "education", "weight") != "separated"
