# After the study gained a variable, a disk recovery cost a refresh (reduced)

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** With the same exports and approval, the graph fell from 30,012 to 20,008 records for 14 nights. Then the spent rho rose from 0.100 to 0.199.

**Cause.** An addition that outlives a dictionary lacks the new variable. Only `site.json` said so. Its repeated export has the column, and so another id.

**Fix.** While charged additions are absent, `--add` and `approve` try each uncharged one without some of the first cohort's variables. If that gives an absent id, the addition is frozen without them.
They try the sets that other additions lack, then those with one more variable, two more and so on: up to 2,048 sets or 2^32 hashed values, and at least as many sets as variables.

**Cost.** During a recovery, a new addition takes that many passes. After `--replace`, repeating an addition no longer gives it a variable that it was charged without: that takes a refresh.

**Still open.** The limit covers one new variable, or two of up to 63 in a small addition. The steward can recover any case by repeating the first commands with the earlier `--dictionary`.

**Rejected.** The ids are keyed hashes, so no search is faster than trying each set. Storing the names in the ledger would [show an addition's columns](bug-addition-columns-visible.md), and encrypted they would help no addition that is charged already.

**Test.** `test_addition_from_before_a_new_variable_is_recovered_on_a_new_disk` in `tests/site/test_lost_cohorts.py`. With 8 new variables it is an expected failure.
