"""A default search, with privacy noise, on clinical shapes that make a test miss or invent an edge."""

from functools import partial
from itertools import combinations, pairwise

import numpy as np
import pytest

from fedcausal.protocol.dictionary import Derivation, Subgroup
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.accuracy_cases import add_noise, hide_values
from testbed.accuracy_harness import Case, find_errors, search_case

SITES = (250_000,) * 4
EFFECTS = [f"y{index}" for index in range(7)]


def draw_binary(rng, log_odds):
    return rng.random(len(log_odds)) < 1 / (1 + np.exp(-log_odds))


def get_status(graph, *pair):
    return next((edge.status for edge in graph.edges if {edge.source, edge.target} == set(pair)), "separated")


def list_false_claims(case, graph):
    return {kind: items for kind, items in find_errors(case, graph).items() if kind != "unresolved"}


def test_edge_that_the_bias_of_logistic_risks_cancels_is_not_separated():
    def generate_columns(rng, row_count, site_index):
        age, severity = rng.normal(size=(2, row_count))
        drug = draw_binary(rng, -3 + 1.5 * severity + 0.7 * age)
        death = draw_binary(rng, -5 + 1.5 * severity + age + np.log(0.7) * drug)
        return {"age": age, "severity": severity, "drug": drug, "death": death}

    assert get_status(search_case(Case(generate_columns, ""), SITES).graph, "drug", "death") != "separated"


def create_egfr_case(is_declared):
    def generate_columns(rng, row_count, site_index):
        age, male = rng.normal(60, 14, row_count), rng.random(row_count) < 0.5
        creatinine = np.exp(rng.normal(0.22 * male + 0.004 * (age - 85), 0.35))
        ratio = creatinine / np.where(male, 0.9, 0.7)
        egfr = 142 * ratio ** np.where(ratio > 1, -1.2, -0.27) * 0.9938**age
        death = draw_binary(rng, 0.03 * age + 0.3 * male - 0.02 * egfr - 2.2)
        return {"age": age, "male": male, "creatinine": creatinine, "egfr": egfr, "death": death}

    derivations = (Derivation("egfr", ("age", "creatinine", "male")),) * is_declared
    return Case(generate_columns, "", derivations=derivations)


@pytest.mark.parametrize("is_declared", [True, False])
def test_derived_variable_is_not_separated_from_its_effect_by_its_inputs(is_declared):
    graph = search_case(create_egfr_case(is_declared), SITES).graph

    assert get_status(graph, "egfr", "death") != "separated"
    assert get_status(graph, "creatinine", "death") != "adjacent"


@pytest.mark.parametrize("seed", [1, 5])
def test_declared_copy_in_another_unit_is_not_adjacent_to_the_effects_of_its_input(seed):
    def generate_columns(rng, row_count, site_index):
        scores = rng.normal(size=row_count)
        effects = {name: add_noise(rng, 0.6 * scores) for name in "xy"}
        return {"a": 70 + 8 * scores, "b": 2.2 * (70 + 8 * scores)} | effects

    case = Case(generate_columns, "", derivations=(Derivation("b", ("a",)),))
    graph = search_case(case, (100_000,) * 3, seed).graph

    assert {get_status(graph, cause, effect) for cause in "ab" for effect in "xy"} == {"unresolved"}


def test_cause_of_an_input_is_not_separated_by_the_derived_variable():
    def generate_columns(rng, row_count, site_index):
        height, education = rng.normal(size=(2, row_count))
        weight = add_noise(rng, 0.55 * height - 0.12 * education)
        return {"height": height, "education": education, "weight": weight, "bmi": weight - 0.55 * height}

    edges = "height>weight education>weight height>bmi weight>bmi"
    case = Case(generate_columns, edges, derivations=(Derivation("bmi", ("height", "weight")),))
    assert list_false_claims(case, search_case(case, (100_000,) * 2).graph) == {}


def test_threshold_flag_is_not_separated_from_its_effect():
    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        value = add_noise(rng, 0.3 * age)
        drug = draw_binary(rng, 0.6 * value + 0.4 * (value > 1) - 2.5)
        return {
            "age": age,
            "hba1c": value,
            "flag": value > 1,
            "drug": drug,
            "b12": add_noise(rng, -0.5 * drug),
        }

    edges = "age>hba1c hba1c>flag hba1c>drug flag>drug drug>b12"
    case = Case(generate_columns, edges, derivations=(Derivation("flag", ("hba1c",)),))
    assert list_false_claims(case, search_case(case, SITES[:2]).graph) == {}


