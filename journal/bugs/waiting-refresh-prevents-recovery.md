# With a waiting refresh, lost additions could not be recovered

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** A site without budget for its refresh lost `cohorts/`. The repeated `--add` was refused, and graphs fell from 29,986 to 19,971 records. Repeating the refresh first put it into service, and searches paused with `over_budget`.

**Cause.** `--add` read only the waiting snapshot. `snapshot` skipped the budget check if no cohort was intact. And `snapshot` and `approve` failed if either snapshot could not be opened.

**Fix.** `--add` first renews a lost addition in service. Other records replace a lost snapshot only within the budget. A lost refresh gives a warning, and an approval can put an intact one in place of a lost snapshot.

**Cost.** While a refresh waits and an addition is lost, `--add` reads its export twice. A refresh after a loss of `cohorts/` needs the ledger, like any other.

**Tests.** The first two in `tests/site/test_lost_cohorts.py`.
