# After `--replace` has dropped an addition, the next one cost a refresh

**Found by** a review of the code, by a model.

**Symptom.** An addition of 20 records was dropped before its release. After 14 nights, the next one was charged under a new snapshot.

**Cause.** The dropped addition's count is charged, and its identifiers are deleted. The new one may have its patients, as a corrected export does. Cohorts under one snapshot index must be disjoint.

**Designs that were rejected, none of them built.**

| Design | Flaw |
|---|---|
| Reuse the index if only counts are absent | A patient of both pays 0.00125 more than the ledger states, for each drop, and so can exceed the budget |
| Keep the dropped identifiers | It fails for a corrected export, without identifiers, and after a disk loss |
| Charge each later addition what the absent ones have paid | It is sound, but ends the disjointness that the ledger's format states, and that keeps a clone's cohorts apart |

**Fix.** With [epochs](../epochs.md), a dropped addition is retracted: the manifest keeps its entry and its identifiers, and `--add` refuses its patients until the next full export. So later additions stay disjoint under the same index.

**Test.** `test_new_addition_after_a_dropped_one_costs_no_refresh` in `tests/site/test_calendar_commands.py`.
