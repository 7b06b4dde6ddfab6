"""Someone who holds a bundle, and no key, alters it. No result may verify under the stewards' lines."""

import json
import zipfile
from datetime import UTC, datetime

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.evidence.bundle.archive import MANIFEST_NAME, SIGNATURE_NAME
from fedcausal.evidence.verification import verifier as verification
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.protocol.dictionary import Derivation
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.plans import encode_round_content
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import ExcludedSite, RosterSite, WaitingRecords
from fedcausal.protocol.settings import override_settings
from fedcausal.transport import credentials
from fedcausal.transport.credentials import create_authority
from tests.evidence.test_verification import get_problems, rewrite_members
from tests.support.signed_search import create_signing, run_small_search


@pytest.fixture(scope="module")
def search():
    return run_small_search()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "evidence.zip"


def read_members(path):
    with zipfile.ZipFile(path) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def alter_fields(value, field=""):
    """Yield (field, altered copy) for every field at any depth. A list's first element stands for all."""
    if isinstance(value, dict):
        yield f"{field}+", value | {"added": 1}
        for key, item in value.items():
            yield f"{field}.{key}-", {other: value[other] for other in value if other != key}
            for name, altered in alter_fields(item, f"{field}.{key}"):
                yield name, value | {key: altered}
    elif isinstance(value, list):
        yield f"{field}[]", value[1:] if value else ["added"]
        for name, altered in alter_fields(value[0], f"{field}[0]") if value else ():
            yield name, [altered, *value[1:]]
    elif isinstance(value, bytes):
        yield field, value[:-1] + bytes([value[-1] ^ 1]) if value else b"0"
    elif isinstance(value, str):
        yield field, ("1" if value[:1] == "0" else "0") + value[1:]
    else:
        yield field, not value if isinstance(value, bool) else (value or 0) + 1


def test_every_altered_field_is_found(search, path, monkeypatch):
    """The fields are read from the bundle, so a new field or member is covered without a change here."""
    # As if the forger had recomputed the tests and the search: only the signatures can find the change.
    for step in ("_check_plan", "_check_tests", "_check_replay"):
        monkeypatch.setattr(verification._Verifier, step, lambda _: verification.Check("", "passed", ""))
    counts = [answer for answer in search.content.answers if answer.key.query == CountQuery()]
    members = read_members(search.write_bundle(path, answers=[*counts, *search.content.answers[1:6]]))
    assert verify_bundle(path, search.trusted_keys).outcome == "verified"
    manifest, altered_count = json.loads(members[MANIFEST_NAME]), 0
    for name, content in members.items():
        if name == SIGNATURE_NAME or (name.startswith("tests/") and name != "tests/000000.msgpack"):
            continue
        codec = msgspec.json if name.endswith(".json") else msgspec.msgpack
        for field, altered in alter_fields(codec.decode(content)):
            changes = {name: codec.encode(altered)}
            if name != MANIFEST_NAME:
                digests = manifest["digests"] | {name: compute_digest(changes[name])}
                changes[MANIFEST_NAME] = msgspec.json.format(json.dumps(manifest | {"digests": digests}))
            rewrite_members(path, members | changes)
            altered_count += 1
            try:
                assert verify_bundle(path, search.trusted_keys).outcome == "failed", (name, field)
            except InputError:
                assert name == MANIFEST_NAME, field
    assert altered_count > 200


def change_first_site(roster, **changes):
    return replace(roster, sites=(replace(roster.sites[0], **changes), *roster.sites[1:]))


def change_first_cohort(roster, **changes):
    return change_first_site(roster, cohorts=(replace(roster.sites[0].cohorts[0], **changes),))


def swap_variables(roster):
    names = roster.sites[0].cohorts[0].variable_names
    first, second, *_ = [name for name in names if not roster.dictionary.get_variable(name).is_discrete]
    swapped = tuple({first: second, second: first}.get(name, name) for name in names)
    return change_first_cohort(roster, variable_names=swapped)


