# The test of a leader's full disk failed now and then

**Found by** CI.

**Symptom.** Two appends ended with `NotLeaderError`, and the test expected `UnknownOutcomeError`.

**Cause.** The leader writes its chosen slot after it has confirmed an entry. If that write met the full disk first, the leader stepped down before it had proposed the
next entries, and rightly refused them. The test assumed the other order.

**Fix.** The test waits for that write, and keeps its assertions. A second test forces the other order, and checks that the refused entries are never applied. No cost.

**Test.** `tests/replication/test_disk_faults.py`.
