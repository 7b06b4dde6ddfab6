# A table's noise depends on the release that charged it: fixed

Found by an independent test of the operator's tools, by a model.

**Symptom.** One site had `--search-rho 0.25` or `--min-record-count 20`. Two upgraded clusters had the same records and roster version, and only one had searched under 0.4.0.
With the first option, 473 tests differed and one pair's status; `graph diff` named no cause. With the second, that cluster also skipped 75 tests, and had 24 `adjacent` edges against 31.
A site that returned to 0.4.0 refused its paid tables with "a recomputed answer differs".

**Cause.** The [noise floor](tables-average-noise.md) gives such a site's new tables more noise, under the same answer version. Paid tables keep their bytes. Within one ledger a query still has one answer, and each answer states its noise.

**Not fixed.** A new answer version would cost every site a refresh. Without the added noise, such a site reaches its floor after a few tables, and skips tests for all sites. Neither was tried again.
The changelog says that such a site must not return to 0.4.0.

**Test.** The expected failures of `tests/site/test_answers_across_releases.py`.

**Since [epochs](../epochs.md).** Answer version 4 has no tables, and an earlier charge is only a rho.
