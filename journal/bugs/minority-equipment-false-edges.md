# A measurement error at a minority of the sites gave false edges

**Found by** an independent test, by a model.

**Symptom.** With an error in a common cause at 2 of 8 sites, or 17 of 36, its effects were `adjacent` with support 1 (`minority_equipment_false_edges.py`). In the studies of `check_site_differences.py`, 8.7% of the edges were false.

**Cause.** A family test asked whether most sites show an effect only if their mean did not. The deciding set was also often held by just the sites with the error.

**Fix.** Each record has the odds that at least half of its sites lack the effect. The search reads them for the deciding test and for nearby sets, which more sites hold. See [site-replication.md](../site-replication.md).

**Cost.** Records grow from 60 to 72 bytes, and a search runs more tests. A true edge that a quarter of the sites lack can be `unresolved`.

**Test.** `test_measurement_error_at_a_minority_of_sites_gives_no_edge`, `test_sites_without_the_deciding_set_refute_an_edge`.
