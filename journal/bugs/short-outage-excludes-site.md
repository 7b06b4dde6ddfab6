# An outage of 14 s excluded a site, despite a grace period of 20 s

Found by an independent test, by a model, before the change was released.

**Symptom.** A site's outbound proxy stalled for 14 s during a first search, and the connections of that time never recovered. The graph was published without the site. Release 0.11.0 waited for it, and an outage of 5 s excluded nothing.

**Cause.** Sites had begun to double their timeouts, to [relieve the leader of 500 sites](../many-connections.md#retries-that-kept-the-leader-saturated). The polls then waited 3, 6 and 12 s, and the heartbeats 10 and 20 s. So no attempt began between 12.5 s and 21 s.

**Fix.** A site doubles its timeouts only after the leader has asked for longer polls, which it does for over 150 sites.

**What remains.** In such a network a site can need 30 s to return from an outage that loses its connections silently. It cannot tell a stalled proxy from a full listen backlog.

**Test.** `test_timeout_doubles_after_each_one_that_expired_only_in_a_large_network`, and `tests/cases/operator/short_outage_excludes_site.py` with real processes.

**Also open.** An independent test, by a model, found that revoked sites count towards the 150: with 3 live and 148 revoked sites, an outage of 14 s excluded a live one in 2 of 2 runs.
