"""Makes sure that the coordinator has an offer that follows the steward's last command."""

import time
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from typing import Literal

from fedcausal.api.site_messages import Consent
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.site.publication.authorization import build_authority
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_history import ReplicatedHistory, open_link
from fedcausal.site.storage.directory import (
    LockedError,
    SiteDirectory,
)

# In seconds: how long a running service gets to send a changed approval or snapshot.
_DELIVERY_TIMEOUT = 30.0
_DELIVERY_CHECK_INTERVAL = 0.1


# "current": the stored offer needed no change. "confirmed": the service has replaced it. "emptied": the study
# lacks the site until the service sends an offer.
Delivery = Literal["current", "confirmed", "emptied"]


def deliver_restrictions(
    changes: Mapping[SiteDirectory, bool], retry_timeout: float, *, is_retraction: bool = False
) -> dict[SiteDirectory, Delivery]:
    """`changes` has each study's `is_changed`. A study that has removed the site delays no other one."""
    deliveries, errors = {}, []
    for directory, is_changed in changes.items():
        try:
            deliveries[directory] = _deliver_restriction(directory, retry_timeout, is_changed, is_retraction)
        except AuthorizationError as error:
            errors.append(error)
    if errors:
        raise errors[0]
    return deliveries


def _deliver_restriction(
    directory: SiteDirectory, retry_timeout: float, is_changed: bool, is_retraction: bool
) -> Delivery:
    """Return once the stored offer permits nothing that the steward withholds, or raise FedcausalError.

    New graphs would otherwise use the stored answers. With `is_changed`, even a permitted offer is replaced,
    because a wider one may be in flight. Unless a running service sends the new offer, it is an empty one.
    """
    with open_link(directory, retry_timeout) as link:
        config = directory.read_config()
        if not is_changed and _is_permitted(directory, consent := link.get_consent()):
            # A coordinator of an earlier release cannot show that it has received a retraction.
            is_unknown = consent.cohort_ids is None and consent.variable_names
            if not (is_unknown and is_retraction and config.retractions):
                return "current"
        can_serve = _can_serve(directory)
        with directory.hold_lock("ledger"), ExitStack() as stack:
            try:
                stack.enter_context(directory.hold_lock("serve", should_wait=False))
            except LockedError:
                if can_serve and _wait_for_restriction(directory, link, time.monotonic() + _DELIVERY_TIMEOUT):
                    return "confirmed"
            ReplicatedHistory(directory, link).put_offer(
                lambda: build_empty_offer(directory.read_config(), directory.read_keys())
            )
        return "emptied"


def _can_serve(directory: SiteDirectory) -> bool:
    """A running service that starts an export deletes the cohorts which the earlier site.json required."""
    config = directory.read_config()
    while config.has_conflict or directory.list_missing_cohorts(config.list_required_entries()):
        earlier_config, config = config, directory.read_config()
        if config == earlier_config:
            return False
    return True


def _is_permitted(directory: SiteDirectory, consent: Consent) -> bool:
    """A cohort's id covers its records, variables, minimum and population, so one test serves every rule."""
    config = directory.read_config()
    if consent.allows_evidence_bundles and not config.allows_evidence_bundles:
        return False
    if consent.cohort_ids is None:
        # A coordinator of an earlier release names no cohort.
        arguments = consent.variable_names, consent.allows_evidence_bundles, consent.population_names
        return not (config.approval.restricts_consent(*arguments) if config.approval else any(arguments))
    site_config = directory.site.read_config() if directory.is_further_study else None
    return build_authority(config, directory.read_keys(), site_config).list_cohort_ids() >= set(
        consent.cohort_ids
    )


def wait_for_delivery(directory: SiteDirectory, retry_timeout: float) -> bool:
    """Wait until a running service has sent the offer of site.json. Return False if no service runs."""
    with (
        suppress(LockedError),
        directory.hold_lock("ledger"),
        directory.hold_lock("serve", should_wait=False),
    ):
        return False
    with open_link(directory, retry_timeout) as link:
        deadline = time.monotonic() + _DELIVERY_TIMEOUT
        try:
            link.get_consent()
            directory.offer_request_path.touch()
        except NotFoundError as error:
            raise NotFoundError("the replicas run an earlier release, which cannot confirm it") from error
        except OSError as error:
            raise InputError(f"cannot create {directory.offer_request_path}: {error.strerror}") from error
        # Until the service takes the request, it may be sending an offer from before the change.
        while (is_pending := directory.offer_request_path.exists()) and time.monotonic() < deadline:
            time.sleep(_DELIVERY_CHECK_INTERVAL)
        if is_pending or not _wait_for_restriction(directory, link, deadline):
            raise UnavailableError(f"the service sent no offer within {_DELIVERY_TIMEOUT:g} s")
        has_export = directory.read_config().list_offered_exports(directory.read_keys())
        if has_export and not link.get_consent().variable_names:
            raise UnavailableError("its offer of this site has no cohort; the service's log names the cause")
    return True


def _wait_for_restriction(directory: SiteDirectory, link: CoordinatorLink, deadline: float) -> bool:
    """Return whether the coordinator committed a new offer that permits no more than the approval.

    Until the offer tag changes, a wider offer that is in flight can still replace the stored one.
    """
    # A coordinator of an earlier release cannot tell, and a full disk may refuse the request file.
    with suppress(NotFoundError, OSError):
        earlier_tag = link.get_offer_tag()
        directory.offer_request_path.touch()
        while True:
            has_new_offer = link.get_offer_tag() != earlier_tag
            if has_new_offer and _is_permitted(directory, link.get_consent()):
                return True
            if time.monotonic() >= deadline:
                break
            time.sleep(_DELIVERY_CHECK_INTERVAL)
    return False
