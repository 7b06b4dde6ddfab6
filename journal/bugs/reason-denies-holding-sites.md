# An unresolved pair's reason denied that any site holds three variables

Found by an independent test of the method, by a model. Release 0.4.0 has it too.

**Symptom.** 320 pairs of a registry had the reason "no site holds the pair together with condition_007", although 7 to 19 sites export all three variables of the sampled pairs.

**Cause.** One sentence served three obstacles: no site has the variable with the pair, no site has it with the other needed causes, or too few records have it with one of them.

**Fix.** If a site holds all three, the reason is "no site has enough records of the pair with X and its other possible causes". **Cost:** none; no status changes.

**Test.** `test_reason_does_not_deny_a_site_that_holds_part_of_the_separator` in `tests/discovery/test_oracle_search.py`. The registry was not searched again.

**Open.** The same test found 12% to 58% fewer true `adjacent` edges than in 0.4.0 on `registry`, most of them withdrawn by `_check_incomplete_causes`.
That check prevents false edges, and no narrower rule was tried. [Accuracy](../../docs/accuracy.md#consortia) has the independent test's figures.
