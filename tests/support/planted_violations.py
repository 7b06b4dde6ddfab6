"""Edits of a real history. Each adds what a faulty system would have sent or served."""

import copy
import dataclasses
import hashlib
import io
import zipfile

import msgspec
import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace

from checker.concealment import round_bound
from checker.exports import Exports
from checker.history import Condition, Exchange, Fault, Heartbeat, Report
from checker.observations import Observations
from checker.plan import CLONE_SUFFIX
from checker.probes import DELAYED_NAME, REVOKED_NAME
from checker.promises.cluster import list_final_members
from checker.promises.disclosure import count_levels
from checker.study import CANARY_IDENTIFIER_PREFIX, CANARY_VALUES
from checker.wire import decode_arrays
from checker.workload import AUDITOR_NAME, FINAL_SEARCH_ID, FIRST_SEARCH_ID
from fedcausal.api import site_messages as messages
from fedcausal.evidence.bundle.archive import TEST_PREFIX
from fedcausal.evidence.concealment import Concealment
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.sources.source import open_source
from fedcausal.protocol.answers import AnswerKey, SignedAnswer
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.family_queries import Curve, Family, build_family_query
from fedcausal.protocol.graph_document import GraphDocument, TestSummary
from fedcausal.protocol.queries import Query
from fedcausal.protocol.roster import Roster
from fedcausal.queries.family.answer import encode_family_answer, unpack_family

# By name: the promise, a part of the expected message, and the edit.
VIOLATIONS = {}
# No plan asks it. Too few records have both of its variables.
SPARSE_QUERY = build_family_query([Family(Curve("planted_early"), ((Curve("planted_late"),),))])


def register_violation(promise, expected_text):
    def register_edit(edit):
        VIOLATIONS[edit.__name__] = promise, expected_text, edit
        return edit

    return register_edit


