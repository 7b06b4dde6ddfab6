"""evidence.zip: everything that a graph was computed from. docs/evidence.md describes the layout."""

import zipfile
import zlib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, NamedTuple, TypeVar

import msgspec

from fedcausal.effects.fit_records import Fit, decode_fit, encode_fit
from fedcausal.evidence.bundle.format_1 import SEARCH_INPUTS_NAME, encode_search_inputs
from fedcausal.evidence.concealment import Concealment, list_plan_withholders
from fedcausal.graph.phrases import join_some_names
from fedcausal.independence.segments import filter_segment
from fedcausal.protocol.answers import SignedAnswer, decode_answers
from fedcausal.protocol.encoding import check_format_version, compute_digest, encode_canonical
from fedcausal.protocol.endorsement import BundleKey, Endorsement
from fedcausal.protocol.epochs import PLAN_ROUNDS
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument, decode_graph, encode_graph
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.bounded_map import map_bounded
from fedcausal.runtime.cores import count_usable_cores

# Version 3 is signed by the cluster, version 4 has the query plan and the fits, and 5 the explanations.
# A graph of an earlier test code version keeps the format of its release.
BUNDLE_FORMAT_VERSION = 5
FIRST_SIGNED_TEST_CODE_VERSION = 4
# The release of an earlier version takes an endorsement with revocations for a forgery.
_FIRST_REVOKING_TEST_CODE_VERSION = 7

MANIFEST_NAME = "manifest.json"
SIGNATURE_NAME = "manifest.sig"
GRAPH_NAME = "graph.json"
ROSTER_NAME = "roster.json"
SETTINGS_NAME = "settings.json"
KEYS_NAME = "keys.json"
EXPLANATIONS_NAME = "explanations.msgpack"
ANSWER_PREFIX = "answers/"
FIT_PREFIX = "fits/"
PLAN_PREFIX = "plans/"
TEST_PREFIX = "tests/"

# Answers share members of about this size.
_ANSWER_MEMBER_SIZE = 16 << 20
_MAX_MEMBER_SIZE = 4 << 30
_COMPRESSION_LEVEL = 1
# Each holds one member twice.
_MAX_THREAD_COUNT = 8

T = TypeVar("T")


class CohortKey(msgspec.Struct, frozen=True, order=True, omit_defaults=True):
    site: str
    cohort_id: str
    # The Ed25519 key that signs the cohort's answers. Base64 in JSON.
    public_key: bytes
    # The site's `sign_cohort`. Empty if the site runs an earlier release.
    signature: bytes = b""


class Signing(msgspec.Struct, frozen=True):
    key: BundleKey
    search_id: str
    published_at: float


class Origin(msgspec.Struct, frozen=True, omit_defaults=True):
    search_id: str
    # Unix time, by the leader's clock.
    published_at: float
    endorsement: Endorsement
    # Only if `endorsement` omits the key's revocations, for the graph's own release: the one with them.
    full_endorsement: Endorsement | None = None


class Manifest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    format_version: int
    roster_version: str
    # The sites and plan contributors whose stewards did not allow their answers in bundles.
    withheld_sites: tuple[str, ...]
    # The SHA-256 digest of every other member, by name. Test segments are named in log order.
    digests: dict[str, str]
    # Since format 3.
    origin: Origin | None = None
    # With withheld sites: the variables that enter the tests with all their polynomials.
    irregular_names: tuple[str, ...] | None = None
    # The SHA-256 digests, by file name, of the wheel and the requirements that computed the graph.
    verifier: dict[str, str] = {}


