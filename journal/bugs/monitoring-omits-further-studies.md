# Open: metrics, webhooks and the preparation for a failover omit further studies

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A search of a further study is in no metric and causes no notification.

**Cause.** Each reads only the default study's state.

**Fix.** None yet.

**Test.** `test_metrics_count_the_search_of_a_further_study` in `tests/coordinator/test_open_bugs.py` is an expected failure. It covers only the metrics.
