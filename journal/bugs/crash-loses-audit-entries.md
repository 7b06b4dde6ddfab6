# Open: a crash loses the audit entries of the last reads

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A read that was served up to 0.5 s before a replica's crash is in no audit trail.

**Cause.** The replica responds first, and writes its pending entries every `FLUSH_INTERVAL`.

**Fix.** None yet.

**Test.** `test_audit_entry_of_a_served_read_survives_a_crash` in `tests/coordinator/test_open_bugs.py` is an expected failure.
