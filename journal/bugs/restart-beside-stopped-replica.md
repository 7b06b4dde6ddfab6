# Open: writes stop if one of three replicas restarts while another is down

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Two running replicas with intact disks confirm no write until the third returns or is removed by force. An empty replica also fetches all history before it votes.

**Cause.** A restarted replica cannot tell its disk from an old copy, so it is no voter until it holds an entry that was confirmed after its boot.

**Fix.** None. After a crash none is possible without giving up a promise. Let A run, B restart and C be silent. A sees the same messages in two histories: B's disk is intact, or B and C confirmed writes while A was cut off, and B's disk was then rolled back.
Resuming loses confirmed writes in the second. A closed connection does not separate them, because a middlebox can close it while B runs on.

Three weaker rules were run in the simulator, on seeds from 7,000,000. Each resumes the writes, and each is unsafe. The present rule had no violation in 500 schedules.

| A restarted replica | Schedules with a safety violation |
|---|---|
| Trusts its disk, as in plain Raft | 133 of 500 |
| Joins a quorum of all members but one | 79 of 500 |
| Votes once it has copied the chosen entries | 6 of 6,000 |

A clean stop could be handled: B gives A its final position, and A later vouches for a disk with exactly that position. With three members, no boot of B can vote without A in between.
That changes the quorum rule, so it needs the model check first, and it was not built.

**Test.** `test_two_of_three_replicas_resume_writes_after_one_of_them_restarts` in `tests/replication/test_open_bugs.py` is an expected failure.
