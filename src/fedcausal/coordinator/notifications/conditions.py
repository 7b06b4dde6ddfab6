"""The conditions that the webhook and the metrics report. Each follows from the replicated state."""

import re
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import quote

from fedcausal.api.site_messages import Offer
from fedcausal.api.webhooks import EventName
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.study_names import DEFAULT_STUDY, qualify_search_id

_LOW_BUDGET_SHARE = 0.8
_SEARCH_EVENTS: dict[str, EventName] = {
    "published": "search_published",
    "paused": "search_paused",
    "failed": "search_failed",
}
# The cause of a pause or a failure can hold counts, so the text names the command that shows it.
_TEXTS: dict[EventName, str] = {
    "webhook_set": "The webhook is set.",
    "search_published": "Search {} is published.",
    "search_paused": "Search {} is paused. `fedcausal search status` names the cause.",
    "search_failed": "Search {} has failed. `fedcausal search status` names the cause.",
    "approval_needed": "Site {} needs its steward's approval. `fedcausal site status` there says what to do.",
    "graph_stale": "The official graph, of search {}, is stale. Run `fedcausal search list`.",
    "budget_low": "The privacy budget of site {} is near its end. Run `fedcausal site status` there.",
}
# With these, a chat service makes a link or a mention of a name.
_MARKUP_CHARACTER = re.compile(r"[<>&@\[\]`*:]")


class Condition(NamedTuple):
    event: EventName
    subject: str
    study_name: str = DEFAULT_STUDY

    @property
    def key(self) -> str:
        return f"{self.event}:{qualify_search_id(self.study_name, self.subject)}"

    @property
    def text(self) -> str:
        name = _MARKUP_CHARACTER.sub(lambda match: quote(match[0]), self.subject)
        prefix = "fedcausal" if self.study_name == DEFAULT_STUDY else f"fedcausal, study {self.study_name}"
        return f"{prefix}: " + _TEXTS[self.event].format(name)


def iterate_search_conditions(state: State, stale_after: float, now: float) -> Iterator[Condition]:
    """With a `stale_after` of 0, no graph is stale."""
    for search_id, search in sorted(
        state.searches.items(), key=lambda item: item[1].status.finished_at or now
    ):
        if event := _SEARCH_EVENTS.get(search.status.state):
            yield Condition(event, search_id, state.study_name)
    official = next(state.iterate_official_searches(), None)
    if official and 0 < stale_after < now - (official.status.finished_at or now):
        yield Condition("graph_stale", official.status.search_id, state.study_name)


async def list_site_conditions(store: Store) -> list[Condition]:
    """Return those of all studies."""
    stores = map(store.select_study, store.cluster_state.list_study_names())
    return [condition for item in stores for condition in await _list_study_conditions(item)]


async def _list_study_conditions(store: Store) -> list[Condition]:
    conditions, state = [], store.state
    awaited_names = {
        site.name
        for search in state.iterate_active_searches()
        for site in search.status.excluded_sites
        if search.status.state == "paused" and site.reason == "population_not_approved"
    }
    for name, site in list(state.sites.items()):
        if site.offer and not state.has_left(name):
            offer = await store.read_offer(site.offer.digest)
            is_approved = offer.status != "not_approved" and await store.has_approved(
                offer, state.dictionary_digest
            )
            if name in awaited_names or not (is_approved or offer.recovery_reason):
                conditions.append(Condition("approval_needed", name, state.study_name))
            # A site has one budget, and belongs to the default study.
            if state.study_name == DEFAULT_STUDY and is_budget_low(offer, site.spent_rho):
                conditions.append(Condition("budget_low", name))
    return conditions


def is_budget_low(offer: Offer, spent_rho: float) -> bool:
    """Part of the budget is kept for other purposes, so the calendar can end with much less spent."""
    is_last_period = bool(offer.exports) and offer.refresh_epoch is None
    return not offer.is_one_off and (is_last_period or spent_rho > _LOW_BUDGET_SHARE * offer.lifetime_rho)
