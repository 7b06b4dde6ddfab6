# An offer that arrived during the enrolment excluded its site

**Found by** a run of the tests on an overloaded machine, where `test_site_that_keeps_offering_new_cohorts_times_out` got the reason `snapshot_changed`.

**Symptom.** A site that sent a new offer while the leader requested its summaries was left out of the search at once.

**Cause.** The leader read the offer, waited for its requests, and compared them with the newest offer. Also, two deadlines applied to a site that keeps
changing its cohorts, and a late check reported the later one.

**Fix.** A site whose offer changed during its check stays pending, within the same deadlines. The timeout is checked first. No cost.

**Test.** `test_offer_that_arrives_while_its_site_is_assessed_excludes_no_site`.
