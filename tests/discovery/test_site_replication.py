"""Differences between sites become no edges, and edges that the sites replicate stay."""

from itertools import pairwise

import numpy as np
import pytest

from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.accuracy_cases import add_noise, draw_binary
from testbed.accuracy_harness import Case, find_errors, search_case
from testbed.moment_studies import Study

EFFECTS = ("a", "b", "c")
FORK = "cause>a cause>b cause>c"


def find_edge(graph, *pair):
    return next(edge for edge in graph.edges if (edge.source, edge.target) == pair)


def assert_fork_is_recovered(case, row_counts):
    """No claim is wrong, and every true edge is `adjacent`."""
    result = search_case(case, row_counts)
    errors = find_errors(case, result.graph)
    assert errors.keys() <= {"unresolved"}
    assert all(item.endswith("(no edge)") for item in errors.get("unresolved", ()))
    return result


def create_assay_case(error_site_count):
    def generate_columns(rng, row_count, site_index):
        cause = rng.normal(size=row_count)
        error = 0.6 * rng.normal(size=row_count) * (site_index < error_site_count)
        return {"cause": cause + error} | {name: add_noise(rng, 0.8 * cause) for name in EFFECTS}

    return Case(generate_columns, FORK)


@pytest.mark.parametrize(
    ("error_site_count", "row_counts"), [(2, (300_000,) * 2 + (10_000,) * 6), (17, (30_000,) * 36)]
)
def test_measurement_error_at_a_minority_of_sites_gives_no_edge(error_site_count, row_counts):
    graph = assert_fork_is_recovered(create_assay_case(error_site_count), row_counts).graph

    for edge in graph.edges:
        assert edge.status == "adjacent" or (edge.support <= 0.6 and edge.grade != "probable")


def test_cohorts_of_one_site_count_as_one_site():
    rng, site_indices = np.random.default_rng(1), [0] * 12 + [1, 2, 3]
    causes = rng.normal(size=(len(site_indices), 20_000))
    cohorts = [
        {"x": x, "y": add_noise(rng, 0.2 * x * (index == 0))}
        for x, index in zip(causes, site_indices, strict=True)
    ]

    assert Study(cohorts, site_indices=site_indices).compute_record("x", "y")["minority_odds"] > 10
    assert Study(cohorts).compute_record("x", "y")["minority_odds"] < 1


def test_sites_without_the_deciding_set_refute_an_edge():
    """Only the two sites with the error hold `extra`, which is another cause of each effect."""

    def generate_columns(rng, row_count, site_index):
        cause, *extras = rng.normal(size=(3, row_count))
        columns = {name: add_noise(rng, 0.8 * cause + 0.4 * extras[i]) for i, name in enumerate("ab")}
        if site_index > 1:
            return columns | {"cause": cause}
        error = 0.6 * rng.normal(size=row_count)
        return columns | {"cause": cause + error, "extra_a": extras[0], "extra_b": extras[1]}

    case = Case(generate_columns, "cause>a cause>b extra_a>a extra_b>b")
    result = assert_fork_is_recovered(case, (200_000,) * 2 + (20_000,) * 6)

    edge = find_edge(result.graph, "a", "b")
    assert edge.status_reason.startswith("the sites disagree") and edge.doubtful_test.given == ("cause",)
    assert (edge.support, edge.grade) == (0.2, "possible")
    concealed = Concealment(result.inspector.roster, ["site00"]).conceal_finding(edge)
    assert concealed.status == "unresolved" and "site" not in concealed.status_reason


@pytest.mark.parametrize("site_count", [2, 3, 8])
def test_edge_whose_slope_differs_between_sites_stays_beside_a_strong_path(site_count):
    def generate_columns(rng, row_count, site_index):
        cause = rng.normal(size=row_count)
        a = add_noise(rng, 0.8 * cause)
        slope = (0.1, 0.2, 0.14, 0.07, 0.25, 0.12, 0.17, 0.09)[site_index]
        return {"cause": cause, "a": a, "b": add_noise(rng, 0.8 * cause + slope * a)}

    case = Case(generate_columns, "cause>a cause>b a>b")

    assert find_errors(case, search_case(case, (50_000,) * site_count).graph) == {}


