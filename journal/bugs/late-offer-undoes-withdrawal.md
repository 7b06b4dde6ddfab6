# A late offer undid a confirmed withdrawal

**Found by** an independent test of the site and the steward's tools, by a model, and an independent test of untried leads, by a model.

**Symptom.** An offer that a proxy delayed made a withdrawn site approved again. A service that was charging counts went on after the withdrawal, and
then sent the offer that it had loaded before.

**Cause.** Offers had no order, and the loop of charges never read `site.json` again.

**Fix.** An offer is a compare-and-swap. The site reads the coordinator's tag, then the steward's decision, and sends both. Each committed offer and
each restore changes the tag, so the site needs no counter and no clock. Only a periodic repeat may leave the tag alone. The loop of charges stops
once `site.json` changes.

**Cost.** One more read for each offer, and one log entry at each start of a site. The order holds once the replicas and the site are upgraded.

**Failed or rejected.** A counter at the site would be lost with its disk. Pinning the key with an empty offer, before resending the ledger, would
pause a search after a restore. The tag was first in every ledger page, which made a restored ledger differ for analysts.

**Test.** `tests/site/test_consent_order.py`.
