# `--algorithm iod` published claims without support

Found by independent tests of the statistics and of a registry, by a model.

**Symptoms.** A weak chain got a false collider. Pairs with support 0 were `adjacent`.

**Cause.** The enumeration's marks and statuses replaced those of FCI, although they came from one draw, and often ignored tests.

**Fix.** The enumeration may always withhold a claim. It adds one only if it ignored no test and 80% of the replicates have all the same verdicts.

**Cost.** Near a threshold, `iod` states no more than `fci`.

**Tests.** The two tests of `iod` in `tests/accuracy/test_clinical_shapes.py`.
