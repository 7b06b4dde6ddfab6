"""The layout of a study directory."""

from pathlib import Path

from fedcausal.ingest.mapping.mapping_file import MAPPING_SUFFIX
from fedcausal.ingest.sources.files import FORMAT_ADVICE, get_export_name, is_ignored
from fedcausal.protocol.errors import InputError


def list_sites(study_directory: Path) -> dict[str, Path]:
    """Return each site's file or directory of parts under sites/, in ascending order of site name."""
    sites_directory = study_directory / "sites"
    if not sites_directory.is_dir():
        raise InputError(f"{study_directory} is not a study directory: it has no sites/ directory")
    sites: dict[str, Path] = {}
    for path in sorted(sites_directory.iterdir()):
        if is_ignored(path.name, path.is_dir()):
            continue
        name = get_export_name(path)
        if name == path.name and not path.is_dir():
            raise InputError(f"{path} has an unknown format; {FORMAT_ADVICE}")
        if name in sites:
            raise InputError(f"site {name!r} has two exports, {sites[name]} and {path}; keep one")
        sites[name] = path
    if not sites:
        raise InputError(f"{sites_directory} holds no site; {FORMAT_ADVICE}")
    for path in sites_directory.glob("[!.]*.toml"):
        if path.name.removesuffix(MAPPING_SUFFIX) not in sites:
            raise InputError(f"{path} would be ignored: a site's mapping file is named SITE{MAPPING_SUFFIX}")
    return dict(sorted(sites.items()))
