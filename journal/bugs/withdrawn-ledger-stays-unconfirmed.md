# A withdrawn site's ledger stayed unconfirmed after a restore

Found by a review of restores, by a model, and then reproduced.

**Symptom.** A withdrawn site's service resent its whole ledger to a restored cluster, which still called its copy possibly incomplete. A site that then loses its directory needs its checkpoint or `--assume-ledger-complete`.

**Cause.** Only an approved offer confirmed the ledger. A withdrawal cannot by itself: `site withdraw` sends one without comparing ledgers, and the service sends it before its entries.

**Fix.** The service's withdrawal names its ledger's head. If the replicas have the same head, their copy is confirmed. The service repeats its offer every 30 s.
Inferring this from a later poll was rejected, since a delayed poll could confirm a ledger that is still being resent.

**Cost.** One optional field in the offer and in its log entry, which has an effect from state format 6.

**Test.** `test_withdrawal_confirms_a_restored_ledger_only_with_its_head`.
