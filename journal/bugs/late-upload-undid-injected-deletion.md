# A test of the object store could lose its injected fault

**Found by** a full run of the tests.

**Symptom.** `test_objects_are_read_repaired_adopted_and_collected` timed out once on an overloaded machine: the replica never fetched the segment whose object the test had deleted.

**Cause.** Inferred, and not reproduced. Six uploads had timed out just before. Afterwards the replica's scrub, which reads every object each second, reported only the corrupt object, and the deleted one's marker was never rewritten. So the server had probably completed a stalled upload after the deletion.

**Fix.** The test deletes the object again if it reappears before the replica has fetched the segment. Its assertions and timeout are unchanged.

**Test.** That test.
