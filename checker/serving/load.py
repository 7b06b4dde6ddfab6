"""The readers of a serving run, and the steward and operator who change what they may see."""

import hashlib
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

import httpx

from checker.serving.record import (
    GUEST,
    POPULATIONS,
    SEARCH_ID,
    STUDIES,
    USERS,
    WITHHOLDING_SITE,
    Interval,
    Read,
    ServingRecord,
)
from checker.serving.setup import run_admin_command, run_command
from fedcausal.transport.connection import read_credential
from fedcausal.transport.credentials import create_client_context

_READ_TIMEOUT = 10.0
_GET_PATHS = (
    *("", "/edges", "/separations", "/view", "/roster", "/report.html", "/evidence.zip"),
    *("/explanation?x=b&y=c", "/explanation?x=a&y=d", "/dossier.html?x=b&y=c", "/adjustment?x=c&y=d"),
    "/description.html",
)
_POSTS = (("/description", '{"by_site":true}'), ("/effects", '{"exposure":"c","outcome":"d"}'))


class Load:
    def __init__(self, directory: Path, seed: int, record: ServingRecord) -> None:
        self._directory, self._seed, self._record = directory, seed, record
        self.stop_event = threading.Event()

    def read_resources(self, index: int) -> None:
        generator, user = random.Random(f"{self._seed} reader {index}"), USERS[index % len(USERS)]
        credential = read_credential(self._directory / "credentials" / f"{user}.json")
        context = create_client_context(credential.authority_pem)
        headers = {"Authorization": f"Bearer {credential.token}"}
        with httpx.Client(verify=context, headers=headers, trust_env=False, timeout=_READ_TIMEOUT) as client:
            while not self.stop_event.wait(generator.uniform(0, 0.15)):
                study, number = generator.choice(STUDIES), generator.randrange(len(credential.urls))
                method, path, body = resource = _draw_resource(generator)
                start, status, is_stale, digest = time.time(), 0, False, ""
                try:
                    response = client.request(
                        method,
                        credential.urls[number] + path,
                        content=body,
                        headers={"Fedcausal-Study": study},
                    )
                except httpx.TransportError:
                    pass
                else:
                    status, is_stale = response.status_code, "Fedcausal-Stale" in response.headers
                    digest = hashlib.sha256(response.content).hexdigest()
                    self._record.bodies.setdefault(digest, response.content)
                replica_id, end = f"replica-{number + 1}", time.time()
                self._record.reads.append(
                    Read(user, study, replica_id, resource, start, end, status, is_stale, digest)
                )

    def toggle_evidence(self, study: str) -> None:
        def approve_study(kind: str) -> bool:
            options = ["--yes", "--study", study, "--evidence" if kind == "open" else "--no-evidence"]
            path = f"sites/{WITHHOLDING_SITE}"
            output = run_command(self._directory, "site", "approve", path, *options, exit_codes=(0, 3))
            return "coordinator has confirmed" in output

        self._alternate_states(study, ("open", "withheld"), approve_study)

    def toggle_membership(self) -> None:
        def set_membership(kind: str) -> bool:
            run_admin_command(
                self._directory, "study", "add" if kind == "added" else "remove", "renal", GUEST
            )
            return True

        self._alternate_states(GUEST, ("added", "removed"), set_membership)

    def _alternate_states(
        self, subject: str, kinds: tuple[str, str], set_state: Callable[[str], bool]
    ) -> None:
        """The run starts and ends in the first state. `set_state` returns whether it was confirmed."""
        generator = random.Random(f"{self._seed} {subject}")

        def hold_state(kind: str, is_confirmed: bool) -> None:
            start = time.time()
            self.stop_event.wait(generator.uniform(8, 16))
            if is_confirmed:
                self._record.intervals.append(Interval(kind, subject, start, time.time()))

        hold_state(kinds[0], True)
        while not self.stop_event.is_set():
            for kind in reversed(kinds):
                hold_state(kind, set_state(kind))


def _draw_resource(generator: random.Random) -> tuple[str, str, str]:
    prefix = "/v1/graphs/" + generator.choice(
        [SEARCH_ID, SEARCH_ID, "latest", generator.choice([*POPULATIONS])]
    )
    method, path, body = generator.choice(
        [*(("GET", path, "") for path in _GET_PATHS), *(("POST", path, body) for path, body in _POSTS)]
    )
    return method, prefix + path, body
