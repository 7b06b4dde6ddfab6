"""An analyst's recorded HTTP client. Unlike the product's client, it hides no failed attempt."""

import random
import time
from collections.abc import Sequence
from typing import Any

import httpx
import msgspec

from checker.history import Recorder
from fedcausal.protocol.log_position import REPORT_PATH
from fedcausal.transport.connection import Credential
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.witness import POSITION_HEADER, REPORT_REQUIRED_STATUS, SEARCHES_HEADER, Witness

# A replica that takes longer to serve a graph has failed the read.
READ_TIMEOUT = 10.0
_BUNDLE_TIMEOUT = 60.0
_RETRY_INTERVAL = 0.03


class Analyst:
    def __init__(
        self,
        name: str,
        credential: Credential,
        recorder: Recorder,
        seed: int,
        witness: Witness | None = None,
        study: str = "",
    ) -> None:
        """With `witness`, requests present its log position, as docs/api.md describes."""
        self._witness = witness
        self.name = name
        self.random = random.Random(f"{seed} {name}")
        self.urls = credential.urls
        self._recorder = recorder
        self._preferred_url = self.urls[0]
        self._client = httpx.Client(
            verify=create_client_context(credential.authority_pem),
            headers={"Authorization": f"Bearer {credential.token}"}
            | ({"Fedcausal-Study": study} if study else {}),
            trust_env=False,
        )

    def close(self) -> None:
        self._client.close()

    def send_request(
        self, url: str, method: str, path: str, body: object = None, timeout: float = READ_TIMEOUT
    ) -> Any:
        """Make one attempt. Return the decoded body of a 2xx response ({} for none), or else None."""
        if url in self._recorder.unreachable_urls:
            return None
        content = None if body is None else msgspec.json.encode(body)
        request = self._client.build_request(method, url + path, content=content, timeout=timeout)
        if self._witness and path != REPORT_PATH:
            request.headers[POSITION_HEADER] = self._witness.read_position()
        try:
            response = self._recorder.record_exchange(self.name, request, self._client.send)
        except httpx.TransportError:
            return None
        if self._witness and (position := request.headers.get(POSITION_HEADER)):
            self._witness.record_receipt(response.headers.get(SEARCHES_HEADER, ""))
            self._witness.record_position(response.headers.get(POSITION_HEADER, ""))
            if response.status_code == REPORT_REQUIRED_STATUS:
                outcome = self.send_request(url, "POST", REPORT_PATH, self._witness.build_report(position))
                if outcome and outcome.get("is_position_obsolete"):
                    self._witness.discard_position(position)
        if not response.is_success:
            return None
        return response.content if path.endswith(".zip") else msgspec.json.decode(response.content or b"{}")

    def retry_request(
        self, method: str, path: str, body: object = None, *, deadline: float, urls: Sequence[str] = ()
    ) -> Any:
        """Try `urls`, by default all, until one succeeds. Return None after the Unix time `deadline`."""
        urls = urls or self.urls
        index = urls.index(self._preferred_url) if self._preferred_url in urls else 0
        timeout = _BUNDLE_TIMEOUT if path.endswith(".zip") else READ_TIMEOUT if len(urls) == 1 else 2.5
        while time.time() < deadline:
            if (result := self.send_request(urls[index], method, path, body, timeout)) is not None:
                self._preferred_url = urls[index]
                return result
            index = (index + 1) % len(urls)
            time.sleep(_RETRY_INTERVAL)
        return None
