# A population's count revealed a prevalence of a site that withholds its evidence

**Found by** an independent test, by a model.

**Symptom.** A viewer divided the site's count in `diabetes = 1` by its size, and got 47.84% for a true 47.67%.

**Cause.** A population's count was treated like a site's size, which is public.

**Fix.** `Concealment` sets the count to 0 in the graph and the roster, and every route, the report and the bundle use that. A population's roster version no longer covers the counts, because trying all counts against the hash would find one. A pause no longer states a population's share of the records, and its record quorum is one of four values: a later test, by a model, bisected it to the exact count. Excluding such a site from populations was rejected: it would remove a working feature, and not help a graph that was published before the steward's decision.

**Cost.** The roster version of a graph of release 0.10.0 or earlier still covers the count, and its bundle is refused while a site withholds.

**Test.** `test_no_output_has_a_populations_count_at_a_site_that_withholds_its_evidence` in `tests/system/test_populations.py`.
