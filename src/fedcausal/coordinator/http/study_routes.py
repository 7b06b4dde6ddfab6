"""The endpoints for studies and their members."""

from fedcausal.api import study_endpoints as api
from fedcausal.coordinator.http.admin_routes import MAX_DICTIONARY_BYTES, encode_dictionary
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.state.commands.studies import CreateStudy, SetMembership
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.study_names import check_study_name

router = Router()


@router.serve(api.LIST_STUDIES, Consistency.QUORUM)
async def list_studies(context: Context) -> list[api.StudyStatus]:
    return [_describe_study(context.state.select_study(name)) for name in context.list_studies()]


@router.serve(api.CREATE_STUDY, Consistency.LEADER, MAX_DICTIONARY_BYTES)
async def create_study(context: Context, dictionary: Dictionary) -> None:
    content = encode_dictionary(dictionary, name := check_study_name(context.path["name"]))
    await context.commit(CreateStudy(name, compute_digest(content)), content)


@router.serve(api.ADD_STUDY_MEMBER, Consistency.LEADER)
async def add_study_member(context: Context) -> None:
    await context.commit(SetMembership(context.path["name"], context.path["member"], is_member=True))


@router.serve(api.REMOVE_STUDY_MEMBER, Consistency.LEADER)
async def remove_study_member(context: Context) -> None:
    await context.commit(SetMembership(context.path["name"], context.path["member"], is_member=False))


@router.serve(api.SET_USER_MEMBERSHIP, Consistency.LEADER)
async def set_user_membership(context: Context, request: api.UserMembership) -> None:
    context.audit.detail = f"is_member={request.is_member} user_name={request.user_name}"
    await context.commit(SetMembership(context.path["name"], request.user_name, request.is_member))


def _describe_study(state: State) -> api.StudyStatus:
    names = [
        name
        for name in sorted({*state.identities, *state.memberships})
        if state.study_name in state.get_memberships(name)
        if name not in state.identities or not state.is_revoked(name)
    ]
    official = next(state.iterate_official_searches(), None)
    return api.StudyStatus(
        state.study_name,
        tuple(name for name in names if name in state.sites),
        tuple(name for name in names if name not in state.sites),
        official.status.search_id if official else "",
    )
