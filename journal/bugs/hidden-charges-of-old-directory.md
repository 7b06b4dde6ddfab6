# Open: the coordinator can hide charges from an old site directory

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A copy of a site without a current checkpoint charges a fit, although the original has spent the whole allowance.

**Cause.** Only the coordinator has the later ledger entries and commands, and it can omit them.

**Why no fix is possible without a checkpoint.** The old directory with a coordinator that serves a signed prefix is in exactly the state of a current directory after a restart, which must be able to charge.
A counter that the coordinator cannot roll back tells them apart, and that is the checkpoint. A second site as a witness would need messages between sites, which only pass through that coordinator.
[Charging nothing after a restart](hidden-ledger-entries.md) was tried for the wiped site, and failed.

**Test.** `test_hidden_entries_do_not_let_an_old_directory_spend_its_allowance_again` in `tests/site/test_open_rollback_limits.py` is an expected failure. A clone that runs through a restore has no test.
