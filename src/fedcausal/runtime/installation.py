"""The installed distributions that this program runs on."""

from importlib.metadata import Distribution, PackageNotFoundError, distribution
from pathlib import Path
from typing import NamedTuple

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

PROJECT_NAME = "fedcausal"
PACKAGE_DIRECTORY = Path(__file__).parents[1]


class Component(NamedTuple):
    distribution: Distribution
    dependency_names: set[str]


def collect_components(includes_extras: bool) -> dict[str, Component]:
    """Return fedcausal and all that it requires on this platform, by ascending canonical name.

    With `includes_extras`, also the installed packages of its optional extras.
    """
    extras = distribution(PROJECT_NAME).metadata.get_all("Provides-Extra", []) if includes_extras else []
    pending, components = [(PROJECT_NAME, extra) for extra in ("", *extras)], dict[str, Component]()
    for name, extra in pending:
        component = components.setdefault(name, Component(distribution(name), set()))
        for requirement in map(Requirement, component.distribution.requires or ()):
            is_needed = requirement.marker is None or requirement.marker.evaluate({"extra": extra})
            if is_needed and _is_installed(dependency_name := canonicalize_name(requirement.name)):
                component.dependency_names.add(dependency_name)
                items = ((dependency_name, item) for item in ("", *requirement.extras))
                pending += [item for item in items if item not in pending]
    return dict(sorted(components.items()))


def _is_installed(name: str) -> bool:
    try:
        distribution(name)
    except PackageNotFoundError:
        return False
    return True
