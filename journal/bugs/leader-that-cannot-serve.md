# A leader that served no client kept leading, while the cluster said healthy

A known bug. Found further by independent tests of the operator's tools, of untried leads and of the core, by a model.

**Symptom.** Writes stopped while the leader's API port was cut off, while 1,100 idle connections held its descriptors, or for 7 to 22 s while it got 2% of a processor.

**Cause.** Leadership depended on the peer port alone, whose connections stayed open and whose keepalives need little time. The server limited neither
connections nor handshakes, and logged a traceback for each failed `accept`.

**Fix.**

- Each replica opens a new connection to each peer's API twice a second. A peer that gives no response within 3 s, while another does, is named in the status,
  `/health` and the metrics. A leader that a majority names hands over, by the rule for slow links. Its successor gets 20 s for a minute, in case the load follows the leader.
- The API keeps at most half of the process's descriptors, or 4,096 connections. Past that it drops the oldest handshake or idle connection.
- `cluster status` is degraded if the operator's machine cannot reach a member.

The first accept loop used `loop.sock_accept`, which logged an error when a connection arrived during the shutdown. Two tests failed by it on a loaded machine, so the loop
now waits for the socket itself.

**Cost.** Two TLS handshakes a second for each pair of replicas, in each direction. A replica whose API port alone is closed to its peers is reported, and leads only if no other can.

**A leader that only sites cannot reach.** The probes come from the replicas, so it kept leading, and those sites were excluded. Analysts were served, because followers
forward their writes. Now a site lists the URLs that gave it no response in the last 2 minutes, and a follower forwards its requests if the leader's is among them.
Letting sites depose the leader was rejected: one site with a bad link would move it for ever, and it cannot serve two sites that reach different replicas.
The cost is a second hop for such a site, and one failed attempt at the leader every 2 minutes.

**A leader that returns 503 to every request** kept leading, because any response satisfied a probe. A review, by a model, noted that no test covered it.
A 5xx response now counts as none. No cause of such a leader is known, so the test injects it. Probes have no token, so a fault that only requests with a token meet is not seen.

**Not covered.** Both remedies need the API port open between replicas, as the manual requires. A site that reaches the leader slowly, but in time, keeps using that link. That delays a search, but breaks no guarantee: an upload counts as progress, so the site is not excluded.

**Tests.** `tests/coordinator/test_unresponsive_api.py`.
