# Metrics, webhooks and the preparation for a failover omitted further studies


**Found by** a review of the documents and the journal, by a model.

**Symptom.** A search of a further study is in no metric and causes no notification.

**Cause.** Each reads only the default study's state.

**Fix.** All three iterate over the studies.

- `/metrics` has the studies of its caller, since a user reads nothing of another. The default study's series keep their labels, so existing queries and their history continue.
- A notification has the field `study`. The upgrade marks the further studies' ended searches as notified, or a receiver would get their whole history at once.
- Each study has the standby duties, but only the study of the earliest official search starts work, because a standby's memory is outside the admission of searches.

**Test.** `tests/coordinator/test_study_monitoring.py`.
