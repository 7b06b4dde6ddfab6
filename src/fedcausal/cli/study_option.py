"""Adds the option --study to commands."""

import functools
import inspect
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager, nullcontext
from typing import Annotated, Any

import typer

from fedcausal.protocol.study_names import STUDY_VARIABLE, check_study_name, select_study

_StudyOption = Annotated[
    str | None,
    typer.Option(
        "--study", envvar=STUDY_VARIABLE, help="The study, if the cluster has several.", show_default=False
    ),
]
# For a steward, a forgotten variable must not limit a withdrawal to one study.
_SiteStudyOption = Annotated[
    str | None,
    typer.Option("--study", help="Apply the command to this further study alone.", show_default=False),
]


def add_study_option(app: typer.Typer, names: Collection[str] | None = None) -> None:
    """Add it to the commands `names` of `app`, or to all that take a credential or a site directory."""
    for command in app.registered_commands:
        assert command.callback
        parameters = inspect.signature(command.callback).parameters
        if (names is None or command.name in names) and parameters.keys() & {"credential", "site_directory"}:
            command.callback = _wrap_command(command.callback)


def _wrap_command(command: Callable[..., None]) -> Callable[..., None]:
    parameters = list(inspect.signature(command).parameters.values())
    is_site_command = any(item.name == "site_directory" for item in parameters)
    annotation = _SiteStudyOption if is_site_command else _StudyOption
    parameters.append(
        inspect.Parameter("study", inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)
    )

    @functools.wraps(command)
    def run_command(study: str | None = None, **arguments: Any) -> None:
        selection: AbstractContextManager[None] = nullcontext()
        if study is not None and is_site_command:
            from fedcausal.site.lifecycle.studies import join_study

            arguments["site_directory"] = join_study(
                arguments["site_directory"], check_study_name(study)
            ).path
        elif study is not None:
            selection = select_study(study)
        with selection:
            command(**arguments)

    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command
