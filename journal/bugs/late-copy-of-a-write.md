# A late copy of a retried write undid later writes

**Found by** three independent tests, each by a model. Two later ones showed it for the deletion in `cluster archive`.

**Symptom.** A request timed out at a paused follower or in a relay, and its retry was confirmed. After a later write, the first attempt
arrived and was applied: a revoked token worked again, and schedules, the official settings and the dictionary reverted.

**Cause.** Commands were idempotent, but had no order.

**Fix.** A caller that follows `api.md` sends no request id, so the replica derives a lower bound on when a request was sent: not before the
TLS handshake, and not before the previous response on its connection. The state numbers the writes of analysts and admins. The replica
notes the last number at those two moments, a follower forwards it, and the log entry carries it. The state machine refuses the command with 503
if a different request has since written the same path (`state/write_order.py`). A live client sends it again; a late copy has nobody to do so.
The check uses no clock and is part of the replicated state, so it holds at the next leader. The project's own clients also send an
`Idempotency-Key`, so that a retry after a lost response is not applied twice.

Replica ids are never reused, so a late removal of a replica cannot remove a later member.

**Cost.** State format 4; see below for a rolling upgrade. A plain HTTP caller gets one 503 if another connection wrote
the same resource while its own was idle. The bound does not hold for pipelined requests, or behind a proxy that terminates TLS and delays them.

**Rejected designs.** Request ids alone leave plain callers unprotected. A table of request bodies cannot tell a late copy from a deliberate return to an
earlier value. A deadline needs synchronized clocks, and leaves a window.

**Test.** `tests/coordinator/test_write_order.py`. The checker's `combined` profile delivers a late rotation after each revocation.

**During an upgrade from 0.3.0 or earlier,** the state cannot order writes, and an independent test, by a model, readmitted a revoked token with a delayed rotation.
An upgraded leader now refuses rotations and dictionary changes until the upgrade ends, and afterwards any request from before its end. Revocations still work.
`test_leader_writes_the_earlier_format_until_no_replica_needs_it` shows it.
