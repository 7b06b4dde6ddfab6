"""A site that speaks the real protocol with real answers, and fails on command."""

import threading
from collections import Counter
from datetime import date
from functools import cache

from fedcausal.api import site_messages as messages
from fedcausal.api.bundle_signing import sign_cohort
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.answers import AnswerKey, SignedAnswer, encode_signed_content
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.queries import SUMMARY_QUERIES, compute_query_id
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, NoisePlan
from fedcausal.queries.count import TooFewRecordsError
from fedcausal.queries.registry import get_query_price, get_query_purpose
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.roster_reference import run_roster_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.transport.connection import Connection
from fedcausal.transport.credentials import get_public_key, sign_content

SEED = 7
MODEL = generate_model(
    get_scenario("discrete_network", site_count=1, variable_count=10, total_row_count=65_536), 3
)
DICTIONARY = MODEL.dictionary
_SALT = bytes(32)
NOISE_PLAN = NoisePlan(floor_share=EPOCH_EXPORT_FLOOR_SHARE)
SEALED_ON = date(2027, 1, 1)


@cache
def create_table(index, row_count=10_000, variable_names=DICTIONARY.names):
    """Return rows of one population. Tables with another `index` start at another row."""
    columns = MODEL.get_table(MODEL.site_names[0]).read_block(0, variable_names)
    rows = slice(10_000 * index, 10_000 * index + row_count)
    return MemoryTable({name: column[rows] for name, column in zip(variable_names, columns, strict=True)})


def compute_reference(sites, graph):
    """Return the pooled run over the sites of `graph`, with its settings and exclusions."""
    tables = {site.name: site.tables[0] for site in sites if site.name in graph.sites}
    return run_reference(
        PooledSites(DICTIONARY, tables, SEED, thread_count=1), graph.settings, graph.excluded_sites
    ).graph


def compute_roster_reference(sites, graph, roster):
    """Like `compute_reference`, for a graph whose plan can come from other sites or earlier exports."""
    exports = {site.name: site.all_tables for site in sites}
    return run_roster_reference(roster, graph, exports, SEED, thread_count=1).graph


def is_plan_batch(batch):
    return batch.queries[0] not in SUMMARY_QUERIES.values()


