# The tests' object store was used before it was ready

**Found by** a full run of the tests.

**Symptom.** `test_objects_are_read_repaired_adopted_and_collected` timed out now and then: the replica never fetched the segment whose object the test had deleted. It is the first test on a new server, and its first uploads had timed out.

**Cause.** A new SeaweedFS server accepts one upload, and then stalls concurrent ones for 13 to 19 s while it creates volumes (8 of 8 starts). The stalled uploads end up to 6 s apart. One that the replica had abandoned probably recreated the object after the test deleted it: the scrub never reported that object absent.

**What failed.** Deleting the object again whenever it reappeared still failed in 1 of 16 runs. Limiting the growth to one volume did not remove the stall.

**Fix.** The fixture returns only after three rounds of concurrent uploads have completed. The test is unchanged, and passed 51 of 51 runs on a busy machine.

**Test.** That test.
