# The printed steps of a restore readmitted a removed member

**Found by** a review of the manual, by a model. A design review had found the same omission in `docs/operators.md`.

**Symptom.** An analyst was removed from a study after the backup. An operator who followed the output of `cluster restore` or `accept-rollback` reinstated that analyst's unchanged token, and with it the membership.
A webhook and a schedule that were deleted after the backup returned too. `--keep-tokens` was rightly refused after a lost removal, but its error named only tokens.

**Cause.** Each command had its own list of the changes to repeat, from before studies and webhooks existed.

**Fix.** Both print one list, before the step that reinstates tokens. Single sign-on needs no token to be reinstated, so they also say to set it only after the removals. The manual has the same order. It has no cost.
The restored cluster cannot repeat a removal by itself, since the backup has no record of it.

**Test.** `test_restore_asks_for_lost_removals_before_any_token_is_reinstated` in `tests/coordinator/test_revoked_access.py`, and `tests/system/test_rollbacks.py`.
On three replicas and two sites, the removed analyst got a 403 after the steps.
