# Installing a release under a running replica failed its searches

Found by an independent test of upgrades, by a model.

**Symptom.** Between the installation and the restart, four of five searches failed for good.

**Cause.** A replica starts workers from the installed files. The new worker reported the old roster as bad input. It could not decode an old task with a previous graph either, which counts as a crash.

**Fix.** The worker reports both as a fault of the machine, for which a replica pauses the search. The manual says to stop a replica before installing. No cost.

**Test.** `tests/coordinator/test_replaced_installation.py`.
