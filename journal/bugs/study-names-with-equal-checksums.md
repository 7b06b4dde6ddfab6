# An export was refused if two study names had the same CRC-32

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With the studies `plumless` and `buckeroo`, the second export that is charged fails with `site_error`.

**Cause.** The CRC-32 of a study's name selects its range of snapshot indices, so both exports reserve the same index.

**Fix.** `study create` refuses the second name. A longer hash would not fit the ledger's indices beside 20 bits for the snapshots, and would move the ranges of existing studies. Two such studies of an earlier release keep the fault.

**Test.** `test_study_name_with_the_checksum_of_another_is_refused` replaces the site's expected failure, whose input no cluster can have any more.
