"""P4: each distinct answer is charged once, before its release, and within the budget."""

import base64
import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator
from fractions import Fraction

import msgspec

from checker.observations import Observations, Release
from checker.wire import decode_arrays
from fedcausal.protocol import site_messages as messages

_EXPLORATORY_FRACTION = Fraction(1, 4)


class _Ledger:
    """All that any replica has ever confirmed of one site's ledger."""

    def __init__(self) -> None:
        # By sequence number, the content of each version of that entry.
        self.contents: dict[int, set[bytes]] = defaultdict(set)
        # By sequence number, when the site first learnt that the entry was committed.
        self.confirmation_times: dict[int, float] = defaultdict(lambda: math.inf)

    def add_entry(self, content: bytes) -> int:
        number = _decode_entry(content).sequence_number
        self.contents[number].add(content)
        return number

    def confirm_entries(self, numbers: range, time: float) -> None:
        for number in numbers:
            self.confirmation_times[number] = min(self.confirmation_times[number], time)

    def list_entries(self) -> list[messages.LedgerEntry]:
        return [
            _decode_entry(content) for number in sorted(self.contents) for content in self.contents[number]
        ]


def check_budgets(observations: Observations) -> Iterator[str]:
    ledgers: dict[str, _Ledger] = defaultdict(_Ledger)
    yield from _collect_ledgers(observations, ledgers)
    charges: dict[tuple[str, str, str], tuple[messages.Charge, float]] = {}
    for site, ledger in ledgers.items():
        yield from _check_chain(site, ledger)
        yield from _check_spending(site, ledger, Fraction(observations.plan.lifetime_rhos[site]))
        for entry in ledger.list_entries():
            for charge in entry.charges:
                if (key := (site, charge.cohort_id, charge.query_id)) in charges:
                    yield f"site {site} charged {charge.query_id} again in entry {entry.sequence_number}"
                charges.setdefault(key, (charge, ledger.confirmation_times[entry.sequence_number]))
    for release in observations.releases:
        key = (release.site, release.cohort_id, _hash_content(release.key[2]))
        if key in charges:
            yield from _check_release(release, *charges[key])
        else:
            yield f"{release} was sent in {release.exchange} without a committed charge"


def _collect_ledgers(observations: Observations, ledgers: dict[str, _Ledger]) -> Iterator[str]:
    """Also yield a violation for each read that lacks an entry which the site knew to be committed."""
    appends = observations.find_site_requests("POST", messages.LEDGER_PATH, messages.SignedLedgerEntry)
    for exchange, signed_entry in appends:
        if exchange.is_success:
            number = ledgers[exchange.actor].add_entry(signed_entry.content)
            ledgers[exchange.actor].confirm_entries(range(number, number + 1), exchange.end)
    heads = []
    for exchange in observations.site_exchanges:
        if (exchange.method, exchange.path) == ("GET", messages.LEDGER_PATH) and exchange.is_success:
            page, ledger = (
                msgspec.msgpack.decode(exchange.response, type=messages.LedgerPage),
                ledgers[exchange.actor],
            )
            for signed_entry in page.entries:
                ledger.add_entry(signed_entry.content)
            ledger.confirm_entries(range(1, page.head_sequence_number + 1), exchange.end)
            heads.append((exchange, exchange.actor, page.head_sequence_number))
    for exchange, site, content in observations.find_responses(r"/v1/sites/([^/]+)/ledger"):
        for entry in content["entries"]:
            ledgers[site].add_entry(base64.b64decode(entry["content"]))
        heads.append((exchange, site, content["head_sequence_number"]))
    for exchange, site, head in heads:
        if ledgers[site].confirmation_times[head + 1] < exchange.start:
            yield f"confirmed ledger entry {head + 1} of site {site} is not in {exchange}"


def _check_chain(site: str, ledger: _Ledger) -> Iterator[str]:
    previous_digest = ""
    for number in range(1, max(ledger.contents, default=0) + 1):
        contents = list(ledger.contents.get(number, ()))
        if len(contents) != 1 or _decode_entry(contents[0]).previous_digest != previous_digest:
            yield f"the ledger of site {site} forks or breaks at entry {number} ({len(contents)} versions)"
            return
        previous_digest = _hash_content(contents[0])


def _check_spending(site: str, ledger: _Ledger, lifetime_rho: Fraction) -> Iterator[str]:
    """No run adds a disjoint cohort, so every charge of a site falls on the same patients."""
    totals = {"official": Fraction(), "exploratory": Fraction()}
    for entry in ledger.list_entries():
        totals[entry.kind] += sum(Fraction(charge.rho) for charge in entry.charges)
    if (total := sum(totals.values())) > lifetime_rho:
        yield f"site {site} spent rho {float(total)} of its budget of {float(lifetime_rho)}"
    if totals["exploratory"] > _EXPLORATORY_FRACTION * lifetime_rho:
        yield f"site {site} spent rho {float(totals['exploratory'])}, above the exploratory quota"


def _check_release(release: Release, charge: messages.Charge, confirmation_time: float) -> Iterator[str]:
    if confirmation_time > release.exchange.start:
        yield f"{release} was sent in {release.exchange}, before its charge was confirmed"
    if hashlib.sha256(release.salt + _hash_content(release.body).encode()).digest() != charge.commitment:
        yield f"{release} in {release.exchange} is not the answer that was charged"
    arrays = decode_arrays(release.body)
    is_count = release.query["type"] == "count" or "counts" in arrays
    # Gaussian noise of deviation s on counts of sensitivity 1 costs 1 / (2 * s**2).
    if is_count and 2 * arrays["noise_deviation"][0] ** 2 * charge.rho < 1:
        yield f"{release} has less noise than its charge of rho {charge.rho} pays for"


def _decode_entry(content: bytes) -> messages.LedgerEntry:
    return msgspec.msgpack.decode(content, type=messages.LedgerEntry)


def _hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
