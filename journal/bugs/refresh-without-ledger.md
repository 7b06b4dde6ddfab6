# Without `state/`, a refresh deleted the paid snapshot

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** It showed rho 0 as spent, and replaced the snapshot by one that the budget did not cover.

**Cause.** A missing ledger was read as an empty one.

**Fix.** Unless the checkpoint vouches for the local ledger, a refresh fetches the coordinator's first, or fails. `approve` tries the same, and
installs no waiting refresh if that fails.

**Cost.** A refresh at an approved site that has never served needs the coordinator.

**Test.** `tests/site/test_steward_decisions.py`.
