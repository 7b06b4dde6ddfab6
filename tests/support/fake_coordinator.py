"""A coordinator for one site, in memory, over real TLS. It records every byte that the site sends."""

import ssl
import sys
import threading
from collections import defaultdict
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, parse_qsl, urlsplit

import msgspec

from fedcausal.api import site_messages as messages
from fedcausal.api.site_messages import Refusal, decode_message, encode_message
from fedcausal.coordinator.sites.uploads import Uploads
from fedcausal.protocol.answers import encode_signed_content
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.transport.connection import Credential
from fedcausal.transport.credentials import create_authority, issue_replica_certificate, verify_signature

WAIT_TIMEOUT = 120


class DroppedConnectionError(Exception):
    """Raised by a hook to close the connection without a response."""


@cache
def create_certificates():
    authority = create_authority("test")
    return authority, issue_replica_certificate(authority, "replica-1")


class FakeCoordinator:
    def __init__(self, directory, dictionary):
        self.dictionary = dictionary
        self.token = "token-1"
        self.answer_code_version = ANSWER_CODE_VERSION
        self.entry_format_version = messages.ENTRY_FORMAT_VERSION
        self.offer = None
        self.history = None
        self.entries = []
        self.batches = {}
        self.outcomes = {}
        self.requests = []
        # Every body ever submitted, by (cohort id, query).
        self.released_bodies = defaultdict(set)
        self.violations = []
        self.progress_counts = set()
        self.heartbeat_count = 0
        # Called with "before" or "after", the method and the path.
        self.hook = lambda stage, method, path: None
        # Returned by the next poll in place of a valid update.
        self.raw_update = None
        self.condition = threading.Condition()
        self._batch_count = 0
        self._offer_count = 0
        self._uploads = Uploads()
        self._server = self._start_server(directory)

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    @property
    def port(self):
        return self._server.server_address[1]

    @property
    def invitation(self):
        urls = (f"https://127.0.0.1:{self.port}",)
        return Credential("north", "site", self.token, "test", urls, create_certificates()[0].certificate_pem)

    @property
    def all_charges(self):
        return [charge for entry in self.entries for charge in messages.verify_ledger_entry(entry).charges]

    @property
    def charges(self):
        """Those for answers. The noisy counts that precede an offer have none."""
        return [charge for charge in self.all_charges if charge.purpose not in ("size", "schedule")]

    @property
    def spent_rho(self):
        return messages.verify_ledger_entry(self.entries[-1]).spent_rho if self.entries else 0.0

    def wait_until(self, predicate):
        with self.condition:
            assert self.condition.wait_for(predicate, WAIT_TIMEOUT), "timeout"

    def wait_for_offer(self, predicate=lambda offer: offer.status == "approved"):
        self.wait_until(lambda: self.offer and predicate(self.offer))
        return self.offer

    def issue_batch(self, queries, cohort_id=None):
        cohort_id = cohort_id or self.wait_for_offer().cohorts[0].cohort_id
        with self.condition:
            self._batch_count += 1
            batch_id = f"batch-{self._batch_count}"
            self.batches[batch_id] = messages.WorkBatch(
                batch_id, cohort_id, tuple(queries), self.answer_code_version
            )
            self.outcomes[batch_id] = {}
            self.condition.notify_all()
        return batch_id

    def wait_for_outcome(self, batch_id):
        """Return the Refusal, or the bodies by query."""
        self.wait_until(lambda: batch_id not in self.batches)
        return self.outcomes[batch_id]

    def request_answers(self, queries, cohort_id=None):
        return self.wait_for_outcome(self.issue_batch(queries, cohort_id))

    def handle_request(self, method, target, token, content):
        url = urlsplit(target)
        if method != "GET" and url.query:
            chunk = msgspec.convert(dict(parse_qsl(url.query)), messages.UploadChunk, strict=False)
            upload = self._uploads.open_upload("north", url.path, chunk, 0.0)
            upload.write_bytes(chunk.offset, content, 0.0)
            if not upload.is_complete:
                return 202, encode_message(messages.UploadReceipt(len(upload.content)))
            target, content = url.path, upload.read_body()
        self.requests.append((method, target, content))
        if token != f"Bearer {self.token}":
            return 401, b'{"detail": "unknown token"}'
        self.hook("before", method, url.path)
        with self.condition:
            if url.path == messages.STUDY_PATH:
                response = 200, encode_message(messages.Study(self.dictionary))
            elif url.path == messages.OFFER_PATH:
                response = self._record_offer(decode_message(content, messages.OrderedOffer))
            elif (method, url.path) == ("GET", messages.HISTORY_PATH):
                page = messages.HistoryPage(self._get_history_digest(), self.history)
                response = 200, encode_message(page)
            elif url.path == messages.HISTORY_PATH:
                response = self._record_history(decode_message(content, messages.HistoryUpdate))
            elif url.path == messages.CONSENT_PATH:
                response = 200, encode_message(self._get_consent())
            elif url.path == messages.WORK_PATH:
                response = 200, self._poll_work(decode_message(content, messages.WorkPoll))
            elif url.path == messages.ANSWERS_PATH:
                response = self._accept_submission(decode_message(content, messages.Submission))
            elif url.path == messages.PAID_ANSWER_PATH:
                response = 200, self._read_paid_answer(decode_message(content, messages.PaidAnswerRequest))
            elif method == "GET":
                response = 200, self._read_ledger(int(parse_qs(url.query)["after"][0]))
            else:
                response = self._append_entry(decode_message(content, messages.SignedLedgerEntry))
            self.condition.notify_all()
        self.hook("after", method, url.path)
        return response

    def _get_history_digest(self):
        return self.history.digest if self.history else ""

    def _record_history(self, update):
        if update.expected_digest != self._get_history_digest():
            return 409, b""
        self.history = update.history
        return 204, b""

    def _record_offer(self, request):
        if request.history_digest != self._get_history_digest():
            return 409, b""
        if request.only_pins_key:
            return 204, b""
        self.offer = request.get_offer()
        self._offer_count += not request.is_repeat
        return 204, b""

    def _get_consent(self):
        if self.offer is None:
            return messages.Consent(cohort_ids=())
        names = tuple(name for cohort in self.offer.cohorts for name in cohort.variable_names)
        return messages.Consent(names, self.offer.allows_evidence_bundles, (), self.offer.answerable_ids)

    def _get_head_digest(self):
        return self.entries[-1].digest if self.entries else ""

    def _read_ledger(self, after):
        page, tag = tuple(self.entries[after : after + 2]), str(self._offer_count)
        return encode_message(
            messages.LedgerPage(
                page,
                len(self.entries),
                self._get_head_digest(),
                offer_tag=tag,
                entry_format_version=self.entry_format_version,
            )
        )

    def _read_paid_answer(self, request):
        bodies = (
            body
            for (cohort_id, query), bodies in self.released_bodies.items()
            if (cohort_id, compute_query_id(query)) == (request.cohort_id, request.query_id)
            for body in bodies
        )
        return encode_message(messages.PaidAnswer(next(bodies, None)))

    def _append_entry(self, signed_entry):
        if messages.verify_ledger_entry(signed_entry).previous_digest == self._get_head_digest():
            self.entries.append(signed_entry)
        return 204 if signed_entry in self.entries else 409, b""

    def _poll_work(self, poll):
        if poll.is_heartbeat:
            self.heartbeat_count += 1
            return encode_message(messages.WorkUpdate())
        self.progress_counts.add(poll.progress_count)
        held_ids = set(poll.held_batch_ids)
        self.condition.wait_for(lambda: held_ids != set(self.batches), 0.03)
        if self.raw_update is not None:
            content, self.raw_update = self.raw_update, None
            return content
        batches = tuple(batch for batch_id, batch in self.batches.items() if batch_id not in held_ids)
        return encode_message(messages.WorkUpdate(batches, tuple(held_ids - set(self.batches))))

    def _accept_submission(self, submission):
        commitments = self._get_commitments()
        for charged in submission.answers:
            key, body = charged.answer.key, charged.answer.body
            self.released_bodies[key.cohort_id, key.query].add(body)
            commitment = messages.compute_answer_commitment(charged.salt, body)
            if commitments.get((key.cohort_id, compute_query_id(key.query))) != commitment:
                self.violations.append(f"{key} was released without a committed charge")
            if not verify_signature(
                self.offer.public_key, charged.answer.signature, encode_signed_content(key, body)
            ):
                self.violations.append(f"{key} has an invalid signature")
        for batch_id, batch in list(self.batches.items()) if submission.answers else ():
            queries = set(batch.queries)
            for answer in (charged.answer for charged in submission.answers):
                if answer.key.cohort_id == batch.cohort_id and answer.key.query in queries:
                    self.outcomes[batch_id][answer.key.query] = answer.body
            if queries == set(self.outcomes[batch_id]):
                del self.batches[batch_id]
        for refusal in submission.refusals:
            if self.batches.pop(refusal.batch_id, None):
                self.outcomes[refusal.batch_id] = refusal
        return 204, b""

    def _get_commitments(self):
        entries = (decode_message(entry.content, messages.LedgerEntry) for entry in self.entries)
        return {
            (charge.cohort_id, charge.query_id): charge.commitment
            for entry in entries
            for charge in entry.charges
        }

    def check_promises(self):
        """Each answer was charged before its release, was charged once, and has one value."""
        assert not self.violations, self.violations
        assert len(self.all_charges) == len(self._get_commitments())
        assert all(len(bodies) == 1 for bodies in self.released_bodies.values())

    def _start_server(self, directory):
        coordinator = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def serve_request(self):
                length = int(self.headers.get("Content-Length", 0))
                if len(content := self.rfile.read(length)) < length:
                    # The site's process ended between the headers and the end of the body.
                    raise DroppedConnectionError
                token = self.headers.get("Authorization")
                status, body = coordinator.handle_request(self.command, self.path, token, content)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_POST = serve_request

        class Server(ThreadingHTTPServer):
            def handle_error(self, request, client_address):
                if not isinstance(sys.exception(), DroppedConnectionError | OSError):
                    coordinator.violations.append(repr(sys.exception()))

        key_pair = create_certificates()[1]
        (directory / "replica.pem").write_text(key_pair.certificate_pem + key_pair.private_key_pem)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "replica.pem")
        server = Server(("127.0.0.1", 0), Handler)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        return server


def get_refusal_reason(outcome):
    return outcome.reason if isinstance(outcome, Refusal) else None