def reverse_levels(roster):
    variables = tuple(replace(item, levels=item.levels[::-1]) for item in roster.dictionary.variables)
    return replace(roster, dictionary=replace(roster.dictionary, variables=variables))


def change_noise_plan(roster):
    plan = replace(roster.sites[0].cohorts[0].noise_plan, search_rho=0.001)
    return change_first_cohort(roster, noise_plan=plan)


def declare_derivation(roster):
    name, other, *_ = roster.dictionary.names
    return replace(roster, dictionary=replace(roster.dictionary, derivations=(Derivation(name, (other,)),)))


# Not even the cluster can make these changes.
SITE_STATEMENTS = {
    "swapped variables": swap_variables,
    "reversed levels": reverse_levels,
    "noise plan": change_noise_plan,
    "repeated cohort": lambda roster: change_first_site(roster, cohorts=roster.sites[0].cohorts * 2),
    "emptied site": lambda roster: change_first_site(roster, cohorts=()),
    "invented site": lambda roster: replace(roster, sites=(*roster.sites, RosterSite("zz", ()))),
}
CLUSTER_STATEMENTS = {
    "declaration": lambda search: {"roster": declare_derivation(search.roster)},
    "exclusion": lambda search: {
        "roster": replace(search.roster, sites=search.roster.sites[1:]),
        "excluded_sites": [ExcludedSite(search.roster.sites[0].name, "timeout")],
    },
    "settings": lambda search: {"settings": override_settings(search.graph.settings, min_effect=0.2)},
    "skipped answers": lambda search: {"roster": change_first_cohort(search.roster, query_ids=())},
    "waiting records": lambda search: {"waiting": {"site_01": WaitingRecords(has_waiting_refresh=True)}},
}


def repeat_search(search, roster=None, excluded_sites=(), settings=None, waiting=None):
    """Return the changes to the bundle's content that make it consistent with the forged inputs."""
    roster, segments = roster or search.roster, []
    decided_tests, settings = DecidedTests((), segments.append), settings or search.graph.settings
    graph = run_analysis(roster, excluded_sites, settings, search, decided_tests, None, 1, waiting or {})
    assert graph != search.graph
    return {"graph": graph, "roster": roster, "test_segments": segments}


@pytest.mark.parametrize("name", SITE_STATEMENTS)
def test_cluster_cannot_change_what_a_site_states(search, path, name):
    roster = SITE_STATEMENTS[name](search.roster)
    contributors = tuple(roster.list_outside_contributors())
    graph = replace(search.graph, roster_version=roster.version, outside_contributors=contributors)
    search.write_bundle(path, roster=roster, graph=graph)
    assert list(get_problems(path, search.trusted_keys)) == list(get_problems(path)) == ["cohorts"]


def test_cluster_cannot_misstate_the_outside_contributors(search, path):
    graph = replace(search.graph, outside_contributors=(search.roster.sites[0].name,))
    search.write_bundle(path, graph=graph)
    assert "misstates the plan's contributors" in str(get_problems(path, search.trusted_keys))


def test_cohort_without_its_signature_is_unchecked(search, path):
    first, *others = search.content.keys
    search.write_bundle(path, keys=[replace(first, signature=b""), *others])
    report = verify_bundle(path, search.trusted_keys)
    assert report.outcome == "incomplete" and f"{first.site} have no site's signature" in report.conclusion


@pytest.mark.parametrize("name", CLUSTER_STATEMENTS)
def test_repeated_search_on_forged_inputs_fails(search, path, name):
    signature = read_members(search.write_bundle(path))[SIGNATURE_NAME]
    changes = repeat_search(search, **CLUSTER_STATEMENTS[name](search))
    assert verify_bundle(search.write_bundle(path, **changes, signing=None)).outcome == "consistent"
    assert list(get_problems(path, search.trusted_keys)) == ["origin"]
    rewrite_members(search.write_bundle(path, **changes), {SIGNATURE_NAME: signature})
    assert list(get_problems(path, search.trusted_keys)) == ["origin"]
    search.write_bundle(path, **changes, signing=create_signing(create_authority("test")))
    assert list(get_problems(path, search.trusted_keys)) == ["keys"]


