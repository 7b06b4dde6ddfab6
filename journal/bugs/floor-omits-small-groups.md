# The noise floor omitted missing values and mostly zero variables

Found by an independent test of the [noise floor](estimators-compose.md), by a model.

## Records that lack a variable

**Symptom.** 3 of 600,000 records lack `a`. For triples Z of 1% conditions, the slices Z = 0 of the tables Z and (a, Z) differ by those records. 380 such pairs gave their count with a deviation of 5.6, against a promised 10.

**Cause.** A variable's complete cases had the bound for omitted rare levels only if one of its levels was gated. A gated missing count had the bound for unbiased estimates.

**Fix.** A gated missing count gets the stricter bound, over tables. That includes every variable without missing values, since a site's refusals cannot depend on the difference.
Dense sets had the same mistake: all cells of (a, b) can be large while few records with b = 1 lack `a`. 57 tables gave that count with 7.9. Such slices now have the stricter bound too.

**Result.** On real processes 77 pairs are answered, and the deviation is 12.4.

## Regressions of a mostly zero variable

**Symptom.** `dose` is continuous, and 0 or 20. 45 regressions of `a` and `dose` gave their cell of 3 records with a deviation of 7.8, and with 14.9 at `--min-record-count 50`.

**Cause.** The floor counted a regression only if the dictionary declared both responses discrete.

**Fix.** A regression counts if each response is discrete or has a released `zero_count`. No table has its cell, so the precisions of one pair simply add up. Each mostly zero response multiplies the precision by 1.5,
because the residual and its magnitude both give the cell. With prevalences of 1.5% to 45%, one answer had a deviation of at least 23 with one such response and 21 with two. The floor assumes 20 and 17. [Other conditioners](floor-skips-dose-regressions.md) give less than 21.

**Result.** On real processes 4 regressions are answered, and the deviation is 27. At `--min-record-count 50` it is 48.

## Cost

No answer changes. The batches of first searches were recorded and replayed through the floor, so the counts omit what a search would ask after a refusal.

| Studies | Row-level queries | Skipped, before and after |
|---|---|---|
| 10 from the simulator | 486 | 0, 0 |
| 3 clinical registries of 49 to 120 variables, from an independent generator | 205 | 0, 0 |
| 4 random networks | 83 | 0, 0 |
| 18 logistic networks of conditions with base rates of 1% to 25%, most with two causes of everything | 1,127 | 365, 369 |
| 32 such networks in which about 30% or 70% of the conditions are doses | 692 | 41, 42 |

With up to 20 variables, a pair with one mostly zero variable gets 4 regressions in a snapshot, and a pair with two gets 2. Exploratory searches get one of those. The limits grow with the number of variables.
A site now also charges the marginals in a ledger entry of their own before any regression, and reads its paid tables for it.

## Rejected attempts, and what stays open

- **The zeros and the other values as two levels of a table.** The Cramér-Rao bound then credits a regression with margins that it does not release. That skipped 22 of 349 regressions in 24 of the dose studies, where the sum for each pair skips 1.
- **Stricter plans: open.** A table's noise grows with `min_record_count`, but these regressions' noise grows less, and more noise would change their bytes. At 50, one answer for two mostly zero variables can have a deviation of 28.
  Counting their uncapped precision, in the design above, skipped 30 of 71 regressions at 20 and 42 at 50, and one site's refusal skips a test for all. So they count as if they were capped, and such a site answers as many as a default one.
  A prevalence of 20% then gives 31 at a floor of 50. The same holds for a higher `--search-rho`, which was not measured. A fix needs a new answer version.
- **Other ties** are [partly fixed](floor-omits-tied-variables.md).

**Tests.** In `tests/site/test_noise_floor.py`: `test_records_that_lack_a_variable_are_not_determined_by_subtraction` and `test_regressions_of_a_mostly_zero_variable_keep_the_noise_floor`. The two open cases are expected failures there.
