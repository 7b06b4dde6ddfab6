# An outage of the object store stalled the repeated search of a population

Found by an independent test, by a model (`store_outage_stalls_search.py`).

**Symptom.** Of two populations that were searched again during an outage, one stayed `running` until the store returned.

**Cause.** A roster's tests left the disk once a site offered any cohort with a higher number. A site numbers the cohorts of all populations in one sequence, so another population's cohort counted too.

**Fix.** A roster also stays while each site still offers its last cohort, and no roster of the same population has a later one.

**Cost.** After an addition, a population's last roster stays on disk until that population is searched again.

**Test.** `test_cohort_of_another_population_makes_no_roster_cold`.