def test_edge_that_no_small_site_shows_by_itself_is_replicated():
    rng = np.random.default_rng(2)
    sites = [{"x": x, "y": add_noise(rng, 0.025 * x)} for x in rng.normal(size=(60, 6000))]

    assert Study(sites).compute_record("x", "y")["minority_odds"] < 1


def test_level_effects_that_differ_between_sites_give_no_edge():
    def generate_columns(rng, row_count, site_index):
        wards, effects = rng.integers(0, 12, row_count), rng.normal(size=12)
        effects = 0.5 * (effects - effects.mean()) / effects.std()
        return {"cause": wards} | {name: add_noise(rng, effects[wards]) for name in EFFECTS}

    assert_fork_is_recovered(Case(generate_columns, FORK, {"cause": ("categorical", 12)}), (150_000,) * 6)


def test_level_effects_that_differ_between_noisy_sites_give_no_edge():
    """A family damps such a site's own level effects. Each effect has them with either sign."""
    signs = np.array([[1, 1, -1], [1, -1, 1], [-1, 1, 1], [1, -1, -1]])

    def generate_columns(rng, row_count, site_index):
        wards, effects = rng.integers(0, 12, row_count), rng.normal(size=12)
        effects = 0.5 * (effects - effects.mean()) / effects.std()
        return {"ward": wards} | {
            name: add_noise(rng, 2.25 * wards / 12 + sign * effects[wards])
            for name, sign in zip("abcd", signs[:, site_index], strict=True)
        }

    case = Case(generate_columns, "ward>a ward>b ward>c ward>d", {"ward": ("categorical", 12)})
    settings = SearchSettings(knowledge=Knowledge(tiers=(("ward",), tuple("abcd"))))

    for seed in range(1, 31):
        assert "false" not in find_errors(case, search_case(case, (30_000,) * 3, seed, True, settings).graph)


def test_sites_that_lack_a_conditioner_confirm_no_edge_given_it():
    """The cause varies little at the two sites that hold it, so they predict a weak path."""

    def generate_columns(rng, row_count, site_index):
        cause = rng.normal(*((-0.7, 0.12) if site_index < 2 else (0.2, 0.6)), row_count)
        columns = {name: draw_binary(rng, -2 + cause) for name in EFFECTS}
        return columns | {"cause": cause} if site_index < 2 else columns

    graph = assert_fork_is_recovered(Case(generate_columns, FORK), (200_000,) * 6).graph

    tests = [edge.weakest_test for edge in graph.edges if "cause" in edge.weakest_test.key.given]
    assert all(test.site_count == 2 for test in tests)


@pytest.mark.parametrize(
    ("variable_type", "row_counts"),
    [("ordinal", (600_000,) + (15_000,) * 12), ("ordinal", (15_000,) * 12), ("categorical", (15_000,) * 12)],
)
def test_sites_that_merge_a_rare_level_give_no_edge(variable_type, row_counts):
    def generate_columns(rng, row_count, site_index):
        stages = rng.choice(4, row_count, p=[0.5, 0.3, 0.18, 0.02])
        means = np.array([0, 0.2, 0.4, 2.5])[stages]
        return {"cause": stages} | {name: add_noise(rng, means) for name in EFFECTS}

    assert_fork_is_recovered(Case(generate_columns, FORK, {"cause": (variable_type, 4)}), row_counts)


