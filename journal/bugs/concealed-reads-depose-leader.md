# Simultaneous reads of concealed graphs deposed the leader

Found by an independent test, by a model (`concealed_reads_stop_leader.py`), before a release.

**Symptom.** After `site approve --no-evidence`, 16 graphs of 6.9 MB were read from the leader at once. Other requests waited 1.9 to 3.7 s, and the leader was replaced in three of four trials. Without concealment they waited 0.4 s.

**Cause.** Each graph was [concealed in a thread](restored-graph-waits-for-worker.md) of its own. Decoding holds the interpreter lock, and the event loop waited behind all of those threads.

**Fix.** A replica conceals one graph at a time. In three trials, requests waited 0.3 to 0.6 s, and the leader stayed.

**Cost.** None was measurable: all 16 reads took 2.0 to 5.5 s, against 3.6 to 4.9 s.

**Test.** `tests/coordinator/test_withheld_evidence.py::test_graphs_are_concealed_in_one_thread_at_a_time`.
