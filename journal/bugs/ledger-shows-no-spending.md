# After a loss of `state/`, `site ledger` stated that nothing was spent

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** It printed rho 0 and exited with 0, while the coordinator had 0.093.

**Cause.** A missing file was read as an empty ledger.

**Fix.** If the marker or the checkpoint names an entry that the file lacks, the command reads and verifies the rest from the coordinator. It takes no lock, since a running service keeps writing to the deleted file.

**Cost.** In that case it fails if the coordinator is unavailable or lacks the entry.

**Test.** `test_ledger_shows_the_charges_after_a_loss_of_the_state` in `tests/site/test_lost_cohorts.py`.
