# A leader with a blocked API port counted as busy

Found by an independent test, by a model (`health_check_hides_blocked_api_port.py`), before a release. Partly open.

**Symptom.** The leader's API port refused new connections from the network. Open connections carried 40 requests a second, and a local health check connected once a second.
After 30 s the leader still led, no follower named it, and six simultaneous writes at a follower got 503. Without the health check, or with 0.10.0, it was replaced after about 4 s.

**Cause.** A replica that accepts any connection and serves 20 requests a second [is only busy](../many-connections.md), whatever the probes show. Twenty idle sites reach that rate.

**Fix.** A peer ignores that report once four probes in a row have opened no TCP connection. The kernel completes those handshakes under any load. The script's leader is replaced after 4.0 s.

**Cost.** None.

**Open.** The leader stays if new connections open and then stall, as behind a broken TCP proxy (`--stall`). A replica could report load only while its event loop is never idle.
That was not built: a leader whose link is full has slow probes and an idle loop too, and only a run with 500 sites on separate machines can show whether it would be deposed again.

**Tests.** In `tests/coordinator/test_unresponsive_api.py`: `test_leader_that_serves_many_clients_is_replaced_if_its_port_refuses_connections`, and the expected failure `test_replica_with_40_idle_sites_and_a_health_check_is_not_busy`.
