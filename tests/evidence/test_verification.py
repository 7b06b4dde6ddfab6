import json
import zipfile

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.evidence.bundle.archive import BundleReader
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.verification.trusted_keys import TrustedKey, read_trusted_keys
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.independence.segments import decode_segment, encode_segment
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.endorsement import Revocations
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.queries import SUMMARY_QUERIES, CountQuery, MomentQuery
from fedcausal.protocol.roster import ExcludedSite, Roster
from fedcausal.protocol.settings import Thresholds
from tests.support.signed_search import create_cohort_key, run_small_search, sign_answer


@pytest.fixture(scope="module")
def search():
    return run_small_search()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "evidence.zip"


def get_problems(path, trusted_keys=None):
    """Return the problems of each failed check as one text, by check name."""
    report = verify_bundle(path, trusted_keys)
    problems = {check.name: "\n".join(check.problems) for check in report.checks if check.outcome == "failed"}
    assert (report.outcome == "failed") == bool(problems)
    return problems


def rewrite_members(path, changes):
    """Replace, add or (with None) delete members, and leave the manifest as it is."""
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()} | changes
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in members.items():
            if content is not None:
                archive.writestr(name, content)


def is_moment_answer(answer, site):
    return answer.key.site == site and answer.key.query == MomentQuery()


def change_records(search, change):
    batch, records = decode_segment(search.segments[0])
    records = records.copy()
    change(records)
    return [encode_segment(batch, records), *search.content.test_segments[1:]]


def test_untouched_bundle_is_verified(search, path):
    report = verify_bundle(search.write_bundle(path), search.trusted_keys)
    assert report.outcome == "verified", report
    names = [
        "files",
        "roster and settings",
        "origin",
        "keys",
        "cohorts",
        "signatures",
        "plan",
        "tests",
        "replay",
    ]
    assert [check.name for check in report.checks] == names
    unauthenticated = verify_bundle(path)
    assert unauthenticated.outcome == "consistent" and "VERIFIED" not in unauthenticated.conclusion
    assert "--trusted-keys" in unauthenticated.conclusion and "--trusted-keys" not in report.conclusion


def test_equal_content_gives_equal_bytes(search, tmp_path):
    first, second = (search.write_bundle(tmp_path / name).read_bytes() for name in "ab")
    assert first == second


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"settings.json": b"{}"}, "settings.json does not match its digest"),
        ({"tests/000001.msgpack": None}, "tests/000001.msgpack is missing"),
        ({"tests/000001.msgpack": b"garbage"}, "tests/000001.msgpack does not match"),
        ({"answers/000000.msgpack": b"garbage"}, "answers/000000.msgpack does not match"),
        ({"graph.json": None}, "graph.json is missing"),
        ({"extra.txt": b""}, "extra.txt is not in the manifest"),
    ],
)
def test_changed_member_is_named(search, path, changes, expected):
    rewrite_members(search.write_bundle(path), changes)
    assert expected in get_problems(path)["files"]


def test_unchecked_content_under_a_new_manifest(search, path, tmp_path):
    graph = encode_graph(search.graph)[:-1] + b',"conclusion":"smoking is safe"}'
    (tmp_path / "graph.json").write_bytes(graph)
    search.write_bundle(path)
    assert list(get_problems(tmp_path)) == list(get_problems(path)) == ["copy"]
    changes = {"report.html": b"forged", "graph.json": graph}
    with zipfile.ZipFile(path) as archive:
        manifest = json.loads(archive.read("manifest.json"))
    manifest["digests"] |= {name: compute_digest(content) for name, content in changes.items()}
    rewrite_members(path, changes | {"manifest.json": json.dumps(manifest)})
    problems = get_problems(path)
    assert "report.html is not part of a bundle" in problems["files"]
    assert "graph.json is not in canonical form" in problems["roster and settings"]


def test_site_of_the_roster_named_as_excluded(search, path):
    graph = replace(search.graph, excluded_sites=(ExcludedSite("site_01", "timeout"),))
    problems = get_problems(search.write_bundle(path, graph=graph))
    assert "site_01 is named as excluded, but is in the roster" in problems["roster and settings"]


