# A lost or outdated `site.json` cost paid cohorts

**Found by** a review of untried leads, by a model, and reproduced with the steward's commands.

**Symptom.** After `site.json` was lost, a `snapshot` that failed deleted every cohort. One that succeeded deleted the additions; repeated, they
restarted the schedule, and got new ids if their export had a column that the frozen copy predated. Under an old `site.json`, the next `--add` deleted the
later additions and cost a refresh. With `state/` and `cohorts/` lost, `snapshot` printed "Spent: rho 0".

**Cause.** Only `site.json` described the cohorts, and every command deleted those that it did not list. The ledger was fetched only to protect an intact cohort.

**Fix.** The first cohort's directory holds [a copy of `site.json`](old-configuration-undoes-commands.md). A failed command deletes no earlier cohort unless the listed snapshot exists. `snapshot` fetches a lost ledger before it prints the spending.

**Cost.** One more small file. A directory of an earlier release gets it at its next command.

**Not covered.** If `cohorts/` is lost too, additions that were not yet released wait up to 14 nights again, and one that gains an approved column costs a refresh.

**Test.** `tests/site/test_repeated_additions.py`.
