# A stored hazard ratio with tied times stayed biased

**Found by** an independent test, by a model.

**Symptom.** Release 0.11.0 fitted 1.72 (1.51 to 2.02) on whole years, for a true hazard ratio of 1.35. After the upgrade, `effect` showed that fit on a new graph too, and `--fit` with the same share said that it was paid.

**Cause.** A fit applies to every graph with its cohorts. That release [ignored ties](tied-times-biased-hazard-ratios.md), and no stored answer shows whether the times have any.

**Fix.** A new graph omits every such hazard ratio, and `--fit` replaces it. An earlier graph still shows it, because it can have no new fit.

**Cost.** A correct earlier hazard ratio is omitted too, and its repetition is charged.

**Test.** `test_hazard_ratio_of_code_version_4_is_shown_only_on_an_earlier_graph`.
