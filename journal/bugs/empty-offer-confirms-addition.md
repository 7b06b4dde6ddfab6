# An empty offer confirmed an addition

Found by a review of the steward's commands, by a model, and then reproduced.

**Symptom.** At a site over its storage quota, `snapshot --add` printed that the coordinator had confirmed the offer. The site was `not_approved`, so the next search left it out.

**Cause.** If the charges for its counts are refused, the service sends an offer without cohorts. The command took any new offer within the approval for the confirmation.

**Fix.** Unless the site is withdrawn or needs a new approval, the stored offer must have a cohort. Otherwise the command warns, as after a timeout. It costs one request.

**Test.** `test_empty_offer_after_a_rejected_count_does_not_confirm_an_addition`.
