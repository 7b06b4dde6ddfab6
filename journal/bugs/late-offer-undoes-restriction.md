# A late offer undid a confirmed restriction

**Found by** an independent test of sites, by a model. It is a gap in [an earlier fix](restriction-never-delivered.md), whose confirmation was never released.

**Symptom.** A steward ran `approve --evidence` and then `approve --no-evidence`, which reported that the coordinator had confirmed it. A proxy then delivered the offer of the first command, and bundles had the site's answers while its service was down.

**Cause.** The command only read the stored offer, which was from before both commands and narrow enough. The offer tag was unchanged, so the delayed offer passed its compare-and-swap.

**Fix.** After it writes the approval, the command reads the tag, and waits until that has changed too. It creates `.offer-request`, on which the service commits its offer even if that is unchanged. After 30 s the command commits an empty offer, as before.

**Cost.** A restriction takes up to one more poll and log entry. A cluster that still has the state format of release 0.3.0 has no tags, so there each restriction takes the 30 s, and the site is then `not_approved` for up to 30 s.

**Rejected, not built.** Reading the tag before the approval is written: an earlier offer could change it in between. Always sending an empty offer: a running search would lose a healthy site.

**Tests.** `test_delayed_offer_does_not_undo_a_restriction_that_the_stored_offer_satisfies` and the next in `tests/site/test_consent_order.py`.
