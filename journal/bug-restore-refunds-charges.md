# A restore refunded the charges of a site that lost its ledger

**Found by** a reading of the restore's design (K20 (a)), and reproduced by an independent test of the site and the steward's tools, by a model.

**Symptom.** With a backup from before the site's first charge, rho 0.186 was released under a budget of 0.15.

**Cause.** The site distrusted a restored ledger only if it had entries.

**Fix.** A site without a history of its own refuses any restored ledger, until the steward passes `--assume-ledger-complete`. A new checkpoint no
longer has that meaning.

**Cost.** A site that is in the backup and has never run needs that option too. Still open: an old copy of `state/` that has all the backup's entries
looks complete. Only a checkpoint elsewhere shows that it is not.

**Test.** `tests/site/test_restored_coordinator.py`.