def test_levels_within_the_noise_give_no_edge():
    """The 16 rarest of 200 levels act. All pass the count gate, but the noise hides their contrasts."""
    causes, shares = [f"code{index}" for index in range(5)], np.linspace(1.15, 0.85, 200) / 200

    def generate_columns(rng, row_count, site_index):
        columns = {}
        for cause in causes:
            columns[cause] = rng.choice(200, row_count, p=shares)
            columns |= {cause + name: add_noise(rng, 1.5 * (columns[cause] >= 184)) for name in "ab"}
        return columns

    edges = " ".join(f"{cause}>{cause}{name}" for cause in causes for name in "ab")
    case = Case(generate_columns, edges, dict.fromkeys(causes, ("categorical", 200)))

    assert find_errors(case, search_case(case, (200_000,) * 2).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize(("user_count", "is_set_held"), [(1, True), (1, False), (2, False)])
def test_level_that_few_sites_use_separates_no_edge(user_count, is_set_held):
    """Unless `is_set_held`, the sites that use the effective level lack `age`, the other cause."""

    def generate_columns(rng, row_count, site_index):
        is_user, age = site_index < user_count, rng.normal(size=row_count)
        treatments = rng.choice(3, row_count, p=[0.4, 0.3, 0.3] if is_user else [0.55, 0.45, 0])
        columns = {"treatment": treatments, "crp": add_noise(rng, 0.5 * age - 0.8 * (treatments == 2))}
        return columns | ({"age": age} if is_set_held or not is_user else {})

    case = Case(generate_columns, "treatment>crp age>crp", {"treatment": ("categorical", 3)})
    settings = SearchSettings(knowledge=Knowledge(tiers=(("age", "treatment"), ("crp",))))

    assert "missed" not in find_errors(case, search_case(case, (50_000,) * 6, settings=settings).graph)


def test_cancellation_at_two_of_three_sites_separates_no_edge():
    def generate_columns(rng, row_count, site_index):
        a = rng.normal(size=row_count)
        b = add_noise(rng, (0.3, 0.45, 0.35, 0.5, 0.7, 0.24, 0.26)[site_index] * a)
        return {"a": a, "b": b} | ({"c": add_noise(rng, 0.5 * a + 0.5 * b)} if site_index > 3 else {})

    case = Case(generate_columns, "a>b a>c b>c")

    assert find_errors(case, search_case(case, (50_000,) * 7).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_independent_causes_of_two_effects_are_not_adjacent(seed):
    """The two paths between the effects nearly cancel, so the sampled graphs reverse the edges."""

    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=row_count), draw_binary(rng, np.full(row_count, -0.2))
        return {
            "a": a,
            "b": b,
            "c": add_noise(rng, 0.38 * a + 0.94 * b),
            "d": draw_binary(rng, -0.4 - 0.39 * a + 0.62 * b),
            "e": np.digitize(0.39 * a + rng.logistic(size=row_count), [-0.5, 1, 2.5]),
        }

    case = Case(generate_columns, "a>c b>c a>d b>d a>e", {"e": ("ordinal", 4)})

    assert find_errors(case, search_case(case, (100_000,) * 3, seed).graph).keys() <= {"unresolved"}


def test_small_sites_together_refute_the_error_of_two_large_ones():
    case = create_assay_case(2)

    assert "false" not in find_errors(case, search_case(case, (300_000,) * 2 + (6000,) * 6).graph)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other site can contradict the effect")
def test_error_at_the_only_sites_with_power_gives_no_edge():
    case = create_assay_case(2)

    assert "false" not in find_errors(case, search_case(case, (300_000,) * 2 + (2_000,) * 6).graph)


@pytest.mark.parametrize("factor", [1.0, 1.4])
def test_second_analyzer_at_one_site_gives_no_edge(factor):
    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        scales = np.where((rng.random(row_count) < 0.3) & (site_index == 0), factor, 1)
        return {name: scales * (10 + add_noise(rng, 0.7 * z)) for name in "xy"} | {"z": z}

    case = Case(generate_columns, "z>x z>y")

    assert "false" not in find_errors(case, search_case(case, (80_000,) * 8).graph)


@pytest.mark.parametrize("offset", [0, 1, 4])
def test_temporary_offset_at_one_site_gives_no_edge(offset):
    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 3000, row_count)
        is_affected = (site_index == 0) & (abs(days - 1500) < 400)
        return {"day": days, "y": rng.normal(50, 1, row_count) + offset * is_affected}

    case = Case(generate_columns, "", dates=("day",))

    assert "false" not in find_errors(case, search_case(case, (80_000,) * 8).graph)


def create_varying_slopes(rng, site_index, row_count):
    """Return a cause and three effects, whose slopes differ between the sites."""
    cause = rng.normal(size=row_count)
    return {"cause": cause} | {name: add_noise(rng, (0.3, 0.6)[site_index % 2] * cause) for name in EFFECTS}


