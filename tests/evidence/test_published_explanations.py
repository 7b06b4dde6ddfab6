"""A bundle holds the explanations and effects of its graph: `verify` checks them, any release shows them."""

import io
import json
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.evidence import releases
from fedcausal.evidence.bundle.archive import EXPLANATIONS_NAME, finish_bundle, start_bundle, write_bundle
from fedcausal.evidence.explanation import publication
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.explanation.publication import compute_explanations, compute_part
from fedcausal.evidence.explanation.published import compress_explanation, encode_explanations, merge_parts
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.evidence.verification import plan_checks
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import TEST_CODE_VERSION
from tests.evidence.test_verification import get_problems, rewrite_members
from tests.support.commands import run_command
from tests.support.signed_search import run_small_search


@pytest.fixture(scope="module")
def search():
    return run_small_search()


@pytest.fixture(scope="module")
def explanations(search):
    return compute_explanations(search.graph, search.roster, search.inspector)


@pytest.fixture(scope="module")
def explanation(explanations):
    """That of an edge with an adjusted effect."""
    entries = (pair.read_explanation() for pair in explanations.pairs)
    return next(entry for entry in entries if entry.effects and entry.effects[0].given)


@pytest.fixture
def path(search, explanations, tmp_path):
    return search.write_bundle(tmp_path / "evidence.zip", encode_explanations(explanations))


def replace_explanation(explanations, changed):
    old_pair = explanations.find_pair(changed.x, changed.y)
    pairs = [compress_explanation(changed, True) if pair is old_pair else pair for pair in explanations.pairs]
    return encode_explanations(replace(explanations, pairs=pairs))


def scale_first_effect(explanation, factor):
    effect, *others = explanation.effects
    combined = replace(effect.combined, estimate=factor * effect.combined.estimate)
    return replace(explanation, effects=(replace(effect, combined=combined), *others))


def test_every_edge_has_the_explanation_that_a_single_request_gives(search, explanations):
    explainer = PairExplainer(search.graph, search.inspector)
    for edge in search.graph.edges:
        pair = explanations.find_current_pair(edge.target, edge.source, ())
        assert pair.read_explanation() == explainer.explain_pair(edge.source, edge.target)


def test_processes_give_the_same_bytes(search, explanations, monkeypatch):
    monkeypatch.setattr(publication, "_MIN_BATCHES_PER_PROCESS", 1)
    assert compute_explanations(search.graph, search.roster, search.inspector, (), 3) == explanations
    arguments = search.graph, search.roster, search.inspector, (), 1
    parts = [compute_part(*arguments, slice(index, None, 3)) for index in range(3)]
    assert all(parts) and merge_parts(parts) == explanations


def test_bundle_in_two_steps_has_the_same_bytes_and_keeps_its_start(search, explanations):
    expected, file, content = io.BytesIO(), io.BytesIO(), encode_explanations(explanations)
    write_bundle(expected, search.content, content)
    bundle = start_bundle(file, search.content)
    start = file.getvalue()[: bundle.byte_count]
    finish_bundle(file, bundle, content, search.content.signing)
    assert file.getvalue() == expected.getvalue() and file.getvalue().startswith(start)


def test_verify_recomputes_them_while_other_processes_derive_the_plan(search, path, monkeypatch):
    monkeypatch.setattr(plan_checks, "_MIN_FORKED_VARIABLE_COUNT", 0)
    monkeypatch.setattr(plan_checks, "count_usable_cores", lambda: 4)
    monkeypatch.setattr(plan_checks, "threading", SimpleNamespace(active_count=lambda: 1))
    report = verify_bundle(path, search.trusted_keys)
    assert report.outcome == "verified"
    assert {"explanations", "plan"} <= {check.name for check in report.checks}


@pytest.mark.parametrize(
    ("field", "change"),
    [
        ("effects", lambda item: scale_first_effect(item, 1.002)),
        ("effects", lambda item: replace(item, effects=item.effects[1:])),
        ("headline", lambda item: replace(item, headline="No relation")),
        ("adjustments", lambda item: replace(item, adjustments=item.adjustments[::-1])),
    ],
)
def test_cluster_cannot_sign_another_explanation(search, explanations, explanation, path, field, change):
    search.write_bundle(path, replace_explanation(explanations, change(explanation)))
    problems = get_problems(path, search.trusted_keys)
    assert list(problems) == ["explanations"] and repr(field) in problems["explanations"]