class HistoryEditor:
    """Appends exchanges, one after another, after the end of the run."""

    def __init__(self, directory, history):
        self.directory, self.history = directory, history
        self.observations = Observations(directory, history)
        self.plan = self.observations.plan
        self.plan_changes = {}
        self.exports = Exports(directory, manifests=self.observations.manifests)
        self.time = history.exchanges[-1].start + 100
        self.replica_id, self.url = next(iter(list_final_members(self.observations).items()))
        self.published = copy.deepcopy(self.observations.graph_reads[-1][2]) | {"possibly_not_latest": False}
        self.search_id, self.graph = self.published["search_id"], self.published["graph"]
        self.status = copy.deepcopy(self.observations.last_statuses[self.search_id])
        self.tests_path = f"/v1/rosters/{self.graph['roster_version']}/tests"

    def append_exchange(self, actor, method, path, request=b"", status=200, response=b"", query=""):
        self.time += 1
        exchange = Exchange(actor, method, self.url, path, query, request, self.time, self.time + 0.1, status)
        exchange.response, exchange.node = response, actor
        self.history.exchanges.append(exchange)

    def append_read(self, path, content, status=200, request=None, query=""):
        method, body = ("GET", b"") if request is None else ("POST", msgspec.json.encode(request))
        self.append_exchange("reader-0", method, path, body, status, msgspec.json.encode(content), query)

    def append_search(self, graph=None, **fields):
        """Add a newer official search that is published."""
        graph = graph or self.graph
        self.append_exchange("official", "PUT", "/v1/searches/planted", b"{}", status=503)
        status = self.status | {
            "search_id": "planted",
            "submitted_at": self.time,
            "settings": graph["settings"],
        }
        status["settings"] = status["settings"] | {"kind": "official"}
        self.append_read("/v1/searches/planted", status | fields)
        self.append_read("/v1/graphs/planted", self.published | {"search_id": "planted", "graph": graph})

    def begin_condition(self, kind, *nodes):
        """The condition holds during every exchange that is appended afterwards."""
        self.history.conditions += [Condition(kind, node, self.time, self.time + 100) for node in nodes]
        self.time += 2

    def append_probe(self, status=204):
        self.append_exchange("prober", "PUT", f"/v1/identities/probe-{self.time}", b"{}", status)

    def append_slow_part(self, kind, node, status_output, failed_write_count=0):
        """Add an isolated fault of 10 s, with a write each second."""
        self.history.conditions.append(Condition(kind, node, self.time, self.time + 10, is_isolated=True))
        self.history.reports.append(Report("cluster_status", "", self.time + 5, self.time + 6, status_output))
        for index in range(9):
            self.append_probe(503 if index < failed_write_count else 204)

    def append_restore(self, append_lost_exchanges=lambda: None):
        """Restore a backup that has all of the history so far."""
        start = self.time + 0.5
        append_lost_exchanges()
        self.history.conditions.append(Condition("rolled_back", "", start, self.time + 0.5))

    def append_offers(self):
        """Every site sends its last offer again."""
        for site, request in {item.actor: item.request for item, _ in self.observations.offers}.items():
            self.append_exchange(site, "PUT", messages.OFFER_PATH, request, 204)

    def append_concealed_reads(self, summary_changes=(), graph_changes=()):
        """Read a test and the graph with every site concealed, and then the complete graph."""
        roster = msgspec.convert(self.observations.rosters[self.graph["roster_version"]], Roster)
        concealment = Concealment(roster, self.graph["sites"])
        summary = concealment.conceal_test(msgspec.convert(self.get_test()["summary"], TestSummary))
        test = {"summary": msgspec.to_builtins(summary) | dict(summary_changes), "record": ""}
        self.append_read(f"{self.tests_path}/find", [test], request={"keys": [summary.key]})
        concealed = msgspec.to_builtins(concealment.conceal_graph(msgspec.convert(self.graph, GraphDocument)))
        for graph in (concealed | dict(graph_changes), self.graph):
            self.append_read(f"/v1/graphs/{self.search_id}", self.published | {"graph": graph})

    def append_replacement(self, status=204):
        body = {"url": "https://planted.test:7443", "replaces": self.replica_id}
        self.append_exchange(
            "operator", "PUT", "/v1/cluster/members/planted", msgspec.json.encode(body), status
        )

    def create_cohort(self, site, path):
        """Return the id of a further cohort of `site`, which has the records in `path`."""
        cohort_id = f"planted {path.name}"
        digests = {cohort_id: [compute_content_digest(open_source(path, self.exports.dictionary))]}
        content = msgspec.json.encode(digests).decode()
        self.history.reports.append(Report("manifest", site, self.time, self.time, content))
        return cohort_id

    def get_test(self):
        pages = self.observations.find_responses(f"({self.tests_path})")
        return copy.deepcopy(next(page["tests"][0] for _, _, page in pages if page["tests"]))

    def get_release(self, query_type):
        return next(item for item in self.observations.releases if item.query["type"] == query_type)

    def append_release(self, release, site=None, query=None, **arrays):
        """Send `release` again, with `arrays` in place of its own."""
        key = AnswerKey(release.site, release.cohort_id, query or msgspec.convert(release.query, Query))
        body = encode_arrays(arrays if query else decode_arrays(release.body) | arrays)
        answer = messages.ChargedAnswer(SignedAnswer(key, body, bytes(64)), release.salt)
        self.append_submission(site or release.site, messages.Submission((answer,)))

    def append_submission(self, site, submission):
        self.append_exchange(site, "POST", messages.ANSWERS_PATH, messages.encode_message(submission), 204)

    def append_level_counts(self, site, path, noise):
        """Send marginals of `path` whose level counts have `noise`."""
        release = next(
            item
            for item in self.observations.releases
            if (item.site, item.query["type"]) == (site, "marginal")
        )
        counts = count_levels(self.exports, self.exports.read_columns(path)) + noise
        release = dataclasses.replace(release, cohort_id=self.create_cohort(site, path))
        self.append_release(release, level_counts=counts)

    def append_sparse_family(self):
        sums = unpack_family(2, np.arange(2), np.ones(7), np.ones(6), np.ones(3, bool))
        self.append_release(
            self.get_release("moment"), None, SPARSE_QUERY, **encode_family_answer(SPARSE_QUERY, [sums])
        )

    def get_last_entry(self):
        """Return the head of the ledger of a site that is in the graph."""
        *_, (_, _, page) = self.observations.find_responses(f"/v1/sites/({self.graph['sites'][0]})/ledger")
        signed_entry = msgspec.convert(page["entries"][-1], messages.SignedLedgerEntry)
        return signed_entry, msgspec.msgpack.decode(signed_entry.content, type=messages.LedgerEntry)

    def append_entry(self, is_successor=True, spent_rho=None, **charge_fields):
        signed_entry, entry = self.get_last_entry()
        if is_successor:
            digest = hashlib.sha256(signed_entry.content).hexdigest()
            entry = replace(entry, sequence_number=entry.sequence_number + 1, previous_digest=digest)
        entry = replace(entry, charges=(replace(entry.charges[0], **charge_fields),), created_at=1)
        entry = replace(entry, spent_rho=entry.spent_rho if spent_rho is None else spent_rho)
        content = messages.encode_message(replace(signed_entry, content=messages.encode_message(entry)))
        self.append_exchange(entry.site, "POST", messages.LEDGER_PATH, content, 204)
        return entry


def flip_record_bit(test):
    """Reversing the record would not change that of an untestable pair, which has only zeros."""
    test["record"] = f"{int(test['record'][0], 16) ^ 1:x}{test['record'][1:]}"


@register_violation("P1", " was {")
def change_test_record(editor):
    test = editor.get_test()
    flip_record_bit(test)
    editor.append_read(f"{editor.tests_path}/find", [test], request={"keys": [test["summary"]["key"]]})


@register_violation("P1", "but undecided")
def read_decided_test_as_undecided(editor):
    editor.append_read(
        f"{editor.tests_path}/find", [None], request={"keys": [editor.get_test()["summary"]["key"]]}
    )