@dataclass(frozen=True)
class BundleContent:
    graph: GraphDocument
    roster: Roster
    keys: Sequence[CohortKey]
    # The bundle omits their answers, and the tests and statistics of every pair that they hold.
    withheld_sites: Sequence[str]
    # Every answer that the tests and the plan rest on.
    answers: Iterable[SignedAnswer]
    # In log order.
    test_segments: Iterable[bytes | memoryview]
    signing: Signing | None = None
    irregular_names: tuple[str, ...] | None = None
    # Each encoded `RoundContent` of the roster. The bundle omits them if a contributor is withheld.
    plan_contents: Iterable[bytes] = ()
    # The finished fits that apply to the roster and have no withheld site. `answers` has theirs too.
    fits: Sequence[Fit] = ()
    verifier: dict[str, str] = field(default_factory=dict)

    @property
    def format_version(self) -> int:
        """The release that recomputes test code version 1 reads only format 1, which conceals nothing."""
        if self.roster.plan:
            return 4
        if self.signing:
            return 3
        return 1 if self.roster.test_code_version == 1 and not self.withheld_sites else 2


class UnfinishedBundle(msgspec.Struct, frozen=True):
    """A ZIP archive without its explanations and its manifest."""

    manifest: Manifest
    # `finish_bundle` leaves this many leading bytes as they are.
    byte_count: int


def write_bundle(file: IO[bytes], content: BundleContent, explanations: bytes = b"") -> None:
    """Stream the bundle to `file`, which need not be seekable. Equal content gives equal bytes.

    `explanations` are encoded `PublishedExplanations`, which must conceal `content.withheld_sites`.
    """
    with zipfile.ZipFile(file, "w") as archive:
        _write_last_members(archive, _write_first_members(archive, content), explanations, content.signing)


def start_bundle(file: IO[bytes], content: BundleContent) -> UnfinishedBundle:
    """With `finish_bundle`, it writes the bytes of `write_bundle` to a seekable `file`."""
    with zipfile.ZipFile(file, "w") as archive:
        return UnfinishedBundle(_write_first_members(archive, content), file.tell())


def compute_head_digests(content: BundleContent) -> dict[str, str]:
    """Return the digests of the members that `start_bundle` writes."""
    return {name: compute_digest(member) for name, member in _generate_members(content)}


def finish_bundle(
    file: IO[bytes], bundle: UnfinishedBundle, explanations: bytes, signing: Signing | None
) -> None:
    with zipfile.ZipFile(file, "a") as archive:
        _write_last_members(archive, bundle.manifest, explanations, signing)


def _write_first_members(archive: zipfile.ZipFile, content: BundleContent) -> Manifest:
    digests = {}
    thread_count = min(count_usable_cores(), _MAX_THREAD_COUNT)
    with ThreadPoolExecutor(thread_count, "bundle") as pool:
        members = _generate_members(content)
        for member in map_bounded(pool, lambda item: _compress_member(*item), members, thread_count + 1):
            _append_member(archive, member)
            digests[member.entry.filename] = member.digest
    return Manifest(
        format_version=content.format_version,
        roster_version=content.roster.version,
        withheld_sites=tuple(sorted(content.withheld_sites)),
        digests=digests,
        irregular_names=content.irregular_names,
        verifier=dict(sorted(content.verifier.items())),
        origin=_build_origin(content.signing, content.roster.test_code_version) if content.signing else None,
    )


def _build_origin(signing: Signing, test_code_version: int) -> Origin:
    key = signing.key
    if key.plain_endorsement and test_code_version < _FIRST_REVOKING_TEST_CODE_VERSION:
        return Origin(signing.search_id, signing.published_at, key.plain_endorsement, key.endorsement)
    return Origin(signing.search_id, signing.published_at, key.endorsement)


def _write_last_members(
    archive: zipfile.ZipFile, manifest: Manifest, explanations: bytes, signing: Signing | None
) -> None:
    if explanations:
        _write_member(archive, EXPLANATIONS_NAME, explanations)
        digests = {**manifest.digests, EXPLANATIONS_NAME: compute_digest(explanations)}
        manifest = msgspec.structs.replace(manifest, format_version=BUNDLE_FORMAT_VERSION, digests=digests)
    encoded = msgspec.json.format(msgspec.json.encode(manifest))
    _write_member(archive, MANIFEST_NAME, encoded)
    if signing:
        from fedcausal.api.bundle_signing import sign_manifest

        _write_member(archive, SIGNATURE_NAME, sign_manifest(signing.key, encoded))


