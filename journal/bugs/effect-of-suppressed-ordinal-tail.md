# Effects of and on an ordinal score ignored its suppressed tail

Found by an independent test of the clients, by a model.

**Symptom.** With a stroke score of 0 to 42 at sites of 50,000 records, a difference of 3.98 was 2.5 (2.21 to 2.78), and a slope of 0.50 was 0.61 (0.56 to 0.66).

**Cause.** A suppressed level has the features of the nearest released one, and the scale gave it no weight. So the effect was that of a clipped score.

**Fix.** The record count gives the total of the suppressed levels. They get geometrically decaying counts with that total, and the value is fitted on the features with those weights.
The interval widens by 0.75 times the share of the deviation that they add. For a covariate, it widens by 1.25 times the adjustment, times the odds of the variance that its features miss.

**Check.** A sweep compared 105 effects of 7 ordinal distributions, at 15,000 to 200,000 records a site, with statsmodels. On two seeds, 66 of the 210 intervals missed before, and 1 does.
Without the allowance for a covariate, 3 missed on two other seeds.

**Cost.** Those intervals are up to seven times as wide. A difference in the score stays too small, since no answer shows differences within the tail.

**Flat tails.** An independent test of that fix, by a model, got 0.10 (0.02 to 0.17) for a difference of 0.92 hospital days. The decay had started at the nearest released count.
It now starts at about the count gate, and an outcome gets only a correlation if its suppressed levels add 40% of its deviation.
A version that ignored `--min-record-count` spread the tail too far, and gave 0.20 for a slope of 0.5.

**Far levels.** If a few records lay on far levels, and the exposure acted on those, the difference was up to three times too small, and the interval missed. No answer locates those records.
Two attempts failed. Dividing the allowance by the square of the remaining share doubled the intervals of geometric tails, and still missed. The share of the covariance that comes from the suppressed levels is smallest in just these cases.
Every source now adds [the worst case](../effect-tails.md) to its interval.

**Tests.** `test_ordinal_score_whose_tail_is_suppressed_is_covered`, and the last two in `tests/effects/test_distributions.py` and in `tests/effects/test_tails.py`.
