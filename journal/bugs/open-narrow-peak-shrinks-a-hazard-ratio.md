# A peak of a few days shrinks a hazard ratio: open

**Found by** an independent test, by a model.

**Symptom.** All events have exact times near day 400 of 1,825, with a deviation of 2 days. At a risk of 14%, a log hazard ratio of 0.3 was 0.03 to 0.05 below Cox's estimate in 3 studies, and 2 of the intervals missed it. Without an effect there is no bias.

**Cause.** The spectrum does not resolve the peak, so it is a tie. Breslow's rule then gives nearly the risk ratio, which is nearer to 1.

**Options.** An allowance for that difference would also widen every fit of true visits, where Breslow's estimate is the documented result. It was not measured.

**Test.** `test_strong_effect_on_a_peak_of_a_few_days_has_an_interval_that_covers`, an expected failure.
