"""A fit that release 0.9.0 has started, and that this release continues."""

import msgspec
from msgspec.structs import replace

from fedcausal.coordinator import setup
from fedcausal.coordinator.state.machine import decode_state
from fedcausal.effects.fit_records import Fit, decode_fit, encode_fit
from fedcausal.protocol.encoding import compute_digest
from fedcausal.web import endpoints
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.formats.test_stored_formats import extract_fixture


def read_unfinished_state(backup_directory):
    """Return the backup's state and segments, with its fit before the end of its last round."""
    state = decode_state(msgspec.msgpack.decode((backup_directory / "backup.msgpack").read_bytes())["state"])
    segments = {path.name: path.read_bytes() for path in (backup_directory / "segments").iterdir()}
    [(fit_id, record)] = state.fits.items()
    fit = decode_fit(segments[record.digest])
    content = encode_fit(Fit(fit.plan, (*fit.rounds[:-1], replace(fit.rounds[-1], answered_indices=None))))
    status = replace(record.status, state="running")
    state.fits[fit_id] = replace(record, digest=compute_digest(content), status=status)
    return state, [*segments.values(), content]


def test_fit_whose_answers_are_paid_and_stored_finishes_with_effects(tmp_path, monkeypatch):
    extract_fixture("0.9.0", tmp_path / "fixture")
    stored_state, segments = read_unfinished_state(tmp_path / "fixture/backup")
    create_replicas = setup.create_replicas

    def create_earlier_replicas(directory, authority, addresses, state, read_segments):
        identities = stored_state.identities | state.identities
        earlier_state = replace(stored_state, identities=identities, bundle_key=None)
        return create_replicas(directory, authority, addresses, earlier_state, lambda: segments)

    monkeypatch.setattr(setup, "create_replicas", create_earlier_replicas)
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        [status] = wait_until(
            lambda: [item for item in endpoints.LIST_FITS.call(cluster.analyst) if not item.is_active]
        )
    assert (status.state, status.detail) == ("finished", "")
