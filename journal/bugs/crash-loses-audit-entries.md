# A crash lost the audit entries of the last reads


**Found by** a review of the documents and the journal, by a model.

**Symptom.** A read that was served up to 0.5 s before a replica's crash is in no audit trail.

**Cause.** The replica responds first, and writes its pending entries every `FLUSH_INTERVAL`.

**Fix.** A served request waits until its entry is in the table `staged_entries`. Concurrent requests share one transaction. The periodic flush deletes those rows in the transaction that stores their block, and a new process adopts the rows that it finds.
No request waits for a transaction that is older than 0.5 s, because a replica with a stalled disk must still serve the last graph. Refusals do not wait: they disclose nothing, and a flood of them must not cost a sync each.

**Cost.** `python -m benchmarks.audit_overhead --repeats 25`, on 2 cores of a busy machine: the trail now takes 35% (standard error 3%) of the throughput of the cheapest read with 32 connections, against 1% before. Each read waits for a sync.

**Rejected.** A block for each transaction takes about 25 times the space for sequential reads (an estimate from the row overhead). An append without a sync on the event loop would not survive a power loss, and would stop the loop with the disk.

**Test.** `test_entry_of_a_served_read_survives_a_crash_once` and `test_stalled_disk_delays_only_the_first_reads_and_loses_no_entry` in `tests/coordinator/test_audit.py`.
