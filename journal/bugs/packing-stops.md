# Many small test segments stopped all packing

**Found by** an independent test, by a model.

**Symptom.** After 15,900 single ad-hoc tests on one roster, no later roster or cohort was packed.

**Cause.** A pack was bounded by its bytes, not by its list of digests, so the command exceeded the payload limit. That refusal ended both loops.

**Fix.** A pack takes at most 10,000 segments, and each roster and cohort fails alone. It costs nothing.

**Test.** `test_roster_with_many_small_segments_is_packed`.
