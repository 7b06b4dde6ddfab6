"""A steward's restriction takes effect even if the offer that carries it cannot be stored."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.protocol.errors import InputError
from testbed.scripted_site import DICTIONARY, create_table


@pytest.mark.parametrize(
    ("variable_names", "allows_evidence", "is_restricted"),
    [(DICTIONARY.names[1:], True, True), (DICTIONARY.names, False, True), (DICTIONARY.names, True, False)],
)
def test_offer_over_the_quota_ends_the_use_of_a_wider_one(
    cluster, create_site, monkeypatch, variable_names, allows_evidence, is_restricted
):
    site, node = create_site(), cluster.nodes["replica-1"]
    site.send_offer()
    monkeypatch.setattr(node.site_quota, "quota_bytes", 1)
    site.set_tables(create_table(1, variable_names=variable_names))
    with pytest.raises(InputError, match="would exceed its quota"):
        site.send_offer(allows_evidence_bundles=allows_evidence)
    [status] = (item for item in api.LIST_SITES.call(cluster.admin) if item.name == site.name)
    assert (status.state == "not_approved", not status.cohorts) == (is_restricted, is_restricted)