def test_marker_does_not_separate_a_diagnosis_from_its_complication():
    def generate_columns(rng, row_count, site_index):
        columns = {}
        for index, odds_ratio in enumerate(np.linspace(1.3, 1.8, 10)):
            diagnosis = columns[f"d{index}"] = rng.random(row_count) < 0.14
            columns[f"m{index}"] = add_noise(rng, 3.0 * diagnosis)
            columns[f"c{index}"] = draw_binary(rng, -3.9 + np.log(odds_ratio) * diagnosis)
        return columns

    graph = search_case(Case(generate_columns, ""), (100_000,) * 12).graph

    assert "separated" not in {get_status(graph, f"d{index}", f"c{index}") for index in range(3, 10)}


def test_treatment_is_not_separated_by_a_set_without_its_indication():
    def generate_columns(rng, row_count, site_index):
        columns = {}
        for index, odds_ratio in enumerate(np.linspace(0.5, 0.75, 8)):
            indication = columns[f"i{index}"] = rng.random(row_count) < 0.15
            drug = columns[f"t{index}"] = draw_binary(rng, -2.5 + np.log(15) * indication)
            columns[f"o{index}"] = draw_binary(
                rng, -2.5 + np.log(2.5) * indication + np.log(odds_ratio) * drug
            )
        return columns

    settings = SearchSettings(knowledge=Knowledge(tiers=(("i*",), ("t*",), ("o*",))))
    graph = search_case(Case(generate_columns, ""), (100_000,) * 6, settings=settings).graph

    assert "separated" not in {get_status(graph, f"t{index}", f"o{index}") for index in range(8)}


def generate_exposure(prevalences, holders, rng, row_count, site_index):
    cause, drug = rng.normal(size=row_count), rng.random(row_count) < prevalences[site_index]
    columns = {"drug": drug, "injury": draw_binary(rng, -2.5 + 0.4 * cause + np.log(2) * drug)}
    return columns | ({"cause": cause} if site_index in holders else {})


@pytest.mark.parametrize(
    ("prevalences", "holders"),
    [((0.3, 0.001, 0.001, 0.001), range(4)), ((0.0005, 0.3, 0.3, 0.3), [0])],
    ids=["specialist_site", "separator_at_low_prevalence_site"],
)
def test_sites_with_few_exposed_patients_do_not_separate_an_edge(prevalences, holders):
    case = Case(partial(generate_exposure, prevalences, holders), "drug>injury cause>injury")
    assert list_false_claims(case, search_case(case, SITES).graph) == {}


def create_season_case(amplitude):
    def generate_columns(rng, row_count, site_index):
        time = rng.uniform(2012, 2024, row_count)
        return {"time": time} | {name: add_noise(rng, amplitude * np.cos(2 * np.pi * time)) for name in "xy"}

    return Case(generate_columns, "time>x time>y")


@pytest.mark.parametrize("amplitude", [0.3, 0.5])
def test_moderate_season_gives_no_false_claim(amplitude):
    case = create_season_case(amplitude)
    assert list_false_claims(case, search_case(case, SITES).graph) == {}


def create_sparse_season_case():
    def generate_columns(rng, row_count, site_index):
        time = rng.uniform(2021, 2024, row_count)
        columns = {f"other{index}": rng.normal(size=row_count) for index in range(8)} | {"time": time}
        for name, amplitude in ("x", 0.5), ("y", 0.25):
            values = add_noise(rng, amplitude * np.cos(2 * np.pi * time))
            columns[name] = np.where(rng.random(row_count) < 0.2, values, np.nan)
        return columns

    return Case(generate_columns, "time>x time>y")


def test_season_in_sparse_variables_is_rarely_separated():
    case = create_sparse_season_case()
    errors = [list_false_claims(case, search_case(case, (30_000,) * 3, seed).graph) for seed in range(1, 6)]
    assert {pair for item in errors for pairs in item.values() for pair in pairs} <= {"time-y"}
    assert errors.count({}) >= 4


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_bound_covers_a_season_that_the_profiles_cannot_show(seed):
    graph = search_case(create_sparse_season_case(), (8000,) * 3, seed).graph
    bounds = {(item.x, item.y): item.effect_upper for item in graph.separated}
    # The correlations of the two effects with the cosine.
    assert bounds.get(("time", "x"), 1) > 0.333 and bounds.get(("time", "y"), 1) > 0.174
    assert bounds["other0", "other1"] < 0.1


def test_variables_of_one_subgroup_are_not_adjacent_through_their_common_causes():
    def generate_columns(rng, row_count, site_index):
        (age, bmi), is_pregnant = rng.normal(size=(2, row_count)), rng.random(row_count) < 0.18
        columns = {name: hide_values(add_noise(rng, 0.4 * age + 0.3 * bmi), ~is_pregnant) for name in EFFECTS}
        return columns | {"age": age, "bmi": bmi, "pregnant": is_pregnant}

    edges = " ".join(f"{cause}>{name}" for cause in ("age", "bmi", "pregnant") for name in EFFECTS)
    case = Case(
        generate_columns, edges, subgroups=tuple(Subgroup(name, "pregnant", ("1",)) for name in EFFECTS)
    )

    assert list_false_claims(case, search_case(case, SITES[:2]).graph) == {}


