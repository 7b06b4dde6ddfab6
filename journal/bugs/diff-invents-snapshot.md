# `graph diff` reported a new snapshot when a steward had only withheld a variable

Found by an independent test of the clients, by a model.

**Symptom.** After `site approve --exclude`, the diff said that the site "has a new snapshot", and did not name the variable.

**Cause.** Any change of the first cohort's id counted as a snapshot, although the id also depends on the approved variables and the noise plan, and changes at a merge.

**Fix.** The diff names the variables and the fields of the noise plan that differ. A roster does not tell a snapshot from a merge, so the remaining sentence names both.

**Test.** `test_change_of_an_approval_is_not_called_a_new_snapshot`.

**A regression,** found by an independent test of this fix, by a model: a snapshot that also added a column was not named. It is now, if the counts differ by over 1% and 500 records
(`test_snapshot_with_a_new_variable_and_other_records_names_both`).
