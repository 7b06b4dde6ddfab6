# A change of equipment within a cohort can give a false edge

Suspected by an independent test, by a model. A merge or pool is one cohort, so it was reproduced on single cohorts, in one process. **Open.**

**Symptom.** Independent measurements shift together in the last 30% of a site's records. At up to half of 2 to 8 equal sites, the pair is `separated` or `unresolved` (12 studies).
It is `adjacent` if 3 of 4 sites changed. It also is after a shift of 0.3 deviations at one site that dwarfs the others, since they cannot contradict a correlation of 0.02.

**Cause.** Each cohort is a stratum, so separate additions remove such a shift. Within a cohort the period is a hidden common cause.

**Why no rule can fix it.** The cohort's answers have the same distribution as with any other hidden binary cause, for which `adjacent` is right.
Centring each addition before a merge needs a released mean for each, which is the cost that pools avoid, and would miss a change within one export.

Since [epochs](../epochs.md), no cohort is merged or pooled again, so a change between two sealed groups is a stratum.

**Workaround.** Export the period or the device as a categorical variable.

**Test.** `test_change_of_equipment_within_a_cohort_gives_no_false_edge`, with two expected failures.

**Since 0.9.0,** a change within one group of additions leaves the pair `unresolved`, because the full exports contradict it. See [unmodelled terms](../unmodelled-terms.md).
