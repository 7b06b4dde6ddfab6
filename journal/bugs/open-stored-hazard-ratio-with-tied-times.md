# A stored hazard ratio with tied times stays biased: open

**Found by** an independent test, by a model.

**Symptom.** Release 0.11.0 fitted 1.72 (1.51 to 2.02) on whole years, for a true hazard ratio of 1.35. After the upgrade, `effect` shows that fit on a new graph too, and `--fit` with the same share says that it is paid.

**Cause.** A fit applies to every graph with its cohorts. That release [ignored ties](tied-times-biased-hazard-ratios.md), and no stored answer shows whether the times have any.

**Options.** Omitting every earlier hazard ratio would also omit the correct ones, whose repetition can cost a year's allowance.

**Test.** `test_hazard_ratio_of_code_version_4_with_tied_times_is_not_shown`, an expected failure.
