# `verify` called a bundle altered if a withheld site showed a season

Found by an independent test of the analyst's tools, by a model.

**Symptom.** Exit 1 for an intact bundle: a test had effect 0.156, and its recomputation 0.150.

**Cause.** All sites decide which variables enter a test with all polynomials. Offline commands decided it without the withheld sites. By reading, a record has no other input from sites that lack its pair.

**Fix.** The signed manifest of such a bundle lists those variables, and every offline engine uses the list.

**Cost.** The download loads the roster's moments. The list shows one bit for each variable with a visible test, which that test already depends on.

**Test.** `test_tests_are_recomputed_if_only_a_withheld_site_shows_a_season`.
