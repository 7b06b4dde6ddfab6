"""Deletes a published search only if the caller shows that it holds a complete copy."""

import msgspec

from fedcausal.api import endpoints as api
from fedcausal.coordinator.evidence_copy import combine_evidence_digests, list_exclusive_rosters
from fedcausal.coordinator.explanations import conceals_further_sites, find_explanations_digest
from fedcausal.coordinator.http.bundle_routes import compute_member_digests
from fedcausal.coordinator.http.router import Context
from fedcausal.coordinator.state.commands.searches import DeleteSearch, check_deletable
from fedcausal.coordinator.workers import messages
from fedcausal.evidence.bundle.archive import EXPLANATIONS_NAME
from fedcausal.protocol.errors import InputError, UnavailableError

# A graph, and by version the rosters that expire after its deletion.
_Evidence = tuple[messages.GraphReference, dict[str, messages.RosterView]]


async def delete_copied_search(context: Context, request: api.DeletionRequest) -> None:
    await context.confirm_quorum()
    if evidence := _find_evidence(context):
        await _check_copy(context, request, evidence)
    async with context.node.services.deletion_lock:
        if _find_evidence(context) not in (None, evidence):
            raise UnavailableError("the search's evidence changed during the check; send the request again")
        await context.commit(DeleteSearch(context.path["search_id"]))


def _find_evidence(context: Context) -> _Evidence | None:
    """Return None unless the search is published."""
    state, services = context.state, context.node.services
    if (search := state.searches.get(context.path["search_id"])) is None:
        return None
    # An unfinished search could be published before the deletion is applied.
    check_deletable(state, search)
    if search.publication is None:
        return None
    versions = list_exclusive_rosters(search.status, (other.status for other in state.searches.values()))
    views = {version: services.get_roster_view(version) for version in versions if version in state.rosters}
    return services.build_graph_reference(search, possibly_not_latest=False), views


async def _check_copy(context: Context, request: api.DeletionRequest, evidence: _Evidence) -> None:
    graph, views = evidence
    if not request.evidence_digest:
        raise InputError(
            f"search {graph.search_id!r} is published, so its deletion needs the evidence_digest of a "
            "complete bundle; use `fedcausal cluster archive` of the cluster's release"
        )
    digests = await compute_member_digests(context, graph)
    explanations_digest = find_explanations_digest(context.node.store, graph)
    if explanations_digest and not conceals_further_sites(context.node.store, graph):
        digests[EXPLANATIONS_NAME] = explanations_digest
    if combine_evidence_digests(digests) != request.evidence_digest:
        raise InputError(
            f"evidence_digest is not that of the complete bundle of search {graph.search_id!r}; "
            "archive the search to another directory, with the command of the cluster's release"
        )
    for version, view in views.items():
        task = messages.ListTests(view, api.TestPageRequest(limit=1))
        content = await context.node.services.run_read_task(task, api.MAX_TEST_KEY_COUNT)
        test_count = msgspec.json.decode(content, type=api.TestPage).total_count
        if (copied_count := request.test_counts.get(version, 0)) != test_count:
            raise InputError(
                f"roster {version} has {test_count} decided tests, but test_counts has {copied_count}; "
                "run `fedcausal cluster archive` again"
            )
