# After the study gained a variable, a disk recovery cost a refresh (reduced)

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** With the same exports and approval, the graph fell from 30,012 to 20,008 records for 14 nights. Then the spent rho rose from 0.100 to 0.199.

**Cause.** An addition that outlives a dictionary lacks the new variable. Only `site.json` said so. Its repeated export has the column, and so another id.

**Fix.** While charged additions are absent, `--add` and `approve` try each uncharged one without some of the first cohort's variables. If that gives an absent id, the addition is frozen without them.
They try the sets that other additions lack, then those with one more variable, two more and so on: up to 2,048 sets or 2^32 hashed values, and at least as many sets as variables.

**Cost.** During a recovery, a new addition takes that many passes. After `--replace`, repeating an addition no longer gives it a variable that it was charged without: that takes a refresh.

**Two later bugs**, found by a second independent test, by a model:

- The search also removed a variable that the steward had given to an addition between two approvals, so a test used 20,150 of 40,000 records. It now skips additions from before a change of the approved variables. Those cost a refresh, as in 0.5.0, so a recovery must begin with the right approval. Test: `test_second_approval_of_a_variable_keeps_it_in_the_repeated_addition`.
- Before the approval, a second `--add` undid the recovery with the earlier `--dictionary`, because [a new disk showed no charge](refresh-deletes-recovered-snapshot.md). Omitting every new column then broke the recovery of an addition that had been given one, so that is undone. The first case of `test_earlier_dictionary_recovers_an_addition` is an expected failure.

**Still open.** The limit covers one new variable, or two of up to 63 in a small addition. An omitted empty addition is not found if no other cohort has its columns, even for one new variable. The next new addition then waits 14 nights and costs a refresh. The last case of `test_earlier_dictionary_recovers_an_addition` is an expected failure. No fix was attempted: the search for empty additions runs for every release plan, so more column sets would slow each one.
The steward avoids both by repeating the first export with the earlier `--dictionary`, and each addition that lacks the variables, empty or not.

**Rejected.** The ids are keyed hashes, so no search is faster than trying each set. Storing the names in the ledger would [show an addition's columns](addition-columns-visible.md), and encrypted they would help no addition that is charged already.

**Test.** `test_addition_from_before_a_new_variable_is_recovered_on_a_new_disk` in `tests/site/test_lost_cohorts.py`. With 8 new variables it is an expected failure.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
