"""What a site tells the coordinator that it will answer."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedcausal.api.bundle_signing import sign_cohort
from fedcausal.api.site_messages import Offer, OfferedExport, OfferedPopulation, compute_dictionary_digest
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, Cohort, NoisePlan
from fedcausal.site.lifecycle.additions import get_min_cohort_size
from fedcausal.site.lifecycle.state import Export, SealedCohort, SiteConfig
from fedcausal.site.publication.authorization import (
    Authority,
    compute_remaining_fit_price,
    exclude_unaffordable_additions,
    find_population_refusal,
)
from fedcausal.transport.credentials import get_public_key


def build_empty_offer(config: SiteConfig, keys: SiteKeys) -> Offer:
    """Return the site's offer without its approval, which needs no cohort to be readable."""
    approval, snapshot = config.approval, config.export.snapshot if config.export else config.newest_snapshot
    return Offer(
        public_key=get_public_key(keys.signing_key),
        status="withdrawn" if config.is_withdrawn else "not_approved",
        cohorts=(),
        dictionary_digest=compute_dictionary_digest(snapshot.dictionary) if snapshot else "",
        allows_evidence_bundles=config.allows_evidence_bundles,
        lifetime_rho=(approval.options if approval else BudgetOptions()).lifetime_rho,
        answer_code_version=ANSWER_CODE_VERSION,
        can_sample=True,
        recovery_reason="conflict" if config.has_conflict and not config.is_withdrawn else None,
    )


def build_offer(authority: Authority, charges: Sequence[Charge], keys: SiteKeys) -> Offer:
    """The offer may leave the site only after the charges of `authorize_offers` are committed."""
    authority = exclude_unaffordable_additions(authority, charges)
    config, table = authority.config, authority.config.table
    offer = replace(build_empty_offer(config, keys), status=authority.status)
    if authority.has_missing_records:
        return replace(offer, recovery_reason="missing_records")
    if offer.status in ("approved", "no_export"):
        offer = replace(offer, has_waiting_refresh=config.waiting_snapshot is not None)
    if not authority.exports or table is None:
        return offer
    export = authority.exports[0]
    current, *previous = offered_exports = list(map(_describe_export, authority.exports))
    populations = tuple(
        OfferedPopulation(_describe_export(item), find_population_refusal(authority, charges, item))
        for item in authority.populations
    )
    refresh_epoch = table.get_first_epoch(table.get_period(export.reservation.epoch) + 1)
    is_count_gated = export.valid_record_count < get_min_cohort_size(export, 0)
    return replace(
        offer,
        cohorts=current.cohorts,
        definitions=current.definitions,
        sealed_on=current.sealed_on,
        previous_export=previous[0] if previous else None,
        cohort_signatures={
            cohort.cohort_id: sign_cohort(keys.signing_key, config.site_name, cohort, item.definitions)
            for item in (*offered_exports, *(population.export for population in populations))
            for cohort in item.cohorts
        },
        noisy_record_count=0 if is_count_gated else export.valid_record_count,
        dictionary_digests=config.dictionary_digests,
        refresh_epoch=refresh_epoch if refresh_epoch < table.end_epoch else None,
        is_one_off=table.options.is_one_off,
        fit_allowance=authority.site_table.fit_allowance,
        fit_remaining=compute_remaining_fit_price(authority, charges),
        populations=populations,
    )


def describe_cohort(export: Export, cohort: SealedCohort) -> Cohort:
    price = cohort.reservation.price
    noise_plan = NoisePlan(price.rho, export.min_record_count, price.floor_share)
    return Cohort(cohort.cohort_id, export.variable_names, noise_plan, extraction=export.snapshot.extraction)


def _describe_export(export: Export) -> OfferedExport:
    cohorts = tuple(describe_cohort(export, cohort) for cohort in export.list_valid_cohorts())
    definitions = export.snapshot.dictionary.select_definitions(export.variable_names)
    return OfferedExport(cohorts, definitions, export.list_valid_cohorts()[-1].sealed_on)
