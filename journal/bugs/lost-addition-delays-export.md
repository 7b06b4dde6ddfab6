# A lost copy of a small addition delays a waiting export

**Found by** an independent test's lead, by a model.

**Symptom.** If that copy and the addition's file are both lost when the period begins, the export keeps waiting until `site recover`. The offer shows that.

**Cause.** An export starts only if it can read all its entries.

**Fix.** Open, and not attempted. Starting from the entry's recorded row count would hide the loss only until its group is sealed, when the whole site would stop.

**Test.** `test_lost_copy_of_a_small_addition_does_not_delay_a_waiting_export` is expected to fail.
