"""`fedcausal verify`: from the sites' signatures, through the plan and every test, to the published graph."""

import operator
import re
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Literal

import msgspec

from fedcausal.api.bundle_signing import verify_manifest
from fedcausal.discovery.pipeline import build_graph, read_waiting_records
from fedcausal.evidence.bundle import archive as layout
from fedcausal.evidence.bundle.archive import BundleReader, CohortKey
from fedcausal.evidence.bundle.format_1 import SEARCH_INPUTS_NAME
from fedcausal.evidence.bundle.stored_answers import CheckedAnswers, remove_sites
from fedcausal.evidence.bundle.verifier_files import VERIFIER_DIRECTORY_NAME, list_verifier_problems
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.graph_diff import compare_graphs
from fedcausal.evidence.explanation.published import decode_explanations
from fedcausal.evidence.releases import describe_release, is_recomputable
from fedcausal.evidence.verification.checks import MAX_LISTED_PROBLEM_COUNT, Check, build_check
from fedcausal.evidence.verification.citations import check_citations
from fedcausal.evidence.verification.explanation_checks import check_explanations
from fedcausal.evidence.verification.fit_checks import check_fits
from fedcausal.evidence.verification.plan_checks import should_fork_checks, start_plan_check
from fedcausal.evidence.verification.recomputation import check_tests
from fedcausal.evidence.verification.signature_checks import (
    check_cohorts,
    check_signatures,
    list_fingerprints,
)
from fedcausal.evidence.verification.trusted_keys import TrustedKeys, check_trusted_keys
from fedcausal.evidence.wording import describe_key
from fedcausal.graph.phrases import join_names
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.segments import decode_segment
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.graph_document import GraphDocument, encode_graph
from fedcausal.protocol.plans import PLAN_ROUND_COUNT, is_complete
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import list_keys
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.runtime.forked_processes import ForkedMap

_MEMBER_NAME = re.compile(
    r"(graph|roster|settings|keys)\.json|(answers|plans|tests)/[0-9]+\.msgpack|fits/[0-9]+\.json"
    r"|explanations\.msgpack"
)

_EXPLANATION_NICENESS = 10

Outcome = Literal["verified", "consistent", "incomplete", "failed"]


class VerificationReport(msgspec.Struct, frozen=True):
    # "consistent": every check passed, but there were no trusted keys.
    outcome: Outcome
    conclusion: str
    roster_version: str
    # (site, SHA-256 of its public key).
    fingerprints: list[tuple[str, str]]
    checks: list[Check]


def verify_bundle(path: Path, trusted_keys: TrustedKeys | None = None) -> VerificationReport:
    """Check a bundle, and the graph.json beside an evidence.zip. Raise InputError for any other file."""
    path = path / "evidence.zip" if path.is_dir() else path
    with BundleReader(path) as bundle:
        checks, fingerprints = [_check_members(bundle)], []
        subject = f"the graph of roster {bundle.manifest.roster_version}"
        try:
            verifier = _Verifier(bundle)
        except InputError as error:
            checks.append(build_check("contents", "", [str(error)]))
        else:
            fingerprints, subject = list_fingerprints(verifier.keys), verifier.format_title(subject)
            checks += verifier.run_checks(trusted_keys)
            if path.name == "evidence.zip" and (copy_path := path.with_name(layout.GRAPH_NAME)).exists():
                checks.append(verifier.check_graph_copy(copy_path))
    if path.name == "evidence.zip" and any(path.with_name(VERIFIER_DIRECTORY_NAME).glob("*")):
        checks.append(_check_verifier(path))
    outcome, conclusion = _conclude_checks(checks, subject, trusted_keys is not None)
    return VerificationReport(outcome, conclusion, bundle.manifest.roster_version, fingerprints, checks)


def _conclude_checks(checks: list[Check], subject: str, has_trusted_keys: bool) -> tuple[Outcome, str]:
    if failed_names := {check.name for check in checks if check.outcome == "failed"}:
        cause = "the bundle was altered or is missing evidence"
        if failed_names == {"copy"}:
            cause = f"the {layout.GRAPH_NAME} beside the bundle is not the bundle's graph"
        elif failed_names == {"verifier"}:
            cause = "the verifier beside the bundle is not the one that the manifest names; do not install it"
        elif failed_names == {"keys"}:
            cause = "the bundle is signed with keys that the stewards' lines do not have"
        return "failed", f"FAILED: {cause}."
    advice = (
        ""
        if has_trusted_keys
        else " It is unauthenticated, so anyone could have written it: pass --trusted-keys to check who did."
    )
    # The replay's summary has the causes for which tests, signatures and explanations are unchecked.
    unchecked = [
        c for c in checks if c.outcome != "passed" and c.name not in ("signatures", "tests", "explanations")
    ]
    if unchecked:
        limits = "; ".join(check.summary for check in unchecked)
        return "incomplete", f"INCOMPLETE: nothing wrong was found, but {limits}.{advice}"
    claim = f"{subject} follows from"
    if has_trusted_keys:
        return "verified", f"VERIFIED: {claim} what the sites and the cluster signed."
    return "consistent", f"CONSISTENT: {claim} the bundle's content.{advice}"


