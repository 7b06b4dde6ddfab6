# A schedule made thresholds official under which no search could publish

Found by an independent check of clients' requests, by a model.

**Symptom.** One site had `--no-evidence`. `search schedule nightly --alpha 0.005 --change-official` succeeded. Every later official search failed with "use the official thresholds",
although it had those of `search official`, and a search with the earlier ones ran as exploratory.

**Cause.** The thresholds were checked only when a search committed its roster. A search's change of the settings is then undone, but a schedule's is not.

**Fix.** Setting a schedule of any kind runs the same check against the sites that have not left and have a usable cohort. The message names the official graph's thresholds. No cost was measured.
A steward who withholds evidence between the change and its first graph still makes those searches fail, with that message. Permitting any recorded official thresholds would let an analyst bisect a concealed statistic.

**Test.** `test_schedule_whose_searches_would_fail_for_their_thresholds_is_refused` in `tests/coordinator/test_withheld_evidence.py`.

**The first fix** checked the sites with a confirmed approval. A second independent test showed that this missed a site whose service was stopped during `--no-evidence`, and counted one with too few records.
