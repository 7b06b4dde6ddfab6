# A confirmed exclusion never reached the coordinator

**Found by** an independent test of the [previous fix](exclusion-during-a-search.md), by a model.

**Symptom.** `site approve --exclude` or `--no-evidence` exited with 0 and no warning. If the service then stopped within a second, hung or had no link, new graphs and bundles used what the steward had withheld.

**Cause.** The command took the service's lock as proof that the service would send the offer.

**Fix.** It reads from the coordinator what the stored offer permits, until that is within the approval. After 30 s it replaces the offer by an empty one, and it warns if the coordinator is unreachable.

**Rejected, not built.** Always sending an empty offer: a search that is submitted in that second would lose a healthy site. Adding the consent to the ledger page: an unreadable offer could then never be replaced.

**Cost.** The command waits for the service. A site that needs over 30 s to prepare its new offer is `not_approved` meanwhile.

**Tests.** `test_restriction_returns_once_the_running_service_has_sent_it` and the next in `tests/site/test_disk_faults.py`, and `test_site_reads_what_its_stored_offer_permits`.
