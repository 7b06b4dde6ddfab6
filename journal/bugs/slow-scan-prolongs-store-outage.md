# A replica treated the object store as unavailable for minutes after a fault of seconds

Found by an independent test, by a model: the checker's profile `object_store`, seed 41001, on an overloaded machine.

**Symptom.** The store sent 503 for 5 s. One replica was still `degraded` with that error 77 s later, when the run restarted it. Meanwhile it reads no object, so an earlier graph needs a peer's copy. No data is lost.

**Cause.** Only the offloader's next listing clears the error. After each scan of the disk for idle segments, the offloader slept for 100 times the scan's wall time.
A pause or a stall of 1 s within the scan, or a large archive, therefore postponed the listing by 100 s. That also broke the limit of 30 s for asking again about a missing object.

**Fix.** Only the next scan is postponed. The other steps run every 2 s, and send a request only if one is due, so there is no cost.
The two other delays of this form use the thread's CPU time, or have an upper limit.

**Test.** `test_slow_scan_of_the_disk_does_not_prolong_an_outage` in `tests/replication/test_object_store.py`.
