# Open: writes stop if one of three replicas restarts while another is down

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Two running replicas with intact disks confirm no write until the third returns or is removed by force. An empty replica also fetches all history before it votes.

**Cause.** A restarted replica cannot tell its disk from an old copy, so it is no voter until it holds an entry that was confirmed after its boot.

**Fix.** None yet.

**Test.** `test_two_of_three_replicas_resume_writes_after_one_of_them_restarts` in `tests/replication/test_open_bugs.py` is an expected failure.
