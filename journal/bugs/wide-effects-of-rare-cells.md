# Effects of rare cells and of many levels are wider than in 0.7.0: open

A regression, found by the existing tests when the answers changed to version 4. The intervals still cover.

**Symptom.** The interval of a pair with a nearly empty cell, of an ordinal score with a suppressed tail, or of an exposure with 25 levels exceeds the width that its test allows, as does the error of a slope within a subgroup's narrow range of age.
The difference in such a score is often left out, with a correlation in its place.
At 24 sites of 50,000 records, the adjusted effect of a drug of 3% on an event of 1% is refused; the moments used to give it.

**Cause.** All of an export's answers share one noise floor, so the noise on a cell of the moments rose from about 12 records to 18 to 21, and the count gate suppresses more levels.
A fit has a floor share of at most 0.1. The floor also counts the jump of each indicator of a variable, so 24 indicators have about five times the noise of one.

**Why it stays.** The first cause is the privacy promise. The second could go with a joint bound for a variable's indicators in `queries/family/coefficient_floor.py`, which changes released bytes.

**Tests.** Those with `NOISE_XFAIL`, `with_and_without_limits` or `_REFUSAL_XFAIL` in `tests/effects/`. Except for the refused fits, their coverage is also tested without the limit on the width, and passes.
