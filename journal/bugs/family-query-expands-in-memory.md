# Open: a family query under the size limit expands in the leader's memory

**Found by** a review of the documents and the journal, by a model.

**Symptom.** The leader needs many times the size of a submission to decode it. The memory constants of the search admission are not fitted to measurements.

**Cause.** Only the encoded size is limited, to 8 MiB ([ported cases](../ported-cases.md)).

**Fix.** None yet.

**Test.** None. No limit on the expansion is stated, and the resident memory of a process is not deterministic.