@pytest.mark.parametrize(("effect_site_count", "expected"), [(1, "unresolved"), (8, "adjacent")])
def test_weak_effect_needs_several_sites_where_slopes_differ(effect_site_count, expected):
    """Only the sites with the effect have the power to see it. The other edges have differing slopes."""

    def generate_columns(rng, row_count, site_index):
        x = rng.normal(size=row_count)
        y = add_noise(rng, 0.03 * x * (site_index < effect_site_count))
        return {"x": x, "y": y} | create_varying_slopes(rng, site_index, row_count)

    row_counts = (150_000,) * effect_site_count + (6000,) * (8 - effect_site_count)

    assert find_edge(search_case(Case(generate_columns, FORK), row_counts).graph, "x", "y").status == expected


def test_weak_effect_given_a_set_that_few_sites_hold_gives_no_edge():
    """Three of nine sites record `z`, each with a small error."""

    def generate_columns(rng, row_count, site_index):
        z = rng.normal(size=row_count)
        columns = {name: add_noise(rng, 0.7 * z) for name in "xy"}
        columns |= {"z": z + 0.3 * rng.normal(size=row_count)} if site_index < 3 else {}
        return columns | create_varying_slopes(rng, site_index, row_count)

    case = Case(generate_columns, f"{FORK} z>x z>y")
    settings = SearchSettings(knowledge=Knowledge(tiers=(("z",), ("x", "y"))))

    assert "false" not in find_errors(case, search_case(case, (150_000,) * 9, settings=settings).graph)


def create_seasonal_network(study_seed):
    """`v0` is a date. Some variables are recorded at few sites, and one has an error at three."""
    draws = np.random.default_rng(study_seed)
    causes = [[0] * (2 <= index < 6) + draws.permutation(range(1, index))[:2].tolist() for index in range(9)]
    slopes = draws.uniform(0.3, 0.7, (9, 9)) * draws.choice([-1, 1], (9, 9))
    is_held = draws.random((12, 9)) < draws.choice([0.3, 1, 1], 9)
    is_held[1] = is_held[:, 0] = True
    error_index = draws.integers(1, 5)

    def generate_columns(rng, row_count, site_index):
        days = rng.uniform(0, 2000, row_count)
        values, site_slopes = [np.cos(days / 58.13)], rng.lognormal(0, 0.3, (9, 9)) * slopes
        for index in range(1, 9):
            means = sum(site_slopes[item, index] * values[item] for item in causes[index])
            values.append(means + rng.normal(size=row_count))
        values[0] = days
        values[error_index] += 0.6 * (site_index < 3) * rng.normal(size=row_count)
        return {f"v{index}": item for index, item in enumerate(values) if is_held[site_index, index]}

    edges = " ".join(f"v{item}>v{index}" for index in range(9) for item in causes[index])
    return Case(generate_columns, edges, dates=("v0",))


