from collections import Counter
from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.effects.adjustment import AdjustmentFinder
from fedcausal.protocol.dictionary import Derivation, Subgroup, Tier, Variable, build_dictionary
from fedcausal.protocol.graph_document import MarkReason, Separation, TestKey, TestSummary
from fedcausal.protocol.roster import NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.adjustment_cases import draw_case, is_right_in_dag, weaken_document
from testbed.graph_documents import build_document, build_edge

# i makes x --> y visible. Either a or b blocks the back-door path.
CONFOUNDED = ["i o-> x", "x --> y", "a --> x", "b --> a", "b --> y"]


def find_adjustment(edges, site_variables=(), pair="xy", tiers=(), **fields):
    document = build_document([build_edge(*edge.split()) for edge in edges], **fields)
    sites = tuple(
        RosterSite(names, (RosterCohort(names, tuple(names), NoisePlan(), record_count),))
        for names, record_count in sorted(dict(site_variables).items())
    )
    variables = [Variable(name, "continuous") for name in document.variables]
    roster = Roster(build_dictionary(variables, tiers=tiers), sites)
    return AdjustmentFinder(document, roster).find_adjustment(*pair)


@pytest.mark.parametrize("share", [0, 0.1, 0.3])
def test_every_claim_holds_in_the_true_dag(share):
    rng, statuses = np.random.default_rng(1), Counter()
    for _ in range(80):
        dag, document = draw_case(rng, 9, 2, 3.0)
        finder = AdjustmentFinder(weaken_document(rng, document, share))
        for pair in permutations(document.variables, 2):
            adjustment = finder.find_adjustment(*pair)
            assert adjustment.status == "not_identified" or is_right_in_dag(dag, adjustment)
            statuses[adjustment.status, bool(adjustment.given)] += 1
    assert len(statuses) == 4


@pytest.mark.parametrize(("counts", "expected"), [((100, 10), "a"), ((10, 100), "b")])
def test_set_is_one_that_most_records_have(counts, expected):
    adjustment = find_adjustment(CONFOUNDED, zip(("axy", "bxy", "ixy"), (*counts, 1000), strict=True))
    assert (adjustment.status, adjustment.given, adjustment.sites) == (
        "identified",
        (expected,),
        (f"{expected}xy",),
    )


def test_valid_set_that_no_site_holds():
    adjustment = find_adjustment(CONFOUNDED, {"ixy": 100, "abx": 100})
    assert adjustment.status == "not_held" and adjustment.given and not adjustment.sites


def test_invisible_edge_may_be_confounded_unless_the_algorithm_excludes_that():
    assert "x --> y" in find_adjustment(["x --> y"]).sentences[1]
    assert find_adjustment(["x --> y"], settings=SearchSettings(algorithm="pc")).status == "identified"
    assert find_adjustment(["x --> y"], pair="yx").status == "no_effect"


def test_undetermined_pairs_count_as_neither_adjacent_nor_separated():
    assert find_adjustment(["i o-> x", "x --> y"]).status == "identified"
    assert find_adjustment(["i o-> x unresolved", "x --> y"]).status == "not_identified"
    assert find_adjustment(["i o-> x", "x --> y"], never_observed=["iy"]).status == "not_identified"
    assert find_adjustment(["x o-o a"], extra_variables="y").status == "no_effect"
    assert find_adjustment(["x o-o a"], never_observed=["ay"]).status == "not_identified"


def test_circles_are_noncolliders_only_by_a_separating_set():
    edges = [build_edge(*edge.split()) for edge in ("i o-> x", "x --> m", "m --> y", "a o-> x", "a o-> y")]
    document = build_document(edges)
    assert AdjustmentFinder(document).find_adjustment("x", "y").status == "not_identified"
    separated = [Separation("x", "y", ("a", "m")) if s.x == "x" else s for s in document.separated]
    assert AdjustmentFinder(replace(document, separated=separated)).find_adjustment("x", "y").given == ("a",)


def test_selection_bias_is_refused():
    assert "selection bias" in find_adjustment([*CONFOUNDED, "b --- c"]).sentences[1]


