"""Options that several commands share."""

import functools
import inspect
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from fedcausal.evidence.result_files import check_result_files
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input

if TYPE_CHECKING:
    from fedcausal.protocol.settings import SearchSettings

CredentialOption = Annotated[
    Path | None,
    typer.Option("--credential", "-c", envvar="FEDCAUSAL_CREDENTIAL", help="Your credential file."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
ChangeOfficialOption = Annotated[
    bool, typer.Option("--change-official", help="Make these the official settings. That is recorded.")
]
WHERE_HELP = "Conditions on levels and declared cut points, such as 'female = 1 and age >= 65'."
GRAPH_HELP = "A search id, latest, or a path: an output directory, graph.json or evidence.zip."


def _declare_setting(help_text: str, *names: str) -> Any:
    return typer.Option(*names, help=help_text, rich_help_panel="Search settings", show_default=False)


def build_settings(
    settings_file: Annotated[
        Path | None, _declare_setting("A JSON file of settings. The options below override it.", "--settings")
    ] = None,
    alpha: Annotated[float | None, _declare_setting("The significance level. The default is 0.01.")] = None,
    min_effect: Annotated[
        float | None,
        _declare_setting("The smallest partial correlation that counts as dependence. The default is 0.002."),
    ] = None,
    max_depth: Annotated[
        int | None,
        _declare_setting(
            "The largest conditioning set. The default and the limit are 200.", "--max-depth", "--depth"
        ),
    ] = None,
    algorithm: Annotated[
        Literal["fci", "pc", "iod"] | None,
        _declare_setting("fci (the default), pc (no latent confounders) or iod (every consistent PAG)."),
    ] = None,
    variables: Annotated[str | None, _declare_setting("Search only these, separated by commas.")] = None,
    population: Annotated[str | None, _declare_setting("Search only the records of this population.")] = None,
    knowledge_file: Annotated[
        Path | None, _declare_setting("Background knowledge: Tetrad text, or a .json file.", "--knowledge")
    ] = None,
    site_timeout: Annotated[
        float | None, _declare_setting("Seconds to wait for a site without progress, even if it is offline.")
    ] = None,
    required_variables: Annotated[
        str | None, _declare_setting("Pause rather than lose one of these, separated by commas; * for all.")
    ] = None,
    exploratory: Annotated[
        bool, _declare_setting("Do not replace the official graph.", "--exploratory")
    ] = False,
    stored_only: Annotated[
        bool, _declare_setting("Explore the official graph's stored answers, at no cost.", "--stored-only")
    ] = False,
) -> "SearchSettings":
    import msgspec

    from fedcausal.protocol.population import check_population_name
    from fedcausal.protocol.settings import SearchSettings, override_settings

    try:
        base = SearchSettings()
        if settings_file:
            base = msgspec.json.decode(_read_text(settings_file), type=SearchSettings)
    except msgspec.DecodeError as error:
        raise InputError(f"settings file {settings_file} is invalid: {error}") from error
    overrides = {
        "alpha": alpha,
        "min_effect": min_effect,
        "max_depth": max_depth,
        "algorithm": algorithm,
        "variables": None if variables is None else split_names(variables),
        "knowledge": knowledge_file and _read_knowledge(knowledge_file),
        "site_timeout": site_timeout,
        "required_variables": None if required_variables is None else split_names(required_variables),
        "population": None if population is None else check_population_name(population),
        "kind": "stored_only" if stored_only else "exploratory" if exploratory else None,
    }
    return override_settings(base, **{name: value for name, value in overrides.items() if value is not None})


def with_search_settings(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the `settings` parameter of a typer command by the options of `build_settings`."""
    options = inspect.signature(build_settings).parameters
    parameters = [p for p in inspect.signature(command).parameters.values() if p.name != "settings"]
    parameters = [p.replace(kind=p.KEYWORD_ONLY) for p in (*parameters, *options.values())]

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        settings = build_settings(**{name: arguments.pop(name) for name in options})
        command(settings=settings, **arguments)

    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def create_output_directory(directory: Path) -> None:
    """Call before the search, so that a bad --output does not fail only after it."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=directory).close()
    except OSError as error:
        cause = "it is a file" if directory.is_file() else error.strerror
        raise InputError(f"cannot create output directory {directory}: {cause}") from error
    check_result_files(directory)


def split_names(text: str) -> list[str]:
    """Split a comma-separated list. A name that holds a comma goes in double quotes."""
    import csv

    try:
        names = next(csv.reader([text], skipinitialspace=True))
    except csv.Error as error:
        cause = "it has a line break" if "new-line" in str(error) else error
        raise InputError(f"cannot read the list of names {text[:200]!r}: {cause}") from error
    return [name.strip() for name in names if name.strip()]


def _build_json_object(members: list[tuple[str, object]]) -> dict[str, object]:
    content: dict[str, object] = {}
    for key, value in members:
        if key in content:
            raise InputError(f"the key {key!r} appears twice")
        content[key] = value
    return content


def _read_knowledge(path: Path) -> object:
    import json

    import msgspec

    from fedcausal.discovery.knowledge.tetrad_format import parse_tetrad_knowledge
    from fedcausal.protocol.settings import Knowledge

    text = _read_text(path)
    try:
        return (
            msgspec.convert(json.loads(text, object_pairs_hook=_build_json_object), Knowledge)
            if path.suffix.lower() == ".json"
            else parse_tetrad_knowledge(text)
        )
    except (ValueError, RecursionError, msgspec.DecodeError, InputError) as error:
        raise InputError(f"{path} is invalid: {error}") from error


def _read_text(path: Path) -> str:
    try:
        return read_input(path).decode("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
