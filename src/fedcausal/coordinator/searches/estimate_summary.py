"""Words a search's estimate once, for the command line, the client and the web app."""

from collections.abc import Sequence

from fedcausal.api.endpoints import Quota, SiteCost
from fedcausal.protocol.settings import SettingsKind


def summarize_estimate(
    requested_kind: SettingsKind, kind: SettingsKind, differences: Sequence[str], sites: Sequence[SiteCost]
) -> tuple[str, ...]:
    names = ", ".join(differences)
    if kind != requested_kind:
        effect = f"It differs from the official settings in {names}, so it runs as exploratory."
    elif kind != "official":
        effect = "It does not replace the official graph."
    elif differences:
        effect = f"It changes the official settings in {names}, and replaces the official graph."
    else:
        effect = "It replaces the official graph."
    return (effect, *_describe_cost(kind, sites), *_describe_quotas(sites))


def _describe_cost(kind: SettingsKind, sites: Sequence[SiteCost]) -> list[str]:
    if kind == "stored_only":
        return ["It costs nothing: it uses stored answers only."]
    if not sites:
        return ["No site has an approved snapshot yet, so the cost is unknown."]
    planned_rho = round(max(site.planned_rho for site in sites), 8)
    max_rho = round(max(site.max_rho for site in sites), 8)
    failures = f", or {max_rho:.3g} if sites fail during it" if max_rho > 1.001 * planned_rho else ""
    return [
        f"It costs any patient at most rho {planned_rho:.3g}{failures}. Stored answers are free.",
        "Records that a site freezes before the search ends are charged too, within its lifetime budget.",
    ]


def _describe_quotas(sites: Sequence[SiteCost]) -> list[str]:
    def describe_lowest(field: str) -> str:
        quotas: dict[str, Quota] = {site.name: getattr(site, field) for site in sites}
        name = min(quotas, key=lambda key: quotas[key].remaining_rho)
        return f"{field} {round(quotas[name].remaining_rho, 8):.3g} of {quotas[name].total_rho:.3g} ({name})"

    fields = ("official", "exploratory", "lifetime")
    scope = "The first two are for the current snapshot."
    return [f"Lowest remaining rho: {'; '.join(map(describe_lowest, fields))}. {scope}"] if sites else []
