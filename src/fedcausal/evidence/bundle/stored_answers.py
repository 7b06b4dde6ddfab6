"""An inspector over the contents of a bundle."""

from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, TEST_PREFIX, BundleReader
from fedcausal.evidence.concealment import Concealment, list_plan_withholders
from fedcausal.evidence.releases import is_recomputable
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import Arrays, decode_arrays, encode_canonical
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.plans import RoundContent, decode_round_content
from fedcausal.protocol.roster import PlanRound, Roster
from fedcausal.queries.registry import check_answer
from fedcausal.runtime.cores import count_usable_cores


def describe_answer_key(key: AnswerKey) -> str:
    query = encode_canonical(key.query).decode()[:200]
    return f"the answer of site {key.site} (cohort {key.cohort_id[:12]}) to {query}"


class StoredAnswers:
    """An `AnswerSource` over answer bodies, and a `PlanSource` over encoded `contents` by digest."""

    def __init__(
        self, bodies: Mapping[AnswerKey, bytes], contents: Mapping[str, bytes] | None = None
    ) -> None:
        self._bodies, self._contents = bodies, contents or {}
        # Two objects of a round's query take milliseconds to compare.
        self._queries = {key.query: key.query for key in bodies}
        self._decoded_contents: dict[str, RoundContent] = {}

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        if plan_round.content_digest not in self._contents:
            raise NotFoundError(f"the bundle lacks plan round {plan_round.content_digest}")
        if (digest := plan_round.content_digest) not in self._decoded_contents:
            self._decoded_contents[digest] = decode_round_content(self._contents[digest])
        return self._decoded_contents[digest]

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        queries = {id(key.query): key.query for key in keys}
        stored_queries = {identity: self._queries.get(query, query) for identity, query in queries.items()}
        keys = [replace(key, query=stored_queries[id(key.query)]) for key in keys]
        for key in keys:
            if key not in self._bodies:
                raise NotFoundError(f"the bundle lacks {describe_answer_key(key)}")
        return [decode_arrays(self._bodies[key]) for key in keys]


class CheckedAnswers(StoredAnswers):
    """Checks the form of each answer that is read, because the kernels do not check their indices."""

    def __init__(
        self, bodies: Mapping[AnswerKey, bytes], roster: Roster, contents: Mapping[str, bytes] | None = None
    ) -> None:
        super().__init__(bodies, contents)
        self._dictionary = roster.dictionary
        self._cohorts = {(site.name, item.cohort_id): item for site in roster.sites for item in site.cohorts}

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        answers = super().get_answers(keys)
        for key, arrays in zip(keys, answers, strict=True):
            try:
                check_answer(self._cohorts[key.site, key.cohort_id], self._dictionary, key.query, arrays)
            except InputError as error:
                raise InputError(f"{describe_answer_key(key)}: {error}") from error
        return answers


def remove_sites(roster: Roster, names: Collection[str]) -> Roster:
    """With `list_irregular_names`, the result gives the same moment tests of the pairs that these sites lack.

    It has no plan if one of them is a contributor.
    """
    if not names or not is_recomputable(roster):
        return roster
    sites = [site for site in roster.sites if site.name not in names]
    if list_plan_withholders(roster, names):
        roster = replace(roster, plan=None, earlier_plans=())
        sites = [
            replace(site, cohorts=tuple(replace(item, query_ids=()) for item in site.cohorts))
            for site in sites
        ]
    return replace(roster, sites=tuple(sites))


def list_irregular_names(inspector: Inspector, withheld_sites: Collection[str]) -> tuple[str, ...]:
    """Omit a variable whose pairs are all concealed, because no visible test depends on it."""
    concealment = Concealment(inspector.roster, withheld_sites)
    held_sets = [site.variable_names for site in inspector.roster.sites]
    return tuple(
        x
        for x in inspector.load_engine().irregular_names
        if any(not concealment.covers_pair(x, y) for names in held_sets if x in names for y in names)
    )


def load_inspector(bundle: BundleReader) -> Inspector:
    """Trust the bundle's content: nothing is verified. The inspector's roster lacks the withheld sites."""
    roster = remove_sites(bundle.read_roster(), bundle.manifest.withheld_sites)
    with ThreadPoolExecutor(count_usable_cores()) as pool:
        segments = pool.map(bundle.read_member, bundle.list_members(TEST_PREFIX))
        groups = pool.map(bundle.read_answers, bundle.list_members(ANSWER_PREFIX))
        decided_tests = DecidedTests(segments)
        bodies = {answer.key: answer.body for group in groups for answer in group}
    return Inspector(
        roster,
        CheckedAnswers(bodies, roster, bundle.read_plan_contents()),
        decided_tests,
        irregular_names=bundle.manifest.irregular_names,
    )
