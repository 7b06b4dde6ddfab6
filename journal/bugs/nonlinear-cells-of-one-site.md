# The artefact of one site gave a false edge through its nonlinear cells

**Found by** an independent test, by a model.

**Symptom.** x and y are effects of z at 8 sites of 80,000 records. At one site, 30% of the patients have both from a second analyzer, which reads 1.4 times as high. The pair is `adjacent` with support 1, "at 8 sites" and without a flag, and `explain` says that its tests stay dependent without any one site. That held for 3 of 3 seeds, and with the analyzer at 2 or 3 of 8 sites or 5 of 20. Release 0.10.0 has the same edge.

**Cause.** The order puts z last, so only the moment test given z can object. A site has polynomial features only of a variable that is not normal there, so one site alone has that test's nonlinear cells, and they give its effect of 0.48.
`project_cells` takes its direction from that site, and drops the seven others because they lack too much of it. Their main cell is about 0, against 0.49. `minority_odds` is then that of a single site, 0.10.

**Fix.** The direction omits the nonlinear cells that at most half of the sites have, unless no other cell is significant. The pair is `unresolved` with the analyzer at 1, 2 or 3 of 8 sites and at 5 of 20, for two seeds each.

**Cost.** Seeds 221-240 of the studies with differing sites have 4 false of 1,541 `adjacent` edges, against 3 of 1,539, and 94.0% of the clear edges against 93.9%.

**Test.** `test_second_analyzer_at_one_site_gives_no_edge` in `tests/discovery/test_site_replication.py`.
