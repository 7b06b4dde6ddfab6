"""The requests that a site sends. Every request body but a heartbeat passes through `_send_message`."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from fedcausal.api import site_messages as messages
from fedcausal.protocol.errors import InputError, NotFoundError, UnavailableError
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.protocol.study_names import DEFAULT_STUDY, MAX_FURTHER_STUDY_COUNT
from fedcausal.site.service.leader_connection import LeaderConnection
from fedcausal.site.service.uploader import MAX_WHOLE_BODY_BYTES, Uploader
from fedcausal.transport.connection import Credential, read_credential
from fedcausal.transport.witness import open_witness

# Without a report of a new leader, a request moves to another replica after at least this long. Polls find
# a broken route. Other requests wait longer, since a retry costs a busy leader another TLS handshake.
_POLL_TIMEOUT = 2.0 + messages.POLL_DURATION
_RESPONSE_TIMEOUT = 8.0
# A request gets this multiple of the previous one's duration.
_TIMEOUT_FACTOR = 3
_MAX_RESPONSE_TIMEOUT = 16.0
# The slowest link on which a body that is sent whole arrives at the first attempt.
_MIN_BYTES_PER_SECOND = 8000
# A site does not trust the coordinator with its memory. A dictionary or a work update has up to 16 MiB.
_MAX_RESPONSE_SIZE = 24 << 20
# A ledger page after this number has no entries.
_LAST_SEQUENCE_NUMBER = 1 << 53


class _OutdatedOfferError(Exception):
    """Ends the upload of an offer that the steward has changed."""


class _RawUpdate(msgspec.Struct):
    batches: Annotated[tuple[msgspec.Raw, ...], msgspec.Meta(max_length=messages.MAX_HELD_BATCH_COUNT)] = ()
    dropped_batch_ids: Annotated[tuple[str, ...], msgspec.Meta(max_length=messages.MAX_HELD_BATCH_COUNT)] = ()
    needs_offer: bool = False
    study_names: Annotated[tuple[str, ...], msgspec.Meta(max_length=1 + MAX_FURTHER_STUDY_COUNT)] = ()
    poll_duration: Annotated[float, msgspec.Meta(ge=messages.POLL_DURATION)] = messages.POLL_DURATION


class _BatchHeader(msgspec.Struct):
    batch_id: Annotated[str, msgspec.Meta(min_length=1, max_length=128)]
    answer_code_version: int = 1


class CoordinatorLink:
    """Raises UnavailableError when no replica serves a request within `retry_timeout` seconds."""

    def __init__(self, credential_path: Path, retry_timeout: float, study_name: str = DEFAULT_STUDY) -> None:
        self._study_name = study_name
        self._credential_path = credential_path
        self._retry_timeout = retry_timeout
        self._connection = self._create_connection(read_credential(credential_path))
        self._response_timeouts: dict[str, float] = {}
        self._poll_duration = messages.POLL_DURATION
        # The leader holds one upload for each path.
        self._uploaders = {
            path: (Uploader(method, path), threading.Lock())
            for method, path in (
                ("PUT", messages.OFFER_PATH),
                ("PUT", messages.HISTORY_PATH),
                ("POST", messages.LEDGER_PATH),
                ("POST", messages.ANSWERS_PATH),
            )
        }

    def close(self) -> None:
        self._connection.close()

    def reload_credential(self) -> None:
        """Requests in flight finish on the previous connection, which is then garbage collected."""
        credential = read_credential(self._credential_path)
        if credential != self._connection.credential:
            self._connection.stop_watching()
            self._connection = self._create_connection(credential)

    def _create_connection(self, credential: Credential) -> LeaderConnection:
        witness = open_witness(self._credential_path, credential.cluster_id)
        return LeaderConnection(
            credential, self._retry_timeout, _MAX_RESPONSE_SIZE, witness, self._study_name
        )

    def get_study(self) -> messages.Study:
        return messages.decode_message(self._send_message("GET", messages.STUDY_PATH)[1], messages.Study)

    def get_consent(self) -> messages.Consent:
        return messages.decode_message(self._send_message("GET", messages.CONSENT_PATH)[1], messages.Consent)

    def get_history(self, known_digest: str) -> messages.HistoryPage | None:
        """Return None if the replicas run an earlier release, which keeps no history."""
        try:
            _, content = self._send_message("GET", messages.HISTORY_PATH, known_digest=known_digest)
        except NotFoundError:
            return None
        return messages.decode_message(content, messages.HistoryPage)

    def put_history(self, update: messages.HistoryUpdate) -> bool:
        """Return whether the history is committed. If not, the stored one has changed."""
        return self._send_message("PUT", messages.HISTORY_PATH, update)[0] != 409

    def get_offer_tag(self) -> str:
        return self.get_ledger_page(_LAST_SEQUENCE_NUMBER).offer_tag

    def put_offer(
        self,
        get_offer: Callable[[], messages.Offer],
        *,
        synchronize_history: Callable[[], str | None] = lambda: None,
        check_ledger: Callable[[messages.LedgerPage], None] = lambda page: None,
        repeated_offer: messages.Offer | None = None,
        ledger_head_digest: str | None = None,
        only_pins_key: bool = False,
    ) -> messages.Offer:
        """Commit and return an offer that `get_offer` returned after the stored one was committed.

        `get_offer` reads the steward's current decision, and may be called several times. `repeated_offer`
        is the last offer that was committed, if no request has failed since. `synchronize_history` precedes
        each attempt, and returns its `history_digest`. `check_ledger` can prevent the attempt by raising.
        No restore can come between its page and the commit, because that changes the offer tag.
        """

        def check_consent() -> None:
            if get_offer() != offer:
                raise _OutdatedOfferError

        while True:
            history_digest = synchronize_history()
            check_ledger(page := self.get_ledger_page(_LAST_SEQUENCE_NUMBER))
            offer = get_offer()
            request = messages.OrderedOffer(
                **msgspec.structs.asdict(offer),
                expected_tag=page.offer_tag,
                is_repeat=offer == repeated_offer,
                ledger_head_digest=ledger_head_digest,
                history_digest=history_digest,
                only_pins_key=only_pins_key,
            )
            with suppress(_OutdatedOfferError):
                if self._send_message("PUT", messages.OFFER_PATH, request, check_consent)[0] != 409:
                    return offer
            repeated_offer = None

    def get_ledger_page(self, after: int) -> messages.LedgerPage:
        _, content = self._send_message("GET", messages.LEDGER_PATH, after=after)
        return messages.decode_message(content, messages.LedgerPage)

    def append_ledger_entry(self, signed_entry: messages.SignedLedgerEntry) -> bool:
        """Return whether the entry is committed. If not, the chain head has moved."""
        return self._send_message("POST", messages.LEDGER_PATH, signed_entry)[0] != 409

    def poll_work(self, poll: messages.WorkPoll) -> tuple[messages.WorkUpdate, list[messages.Refusal]]:
        """Also return a refusal for each batch that is malformed or of another answer version."""
        update = messages.decode_message(self._send_message("POST", messages.WORK_PATH, poll)[1], _RawUpdate)
        batches, refusals = [], []
        for content in map(bytes, update.batches):
            header = messages.decode_message(content, _BatchHeader)
            if header.answer_code_version != ANSWER_CODE_VERSION:
                detail = messages.describe_version_mismatch(ANSWER_CODE_VERSION, header.answer_code_version)
                refusals.append(messages.Refusal(header.batch_id, "site_error", detail))
                continue
            if len(content) > messages.MAX_BATCH_BYTES:
                detail = f"the batch has {len(content)} bytes; the limit is {messages.MAX_BATCH_BYTES}"
                refusals.append(messages.Refusal(header.batch_id, "invalid_query", detail))
                continue
            try:
                batches.append(messages.decode_message(content, messages.WorkBatch))
            except InputError as error:
                refusals.append(messages.Refusal(header.batch_id, "invalid_query", str(error)))
        duration = self._poll_duration = min(update.poll_duration, messages.MAX_POLL_DURATION)
        self._connection.is_network_large = duration > messages.POLL_DURATION
        return messages.WorkUpdate(
            tuple(batches), update.dropped_batch_ids, update.needs_offer, update.study_names, duration
        ), refusals

    def send_heartbeat(self) -> None:
        poll = messages.WorkPoll((), 0, is_heartbeat=True)
        self._connection.send_heartbeat(messages.encode_message(poll))

    def post_submission(
        self, submission: messages.Submission, check_consent: Callable[[], object] = lambda: None
    ) -> None:
        """`check_consent` can end a long upload by raising."""
        self._send_message("POST", messages.ANSWERS_PATH, submission, check_consent)

    def fetch_paid_answer(self, request: messages.PaidAnswerRequest) -> bytes | None:
        _, content = self._send_message("POST", messages.PAID_ANSWER_PATH, request)
        return messages.decode_message(content, messages.PaidAnswer).body

    def _send_message(
        self,
        method: str,
        path: str,
        message: msgspec.Struct | None = None,
        check_consent: Callable[[], object] = lambda: None,
        **parameters: int | str,
    ) -> tuple[int, bytes]:
        content = None if message is None else messages.encode_message(message)
        if content and len(content) > MAX_WHOLE_BODY_BYTES and path in self._uploaders:
            uploader, lock = self._uploaders[path]
            with lock:
                response = uploader.send_body(self._connection, content, check_consent)
            return response.status_code, response.content
        check_consent()
        min_timeout = _POLL_TIMEOUT if path == messages.WORK_PATH else _RESPONSE_TIMEOUT
        # Longer polls mean more sites, whose requests queue at the leader.
        min_timeout *= self._poll_duration / messages.POLL_DURATION
        base_timeout, started_at = max(self._response_timeouts.get(path, 0), min_timeout), time.monotonic()
        # The request may wait behind the chunks of an upload.
        queue_delay = 2 * max(uploader.chunk_duration for uploader, _ in self._uploaders.values())
        try:
            response = self._connection.send_request(
                method,
                path,
                content=content,
                content_type=messages.CONTENT_TYPE,
                params=parameters or None,
                response_timeout=base_timeout + queue_delay + len(content or b"") / _MIN_BYTES_PER_SECOND,
                # The agent retries a charge itself, and serves other batches between the attempts.
                should_retry=(method, path) != ("POST", messages.LEDGER_PATH),
            )
        except UnavailableError:
            # A leader that is merely slow must eventually get enough time.
            self._response_timeouts[path] = min(2 * base_timeout, _MAX_RESPONSE_TIMEOUT)
            raise
        duration = time.monotonic() - started_at
        self._response_timeouts[path] = min(_TIMEOUT_FACTOR * duration, _MAX_RESPONSE_TIMEOUT)
        return response.status_code, response.content
