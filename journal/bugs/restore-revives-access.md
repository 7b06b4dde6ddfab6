# A restore revived tokens and keys, and could start a second cluster

A known bug. Reproduced and extended by independent tests of the operator's tools and of untried leads, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A token that was revoked or rotated after the backup worked again | The backup's hashes were trusted | Every token is suspended until `cluster reinstate`. The restore writes one new admin credential |
| A removed replica's key joined the restored cluster and downloaded its state | The restore reuses the ids `replica-1` to `replica-N` under the same authority | Certificates carry a generation, which each restore raises. Peers accept only their own |
| A restore to one address, while two replicas ran, took over clients and sites | Nothing looked for the running cluster | The restore is refused while a replica answers. If none can be reached, the suspended tokens still keep clients away |

A suspended token gets 503, not 401, so running sites retry and need no steward, and a client moves on to a cluster that does accept it.

**Options that lost.** A new authority solves all three at once, but every steward must then install a new invitation before the next graph, and
bundles are signed under the authority's key. A record of revocations on the operator's machine misses those of other admins. A list of removed ids in
the backup misses later removals.

**Cost.** One more step for the operator after a restore. A directory of a restored replica can no longer join the earlier cluster with an empty `data/`.

**Still open: an id can serve a second graph.** A search that was submitted after the backup leaves no trace in it, and sites never learn search ids.
The restored cluster is the same whether or not the id was used, so it could refuse it only by refusing every id that an analyst chooses. Generated
ids are safe. So are the ids of the backup's schedules: the restore retires each one that fell due since, which a schedule that was moved to a later hour had used again.
Sites cannot supply the missing ids either, since a stored-only search reaches none.

**Failed attempt.** A restored cluster accepted only generated ids. The open case then passed, but 8 of the 32 other passing tests of restores and replicas failed, since each chooses an unused id.
Every program that repeats an id to retry safely would fail likewise, for the rest of the cluster's life. It was undone. The two graphs still differ in their signed time of publication.

**Tests.** `tests/coordinator/test_revoked_access.py`; the open case is `test_id_of_a_search_after_the_backup_is_refused_after_a_restore`.

**Release 0.7.0** takes up what this note leaves open: see [Sites and clients witness the log](../witnessed-log-positions.md).
