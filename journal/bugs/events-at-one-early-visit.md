# Events at one early visit biased a hazard ratio

**Found by** an independent test, by a model.

**Symptom.** All events were at day 365 of 1,825, and a drug without an effect shortened the follow-up. The log hazard ratio was 0.12 (0.08 to 0.17). It was 0.24 for day 90, and 0.18 with further events on day 0. One such fit raised `LinAlgError`.

**Cause.** The first time and the horizon are always tied, and three tied times had a straight line as their log hazard. So the horizon's hazard could only fall if the first time's rose, and the Newton steps converged with a fifth of the hazard at the horizon.

**Fix.** The polynomials are in the [rank of the tied time](../baseline-hazard.md#tied-times-without-events), where a first time with little hazard has no rank of its own. The interval allows for events at undetected times.

**Cost.** No further round. With few or irregular tied times, the interval widens as the groups' follow-up differs.

**Test.** `test_events_at_one_early_visit_give_no_effect`, and the two tests after it.
