# The search after a completed `--add` neither used nor listed the addition

Found by an independent check of clients' requests, by a model.

**Symptom.** A script ran `site snapshot --add` and then submitted a search. In 6 of 6 trials the graph had the earlier count, and no waiting records.

**Cause.** The command only wrote `site.json`. The service reads that after its current poll, up to 1 s later. A refresh and an approval had the same gap.

**Fix.** If a service runs, `snapshot` and `approve` wait until it has committed a new offer, as [a restriction](late-offer-undoes-restriction.md) does.

**Cost.** Up to two polls for each command, and up to 30 s with a hung service. Each command commits an offer, even an unchanged one.

**Tests.** `tests/site/test_offer_delivery.py`.

**The first fix was incomplete,** as a second independent test showed. An offer that was already in flight passed for the confirmation, so the command now first waits until the service has taken its request.
With replicas of 0.4.0 it reported a timeout at once; it now names the release.