class ScriptedSite:
    def __init__(self, credential, *tables):
        self.name = credential.name
        self.connection = Connection(credential, retry_timeout=60)
        self.keys = SiteKeys(derive_site_secret(SEED, self.name))
        self.public_key = get_public_key(self.keys.signing_key)
        # Returns "answer", "hold" (no progress), "compute" (progress, no answer) or a refusal reason.
        self.choose_action = lambda batch: "answer"
        self.alter_body = lambda query, body: body
        self.answer_code_version = ANSWER_CODE_VERSION
        self.sends_heartbeats = True
        self.lifetime_rho = 1.0
        self.held_batches = {}
        # By cohort id and round. A real site refuses a second query of a round, and this one counts it.
        self.charge_counts = Counter()
        # The approved dictionaries, and every table that the site has offered.
        self.dictionary_digests, self.all_tables = {}, []
        self.previous_export, self.refresh_epoch, self.is_one_off = None, None, True
        # By cohort id, including those of earlier exports.
        self._all_answerers = {}
        self.set_tables(*tables)
        self._bodies, self._paid = {}, set()
        self._head = 0, ""
        self._stop_event = threading.Event()
        self._thread = None

    def set_tables(self, *tables, dictionary=DICTIONARY):
        self.tables, self.dictionary, self.answerers = tables, dictionary, {}
        self.dictionary_digests[messages.compute_dictionary_digest(dictionary)] = None
        self.all_tables += [table for table in tables if table not in self.all_tables]
        for table in tables:
            cohort = self.keys.describe_cohort(
                compute_content_digest(table), dictionary, table.variable_names, NOISE_PLAN
            )
            self.answerers[cohort.cohort_id] = CohortAnswerer(
                table, dictionary, cohort, create_keyed_factory(self.keys)
            )
        self._all_answerers |= self.answerers

    def refresh_tables(self, *tables, dictionary=DICTIONARY):
        """Unlike after `set_tables`, the site still offers the export that it had."""
        self.previous_export = self.build_offer().exports[0]
        self.set_tables(*tables, dictionary=dictionary)

    def send_message(self, method, path, message):
        content = messages.encode_message(message)
        return self.connection.send_request(method, path, content=content, content_type=messages.CONTENT_TYPE)

    def build_offer(self, status="approved", allows_evidence_bundles=True):
        cohorts = tuple(answerer.cohort for answerer in self.answerers.values() if status == "approved")
        names = {name for cohort in cohorts for name in cohort.variable_names}
        digest = messages.compute_dictionary_digest(self.dictionary)
        signatures = {
            cohort.cohort_id: sign_cohort(self.keys.signing_key, self.name, cohort, self.dictionary)
            for cohort in cohorts
        }
        return messages.Offer(
            self.public_key,
            status,
            cohorts,
            digest,
            allows_evidence_bundles,
            self.lifetime_rho,
            self.answer_code_version,
            cohort_signatures=signatures,
            definitions=self.dictionary.select_definitions(set(names).intersection(self.dictionary.names)),
            sealed_on=SEALED_ON if cohorts else None,
            previous_export=self.previous_export if cohorts else None,
            dictionary_digests=tuple(self.dictionary_digests),
            refresh_epoch=self.refresh_epoch,
            is_one_off=self.is_one_off,
        )

    def send_offer(self, *arguments, **options):
        self.send_message("PUT", messages.OFFER_PATH, self.build_offer(*arguments, **options))

    def build_entry(self, charges=(), created_at=0, site=None):
        sequence_number, digest = self._head
        entry = messages.LedgerEntry(
            site or self.name,
            sequence_number + 1,
            digest,
            created_at,
            0,
            tuple(charges),
            0.1,
            format_version=messages.ENTRY_FORMAT_VERSION,
        )
        content = messages.encode_message(entry)
        signature = sign_content(self.keys.signing_key, messages.encode_signed_entry(content))
        return messages.SignedLedgerEntry(content, self.public_key, signature)

    def append_entry(self, entry):
        """Return the status code."""
        status_code = self.send_message("POST", messages.LEDGER_PATH, entry).status_code
        if status_code == 204:
            self._head = messages.verify_ledger_entry(entry).sequence_number, entry.digest
        return status_code

    def sign_answer(self, cohort_id, query, body):
        key = AnswerKey(self.name, cohort_id, query)
        signature = sign_content(self.keys.signing_key, encode_signed_content(key, body))
        return messages.ChargedAnswer(SignedAnswer(key, body, signature), _SALT)

    def charge_answers(self, cohort_id, bodies):
        # A paid answer is repeated for free.
        bodies = {query: body for query, body in bodies.items() if (cohort_id, query) not in self._paid}
        charges = [
            messages.Charge(
                cohort_id,
                compute_query_id(query),
                get_query_price(self._all_answerers[cohort_id].cohort, query).rho,
                0.0,
                messages.compute_answer_commitment(_SALT, body),
                get_query_purpose(query),
            )
            for query, body in bodies.items()
        ]
        assert self.append_entry(self.build_entry(charges)) == 204
        self._paid.update((cohort_id, query) for query in bodies)
        self.charge_counts.update((cohort_id, get_query_purpose(query)) for query in bodies)

    def start(self):
        self.send_offer()
        self._stop_event.clear()
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()
        return self

    def request_stop(self):
        self._stop_event.set()

    def stop(self):
        self.request_stop()
        if self._thread:
            self._thread.join()

    def _serve(self):
        progress_count = 0
        while not self._stop_event.is_set():
            poll = messages.WorkPoll(
                tuple(self.held_batches), progress_count, sends_heartbeats=self.sends_heartbeats
            )
            try:
                content = self.send_message("POST", messages.WORK_PATH, poll).content
                update = messages.decode_message(content, messages.WorkUpdate)
                batches = self.held_batches | {batch.batch_id: batch for batch in update.batches}
                self.held_batches = {
                    key: batch for key, batch in batches.items() if key not in update.dropped_batch_ids
                }
                for batch in list(self.held_batches.values()):
                    action = "hold" if self._stop_event.is_set() else self.choose_action(batch)
                    progress_count += action == "compute"
                    if action not in ("hold", "compute"):
                        del self.held_batches[batch.batch_id]
                        self.send_message("POST", messages.ANSWERS_PATH, self._complete_batch(batch, action))
            except AuthorizationError:
                return
            except InputError:
                continue

    def _complete_batch(self, batch, action):
        if action != "answer":
            return messages.Submission(refusals=(messages.Refusal(batch.batch_id, action),))
        known = self._bodies.setdefault(batch.cohort_id, {})
        try:
            known.update(self._all_answerers[batch.cohort_id].compute_bodies(batch.queries, known))
        except TooFewRecordsError:
            return self._complete_batch(batch, "too_few_records")
        bodies = {query: self.alter_body(query, known[query]) for query in batch.queries}
        self.charge_answers(batch.cohort_id, bodies)
        return messages.Submission(tuple(self.sign_answer(batch.cohort_id, *item) for item in bodies.items()))
