# A browser test passed only on another worker than the test before it

**Found by** CI.

**Symptom.** `test_removal_from_the_study_is_named_with_a_link_to_the_others` waited 300 s for the sign-in form. It failed whenever its file ran in order, and passed when pytest-xdist divided the file.

**Cause.** The tests share a page. The test before it leaves the page at the second replica, so `open_address` removed the token of that origin, and the first replica's page was still signed in.

**Fix.** `open_address` removes the token at the origin that it opens. No assertion changed.

**Test.** The file, without `-n`.
