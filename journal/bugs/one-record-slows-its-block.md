# One record could slow the summaries by more than their delay hid

**Found by** a review, by a model.

**Symptom.** A record that lacked 250 otherwise complete flags added 15 ms, and the delay had a deviation of 12 ms.

**Cause.** The record widens the stored columns of its whole block, and made the pair counts intersect every pair of bitmaps. The delay allowed only for the time of one record.

**Fix.** The pair counts visit only the words with a missing value if those are few, and the summaries get a further delay. Its mean is at most 2.4 ms for each variable, once for each cohort. See [the journal](../answer-timing.md#a-record-that-slows-its-block).

**Test.** `test_delay_of_the_summaries_covers_a_record_that_slows_its_block`.