def _run_step(name: str, step: Callable[[], Check]) -> Check:
    try:
        return step()
    except FedcausalError as error:
        return build_check(name, "", [str(error)])


def _check_verifier(bundle_path: Path) -> Check:
    """It only hashes the files."""
    try:
        problems = list_verifier_problems(bundle_path)
    except InputError as error:
        problems = [str(error)]
    directory = bundle_path.with_name(VERIFIER_DIRECTORY_NAME)
    return build_check(
        "verifier", f"{directory} holds the wheel and requirements that the manifest names", problems
    )


def _check_members(bundle: BundleReader) -> Check:
    counts = Counter(bundle.list_members())
    digests = bundle.manifest.digests
    problems = [f"{name} appears {count} times" for name, count in counts.items() if count > 1]
    expected = {*digests, layout.MANIFEST_NAME, *([layout.SIGNATURE_NAME] if bundle.manifest.origin else [])}
    problems += [f"{name} is not in the manifest" for name in counts.keys() - expected]
    problems += [
        f"{name} is not part of a bundle, and no check covers its content"
        for name in digests
        if not _MEMBER_NAME.fullmatch(name)
        and (name, bundle.manifest.format_version) != (SEARCH_INPUTS_NAME, 1)
    ]

    def find_problem(name: str) -> str:
        try:
            content = bundle.read_member(name, keeps_content=bool(_MEMBER_NAME.fullmatch(name)))
        except InputError as error:
            return str(error)
        is_intact = compute_digest(content) == digests[name]
        return "" if is_intact else f"{name} does not match its digest in the manifest"

    with ThreadPoolExecutor(count_usable_cores()) as pool:
        problems += filter(None, pool.map(find_problem, digests))
    return build_check("files", f"{len(digests)} files match the manifest", problems)


