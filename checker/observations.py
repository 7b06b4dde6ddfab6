"""A history, decoded into what analysts read and what sites sent."""

import dataclasses
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any, TypeVar

import msgspec

from checker.concealment import PairPredicate, has_concealed_flag, is_concealed_graph, is_concealed_test
from checker.history import Condition, Exchange, History
from checker.plan import RunDirectory
from checker.wire import CanonicalKey, Json, canonicalize_key
from fedcausal.api import site_messages as messages
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, TEST_CODE_VERSION

# The clocks of two machines may differ by this many seconds.
CLOCK_TOLERANCE = 0.1
_MAX_REQUEST_DELAY = 30.0

_Message = TypeVar("_Message")


@dataclass(frozen=True)
class Release:
    """An answer that a site sent, whether or not it arrived."""

    exchange: Exchange
    cohort_id: str
    # As JSON, with its kind under "type".
    query: Json
    body: bytes
    salt: bytes

    @property
    def site(self) -> str:
        return self.exchange.actor

    @cached_property
    def key(self) -> tuple[str, str, bytes]:
        return self.site, self.cohort_id, msgspec.json.encode(self.query, order="sorted")

    def __str__(self) -> str:
        return f"answer {self.key[2].decode()} of site {self.site}, cohort {self.cohort_id[:8]}"


