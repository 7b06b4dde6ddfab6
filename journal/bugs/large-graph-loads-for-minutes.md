# A replica loaded a large graph for 100 s, and used 20 GB

**Found by** the benchmark of 200 sites and 1,000 variables.

**Symptom.** Reads that arrived after the publication waited up to 67 s. The replica's readers and its idle worker then held about 20 GB.

**Cause.** The readers' parent built a second test engine beside that of the search, and then every variable's tables for every cohort. The readers' caches were limited by entries, whose size grows with the cohorts, or not at all.

**Fix.** The readers' parent is a fork of the worker that ran or replayed the official search. A large graph's variables are built on demand, and the caches count cohorts. [after-publication](../after-publication.md) has the figures.

**Cost.** On a large graph, the first estimate with a variable takes up to 2.4 s. A replica that has not run the search, as after a restart, still builds the engine.

**Test.** `tests/coordinator/test_forked_workers.py` and `tests/effects/test_loaded_inputs.py`.
