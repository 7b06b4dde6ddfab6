# `cluster rotate` put a withdrawn site back into graphs

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A site withdrew during an outage and was revoked. After a rotation, which its steward never installed, new graphs used its stored
answers.

**Cause.** The rotation ended the revocation and kept the last approved offer.

**Fix.** A site without a pinned key is `unconfirmed`. That also covers rotations of earlier releases.

**Cost.** After any rotation, a site is in no new graph until it connects with the new token.

**Test.** `tests/site/test_consent_order.py`.