class _Verifier:
    def __init__(self, bundle: BundleReader) -> None:
        self._bundle = bundle
        self._graph = bundle.read_graph()
        self._roster = bundle.read_roster()
        self._settings = bundle.read_json(layout.SETTINGS_NAME, SearchSettings)
        self.keys = bundle.read_json(layout.KEYS_NAME, list[CohortKey])
        self._segments = [bundle.read_member(name) for name in bundle.list_members(layout.TEST_PREFIX)]
        self._contents = bundle.read_plan_contents()
        # A forked check must not read the bundle, because it would share the file's offset.
        has_explanations = layout.EXPLANATIONS_NAME in bundle.manifest.digests
        self._explanations = bundle.read_member(layout.EXPLANATIONS_NAME) if has_explanations else None
        self._withheld_sites = bundle.manifest.withheld_sites
        self._concealment = Concealment(self._roster, self._withheld_sites)
        # Why the search cannot be repeated.
        self._limits = [] if is_recomputable(self._roster) else [describe_release(self._roster)]
        if self._withheld_sites:
            self._limits.append(f"the answers of {join_names(self._withheld_sites)} are withheld")
        self._bodies: dict[AnswerKey, bytes] = {}
        self._engines = EngineCache()
        # Tests that the replay needed and had to compute.
        self._missing_segments: list[bytes] = []

    @cached_property
    def _inspector(self) -> Inspector:
        decided_tests = DecidedTests(self._segments, self._missing_segments.append)
        roster = remove_sites(self._roster, self._withheld_sites)
        return Inspector(
            roster,
            CheckedAnswers(self._bodies, roster, self._contents),
            decided_tests,
            irregular_names=self._bundle.manifest.irregular_names,
            cache=self._engines,
        )

    def run_checks(self, trusted_keys: TrustedKeys | None) -> Iterator[Check]:
        yield self._check_roster()
        has_trusted_keys = trusted_keys is not None
        origin_check, cluster = self._check_origin(has_trusted_keys)
        yield origin_check
        if trusted_keys is not None:
            origin = self._bundle.manifest.origin
            endorsement = (origin.full_endorsement or origin.endorsement) if origin else None
            yield check_trusted_keys(
                list_fingerprints(self.keys), cluster, trusted_keys, self._graph, endorsement
            )
        cohort_check = check_cohorts(self.keys, self._roster, has_trusted_keys)
        yield cohort_check
        if cohort_check.outcome == "failed":
            # The method's code relies on a well-formed roster.
            return
        yield _run_step("signatures", self._check_signatures)
        steps: dict[str, Callable[[], Check]] = {}
        if self._limits:
            steps["citations"] = lambda: check_citations(self._graph, self._inspector, self._concealment)
        steps["replay"] = self._check_replay
        if self._bundle.list_members(layout.FIT_PREFIX):
            steps["fits"] = self._check_fits
        process_count = PLAN_ROUND_COUNT if not self._limits and should_fork_checks(self._roster) else 1
        if process_count > 1:
            # The check that needs a missing or malformed input reports it.
            with suppress(FedcausalError):
                _ = self._inspector.has_families
        test_steps = [partial(_run_step, "tests", self._check_tests)]
        explanation_steps = [partial(_run_step, "explanations", self._check_explanations)]
        explanation_steps *= self._explanations is not None
        with ExitStack() as stack:
            # All of these fork, so they start while the engine's threads are idle.
            if is_recomputable(self._roster):
                plan_check = start_plan_check(
                    self._roster,
                    self._bodies,
                    self._contents,
                    self._withheld_sites,
                    self._engines,
                    process_count,
                )
                self._wait_for_plan = stack.enter_context(plan_check)
            # Only the explanations can use every core, so they yield to the other checks.
            testing, explaining = (
                stack.enter_context(ForkedMap(operator.call, own_steps, process_count, niceness=niceness))
                for own_steps, niceness in ((test_steps, 0), (explanation_steps, _EXPLANATION_NICENESS))
            )
            checks = [_run_step(name, step) for name, step in steps.items()]
            checks = [*testing.collect_results(), *checks]
            # Explanations rely on a well-formed graph and tests, so otherwise their result is discarded.
            if all(check.outcome != "failed" for check in checks):
                checks += explaining.collect_results()
            if is_recomputable(self._roster):
                yield _run_step("plan", self._check_plan)
        yield from checks

    def check_graph_copy(self, path: Path) -> Check:
        is_same = path.read_bytes() == self._bundle.read_member(layout.GRAPH_NAME)
        return build_check(
            "copy",
            f"{path} is the bundle's graph",
            [] if is_same else [f"{path} is not the bundle's graph; extract it again"],
        )

    def _check_origin(self, needs_signature: bool) -> tuple[Check, str]:
        """Also return the fingerprint of the cluster that signed the manifest, or an empty string."""
        bundle, origin = self._bundle, self._bundle.manifest.origin
        if origin is None:
            if needs_signature and self._roster.test_code_version >= layout.FIRST_SIGNED_TEST_CODE_VERSION:
                return build_check("origin", "", ["the cluster's signature was removed"]), ""
            summary = (
                "no cluster signed the bundle, so nothing authenticates its settings, declarations, "
                "cohorts, exclusions, baseline, skipped tests or marks"
            )
            return build_check("origin", summary, [], is_partial=needs_signature), ""
        try:
            manifest, signature = map(bundle.read_member, (layout.MANIFEST_NAME, layout.SIGNATURE_NAME))
            cluster = verify_manifest(manifest, signature, origin.endorsement)
            if (full := origin.full_endorsement) and verify_manifest(manifest, signature, full) != cluster:
                raise InputError("the two endorsements of the bundle key name different clusters")
            date = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(origin.published_at))
        except (InputError, OverflowError, OSError) as error:
            return build_check("origin", "", [str(error)]), ""
        summary = f"search {origin.search_id!r}, published {date}, is signed by cluster {cluster}"
        return build_check("origin", summary, []), cluster

    def format_title(self, subject: str) -> str:
        return self._graph.format_title(subject)

    def _check_roster(self) -> Check:
        version, site_names = self._roster.version, {site.name for site in self._roster.sites}
        claims = {
            layout.MANIFEST_NAME: self._bundle.manifest.roster_version,
            layout.GRAPH_NAME: self._graph.roster_version,
        }
        problems = [
            f"{name} names roster {claim}, but {layout.ROSTER_NAME} hashes to {version}"
            for name, claim in claims.items()
            if claim != version
        ]
        # Decoding skips unknown fields, which a reader of the file would take for verified.
        problems += [
            f"{name} is not in canonical form"
            for name, expected in (
                (layout.ROSTER_NAME, encode_canonical(self._roster)),
                (layout.GRAPH_NAME, encode_graph(self._graph)),
            )
            if self._bundle.read_member(name) != expected
        ]
        problems += [
            f"site {site.name} is named as excluded, but is in the roster"
            for site in self._graph.excluded_sites
            if site.name in site_names
        ]
        if is_recomputable(self._roster) and not (self._roster.plan and is_complete(self._roster.plan)):
            problems.append(f"{layout.ROSTER_NAME} has no complete query plan")
        if list(self._graph.outside_contributors or ()) != self._roster.list_outside_contributors():
            problems.append(f"{layout.GRAPH_NAME} misstates the plan's contributors outside the roster")
        if (self._graph.population or None) != (population := self._roster.dictionary.population):
            problems.append(f"{layout.GRAPH_NAME} misstates the roster's population")
        if self._graph.settings.population_name not in ("", population and population.name):
            problems.append(f"the settings in {layout.GRAPH_NAME} name another population than the roster")
        if self._bundle.manifest.irregular_names is not None and not site_names & {*self._withheld_sites}:
            problems.append(f"{layout.MANIFEST_NAME} has irregular_names, but no site's answers are withheld")
        if self._settings != self._graph.settings:
            problems.append(f"{layout.SETTINGS_NAME} differs from the settings in {layout.GRAPH_NAME}")
        problems += [
            f"withheld site {name} is not in the roster"
            for name in {*self._withheld_sites} - site_names - {*self._roster.list_plan_contributors()}
        ]
        thresholds, depth = self._settings.thresholds, self._settings.max_depth
        excluded = "".join(
            f"; {site.name} is excluded ({site.reason})" for site in self._graph.excluded_sites
        )
        summary = (
            f"{len(site_names)} sites{excluded}; {self._settings.algorithm} with alpha {thresholds.alpha:g}, "
            f"minimum effect {thresholds.min_effect:g} and depth {'default' if depth is None else depth}"
        )
        return build_check("roster and settings", summary, problems)

    def _check_signatures(self) -> Check:
        names = self._bundle.list_members(layout.ANSWER_PREFIX)
        answers = (answer for name in names for answer in self._bundle.read_answers(name))
        check, self._bodies = check_signatures(answers, self.keys, self._roster, self._withheld_sites)
        return check

    def _check_plan(self) -> Check:
        return self._wait_for_plan()

    def _check_explanations(self) -> Check:
        if not is_recomputable(self._roster):
            return Check(
                "explanations",
                "skipped",
                "they are the cluster's word: only their own release recomputes them",
            )
        published = decode_explanations(self._explanations or b"")
        return check_explanations(published, self._graph, self._roster, self._inspector, self._withheld_sites)

    def _check_tests(self) -> Check:
        if not is_recomputable(self._roster):
            return Check("tests", "skipped", describe_release(self._roster))
        if self._inspector.roster.sites:
            self._inspector.load_engine().pool.restart_threads()
        return check_tests(self._segments, self._inspector, self._concealment, self._withheld_sites)

    def _check_fits(self) -> Check:
        if not is_recomputable(self._roster):
            return Check("fits", "skipped", f"the fits were not repeated: {describe_release(self._roster)}")
        answers = CheckedAnswers(self._bodies, self._roster)
        members = list(map(self._bundle.read_member, self._bundle.list_members(layout.FIT_PREFIX)))
        return check_fits(members, self._roster, answers, self._withheld_sites)

    def _check_replay(self) -> Check:
        if self._limits:
            return Check("replay", "skipped", f"the search was not repeated: {'; '.join(self._limits)}")
        graph = self._graph
        replayed = build_graph(
            self._inspector, graph.excluded_sites, graph.settings, None, read_waiting_records(graph)
        )
        batches = [decode_segment(segment)[0] for segment in self._missing_segments]
        problems = [
            f"the bundle lacks the test of {describe_key(key)}"
            for batch in batches
            for key in list_keys(
                batch.select_rows(slice(MAX_LISTED_PROBLEM_COUNT)), self._roster.dictionary.names
            )
        ]
        differences = _describe_graph_differences(self._graph, replayed)
        summary = f"the search, repeated on {replayed.test_count:,} decided tests, gives the same graph"
        problem_count = len(differences) + sum(map(len, batches))
        return build_check("replay", summary, differences + problems, problem_count=problem_count)


def _describe_graph_differences(published: GraphDocument, replayed: GraphDocument) -> list[str]:
    diff = compare_graphs(published, replayed)
    problems = [
        f"{change.x} and {change.y} are {change.before} in {layout.GRAPH_NAME}, "
        f"but {change.after} in the replay"
        for change in (*diff.changes, *diff.power_changes)
    ]
    if problems:
        return problems
    for field in GraphDocument.__struct_fields__:
        actual, expected = getattr(published, field), getattr(replayed, field)
        if actual != expected:
            elements = (
                [a for a, e in zip(actual, expected, strict=False) if a != e][:1]
                if type(actual) is tuple
                else []
            )
            example = "".join(
                f", such as {msgspec.json.encode(element).decode()[:160]}" for element in elements
            )
            problems.append(f"{field} in {layout.GRAPH_NAME} differs from the replay{example}")
    return problems
