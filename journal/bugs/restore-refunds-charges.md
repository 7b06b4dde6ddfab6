# A restore refunded the charges of a site that lost its ledger

**Found by** a reading of the restore's design, and reproduced by an independent test of the site and the steward's tools, by a model.

**Symptom.** With a backup from before the site's first charge, rho 0.186 was released under a budget of 0.15.

**Cause.** The site distrusted a restored ledger only if it had entries.

**Fix.** A site without a history of its own refuses any restored ledger, until the steward passes `--assume-ledger-complete`. A new checkpoint no
longer has that meaning.

**Cost.** A site that is in the backup and has never run needs that option too.

## Old copies, and sites that the backup lacks

An old copy of `state/` with all the backup's entries looked complete. And two independent tests, each by a model, found that a site invited after the backup trusted its new, empty ledger:
its patients paid 0.216 under a budget of 0.13. In both cases all evidence of spending was inside `state/`.

- `ledger-marker.json`, beside `site.json`, repeats the ledger's head. The ledger must contain it.
- The marker also has the inode and change time of the checkpoint, which no copy preserves. A copied directory does not confirm a restored ledger.
- `enrol` notes in the marker when an existing site, or a restored secret, joins a newer generation of the cluster. An empty ledger then counts as restored.

Refusing every boot after a restore would also cover a rolled-back disk image. It was rejected: it stops every honest site that was down, and their stewards could only pass the option that overrides it.

**Cost.** One more synced file for each ledger entry. A site that is copied, or has its permissions changed, while the cluster is being restored needs `--assume-ledger-complete`.

**Still open.** A rolled-back disk image keeps inodes and times, and so equals the honest site of that time. So does a copy of a whole directory of release 0.4.0 or earlier, which has no marker. Only a checkpoint elsewhere shows either. Each has a test that is an expected failure.

**Tests.** `tests/site/test_restored_coordinator.py`.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