def _generate_members(content: BundleContent) -> Iterator[tuple[str, bytes | memoryview]]:
    concealment = Concealment(content.roster, content.withheld_sites)
    roster = concealment.conceal_roster(content.roster)
    if roster.version != content.roster.version:
        raise InputError(
            f"the roster version of this graph covers a population's record counts at "
            f"{join_some_names(content.withheld_sites)}, whose evidence is withheld; run the search again"
        )
    yield GRAPH_NAME, encode_graph(concealment.conceal_graph(content.graph))
    yield ROSTER_NAME, encode_canonical(roster)
    yield SETTINGS_NAME, msgspec.json.format(msgspec.json.encode(content.graph.settings))
    yield KEYS_NAME, msgspec.json.format(msgspec.json.encode(sorted(content.keys)))
    answers: Iterable[SignedAnswer] = (a for a in content.answers if a.key.site not in content.withheld_sites)
    has_plan = not list_plan_withholders(content.roster, content.withheld_sites)
    # An answer quotes its query.
    answers = (a for a in answers if has_plan or getattr(a.key.query, "round", None) not in PLAN_ROUNDS)
    if content.format_version == 1:
        answers = list(answers)
        yield SEARCH_INPUTS_NAME, encode_search_inputs(content.roster, {a.key: a.body for a in answers})
    for index, group in enumerate(_group_answers(answers)):
        yield f"{ANSWER_PREFIX}{index:06d}.msgpack", msgspec.msgpack.encode(group)
    for index, plan_content in enumerate(content.plan_contents if has_plan else ()):
        yield f"{PLAN_PREFIX}{index:06d}.msgpack", plan_content
    for index, fit in enumerate(content.fits):
        yield f"{FIT_PREFIX}{index:06d}.json", encode_fit(fit)
    for index, segment in enumerate(content.test_segments):
        yield f"{TEST_PREFIX}{index:06d}.msgpack", _remove_covered_tests(segment, concealment)


def _remove_covered_tests(segment: bytes | memoryview, concealment: Concealment) -> bytes | memoryview:
    if not concealment.withheld_sites:
        return segment
    return filter_segment(segment, lambda batch: ~concealment.find_covered_tests(batch))


def _group_answers(answers: Iterable[SignedAnswer]) -> Iterator[list[SignedAnswer]]:
    group, size = [], 0
    for answer in answers:
        group.append(answer)
        size += len(answer.body)
        if size >= _ANSWER_MEMBER_SIZE:
            yield group
            group, size = [], 0
    if group:
        yield group


def _create_entry(name: str) -> zipfile.ZipInfo:
    # ZipInfo's default timestamp is constant. The explanations are compressed already.
    entry = zipfile.ZipInfo(name)
    entry.external_attr = 0o644 << 16
    entry.compress_type = zipfile.ZIP_STORED if name == EXPLANATIONS_NAME else zipfile.ZIP_DEFLATED
    return entry


def _write_member(archive: zipfile.ZipFile, name: str, member: bytes) -> None:
    archive.writestr(_create_entry(name), member, compresslevel=_COMPRESSION_LEVEL)


class _CompressedMember(NamedTuple):
    entry: zipfile.ZipInfo
    content: bytes
    # Of the uncompressed content.
    digest: str


def _compress_member(name: str, member: bytes | memoryview) -> _CompressedMember:
    entry, content = _create_entry(name), zlib.compress(member, _COMPRESSION_LEVEL, -zlib.MAX_WBITS)
    entry.file_size, entry.compress_size, entry.CRC = len(member), len(content), zlib.crc32(member)
    return _CompressedMember(entry, content, compute_digest(member))


