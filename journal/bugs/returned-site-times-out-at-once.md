# A site that had returned timed out at once

**Found by** an independent test that checked clients' records under faults, by a model.

**Symptom.** A site missed a search's first roster, and returned. When the search enrolled the sites again, it was excluded as `timeout` without time to answer.

**Cause.** Its timeout was measured from the first enrolment. The wait for a site that must confirm its offer had the same fault.

**Fix.** Each roster resets the first, and each confirmed offer the second. A site that stays down keeps the timeout of its unanswered request. No cost.

**Test.** `test_site_that_returned_after_a_timeout_gets_a_new_one_in_the_next_enrolment`.