def test_rounding_of_another_machine_is_accepted(search, explanations, explanation, path):
    search.write_bundle(path, replace_explanation(explanations, scale_first_effect(explanation, 1.0001)))
    assert get_problems(path, search.trusted_keys) == {}


def test_omitted_replaced_or_malformed_explanations_are_found(search, explanations, explanation, path):
    rewrite_members(
        path, {EXPLANATIONS_NAME: replace_explanation(explanations, scale_first_effect(explanation, 1.0001))}
    )
    assert "files" in get_problems(path)
    search.write_bundle(path, encode_explanations(replace(explanations, pairs=explanations.pairs[1:])))
    assert "other pairs" in get_problems(path)["explanations"]
    search.write_bundle(path, b"malformed")
    assert "malformed" in get_problems(path)["explanations"]


def test_effects_without_a_withheld_site_are_verified(search, path):
    withheld_sites = [min(search.roster.sites, key=lambda site: len(site.variable_names)).name]
    concealed = compute_explanations(search.graph, search.roster, search.inspector, withheld_sites)
    effects = [effect for pair in concealed.pairs for effect in pair.read_explanation().effects]
    assert effects and all(row.site not in withheld_sites for effect in effects for row in effect.sites)
    search.write_bundle(path, encode_explanations(concealed), withheld_sites=withheld_sites)
    assert {check.name: check.outcome for check in verify_bundle(path).checks}["explanations"] == "partial"


def test_later_release_shows_what_was_published(search, explanation, path, tmp_path, monkeypatch):
    effect, graph = explanation.effects[0], ("--graph", path)
    commands = [
        ("effect", effect.exposure, effect.outcome, "--given", ",".join(effect.given), "--json", *graph),
        ("explain", explanation.x, explanation.y, "--json", *graph),
        ("adjust", explanation.x, explanation.y, "--json", *graph),
    ]
    effects, explained, adjustment = (json.loads(run_command(*command).stdout) for command in commands)
    monkeypatch.setattr(releases, "TEST_CODE_VERSION", TEST_CODE_VERSION + 1)
    later = [json.loads(run_command(*command).stdout) for command in commands]
    assert (
        "as it was published" in later[1]["notices"].pop()
        and "as it was published" in later[2]["sentences"].pop()
    )
    assert later == [effects, explained, adjustment]
    run_command("dossier", explanation.x, explanation.y, "--output", tmp_path / "dossier.html", *graph)
    assert "forest-plot" in (tmp_path / "dossier.html").read_text().partition("<body")[2]
    with pytest.raises(InputError, match=r"was not published.*published effects of this pair are"):
        LocalGraph(path).explainer.estimate_effects(
            EffectRequest(effect.exposure, effect.outcome, (), "risk_difference")
        )
    report = verify_bundle(path, search.trusted_keys)
    assert report.outcome == "incomplete"
    assert {check.name for check in report.checks if check.outcome == "passed"} >= {"files", "origin"}


def test_failed_estimate_costs_only_its_own_figure(search, explanations, explanation, monkeypatch):
    pair, estimate_effects = {explanation.x, explanation.y}, EffectEstimator.estimate_effects

    def fail_for_pair(estimator, question, *arguments, **options):
        if {question.exposure, question.outcome} == pair:
            raise np.linalg.LinAlgError("Eigenvalues did not converge")
        return estimate_effects(estimator, question, *arguments, **options)

    monkeypatch.setattr(EffectEstimator, "estimate_effects", fail_for_pair)
    published = compute_explanations(search.graph, search.roster, search.inspector)
    [changed] = [item.read_explanation() for item in published.pairs if item not in explanations.pairs]
    assert {changed.x, changed.y} == pair and changed.tests == explanation.tests and not changed.effects
    assert "its computation failed with LinAlgError" in " ".join(changed.notices)
