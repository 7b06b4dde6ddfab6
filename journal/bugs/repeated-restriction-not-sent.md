# Repeating a restriction that the coordinator had missed sent nothing

**Found by** an independent test of the steward's tools, by a model.

**Symptom.** With the service stopped and the replicas unreachable, `approve --exclude` warned. Its repeat did not, and a new graph used the excluded variable. The first approval after a loss of `site.json` sent nothing either.

**Cause.** The command [retracts the offer](withdrawal-needs-a-write.md) if it restricts `site.json`, which the first command had already changed.

**Fix.** It also does whenever it has `--exclude`, `--no-evidence` or a list of `--variables`.

**Cost.** Repeating such an option while the service is stopped takes the site out of new graphs until it serves again, even if the coordinator had the restriction.

**Test.** `test_repeated_restriction_retracts_the_offer` in `tests/site/test_disk_faults.py`.
