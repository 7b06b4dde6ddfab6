# "Stable without any one site" was false, and the weakest test was not the weakest

Found by independent tests of the clients and the app, by a model.

**Symptoms.** Edges that were called stable became `separated` or `unresolved` without one site. A required edge "needed a particular site".
The unadjusted test was often weaker than the one called weakest, and "None separated it" could stand above an independent test.

**Causes.** Stability used an uncorrected 95% bound, without the search's rule for one outlying site. The search weighs the unadjusted test only where it proposes the empty set.

**Fix.** For each site, the other sites' estimates pass through the search's own `write_record` and verdict rule, and must clear the margin under which an edge is
unresolved. This covers the weakest, the adjusted and the unadjusted test. Required edges are not assessed. An edge's `weakest_test` is the unadjusted one if that is
weaker; `adjusted_test` then names the other, from which the effects still take their set. No state or mark changes.

**Tests.** `tests/evidence/test_stability.py` compares the claims with real searches on fewer sites.

**The edge's tests were not enough.** An edge also needs support in the replicates, and a search without a site weighs other sets. In 300 random studies of
3 to 8 variables and 3 to 6 sites, two thirds with a near copy, 27 of 6,613 claims that a site is not critical were wrong, by comparison with a new study without it.
`graph stability` now repeats the search without a site, from the bundle's answers. That found 26 of the 27, and named no site wrongly.
In a `registry` study of 60 variables and 6 sites, compared with runs without each of three sites, the tests alone missed 16 of 21 lost edges. The repeat found 15 of them, and named none wrongly.

**Cost.** Up to 8 more searches for each graph, within 200,000 tests, when its stability is first requested: 12 and 38 s in all for two studies of 60 variables and 6 sites, on 3 busy cores.

On a downloaded graph no request can time out, so there the search is repeated without every site. That costs one search for each site.

If a cluster has repeated it for only some sites, the command and the Python client download the bundle and do the same, at that cost
(`test_stability_on_a_cluster_equals_that_of_the_downloaded_graph`).

**Open.** For the web app and the HTTP API, a cluster repeats a larger search for fewer sites or none: 40 repeats of the first user's search, at 15 s each, would hold one of a replica's two
report workers for 10 minutes, and two graphs would block every report. Reports and explanations
speak of the edge's tests alone. A rule without a repeat, that every site is critical if the support is below 1, found only 7 of the 27. The strict xfail shows the limit.
