"""The content of graph.json: a function of the inputs that it states and of decided tests alone."""

from typing import Annotated, Literal

import msgspec

from fedcausal.protocol.baseline import Baseline, SearchState
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Population
from fedcausal.protocol.roster import ExcludedSite, WaitingRecords
from fedcausal.protocol.settings import SearchSettings

GRAPH_FORMAT_VERSION = 2
# Version 2 adds fields with defaults, so a graph of version 1 decodes and encodes to the same bytes.
_OLDEST_FORMAT_VERSION = 1

MarkName = Literal["tail", "arrow", "circle"]
# Only graphs up to test code version 7 have "row_level".
MethodName = Literal["moment", "row_level", "family"]
Grade = Literal["probable", "possible", "doubtful"]
# "concealed": the thresholds of a read could reveal the statistic of a site that withholds its evidence.
VerdictName = Literal["independent", "dependent", "inconclusive", "untestable", "concealed"]


class TestKey(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """With a roster version, the key of one test. Names are in ascending order, and x < y."""

    x: str
    y: str
    given: tuple[str, ...] = ()
    restriction: tuple[str, ...] = ()
    method: MethodName = "moment"
    # Of a family test: the index of its regression in the roster's plan.
    regression: Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)] | None = None


class TestSummary(msgspec.Struct, frozen=True):
    """A decided test under a search's thresholds. With the flag "concealed", its statistics are None."""

    key: TestKey
    verdict: VerdictName
    effect: float | None
    effect_lower: float | None
    effect_upper: float | None
    log_p: float | None
    record_count: float | None
    site_count: int
    heterogeneity: float | None
    # Among "heterogeneous", "site_specific", "borderline", "cross_site" and "concealed".
    flags: tuple[str, ...] = ()


class MarkReason(msgspec.Struct, frozen=True, omit_defaults=True):
    # "R0" to "R10", "knowledge", or another rule that docs/search.md names.
    rule: str
    # The variables that the rule matched, such as the triple or the path.
    variables: tuple[str, ...] = ()
    tests: tuple[TestKey, ...] = ()
    # The other marks that the rule used. (a, b) is the mark at b on the edge between a and b.
    premises: tuple[tuple[str, str], ...] = ()


class Edge(msgspec.Struct, frozen=True, omit_defaults=True):
    source: str
    target: str
    source_mark: MarkName
    target_mark: MarkName
    status: Literal["adjacent", "unresolved"]
    # Why the pair is unresolved.
    status_reason: str = ""
    weakest_test: TestSummary | None = None
    test_count: int = 0
    searched_depth: int = 0
    source_reason: MarkReason | None = None
    target_reason: MarkReason | None = None
    # Among "heterogeneous", "borderline", "cross_site" and "required".
    flags: tuple[str, ...] = ()
    # The share of replicates, in which each test gets a draw of its error, that give the pair an edge.
    # A replicate without a verdict counts half, or for an unresolved pair with its probability of an edge.
    # Graphs of format version 1 have none of the fields from here on.
    support: float | None = None
    # How likely an unresolved pair is to have an edge.
    grade: Grade | None = None
    # The tail or arrowhead that most replicates give at each end, and their share. With too little support
    # the published mark is a circle. None where no replicate gives a mark.
    source_leaning: MarkName | None = None
    source_support: float | None = None
    target_leaning: MarkName | None = None
    target_support: float | None = None
    # The test that leaves an unresolved pair in doubt.
    doubtful_test: TestKey | None = None
    # Set if the unadjusted test is the weakest: the weakest of the tests that the search weighed.
    adjusted_test: TestKey | None = None
    # The share of replicates without a verdict. Before test code version 7, those counted against the edge.
    undecided_share: float = 0.0


class Separation(TestKey, frozen=True, omit_defaults=True, gc=False):
    """The test that removed the pair (x, y)."""

    effect_upper: float = 0.0
    site_specific: bool = False
    # Without the privacy noise, or with another draw of it, the pair could have an edge.
    borderline: bool = False


class Conflict(msgspec.Struct, frozen=True):
    description: str
    variables: tuple[str, ...]
    tests: tuple[TestKey, ...] = ()


class SiteRecords(msgspec.Struct, frozen=True):
    name: str
    # The records that the graph rests on.
    noisy_record_count: int
    waiting: WaitingRecords
    # Only if the site's regressions of the query plan use a sample: about how many records that has.
    sampled_record_count: int | msgspec.UnsetType = msgspec.UNSET


class GraphDocument(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = GRAPH_FORMAT_VERSION
    roster_version: str
    sites: tuple[str, ...]
    excluded_sites: tuple[ExcludedSite, ...]
    variables: tuple[str, ...]
    settings: SearchSettings
    edges: tuple[Edge, ...]
    separated: tuple[Separation, ...]
    never_observed: tuple[tuple[str, str], ...]
    conflicts: tuple[Conflict, ...] = ()
    # Findings about variables, and the bounds that applied to the search.
    notes: tuple[str, ...] = ()
    # The number of distinct tests that the search used.
    test_count: int = 0
    # With algorithm "iod": the edges of every consistent PAG. `edges` holds what they have in common.
    consistent_graphs: tuple[tuple[Edge, ...], ...] = ()
    # Unset in graphs of test code version 1.
    site_records: tuple[SiteRecords, ...] | msgspec.UnsetType = msgspec.UNSET
    # Only up to test code version 7: row-level tests that the search selected and did not run.
    skipped_tests: tuple[TestKey, ...] | msgspec.UnsetType = msgspec.UNSET
    # Only graphs of test code versions 3 and 4 have these two.
    baseline: Baseline | msgspec.UnsetType = msgspec.UNSET
    search_state: SearchState | msgspec.UnsetType = msgspec.UNSET
    # From test code version 8: the sites that the plan was derived from, and that are not in `sites`.
    outside_contributors: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # From test code version 9: the members of `variables` without any test. `edges` is the PAG of the others.
    latent_variables: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # That of the roster's dictionary. Unset if the graph covers all records.
    population: Population | msgspec.UnsetType = msgspec.UNSET
    # From test code version 12, unless it is empty: the members of `never_observed` whose test has too little
    # power for a notable odds ratio, but excludes a partial correlation of 0.05.
    bounded_pairs: tuple[tuple[str, str], ...] | msgspec.UnsetType = msgspec.UNSET

    def format_title(self, subject: str) -> str:
        return f"{subject} in population {self.population.format_title()}" if self.population else subject


class _Versioned(msgspec.Struct):
    format_version: int


def encode_graph(graph: GraphDocument) -> bytes:
    return msgspec.json.encode(graph)


def decode_graph(content: bytes) -> GraphDocument:
    try:
        version = msgspec.json.decode(content, type=_Versioned).format_version
        if version != _OLDEST_FORMAT_VERSION:
            check_format_version("graph.json", version, GRAPH_FORMAT_VERSION)
        return msgspec.json.decode(content, type=GraphDocument)
    except msgspec.DecodeError as error:
        raise InputError(f"not a fedcausal graph: {error}") from error
