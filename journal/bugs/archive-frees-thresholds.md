# Archiving a cancelled search permitted new thresholds

**Symptom.** Before the first official graph, only one choice of nonstandard thresholds is permitted beside withheld evidence, since verdicts under many would reveal a statistic. Archiving the cancelled search that made the choice permitted another.

**Cause.** The choice was derived from the stored searches.

**Fix.** A deletion records it in the replicated state.

**Test.** `test_cancellation_permits_no_further_thresholds_for_withheld_evidence`.
