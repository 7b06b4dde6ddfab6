# A purely nonlinear artefact of one site was adjacent

**Found by** an independent test, by a model.

**Symptom.** A date and y are independent at 8 sites of 80,000 records. At one site, y is 4 deviations higher during the middle 800 of 3,000 days. The pair is `adjacent` with an effect of 0.55 and support 1, "at 8 sites" and without a flag, against P7. That held for 5 of 5 seeds, with `reference` or `run`, and with the offset at 3 of 8 or 2 of 12 sites. A continuous variable gives the same edge as a date.
Without the offset the pair has no edge, and with an offset of 1 deviation it is `unresolved`. Release 0.10.0 leaves the pair `unresolved`, for 3 of 3 seeds.

**Cause.** Only that site has the pair's nonlinear cells, and its main cell is about 0, since the offset has no linear trend. No shared cell is significant, so `project_cells` uses the site's own cells, which [the earlier fix](nonlinear-cells-of-one-site.md) still allows. It then drops the seven other sites, and `minority_odds` is that of a single site, 0.10. The edge predates that fix.

**Fix.** A dependence in only those nonlinear cells that at most half of the sites have gets the greatest `minority_odds`, since the other sites cannot replicate it. The pair is `unresolved` with the offset at 1 or 3 of 8 sites and at 2 of 12.

**Cost.** None of 16 true edges in small cases, most of them nonlinear, was lost (one seed). Seeds 241-280 of the studies with differing sites lose 5 of 2,968 clear edges, and keep their 8 false ones.

**Test.** `test_temporary_offset_at_one_site_gives_no_edge` in `tests/discovery/test_site_replication.py`.
