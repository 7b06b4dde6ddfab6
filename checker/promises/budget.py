"""P4: each distinct answer is charged once, before its release, and within the budget."""

import base64
import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator
from fractions import Fraction
from itertools import pairwise

import msgspec

from checker.exports import Exports
from checker.observations import Observations, Release
from checker.promises.fits import check_fit_charges
from checker.promises.rounds import check_rounds
from checker.wire import decode_arrays
from fedcausal.api import site_messages as messages

# For a total that the site states as a float.
_RHO_TOLERANCE = 1e-9
# In seconds: a site may have passed its last check of the approval just before a withdrawal.
_WITHDRAWAL_TOLERANCE = 1.0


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


def check_budgets(observations: Observations, exports: Exports) -> Iterator[str]:
    ledgers: dict[str, _Ledger] = defaultdict(_Ledger)
    yield from _collect_ledgers(observations, ledgers)
    charges: dict[tuple[str, str, str], tuple[messages.Charge, float]] = {}
    for site, ledger in ledgers.items():
        yield from _check_chain(site, ledger)
        yield from _check_spending(observations, exports, site, ledger)
        yield from check_rounds(observations, exports, site, ledger.list_entries())
        yield from check_fit_charges(observations, exports, site, ledger.list_entries())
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
    yield from _check_full_disks(observations)
    yield from _check_withdrawals(observations)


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
            # A restored cluster says so until the site has sent the entries that the backup lacks.
            if not (page.may_be_incomplete and observations.rollback):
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


def _check_spending(
    observations: Observations, exports: Exports, site: str, ledger: _Ledger
) -> Iterator[str]:
    """The budget follows patients. The exports tell which cohorts share them, not the site's own indices."""
    lifetime_rho = Fraction(observations.plan.lifetime_rhos[site])
    offered = [
        {cohort.cohort_id for cohort in offer.cohorts}
        for item, offer in observations.offers
        if item.actor == site and offer.cohorts
    ]
    was_cloned = any((fault.kind, fault.node) == ("clone", site) for fault in observations.history.faults)
    has_only_added = not was_cloned and all(earlier <= later for earlier, later in pairwise(offered))
    totals: dict[str, Fraction] = defaultdict(Fraction)
    # The count that selects the calendar covers all patients.
    size_rho = Fraction(0)
    for entry in ledger.list_entries():
        for charge in entry.charges:
            if charge.purpose == "size":
                size_rho += Fraction(charge.rho)
                continue
            for group in exports.list_patient_groups(charge.cohort_id):
                totals[group] += Fraction(charge.rho)
        total = float(size_rho + max(totals.values(), default=0))
        statement = f"ledger entry {entry.sequence_number} of site {site} states rho {entry.spent_rho}"
        if entry.spent_rho < total - _RHO_TOLERANCE:
            yield f"{statement}, but a patient was charged {total}"
        if entry.spent_rho > total + _RHO_TOLERANCE and has_only_added:
            yield f"{statement}, but its disjoint cohorts cost at most {total}"
    if (spent_rho := size_rho + max(totals.values(), default=0)) > lifetime_rho:
        yield f"site {site} spent rho {float(spent_rho)} of its budget of {float(lifetime_rho)}"


def _check_full_disks(observations: Observations) -> Iterator[str]:
    """A charge that is first proposed on a full disk cannot be in the site's own ledger until it is freed."""
    proposal_times: dict[tuple[str, str], float] = {}
    appends = observations.find_site_requests("POST", messages.LEDGER_PATH, messages.SignedLedgerEntry)
    for exchange, signed_entry in appends:
        for charge in _decode_entry(signed_entry.content).charges:
            proposal_times.setdefault((charge.cohort_id, charge.query_id), exchange.start)
    for condition in observations.history.conditions:
        for release in observations.releases:
            if (condition.kind, condition.node) == ("full_disk", release.exchange.node):
                proposal_time = proposal_times.get((release.cohort_id, _hash_content(release.key[2])), 0)
                if condition.start < proposal_time < release.exchange.start < condition.end:
                    yield f"{release} was sent in {release.exchange}, but a full disk cannot hold its charge"


def _check_withdrawals(observations: Observations) -> Iterator[str]:
    """A withdrawn site sends no answer for the first time. A request in progress may still be retried."""
    first_releases = {release.key: release for release in reversed(observations.releases)}.values()
    for condition in observations.history.conditions:
        start = condition.start + _WITHDRAWAL_TOLERANCE
        for fault in observations.history.faults:
            if (fault.kind, fault.node) == ("pause", condition.node) and fault.time < start:
                start = max(start, fault.time + fault.downtime + _WITHDRAWAL_TOLERANCE)
        for release in first_releases:
            is_withdrawn = (condition.kind, condition.node) == ("withdrawn", release.exchange.node)
            if is_withdrawn and start < release.exchange.start < condition.end:
                yield f"{release} was sent in {release.exchange}, after the steward withdrew"


def _check_release(release: Release, charge: messages.Charge, confirmation_time: float) -> Iterator[str]:
    if confirmation_time > release.exchange.start:
        yield f"{release} was sent in {release.exchange}, before its charge was confirmed"
    if hashlib.sha256(release.salt + _hash_content(release.body).encode()).digest() != charge.commitment:
        yield f"{release} in {release.exchange} is not the answer that was charged"
    arrays = decode_arrays(release.body)
    has_count = release.query["type"] in ("count", "moment") or "counts" in arrays
    # Gaussian noise of deviation s on a count, which has sensitivity 1, costs 1 / (2 * s**2).
    if has_count and 2 * arrays["noise_deviation"][0] ** 2 * charge.rho < 1:
        yield f"{release} has less noise than its charge of rho {charge.rho} pays for"


def _decode_entry(content: bytes) -> messages.LedgerEntry:
    return msgspec.msgpack.decode(content, type=messages.LedgerEntry)


def _hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
