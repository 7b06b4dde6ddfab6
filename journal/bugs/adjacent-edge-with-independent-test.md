# An `adjacent` edge cited an independent test

**Found by** an independent test, by a model.

**Symptom.** Two independent causes were `adjacent`, and their `weakest_test` was `independent` (`independent_causes_adjacent.py`). Some seeds also had four wrong marks.

**Cause.** Paths between their effects nearly cancel, so every sampled graph put those effects first. The empty set then counted as a cancellation, and was no challenge.

**Fix.** A pair that is independent without adjustment is `unresolved`. An edge through a learned shape is exempt, because no moment test can see it, and it cites its family test. If two separated members of its set join both ends, those four edges give no collider fact.

**Cost.** True edges whose paths cancel exactly: 2 of 1,730 clear edges in five clinical studies.

**Test.** `test_independent_causes_of_two_effects_are_not_adjacent`.
