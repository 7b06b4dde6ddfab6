"""Words a pause: the quorum that failed, why each site is unavailable, and what ends that."""

from collections import defaultdict
from collections.abc import Sequence

from fedcausal.coordinator.searches.quorum import format_names
from fedcausal.protocol.roster import ExcludedSite

_REMEDIES = {
    "timeout": "until `fedcausal site serve` runs there and reaches the cluster",
    "over_budget": "until the steward raises --lifetime-rho; a stored-only search needs no budget",
    "not_approved": "until the steward freezes and approves data under the current dictionary",
    "population_not_approved": "until the steward runs `fedcausal site approve --population`",
    "no_export": "until the steward runs `fedcausal site snapshot`, or `site replace` for a waiting export",
    "withdrawn": "until the steward runs `fedcausal site approve`; a new search does not count the site",
    "revoked": "until the site enrols with a new token; a new search does not count the site",
    "other_release": "until the site and the replicas run the same release",
    "other_study_file": "until the steward freezes an export from the current study file",
    "unconfirmed": "until the site connects",
    "needs_recovery": "until the steward has recovered the site",
    "spending_unconfirmed": "until the steward runs `fedcausal site confirm-spending`",
    "over_quota": "until the operator raises the site's storage quota, or stored data expires",
    "too_few_records": "until the steward freezes more records",
    "snapshot_changed": "until the site answers for its new snapshot",
}
_DEFAULT_REMEDY = "until the steward removes the cause, which the site's log names"


def describe_pause(failure: str, unavailable: Sequence[ExcludedSite]) -> str:
    groups: dict[str, list[ExcludedSite]] = defaultdict(list)
    for site in unavailable:
        groups[site.reason].append(site)
    sentences = [failure]
    for reason, sites in sorted(groups.items(), key=lambda group: -len(group[1])):
        names = format_names([f"{site.name} ({reason})" for site in sites])
        sentences.append(f"Unavailable: {names}, {_REMEDIES.get(reason, _DEFAULT_REMEDY)}")
        if sites[0].detail:
            sentences.append(f"At {sites[0].name}, {sites[0].detail}")
    return ". ".join(sentences)
