# Open: two effects of a threshold are adjacent if the sites differ

**Found by** an independent test, by a model.

**Symptom.** x and y both rise by 1.5 deviations where z exceeds a threshold, at 8 sites of 80,000 records. With equal sites the pair is `unresolved`. If the sites' means of z span 2.3 deviations, or their thresholds do, it is `adjacent` with an effect of about 0.055 and support 1. Each variant held for 4 of 4 seeds. Release 0.10.0 has the same edge. Two binary treatments with thresholds by site give the same edge.

**Cause.** Not traced. The learned shapes leave a part of the step at every site, so all sites replicate the remainder, and the lack of fit does not cover it.

**Fix.** None yet.

**Test.** `test_effects_of_a_threshold_get_no_edge` in `tests/accuracy/test_open_site_differences.py` has two expected failures.
