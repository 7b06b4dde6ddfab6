# "Stable without any one site" was false, and the weakest test was not the weakest

Found by independent tests of the clients and the app, by a model (clients 8; app 1, 3 and 8).

**Symptoms.** Edges that were called stable became `separated` or `unresolved` without one site. A required edge "needed a particular site".
The unadjusted test was often weaker than the one called weakest, and "None separated it" could stand above an independent test.

**Causes.** Stability used an uncorrected 95% bound, without the search's rule for one outlying site. The search weighs the unadjusted test only where it proposes the empty set.

**Fix.** For each site, the other sites' estimates pass through the search's own `write_record` and verdict rule, and must clear the margin under which an edge is
unresolved. This covers the weakest, the adjusted and the unadjusted test. Required edges are not assessed. An edge's `weakest_test` is the unadjusted one if that is
weaker; `adjusted_test` then names the other, from which the effects still take their set. No state or mark changes.

**Limit.** The search is not repeated for each site, which would take 40 searches for the first user. So the sentence speaks of the edge's tests.

**Tests.** `tests/evidence/test_stability.py` compares the claims with real searches on fewer sites.

**Open.** Stability does not repeat the search's withdrawals. In 1 of 6 studies with a near copy of a cause, an edge became `unresolved` without a site that was not named as critical.
Another site was critical, so the edge was not called stable. No fix was tried. The strict xfail in the same test file shows it.
