# An approval took the variables and the cost of the snapshot that it deleted

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** `approve --variables all` put a waiting refresh into service without its new variable, whose approval then cost another refresh. It stated a rho of 0.125 for a search that ended at 0.192.
It also installed a refresh from before `set-dictionary`, which paused searches.

**Cause.** It chose the variables and printed the cost from the snapshot in service, and checked only the budget of the waiting one.

**Fix.** It first applies its options to the refresh, and to the snapshot in service only if the refresh keeps waiting. A refresh also waits if only the snapshot in service has the coordinator's dictionary.

**Cost.** If the two dictionaries differ, installing the refresh needs the coordinator.

**Tests.** `tests/site/test_waiting_refresh.py`.
