# Two effects of a threshold were adjacent if the sites differ

**Found by** an independent test, by a model.

**Symptom.** x and y both rise by 1.5 deviations where z exceeds a threshold, at 8 sites of 80,000 records. If the sites' means of z span 2.3 deviations, or their thresholds do, the pair was `adjacent` with an effect of about 0.055.

**Cause.** A family measures its lack of fit by refits of the pooled sums. Each site has its own polynomials, so those of a step have other signs at each site, and cancel in the pool. The lack of fit was 0.013, against 0.12 at equal sites.

**Fix.** The variance between the sites of a conditioner's high polynomials in each end adds to the lack of fit (`PolynomialPool.measure_site_curves`). With degrees 5 to 8 alone, sites of 25,000 records kept the false edge, because they release none.
There degrees 3 and 4 count. The pair is `unresolved` in 12 settings from 15,000 to 300,000 records a site, with two seeds each, and also for binary effects.

**Cost.** One of 1,332 clear edges in four clinical studies, together with the other changes of that commit.

A larger step at small sites had [another cause](steep-common-cause.md).

**Test.** `test_effects_of_a_threshold_get_no_edge`.
