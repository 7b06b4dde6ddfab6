# Two effects of a step, a window or a wave were adjacent

**Found by** an independent test, by a model, for a step of 3 deviations and for cos(2z). A sweep of other shapes found the rest.

**Symptom.** x and y have the same function of z, and no edge. The sweep has 11 functions, 3 amplitudes, 8 sites of 3,000 to 100,000 records and 2 seeds. The pair was `adjacent` in 75 of those 264 studies, and for a window even at the largest sites.
If the order put z last, a family could also separate it from its own effect.

**Cause.** A site releases 2 to 8 polynomials, and their remainder is a hidden cause of both effects. It had three ways through:

- The remainder makes z a poor parent, so the order puts it last. The pooled matrix has only its cubic and predicts no separation, so the set with z was never tried, although its test was inconclusive.
- A noisy family has only cubics, and overruled a moment test with more polynomials.
- With three polynomials, the bias bound has no even degree that could show a window.

**Fix.** One check, `discovery/checks/steep_causes.py`, covers all three, because it needs no order and no plan. It pools each variable's last released polynomials over the sites.
If both ends have those by themselves, 8 times their covariance bounds the remainder, or 3 times that of a quadratic. A smaller effect given z is `unresolved`.
So is a family's separation of z from a variable with an effect of over 0.1 in the polynomials of z.

| Rule | False edges, of 264 | True edges of 0.3 beside those curves that are `unresolved`, of 132 | Edges lost, of 5,261 in 29 clinical studies |
|---|---|---|---|
| Before | 75 | 11 | |
| The last two polynomials from the cubic on | 61 | 29 | 7 |
| Also the quadratic of small sites, and all degrees from 5 | 23 | 56 | 22 |
| Only with the sign of the effect | 23 | 57 | 16 |
| Each end needs its curve from 4.5 errors instead of 3 (chosen) | 26 | Not run | Not run |

With 3 errors, an edge that only passes a step on was `unresolved` in 1 of 16 studies, and with 4.5 in none. The last row also has the noise of answer version 5. On two unused seeds it left 23 false edges of 264, and one separated edge.

**Cost.** Up to 0.4 points of the clear edges in the clinical studies. An edge between two effects of a strong U-shape is `unresolved` at sites of 10,000 records, since a wave has the same first three polynomials.

**Open.** Nearly all remaining false edges have a function that no released polynomial shows: an odd one at sites of 3,000 records, which release no cubic, or cos(3z) at 10,000.
Their answers are those of a linear cause with a direct edge, so any rule that withholds them withholds every triangle at such sites.

**Test.** `test_effects_of_a_steep_cause_get_no_false_claim` in `tests/accuracy/test_site_ranges.py`. `test_effects_of_a_large_step_at_very_small_sites_get_no_edge` is an expected failure.