@pytest.mark.parametrize("direct_effect", [0, 0.3])
def test_variables_of_one_subgroup_are_adjusted_for_a_mediator_of_all_records(direct_effect):
    def generate_columns(rng, row_count, site_index):
        dose, is_treated = rng.normal(size=row_count), rng.random(row_count) < 0.3
        pressure = add_noise(rng, 0.9 * dose * is_treated)
        members = {"dose": dose, "response": add_noise(rng, 0.6 * pressure + direct_effect * dose)}
        columns = {name: hide_values(values, ~is_treated) for name, values in members.items()}
        return columns | {"pressure": pressure, "treated": is_treated}

    subgroups = tuple(Subgroup(name, "treated", ("1",)) for name in ("dose", "response"))
    graph = search_case(Case(generate_columns, "", subgroups=subgroups), SITES[:2]).graph

    assert get_status(graph, "dose", "response") == ("adjacent" if direct_effect else "separated")


@pytest.mark.parametrize("deviation", [0.4, 2.5])
def test_common_cause_with_another_variance_in_a_subgroup_gives_no_edge(deviation):
    """The subgroup has more pairs than a search has regressions."""

    def generate_columns(rng, row_count, site_index):
        is_member = rng.random(row_count) < 0.3
        cause = rng.normal(size=row_count) * np.where(is_member, deviation, 1)
        columns = {name: hide_values(add_noise(rng, 0.7 * cause / deviation), ~is_member) for name in EFFECTS}
        return columns | {"cause": cause, "selector": is_member}

    subgroups = tuple(Subgroup(name, "selector", ("1",)) for name in EFFECTS)
    graph = search_case(Case(generate_columns, "", subgroups=subgroups), SITES[:2]).graph

    assert "adjacent" not in {get_status(graph, *pair) for pair in combinations(EFFECTS, 2)}


def test_treatments_of_one_sex_are_not_adjacent_through_their_common_cause():
    def generate_columns(rng, row_count, site_index):
        age, is_female = rng.normal(size=row_count), rng.random(row_count) < 0.5
        effects = {name: is_female & draw_binary(rng, 1.2 * age - 0.5) for name in EFFECTS}
        return effects | {"age": age, "female": is_female}

    case = Case(
        generate_columns, " ".join(f"{cause}>{name}" for cause in ("age", "female") for name in EFFECTS)
    )
    assert list_false_claims(case, search_case(case, SITES[:2]).graph) == {}


def test_subgroup_variable_that_is_0_outside_its_subgroup_separates_its_effects():
    def generate_columns(rng, row_count, site_index):
        is_smoker = rng.random(row_count) < 0.25
        dose = is_smoker * rng.gamma(4, 0.5, row_count)
        return {"smoker": is_smoker, "dose": dose} | {name: add_noise(rng, 0.5 * dose) for name in EFFECTS}

    case = Case(generate_columns, "", subgroups=(Subgroup("dose", "smoker", ("1",)),))
    graph = search_case(case, SITES[:2]).graph

    assert {get_status(graph, *pair) for pair in combinations(EFFECTS, 2)} == {"separated"}


def test_causes_of_a_variable_in_a_small_subgroup_are_adjacent():
    def generate_columns(rng, row_count, site_index):
        age, other = rng.normal(size=(2, row_count))
        is_admitted = draw_binary(rng, -4.5 + 0.6 * age)
        dose = hide_values(add_noise(rng, 0.25 * age + 0.08 * other), ~is_admitted)
        return {"age": age, "other": other, "admitted": is_admitted, "dose": dose}

    case = Case(generate_columns, "", subgroups=(Subgroup("dose", "admitted", ("1",)),))
    graph = search_case(case, (600_000,) * 3).graph

    assert {get_status(graph, cause, "dose") for cause in ("age", "other")} == {"adjacent"}


@pytest.mark.parametrize(
    ("affected_count", "site_count", "status"),
    [(1, 2, "unresolved"), (2, 5, "unresolved"), (3, 20, "unresolved"), (4, 5, "adjacent")],
)
def test_dependence_at_no_more_than_half_of_the_sites_is_unresolved(affected_count, site_count, status):
    def generate_columns(rng, row_count, site_index):
        drift = 0.5 * (site_index < affected_count) * rng.normal(size=row_count)
        return {name: add_noise(rng, drift) for name in "xy"}

    assert get_status(search_case(Case(generate_columns, ""), (30_000,) * site_count).graph, *"xy") == status


