# A paused replica held its compute slot for good

Found by an independent test, by a model (`paused_leader_holds_compute_slot.py`).

**Symptom.** With one slot, the next leader's search was still running after 75 s, and a bundle's download timed out.

**Cause.** A machine waited for its replica without a timeout.

**Fix.** The gateway sends a keepalive each second while its replica's process runs. A machine ends a session after 10 s without a byte. The timeout counts bytes and not frames, so a large segment on a slow link does not end one.
In the script, the search is published 17 s after the election, against 8 s if the leader is killed.

**Cost.** A task restarts if its replica or the network stops for over 10 s.

**Test.** `tests/coordinator/test_compute_sessions.py`.
