"""Stores what a roster's evidence bundles need beyond answers and tests, before a search uses the roster."""

import asyncio

from fedcausal.api.bundle_signing import verify_cohort
from fedcausal.coordinator.state.commands.signatures import RecordBundleKey, RecordCohortSignatures
from fedcausal.coordinator.state.store import Store, Writer
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.endorsement import BundleKey
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.protocol.roster import Cohort, Roster


async def record_signatures(writer: Writer, roster: Roster, proposed_key: BundleKey) -> None:
    await _record_cohort_signatures(writer, roster)
    if writer.store.state.bundle_key is None:
        await writer.commit(RecordBundleKey(proposed_key))


async def complete_signatures(writer: Writer, checked_offers: dict[tuple[str, str], str]) -> None:
    """During an upgrade, a graph can rest on stored answers of a site that has not signed its cohorts yet.

    `checked_offers` keeps the last offer's digest by roster version and site, so that no check is repeated.
    """
    store = writer.store
    for name, site in list(store.state.sites.items()):
        if not (site.offer and store.state.bundle_key and store.state.is_upgraded):
            continue
        digest = site.offer.digest
        cohorts = map(site.cohorts.get, (await store.read_offer(digest)).cohort_signatures)
        numbers = [cohort.number for cohort in cohorts if cohort and not cohort.signature]
        for version, roster in list(store.state.rosters.items()):
            first, last = roster.cohort_ranges.get(name, (0, -1))
            if checked_offers.get((version, name)) != digest and any(
                first <= item <= last for item in numbers
            ):
                await _record_cohort_signatures(writer, await store.read_roster(version))
                checked_offers[version, name] = digest


async def _record_cohort_signatures(writer: Writer, roster: Roster) -> None:
    """A site's offer is replaced over time, so its signatures of the roster's cohorts are copied out."""
    signatures: dict[str, dict[str, bytes]] = {}
    for (name, _), (cohort, dictionary) in collect_cohorts(roster).items():
        if signature := await _find_new_signature(writer.store, name, cohort, dictionary):
            signatures.setdefault(name, {})[cohort.cohort_id] = signature
    if signatures:
        await writer.commit(RecordCohortSignatures(signatures))


async def _find_new_signature(
    store: Store, name: str, cohort: Cohort, dictionary: Dictionary
) -> bytes | None:
    """An invalid signature is left out, so that no site can make an intact bundle fail verification."""
    site = store.state.sites[name]
    state = site.cohorts[cohort.cohort_id]
    if state.signature or site.offer is None:
        return None
    signature = (await store.read_offer(site.offer.digest)).cohort_signatures.get(cohort.cohort_id)
    if signature is None:
        return None
    is_valid = await asyncio.to_thread(verify_cohort, state.public_key, signature, name, cohort, dictionary)
    return signature if is_valid else None
