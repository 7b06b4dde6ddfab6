# One site's bad message failed or held every search

**Found by** independent tests with a mock site, each by a model.

| Symptom and cause | Fix |
|---|---|
| An error quoted a 2 MB array name, which made the roster's command too large, and failed the search | Names are bounded in decoding, and the details of exclusions are shortened before they are logged |
| An offer with a quota and no cohort broke every estimate | Such a site has no estimate |
| `zero_counts` equal to `observed_counts` crashed the worker | The answer is refused as `invalid_answer`. 3,000 random alterations of a marginal answer showed no other crash |
| A rising progress count, or alternating offers, renewed the timeout without bound | Progress counts only while the site holds a batch, and for 4 hours between answers. Offers, also of new cohorts, and returns renew the timeout three times |

A multiple of `site_timeout` was rejected as the bound: with a short timeout it would drop a healthy site in a long pass.

**Cost.** A site that needs over 4 hours plus `site_timeout` for one answer is dropped.

**Tests.** `tests/coordinator/test_request_limits.py`, `test_site_that_never_answers_times_out`, `test_malformed_array_is_refused`.
