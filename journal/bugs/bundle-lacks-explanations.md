# A bundle was served and archived without its explanations

**Found by** an independent test, by a model.

**Symptom.** After one crash of a worker, or in a store outage for an earlier release's graph, the download succeeded without `explanations.msgpack`, and `cluster archive` deleted the search.

**Cause.** A crash and an unavailable segment both counted as "there are none", and the deletion's proof omitted the member.

**Fix.** Both are now 503, which clients repeat. The proof covers the explanations, and an archived copy is replaced by a download that has all its evidence and more. The background duty retries a failed graph after a minute, and explains older ones meanwhile. A test that expected the incomplete bundle now expects the refusal.

**Cost.** A graph whose explanations always crash the worker has no bundle. `cluster archive` of release 0.10.0 is refused.

**Test.** `tests/coordinator/test_explanations.py`, and `test_copy_without_explanations_deletes_nothing_and_is_replaced` in `test_archive.py`.
`tests/cases/core/worker_crash_drops_explanations.py` shows it on real processes.
