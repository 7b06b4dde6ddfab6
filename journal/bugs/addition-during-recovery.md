# A new addition during a recovery cost a refresh and dropped paid records

**Found by** an independent test of upgrades and recoveries, by a model.

**Symptom.** After a disk loss, a steward repeated five `--add` commands of release 0.4.0, two of them empty. The graph fell from 48,919 to 39,994 records, a pool was charged again, and a planned refresh was gone.

**Cause.** Release 0.4.0 took the second empty export for a repeat, so it was now a new cohort. Any new cohort, as from the nightly job, is not known to be disjoint from charged ones that are absent.
Its count was therefore charged to a new snapshot, which the site then kept using.

**Fix.** While the site awaits charged additions, it neither lists nor charges new ones. The wait ends 14 nights after the last charged one was repeated, or the first new one was added, so nightly additions do not prolong it.

**A regression,** found by an independent test of the fix. Approving a variable that only the additions have changes their ids alone, so they looked both absent and new, and left the graph.
Nothing is held back if as many new additions have such a column as charged ones are absent. That [was narrowed](later-column-ends-recovery.md).

**Cost.** After `--replace` has dropped an addition for good, new ones wait up to 14 nights, also large ones.

**Tests.** `test_new_addition_during_a_recovery_costs_no_refresh` and the next in `tests/site/test_configuration_recovery.py`.