def _append_member(archive: zipfile.ZipFile, member: _CompressedMember) -> None:
    """`ZipFile.writestr` accepts no compressed content, so it would compress the members one at a time."""
    assert archive.fp is not None
    member.entry.header_offset = archive.start_dir
    archive.fp.write(member.entry.FileHeader())
    archive.fp.write(member.content)
    archive.filelist.append(member.entry)
    archive.start_dir = archive.fp.tell()


class BundleReader:
    """Decodes members. It checks no digest or signature: `evidence.verification.verifier` does."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._kept_members: dict[str, bytes] = {}
        try:
            self._archive = zipfile.ZipFile(path)
        except (OSError, zipfile.BadZipFile, NotImplementedError) as error:
            raise InputError(f"cannot read evidence bundle {path}: {error}") from error
        version = self.read_json(MANIFEST_NAME, dict[str, object]).get("format_version")
        if version not in (1, 2, 3, 4):
            check_format_version(f"evidence bundle {path}", version, BUNDLE_FORMAT_VERSION)  # type: ignore[arg-type]
        self.manifest = self.read_json(MANIFEST_NAME, Manifest)

    def __enter__(self) -> "BundleReader":
        return self

    def __exit__(self, *exception: object) -> None:
        self._archive.close()

    def list_members(self, prefix: str = "") -> list[str]:
        return sorted(
            name for name in self._archive.namelist() if name.startswith(prefix) and name[-1:] != "/"
        )

    def read_member(self, name: str, keeps_content: bool = False) -> bytes:
        """With `keeps_content`, the next call for `name` returns the same bytes without reading them."""
        if (content := self._kept_members.pop(name, None)) is None:
            content = self._decompress_member(name)
        if keeps_content:
            self._kept_members[name] = content
        return content

    def _decompress_member(self, name: str) -> bytes:
        try:
            if self._archive.getinfo(name).file_size > _MAX_MEMBER_SIZE:
                raise InputError(f"{name} in {self._path} is larger than {_MAX_MEMBER_SIZE} bytes")
            return self._archive.read(name)
        except KeyError:
            raise InputError(f"{name} is missing from {self._path}") from None
        except (OSError, EOFError, RuntimeError, zipfile.BadZipFile, zlib.error) as error:
            raise InputError(f"{name} in {self._path} is corrupt: {error}") from error

    def read_json(self, name: str, value_type: type[T]) -> T:
        try:
            return msgspec.json.decode(self.read_member(name), type=value_type)
        except msgspec.DecodeError as error:
            raise InputError(f"{name} in {self._path} is malformed: {error}") from error

    def read_graph(self) -> GraphDocument:
        return decode_graph(self.read_member(GRAPH_NAME))

    def read_roster(self) -> Roster:
        return self.read_json(ROSTER_NAME, Roster)

    def read_plan_contents(self) -> dict[str, bytes]:
        """Return each encoded `RoundContent` by its digest."""
        return {compute_digest(item): item for item in map(self.read_member, self.list_members(PLAN_PREFIX))}

    def read_fits(self) -> list[Fit]:
        return [decode_fit(self.read_member(name)) for name in self.list_members(FIT_PREFIX)]

    def read_answers(self, name: str) -> list[SignedAnswer]:
        try:
            return decode_answers(self.read_member(name))
        except msgspec.DecodeError as error:
            raise InputError(f"{name} in {self._path} is malformed: {error}") from error


def check_replacement(path: Path, content: IO[bytes]) -> None:
    """Raise InputError if `path` has answers that the bundle `content`, of the same roster, withholds."""
    try:
        with BundleReader(path) as bundle:
            existing = bundle.manifest
    except InputError:
        return
    with zipfile.ZipFile(content) as archive:
        manifest = msgspec.json.decode(archive.read(MANIFEST_NAME), type=Manifest)
    sites = sorted({*manifest.withheld_sites} - {*existing.withheld_sites})
    if sites and manifest.roster_version == existing.roster_version:
        raise InputError(
            f"{path} has the answers of {join_some_names(sites)}, which the cluster now withholds, so it is "
            "not overwritten; download to another directory"
        )
