# A family query under the size limit expanded in the leader's memory

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A site's submission of 4 MB could hold 4 million numbers, which take the leader 130 MB.

**Cause.** Only the encoded size was limited, to 8 MiB ([ported cases](../ported-cases.md)). A number takes 32 bytes in memory, and MessagePack can write an integer in one.

**Fix.** The leader first decodes one feature or family at a time, and refuses a part that is much shorter than the encoding that sites use. Real queries expand 4 to 5 times.
Indices and names are bounded by the limits on their counts, at about 60 MB.

**Cost.** Each round's query is decoded once more.

**Test.** `test_query_with_one_byte_numbers_is_refused_before_it_expands`.

**The admission's constants** are unchanged. At 200 sites and 1,000 variables the estimate is 10.8 GiB, and a process that derived the plan and searched had a peak of 8.8 GiB.