@pytest.mark.parametrize(
    ("rule", "witness_effect", "given", "expected"),
    [
        ("R1", 0.02, ("x",), "identified"),
        ("knowledge", 0.4, ("x",), "identified"),
        ("knowledge", 0.02, ("x",), "not_identified"),
        ("knowledge", 0.4, (), "not_identified"),
    ],
)
def test_required_edge_is_unconfounded_only_by_a_separation_with_power(rule, witness_effect, given, expected):
    def summarize_test(x, y, effect):
        return TestSummary(TestKey(x, y), "dependent", effect, effect, effect, -100.0, 1e6, 4, 0.0)

    reason = MarkReason(rule, ("i", "x", "y") if rule == "R1" else ("x", "y"))
    edges = [
        build_edge("i", "o->", "x", weakest_test=summarize_test("i", "x", witness_effect)),
        build_edge("x", "-->", "y", weakest_test=summarize_test("x", "y", 0.1), source_reason=reason),
    ]
    document = replace(build_document(edges), separated=(Separation("i", "y", given, effect_upper=0.01),))
    assert AdjustmentFinder(document).find_adjustment("x", "y").status == expected


def test_variable_without_data_counts_as_hidden():
    edges, never_observed = ["i o-> x", "x --> y"], ["iu", "ux", "uy"]
    assert find_adjustment(edges, never_observed=never_observed).status == "identified"
    assert find_adjustment(edges, pair="uy", never_observed=never_observed).status == "not_identified"


def test_no_effect_states_the_bounds_of_its_separations():
    separated = Separation("a", "y", effect_upper=0.0701), Separation("x", "y", effect_upper=0.02)
    document = replace(
        build_document([build_edge("x", "o->", "a")], extra_variables="y"), separated=separated
    )
    adjustment = AdjustmentFinder(document).find_adjustment("x", "y")
    assert adjustment.status == "no_effect"
    assert [sentence.split()[-1] for sentence in adjustment.sentences[1:3]] == ["0.02.", "0.071."]


@pytest.mark.parametrize(("pair", "status"), [("xy", "identified"), ("yx", "no_effect")])
@pytest.mark.parametrize("algorithm", ["pc", SearchSettings().algorithm])
def test_only_pc_states_that_it_assumes_no_hidden_confounder(algorithm, pair, status):
    adjustment = find_adjustment(CONFOUNDED, pair=pair, settings=SearchSettings(algorithm=algorithm))
    assert adjustment.status == status
    assert ("unmeasured common cause" in adjustment.sentences[-1]) == (algorithm == "pc")


@pytest.mark.parametrize(
    "knowledge", [Knowledge(tiers=(("y", "absent*"), ("x*",))), Knowledge(forbidden=(("x", "y"),))]
)
def test_knowledge_applies_to_a_never_observed_pair(knowledge):
    edges, fields = ["a o-> x", "b o-> y"], {"never_observed": [("x", "y")]}
    assert find_adjustment(edges, **fields).status == "not_identified"
    settings = SearchSettings(knowledge=knowledge)
    assert find_adjustment(edges, settings=settings, **fields).status == "no_effect"
    assert find_adjustment(edges, pair="yx", settings=settings, **fields).status == "not_identified"


@pytest.mark.parametrize(("closed_tier", "expected"), [(0, "no_effect"), (1, "not_identified")])
def test_tier_without_causes_within_applies_to_a_never_observed_pair(closed_tier, expected):
    knowledge = Knowledge(tiers=(("x", "y"), ("a", "b")), forbidden_within_tiers=(closed_tier,))
    fields = {"never_observed": [("x", "y")], "settings": SearchSettings(knowledge=knowledge)}
    assert find_adjustment(["x o-> a", "y o-> b"], **fields).status == expected


def test_no_path_ends_in_an_earlier_tier():
    edges, settings = ["x o-o a", "a o-o y"], SearchSettings(knowledge=Knowledge(tiers=(("y",), ("x",))))
    assert find_adjustment(edges).status == "not_identified"
    assert find_adjustment(edges, settings=settings).status == "no_effect"
    assert find_adjustment(edges, tiers=[Tier("y", 1), Tier("x", 2)]).status == "no_effect"


