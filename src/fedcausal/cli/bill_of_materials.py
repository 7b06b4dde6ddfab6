"""`fedcausal sbom`: the installation's software bill of materials, as CycloneDX 1.6."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer

from fedcausal.cli.analyst_output import print_line

if TYPE_CHECKING:
    from importlib.metadata import Distribution

_MAX_LICENSE_NAME_LENGTH = 100


def write_sbom_command(
    output: Annotated[Path, typer.Option("--output", "-o", dir_okay=False, help="The file to write.")] = Path(
        "sbom.cdx.json"
    ),
) -> None:
    """Write a software bill of materials of this installation, in CycloneDX JSON."""
    import msgspec

    from fedcausal.protocol.files import write_output
    from fedcausal.runtime.installation import PACKAGE_DIRECTORY, PROJECT_NAME, collect_components

    installed = collect_components(includes_extras=True)
    components = {name: _describe_distribution(name, item.distribution) for name, item in installed.items()}
    dependencies = {name: sorted(item.dependency_names) for name, item in installed.items()}
    components["cytoscape"] = _describe_cytoscape(PACKAGE_DIRECTORY / "web/static/vendor/cytoscape.min.js")
    dependencies["cytoscape"] = []
    dependencies[PROJECT_NAME].append("cytoscape")
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "version": 1,
        "metadata": {"component": components.pop(PROJECT_NAME) | {"type": "application"}},
        "components": list(components.values()),
        "dependencies": [{"ref": name, "dependsOn": names} for name, names in dependencies.items()],
    }
    write_output(output, msgspec.json.format(msgspec.json.encode(document)))
    print_line(f"Wrote {output}, with {len(components)} components.")


def _describe_distribution(name: str, distribution: "Distribution") -> dict[str, object]:
    def list_values(field: str) -> list[str]:
        return distribution.metadata.get_all(field, [])

    # Older packages have a classifier, or put the whole text in the field License.
    license_names = [
        item.split(" :: ")[-1] for item in list_values("Classifier") if item.startswith("License ::")
    ]
    license_names = license_names or [
        t for t in list_values("License") if 0 < len(t) <= _MAX_LICENSE_NAME_LENGTH
    ]
    licenses: list[object] = [{"expression": item} for item in list_values("License-Expression")]
    licenses = licenses or [{"license": {"name": item}} for item in license_names]
    return _describe_library("pypi", name, distribution.version) | {"licenses": licenses}


def _describe_cytoscape(path: Path) -> dict[str, object]:
    """The web app and the report hold a copy of it."""
    from fedcausal.protocol.encoding import compute_digest

    content = path.read_bytes()
    [version] = re.findall(rb'\.version="([0-9.]+)"', content)
    return _describe_library("npm", "cytoscape", version.decode()) | {
        "licenses": [{"expression": "MIT"}],
        "hashes": [{"alg": "SHA-256", "content": compute_digest(content)}],
    }


def _describe_library(registry: str, name: str, version: str) -> dict[str, object]:
    package_url = f"pkg:{registry}/{name}@{quote(version)}"
    return {"type": "library", "bom-ref": name, "name": name, "version": version, "purl": package_url}
