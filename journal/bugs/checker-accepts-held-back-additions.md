# The checker accepted any count of held-back additions, for any time

Found by an independent review of changed tests, by a model.

**Symptom.** After a site's wipe, P10 accepted every count of waiting additions from 1 to twice the number of `added_cohort` faults, without a deadline. No profile had both a wipe and due records.

**Cause.** The rule was relaxed when a site began to [hold back new additions](addition-during-recovery.md), and the history did not say which exports were added.

**Fix.** The history records each addition, and the copy of a directory for a clone. The count must equal the unused exports that were added since the last wipe, apart from one that overlaps the offer.
A site whose clock is 14 days past them may hold back none. The profile `lost_additions` reaches that deadline.
The earlier limit of 14 waiting additions cannot apply to such a site, because a run adds many nights' exports in one night of its clock. The product is unchanged.

**Tests.** `tests/checker/test_held_back_additions.py`.
