# A measurement error at the only sites with power gives false edges

**Found by** the author of the replication checks, a model.

**Symptom.** Two large sites mismeasure a common cause equally, and six others have 2,000 records each. The cause's effects are `adjacent`.

**Cause.** The small sites cannot exclude the effect, so a true edge would give the same answers.

**Fix.** Open. Requiring more sites with power for every edge beside a strong path would remove it, and with it such true edges of every study with two dominant sites. See [site-replication.md](../site-replication.md).

**Test.** `test_error_at_the_only_sites_with_power_gives_no_edge` is expected to fail.