@pytest.mark.parametrize(
    ("edges", "expected"),
    [
        (["c --> a", "c --> b", "c --> y"], ("identified", ("c",))),
        (["a --> y"], ("identified", ("a",))),
        (["a --> y", "b --> y"], ("not_identified", ())),
    ],
)
def test_no_set_fixes_a_derived_exposure(edges, expected):
    edges = ["i o-> x", "a --> x", "b --> x", "x --> y", *edges]
    document = build_document([build_edge(*edge.split()) for edge in edges])
    variables = (Variable(name, "continuous") for name in document.variables)
    # More records have the inputs than c.
    sites = tuple(
        RosterSite(names, (RosterCohort(names, tuple(names), NoisePlan(), 100),))
        for names in ("abcxy", "abxy")
    )
    roster = Roster(build_dictionary(variables, [Derivation("x", ("a", "b"))]), sites)
    adjustment = AdjustmentFinder(document, roster).find_adjustment("x", "y")
    assert (adjustment.status, adjustment.given) == expected


def test_obstacle_that_a_withheld_site_causes_is_named():
    test = TestSummary(TestKey("x", "y"), "dependent", None, None, None, None, None, 4, None)
    reason = MarkReason("knowledge", ("x", "y"))
    edges = [
        build_edge("i", "o->", "x", weakest_test=test),
        build_edge("x", "-->", "y", weakest_test=test, source_reason=reason),
    ]
    document = replace(build_document(edges), separated=(Separation("i", "y", ("x",), effect_upper=1.0),))
    adjustment = AdjustmentFinder(document).find_adjustment("x", "y")
    assert adjustment.status == "not_identified" and "withholds" in adjustment.sentences[1]


@pytest.mark.parametrize(
    ("edges", "expected"),
    [
        ([], ("identified", ())),
        (["a --> y"], ("identified", ("a",))),
        (["m --> y"], ("not_identified", ())),
    ],
)
def test_no_set_fixes_an_exposure_that_is_derived_from_a_derived_variable(edges, expected):
    edges = ["a --> m", "b --> m", "m --> x", "i o-> x", "x --> y", *edges]
    document = build_document([build_edge(*edge.split()) for edge in edges])
    variables = (Variable(name, "continuous") for name in document.variables)
    dictionary = build_dictionary(variables, [Derivation("m", ("a", "b")), Derivation("x", ("m",))])
    site = RosterSite("site", (RosterCohort("cohort", dictionary.names, NoisePlan(), 100),))
    adjustment = AdjustmentFinder(document, Roster(dictionary, (site,))).find_adjustment("x", "y")
    assert (adjustment.status, adjustment.given) == expected


@pytest.mark.parametrize(
    ("edges", "name", "expected"),
    [
        (["x --> s", "a o-> s", "a --> y"], "y", ("not_identified", ())),
        (["a o-> s", "a --> y"], "y", ("identified", ())),
        (["a --> x", "a --> s", "b --> s", "b --> y"], "y", ("identified", ("a",))),
        (["a --> x", "a --> s", "b --> s", "b --> y"], "x", ("identified", ("b",))),
        (["x --> s", "c <-> x", "c --> y", "s --> y"], "c", ("not_identified", ())),
    ],
)
def test_set_is_valid_given_the_selectors_of_its_variables(edges, name, expected):
    edges = [build_edge(*edge.split()) for edge in ["i o-> x", "x --> y", *edges]]
    document = build_document(edges, never_observed=[(name, "s")])
    variables = (Variable(item, "binary", ("0", "1")) for item in document.variables)
    dictionary = build_dictionary(variables, subgroups=[Subgroup(name, "s", ("1",))])
    adjustment = AdjustmentFinder(document, Roster(dictionary, ())).find_adjustment("x", "y")
    assert (adjustment.status, adjustment.given) == expected


@pytest.mark.parametrize(("names", "status"), [("y", "not_identified"), ("xy", "identified")])
def test_selector_of_the_outcome_that_the_graph_lacks_may_be_an_effect_of_the_exposure(names, status):
    document = build_document([build_edge("i", "o->", "x"), build_edge("x", "-->", "y")])
    variables = (Variable(name, "binary", ("0", "1")) for name in "isxy")
    dictionary = build_dictionary(variables, subgroups=[Subgroup(name, "s", ("1",)) for name in names])
    assert AdjustmentFinder(document, Roster(dictionary, ())).find_adjustment("x", "y").status == status


