# A population's search loses the sites that have moved to a proposed dictionary (open)

**Found by** an independent test, by a model (`tests/cases/core/previous_export_leaves_earlier_dictionary.py --variant population`).

**Symptom.** Two of five sites refreshed with a proposed variable. The official search published with all five, and a population's search paused with those two `not_approved`. By the code, it resumes once four have moved.

**Cause.** A site derives its populations only from the export in service, so `Offer.select_population` has no previous export for the earlier dictionary.

**Not fixed.** No fix was tried. It needs a previous export for each population in the offer, which changes the protocol and the authorization, and doubles an offer that can already exceed its limit. No data is lost, and the pause names its sites.
A second examination found no smaller fix. The coordinator alone cannot use the stored answers, since only the offer shows that the steward still consents to them, and a retracted addition leaves no other trace.

**Test.** `test_site_that_has_moved_to_a_proposed_dictionary_stays_in_the_population`, an expected failure.
