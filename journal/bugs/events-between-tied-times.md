# Events between tied times biased a hazard ratio

**Found by** an independent test, by a model.

**Symptom.** A drug without an effect shortened the follow-up. Its hazard ratio was about 0.9, with an interval that excluded 1, if 65% of the events were at yearly visits or in a narrow peak of exact times. Monthly visits gave a smaller bias.

**Cause.** The baseline had no hazard between the tied times. The spectrum also took a narrow peak for a tie, and dropped late visits with few records.

**Fix.** The baseline keeps the [measured share of untied events](../baseline-hazard.md#events-between-the-tied-times), or leaves irregular times untied.

**Cost.** No further round. A very narrow peak gets a wide interval, or no result.

**Test.** `test_events_between_yearly_visits_give_no_effect`, `test_late_monthly_visits_with_few_records_stay_tied` and `test_narrow_peak_of_exact_times_is_not_tied`.
