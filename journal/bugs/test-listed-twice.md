# The listing of decided tests held keys twice

**Found by** an independent test, by a model.

**Symptom.** After concurrent searches, `total_count` was 2,403 for 2,328 keys.

**Cause.** Each search commits its own segments, and the index gave a position to every row.

**Fix.** The index keeps only a key's first row. The cost is a copy of each segment that repeats a key.

**Failed attempt.** Applied to every roster, it lowered an existing roster's count from 4,742 to 4,360 during a rolling upgrade, which the checker
reported (profile `upgrade`, seed 8104). A reader of pages would have missed tests. Rosters of earlier releases therefore keep their listing, repeats included.

**Test.** `test_key_that_two_segments_hold_is_counted_and_listed_once`.
