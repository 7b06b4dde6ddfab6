# Webhook events were out of order, or failed without a report

**Found by** an independent test, by a model.

**Symptom.** Two publications within a second arrived in the order of submission. An unusable `NO_PROXY` delivered nothing, and `cluster webhook` showed no failure.

**Cause.** The scan followed the submissions, and the client's construction was outside the handled errors.

**Fix.** Events are sorted by their time, and the proxy's error is a failed delivery.

**Test.** `tests/system/test_client_errors.py`.
