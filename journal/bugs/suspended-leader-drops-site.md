# A suspended leader dropped a healthy site

Found by an independent test of the coordinator, by a model.

**Symptom.** With one of 3 replicas stopped, the leader was suspended for longer than `site_timeout`. On resuming, it published without a site that had owed an answer for 1 s, and blamed that site.

**Cause.** The term survived, because the consensus clock ignores a suspension. The sites' timeouts used the monotonic clock, which does not.

**Fix.** Timeouts, presence, idle uploads and the wait for late sites use a clock that advances by at most 2 s between two reads. The leader reads it every second.

**Cost.** A leader whose event loop stalls waits longer for a failed site.

**Test.** `tests/coordinator/test_suspended_leader.py`.
