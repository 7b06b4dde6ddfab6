# Records of a suppressed level counted as another level

Found by an independent test, by a model (`rare_confounder_is_not_adjusted.py`, `rare_level_joins_reference_level.py`).

**Symptom.** A fit "adjusted for haemophilia" gave a harmless drug an odds ratio of 1.44. Apixaban against warfarin was 0.59 from the moments and 0.78 from a fit, for a true 1, because a third drug had joined the reference.

**Cause.** A site gives the records of a suppressed level the features of a released one. A fit filtered a level only if the variable had over two levels, and the merged records exceeded both the noise and 2% of the commonest level. The free sources had no allowance below that size. The same fault gave a site without the reference level a row.

**Fix.** Each cohort of a fit filters every level that it has not released, of every discrete regressor (`list_level_filters`). A cohort without the reference level takes no part. The free sources add the worst case of the uncounted records to the interval (`effects/hidden_records.py`). `FIT_CODE_VERSION` is 4. See [hidden-records](../hidden-records.md).

**Cost.** A filter on a regressor with over two levels halves the precision that the noise floor allows. Free intervals with such a variable are 1.5 to 3 times as wide, or unbounded.

**Test.** `tests/effects/test_hidden_records.py`, the first five tests.
