# A site over its storage quota could not restrict its approval

**Found by** a model, while reading the code for the late offers.

**Symptom.** The offer that carried `--exclude` or `--no-evidence` was refused, and the earlier, wider one stayed in force.

**Cause.** Only an offer without cohorts was exempt from the quota.

**Fix.** If the refused offer is narrower than the stored one, the coordinator stores it without its cohorts.

**Cost.** The site is `not_approved` until its quota admits the whole offer.

**Test.** `tests/coordinator/test_refused_offers.py`.

**A site with additions** (b2 5, found by an independent test of that fix, by a model) never sent its narrower offer, because the charges for its counts come first and were refused too. It now sends an offer without its approval in that case. Cost: such a site is `not_approved` until the charges fit, also if it restricted nothing. Test: `tests/site/test_rejected_counts.py`.

A single rejected charge ends the approval too. The site retries every 2 s and the approval returns unasked, which the same file tests. That stays: after a restart the site cannot know whether the stored offer is wider.
