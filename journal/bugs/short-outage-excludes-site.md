# An outage of 14 s excluded a site, despite a grace period of 20 s

Found by an independent test, by a model, before the change was released.

**Symptom.** A site's outbound proxy stalled for 14 s during a first search, and the connections of that time never recovered. The graph was published without the site. Release 0.11.0 waited for it, and an outage of 5 s excluded nothing.

**Cause.** Sites had begun to double their timeouts, to [relieve the leader of 500 sites](../many-connections.md#retries-that-kept-the-leader-saturated). The polls then waited 3, 6 and 12 s, and the heartbeats 10 and 20 s. So no attempt began between 12.5 s and 21 s.

**Fix.** A site doubles its timeouts only after the leader has asked for longer polls, which it does for over 150 sites.

**In large networks.** There a site can need 30 s to return from an outage that loses its connections silently, since it cannot tell a stalled proxy from a full listen backlog. So the leader adds those 30 s to the grace period whenever it asks for longer polls.
An independent test, by a model, also found that revoked sites counted towards the 150. They no longer do.

**Cost.** With over 150 sites, a graph without a dead site is published 50 s after its death instead of 20 s.

**Tests.** `test_timeout_doubles_after_each_one_that_expired_only_in_a_large_network`, `test_grace_period_of_a_large_network_covers_the_extended_timeouts` and `test_revoked_sites_do_not_lengthen_the_polls`.
`tests/cases/operator/short_outage_excludes_site.py` has real processes, also with `EXTRA_SITES`.
