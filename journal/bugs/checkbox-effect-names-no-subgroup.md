# The effect within a checkbox's subgroup was given as that over all records

Found by an independent test of [an earlier fix](zero-filled-end-keeps-confounding.md), by a model. Both faults are regressions in 0.5.0.

**Symptom.** Sites exported `icu` as 1 or empty, and `death` only where it is 1. The odds ratio for smoking was 0.59 without "where icu is 1"; over all records it is 2.66.
If one of four sites exported zeros, both kinds were pooled: 0.86. Separately, a correct export was refused if its subgroup had 93% of the records and its selector was 25% missing at random.

**Cause.** A selector with one level has no features and no mask, so no answer counts the records that have both variables. `_is_outcome_unrestricted` checked no such cohort, and so took all as filled.
And a selector counted as a checkbox by its level counts alone.

**Fix.** A cohort with such a selector is filled if its count of values exceeds the selector's by 2% and the noise. The effect is that over all records only if every cohort is filled, and the median one
has values in two thirds of the other records: a checkbox that is missing within the subgroup also gives a small excess. Counts that fit both readings are refused.
A selector with two levels is no checkbox if the variable's mean is the same, within a tenth of a deviation, where it is empty.

**Cost.** A correct export is left out, or refused, if its checkbox is missing in over 2% of the subgroup. So is a site that has only the subgroup, and lacks the selector that often.

**Failed attempts.** Requiring an excess of a tenth of all records at every site missed zeros behind one site's missing values. Requiring nothing caused this bug.
The first version required an excess of every cohort. An independent test, by a model, showed that one small addition, which suppresses the selector's other level, then restricted the effect, and so did a subgroup of 98%.
A cohort without a released record outside the subgroup now decides nothing, if its selector is complete or as often empty as elsewhere.
The second version took missing outcomes as the sign of a correct export where no cohort decides. A further test got a false title from that, so the title then names no subgroup.

**Open.** If missing values leave most sites with no more values than their subgroup has records, their counts equal those of a correct export, and the zeros are not detected.
Nor are zeros in under 2% of the records. A checkbox that lacks twice as many records of the subgroup as lie outside it looks like a filled export, and the title then omits the subgroup.
A mask for a selector with one level would show them, but changes the answers.

**Tests.** The five tests after `estimate_checkbox_effect` in `tests/effects/test_validity.py`. The fourth is the open case, and is expected to fail.

**Replaced in 0.8.0.** Sites now apply `applies_if` to each record, so the detection and the tests named above are deleted. `tests/effects/test_subgroups.py` checks that values outside a subgroup change nothing.
