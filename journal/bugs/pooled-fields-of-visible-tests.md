# Open: two fields of a visible test depend on a withheld site

**Found by** a [review](../privacy-review-of-answer-version-4.md), by a model.

**Symptom.** Under `--no-evidence`, `notable_effect` and `path_misfit` of a visible test keep five bits of statistics that are pooled over all sites.
The price and the predicted width of a fit from before the decision also follow from that site's answers, and stay visible: the ledger must show the price.

**Failed attempt.** Conceal a test if the site holds any one of its variables, instead of any two. Measured on `registry`, seed 1, by scaling the first site's answers at random:

| Study | Tests | Visible now | With the attempt | Fields that still changed |
|---|---|---|---|---|
| 4 sites, 30 variables | 6,741 | 2,085 | 682 | None |
| 10 sites, 80 variables | 38,982 | 3,596 | 841 | `path_misfit` |

It hides three quarters of what `verify` can recompute, and does not close the leak, because the pooled summary links all variables. Only concealing every test would.
One small laboratory could then remove every statistic from a regulator's bundle, to protect five bits of noisy, pooled shares.

**Tests.** `test_no_field_of_a_visible_test_depends_on_the_withheld_site` is an expected failure. `tests/system/test_concealed_fields.py` calls every route of a cluster whose only site withholds, and accepts only named fields. It found no other leak.
