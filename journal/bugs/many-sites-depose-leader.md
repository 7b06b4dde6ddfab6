# 500 sites deposed a healthy leader

Found by a run on separate machines, by a model.

**Symptom.** At the start of each round the leader was replaced, and every site connected again. No search with 500 sites had been published.

**Cause.** Polls and handshakes filled the leader's event loop. Its peers took slow probes and slow downloads for faults, and the sites' retries added handshakes.

**Fix.** [Fewer polls, kept connections, turns for clients, and detectors that tell load from a fault](../many-connections.md).

**Cost.** A site keeps two connections, of 256 kB each at the leader. With over 150 sites, a site needs up to 7.5 s in place of 3 s to leave a broken route.

**Tests.** `tests/coordinator/test_event_loop.py`, `test_leader_that_serves_many_clients_is_kept_although_probes_time_out`, `test_leader_that_is_too_busy_to_fill_its_links_is_kept`,
`test_site_that_polls_keeps_a_second_connection_open` and `test_leader_of_many_sites_asks_for_longer_polls`.