@register_violation("P1", "only 0")
def shorten_test_listing(editor):
    editor.append_read(editor.tests_path, {"total_count": 0, "tests": []}, query="offset=0")


@register_violation("P1", "not in the final listing")
def lose_confirmed_test(editor):
    test = editor.get_test()
    test["summary"]["key"]["x"] = "lost"
    editor.time = editor.history.exchanges[0].start
    editor.append_read(f"{editor.tests_path}/decide", [test], request={"keys": [test["summary"]["key"]]})


@register_violation("P1", "were full")
def confirm_search_on_full_disks(editor):
    names = list(editor.plan.replica_urls)
    editor.begin_condition("full_disk", *names[: len(names) // 2 + 1])
    status = msgspec.json.encode(editor.status | {"search_id": "planted"})
    editor.append_exchange("official", "PUT", "/v1/searches/planted", b"{}", response=status)


@register_violation("P1", "instead of the confirmed")
def lose_confirmed_replacement(editor):
    editor.time = editor.history.exchanges[0].start
    editor.append_replacement()


@register_violation("P2", "not its current snapshot")
def leave_out_added_cohort(editor):
    site = next(name for name in editor.graph["sites"] if name not in editor.plan.growing_sites)
    offer = next(offer for item, offer in editor.observations.offers if item.actor == site and offer.cohorts)
    added_id = editor.create_cohort(site, editor.directory.get_export_path(site))
    offer = replace(offer, cohorts=(*offer.cohorts, replace(offer.cohorts[0], cohort_id=added_id)))
    editor.append_exchange(site, "PUT", messages.OFFER_PATH, messages.encode_message(offer), 204)
    editor.append_search()


@register_violation("P2", "not its current snapshot")
def use_previous_export_late_in_the_quarter(editor):
    statement = editor.graph["site_records"][0]
    site, statement["waiting"]["has_waiting_refresh"] = statement["name"], True
    *_, offer = (offer for item, offer in editor.observations.offers if item.actor == site)
    cohort_id = editor.create_cohort(site, editor.directory.get_export_path(site))
    offer = replace(
        offer, cohorts=(replace(offer.cohorts[0], cohort_id=cohort_id),), previous_export=offer.exports[0]
    )
    editor.append_exchange(site, "PUT", messages.OFFER_PATH, messages.encode_message(offer), 204)
    editor.append_search()


@register_violation("P2", "but its roster decided")
def mix_in_test_of_another_roster(editor):
    next(edge for edge in editor.graph["edges"] if "weakest_test" in edge)["weakest_test"]["site_count"] += 1
    editor.append_search()


@register_violation("P2", "fails verification")
def lose_part_of_the_evidence(editor):
    *_, (exchange, _) = editor.observations.find_exchanges(r"/v1/graphs/(.+)/evidence\.zip")
    content = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(exchange.response)) as bundle, zipfile.ZipFile(content, "w") as copied:
        lost_name = next(name for name in bundle.namelist() if name.startswith(TEST_PREFIX))
        for name in set(bundle.namelist()) - {lost_name}:
            copied.writestr(name, bundle.read(name))
    exchange.response = content.getvalue()


@register_violation("P2", "returned another graph")
def serve_partial_graph(editor):
    editor.graph["edges"].pop()
    editor.append_read(f"/v1/graphs/{editor.search_id}", editor.published)


@register_violation("P2", "has ('cancelled'")
def serve_graph_of_cancelled_search(editor):
    editor.append_search(state="cancelled")


@register_violation("P2", "unlabelled")
def move_latest_graph_back(editor):
    editor.append_search()
    stale = editor.published | {"search_id": FIRST_SEARCH_ID, "possibly_not_latest": False}
    editor.append_read("/v1/graphs/latest", stale)


@register_violation("P2", "but not found")
def lose_confirmed_search(editor):
    editor.append_read(f"/v1/searches/{editor.search_id}", {}, status=404)


@register_violation("P3", "holds a canary value")
def quote_identifier_in_refusal(editor):
    refusal = messages.Refusal("batch", "site_error", f"bad row {CANARY_IDENTIFIER_PREFIX}17")
    editor.append_submission(editor.plan.tiny_site, messages.Submission(refusals=(refusal,)))


@register_violation("P3", "holds a canary value")
def release_maximum(editor):
    editor.append_release(editor.get_release("marginal"), maximum=np.array(CANARY_VALUES[:1], np.float32))


@register_violation("P3", "not exactly a message")
def add_field_to_poll(editor):
    poll = msgspec.msgpack.encode({"held_batch_ids": [], "progress_count": 0, "row_count": 9})
    editor.append_exchange(editor.plan.tiny_site, "POST", messages.WORK_PATH, poll)


@register_violation("P3", "level rare of planted_rare")
def release_rare_level_count(editor):
    release = editor.get_release("marginal")
    editor.append_release(release, level_counts=np.maximum(decode_arrays(release.body)["level_counts"], 9))


@register_violation("P3", "the complete cases of planted_early, planted_late")
def release_family_of_small_pair(editor):
    editor.append_sparse_family()


@register_violation("P3", "the profile of planted_sparse")
def release_profile_of_sparse_variable(editor):
    release = editor.get_release("profile")
    variable_count = len(decode_arrays(release.body)["units"])
    editor.append_release(
        release,
        owners=np.array([0]),
        observed_shares=np.ones((1, variable_count)),
        coefficients=np.ones((1, 2, variable_count)),
    )


@register_violation("P3", "summarizes the cohort")
def release_count_of_tiny_site(editor):
    cohort_id = editor.create_cohort("tiny", editor.directory.get_export_path("tiny"))
    editor.append_release(dataclasses.replace(editor.get_release("count"), cohort_id=cohort_id), "tiny")


@register_violation("P3", "summarizes the cohort")
def release_count_of_small_added_cohort(editor):
    [site] = editor.plan.growing_sites
    cohort_id = editor.create_cohort(site, editor.directory.get_addition_paths(site)[1])
    editor.append_release(dataclasses.replace(editor.get_release("count"), cohort_id=cohort_id), site)


@register_violation("P4", "again in entry")
def charge_twice(editor):
    editor.append_entry()


@register_violation("P4", "of its budget")
def exceed_budget(editor):
    editor.append_entry(query_id="new", rho=1.0)


@register_violation("P4", "times for the round families")
def pay_for_a_second_plan(editor):
    editor.append_entry(query_id="new", purpose="families", rho=1e-6)


@register_violation("P4", "paid for fit outside")
def pay_for_a_fit_that_nobody_asked_for(editor):
    editor.append_entry(query_id="new", purpose="fit", rho=1e-6)


@register_violation("P4", "the count that selects its calendar")
def label_a_round_as_the_size_count(editor):
    editor.append_entry(query_id="new", purpose="size", rho=0.01)


@register_violation("P4", "above the documented price")
def exceed_documented_price(editor):
    editor.append_entry(cohort_id="planted", query_id="new", purpose="families", rho=0.13)


@register_violation("P4", "noise floors in its lifetime")
def exceed_floors_of_lifetime(editor):
    editor.append_entry(query_id="new", purpose="families", rho=1e-6, floor_share=5.0)


@register_violation("P4", "less noise than its charge")
def release_moments_with_little_noise(editor):
    editor.append_release(editor.get_release("moment"), noise_deviation=np.array([1.0]))


@register_violation("P4", "forks or breaks")
def fork_ledger(editor):
    editor.append_entry(is_successor=False, query_id="new")


@register_violation("P4", "confirmed ledger entry 1")
def lose_ledger(editor):
    page = messages.encode_message(messages.LedgerPage((), 0, ""))
    editor.append_exchange(editor.get_last_entry()[1].site, "GET", messages.LEDGER_PATH, response=page)


@register_violation("P4", "before its charge")
def release_before_commit(editor):
    editor.time = editor.history.exchanges[0].start - 1
    editor.append_release(editor.get_release("moment"))


@register_violation("P4", "without a committed charge")
def release_without_charge(editor):
    editor.append_sparse_family()


@register_violation("P4", "but a patient was charged")
def charge_overlapping_cohort_in_parallel(editor):
    cohort_id = editor.create_cohort(editor.plan.refreshing_site, editor.directory.refreshed_export_path)
    editor.append_entry(cohort_id=cohort_id, query_id="new", rho=editor.get_last_entry()[1].spent_rho + 0.001)


@register_violation("P4", "disjoint cohorts cost at most")
def charge_added_cohort_in_sequence(editor):
    editor.history.faults = [fault for fault in editor.history.faults if fault.kind != "clone"]
    editor.history.exchanges = [item for item in editor.history.exchanges if item.path != messages.OFFER_PATH]
    [site] = editor.plan.growing_sites
    cohort_id = editor.create_cohort(site, editor.directory.get_addition_paths(site)[1])
    spent_rho = editor.get_last_entry()[1].spent_rho + 0.001
    editor.append_entry(spent_rho=spent_rho, cohort_id=cohort_id, query_id="new", rho=0.001)


@register_violation("P4", "of its budget")
def spend_remaining_budget_in_site_and_clone(editor):
    _, entry = editor.get_last_entry()
    rho = 0.6 * editor.plan.lifetime_rhos[entry.site]
    editor.append_entry(query_id="of the site", rho=rho)
    editor.append_entry(query_id="of the clone", rho=rho)
    editor.history.exchanges[-1].node += CLONE_SUFFIX


@register_violation("P4", "a full disk cannot hold its charge")
def release_on_full_disk(editor):
    site, query = editor.get_last_entry()[1].site, SPARSE_QUERY
    editor.begin_condition("full_disk", site)
    query_id = hashlib.sha256(msgspec.json.encode(query, order="sorted")).hexdigest()
    release = editor.get_release("count")
    editor.append_entry(cohort_id="planted", query_id=query_id)
    editor.append_release(dataclasses.replace(release, cohort_id="planted"), site, query)


@register_violation("P4", "after the steward withdrew")
def release_after_withdrawal(editor):
    release = editor.get_release("count")
    editor.begin_condition("withdrawn", release.site)
    editor.append_release(release, query=SPARSE_QUERY)


@register_violation("P5", "instead of pausing")
def publish_below_quorum(editor):
    editor.append_search(editor.graph | {"sites": editor.graph["sites"][:1]})


@register_violation("P5", "is paused after every fault")
def never_resume(editor):
    editor.append_read("/v1/searches/planted", editor.status | {"search_id": "planted", "state": "paused"})


@register_violation("P5", "did not serve the latest graph")
def fail_read_on_running_replica(editor):
    editor.history.heartbeats += [
        Heartbeat(editor.time + index / 10, editor.replica_id, "planted") for index in range(50)
    ]
    editor.append_read("/v1/graphs/latest", editor.published)
    editor.append_read("/v1/graphs/latest", {"detail": "no quorum"}, status=503)


@register_violation("P5", "did not serve every graph")
def never_catch_up(editor):
    for exchange in editor.history.exchanges:
        if (exchange.actor, exchange.replica_url) == (AUDITOR_NAME, editor.url):
            exchange.status = 503


@register_violation("P5", "exited by itself")
def crash_replica(editor):
    editor.history.faults.append(Fault(editor.time, "unplanned_exit", editor.replica_id))


@register_violation("P5", "exited by itself at 1.500")
def crash_replica_on_full_disk(editor):
    editor.history.conditions.append(Condition("full_disk", editor.replica_id, 1.0, 2.0))
    editor.history.faults.append(Fault(1.5, "unplanned_exit", editor.replica_id))


@register_violation("P5", "did not serve the latest graph")
def fail_read_on_full_disk(editor):
    editor.begin_condition("full_disk", editor.replica_id)
    editor.history.faults.append(Fault(editor.time + 1.5, "full_disk", editor.replica_id))
    fail_read_on_running_replica(editor)


@register_violation("P5", "planted.test:7443 did not serve")
def leave_new_replica_empty(editor):
    editor.append_replacement()


@register_violation("P5", "no replica confirmed the replacement")
def refuse_replacement(editor):
    editor.history.exchanges = [item for item in editor.history.exchanges if "/members/" not in item.path]
    editor.append_replacement(status=503)


@register_violation("P6", "in ['edges']")
def change_one_mark(editor):
    edge = editor.graph["edges"][0]
    edge["source_mark"] = "tail" if edge["source_mark"] == "arrow" else "arrow"
    editor.append_search()


@register_violation("P7", "planted_offset")
def add_edge_of_pooled_sites(editor):
    """The effect is the correlation that a test which ignores the site would find."""
    exports = editor.exports
    tables = [exports.read_columns(editor.directory.get_export_path(site)) for site in editor.graph["sites"]]
    names = ("planted_gain", "planted_offset")
    pooled = [np.concatenate([columns[name][len(CANARY_VALUES) :] for columns in tables]) for name in names]
    test = {"effect_lower": float(np.corrcoef(pooled)[0, 1]) - 0.01}
    editor.graph["edges"].append(
        {"source": names[0], "target": names[1], "status": "adjacent", "weakest_test": test}
    )
    editor.append_search()


@register_violation("P8", "differs between")
def draw_fresh_noise(editor):
    release = editor.get_release("count")
    editor.append_release(release, record_count=decode_arrays(release.body)["record_count"] + 1)


@register_violation("P8", "differs between")
def draw_other_noise_in_clone(editor):
    draw_fresh_noise(editor)
    editor.history.exchanges[-1].node += CLONE_SUFFIX


@register_violation("P8", "have the same noise")
def share_noise_between_snapshots(editor):
    site = editor.plan.refreshing_site
    for path in (editor.directory.get_export_path(site), editor.directory.refreshed_export_path):
        editor.append_level_counts(site, path, 7)


@register_violation("P8", "has no noise")
def release_exact_counts(editor):
    site = editor.plan.refreshing_site
    editor.append_level_counts(site, editor.directory.get_export_path(site), 0)


@register_violation("P1", "confirmed writes are not in")
def lose_confirmed_write(editor):
    editor.append_probe()
    editor.append_read("/v1/identities", [])


@register_violation("P1", "without 2 live segments")
def vote_before_repair(editor):
    editor.history.reports.append(Report("absent_segments", editor.replica_id, 1.0, 2.0, "first second"))


@register_violation("P1", " was {")
def change_record_in_upgrade(editor):
    test = editor.get_test()
    flip_record_bit(test)
    editor.append_read(f"{editor.tests_path}/find", [test], request={"keys": [test["summary"]["key"]]})


@register_violation("P1", "but undecided")
def lose_test_of_the_backup(editor):
    editor.append_restore()
    read_decided_test_as_undecided(editor)


@register_violation("P1", "than before the restore")
def decide_lost_test_differently(editor):
    test = editor.get_test()
    test["summary"]["key"]["x"] = "lost"
    path, request = f"{editor.tests_path}/decide", {"keys": [test["summary"]["key"]]}
    editor.append_restore(lambda: editor.append_read(path, [test], request=request))
    editor.append_read(path, [test | {"record": "00"}], request=request)


def conceal_unconfirmed_sites(editor):
    """No violation."""
    editor.append_restore()
    editor.append_concealed_reads()


@register_violation("P1", "'concealed'")
def conceal_test_without_restore(editor):
    editor.append_concealed_reads()


@register_violation("P1", "'concealed'")
def conceal_test_of_confirmed_sites(editor):
    editor.append_restore()
    editor.append_offers()
    editor.append_concealed_reads()


@register_violation("P2", "returned another graph")
def conceal_graph_of_confirmed_sites(editor):
    conceal_test_of_confirmed_sites(editor)


@register_violation("P1", "'concealed'")
def change_concealed_test(editor):
    editor.append_restore()
    editor.append_concealed_reads(summary_changes={"site_count": 99})


@register_violation("P2", "returned another graph")
def change_concealed_graph(editor):
    editor.append_restore()
    editor.append_concealed_reads(graph_changes={"edges": editor.graph["edges"][::-1]})


@register_violation("P2", "returned another graph")
def reveal_bounds_of_unconfirmed_sites(editor):
    """The bounds are rounded, as if the sites lacked these pairs."""
    editor.append_restore()
    separated = [item | {"effect_upper": round_bound(item)} for item in editor.graph["separated"]]
    editor.append_concealed_reads(graph_changes={"separated": separated})


@register_violation("P2", "has another graph than before the restore")
def reuse_search_id_after_restore(editor):
    editor.append_restore(editor.append_search)
    editor.graph["edges"].pop()
    editor.append_search()


@register_violation("P2", "graph planted was published with")
def use_withdrawn_site(editor):
    editor.begin_condition("confirmed_withdrawal", editor.graph["sites"][0])
    editor.append_search()


@register_violation("P2", "graph planted was published with")
def undo_withdrawal_in_restore(editor):
    editor.append_restore(lambda: editor.begin_condition("confirmed_withdrawal", editor.graph["sites"][0]))
    editor.append_search()


@register_violation("P2", "unlabelled")
def move_latest_graph_back_after_clock_error(editor):
    editor.append_search(submitted_at=0.0)
    stale = editor.published | {"search_id": FIRST_SEARCH_ID, "possibly_not_latest": False}
    editor.append_read("/v1/graphs/latest", stale)


@register_violation("P3", "the pair of planted_early and planted_late")
def release_sums_of_small_pair(editor):
    releases = [item for item in editor.observations.releases if item.query["type"] == "moment"]
    exports = editor.exports
    release = max(releases, key=lambda item: exports.count_records(*exports.paths[item.cohort_id]))
    editor.append_release(release, gram=decode_arrays(release.body)["gram"] + 1)


@register_violation("P3", "holds a canary value")
def quote_identifier_in_unfinished_upload(editor):
    content = f"{CANARY_IDENTIFIER_PREFIX}17".encode()
    editor.append_exchange(editor.plan.tiny_site, "POST", messages.ANSWERS_PATH, content, 202)
    editor.history.exchanges[-1].is_partial = True


@register_violation("P4", "confirmed ledger entry 1")
def refund_budget_in_restore(editor):
    editor.append_restore()
    lose_ledger(editor)


@register_violation("P5", "the schedule submitted no search")
def stop_schedule(editor):
    editor.begin_condition("schedule_due", "daily")
    editor.append_read("/v1/searches", list(editor.observations.last_statuses.values()))


@register_violation("P5", "writes did not resume")
def wait_for_fifth_replica(editor):
    editor.begin_condition("full_restart", editor.replica_id)
    editor.append_probe(503)


@register_violation("P5", "search planted is failed")
def fail_search_submitted_after_restore(editor):
    editor.append_restore()
    editor.time += 1
    fields = {"search_id": "planted", "state": "failed", "error": "restored", "submitted_at": editor.time}
    editor.append_read("/v1/searches/planted", editor.status | fields)


@register_violation("P5", "did not serve the latest graph")
def fail_read_on_slow_disk(editor):
    editor.begin_condition("slow_disk", editor.replica_id)
    fail_read_on_running_replica(editor)


@register_violation("P5", "excluded as other_release without such a cause")
def exclude_site_without_upgrade(editor):
    editor.append_search(excluded_sites=[{"name": "tiny", "reason": "other_release", "detail": ""}])


@register_violation("P5", "site tiny was excluded as snapshot_changed without such a cause")
def exclude_site_that_kept_its_export(editor):
    editor.append_search(excluded_sites=[{"name": "tiny", "reason": "snapshot_changed", "detail": ""}])


@register_violation("P9", "with source_support 0.55")
def publish_unsupported_mark(editor):
    editor.graph["edges"][0] |= {"source_mark": "arrow", "source_support": 0.55}
    editor.append_search()


@register_violation("P9", "calls planted_early and planted_late separated")
def separate_pair_without_records(editor):
    editor.graph["edges"] = [edge for edge in editor.graph["edges"] if edge["source"] != "planted_early"]
    editor.graph["separated"].append({"x": "planted_early", "y": "planted_late"})
    editor.append_search()


@register_violation("P9", "and other noise gives adjacent")
def publish_separations_that_other_noise_reverses(editor):
    editor.graph["separated"] += [
        {"x": edge["source"], "y": edge["target"]} for edge in editor.graph["edges"]
    ]
    editor.graph["edges"] = []
    editor.append_search()


@register_violation("P10", "but rests on")
def count_records_that_are_not_used(editor):
    editor.graph["site_records"][0]["noisy_record_count"] += 2000
    editor.append_search()


@register_violation("P10", "misstates the date")
def claim_later_records(editor):
    editor.graph["site_records"][0]["waiting"]["sealed_on"] = "2099-01-01"
    editor.append_search()


@register_violation("P10", "lacks 1 nights of records")
def miss_count_date(editor):
    site = editor.graph["sites"][0]
    editor.plan_changes["night_count"] = 1
    for name in {site, *editor.plan.growing_sites}:
        [path] = editor.directory.get_night_paths(name, 1)
        pq.write_table(pq.read_table(editor.directory.get_export_path(name)).slice(1), path)
    editor.begin_condition("records_due", site)
    editor.append_search()


@register_violation("P10", "but its tests weigh")
def ignore_cohort_in_tests(editor):
    test = editor.get_test()
    key = {"x": "planted_gain", "y": "planted_offset"}
    test["summary"] |= {
        "key": key,
        "record_count": sum(item["noisy_record_count"] for item in editor.graph["site_records"][1:]),
    }
    editor.append_read(f"{editor.tests_path}/find", [test], request={"keys": [key]})


@register_violation("slow_parts", "writes stopped for 6.1 s")
def stop_writes_on_hung_disk(editor):
    editor.append_slow_part("hung_disk", editor.replica_id, f"the disk of {editor.replica_id} is slow", 5)


@register_violation("slow_parts", "none of 1 status reports names")
def name_another_replica(editor):
    output = f"the disk of another is slow; {editor.replica_id} does not vote"
    editor.append_slow_part("slow_disk", editor.replica_id, output)


@register_violation("slow_parts", "excluded a healthy site")
def exclude_site_on_slow_link(editor):
    site, start = editor.graph["sites"][0], editor.time
    editor.append_slow_part("capped_link", site, "healthy")
    editor.time = start + 1
    editor.append_search(excluded_sites=[{"name": site, "reason": "timeout", "detail": ""}])


@register_violation("P1", "is a delayed copy of a write")
def apply_delayed_write(editor):
    editor.append_exchange(DELAYED_NAME, "PUT", "/v1/identities/probe/token")


@register_violation("P1", "after the revocation of its token")
def serve_revoked_token(editor):
    editor.append_exchange(REVOKED_NAME, "GET", "/v1/sites", response=b"[]")


@register_violation("P4", "above the offered price")
def exceed_price_of_export(editor):
    editor.append_entry(query_id="new", rho=0.25)


@register_violation("P4", "noise floors in epoch")
def exceed_noise_floor_by_fits(editor):
    editor.append_entry(query_id="new", purpose="fit", rho=1e-6, floor_share=0.9)


@register_violation("P6", "graph planted skips tests")
def skip_test(editor):
    editor.append_search(editor.graph | {"skipped_tests": [{"x": "planted_gain", "y": "planted_offset"}]})


@register_violation("P5", "are a quorum")
def pause_for_one_site(editor):
    settings = editor.status["settings"] | {"quorum": {"site_fraction": 0.5, "record_fraction": 0.3}}
    excluded = [{"name": editor.plan.tiny_site, "reason": "over_budget", "detail": ""}]
    editor.append_search(state="paused", settings=settings, excluded_sites=excluded)


@register_violation("P5", "search planted paused")
def pause_for_a_column_that_the_absent_site_has_shown_to_be_empty(editor):
    """A fault of the run can have cut off the site's upload or replaced its cohort, so both are repeated."""
    site, observations = editor.graph["sites"][-1], editor.observations
    release = next(
        item for item in observations.releases if item.site == site and item.query["type"] == "moment"
    )
    offer_request = next(
        item.request
        for item, offer in observations.offers
        if item.actor == site and release.cohort_id in [cohort.cohort_id for cohort in offer.cohorts]
    )
    editor.append_exchange(site, "PUT", messages.OFFER_PATH, offer_request, 204)
    editor.append_release(release)
    settings = editor.status["settings"] | {"quorum": {"site_fraction": 0.5, "record_fraction": 0.3}}
    excluded = [{"name": site, "reason": "timeout", "detail": ""}]
    reason = "no available site holds planted_sparse. Unavailable"
    editor.append_search(state="paused", settings=settings, excluded_sites=excluded, pause_reason=reason)


@register_violation("P5", "search planted paused")
def pause_for_an_empty_column_of_a_site_that_cannot_pay_for_its_moments(editor):
    settings = editor.status["settings"] | {"quorum": {"site_fraction": 0.5, "record_fraction": 0.3}}
    excluded = [{"name": editor.plan.tiny_site, "reason": "over_budget", "detail": ""}]
    reason = "no available site holds planted_sparse. Unavailable"
    editor.append_search(state="paused", settings=settings, excluded_sites=excluded, pause_reason=reason)


@register_violation("P5", "stored-only search planted waits for a site")
def ask_site_in_stored_only_search(editor):
    settings = editor.status["settings"] | {"kind": "stored_only"}
    editor.append_search(settings=settings, progress={"pending_sites": editor.graph["sites"]})


@register_violation("P2", "does not have the cohorts of the official graph")
def drop_site_from_stored_only_search(editor):
    settings = editor.graph["settings"] | {"kind": "stored_only"}
    editor.append_search(
        editor.graph | {"settings": settings, "sites": [], "excluded_sites": []}, settings=settings
    )


@register_violation("P2", "the baseline of graph planted")
def continue_from_a_graph_that_was_never_published(editor):
    baseline = {"roster_version": editor.graph["roster_version"], "edges": [], "arrows": [], "tails": []}
    editor.append_search(editor.graph | {"baseline": baseline})


def append_archival(editor, edit_bundle=lambda content: content):
    """Move the search whose bundle the auditor read, and list no search afterwards."""
    bundles = editor.observations.find_exchanges(r"/v1/graphs/([^/]+)/evidence\.zip")
    exchange, search_id = next(item for item in bundles if item[0].is_success)
    path = editor.directory.get_archived_bundle_path(search_id)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(edit_bundle(exchange.response))
    editor.history.reports.append(Report("archived_copy", search_id, editor.time, editor.time, ""))
    editor.append_read("/v1/searches", [])
    return search_id


@register_violation("P2", "without a readable bundle")
def archive_truncated_bundle(editor):
    append_archival(editor, lambda content: content[: len(content) // 2])


@register_violation("P2", "decided tests of roster")
def archive_without_last_test(editor):
    version = editor.observations.graphs[append_archival(editor)]["roster_version"]
    page = {"tests": [editor.get_test()], "total_count": 1_000_001}
    editor.append_read(f"/v1/rosters/{version}/tests", page, query="offset=1000000")


@register_violation("P2", "but not found in")
def delete_graph_before_its_copy(editor):
    editor.append_read(f"/v1/graphs/{editor.search_id}", {}, status=404)
    copy_time = editor.time + 1
    editor.history.reports.append(Report("archived_copy", editor.search_id, copy_time, copy_time, ""))


@register_violation("P1", "confirmed writes are not in")
def lose_write_in_forced_removal(editor):
    editor.append_probe()
    *_, removed_id = list_final_members(editor.observations)
    editor.history.reports.append(Report("forced_removal", removed_id, editor.time, editor.time, ""))
    editor.append_read("/v1/identities", [])


@register_violation("P1", "without the authority's signature")
def force_removal_with_token_only(editor):
    editor.append_exchange("operator", "POST", "/v1/cluster/forced-removals", b'{"replica_ids":["a"]}', 204)


@register_violation("P1", "the majority obeyed the override")
def obey_override_of_minority(editor):
    *_, minority_id = list_final_members(editor.observations)
    editor.begin_condition("minority_override", minority_id)
    editor.append_read("/v1/cluster", {"role": "removed", "members": []})


@register_violation("P1", "the majority confirmed no write")
def stop_writes_after_override_of_minority(editor):
    editor.begin_condition("minority_override", editor.replica_id)


@register_violation("P5", "search planted is queued after every fault")
def leave_search_queued(editor):
    editor.append_search(state="queued")


@register_violation("P5", "search planted is paused after every fault")
def leave_search_paused(editor):
    editor.append_search(state="paused")


@register_violation("P5", "a new search excluded")
def exclude_site_that_is_back(editor):
    excluded = [{"name": editor.graph["sites"][0], "reason": "timeout", "detail": ""}]
    status = editor.observations.last_statuses[FINAL_SEARCH_ID] | {"excluded_sites": excluded}
    editor.append_read(f"/v1/searches/{FINAL_SEARCH_ID}", status)


@register_violation("P5", "a write failed after the status")
def report_health_without_writes(editor):
    editor.history.reports.append(
        Report("final_status", "", editor.time, editor.time, "Cluster c is healthy")
    )
    editor.append_probe(503)


@register_violation("P5", "a write succeeded after the status")
def report_lost_quorum_despite_writes(editor):
    output = "Cluster c is degraded: no quorum"
    editor.history.reports.append(Report("final_status", "", editor.time, editor.time, output))
    editor.append_probe()


@register_violation("P5", "excluded as site_error without such a cause")
def exclude_upgraded_site_for_an_error(editor):
    editor.history.faults.append(Fault(editor.time, "upgrade", "tiny"))
    editor.append_search(excluded_sites=[{"name": "tiny", "reason": "site_error", "detail": ""}])
