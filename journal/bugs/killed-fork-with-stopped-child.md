# A killed export never ended if one of its children was stopped

Found by an independent test, by a model, before the release that first forks exports.

**Symptom.** One child of the process that computes a graph's explanations was stopped, and that process was killed. `graph download` had not ended after 120 s, in both of two runs. Without the stopped child it took 6 s.

**Cause.** The child has inherited the connection, so the replica reads no end of file. The search's worker reaps its fork, whose entry in `/proc` then disappears.
The stall detector took that for a system without `/proc`, and never expired. A worker that the replica starts itself stays a zombie, whose constant counters do expire.

**Fix.** `read_activity` returns constant counters for a process that does not exist, so the task fails after 10 s, and is repeated.

**Cost.** One system call for each check. The stopped child exits only once it is resumed.

**Test.** `test_task_fails_if_its_fork_has_exited_and_another_process_holds_the_connection`, and `killed_export_with_stopped_child.py` on real processes.
