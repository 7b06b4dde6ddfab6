# A threshold left more confounding than a fit allowed for

**Found by** a model, while it measured the coverage with thresholds.

**Symptom.** With a confounder that acts through one threshold, 34 of 40 fitted intervals covered the pooled estimate. The misses had the threshold about one deviation from the mean.

**Cause.** The allowance was 3 times the confounding that degrees 3 and 4 remove. A step at one deviation has no cubic coefficient, and the higher degrees then add up to 6 times that.

**Fix.** A curve of degree 4 has the ratio 6. On 120 development studies, ratios of 4 and 6 covered 91.7% and 99.2%.

**Cost.** Their median margin rose from 0.053 to 0.069. A smooth confounder has almost no such allowance.

**Test.** `test_fit_allows_for_a_threshold_that_no_cubic_term_shows`.
