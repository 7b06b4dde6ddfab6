# A temporary offset at three of eight sites gives a false edge

**Found by** an independent test, by a model. Open.

**Symptom.** Three of eight sites have a longer history, and an offset of 0.37 deviations in y during 250 days. The date and y were `adjacent` for 5 of 6 seeds, with an effect of about 0.04. Nearly the same parameters gave 1 of 3. A continuous variable in place of the date has the same fault.

`fedcausal run` gave the same false edge in a study of 15 variables, there from a family test with an effect of 0.01.

**Cause.** Only those sites keep the polynomial of the date that decides the moment test. The [replication check](../site-replication.md) uses only cells that most sites have, so it judges the much weaker linear effect, whose odds stay under 1.

**Test.** `test_temporary_offset_at_three_sites_gives_no_edge` in `tests/accuracy/test_site_ranges.py` is expected to fail.

On seeds 1604 to 1615, commit b117a665 and the parent of 409dd0de give this false edge in 0 of 12 searches. Commits 409dd0de and 80778698 give it in 2, and several commits between them in 5.
So it came with the rules for [tests without power](../tests-without-power.md) or for derived variables, which were kept because they remove more wrong claims. Which rule causes it was not traced.
