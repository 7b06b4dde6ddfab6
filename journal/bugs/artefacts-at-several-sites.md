# A dependence at a few sites became an edge

Known. An independent test of a registry, by a model, added the case of two referral centres.

**Symptoms.** An artefact at two of five sites or at one of two, and selection at two cancer centres, gave `adjacent` edges with support 1.0.

**Cause.** At most one site was left out, and only if two others had power.

**Fix.** If at most half of the sites show an effect and the rest contradict it, the test is `inconclusive` (`statistic.discount_minority`). The pair is neither
`adjacent` nor `separated`. The record's bias bound equals its effect, so the stored format is unchanged.

**Cost.** A real effect at no more than half of the sites is `unresolved`.

**Attempts that failed.** With only the raised bias bound, weak cases were excused as `independent`, and replicates moved others over the bound. The verdict is now explicit.

**Tests.** `tests/accuracy/test_clinical_shapes.py`.
