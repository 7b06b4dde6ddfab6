# A recovery without the empty exports lost the pool and cost a refresh

**Found by** a review of the [empty additions](bug-side-channels.md), by a model.

**Symptom.** After a disk loss, the steward repeated each `--add` that had patients. The paid pool stayed out of the offer.

**Cause.** Each empty export is a charged member of its pool, and the site awaited it like any other. After 14 nights a new addition would have started another snapshot.

**Fix.** The id of an empty addition follows from the secret, the first cohort and the variables' names. If every absent addition has such an id, the site restores them itself.
It restores none earlier, since that would show the coordinator which ones were empty.

**Cost.** A service that runs during the recovery still shows which additions returned without a command. Later empty exports take the restored ids first, so the coordinator sees no addition on those nights.
Empty exports with columns that no other export has must still be repeated, and so must all of them after a loss of `cohorts/` alone, where `site.json` lists them. With the restored ones, an addition beyond the 400th costs a refresh.

**Tests.** The last two in `tests/site/test_empty_additions.py`.
