# Events at one early visit bias a hazard ratio: open

**Found by** an independent test, by a model.

**Symptom.** All events are at day 365 of 1,825, and a drug without an effect shortens the follow-up. The log hazard ratio is 0.12 (0.08 to 0.17). If a third of the events are spread over the follow-up, the fit can end without a result.

**Cause.** The horizon always counts as a tied time. Its hazard is 0 here, which the Newton steps do not reach.

**Options.** A further probe could count the events at the horizon. It would add noise to the first Newton round of every hazard ratio, and was not measured.

**Test.** `test_events_at_one_early_visit_give_no_effect`, an expected failure.
