"""`site enrol` overwrites no file that another program or identity owns."""

import pytest
from msgspec.structs import replace

from fedcausal.protocol.errors import FedcausalError
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.transport.connection import write_credential


@pytest.mark.parametrize("content", [None, "{}", '{"retention_days": 30}'])
def test_other_json_file_is_no_checkpoint(coordinator, tmp_path, content):
    write_credential(path := tmp_path / "north.json", coordinator.invitation)
    if content:
        path.write_text(content)
    expected = path.read_bytes()
    with pytest.raises(FedcausalError, match="cannot read ledger checkpoint"):
        enrol_site(tmp_path / "site", coordinator.invitation, checkpoint_path=path)
    assert path.read_bytes() == expected


def test_credential_of_another_identity_is_kept(coordinator, tmp_path):
    (directory := tmp_path / "home").mkdir()
    write_credential(path := directory / "credential.json", replace(coordinator.invitation, name="alice"))
    expected = path.read_bytes()
    with pytest.raises(FedcausalError, match="is not a credential of"):
        enrol_site(directory, coordinator.invitation)
    assert list(directory.iterdir()) == [path] and path.read_bytes() == expected
    write_credential(path, coordinator.invitation)
    enrol_site(directory, coordinator.invitation)
