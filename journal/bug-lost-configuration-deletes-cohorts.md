# A lost or outdated `site.json` cost paid cohorts

**Found by** a review of untried leads, by a model, and reproduced with the steward's commands.

**Symptom.** After `site.json` was lost, a `snapshot` that failed deleted every cohort. One that succeeded deleted the additions; repeated, they
restarted the schedule, and got new ids if their export had a column that the frozen copy predated. Under an old `site.json`, the next `--add` deleted the
later additions and cost a refresh. With `state/` and `cohorts/` lost, `snapshot` printed "Spent: rho 0".

**Cause.** Only `site.json` described the cohorts, and every command deleted those that it did not list. The ledger was fetched only to protect an intact cohort.

**Fix.** The first cohort's directory holds a copy of the snapshot's entries, `snapshot.json`. A repeated first export takes its additions from there, and
so does an outdated `site.json`. A failed command deletes no earlier cohort unless the listed snapshot exists. `snapshot` fetches a lost ledger before it prints the spending.

**Cost.** One more small file. A directory of an earlier release gets it at its next `snapshot` or `--add`.

**Not covered.** If `cohorts/` is lost too, additions that were not yet released wait up to 14 nights again, and one that gains an approved column costs a refresh.

**Test.** `tests/site/test_repeated_additions.py`.

**Two gaps,** found by an independent test of this fix, by a model. Repeating the export in service after a loss of `site.json` deleted a waiting refresh, because only `site.json` named it as waiting.
A newer copy is now kept as the waiting one (`test_recovery_of_the_configuration_keeps_the_waiting_refresh`). **Open, with no attempt:** the service does not read the copies, so a search after an old
`site.json` is restored charges a smaller pool again.
