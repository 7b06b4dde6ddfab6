# A leader with a blocked API port counted as busy

Found by an independent test, by a model (`health_check_hides_blocked_api_port.py`), before a release.

**Symptom.** The leader's API port refused new connections from the network. Open connections carried 40 requests a second, and a local health check connected once a second.
After 30 s the leader still led, no follower named it, and six simultaneous writes at a follower got 503. Without the health check, or with 0.10.0, it was replaced after about 4 s.

**Cause.** A replica that accepts any connection and serves 20 requests a second [is only busy](../many-connections.md), whatever the probes show. Twenty idle sites reach that rate.

**Fix.** A peer ignores that report once four probes in a row have opened no TCP connection. The kernel completes those handshakes under any load. The script's leader is replaced after 4.0 s.

**A stalling proxy.** The leader still stayed if new connections opened and then stalled (`--stall`). And a healthy leader with a full listen backlog opens no TCP connection either, so it could be replaced.
Neither case can be told from the other by a peer alone. So a probe now counts once its TLS handshake has ended, which takes one round trip even on a full link, and an active replica probes its own listener each second.
If that takes over 0.5 s, it tells its peers that it is backlogged, and stays excused. Reporting load only from a loop that is never idle was not built, since it would replace a leader with a full link.

**Cost.** One local handshake a second on a replica with over 20 requests a second. `Presence` has a further field, which earlier releases ignore.

**Tests.** In `tests/coordinator/test_unresponsive_api.py`: `test_leader_that_serves_many_clients_is_replaced_if_its_port_refuses_connections` and `test_leader_whose_port_stalls_is_kept_only_while_it_is_backlogged`.