class Observations:
    def __init__(self, directory: RunDirectory, history: History) -> None:
        self.directory = directory
        self.plan = directory.read_plan()
        self.history = history
        self.decode_json = cache(msgspec.json.decode)
        self.site_exchanges = [item for item in history.exchanges if item.actor in self.plan.lifetime_rhos]
        self._analyst_exchanges = [
            item for item in history.exchanges if item.actor not in self.plan.lifetime_rhos
        ]

    @cached_property
    def rollback(self) -> Condition | None:
        return next((item for item in self.history.conditions if item.kind == "rolled_back"), None)

    @cached_property
    def timelines(self) -> list["Observations"]:
        """Each cluster's history. In a restored one, analysts' requests since the backup are unanswered."""
        if (rollback := self.rollback) is None:
            return [self]
        earlier = [item for item in self.history.exchanges if item.start < rollback.end]
        later = [
            dataclasses.replace(item, end=math.inf, status=0, response=b"")
            if item.actor not in self.plan.lifetime_rhos
            and rollback.start < item.end
            and item.start < rollback.end
            else item
            for item in self.history.exchanges
        ]
        histories = [dataclasses.replace(self.history, exchanges=exchanges) for exchanges in (earlier, later)]
        return [Observations(self.directory, history) for history in histories]

    @cached_property
    def archive_times(self) -> dict[str, float]:
        """By search id, when the archive first had its bundle."""
        return {item.node: item.start for item in self.history.reports if item.kind == "archived_copy"}

    def is_archived(self, search_id: str, exchange: Exchange) -> bool:
        """Whether the search had a copy before the response, and so may have left the cluster."""
        return self.archive_times.get(search_id, math.inf) < exchange.end

    def is_roster_archived(self, roster_version: str, exchange: Exchange) -> bool:
        """Whether that holds for a search of the roster, and for all that had it before the request."""
        read_times = {
            search_id: read.end
            for search_id, reads in self.statuses.items()
            for read, status in reversed(reads)
            if roster_version in status["roster_versions"]
        }
        kept_times = [time for key, time in read_times.items() if not self.is_archived(key, exchange)]
        return len(kept_times) < len(read_times) and all(time > exchange.start for time in kept_times)

    def get_submission_interval(self, search_id: str) -> tuple[float, float]:
        """Return the earliest and the latest possible time. They differ if the leader's clock was wrong."""
        earliest, latest = self.attempt_times.get(search_id, 0.0), self.statuses[search_id][0][0].end
        stated = self.last_statuses[search_id]["submitted_at"]
        is_plausible = earliest - CLOCK_TOLERANCE <= stated <= latest + CLOCK_TOLERANCE
        return (stated, stated) if is_plausible else (earliest, latest)

    @cached_property
    def attempt_times(self) -> dict[str, float]:
        """The first attempt to submit each search; for a scheduled one, the last listing that lacks it."""
        times: dict[str, float] = {}
        for exchange, _, listing in self.find_responses(r"/v1/searches()"):
            absent_ids = self.statuses.keys() - {status["search_id"] for status in listing}
            times |= dict.fromkeys(absent_ids, exchange.start)
        attempts = reversed(list(self.find_exchanges(r"/v1/searches/([^/]+)")))
        return times | {search_id: item.start for item, search_id in attempts if item.method == "PUT"}

    def find_exchanges(self, path_pattern: str) -> Iterator[tuple[Exchange, str]]:
        """Yield the analysts' exchanges whose path matches, with the pattern's first group."""
        pattern = re.compile(path_pattern)
        for exchange in self._analyst_exchanges:
            if match := pattern.fullmatch(exchange.path):
                yield exchange, match[1]

    def find_responses(self, path_pattern: str) -> Iterator[tuple[Exchange, str, Any]]:
        for exchange, group in self.find_exchanges(path_pattern):
            if exchange.is_success:
                yield exchange, group, self.decode_json(exchange.response)

    def find_site_requests(
        self, method: str, path: str, message_type: type[_Message]
    ) -> Iterator[tuple[Exchange, _Message]]:
        for exchange in self.site_exchanges:
            if (exchange.method, exchange.path) == (method, path) and not exchange.is_partial:
                yield exchange, msgspec.msgpack.decode(exchange.request, type=message_type)

    @cached_property
    def statuses(self) -> dict[str, list[tuple[Exchange, Json]]]:
        """By search id, in the order of the responses."""
        statuses = defaultdict(list)
        for exchange, _, content in self.find_responses(r"/v1/searches(|/[^/]+|/[^/]+/cancel)"):
            for status in content if isinstance(content, list) else [content]:
                statuses[status["search_id"]].append((exchange, status))
        return {key: sorted(reads, key=lambda read: read[0].end) for key, reads in statuses.items()}

    @cached_property
    def last_statuses(self) -> dict[str, Json]:
        return {key: max(reads, key=lambda read: read[0].start)[1] for key, reads in self.statuses.items()}

    @cached_property
    def graph_reads(self) -> list[tuple[Exchange, str, Json]]:
        """A read that conceals only what a restore or an outage requires is given the complete graph."""
        reads = list(self.find_responses(r"/v1/graphs/([^/]+)"))
        by_currency = sorted((read[2] for read in reads), key=lambda item: not item["possibly_not_latest"])
        last_graphs = {published["search_id"]: published["graph"] for published in by_currency}
        for index, (exchange, requested_id, published) in enumerate(reads):
            complete = last_graphs[published["search_id"]]
            may_conceal, must_conceal = (
                self._create_concealment_predicate(exchange, complete["roster_version"], is_certain)
                for is_certain in (False, True)
            )
            if published["possibly_not_latest"]:
                must_conceal = _create_holder_predicate(self._list_sites(complete["roster_version"]))
                may_conceal = must_conceal or (lambda x, y: True)
            if may_conceal and is_concealed_graph(
                published["graph"], complete, may_conceal, must_conceal or (lambda x, y: False)
            ):
                reads[index] = exchange, requested_id, published | {"graph": complete}
        return reads

    @cached_property
    def graphs(self) -> dict[str, Json]:
        """The first graph that was read for each search id."""
        return {published["search_id"]: published["graph"] for _, _, published in reversed(self.graph_reads)}

    @cached_property
    def test_reads(self) -> list[tuple[Exchange, tuple[str, CanonicalKey], Json | None]]:
        """Each test that an analyst asked for or was listed, with its roster version. None is undecided.

        A read that conceals only what a restore requires has the complete test in its place.
        """
        reads = []
        for exchange, version, content in self.find_responses(r"/v1/rosters/(\w+)/tests(|/find|/decide)"):
            if exchange.method == "GET":
                keys, tests = [test["summary"]["key"] for test in content["tests"]], content["tests"]
            else:
                keys, tests = self.decode_json(exchange.request)["keys"], content
            pairs = zip(keys, tests, strict=True)
            reads += [(exchange, (version, canonicalize_key(key)), test) for key, test in pairs]
        complete_tests = {key: test for _, key, test in reads if test and test["record"]}
        for index, (exchange, key, test) in enumerate(reads):
            if test and has_concealed_flag(test["summary"]) and key in complete_tests:
                may_conceal = self._create_concealment_predicate(exchange, key[0])
                if may_conceal and is_concealed_test(test, complete_tests[key], may_conceal):
                    reads[index] = exchange, key, complete_tests[key]
        return reads

    def _create_concealment_predicate(
        self, read: Exchange, roster_version: str, is_certain: bool = False
    ) -> PairPredicate | None:
        """Return None unless `read` follows a restore, and a site of the roster may still be unconfirmed.

        With `is_certain`, only the sites count that have sent no offer before the read's end.
        """
        if (rollback := self.rollback) is None or read.start < rollback.end:
            return None
        confirmed_sites = {
            offer.actor
            for offer, _ in self.offers
            if (
                rollback.end < offer.end and offer.start < read.end
                if is_certain
                else offer.is_success and rollback.end < offer.start and offer.end < read.start
            )
        }
        sites = self._list_sites(roster_version)
        return _create_holder_predicate([site for site in sites if site["name"] not in confirmed_sites])

    def _list_sites(self, roster_version: str) -> list[Json]:
        return list(self.rosters.get(roster_version, {}).get("sites", ()))

    @cached_property
    def rosters(self) -> dict[str, Json]:
        return {version: roster for _, version, roster in self.find_responses(r"/v1/rosters/([^/]+)")}

    @cached_property
    def offers(self) -> list[tuple[Exchange, messages.Offer]]:
        return list(self.find_site_requests("PUT", messages.OFFER_PATH, messages.Offer))

    @cached_property
    def earlier_cohorts(self) -> dict[str, str]:
        """The site of each cohort id that an earlier release offered."""
        return {
            cohort.cohort_id: exchange.actor
            for exchange, offer in self.offers
            if offer.answer_code_version != ANSWER_CODE_VERSION
            for cohort in offer.cohorts
        }

    @cached_property
    def earlier_queries(self) -> dict[str, list[Json]]:
        """By cohort id, the queries that were answered under an earlier answer version."""
        upgrade_times = {
            exchange.actor: exchange.start
            for exchange, offer in reversed(self.offers)
            if offer.answer_code_version == ANSWER_CODE_VERSION
        }
        queries: dict[str, list[Json]] = defaultdict(list)
        for release in self.releases if self.earlier_cohorts else ():
            is_earlier = release.exchange.start < upgrade_times.get(release.site, math.inf)
            if is_earlier and release.query not in queries[release.cohort_id]:
                queries[release.cohort_id].append(release.query)
        return dict(queries)

    @cached_property
    def manifests(self) -> dict[tuple[str, str], list[str]]:
        """The content digests of the files in each cohort, by site and cohort id."""
        return {
            (report.node, cohort_id): digests
            for report in self.history.reports
            if report.kind == "manifest"
            for cohort_id, digests in self.decode_json(report.content).items()
        }

    def list_valid_offers(self, search_id: str, site: str) -> list[messages.Offer]:
        """Return those of the site's offers that no later one had replaced before the submission."""
        submission_time = self.attempt_times.get(search_id, math.inf)
        offers = [(item, offer) for item, offer in self.offers if item.actor == site]
        last_start = max(
            (item.start for item, _ in offers if item.is_success and item.end < submission_time), default=0
        )
        return [offer for item, offer in offers if _get_last_effect_time(item) >= last_start]

    @cached_property
    def current_graphs(self) -> dict[str, Json]:
        """Those that this release published."""
        return {
            search_id: graph
            for search_id, graph in self.graphs.items()
            if self.rosters.get(graph["roster_version"], {}).get("test_code_version", TEST_CODE_VERSION)
            == TEST_CODE_VERSION
        }

    @cached_property
    def ledger_entries(self) -> list[tuple[str, messages.LedgerEntry]]:
        """Each entry that a site has tried to append, with the site's name."""
        appends = self.find_site_requests("POST", messages.LEDGER_PATH, messages.SignedLedgerEntry)
        contents = dict.fromkeys((exchange.actor, entry.content) for exchange, entry in appends)
        return [
            (site, msgspec.msgpack.decode(content, type=messages.LedgerEntry)) for site, content in contents
        ]

    def list_cohort_ids(self, roster_version: str) -> list[str]:
        sites = self.rosters.get(roster_version, {}).get("sites", ())
        return [cohort["cohort_id"] for site in sites for cohort in site["cohorts"]]

    @cached_property
    def work_batches(self) -> dict[str, Json]:
        """Each batch that a site received, by id."""
        return {
            batch["batch_id"]: batch
            for exchange in self.site_exchanges
            if exchange.path == messages.WORK_PATH and exchange.is_success
            for batch in msgspec.msgpack.decode(exchange.response).get("batches", ())
        }

    @cached_property
    def submissions(self) -> list[tuple[Exchange, messages.Submission]]:
        submissions = []
        for exchange, fields in self.find_site_requests("POST", messages.ANSWERS_PATH, dict[str, Any]):
            if self.plan.earlier_python:
                # A reason of release 0.6.0, which skips a test and excludes no site.
                refusals = fields.get("refusals", ())
                fields["refusals"] = [item for item in refusals if item["reason"] != "quota_exhausted"]
            content = msgspec.msgpack.encode(fields)
            submissions.append((exchange, msgspec.msgpack.decode(content, type=messages.Submission)))
        return submissions

    @cached_property
    def releases(self) -> list[Release]:
        return [
            Release(
                exchange,
                charged.answer.key.cohort_id,
                msgspec.to_builtins(charged.answer.key.query),
                charged.answer.body,
                charged.salt,
            )
            for exchange, submission in self.submissions
            for charged in submission.answers
        ]

    @cached_property
    def distinct_releases(self) -> list[Release]:
        return list({(release.key, release.body): release for release in self.releases}.values())


def _get_last_effect_time(exchange: Exchange) -> float:
    """A request without a response may wait in a paused replica's socket, or behind a partition."""
    is_settled = exchange.status or exchange.response.startswith(b"Connect")
    return exchange.end if is_settled else exchange.start + _MAX_REQUEST_DELAY


def _create_holder_predicate(sites: list[Json]) -> PairPredicate | None:
    variable_sets = [
        {name for cohort in site["cohorts"] for name in cohort["variable_names"]} for site in sites
    ]
    return (lambda x, y: any({x, y} <= names for names in variable_sets)) if sites else None
