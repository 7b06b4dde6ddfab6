# A date's season or wave gave false edges among its effects

Found by independent tests, by a model (`date_ranges_false_edges.py`, `local_waves_false_edges.py`, `growing_admissions_false_edges.py`).

**Symptom.** All pairs of a date's effects were `adjacent` if the sites' ranges differed, if admissions grew, if waves or phases differed between sites, or if later records answered an earlier plan.

**Cause.** The shapes covered only the median range and its evenly filled years, were learned from the sum of the profiles, and were constant outside their range. No lack of fit covered the rest.

**Fix.** See [the design](../date-shapes.md). Shapes span all ranges, a date has annual harmonics, and what they leave of each site's profile is lack of fit.

**Cost.** Two more terms in each family that has a date. The effects of site-specific shapes are `unresolved` with each other.

**Test.** `tests/accuracy/test_date_shapes.py`.