@pytest.mark.parametrize("field", ["authority_pem", "replica_certificate_pem"])
def test_own_key_under_the_certificates_of_the_cluster_fails(search, path, field):
    signing, genuine = create_signing(create_authority("test")), search.content.signing.key.endorsement
    certificates = {name: getattr(genuine, name) for name in ("authority_pem", field)}
    key = replace(signing.key, endorsement=replace(signing.key.endorsement, **certificates))
    search.write_bundle(path, signing=replace(signing, key=key))
    assert "no replica endorsed" in get_problems(path, search.trusted_keys)["origin"]


@pytest.mark.parametrize("withheld_count", [0, 1, 4])
def test_changed_mark_is_found_whichever_sites_are_withheld(search, path, withheld_count):
    withheld_sites = search.graph.sites[:withheld_count]
    signature = read_members(search.write_bundle(path, withheld_sites=withheld_sites))[SIGNATURE_NAME]
    assert get_problems(path, search.trusted_keys) == {}
    first, *others = search.graph.edges
    graph = replace(search.graph, edges=(replace(first, source_mark="tail", target_mark="tail"), *others))
    search.write_bundle(path, graph=graph, withheld_sites=withheld_sites)
    rewrite_members(path, {SIGNATURE_NAME: signature})
    assert "origin" in get_problems(path) and "origin" in get_problems(path, search.trusted_keys)
    search.write_bundle(path, graph=graph, withheld_sites=withheld_sites, signing=None)
    assert "origin" in get_problems(path, search.trusted_keys)


def test_renewed_authority_keeps_the_cluster_fingerprint(search, path, monkeypatch):
    monkeypatch.setattr(credentials, "_AUTHORITY_EXPIRY", datetime(2200, 1, 1, tzinfo=UTC))
    renewed = credentials.renew_authority(search.authority)
    assert renewed.certificate_pem != search.authority.certificate_pem
    search.write_bundle(path, signing=create_signing(renewed))
    assert verify_bundle(path, search.trusted_keys).outcome == "verified"


def test_every_steward_must_vouch_for_the_cluster(search, path):
    search.write_bundle(path)
    first, *others = sorted(search.trusted_keys)
    for lines in ([first._replace(cluster_fingerprint=""), *others], others):
        report = verify_bundle(path, frozenset(lines))
        assert report.outcome == "incomplete" and first.site in report.conclusion


def test_line_of_a_new_secret_leaves_an_earlier_graph_unchecked_until_the_old_line_is_added(search, path):
    search.write_bundle(path)
    first, *others = sorted(search.trusted_keys)
    lines = frozenset([first._replace(fingerprint="0" * 64), *others])
    assert verify_bundle(path, lines).outcome == "incomplete"
    assert verify_bundle(path, lines | {first}).outcome == "verified"


def test_plan_that_does_not_follow_from_its_sources_fails(search, path):
    first, last = search.roster.plan.rounds
    content = search.get_round_content(last)
    forged = encode_round_content(replace(content, query=None))
    plan = replace(search.roster.plan, rounds=(first, replace(last, content_digest=compute_digest(forged))))
    roster = replace(search.roster, plan=plan)
    contents, graph = (
        [search.content.plan_contents[0], forged],
        replace(search.graph, roster_version=roster.version),
    )
    search.write_bundle(path, roster=roster, graph=graph, plan_contents=contents)
    assert "does not follow from the answers" in get_problems(path, search.trusted_keys)["plan"]


def test_bundle_without_its_plan_fails(search, path):
    assert "lacks plan round" in get_problems(search.write_bundle(path, plan_contents=()))["plan"]
