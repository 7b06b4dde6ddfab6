# A failed `approve` was in effect

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** During an `--add`, it exited with 2 after lowering `search_rho`, but without installing the waiting refresh. The old snapshot then spent
the refresh's budget.

**Cause.** It wrote twice, and only the second write needed the snapshot lock.

**Fix.** One write, after taking both locks. A refresh likewise decides whether it waits from the configuration that it then swaps.

**Test.** `tests/site/test_steward_decisions.py`, and `tests/site/test_interleaved_commands.py`, which kills each command at every change of the file
system.