@pytest.mark.parametrize("study_seed", [28, 160, 209])
def test_common_neighbour_whose_test_is_biased_by_a_season_gives_no_edge(study_seed):
    case, row_counts = create_seasonal_network(study_seed), [240_000 // rank for rank in range(1, 13)]

    assert "false" not in find_errors(case, search_case(case, row_counts).graph)


def test_set_without_the_mismeasured_mediator_separates_a_pair():
    """Given its parent `mediator`, `y` depends on `x` at two sites. Given `source`, it does at none."""

    def generate_columns(rng, row_count, site_index):
        source = rng.normal(size=row_count)
        mediator = add_noise(rng, 0.8 * source)
        columns = {"source": source, "x": add_noise(rng, 0.8 * source), "y": add_noise(rng, 0.8 * mediator)}
        columns["mediator"] = mediator + 0.7 * rng.normal(size=row_count) * (site_index < 2)
        return columns | create_varying_slopes(rng, site_index, row_count)

    case = Case(generate_columns, f"{FORK} source>x source>mediator mediator>y")
    settings = SearchSettings(knowledge=Knowledge(tiers=(("source",), ("x", "mediator"), ("y",))))

    graph = search_case(case, (60_000,) * 8, settings=settings).graph

    assert find_errors(case, graph) == {"unresolved": ["source-y (no edge)"]}


def test_set_that_only_sites_without_the_effect_hold_separates_no_edge():
    """Three sites have no effect of `x`, and only they hold `diet`, another cause of `y`."""

    def generate_columns(rng, row_count, site_index):
        (x, diet), has_effect = rng.normal(size=(2, row_count)), site_index > 2
        columns = {"x": x, "y": add_noise(rng, 0.3 * has_effect * x + 0.5 * diet)}
        return (
            columns
            | create_varying_slopes(rng, site_index, row_count)
            | ({} if has_effect else {"diet": diet})
        )

    case = Case(generate_columns, f"{FORK} x>y diet>y")

    assert find_errors(case, search_case(case, (40_000,) * 8).graph) == {"unresolved": ["x-y"]}


@pytest.mark.parametrize(
    ("slope", "confounding", "expected"),
    [(0.3, 0, {"unresolved": ["x-y"]}), (0.2, 0.5, {"unresolved": ["x-y"]}), (0, 0.5, {})],
)
@pytest.mark.parametrize("seed", [7, 8])
def test_family_that_only_sites_without_the_effect_hold_separates_no_edge(slope, confounding, expected, seed):
    """`confounding` is the slope of `x` on `diet`. Without `slope`, that path explains all sites' effects."""
    chain_pairs = list(pairwise(f"m{index}" for index in range(5)))

    def generate_columns(rng, row_count, site_index):
        (diet, x, noise, marker), has_effect = rng.normal(size=(4, row_count)), site_index > 2
        x += confounding * diet
        columns = {"x": x, "y": slope * has_effect * x + 0.5 * diet + noise, "m0": marker}
        for cause, effect in chain_pairs:
            columns[effect] = rng.uniform(0.2, 0.8) * columns[cause] + rng.normal(size=row_count)
        return columns | ({} if has_effect else {"diet": diet})

    edges = ["x>y"] * bool(slope) + ["diet>x"] * bool(confounding) + ["diet>y", *map(">".join, chain_pairs)]
    case = Case(generate_columns, " ".join(edges))

    assert find_errors(case, search_case(case, (40_000,) * 8, seed).graph) == expected


def test_common_cause_that_only_one_site_holds_separates_no_stronger_effect():
    def generate_columns(rng, row_count, site_index):
        diet = rng.normal(size=row_count)
        x = add_noise(rng, 0.5 * diet)
        columns = {"x": x, "y": add_noise(rng, 0.5 * diet + 0.15 * x * (site_index > 0))}
        return columns | ({} if site_index else {"diet": diet})

    case = Case(generate_columns, "diet>x diet>y x>y")

    assert find_errors(case, search_case(case, (100_000,) * 5).graph) == {"unresolved": ["x-y"]}


def test_set_that_cancels_the_mean_of_differing_slopes_separates_no_edge():
    """Without `mediator`, the two paths from `x` to `y` cancel on average, but at no site."""

    def generate_columns(rng, row_count, site_index):
        x = rng.normal(size=row_count)
        mediator = add_noise(rng, 0.5 * x)
        y = add_noise(rng, (0.15, 0.35)[site_index % 2] * x - 0.5 * mediator)
        return {"x": x, "mediator": mediator, "y": y} | create_varying_slopes(rng, site_index, row_count)

    case = Case(generate_columns, f"{FORK} x>mediator mediator>y x>y")

    assert "missed" not in find_errors(case, search_case(case, (60_000,) * 8).graph)


def test_contrast_without_an_effect_at_some_sites_leaves_the_edge():
    """A family tests one contrast at a time. The other sites have their effect in another contrast."""

    def generate_columns(rng, row_count, site_index):
        wards = rng.integers(0, 4, row_count)
        effects = np.array([0.5, -0.5, 0, 0] if site_index < 4 else [0, 0, 0.1, -0.1])
        return {"ward": wards, "y": add_noise(rng, effects[wards])}

    case = Case(generate_columns, "ward>y", {"ward": ("categorical", 4)})
    settings = SearchSettings(knowledge=Knowledge(tiers=(("ward",), ("y",))))

    assert find_errors(case, search_case(case, (40_000,) * 6, settings=settings).graph) == {}
