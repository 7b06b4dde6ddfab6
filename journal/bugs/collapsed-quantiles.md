# A small site's quartiles collapsed to one arbitrary value

Found by an independent test, by a model (`small_site_quartiles_collapse.py`).

**Symptom.** `describe --by-site` gave a standard normal variable the median -2,076,572, with a noise of 0. With `--by`, such a site also moved a group's mean from 60 to about 1e22.

**Cause.** A site fits each histogram's grid to the previous noisy one. At a few thousand records a grid can settle on one cell, and the result looks like a tied value.

**Fix.** A marginal counts as collapsed if its median is tied, at a value that is no small positive integer, and the noise on its ranks exceeds 0.015. `describe` leaves it out of quartiles and means.
Of 1,772 simulated marginals of sites with 1,000 to 7,000 records, 184 had a central quantile whose rank was off by over 0.3, and the rule found 168 of those. The others were at sites of up to 1,500 records.

**Cost.** A real tie at such a site, as at a detection limit, is left out too.

**Since answer version 5,** the site releases no collapsed quantiles, so none enters a test or an effect. It suppresses a variable that no grid resolves: [the journal](../answer-versions.md#collapsed-quantiles) has the numbers. The rule above remains for earlier answers.

**Test.** `tests/accuracy/test_small_sites.py`.
