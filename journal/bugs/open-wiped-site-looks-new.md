# Open: a site without its disk and its checkpoint looks new

Known from [the design of the steward's history](../site-history.md#limits).

**Symptom.** If the coordinator shows such a site neither its history nor its charges, `site recover` finds nothing, and the site can spend its budget again.

**Why no fix is possible.** The site's inputs equal those of a first enrolment with a prepared secret. [One attempt](hidden-ledger-entries.md) to limit what it then releases failed.

**Test.** `test_coordinator_that_hides_everything_gets_no_charge_from_a_wiped_site` in `tests/site/test_open_privacy_limits.py` is an expected failure.
