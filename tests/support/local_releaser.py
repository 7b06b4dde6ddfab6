"""Drives a running site's `Releaser` directly, for query types that the wire format does not have."""

import queue

from fedcausal.api.site_messages import WorkBatch
from fedcausal.queries.registry import QUERY_KINDS
from fedcausal.site.publication.release import Releaser


def start_site_with_kind(network, monkeypatch, kind, table=None, **approval):
    """Return the site, and a function that releases queries through its real ledger."""
    monkeypatch.setitem(QUERY_KINDS, kind.query_type, kind)
    releasers, initialize = queue.Queue(), Releaser.__init__

    def record_releaser(self, *arguments):
        initialize(self, *arguments)
        releasers.put(self)

    monkeypatch.setattr(Releaser, "__init__", record_releaser)
    site = network.create_site(table, **approval).start()
    [cohort] = network.coordinator.wait_for_offer().cohorts
    releaser = releasers.get_nowait()

    def release_answers(queries):
        batch = WorkBatch("batch", cohort.cohort_id, tuple(queries))
        return releaser.release_batch(releaser.compute_batch(batch))

    return site, release_answers
