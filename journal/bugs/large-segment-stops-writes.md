# A large segment stopped all writes during its transfer

Known from the design notes on [slow replicas](../slow-replicas.md).

**Symptom.** With the leader's links capped at about 5 MB/s, a segment of 60 MiB stopped other writes for 12.7 s in both of two runs. The promise is 5 s.

**Cause.** The entry took its position in the log before its segment was copied, and entries are confirmed in order. A link above 4 MB/s never replaces the leader.

**Fix.** A segment over 4 MiB is copied to a majority first, three at a time, and its entry is proposed afterwards. Test segments keep their order among themselves.
In the same setting the longest write took 0.9 s in both runs, and the large one 12.8 s as before. These were real replicas in one process, behind a rate-limiting proxy.

Comparing faster links too was not built: it would help only where another peer is 8 times faster.

**Cost.** One more round trip for a large segment, and a search's large test segments are copied one after another.

**Test.** `tests/coordinator/test_large_segments.py`.
