# A recovery without the empty exports lost the pool and cost a refresh

**Found by** a review of the [empty additions](side-channels.md), by a model.

**Symptom.** After a disk loss, the steward repeated each `--add` that had patients. The paid pool stayed out of the offer.

**Cause.** Each empty export is a charged member of its pool, and the site awaited it like any other. After 14 nights a new addition would have started another snapshot.

**Fix.** The id of an empty addition follows from the secret, the first cohort and the variables' names. If every absent addition has such an id, the site restores them itself.
It restores none earlier, since that would show the coordinator which ones were empty.

**Two regressions,** found by an independent test of the fix. The restored additions were not in `site.json`. So later empty exports took their paid ids, and the coordinator saw which nights had a patient.
And approving a column of the additions kept them out of the graph. The next `approve`, or `--add` of a file written since the recovery began, now freezes them.

**Cost.** A service that runs during the recovery still shows which additions returned without a command. An empty export that is repeated after that counts as a new addition.
Empty exports with columns that no other export has must still be repeated, and so must all of them after a loss of `cohorts/` alone, where `site.json` lists them.

**Tests.** `test_recovery_needs_no_empty_export` and the next ones in `tests/site/test_empty_additions.py`.

**Open: a service that runs during the recovery.** Its offer listed 2 frozen cohorts after the first `--add`, and 4 after the second. Two designs were rejected without building them.
Listing no addition until all have returned removes the paid ones from graphs meanwhile, for 14 nights after a `--replace`, and the number of confirmed commands still shows how many were empty.
Requiring the empty exports is the bug above. `test_service_that_runs_during_a_recovery_does_not_show_the_empty_additions` is an expected failure.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