def test_covariate_whose_selector_the_graph_lacks_is_not_permitted():
    document = build_document([build_edge(*edge.split()) for edge in CONFOUNDED])
    for name, expected in ("ab", "ba"):
        variables = (Variable(item, "binary", ("0", "1")) for item in "abisxy")
        dictionary = build_dictionary(variables, subgroups=[Subgroup(name, "s", ("1",))])
        assert AdjustmentFinder(document, Roster(dictionary, ())).find_adjustment("x", "y").given == (
            expected,
        )
    variables = (Variable(item, "binary", ("0", "1")) for item in "abisxy")
    dictionary = build_dictionary(variables, subgroups=[Subgroup(name, "s", ("1",)) for name in "abxy"])
    assert AdjustmentFinder(document, Roster(dictionary, ())).find_adjustment("x", "y").status == "identified"


@pytest.mark.parametrize(
    ("edges", "name", "selector_tier", "status"),
    [
        (["x --> s", "b --> s", "b --> y"], "y", 3, "not_identified"),
        (["x --> s", "s --> y"], "y", 3, "not_identified"),
        (["a --> s", "s --> y"], "y", 0, "identified"),
    ],
)
def test_assumed_set_needs_selectors_that_the_exposure_cannot_affect(edges, name, selector_tier, status):
    edges = [build_edge(*edge.split()) for edge in ["a --> x", "a --> y", "x --> y", *edges]]
    document = build_document(edges)
    ranks = {"a": 0, "x": 1, "b": 2, "s": selector_tier, "y": 4}
    variables = (Variable(item, "binary", ("0", "1")) for item in document.variables)
    tiers = [Tier(item, ranks[item]) for item in document.variables]
    dictionary = build_dictionary(variables, subgroups=[Subgroup(name, "s", ("1",))], tiers=tiers)
    assert AdjustmentFinder(document, Roster(dictionary, ())).assume_adjustment("x", "y").status == status


def assume_adjustment(edges, tier_names, **fields):
    """`tier_names` has the variables in the order of their tiers."""
    document = build_document([build_edge(*edge.split()) for edge in edges], **fields)
    variables = [Variable(name, "continuous") for name in document.variables]
    tiers = sorted((Tier(name, index) for index, name in enumerate(tier_names)), key=lambda item: item.name)
    roster = Roster(build_dictionary(variables, tiers=tiers), ())
    return AdjustmentFinder(document, roster).assume_adjustment("x", "y")


def test_assumed_set_has_a_tested_variable_whose_pairs_all_lack_power():
    pairs = [("c", "x"), ("c", "y")]

    assert assume_adjustment(["x o-> y"], "cxy", never_observed=pairs, latent_variables=()).given == ("c",)


@pytest.mark.parametrize("fields", [{"latent_variables": ("c",)}, {}])
def test_assumption_names_a_preceding_variable_without_any_test(fields):
    adjustment = assume_adjustment(["x o-> y"], "cxy", never_observed=[("c", "x"), ("c", "y")], **fields)

    assert adjustment.given == ()
    assert "It also assumes that no common cause is among c, which no test has." in adjustment.sentences


@pytest.mark.parametrize(
    ("edges", "never_observed", "bounded_pairs", "expected"),
    [
        ([], ["cx", "cy"], ["cx", "cy"], ()),
        ([], ["cx", "cy"], ["cx"], ("c",)),
        ([], ["cx", "cy"], ["cy"], ("c",)),
        (["c o-> y"], ["cx"], ["cx"], ("c",)),
        (["c o-> m", "m o-> y"], ["cx"], ["cx"], ("c",)),
        (["c o-> m"], ["cx", "my"], ["cx", "my"], ()),
    ],
)
def test_assumed_set_leaves_open_only_paths_with_two_bounded_pairs(
    edges, never_observed, bounded_pairs, expected
):
    fields = {"never_observed": never_observed, "bounded_pairs": tuple(map(tuple, bounded_pairs))}

    adjustment = assume_adjustment(
        ["x o-> y", *edges], "cxmy", extra_variables="m", latent_variables=(), **fields
    )

    assert adjustment.given == expected
