"""Lets the checker's nodes run on releases up to 0.6.0, for rolling upgrades. They had another layout."""

import importlib
import importlib.util
import sys
from types import ModuleType

# The moved modules that `node_main` and `injection` import.
_EARLIER_NAMES = {
    "fedcausal.api.site_messages": "fedcausal.protocol.site_messages",
    "fedcausal.site.lifecycle.enrolment": "fedcausal.site.enrolment",
    "fedcausal.site.publication.release_schedule": "fedcausal.site.release_schedule",
    "fedcausal.site.service.coordinator_link": "fedcausal.site.coordinator_link",
    "fedcausal.site.service.uploader": "fedcausal.site.uploader",
    "fedcausal.transport.connection": "fedcausal.protocol.connection",
}


def alias_moved_modules() -> None:
    """If the installed release has the earlier layout, register its modules under their current names."""
    if importlib.util.find_spec("fedcausal.transport") is not None:
        return
    for name, earlier_name in _EARLIER_NAMES.items():
        package_name, _, attribute = name.rpartition(".")
        if importlib.util.find_spec(package_name) is None:
            sys.modules[package_name] = ModuleType(package_name)
        sys.modules[name] = importlib.import_module(earlier_name)
        setattr(importlib.import_module(package_name), attribute, sys.modules[name])
