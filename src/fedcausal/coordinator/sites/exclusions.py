"""Why a site's stored offer cannot be used. Graphs and the status of sites give the same reasons."""

from fedcausal.api.site_messages import RECOVERY_DETAILS, Offer, describe_version_mismatch
from fedcausal.coordinator.state.records import SiteState
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, ExcludedSite


def find_recovery_exclusion(name: str, offer: Offer) -> ExcludedSite | None:
    if offer.recovery_reason is None:
        return None
    return ExcludedSite(name, "needs_recovery", RECOVERY_DETAILS[offer.recovery_reason])


def find_offer_exclusion(name: str, site: SiteState, offer: Offer) -> ExcludedSite | None:
    """Return why `offer`, the stored offer of `site`, cannot be used until the site replaces it."""
    if site.is_offer_unconfirmed:
        detail = (
            "the site has not confirmed its approval since the cluster was restored from a backup; unless "
            "its service has run since before the restore, the steward runs `fedcausal site confirm-spending`"
        )
        return ExcludedSite(name, "unconfirmed", detail)
    if offer.status != "approved":
        return find_recovery_exclusion(name, offer)
    if site.public_key is None:
        detail = "the site has not confirmed its approval since its token was replaced"
        return ExcludedSite(name, "unconfirmed", detail)
    if offer.answer_code_version != ANSWER_CODE_VERSION:
        detail = describe_version_mismatch(offer.answer_code_version, ANSWER_CODE_VERSION)
        return ExcludedSite(name, "other_release", detail)
    return None
