"""A study directory whose files are all on this machine."""

import hashlib
from dataclasses import dataclass
from pathlib import Path

from fedcausal.ingest.study import list_sites
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.encoding import encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population_definition import apply_population, parse_population

_DEFAULT_POPULATION_NAME = "selected"


@dataclass(frozen=True)
class LocalStudy:
    dictionary_path: Path
    dictionary: Dictionary
    # Each site's file or directory of parts, in ascending order of site name.
    site_paths: dict[str, Path]


def open_study(directory: Path, where: str | None = None, population_name: str = "") -> LocalStudy:
    """With `where`, the study covers only the records of that population."""
    site_paths = list_sites(directory.resolve())
    dictionary_path = directory.resolve() / "variables.csv"
    dictionary = read_dictionary(dictionary_path)
    if where is not None:
        population = parse_population(population_name or _DEFAULT_POPULATION_NAME, where, dictionary)
        dictionary = apply_population(dictionary, population)
    return LocalStudy(dictionary_path, dictionary, site_paths)


def check_population_variables(study: LocalStudy) -> None:
    if not (population := study.dictionary.population):
        return
    from fedcausal.ingest.sources.source import open_source

    for site_name, path in study.site_paths.items():
        site_variables = open_source(path, study.dictionary).variable_names
        if missing_names := [name for name in population.variable_names if name not in site_variables]:
            raise InputError(
                f"--where needs {missing_names[0]!r}, which site {site_name!r} lacks; "
                f"change the condition, or move {path} out of the study"
            )


def derive_site_secret(seed: int, site_name: str) -> bytes:
    """Whoever knows the seed can remove the noise, so this is only for whoever holds the records."""
    return hashlib.sha256(encode_canonical(["local site secret", str(seed), site_name])).digest()
