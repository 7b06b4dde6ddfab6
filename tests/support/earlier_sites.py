"""Site directories as the releases before 0.7.0 wrote them."""

import json

import msgspec

from fedcausal.site.lifecycle.spending_confirmation import confirm_spending
from tests.support.fake_coordinator import WAIT_TIMEOUT


def encode_earlier_config(config, format_version=2, write_count=0):
    """Releases 0.5.0 and 0.6.0 recorded an id for each of `write_count` writes. Format 1 is that of 0.3.0."""
    later_names = ["identifier_digest", "row_count"]
    earlier = {name: getattr(config, name) for name in ("site_name", "checkpoint_path", "is_withdrawn")}
    earlier["format_version"] = format_version
    if format_version == 1:
        later_names += ["export_path", "key_fingerprint", "omitted_names"]
    else:
        earlier["approved_variables"] = msgspec.to_builtins(config.approved_variables)
    for name, snapshot in zip(("snapshot", "waiting_snapshot"), config.list_valid_snapshots(), strict=False):
        earlier[name] = msgspec.to_builtins(snapshot)
        for entry in earlier[name]["cohorts"]:
            for field in later_names:
                del entry[field]
    if approval := config.approval:
        options = approval.options
        earlier["approval"] = {
            "variable_names": approval.variable_names,
            "budget": {"lifetime_rho": options.lifetime_rho},
            "noise_plan": {
                "search_rho": options.export_rho or 0.125,
                "min_record_count": options.min_record_count,
            },
            "allows_evidence_bundles": approval.allows_evidence_bundles,
        }
    if write_count:
        earlier["history"] = "".join(f"{index:012x}" for index in range(write_count))
    return json.dumps(earlier).encode()


def convert_to_earlier_format(site, format_version=2, write_count=0):
    """Rewrite site.json and the local checkpoint. The steward's checkpoint loses its history."""
    directory = site.directory
    content = encode_earlier_config(directory.read_config(), format_version, write_count)
    for path, checkpoint in directory.read_checkpoints().items():
        head = {name: getattr(checkpoint, name) for name in ("sequence_number", "digest", "is_confirmed")}
        path.write_text(json.dumps(head | {"format_version": 1}))
    directory.state_directory.mkdir(exist_ok=True)
    directory.local_checkpoint_path.rename(directory.state_directory / "checkpoint.json")
    directory.config_path.write_bytes(content)


def convert_to_format_1(site):
    convert_to_earlier_format(site, format_version=1)


def create_site_without_history(network, **options):
    """Return a site on a new disk. The lost one ran an earlier release, which stored no history."""
    network.coordinator.history = None
    site = network.create_site(**options)
    confirm_spending(site.directory, 0, WAIT_TIMEOUT)
    return site