def test_referral_centres_do_not_join_independent_risk_factors():
    def generate_columns(rng, row_count, site_index):
        is_centre = site_index < 2
        factors = rng.normal(size=(3, row_count * (6 if is_centre else 1)))
        has_cancer = draw_binary(rng, factors.sum(axis=0) - 2)
        columns = dict(zip("abc", factors, strict=True)) | {"cancer": has_cancer}
        return {name: values[has_cancer] if is_centre else values for name, values in columns.items()}

    case = Case(generate_columns, "a>cancer b>cancer c>cancer")
    assert list_false_claims(case, search_case(case, (60_000,) * 8).graph) == {}


@pytest.mark.parametrize("shape", ["season", "pandemic", "detection_limit"])
def test_confounder_that_polynomials_cannot_represent_gives_no_false_claim(shape):
    def generate_columns(rng, row_count, site_index):
        z = rng.uniform(0, 12, row_count)
        shift = np.cos(2 * np.pi * z) if shape == "season" else 2.0 * (np.abs(z - 8.6) < 0.4)
        if shape == "detection_limit":
            z = np.exp(rng.normal(5.0 * (rng.random(row_count) < 0.03) - 5.5)).clip(0.01)
            shift = 0.7 * np.log(z)
        return {"z": z} | {name: add_noise(rng, shift) for name in EFFECTS}

    case = Case(generate_columns, " ".join(f"z>{name}" for name in EFFECTS))
    assert list_false_claims(case, search_case(case, (1_000_000,)).graph) == {}


@pytest.mark.parametrize("seed", range(1, 4))
def test_ordinal_confounder_with_irregular_levels_gives_no_false_claim(seed):
    def generate_columns(rng, row_count, site_index):
        shares, effects = 1 / np.arange(2, 32), np.random.default_rng(30).normal(size=(8, 30))
        z = rng.choice(30, row_count, p=shares / shares.sum())
        return {"z": z} | {
            name: add_noise(rng, 0.7 * (effects[7 - i] + effects[0])[z]) for i, name in enumerate(EFFECTS)
        }

    case = Case(generate_columns, " ".join(f"z>{name}" for name in EFFECTS), {"z": ("ordinal", 30)})
    assert list_false_claims(case, search_case(case, (500_000,), seed).graph) == {}


@pytest.mark.parametrize("seed", range(1, 5))
def test_edge_that_a_substudy_could_separate_is_not_adjacent(seed):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        return {name: add_noise(rng, 0.15 * z) for name in "xy"} | ({} if site_index else {"z": z})

    graph = search_case(Case(generate_columns, ""), (3_000, 500_000, 500_000), seed).graph

    assert get_status(graph, *"xy") != "adjacent"


@pytest.mark.parametrize("seed", range(1, 5))
def test_path_that_a_substudy_underestimates_leaves_no_adjacent_edge(seed):
    """The substudy's sample has 59% of the path through z, which is about two standard errors less."""

    def generate_columns(rng, row_count, site_index):
        if site_index:
            z = rng.normal(size=row_count)
            return {name: add_noise(rng, 0.15 * z) for name in "xy"}
        z, first, second = np.linalg.qr(rng.normal(size=(row_count, 3)))[0].T * np.sqrt(row_count)
        return {"x": 0.12 * z + first, "y": 0.11 * z + second, "z": z}

    graph = search_case(Case(generate_columns, ""), (3_000, 1_500_000), seed).graph

    assert get_status(graph, *"xy") != "adjacent"


def test_iod_adds_no_mark_that_replicates_lack():
    def generate_columns(rng, row_count, site_index):
        columns, values = {}, np.zeros(row_count)
        for name in "abcde":
            values = columns[name] = draw_binary(rng, -2.2 + np.log(1.5) * values)
        return columns

    case = Case(generate_columns, " ".join(map(">".join, pairwise("abcde"))))
    for seed in range(1, 5):
        graph = search_case(case, SITES, seed, settings=SearchSettings(algorithm="iod")).graph
        assert "wrong_marks" not in find_errors(case, graph)


def test_iod_calls_no_pair_adjacent_without_support():
    def generate_columns(rng, row_count, site_index):
        factor = rng.normal(size=row_count)
        return {name: add_noise(rng, 0.23 * factor) for name in "abcde"}

    graph = search_case(
        Case(generate_columns, ""), (5_000,) * 4, settings=SearchSettings(algorithm="iod")
    ).graph

    assert any(edge.support < 0.8 for edge in graph.edges)
    assert all(edge.support >= 0.8 for edge in graph.edges if edge.status == "adjacent")
