# The noise floor omitted tied values other than 0: fixed

**Found by** a model, while it fixed [the same mistake for mostly zero variables](floor-omits-small-groups.md).

**Symptom.** A continuous variable has the values 10 and 20. With a binary variable, 17 regressions gave their cell with a deviation of 8.4, against a promised 10. Two such variables gave 6.0.

**Cause.** The floor counted a continuous response only if the marginals had a `zero_count` for it.

**Fix.** It also counts one whose released median is tied, by the rule that already scales its features. So a refusal still depends only on charged answers, and no answer changes.

The deviation of a cell in one answer, measured by moving records between cells at 300,000 records, without a conditioner and with a continuous one:

| Shares of the values | With a binary variable | With one of two values | Tied median |
|---|---|---|---|
| Two values, the rarer with 3% to 50% | 22.4 to 40 | 16.6 to 32 | All 7 |
| 60/30/10 and 10/80/10 | 24 to 64 | 19 to 55 | Yes |
| 34/33/33 and 25/50/25 | 28 to 37 | 22 to 30 | No |

The floor assumes 20 and 16.6, as for mostly zero variables.

**Cost.** Such variables now share [that limit on regressions](floor-skips-dose-regressions.md). In 12 studies of 7 to 14 variables, 60% of them tied, 8 of 190 queries were refused (none before), and 5 of 150 `adjacent` edges became `unresolved`.
On 86 cases of `testbed/accuracy_cases.py`, none was refused.

**Still open: the table's last row.** Eleven quantiles do not tell three values from a skewed distribution: by calculation, the two largest gaps of a lognormal variable with sigma 2 hold 91% of the range from 5% to 95%.
Counting every regression would leave each pair of continuous variables 2 of them, where a search plans up to 3. Neither was run.

**Also open: small sites.** An independent test of this fix, by a model, found that coarse quantiles hide the tie: for 7 of 16 such variables at 5,000 records and 19 variables, and for 9 at 20,000 records and 200 variables.
The deviation was 7.4. No further fix was tried.

**Tests.** In `tests/site/test_noise_floor.py`: `test_regressions_of_a_variable_with_two_nonzero_values_keep_the_noise_floor`. Those for three values and a small site are expected failures.

**Since [epochs](../epochs.md).** No tables or regressions remain. Each release keeps its own share of one floor, so no reserved query is refused. `tests/site/test_noise_floor.py` measures the sum on a running site.
