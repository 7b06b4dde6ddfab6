# A test at a small site is `independent` beside an effect that it could not see

**Found by** a [review of the changed tests](../test-changes-of-0.8.0.md), by a model.

**Symptom.** A site of 300,000 records shows an effect of 0.02, and only a site of 4,000 holds the conditioner. The conditional test is `independent`, with an `effect_upper` of 0.077. Release 0.7.0 called it `inconclusive`. The search keeps the edge.

**Cause.** The verdict compares the interval with `max_undetected_effect`, and not with the pair's effect at the other site.

**Fix.** If the sites that hold a set have under half of the pair's records, `independence/omitted_sites.py` computes the pair's partial correlation from the pooled matrix, with its error.
The test cannot show independence if that effect has 5 standard errors and lies within the test's own margin. The unadjusted effect would not do: a conditioner that explains it must still separate the pair.

**Tests.** `test_conditioner_at_a_small_site_alone_is_inconclusive` and its two neighbours in `tests/independence/test_verdicts.py`.