def test_flipped_bit_is_named(search, path):
    content = bytearray(search.write_bundle(path).read_bytes())
    with zipfile.ZipFile(path) as archive:
        entry = archive.getinfo("answers/000000.msgpack")
    content[entry.header_offset + entry.compress_size // 2] ^= 1
    path.write_bytes(content)
    assert "answers/000000.msgpack" in get_problems(path)["files"]


def test_altered_answer_with_a_new_manifest(search, path):
    answers = [
        replace(a, body=a.body[:-1] + bytes([a.body[-1] ^ 1])) if is_moment_answer(a, "site_02") else a
        for a in search.content.answers
    ]
    problems = get_problems(search.write_bundle(path, answers=answers))
    assert "files" not in problems
    assert "site_02" in problems["signatures"] and "signature does not match" in problems["signatures"]


@pytest.mark.parametrize(("query", "check"), [(MomentQuery(), "tests"), (CountQuery(), "signatures")])
def test_omitted_answer(search, path, query, check):
    answers = [a for a in search.content.answers if (a.key.site, a.key.query) != ("site_03", query)]
    assert (
        "lacks the answer of site site_03" in get_problems(search.write_bundle(path, answers=answers))[check]
    )


def test_keys_swapped_between_sites(search, path):
    first, second, *others = search.content.keys
    keys = [
        replace(first, public_key=second.public_key, signature=b""),
        replace(second, public_key=first.public_key, signature=b""),
        *others,
    ]
    problems = get_problems(search.write_bundle(path, keys=keys))["signatures"]
    assert first.site in problems and others[0].site not in problems


def test_answers_signed_again_with_another_key_need_trusted_keys(search, path):
    forged_key = bytes(32)
    first, *others = search.content.keys
    keys = [
        create_cohort_key(
            first.site, search.roster.sites[0].cohorts[0], search.roster.dictionary, forged_key
        ),
        *others,
    ]
    answers = [
        sign_answer(a.key, a.body, forged_key) if a.key.site == first.site else a
        for a in search.content.answers
    ]
    report = verify_bundle(search.write_bundle(path, keys=keys, answers=answers), search.trusted_keys)
    assert report.outcome == "incomplete" and f"the key that {first.site} used" in report.conclusion
    search.write_bundle(path, keys=keys, answers=answers, signing=None)
    assert get_problems(path) == {}
    problems = get_problems(path, search.trusted_keys)
    assert list(problems) == ["origin", "keys"] and f"key of site {first.site}" in problems["keys"]


def test_trusted_site_that_the_graph_does_not_name(search, path):
    """The site was revoked before the search, invited after it, or removed by a holder of the bundle key."""
    trusted_keys = search.trusted_keys | {TrustedKey("site_99", "0" * 64)}
    report = verify_bundle(search.write_bundle(path), trusted_keys)
    assert report.outcome == "incomplete" and "does not name site_99" in report.conclusion


@pytest.mark.parametrize("value", [0.777, np.nan])
def test_altered_test_record(search, path, value):
    segments = change_records(search, lambda records: records["effect"].__setitem__(0, value))
    problems = get_problems(search.write_bundle(path, test_segments=segments))
    x, y = search.graph.variables[:2]
    assert f"test of {x} and {y}, unadjusted, has effect {value}" in problems["tests"]


def test_rounding_differences_are_tolerated(search, path):
    def round_differently(records):
        records["all_sites_effect"] = np.nextafter(records["all_sites_effect"], np.float32(1))

    report = verify_bundle(search.write_bundle(path, test_segments=change_records(search, round_differently)))
    assert report.outcome == "consistent"
    test_count = len(decode_segment(search.content.test_segments[0])[0])
    assert f" {test_count} within a relative tolerance" in report.checks[-2].summary


def test_omitted_test(search, path):
    batch, records = decode_segment(search.segments[0])
    segments = [
        encode_segment(batch.select_rows(slice(1, None)), records[1:]),
        *search.content.test_segments[1:],
    ]
    x, y = search.graph.variables[:2]
    expected = {"replay": f"the bundle lacks the test of {x} and {y}, unadjusted"}
    assert get_problems(search.write_bundle(path, test_segments=segments)) == expected


def test_test_key_outside_the_dictionary(search, path):
    batch, records = decode_segment(search.segments[0])
    batch = type(batch)(batch.x, batch.y + 1000, batch.z, batch.restriction)
    segments = [*search.content.test_segments, encode_segment(batch, records)]
    assert (
        "invalid variable index" in get_problems(search.write_bundle(path, test_segments=segments))["tests"]
    )


def test_removed_edge_and_changed_mark(search, path):
    removed, original, *_ = (edge for edge in search.graph.edges if edge.status == "adjacent")
    changed = replace(original, source_mark="tail", target_mark="tail")
    edges = tuple(changed if edge == original else edge for edge in search.graph.edges if edge != removed)
    graph = replace(search.graph, edges=edges)
    problems = get_problems(search.write_bundle(path, graph=graph))
    assert list(problems) == ["replay"]
    assert (
        "are separated in graph.json" in problems["replay"] and "are --- in graph.json" in problems["replay"]
    )
    assert removed.source in problems["replay"]


def test_citations_are_checked_where_a_site_is_withheld(search, path):
    site = min(search.roster.sites, key=lambda site: len(site.variable_names))
    concealment = Concealment(search.roster, [site.name])
    first, *others = [e for e in search.graph.edges if not {e.source, e.target} <= site.variable_names]
    second = next(edge for edge in others if not concealment.covers_test(edge.weakest_test.key))
    changed = replace(second, weakest_test=replace(second.weakest_test, effect=0.9))
    edges = (changed, *(edge for edge in search.graph.edges if edge not in (first, second)))
    search.write_bundle(path, graph=replace(search.graph, edges=edges), withheld_sites=[site.name])
    problems = get_problems(path)
    assert list(problems) == ["citations"]
    assert f"pair {' and '.join(sorted((first.source, first.target)))} 0 times" in problems["citations"]
    assert f"misquotes the test of {second.weakest_test.key.x}" in problems["citations"]


def test_changed_statistic_in_the_graph(search, path):
    first, *others = search.graph.edges
    first = replace(first, weakest_test=replace(first.weakest_test, effect=0.9))
    problems = get_problems(search.write_bundle(path, graph=replace(search.graph, edges=(first, *others))))
    assert "edges in graph.json differs" in problems["replay"] and first.source in problems["replay"]


def test_changed_settings(search, path):
    settings = replace(search.graph.settings, thresholds=Thresholds(min_effect=0.3))
    assert "replay" in get_problems(search.write_bundle(path, graph=replace(search.graph, settings=settings)))


def test_changed_record_count_in_the_roster(search, path):
    first, *others = search.roster.sites
    forged = replace(first, cohorts=(replace(first.cohorts[0], noisy_record_count=999_999),))
    roster = replace(search.roster, sites=(forged, *others))
    search.write_bundle(path, roster=roster, graph=replace(search.graph, roster_version=roster.version))
    assert "its plan describe" in get_problems(path)["cohorts"]
    field = b'"noisy_record_count":%d,'
    content = encode_canonical(search.roster).replace(field % first.noisy_record_count, field % 999_999)
    roster = msgspec.json.decode(content, type=Roster)
    assert "hashes to" in get_problems(search.write_bundle(path, roster=roster))["roster and settings"]
    search.write_bundle(path, roster=roster, graph=replace(search.graph, roster_version=roster.version))
    assert "the roster 999999" in get_problems(path)["signatures"]


def test_field_added_to_the_roster(search, path):
    content = encode_canonical(search.roster)[:-1] + b',"approved":true}'
    rewrite_members(search.write_bundle(path), {"roster.json": content})
    assert "not in canonical form" in get_problems(path)["roster and settings"]


def test_withheld_site_is_absent_and_named(search, path):
    site = min(search.roster.sites, key=lambda site: len(site.variable_names)).name
    report = verify_bundle(search.write_bundle(path, withheld_sites=[site]))
    outcomes = {check.name: check.outcome for check in report.checks}
    assert report.outcome == "incomplete" and site in report.conclusion
    assert list(outcomes.values())[4:] == ["partial", "skipped", "partial", "passed", "skipped"]
    assert not report.checks[-3].summary.startswith("0 ")
    with zipfile.ZipFile(path) as archive:
        # The file's own bytes cover stored content outside any member, and entries cover a repeated name.
        content = b"".join([path.read_bytes(), *map(archive.read, archive.infolist())])
    for answer in search.content.answers:
        is_expected = answer.key.site != site and answer.key.query in SUMMARY_QUERIES.values()
        assert (answer.body in content) == is_expected
    with BundleReader(path) as bundle:
        assert not bundle.read_plan_contents()


def test_every_site_withheld(search, path):
    report = verify_bundle(search.write_bundle(path, withheld_sites=search.graph.sites))
    assert [check.outcome for check in report.checks[-3:]] == ["skipped", "passed", "skipped"]
    assert report.outcome == "incomplete"


def test_unknown_format_version_and_other_files_are_refused(search, path):
    rewrite_members(search.write_bundle(path), {"manifest.json": b'{"format_version": 99}'})
    with pytest.raises(InputError, match="has format version 99"):
        BundleReader(path)
    path.write_text("not a zip")
    with pytest.raises(InputError, match="cannot read evidence bundle"):
        verify_bundle(path)


def test_trusted_keys_file(tmp_path):
    path = tmp_path / "keys.txt"
    path.write_text(f"# From the stewards\r\n\r\nsite_01  {'AB' * 32}\r\n")
    assert read_trusted_keys(path) == {TrustedKey("site_01", "ab" * 32, "")}
    path.write_text(f"St Mary {'ab' * 32} cluster={'CD' * 32}\n")
    assert read_trusted_keys(path) == {TrustedKey("St Mary", "ab" * 32, "cd" * 32)}
    key = TrustedKey("St Mary", "ab" * 32, "cd" * 32, Revocations(17, ("replica-3", "rack 1, left")))
    path.write_text(key.format_line())
    assert read_trusted_keys(path) == {key}
    path.write_text("site_01 abc")
    with pytest.raises(InputError, match="line 1"):
        read_trusted_keys(path)


def test_irregular_names_are_refused_without_a_withheld_site(search, path):
    """The answers determine the list, and another one gives another graph."""
    search.write_bundle(path, irregular_names=())
    assert "has irregular_names" in get_problems(path)["roster and settings"]
