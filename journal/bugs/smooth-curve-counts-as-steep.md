# At small sites, a smooth curve leaves a strong edge among its effects unresolved

**Found by** an independent test, by a model, of the check for steep causes.

**Symptom.** Two variables depend on age through a parabola, and one causes the other with a partial correlation of 0.27. At six sites of 15,000 records, that edge is `unresolved` in 4 of 4 draws, as it is beside a saturating curve.
Release 0.11.0 confirms it. At sites of 50,000 records, 1 of 16 draws of four curves loses it, and at 200,000 none. In 40 random studies of five curves, the check removed 33 false edges and 20 true ones.

**Cause.** A small site releases few polynomials, so the quadratic or cubic that describes the whole curve is among the last ones. The check multiplies their covariance by 3 or 8.

**Open.** No fix was tried. Those polynomials do not tell a smooth curve from a step or a window.

**Test.** `test_edge_beside_a_parabola_at_small_sites_is_adjacent` in `tests/accuracy/test_site_ranges.py`, an expected failure.
