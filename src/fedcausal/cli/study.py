"""`fedcausal study`: create studies, list them, and change their members."""

from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli.analyst_options import CredentialOption, JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_table
from fedcausal.cli.operator_options import AdminCredential

study_app = typer.Typer(help="Run several studies on one cluster.", no_args_is_help=True)

StudyName = Annotated[str, typer.Argument(metavar="STUDY")]
MemberNames = Annotated[
    list[str], typer.Argument(metavar="MEMBER...", help="Invited sites and users, or oidc/USER.")
]


@study_app.command("create")
def create_study(
    name: StudyName,
    dictionary_path: Annotated[Path, typer.Argument(help="Its variables.csv or study file.")],
    credential: AdminCredential,
) -> None:
    """Create a study without members. It has its own dictionary, approvals, schedules and official graph."""
    from fedcausal.api.study_endpoints import CREATE_STUDY
    from fedcausal.ingest.omop.study_dictionary import load_dictionary
    from fedcausal.transport.connection import open_connection

    CREATE_STUDY.call(open_connection(credential), load_dictionary(dictionary_path), name=name)
    print_line(f"Created study {name}. Next: fedcausal study add {name} MEMBER...")


@study_app.command("add")
def add_members(name: StudyName, members: MemberNames, credential: AdminCredential) -> None:
    """Add sites and users. A site releases nothing until its steward approves the study."""
    _set_memberships(name, members, credential, is_member=True)


@study_app.command("remove")
def remove_members(name: StudyName, members: MemberNames, credential: AdminCredential) -> None:
    """End a user's access to the study, or leave a site out of its new graphs."""
    _set_memberships(name, members, credential, is_member=False)


def _set_memberships(study_name: str, members: list[str], credential: Path, is_member: bool) -> None:
    from fedcausal.api import study_endpoints as api
    from fedcausal.api.sign_in import USER_PREFIX
    from fedcausal.transport.connection import open_connection

    connection = open_connection(credential)
    for member in members:
        if member.startswith(USER_PREFIX):
            api.SET_USER_MEMBERSHIP.call(connection, api.UserMembership(member, is_member), name=study_name)
        else:
            endpoint = api.ADD_STUDY_MEMBER if is_member else api.REMOVE_STUDY_MEMBER
            endpoint.call(connection, name=study_name, member=member)
        print_line(f"{member} is {'a' if is_member else 'no'} member of study {study_name}.")


@study_app.command("list")
def list_studies(credential: CredentialOption = None, as_json: JsonOption = False) -> None:
    """List the studies that you belong to. An admin sees all."""
    from fedcausal.client import Client

    studies = Client(credential).list_studies()
    if as_json:
        return print_json(studies)
    rows = [
        (item.name, ", ".join(item.sites), ", ".join(item.users), item.official_search_id) for item in studies
    ]
    print_table(("Study", "Sites", "Users", "Official graph"), rows)
