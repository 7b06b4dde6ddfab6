# The accuracy tests accepted a true edge that is `never_observed`

**Found by** a review of the tests of release 0.11.0, by a model.

**Symptom.** `find_errors` reported no error for a graph in which every pair is `never_observed`.

**Cause.** It counted only `separated` edges as missed, which sufficed until a test without power gave that status too.

**Fix.** Such an edge is missed if any site has values of both ends. Of 500 tests, four then failed, and none for a fault of the method. Two withdraw the only site with three variables, and now declare those.
Two study pairs without power, and now list the edges that may be missed.

**Test.** `test_true_edge_that_sites_hold_is_missed_if_it_is_never_observed` in `tests/accuracy/test_low_power.py`.
